//! Writes the archive. The controller's leader takes the points, and all nodes do the work.
//!
//! | Module | Runs on | Work |
//! |---|---|---|
//! | `leader`, `pause`, `assignment` | The leader | Pauses the nodes, assigns the shards, writes the manifest |
//! | `archiver`, `shard_state` | One member of each shard | Chooses the heads, writes the layer |
//! | `member` | Each member | Lists its saved heads, reads their changes |
//! | `maintenance` | The leader, and any node | Merges layers, deletes garbage |
//! | `scrub` | The same | Reads the objects, marks the damaged ones |
//! | `delegation` | The controller's leader | Makes another node the leader, if the bucket is unreachable |
//!
//! Only a pause and the short calls of `member` touch the commit path, and none of them waits for the
//! bucket. The leader keeps no durable state: each point continues the newest one in the bucket.

mod archiver;
mod assignment;
mod delegation;
mod distribution;
mod leader;
mod maintenance;
mod member;
mod message;
mod metrics;
mod options;
mod pause;
mod scrub;
mod service;
mod shard_state;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagegate_protocol::{Role, codec};
use tokio::sync::oneshot;

pub use self::message::{ArchiveStatus, PointResult, request_archive_status, request_point};
use self::message::{Message, Response};
pub(crate) use self::options::ArchiveOptions;
pub(super) use self::service::ArchiveService;
use self::service::PointRequest;
use super::Server;

/// Never returns.
pub(super) async fn run_archive(server: Arc<Server>) {
    tokio::join!(member::expire_pins_periodically(&server), leader::lead_when_elected(&server));
}

impl Server {
    /// Answers the payload of an `AdminRequest::Archive` with that of an `AdminReply::Archive`.
    pub(super) async fn handle_archive_request(&self, role: Role, mut payload: &[u8]) -> Vec<u8> {
        self.faults.wait_for_stall_end(role).await;
        let server = self.this.upgrade().expect("a method's caller has a reference");
        codec::encode(&match codec::decode_next::<Message>(&mut payload) {
            Ok(message) if message.is_permitted(role) => server.answer_message(message).await,
            Ok(_) => Err("the request needs another credential".to_owned()),
            Err(error) => Err(error.to_string()),
        })
    }

    fn get_archive_status(&self) -> Result<ArchiveStatus, String> {
        let map = self.node.get_map();
        let cluster_id = map.cluster_id.ok_or("it has no cluster map yet")?;
        let (is_leader, report) = (self.leads_archive(), self.archive.report.lock());
        let problem = report
            .point_problem
            .as_ref()
            .or(report.maintenance_problem.as_ref())
            .or(report.scrub_problem.as_ref());
        let url = self.archive.options.as_ref().map(|options| options.url.clone());
        Ok(ArchiveStatus {
            cluster_id,
            url,
            is_leader,
            problem: problem.filter(|_| is_leader).cloned(),
            newest_point: report.newest_point.filter(|_| is_leader),
            recent_damage_count: if is_leader { report.recent_damage_count } else { 0 },
            access_version: map.access.version,
            restore: map.access.restore.clone(),
        })
    }

    async fn answer_message(self: Arc<Self>, message: Message) -> Result<Response, String> {
        let (service, server) = (&self.archive, self.clone());
        match message {
            Message::GetStatus => self.get_archive_status().map(Box::new).map(Response::Status),
            Message::CreatePoint { scrubs_parent } => {
                service.get_options()?;
                let (sender, result) = oneshot::channel();
                service.point_requests.lock().push(PointRequest { sender, scrubs_parent });
                service.point_request.notify_one();
                result.await.map_err(|error| error.to_string())?.map(Response::Point)
            }
            Message::WriteProbe => {
                let result = self.open_archive().await?.write_probe(rand::random()).await;
                result.map(|_| Response::Done).map_err(|error| error.to_string())
            }
            Message::Delegate { leader, is_renewal } => {
                self.accept_delegation(leader, is_renewal).map(|()| Response::Done)
            }
            Message::Ping { is_urgent } => {
                service.is_urgent.fetch_or(is_urgent, Relaxed);
                Ok(Response::Done)
            }
            Message::RehearsePause => {
                Ok(Response::Paused(self.node.lock().get_replica().build_pause_reply()))
            }
            Message::Pause { timeout } => Ok(Response::Paused(member::pause_node(&self, timeout))),
            Message::Resume(pause) => {
                Ok(Response::Resumed(self.update_node(|node, now| node.resume(pause, now))))
            }
            Message::List(requests) => {
                Ok(Response::Listed(member::list_heads(&self, requests).await))
            }
            Message::Reserve(requests) => {
                Ok(Response::Reserved(member::reserve_heads(&self, &requests).await))
            }
            Message::Release { shards, ends_reservations } => {
                member::release_pins(&self, &shards, ends_reservations).await;
                Ok(Response::Done)
            }
            Message::Read(request, cursor) => {
                member::read_slice(server, request, cursor).await.map(Response::Slice)
            }
            Message::Archive(assignment) => {
                let task = archiver::archive_shards(server, assignment);
                service.run_in_background(task).await.map(Response::Archived)
            }
            Message::Merge { shard, layers, tier, writer } => {
                let archive = self.open_archive().await?;
                let task = async move {
                    match archive.merge_layers(shard, &layers, tier, writer).await {
                        Err(error) if !error.is_damage() => Err(error.to_string()),
                        Err(error) => {
                            let mark = archive.mark_damaged_chain(shard, &layers, &error).await;
                            mark.map_err(|error| error.to_string())?;
                            Ok(Response::Merged(Err(error.to_string())))
                        }
                        Ok(merged) => Ok(Response::Merged(Ok(merged))),
                    }
                };
                service.run_in_background(task).await
            }
            Message::Scrub { shard, layers, mib_per_s, timeout } => {
                let archive = self.open_archive().await?;
                let task = async move {
                    let scrub = archive.scrub_layers(shard, &layers, mib_per_s);
                    let result =
                        tokio::time::timeout(timeout.unwrap_or(Duration::MAX), scrub).await;
                    result.unwrap_or(Ok(())).map(|()| Response::Done).map_err(|it| it.to_string())
                };
                service.run_in_background(task).await
            }
            Message::Collect { cluster_id, shard, references, includes_snapshots } => {
                let archive = self.open_archive_of(cluster_id).await?;
                let task = async move {
                    let result = archive.collect_garbage(shard, &references, includes_snapshots);
                    result.await.map(|()| Response::Done).map_err(|error| error.to_string())
                };
                service.run_in_background(task).await
            }
        }
    }
}
