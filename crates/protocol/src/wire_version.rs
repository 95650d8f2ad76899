//! The versions of the wire protocol.

use std::fmt;

/// A version of the wire protocol. Its text is the ALPN identifier: a client offers each of
/// [`Self::SUPPORTED`], and the node selects the newest that both have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WireVersion {
    pub version: u32,
    /// Increases with each change of a message's encoding.
    pub revision: u32,
}

impl WireVersion {
    pub const CURRENT: Self = Self { version: 2, revision: 5 };
    /// Newest first.
    pub const SUPPORTED: &[Self] = &[Self::CURRENT];

    pub fn to_alpn_identifier(self) -> Vec<u8> {
        self.to_string().into_bytes()
    }

    /// Returns the supported version that `identifier` names.
    pub fn find_supported(identifier: &[u8]) -> Option<Self> {
        Self::SUPPORTED.iter().copied().find(|known| known.to_alpn_identifier() == identifier)
    }
}

impl fmt::Display for WireVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "pagegate/{}.{}", self.version, self.revision)
    }
}
