//! Three data directories that the release of format 1 wrote, with two shards.
//!
//! `alice` and `bob` have one schema and one layer, so their images differ only in a row. `carol`
//! has two layers and a commit in the WAL, and `dave` is in the WAL only. `expected/` has their
//! exports.

use std::fs;
use std::path::{Path, PathBuf};

use pagegate_protocol::compute_checksum;
use pagegate_store::Files;

pub const NAMES: [&str; 4] = ["alice", "bob", "carol", "dave"];
/// The range of a manifest that holds its cluster identifier, with the length.
const CLUSTER_ID_RANGE: std::ops::Range<usize> = 12..45;

pub fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../store/tests/migration/version-1")
}

/// Returns the files of node `index`, as those of the cluster `test`.
pub fn load_directory(index: usize) -> Files {
    let entries = fs::read_dir(get_fixture_directory().join(format!("node-{index}"))).unwrap();
    let load_file = |entry: fs::DirEntry| {
        let (name, mut bytes) =
            (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap());
        if name.starts_with("manifest-") {
            bytes.splice(CLUSTER_ID_RANGE, *b"\x04test");
            let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
            *checksum = compute_checksum(content).to_le_bytes();
        }
        (name, bytes)
    };
    entries.map(Result::unwrap).map(load_file).collect()
}
