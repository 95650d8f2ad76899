//! Names and identifiers.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const MAX_NAME_BYTES: usize = 255;

/// Why a string is not a database name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("the database name is empty")]
    Empty,
    #[error("the database name has {0} bytes; the limit is {MAX_NAME_BYTES}")]
    TooLong(usize),
    #[error("the database name {0:?} contains a control character")]
    ControlCharacter(String),
}

/// A database name: 1 to 255 bytes of UTF-8 without control characters. It is never used as a path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DatabaseName(Arc<String>);

impl DatabaseName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the first 128 bits of the name's SHA-256.
    pub fn to_id(&self) -> DatabaseId {
        let digest = Sha256::digest(self.0.as_bytes());
        DatabaseId::from_bytes(digest[..16].try_into().expect("SHA-256 has 32 bytes"))
    }

    /// Returns the first 32 bits of the name's SHA-256, big-endian. Databases with adjacent keys are
    /// stored on the same nodes, so a host that owns a range of keys sends to few nodes.
    pub fn to_placement_key(&self) -> u32 {
        (self.to_id().high >> 32) as u32
    }

    /// Divides the placement keys into `host_count` equal ranges, and returns the index of the range
    /// that contains this name. It is a hint for a scheduler; any host can open any database.
    pub fn select_host(&self, host_count: NonZeroU32) -> u32 {
        ((u64::from(self.to_placement_key()) * u64::from(host_count.get())) >> 32) as u32
    }
}

impl TryFrom<String> for DatabaseName {
    type Error = NameError;

    fn try_from(name: String) -> Result<Self, NameError> {
        if name.is_empty() {
            Err(NameError::Empty)
        } else if name.len() > MAX_NAME_BYTES {
            Err(NameError::TooLong(name.len()))
        } else if name.chars().any(char::is_control) {
            Err(NameError::ControlCharacter(name))
        } else {
            Ok(Self(Arc::new(name)))
        }
    }
}

impl FromStr for DatabaseName {
    type Err = NameError;

    fn from_str(name: &str) -> Result<Self, NameError> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for DatabaseName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The hash of a [`DatabaseName`]. The identifiers of one shard form a contiguous range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatabaseId {
    #[serde(with = "postcard::fixint::be")]
    pub(crate) high: u64,
    #[serde(with = "postcard::fixint::be")]
    pub(crate) low: u64,
}

impl DatabaseId {
    pub const MIN: Self = Self { high: 0, low: 0 };
    pub const MAX: Self = Self { high: u64::MAX, low: u64::MAX };

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let value = u128::from_be_bytes(bytes);
        Self { high: (value >> 64) as u64, low: value as u64 }
    }

    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.high) << 64 | u128::from(self.low)).to_be_bytes()
    }
}

impl fmt::Display for DatabaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}", self.high, self.low)
    }
}

/// Identifies a storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The index of a shard in the cluster map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ShardId(pub u32);

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a connection's certificate authorizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Host,
    Node(NodeId),
    Admin,
}

/// One writer of one database. The field order is the comparison order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation {
    /// The scheduler's epoch, or 0 if none was ever given.
    pub epoch: u64,
    pub counter: u64,
    /// The opener's [`SessionId`] and attempt number.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

impl fmt::Display for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{:016x}", self.epoch, self.counter, self.nonce)
    }
}

impl FromStr for Generation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let mut fields = text.splitn(3, '.');
            Some(Self {
                epoch: fields.next()?.parse().ok()?,
                counter: fields.next()?.parse().ok()?,
                nonce: u64::from_str_radix(fields.next()?, 16).ok()?,
            })
        };
        parse().ok_or_else(|| format!("generation {text:?} is not EPOCH.COUNTER.NONCE"))
    }
}

/// Identifies one database from its creation on. It is random, and changes at each create, import
/// and accepted loss, so equal commit sequence numbers of one timeline are the same commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timeline(pub u64);

impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Timeline {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_valid = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let value = u64::from_str_radix(text, 16).ok().filter(|_| is_valid);
        value.map(Self).ok_or_else(|| format!("timeline {text:?} is not 16 hexadecimal digits"))
    }
}

/// Identifies one open of a database on a host. It is the nonce without the attempt number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(u64);

impl SessionId {
    const ATTEMPT_MASK: u64 = 0xfff;

    /// Returns the session of `nonce`. A uniformly random `nonce` gives a new session.
    pub fn from_nonce(nonce: u64) -> Self {
        Self(nonce & !Self::ATTEMPT_MASK)
    }

    /// Returns the nonce of this session's open attempt number `attempt`.
    pub fn to_nonce(self, attempt: u64) -> u64 {
        self.0 | (attempt & Self::ATTEMPT_MASK)
    }

    /// Returns the attempt number in `nonce`.
    pub fn get_attempt(nonce: u64) -> u64 {
        nonce & Self::ATTEMPT_MASK
    }
}
