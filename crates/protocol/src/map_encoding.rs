//! A [`ClusterMap`] on disk and on the wire, in every format version.
//!
//! Formats 1 and 2 have the list of nodes after the version, and it is never empty. Format 3 has an
//! empty list there, so a map names its own format.

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ClusterId, ClusterMap, NodeId, NodeInfo, ShardConfig};

const NO_NODES: &[NodeInfo] = &[];
const MAX_ELEMENT_COUNT: usize = 5;

impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { cluster_id, version, nodes, former_addresses, draining_nodes, shards, access } =
            self;
        (version, NO_NODES, (cluster_id, nodes, former_addresses, access), draining_nodes, shards)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_ELEMENT_COUNT, MapVisitor)
    }
}

struct MapVisitor;

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(input: &mut A) -> Result<T, A::Error> {
    input.next_element()?.ok_or_else(|| A::Error::custom("the cluster map is truncated"))
}

impl<'de> Visitor<'de> for MapVisitor {
    type Value = ClusterMap;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a cluster map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<ClusterMap, A::Error> {
        let version: u64 = read_element(&mut input)?;
        let format_2_nodes: Vec<NodeInfo> = read_element(&mut input)?;
        let (cluster_id, nodes, former_addresses, access): (Option<ClusterId>, _, _, _) =
            match format_2_nodes.is_empty() {
                true => read_element(&mut input)?,
                false => (None, format_2_nodes, Vec::new(), Default::default()),
            };
        let draining_nodes: BTreeSet<NodeId> = read_element(&mut input)?;
        let shards: Vec<ShardConfig> = read_element(&mut input)?;
        Ok(ClusterMap {
            cluster_id,
            version,
            nodes,
            former_addresses,
            draining_nodes,
            shards,
            access,
        })
    }
}
