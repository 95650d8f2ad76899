//! The operator's side of a [founding](pagegate_protocol::founding).

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use pagegate_controller::call_controller;
use pagegate_controller::message::{ControllerStatus, OperatorRequest, Phase};
use pagegate_controller::planner::choose_initial_voters;
use pagegate_protocol::admin::{AdminReply, AdminRequest, FoundingRequest};
use pagegate_protocol::founding::{
    Founding, FoundingError, FoundingKind, FoundingPlan, StandbyReason, StandbyReport,
};
use pagegate_protocol::{ClusterId, ClusterMap, NodeId, NodeInfo, Role};
use pagegate_transport::{ClusterConfig, ClusterIdCell, Connector};

use crate::admin::call_node;
use crate::cluster_files::ClusterDirectory;
use crate::config_file::update_config;
use crate::membership::lock_config_files;

/// Below the time after which a suspended node resumes.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// The result of [`FoundingCommand::advance`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FoundingProgress {
    Waiting(String),
    /// The nodes serve the cluster `id`, and `cluster.toml` names it. The disks of `excluded` must be
    /// emptied.
    Finished {
        id: ClusterId,
        excluded: Vec<NodeId>,
    },
}

/// The answers of the nodes in one round.
#[derive(Default)]
struct Answers {
    running: BTreeMap<NodeId, Arc<ClusterMap>>,
    standby: BTreeMap<NodeId, StandbyReport>,
    errors: BTreeMap<NodeId, String>,
}

/// One run of `cluster create`, `cluster upgrade` or `cluster restore`. It can be interrupted at any
/// time, and repeated.
pub struct FoundingCommand {
    kind: FoundingKind,
    config_path: PathBuf,
    config: ClusterConfig,
    connector: Connector,
    lost_ids: Vec<NodeId>,
    /// The nodes of `config`, and those of every map that a node has reported.
    nodes: BTreeMap<NodeId, NodeInfo>,
    /// What this run has sent to the first node, which may have accepted it.
    published: Option<Founding>,
}

impl FoundingCommand {
    /// The nodes of `lost_ids` need not answer, and their disks get no token.
    pub fn new(kind: FoundingKind, config_path: &Path, lost_ids: Vec<NodeId>) -> Result<Self> {
        let config = ClusterConfig::from_file(config_path)?;
        if let (FoundingKind::Create, Some(id)) = (kind, config.cluster_id) {
            bail!(
                "{config_path:?} already names cluster {id}, so its creation is complete; `pagegate \
                 cluster wait-ready` waits for it. If its nodes report empty directories, check the \
                 mounts"
            );
        }
        Ok(Self {
            kind,
            config_path: config_path.to_owned(),
            connector: config.load_connector(Role::Admin)?,
            nodes: config.nodes.iter().map(|node| (node.id, node.clone())).collect(),
            config,
            lost_ids,
            published: None,
        })
    }

    /// Takes the next steps that the nodes permit.
    pub async fn advance(&mut self) -> Result<FoundingProgress> {
        let mut answers = self.collect_answers().await;
        if self.kind == FoundingKind::Create {
            self.replace_outdated_initial_maps(&mut answers)?;
        }
        let published_id = self.published.as_ref().and_then(|it| it.map.cluster_id);
        let is_finishing = answers
            .running
            .values()
            .any(|map| self.kind != FoundingKind::Restore || map.cluster_id == published_id);
        if is_finishing {
            return self.finish(&answers).await;
        }
        let missing = answers.errors.iter().find(|(id, _)| !self.lost_ids.contains(id));
        if !answers.running.is_empty() {
            // No node stops serving unless the restore can begin.
            return Ok(FoundingProgress::Waiting(match missing {
                Some((_, error)) => error.clone(),
                None => self.suspend_nodes(&answers).await,
            }));
        }
        let reason =
            match (FoundingPlan::build(self.kind, &answers.standby, &self.lost_ids), missing) {
                (Ok(plan), _) => match self.publish_plan(plan, &answers).await {
                    Ok(()) => "the nodes are starting".to_owned(),
                    Err(error) => format!("{error:#}"),
                },
                (
                    Err(error @ (FoundingError::NotEmpty(_) | FoundingError::AlreadyUpgraded(_))),
                    _,
                ) => {
                    return Err(error.into());
                }
                (Err(FoundingError::MissingReport(id)), _) if answers.errors.contains_key(&id) => {
                    answers.errors[&id].clone()
                }
                (Err(_), Some((_, error))) => error.clone(),
                // The nodes of an interrupted restore are about to enter its cluster.
                (Err(error @ FoundingError::DifferentClusters(..)), None) => error.to_string(),
                (Err(error), None) => return Err(error.into()),
            };
        Ok(FoundingProgress::Waiting(reason))
    }

