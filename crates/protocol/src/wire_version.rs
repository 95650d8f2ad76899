//! The versions of the wire protocol, and the encoding of messages in each.

use std::fmt;

use crate::codec::{self, DecodeError};
use crate::{Reply, Request};

/// A version of the wire protocol. Its text is the ALPN identifier: a client offers each of
/// [`Self::SUPPORTED`], and the node selects the newest that both have. Every message of that
/// connection is then encoded and decoded through the selected version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WireVersion {
    Version3,
}

impl WireVersion {
    pub const CURRENT: Self = Self::Version3;
    /// Newest first.
    pub const SUPPORTED: &[Self] = &[Self::CURRENT];

    pub fn to_alpn_identifier(self) -> Vec<u8> {
        self.to_string().into_bytes()
    }

    /// Returns the supported version that `identifier` names.
    pub fn find_supported(identifier: &[u8]) -> Option<Self> {
        Self::SUPPORTED.iter().copied().find(|known| known.to_alpn_identifier() == identifier)
    }

    /// Appends the encoding of `request` to `output`.
    pub fn encode_request(self, request: &Request, output: &mut Vec<u8>) {
        match self {
            Self::Version3 => codec::encode_into(request, output),
        }
    }

    /// Decodes one request from the front of `input` and advances `input` past it.
    pub fn decode_request(self, input: &mut &[u8]) -> Result<Request, DecodeError> {
        match self {
            Self::Version3 => codec::decode_next(input),
        }
    }

    /// Appends the encoding of `reply` to `output`.
    pub fn encode_reply(self, reply: &Reply, output: &mut Vec<u8>) {
        match self {
            Self::Version3 => codec::encode_into(reply, output),
        }
    }

    /// Decodes one reply from the front of `input` and advances `input` past it.
    pub fn decode_reply(self, input: &mut &[u8]) -> Result<Reply, DecodeError> {
        match self {
            Self::Version3 => codec::decode_next(input),
        }
    }
}

impl fmt::Display for WireVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Version3 => "pagegate/3",
        })
    }
}
