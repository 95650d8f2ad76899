//! The first frame of each direction, which states the sender's cluster.
//!
//! Two sides with different cluster ids get no connection. A side without an id says so, and is
//! checked again once it has one. An operator may append a namespace, and a node a refusal.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use pagegate_protocol::{ClusterId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The cluster id of a process. It is set at most once, and clones share it.
#[derive(Clone, Debug, Default)]
pub struct ClusterIdCell(Arc<OnceLock<ClusterId>>);

impl ClusterIdCell {
    pub fn new(id: Option<ClusterId>) -> Self {
        Self(Arc::new(id.map(OnceLock::from).unwrap_or_default()))
    }

    pub fn get(&self) -> Option<ClusterId> {
        self.0.get().copied()
    }

    /// Stores `id`. Fails with the stored id if that is another one.
    pub fn set(&self, id: ClusterId) -> Result<(), ClusterId> {
        let stored = *self.0.get_or_init(|| id);
        if stored == id { Ok(()) } else { Err(stored) }
    }
}

/// The two sides of a handshake belong to different clusters.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("it belongs to cluster {peer_id}, and this process to cluster {local_id}")]
pub(crate) struct ClusterMismatch {
    pub local_id: ClusterId,
    pub peer_id: ClusterId,
}

/// The cluster ids that the two sides of one connection have stated.
pub(crate) struct Greetings {
    cell: ClusterIdCell,
    /// The id in the local greeting, which `cell` may have received only since.
    stated_id: Option<ClusterId>,
    pub peer_id: Option<ClusterId>,
}

impl Greetings {
    pub fn new(cell: ClusterIdCell) -> Self {
        Self { stated_id: cell.get(), cell, peer_id: None }
    }

    pub fn encode_local_greeting(&self, suffix: Option<&impl Serialize>) -> Vec<u8> {
        let mut frame = codec::encode(&self.stated_id);
        suffix.into_iter().for_each(|suffix| codec::encode_into(suffix, &mut frame));
        frame
    }

    /// Records the peer's greeting, and returns its suffix. With `adopts_id`, an empty cell keeps the
    /// peer's id.
    pub fn receive_greeting<T: DeserializeOwned>(
        &mut self,
        mut frame: &[u8],
        adopts_id: bool,
    ) -> io::Result<Option<T>> {
        let describe = |error| io::Error::new(ErrorKind::InvalidData, error);
        self.peer_id = codec::decode_next(&mut frame).map_err(describe)?;
        let suffix = (!frame.is_empty()).then(|| codec::decode_next(&mut frame));
        let suffix = suffix.transpose().map_err(describe)?;
        let Some(peer_id) = self.peer_id else { return Ok(suffix) };
        let local_id = if adopts_id { self.cell.set(peer_id).err() } else { self.cell.get() };
        match local_id.filter(|local_id| *local_id != peer_id) {
            Some(local_id) => Err(io::Error::other(ClusterMismatch { local_id, peer_id })),
            None => Ok(suffix),
        }
    }

    /// Fails if this process has received an id since its greeting, and the peer has not stated that
    /// id. The next handshake then compares the two.
    pub fn check_current(&self) -> io::Result<()> {
        let id = self.stated_id.or_else(|| self.cell.get());
        if id == self.stated_id || id == self.peer_id {
            return Ok(());
        }
        let message = "this process has received its cluster id since the handshake";
        Err(io::Error::new(ErrorKind::ConnectionAborted, message))
    }
}