    /// After `add-node` or `remove-node`, the nodes' files define no first map of the current nodes.
    /// `cluster.toml` then defines it.
    fn replace_outdated_initial_maps(&self, answers: &mut Answers) -> Result<()> {
        let collect_ids =
            |nodes: &[NodeInfo]| nodes.iter().map(|node| node.id).collect::<BTreeSet<_>>();
        let ids = collect_ids(&self.config.nodes);
        let mut maps = answers.standby.values().map(|report| report.initial_map.as_ref());
        if maps.any(|map| map.is_none_or(|map| collect_ids(&map.nodes) != ids)) {
            let map = Arc::new(self.config.build_map()?);
            answers.standby.values_mut().for_each(|report| report.initial_map = Some(map.clone()));
        }
        Ok(())
    }

    /// The command must reach nodes of any cluster, so no connection states or keeps an id.
    fn build_connector(&self) -> Connector {
        self.connector.clone().with_cluster_id(ClusterIdCell::default())
    }

    async fn call_node(&self, id: NodeId, request: FoundingRequest) -> Result<AdminReply> {
        let is_write = matches!(request, FoundingRequest::Prepare(_) | FoundingRequest::Publish(_));
        let timeout = if is_write { WRITE_TIMEOUT } else { REPORT_TIMEOUT };
        let request = AdminRequest::Founding(request);
        call_node(&self.build_connector(), &self.nodes[&id], request, timeout).await
    }

    /// Asks every node, including those that only a reported map lists.
    async fn collect_answers(&mut self) -> Answers {
        let (mut answers, mut asked_ids) = (Answers::default(), BTreeSet::new());
        loop {
            let ids: Vec<_> =
                self.nodes.keys().copied().filter(|id| asked_ids.insert(*id)).collect();
            if ids.is_empty() {
                break;
            }
            let calls = ids.iter().map(|id| self.call_node(*id, FoundingRequest::GetReport));
            for (id, result) in ids.iter().copied().zip(join_all(calls).await) {
                match result {
                    Ok(AdminReply::Running(map)) => drop(answers.running.insert(id, map)),
                    Ok(AdminReply::Standby(report)) => drop(answers.standby.insert(id, *report)),
                    Ok(reply) => {
                        drop(answers.errors.insert(id, format!("node {id} sent {reply:?}")))
                    }
                    Err(error) => drop(answers.errors.insert(id, format!("{error:#}"))),
                }
            }
            for node in answers.find_newest_map().iter().flat_map(|map| &map.nodes) {
                self.nodes.entry(node.id).or_insert_with(|| node.clone());
            }
        }
        // A node that has left the cluster is not waited for.
        if let Some(map) = answers.find_newest_map().filter(|map| map.version > 0).cloned() {
            answers.errors.retain(|id, _| map.get_node(*id).is_some());
        }
        answers
    }

    async fn suspend_nodes(&self, answers: &Answers) -> String {
        let stored_maps = answers
            .standby
            .iter()
            .filter_map(|(id, report)| Some((id, &report.contents.get_stored()?.map)));
        let maps: Vec<_> = answers.running.iter().chain(stored_maps).collect();
        if let Some((id, _)) = maps.iter().find(|(_, map)| map.cluster_id != maps[0].1.cluster_id) {
            return FoundingError::DifferentClusters(*maps[0].0, **id).to_string();
        }
        join_all(answers.running.keys().map(|id| self.call_node(*id, FoundingRequest::Suspend)))
            .await;
        "the nodes are stopping".to_owned()
    }

    /// Draws a token, stores it on every holder, and publishes the plan's map under it.
    async fn publish_plan(&mut self, plan: FoundingPlan, answers: &Answers) -> Result<()> {
        let FoundingPlan { mut map, mut holders, .. } = plan;
        let token = ClusterId(rand::random());
        let calls = holders.iter().map(|id| self.call_node(*id, FoundingRequest::Prepare(token)));
        for (id, reply) in holders.iter().zip(join_all(calls).await) {
            let expected = &answers.standby[id].contents;
            if !matches!(reply?, AdminReply::Standby(report) if report.contents == *expected) {
                bail!("node {id} has changed since its report");
            }
        }
        map.cluster_id = Some(token);
        if self.kind == FoundingKind::Restore {
            // The copies may run on other machines than the disks that they were made of.
            map.nodes
                .iter_mut()
                .for_each(|node| node.address = self.nodes[&node.id].address.clone());
        }
        let mut candidates = map.clone();
        (candidates.nodes).sort_by_key(|node| {
            (!holders.contains(&node.id), map.draining_nodes.contains(&node.id))
        });
        let voters = choose_initial_voters(&candidates);
        // A voter goes first, so that no published map lacks its controller.
        holders.sort_by_key(|id| !voters.contains(id));
        // A node that was added after the copies still has a valid credential for its id.
        let listed_ids = self.config.nodes.iter().map(|node| node.id.0.saturating_add(1));
        let reported_ids = answers.standby.values().map(|report| report.next_node_id);
        let next_node_id = reported_ids.chain(listed_ids).fold(0, u32::max);
        let founding = Founding { map: Arc::new(map), voters, next_node_id };
        self.published = Some(founding.clone());
        let publish = |id: &NodeId| self.call_node(*id, FoundingRequest::Publish(founding.clone()));
        let (first, others) = holders.split_first().expect("a plan has holders");
        if let AdminReply::Standby(_) = publish(first).await? {
            // A node that misses this takes the map from a peer.
            join_all(others.iter().map(publish)).await;
        }
        Ok(())
    }

