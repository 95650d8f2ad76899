//! Checks of arbitrary bytes, shared by the property tests and by the targets in `fuzz/`.
//! Each panics if the code under test does, or if it gives a wrong answer.

#[allow(dead_code)]
pub mod cluster;
mod decoders;
mod files;
mod requests;

pub use decoders::{check_patches, check_wire};
pub use files::{check_manifest, check_page_store, check_wal};
pub use requests::check_requests;
