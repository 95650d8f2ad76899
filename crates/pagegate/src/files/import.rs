//! Creates a database from an SQLite file, in one commit.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pagegate_protocol::{DatabaseName, PAGE_SIZE, patch};
use pagegate_replication::client::{OpenMode, compute_commit_charge};

use super::source::read_database;
use super::{RECOVERY_SUFFIXES, append_suffix};
use crate::cache::{LocalFiles, LocalPages};
use crate::lane::build_open_request;
use crate::query::query_latest_state;
use crate::services::Services;
use crate::{Error, Ticket};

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

    // The open would fence the owner of an existing database.
    let lane = services.select_lane();
    if query_latest_state(services, lane, &name).await?.exists {
        return Err(Error::AlreadyExists(name));
    }
    let request = build_open_request(name.clone(), OpenMode::Import);
    let (writer, opened) = lane.open(request, account).await?;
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
