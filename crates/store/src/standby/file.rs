//! The file `founding`, which holds a node's part in a founding until its root has the cluster id.
//! Earlier releases ignore it.

use std::sync::Arc;

use pagegate_protocol::founding::DirectoryContents;
use pagegate_protocol::{ClusterId, ClusterMap, codec};
use serde::{Deserialize, Serialize};

use crate::{Directory, StorageError};

const FILE_NAME: &str = "founding";
const MAGIC: &[u8; 8] = b"pgfound\0";
const FORMAT_VERSION: u32 = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FoundingFile {
    /// That of the directory's contents when the file was written. The file is void if an earlier
    /// release has run on the directory since.
    pub fingerprint: Option<u64>,
    pub tokens: Vec<ClusterId>,
    /// Once a founding is published, the map with which the node enters its cluster.
    pub start_map: Option<Arc<ClusterMap>>,
}

pub(super) fn get_fingerprint(contents: &DirectoryContents) -> Option<u64> {
    contents.get_stored().map(|stored| stored.fingerprint)
}

fn list_copies(directory: &Directory) -> Result<Vec<String>, StorageError> {
    let mut names = directory.list()?;
    names.retain(|name| name.split('.').next() == Some(FILE_NAME));
    Ok(names)
}

impl FoundingFile {
    /// A damaged file holds no token.
    pub fn read(directory: &Directory) -> Result<Option<Self>, StorageError> {
        match directory.read_file(&directory.resolve_name(FILE_NAME)?) {
            Err(StorageError::Damaged(_)) => Ok(None),
            result => Ok(codec::decode_file(MAGIC, FORMAT_VERSION, &result?).ok()),
        }
    }

    pub fn write(&self, directory: &Directory) -> Result<(), StorageError> {
        let bytes = codec::encode_file(MAGIC, FORMAT_VERSION, self);
        directory.with_reserve().replace_file(&directory.resolve_name(FILE_NAME)?, &bytes)
    }
}

/// Removes the file durably. The node does so before it sends its first message in the cluster, since
/// a directory that lost its root but kept this file would pass for a founder again.
pub(crate) fn remove_founding_file(directory: &Directory) -> Result<(), StorageError> {
    let names = list_copies(directory)?;
    names.iter().try_for_each(|name| directory.remove(name))?;
    if names.is_empty() { Ok(()) } else { directory.sync() }
}
