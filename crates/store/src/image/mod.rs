//! Page images: one append-only file for each database.
//!
//! A checkpoint appends a *layer* with one *piece* for each changed page. A piece is a merged
//! patch and a pointer to the page's previous piece, so a checkpoint reads no old page and makes
//! one sequential write. Nothing is overwritten: the manifest names the file's valid length.
//!
//! ```text
//! layer = piece*  postcard(Directory)  directory_length:u32le  directory_crc:u32le
//! piece = crc:u32le  postcard(previous: Option<Piece>)  patch
//! ```

mod reader;
mod table;
mod writer;

use std::sync::Arc;

use quick_cache::sync::Cache;

use self::table::{PageTable, TableWeighter};
pub(crate) use self::writer::PendingImage;
use crate::{Directory, StorageOptions};
use pagegate_replication::replica::ImageLocation;

pub(crate) const FILE_PREFIX: &str = "image-";
/// The memory for page tables, which take 16 bytes for each page: enough for 64 GiB of databases.
const TABLE_CACHE_BYTES: u64 = 256 << 20;

fn format_name(file_number: u64) -> String {
    format!("{FILE_PREFIX}{file_number}")
}

/// The image files of a node. A file is open only while a job uses it.
pub(crate) struct Images {
    disk: Directory,
    options: StorageOptions,
    tables: Cache<ImageLocation, Arc<PageTable>, TableWeighter>,
}

impl Images {
    pub fn new(disk: Directory, options: StorageOptions) -> Self {
        // A low estimate of the item count gives few cache shards, each large enough for any table.
        Self { disk, options, tables: Cache::with_weighter(256, TABLE_CACHE_BYTES, TableWeighter) }
    }
}