    /// Writes the id of the running nodes to `cluster.toml`, once they can serve.
    async fn finish(&self, answers: &Answers) -> Result<FoundingProgress> {
        let (first, map) =
            answers.running.iter().max_by_key(|(_, map)| map.version).expect("one runs");
        if let Some((other, _)) =
            answers.running.iter().find(|it| it.1.cluster_id != map.cluster_id)
        {
            let error = FoundingError::DifferentClusters(*first, *other);
            return Ok(FoundingProgress::Waiting(error.to_string()));
        }
        let id =
            map.cluster_id.with_context(|| format!("node {first} runs without a cluster id"))?;
        let published = self.published.as_ref().filter(|it| it.map.cluster_id == Some(id));
        if let Some(other) = self.config.cluster_id.filter(|it| *it != id && published.is_none()) {
            bail!(
                "node {first} is of cluster {id}, but {:?} names cluster {other}",
                self.config_path
            );
        }
        let is_excluded = |report: &StandbyReport| report.reason == StandbyReason::Excluded(id);
        let excluded = answers.standby.iter().filter(|(_, report)| is_excluded(report));
        let excluded: Vec<_> = excluded.map(|(id, _)| *id).collect();
        let is_serving = |id: &NodeId| answers.running.get(id).is_some_and(|map| map.version > 0);
        let has_quorum =
            |members: &[NodeId]| members.iter().filter(|it| is_serving(it)).count() > 1;
        let is_awaited = |id: &NodeId| {
            published.is_some() && !self.lost_ids.contains(id) && !excluded.contains(id)
                || map.shards.iter().any(|it| it.members.contains(id) && !has_quorum(&it.members))
        };
        if let Some(node) = map.nodes.iter().find(|it| !is_serving(&it.id) && is_awaited(&it.id)) {
            return Ok(FoundingProgress::Waiting(answers.describe_node(node.id)));
        }
        // A voter that has not recovered yet would wait for any other that fails first.
        for voter in published
            .iter()
            .flat_map(|it| &it.voters)
            .filter(|_| answers.errors.is_empty() && excluded.is_empty())
        {
            let (connector, request) = (self.build_connector(), OperatorRequest::GetStatus);
            let status = call_controller(&connector, &self.nodes[voter], request, REPORT_TIMEOUT);
            if !matches!(status.await, Ok(ControllerStatus { phase: Phase::Active, .. })) {
                let reason = format!("the controller of node {voter} is starting");
                return Ok(FoundingProgress::Waiting(reason));
            }
        }
        let _lock = lock_config_files(&self.config_path)?;
        update_config(&self.config_path, |config: &mut ClusterConfig| {
            config.cluster_id = Some(id);
            if self.kind == FoundingKind::Restore {
                // Nodes may have been added or removed since the copies.
                config.nodes = map.nodes.clone();
            }
        })?;
        ClusterDirectory::from_config_path(&self.config_path).record_creation()?;
        Ok(FoundingProgress::Finished { id, excluded })
    }
}

impl Answers {
    fn find_newest_map(&self) -> Option<&Arc<ClusterMap>> {
        let stored = self.standby.values().filter_map(|report| report.contents.get_stored());
        self.running.values().chain(stored.map(|stored| &stored.map)).max_by_key(|map| map.version)
    }

    /// Returns why node `id` does not serve.
    fn describe_node(&self, id: NodeId) -> String {
        match (self.errors.get(&id), self.standby.get(&id)) {
            (Some(error), _) => error.clone(),
            (None, Some(report)) => format!("node {id}: {}", report.reason),
            (None, None) => format!("node {id} has not received the cluster map"),
        }
    }
}
