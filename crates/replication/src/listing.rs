//! The databases of a shard, from a quorum's replies to `Request::List`.

use std::collections::BTreeMap;

use pagegate_protocol::{DatabaseId, Incarnations, ListPage, ListedDatabase, Reply};

use crate::Votes;

/// One page of one replica's listing.
#[derive(Clone, Debug)]
pub struct ReplicaListing {
    databases: Vec<ListedDatabase>,
    next: Option<DatabaseId>,
}

impl ReplicaListing {
    /// Returns the vote in a `Reply::Listing`.
    pub fn from_reply(reply: Reply) -> Option<(Self, Incarnations)> {
        let Reply::Listing { databases, next, incarnations, .. } = reply else { return None };
        Some((Self { databases, next }, incarnations))
    }

    /// Returns the existing databases of the range that all pages of a quorum cover, and the page
    /// that follows that range. Of each database, the log of the highest rank counts.
    pub fn merge_pages(votes: &Votes<Self>) -> Option<(Vec<ListedDatabase>, Option<ListPage>)> {
        votes.iter_quorums().find_map(|quorum| Self::merge_quorum(quorum.map(|(_, page)| page)))
    }

    /// Returns `None` if a database is deleted on only a part of the quorum. That delete may have
    /// failed, and another quorum, or the same one after its catch-up, decides.
    fn merge_quorum(pages: [&Self; 3]) -> Option<(Vec<ListedDatabase>, Option<ListPage>)> {
        let end = pages.iter().filter_map(|page| page.next).min();
        let mut best_logs = BTreeMap::new();
        for log in pages.iter().flat_map(|page| &page.databases) {
            let best = best_logs.entry(&log.name).or_insert(log);
            if log.head.get_rank() > best.head.get_rank() {
                *best = log;
            }
        }
        let mut logs = pages.iter().flat_map(|page| &page.databases);
        if logs.any(|log| log.exists && !best_logs[&log.name].exists) {
            return None;
        }
        let is_listed =
            |log: &&ListedDatabase| log.exists && end.is_none_or(|end| log.name.to_id() <= end);
        Some((
            best_logs.into_values().filter(is_listed).cloned().collect(),
            end.map(ListPage::After),
        ))
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::{ClusterMap, DatabaseName, Head, NodeId, NodeInfo, Position, ShardId};

    use super::*;

    #[test]
    fn a_delete_beyond_one_replicas_page_is_not_missed() {
        let build_node =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
        let mut names: Vec<DatabaseName> = ["a", "b", "c"].map(|name| name.parse().unwrap()).into();
        names.sort_by_key(DatabaseName::to_id);
        // Replica 1 has missed the creation of the first database and the delete of the last.
        let complete = vec![(0, 1, true), (1, 1, true), (2, 2, false)];
        let logs = [complete.clone(), vec![(1, 1, true), (2, 1, true)], complete];
        let (mut next_page, mut listed) = (Some(ListPage::First), Vec::new());
        while let Some(page) = next_page {
            let mut votes = Votes::new(map.get_config(ShardId(0)));
            for (slot, logs) in logs.iter().enumerate() {
                let logs = logs.iter().map(|&(name_index, index, exists): &(usize, _, _)| {
                    let head = Head { position: Position { index, hash: 0 }, ..Head::default() };
                    ListedDatabase { name: names[name_index].clone(), head, exists, file_size: 0 }
                });
                let mut logs = logs
                    .filter(|log| !matches!(page, ListPage::After(id) if log.name.to_id() <= id));
                let databases: Vec<_> = logs.by_ref().take(2).collect();
                let next = logs.next().map(|_| databases[1].name.to_id());
                let incarnations = Incarnations { config_epoch: 1, ..Incarnations::default() };
                votes.insert(slot, ReplicaListing { databases, next }, incarnations);
            }
            let databases;
            (databases, next_page) = ReplicaListing::merge_pages(&votes).unwrap();
            listed.extend(databases.into_iter().map(|log| log.name));
        }
        listed.sort_by_key(DatabaseName::to_id);
        assert_eq!(listed, names[..2]);
    }

    #[test]
    fn a_delete_on_one_replica_of_a_quorum_is_decided_by_the_third() {
        let build_node =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
        for is_durable in [false, true] {
            let mut votes = Votes::new(map.get_config(ShardId(0)));
            let mut add_vote = |slot, is_deleted: bool| {
                let position = Position { index: 1 + u64::from(is_deleted), hash: 0 };
                let (name, head) = ("a".parse().unwrap(), Head { position, ..Head::default() });
                let log = ListedDatabase { name, head, exists: !is_deleted, file_size: 0 };
                let incarnations = Incarnations { config_epoch: 1, ..Incarnations::default() };
                votes.insert(
                    slot,
                    ReplicaListing { databases: vec![log], next: None },
                    incarnations,
                );
                ReplicaListing::merge_pages(&votes).map(|(databases, _)| databases.len())
            };
            assert_eq!([add_vote(0, true), add_vote(1, false)], [None; 2]);
            assert_eq!(add_vote(2, is_durable), Some(usize::from(!is_durable)));
        }
    }
}
