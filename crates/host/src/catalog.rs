//! The list of databases and the status of one. A quorum answers, and the log of the highest rank
//! wins.

use std::sync::Arc;

use pagegate_protocol::{DatabaseName, Generation, ListPage, Request, ShardId};
use pagegate_replication::listing::ReplicaListing;
use tokio::task::JoinSet;

use crate::error::Error;
use crate::query::{query_latest_state, query_shard};
use crate::runtime::join_task;
use crate::store_client::StoreClient;

const MAX_CONCURRENT_LISTING_COUNT: usize = 256;

/// One entry of [`Host::list`](crate::Host::list).
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DatabaseInfo {
    /// The database's name.
    pub name: DatabaseName,
    /// The size of its SQLite file in bytes.
    pub file_size: u64,
}

/// The state of one database in the store. It includes every durable commit, and may include later ones.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DatabaseStatus {
    /// The database's name.
    pub name: DatabaseName,
    /// The size of its SQLite file in bytes.
    pub file_size: u64,
    /// The generation that opened it last.
    pub generation: Generation,
    /// The number of its commits.
    pub commit_sequence: u64,
    /// The index of its shard.
    pub shard: u32,
    /// The identifiers of the shard's nodes, including one that is joining.
    pub nodes: Vec<u32>,
}

pub(crate) async fn query_status(
    store: &StoreClient,
    name: DatabaseName,
) -> Result<DatabaseStatus, Error> {
    let state = query_latest_state(store, store.select_flusher(), &name).await?;
    if !state.exists {
        return Err(Error::NotFound(name));
    }
    let map = store.cluster.get_map();
    let shard = map.get_shard(name.to_id());
    Ok(DatabaseStatus {
        name,
        file_size: state.file_size,
        generation: state.head.generation,
        commit_sequence: state.commit_sequence,
        shard: shard.0,
        nodes: map.get_config(shard).iter_nodes().map(|node| node.0).collect(),
    })
}

/// Continues without a shard if `handle_error` accepts its error.
pub(crate) async fn list_databases(
    store: &Arc<StoreClient>,
    prefix: &str,
    mut handle_error: impl FnMut(Error) -> Result<(), Error>,
) -> Result<Vec<DatabaseInfo>, Error> {
    let mut shards = store.cluster.get_map().iter_shards();
    let mut listings = JoinSet::new();
    let mut databases = Vec::<DatabaseInfo>::new();
    loop {
        for shard in shards.by_ref().take(MAX_CONCURRENT_LISTING_COUNT - listings.len()) {
            listings.spawn_on(
                list_shard(store.clone(), shard, prefix.to_owned()),
                &store.runtime.handle,
            );
        }
        let Some(listing) = listings.join_next().await else { break };
        match join_task(std::future::ready(listing)).await {
            Ok(listing) => databases.extend(listing),
            Err(error) => handle_error(error)?,
        }
    }
    databases.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(databases)
}

async fn list_shard(
    store: Arc<StoreClient>,
    shard: ShardId,
    prefix: String,
) -> Result<Vec<DatabaseInfo>, Error> {
    let (flusher, parse_reply) = (store.select_flusher(), ReplicaListing::from_reply);
    let (mut next_page, mut databases) = (Some(ListPage::First), Vec::new());
    while let Some(page) = next_page {
        let build_request = |config_epoch, token| Request::List {
            namespace: Default::default(),
            shard,
            config_epoch,
            token,
            page,
            prefix: prefix.clone(),
        };
        let merge = |votes: &_, _: &[_]| ReplicaListing::merge_pages(votes);
        let logs;
        (logs, next_page) =
            query_shard(&store, flusher, shard, build_request, parse_reply, merge).await?;
        databases.extend(
            logs.into_iter().map(|log| DatabaseInfo { name: log.name, file_size: log.file_size }),
        );
    }
    Ok(databases)
}
