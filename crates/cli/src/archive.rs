//! An operator's access to the archive. Nodes tell the admin credential where it is, and the command
//! then reads the bucket itself, with the credentials of its own environment.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pagegate_archive::{Archive, PointId};
use pagegate_protocol::NodeId;
use pagegate_store::{ArchiveStatus, PointResult, request_archive_status, request_point};

use crate::admin::AdminClient;

const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// It covers an election.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// The points that may fail or be inconsistent before the command does.
const MAX_ATTEMPT_COUNT: usize = 3;
const NO_ARCHIVE: &str = "the cluster has no archive; add [archive] with a url to each \
                          node's configuration, and restart the nodes";

impl AdminClient {
    /// Returns the status of the leader, or else of any node that answers.
    pub async fn get_archive_status(&self) -> Result<(NodeId, ArchiveStatus)> {
        let query = async |id| {
            let status = request_archive_status(&mut self.connect_as_admin(id).await?).await;
            anyhow::Ok((id, status.with_context(|| format!("node {id}"))?))
        };
        let mut result = Err(anyhow!("the cluster has no node"));
        for is_first_round in [true, false] {
            let map = self.get_map();
            let calls =
                map.nodes.iter().map(|node| tokio::time::timeout(STATUS_TIMEOUT, query(node.id)));
            let mut calls: FuturesUnordered<_> = calls.collect();
            while let Some(answer) = calls.next().await {
                match answer
                    .unwrap_or_else(|_| bail!("a node sent no reply within {STATUS_TIMEOUT:?}"))
                {
                    Ok(answer) if answer.1.is_leader => return Ok(answer),
                    Ok(answer) => result = Ok(answer),
                    Err(error) => result = result.or(Err(error)),
                }
            }
            // The leader may be a node that only the cluster's map lists.
            if !is_first_round
                || result.is_err()
                || self.get_cluster_status().await.nodes.len() == map.nodes.len()
            {
                break;
            }
        }
        result
    }

    pub async fn open_archive(&self) -> Result<Archive> {
        open_archive(&self.get_archive_status().await?.1)
    }

    /// Takes a point that begins after this call, and returns it once it is complete and consistent.
    pub async fn create_point(&self, timeout: Duration) -> Result<PointId> {
        let create = async {
            let mut attempt_count = 0;
            loop {
                let problem = match self.take_point(true).await? {
                    Ok(PointResult { summary, problem: None, .. }) => return Ok(summary.id),
                    Ok(PointResult { is_catching_up: true, .. }) => continue,
                    Ok(PointResult { summary, problem: Some(problem), .. }) => {
                        anyhow!("point {} is complete, but {problem}", summary.id)
                    }
                    Err(error) => error.context("cannot take a point"),
                };
                attempt_count += 1;
                if attempt_count == MAX_ATTEMPT_COUNT {
                    return Err(problem);
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(timeout, create).await;
        result.unwrap_or_else(|_| bail!("no consistent point was complete within {timeout:?}"))
    }

    /// Asks the leader for one point, which may be inconsistent. A repeated call may overcome the
    /// inner error. See [`request_point`] for `scrubs_parent`.
    pub async fn take_point(&self, scrubs_parent: bool) -> Result<Result<PointResult>> {
        let deadline = Instant::now() + LEADER_TIMEOUT;
        let leader = loop {
            let (id, status) = self.get_archive_status().await?;
            status.url.context(NO_ARCHIVE)?;
            if status.is_leader {
                break id;
            } else if Instant::now() > deadline {
                bail!(
                    "the controller has no leader, which takes the points; see `pagegate status`"
                );
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        };
        let request = async {
            let result =
                request_point(&mut self.connect_as_admin(leader).await?, scrubs_parent).await;
            result.with_context(|| format!("node {leader}"))?.map_err(|reason| anyhow!(reason))
        };
        // A leader that has stopped keeps its connections open.
        let watch_leader = async {
            loop {
                tokio::time::sleep(STATUS_TIMEOUT).await;
                self.get_node_status(leader).await?;
            }
        };
        Ok(tokio::select! {
            result = request => result,
            result = watch_leader => result,
        })
    }
}

/// Opens the archive that a node has described.
pub fn open_archive(status: &ArchiveStatus) -> Result<Archive> {
    Ok(Archive::open(status.url.as_ref().context(NO_ARCHIVE)?, status.cluster_id)?)
}
