//! The controller's file.

use std::sync::Arc;

use pagegate_protocol::codec::{self, FileError};
use serde::{Deserialize, Serialize};

use super::encoding::EncodedState;
use super::incarnations::Incarnations;
use super::state::State;

const MAGIC: &[u8; 8] = b"PGCONTRL";
const FORMAT_VERSION: u32 = 3;

/// Why a state file cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the controller's state file fails its checksum")]
    Damaged,
    #[error(
        "the controller's state file has format version {0}; this binary reads 1 to {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
}

/// Everything that the controller stores on one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateFile {
    pub incarnations: Incarnations,
    /// Absent until the node first takes part in Raft.
    pub state: Option<Arc<State>>,
}

impl StateFile {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_file(MAGIC, FORMAT_VERSION, self)
    }

    /// Also decodes formats 1 and 2. The maps of format 2 name their own format.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let result = match codec::decode_file(MAGIC, FORMAT_VERSION, bytes) {
            Err(FileError::UnsupportedVersion(1)) => {
                codec::decode_file::<EncodedState<String>>(MAGIC, 1, bytes)
                    .map(|state| Self { state: Some(Arc::new(state.into())), ..Self::default() })
            }
            Err(FileError::UnsupportedVersion(2)) => codec::decode_file(MAGIC, 2, bytes),
            result => result,
        };
        result.map_err(|error| match error {
            FileError::Damaged => FormatError::Damaged,
            FileError::UnsupportedVersion(version) => FormatError::UnsupportedVersion(version),
        })
    }
}
