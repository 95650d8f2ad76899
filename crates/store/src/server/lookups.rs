//! Loads the blocks of the index that messages will need into the kernel's cache, before the node's
//! lock is taken. It affects no result: a lookup that is missed here reads the disk under that lock.

use std::ops::RangeInclusive;

use pagegate_protocol::{
    DatabaseId, Leaves, ListPage, MAX_LISTED_LOG_COUNT, Reply, Request, ShardId, SummaryPage,
};
use tokio::task::JoinSet;

use super::Server;
use super::threads::run_blocking;
use crate::IdleIndex;

/// The lookups of one batch that run at once.
const MAX_TASK_COUNT: usize = 16;

#[derive(Clone)]
enum Lookup {
    Entry(DatabaseId),
    Range(RangeInclusive<DatabaseId>),
    Named(ShardId, String, RangeInclusive<DatabaseId>),
}

impl Lookup {
    fn prefetch(self, index: &IdleIndex) {
        match self {
            Self::Entry(id) => index.prefetch_entry(id),
            Self::Named(shard, prefix, ids) => {
                index.prefetch_named(shard, &prefix, ids, MAX_LISTED_LOG_COUNT + 1)
            }
            Self::Range(ids) => index.prefetch_range(ids, MAX_LISTED_LOG_COUNT + 1),
        }
    }
}

/// Returns the identifiers of `shard` from `page` on, if the cluster has that shard.
fn find_page_ids(
    server: &Server,
    shard: ShardId,
    page: ListPage,
) -> Option<RangeInclusive<DatabaseId>> {
    let map = server.node.get_map();
    map.shards.get(shard.0 as usize)?;
    let (first, last) = map.get_id_range(shard).into_inner();
    Some(if let ListPage::After(id) = page { id.clamp(first, last)..=last } else { first..=last })
}

/// A generation's records and reads follow its open, which has loaded the log.
fn add_lookups(server: &Server, request: &Request, lookups: &mut Vec<Lookup>) {
    match request {
        Request::Prepare { database, .. }
        | Request::Query { database, .. }
        | Request::Pull { database, .. }
        | Request::ReadChanges { database, .. } => lookups.push(Lookup::Entry(*database)),
        Request::Compare { logs, .. } => {
            lookups.extend(logs.iter().map(|it| Lookup::Entry(it.database)))
        }
        Request::Copy { logs, .. } => {
            lookups.extend(logs.iter().map(|it| Lookup::Entry(it.database)))
        }
        Request::List { shard, page, prefix, .. } => {
            let Some(ids) = find_page_ids(server, *shard, *page) else { return };
            lookups.push(match prefix.is_empty() {
                true => Lookup::Range(ids),
                false => Lookup::Named(*shard, prefix.clone(), ids),
            });
        }
        &Request::Announce { shard, page: Some(SummaryPage::Leaves(selected, page)), .. } => {
            let Some(ids) = find_page_ids(server, shard, ListPage::First) else { return };
            let ranges = selected.iter().map(|leaf| Leaves::new(&ids).get_id_range(leaf));
            let is_listed =
                |ids: &RangeInclusive<_>| !matches!(page, ListPage::After(id) if id >= *ids.end());
            lookups.extend(ranges.filter(is_listed).take(64).map(Lookup::Range));
        }
        _ => {}
    }
}

/// The connection of `requests` waits meanwhile, and its thread serves others.
pub(super) async fn prefetch_for_requests(server: &Server, requests: &[Request]) {
    if requests.is_empty() || server.index.is_empty() {
        return;
    }
    let (mut lookups, mut tasks) = (Vec::new(), JoinSet::new());
    requests.iter().for_each(|request| add_lookups(server, request, &mut lookups));
    lookups.retain(|it| !matches!(it, Lookup::Entry(id) if !server.index.may_contain(*id)));
    for chunk in lookups.chunks(lookups.len().div_ceil(MAX_TASK_COUNT).max(1)) {
        let (index, chunk) = (server.index.clone(), chunk.to_vec());
        tasks.spawn_blocking(move || chunk.into_iter().for_each(|lookup| lookup.prefetch(&index)));
    }
    while tasks.join_next().await.is_some() {}
}

pub(super) fn prefetch_for_replies(server: &Server, replies: &[Reply]) {
    let logs = replies.iter().flat_map(|reply| match reply {
        Reply::Summary { summary, .. } => &summary.logs[..],
        _ => &[],
    });
    let ids: Vec<_> =
        logs.map(|log| log.database).filter(|id| server.index.may_contain(*id)).collect();
    if !ids.is_empty() {
        run_blocking(|| ids.into_iter().for_each(|id| server.index.prefetch_entry(id)));
    }
}
