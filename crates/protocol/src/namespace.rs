//! The namespace within a stored [`DatabaseId`].
//!
//! ```text
//! default:          128 bits of the name's hash
//! other namespace:   76 bits of the name's hash | 40 bits of MARKER | 12 bits of NamespaceId
//! ```
//!
//! A client sends the hash of a name, and the node applies [`DatabaseId::to_namespace`] with the
//! namespace of the connection. No identifier that a client can send maps into another namespace.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::DatabaseId;

const NUMBER_BIT_COUNT: u32 = 12;
const NUMBER_MASK: u64 = (1 << NUMBER_BIT_COUNT) - 1;
const MARKER: u64 = 0x9e_3779_b97f << NUMBER_BIT_COUNT;
const MARKER_MASK: u64 = 0xff_ffff_ffff << NUMBER_BIT_COUNT;

/// The number of a namespace in one cluster. Numbers are never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u16")]
pub struct NamespaceId(u16);

impl NamespaceId {
    pub const DEFAULT: Self = Self(0);
    pub const MAX: Self = Self(NUMBER_MASK as u16);

    pub fn to_number(self) -> u16 {
        self.0
    }
}

impl TryFrom<u16> for NamespaceId {
    type Error = String;

    fn try_from(number: u16) -> Result<Self, String> {
        match number <= Self::MAX.0 {
            true => Ok(Self(number)),
            false => Err(format!("namespace number {number} exceeds the limit of {}", Self::MAX)),
        }
    }
}

impl fmt::Display for NamespaceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl DatabaseId {
    /// Returns the namespace of a stored identifier.
    #[inline]
    pub fn get_namespace(self) -> NamespaceId {
        match self.low & MARKER_MASK == MARKER {
            true => NamespaceId((self.low & NUMBER_MASK) as u16),
            false => NamespaceId::DEFAULT,
        }
    }

    /// Returns the stored identifier in `namespace`, which has the same shard. In the default
    /// namespace it is `self`, except for the one hash in 2^40 that contains the marker.
    #[inline]
    pub fn to_namespace(self, namespace: NamespaceId) -> Self {
        if self.get_namespace() == namespace {
            return self;
        }
        let low = self.low & !(MARKER_MASK | NUMBER_MASK) | MARKER | u64::from(namespace.0);
        Self { high: self.high, low }
    }

    /// Returns the cursor of a page that ends with this stored identifier. A client compares it with
    /// the hashes of names, whose last bits the stored identifier lacks.
    pub fn to_cursor(self) -> Self {
        match self.low & MARKER_MASK == MARKER {
            true => Self { low: self.low | MARKER_MASK | NUMBER_MASK, ..self },
            false => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::DatabaseName;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: prop::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn no_identifier_maps_into_another_namespace(
            bytes: [u8; 16],
            own in prop_oneof![Just(0), 0..=NamespaceId::MAX.0],
            other in prop_oneof![Just(0), 0..=NamespaceId::MAX.0],
        ) {
            let (own, id) = (NamespaceId(own), DatabaseId::from_bytes(bytes));
            for sent in [id, id.to_namespace(NamespaceId(other))] {
                let stored = sent.to_namespace(own);
                prop_assert_eq!(stored.get_namespace(), own);
                prop_assert_eq!(stored.to_namespace(own), stored);
                prop_assert!(id <= stored.to_cursor());
                prop_assert!(stored.to_cursor().to_namespace(own) >= stored);
                prop_assert_eq!((stored.high, stored.low >> 52), (id.high, id.low >> 52));
            }
        }

        #[test]
        fn the_default_namespace_keeps_the_hash_of_a_name(name in "[a-z0-9/]{1,40}") {
            let id = name.parse::<DatabaseName>().unwrap().to_id();
            prop_assert_eq!(id.to_namespace(NamespaceId::DEFAULT), id);
        }
    }
}
