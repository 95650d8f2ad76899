//! Creates a database from an SQLite file, in one commit.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagegate_protocol::{DatabaseName, PAGE_SIZE, Request, patch};
use pagegate_replication::client::{OpenMode, compute_commit_charge};

use super::source::read_database;
use super::{RECOVERY_SUFFIXES, append_suffix};
use crate::cache::{LocalFiles, LocalPages};
use crate::flusher_thread::{FlusherThread, build_open_request};
use crate::query::query_latest_state;
use crate::services::Services;
use crate::{Error, Ticket};

/// The longest wait of an import for a member that is connected but does not answer.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);

struct EncodedFile {
    file_size: u64,
    patches: Vec<u8>,
    /// The pages, so that the first open on this host fetches nothing.
    local: LocalPages,
}

pub(crate) async fn import_database(
    services: &Services,
    path: PathBuf,
    name: DatabaseName,
) -> Result<(), Error> {
    let get_length =
        |suffix| append_suffix(&path, suffix).metadata().map_or(0, |status| status.len());
    let estimated_size = RECOVERY_SUFFIXES.into_iter().chain([""]).map(get_length).sum();
    let _memory = services.reserve_file_memory(estimated_size).await;
    let local_files = services.local_files.clone();
    let EncodedFile { file_size, mut patches, mut local } =
        services.run_blocking(move || encode_file(path, local_files)).await?;
    let (account, charge) = (services.create_account(), compute_commit_charge(patches.len()));
    account.check_size(charge)?;

    let flusher = services.select_flusher();
    // The open would fence the owner of an existing database.
    let (state, ()) = tokio::join!(
        query_latest_state(services, flusher, &name),
        wait_for_members(services, flusher, &name)
    );
    if state?.exists {
        return Err(Error::AlreadyExists(name));
    }
    let request = build_open_request(name.clone(), OpenMode::Import);
    let (writer, opened) = flusher.open(request, account).await?;
    let reservation = writer.account.reserve(charge);
    if services.apply_timeout(services.config.durability_timeout, reservation).await.is_err() {
        services.backlog.refusal_count.fetch_add(1, Relaxed);
        return Err(Error::Refused);
    }
    writer.commit(&mut patches, file_size);
    Ticket::new(writer.progress.clone(), opened.state.commit_sequence + 1).await?;
    if let Some(position) = writer.close().await {
        local.retain(name, position.hash);
    }
    Ok(())
}

/// Waits until each connected member of the shard of `name` has read what `flusher thread` sent it earlier.
///
/// An import completes at two acknowledgements. Without this wait, a series of imports would build a
/// queue in front of the slowest member, and every open that needs that node would wait behind it.
async fn wait_for_members(services: &Services, flusher: &Arc<FlusherThread>, name: &DatabaseName) {
    let (mut maps, database) = (services.cluster.subscribe(), name.to_id());
    let map = maps.borrow().clone();
    let shard = map.get_shard(database);
    let config = map.get_config(shard);
    let (mut exchange, mut pending_ids) =
        (flusher.start_exchange(), BTreeSet::from(config.members));
    for id in config.members {
        exchange.send(
            id,
            Request::Query { database, config_epoch: config.epoch, token: exchange.token },
        );
    }
    let receive_replies = async {
        loop {
            let id = tokio::select! {
                Ok((id, _)) = exchange.receive() => id,
                () = services.cluster.wait_until_down(&pending_ids) => return,
                // A node does not answer a request of an earlier epoch.
                _ = maps.wait_for(|map| map.get_config(shard) != config) => return,
            };
            pending_ids.remove(&id);
        }
    };
    drop(
        services
            .apply_timeout(MEMBER_TIMEOUT.min(services.config.open_timeout), receive_replies)
            .await,
    );
}

fn encode_file(path: PathBuf, local_files: Arc<LocalFiles>) -> Result<EncodedFile, Error> {
    let mut image = read_database(&path, &local_files.directory)?;
    let file_size = image.len() as u64;
    image.resize(image.len().next_multiple_of(PAGE_SIZE), 0);
    let pages = image.as_chunks().0;
    let mut patches = Vec::with_capacity(image.len() + image.len() / 128);
    for (page, page_index) in pages.iter().zip(0..) {
        patch::encode_difference(page_index, None, page, &mut patches);
    }
    let mut local = LocalPages::new(local_files);
    local.write(0, pages);
    Ok(EncodedFile { file_size, patches, local })
}
