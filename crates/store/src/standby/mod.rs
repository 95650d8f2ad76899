//! A node that serves no cluster: it answers the [founding](pagegate_protocol::founding) commands,
//! and asks its peers for their map. It writes no file but `founding` until it enters a cluster.

mod file;
mod network;

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::admin::{AdminReply, FoundingRequest};
use pagegate_protocol::founding::{DirectoryContents, Founding, StandbyReason, StandbyReport};
use pagegate_protocol::{ClusterId, ClusterMap, NodeId};
use pagegate_transport::NodeConfig;
use tokio::task::block_in_place;

pub(crate) use self::file::remove_founding_file;
use self::file::{FoundingFile, get_fingerprint};
use crate::server::{read_state_file, write_state_file};
use crate::{Directory, Identity, NodeError};

/// A suspended node without a token resumes after this time without a request of the command.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(10);

struct Standby {
    own_id: NodeId,
    directory: Directory,
    /// The map of the configuration file.
    seeds: ClusterMap,
    report: StandbyReport,
    file: FoundingFile,
    last_request: Instant,
}

/// Returns the map with which the node recovers `directory`, once it has a cluster. With
/// `is_suspended` it first waits for `cluster restore`, although it has one.
pub(crate) async fn wait_for_cluster(
    config: &NodeConfig,
    directory: &Directory,
    identity: &Identity,
    is_suspended: bool,
) -> Result<Arc<ClusterMap>, NodeError> {
    let seeds = config.build_seed_map()?;
    let cluster_id = pagegate_engine::read_cluster_id(directory, identity)?;
    let file = FoundingFile::read(directory)?;
    match file.as_ref().map(|file| &file.start_map) {
        None if cluster_id.is_some() && !is_suspended => {
            return Ok(Arc::new(ClusterMap { cluster_id, ..seeds }));
        }
        // The previous process ended while it entered the cluster.
        Some(Some(map)) if map.cluster_id == cluster_id => return Ok(map.clone()),
        _ => {}
    }
    let contents = block_in_place(|| pagegate_engine::inspect_directory(directory, identity))?;
    let fingerprint = get_fingerprint(&contents);
    let file = file.filter(|file| file.fingerprint == fingerprint);
    let file = file.unwrap_or(FoundingFile { fingerprint, ..FoundingFile::default() });
    if let Some(map) = file.start_map {
        return Ok(map);
    }
    let report = StandbyReport {
        reason: StandbyReason::new(&contents, None),
        contents,
        initial_map: (!config.seeds_only).then(|| config.build_map().map(Arc::new)).transpose()?,
        next_node_id: pagegate_controller::read_next_node_id(
            read_state_file(directory).as_deref(),
        )?,
    };
    let (own_id, directory, last_request) = (config.id, directory.clone(), Instant::now());
    network::serve_standby(config, Standby { own_id, directory, seeds, report, file, last_request })
        .await
}

impl Standby {
    fn handle_request(&mut self, request: FoundingRequest) -> Result<AdminReply, NodeError> {
        self.last_request = Instant::now();
        match request {
            _ if self.file.start_map.is_some() => {
                return Ok(AdminReply::Refused("it is entering a cluster".to_owned()));
            }
            FoundingRequest::GetReport | FoundingRequest::Suspend => {}
            FoundingRequest::Prepare(token) => {
                let tokens = [&self.file.tokens[..], &[token]].concat();
                self.write_file(FoundingFile { tokens, ..self.file.clone() })?;
            }
            FoundingRequest::Publish(founding) => {
                let tokens = &self.file.tokens;
                let has_token = founding.map.cluster_id.is_some_and(|id| tokens.contains(&id));
                let map = self.report.contents.select_start_map(tokens, &founding.map, &self.seeds);
                let Some(map) = map.filter(|_| has_token) else {
                    return Ok(AdminReply::Refused("its disk does not hold the token".to_owned()));
                };
                self.enter_cluster(map, Some(&founding))?;
            }
        }
        Ok(AdminReply::Standby(Box::new(self.report.clone())))
    }

    /// Enters the cluster of `peer_maps` if the directory may. `tokens` are those that it held when it
    /// asked for them: an answer from before a token can be of a cluster that has been suspended since.
    fn handle_peer_maps(
        &mut self,
        peer_maps: &[Arc<ClusterMap>],
        tokens: &[ClusterId],
    ) -> Result<(), NodeError> {
        let contents = &self.report.contents;
        if self.file.start_map.is_some() || tokens != self.file.tokens {
            return Ok(());
        } else if let Some(map) =
            contents.select_start_map_from_peers(tokens, peer_maps, &self.seeds)
        {
            return self.enter_cluster(map, None);
        }
        let cluster_id = contents.get_stored().and_then(|stored| stored.map.cluster_id);
        if cluster_id.is_some()
            && tokens.is_empty()
            && self.last_request.elapsed() > SUSPENSION_TIMEOUT
        {
            tracing::info!("`cluster restore` has ended without a token; the node resumes");
            self.file.start_map = Some(Arc::new(ClusterMap { cluster_id, ..self.seeds.clone() }));
            return Ok(());
        }
        let peer_id =
            peer_maps.iter().filter_map(|map| map.cluster_id).find(|id| Some(*id) != cluster_id);
        self.report.reason = StandbyReason::new(contents, peer_id);
        Ok(())
    }

    fn enter_cluster(
        &mut self,
        map: Arc<ClusterMap>,
        founding: Option<&Founding>,
    ) -> Result<(), NodeError> {
        let (cluster_id, is_empty) =
            (map.cluster_id, self.report.contents == DirectoryContents::Empty);
        match (map.version, is_empty) {
            (0, true) => tracing::warn!(
                "the data directory is empty, so the node copies its shards from its peers; unless \
                 it was just added or its disk was replaced, check the mount"
            ),
            _ => tracing::info!(cluster_id = cluster_id.map(display), "entering a cluster"),
        }
        // The state is of no other cluster, so a crash before the next write leaves it unused.
        if let Some(founding) = founding.filter(|founding| founding.voters.contains(&self.own_id)) {
            let bytes = pagegate_controller::encode_first_state_file(founding);
            block_in_place(|| write_state_file(&self.directory, &bytes))?;
        }
        self.write_file(FoundingFile { start_map: Some(map), ..self.file.clone() })
    }

    fn write_file(&mut self, file: FoundingFile) -> Result<(), NodeError> {
        block_in_place(|| file.write(&self.directory))?;
        self.file = file;
        Ok(())
    }
}
