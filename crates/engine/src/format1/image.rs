//! The page images of format 1: one append-only file for each database.
//!
//! ```text
//! layer = piece*  postcard(Directory)  directory_length:u32le  directory_crc:u32le
//! piece = crc:u32le  postcard(previous: Option<Piece>)  patch
//! ```

use std::collections::BTreeMap;

use pagegate_protocol::patch::{self, Patch};
use pagegate_protocol::{DatabaseId, codec, compute_checksum};
use serde::Deserialize;

use super::manifest::ImageLocation;
use crate::pages::LayerWriter;
use crate::{Directory, StorageError};

pub(super) const FILE_PREFIX: &str = "image-";

#[derive(Clone, Copy, Deserialize)]
struct Piece {
    /// No change in the piece is from a later log index.
    log_index: u64,
    offset: u32,
    /// 0 marks a page that the image lacks.
    length: u16,
    _depth: u8,
    _is_hot: bool,
}

#[derive(Deserialize)]
struct LayerDirectory {
    database: DatabaseId,
    /// The file's length before this layer, or 0 if `pieces` lists every page.
    previous_length: u64,
    page_count: u32,
    pieces: Vec<(u32, Piece)>,
}

impl ImageLocation {
    pub fn format_name(&self) -> String {
        format!("{FILE_PREFIX}{}", self.file_number)
    }
}

/// Returns the newest piece of each page, or `None` if a directory is damaged.
fn load_pieces(mut file: &[u8], database: DatabaseId) -> Option<BTreeMap<u32, Piece>> {
    let (mut pieces, mut page_count) = (BTreeMap::new(), u32::MAX);
    while !file.is_empty() {
        let (layers, footer) = file.split_last_chunk::<8>()?;
        let [length, checksum] =
            [0, 1].map(|index| u32::from_le_bytes(footer.as_chunks().0[index]));
        let mut bytes = &layers[layers.len().checked_sub(length as usize)?..];
        (compute_checksum(bytes) == checksum).then_some(())?;
        let directory: LayerDirectory = codec::decode_next(&mut bytes).ok()?;
        (directory.database == database).then_some(())?;
        // A truncation discards the pages of earlier layers.
        page_count = page_count.min(directory.page_count);
        for (page_index, piece) in
            directory.pieces.into_iter().filter(|(page, _)| *page < page_count)
        {
            pieces.entry(page_index).or_insert(piece);
        }
        file = layers.get(..usize::try_from(directory.previous_length).ok()?)?;
    }
    Some(pieces)
}

/// Returns the patches of a page from the oldest, or `None` if one of them is damaged.
fn read_patches(file: &[u8], page_index: u32, newest: Piece) -> Option<Vec<Patch<'_>>> {
    let (mut patches, mut next) = (Vec::new(), Some(newest));
    while let Some(piece) = next {
        let bytes = file.get(piece.offset as usize..)?.get(..piece.length.into())?;
        let (checksum, mut body) = bytes.split_first_chunk()?;
        (compute_checksum(body) == u32::from_le_bytes(*checksum)).then_some(())?;
        next = codec::decode_next(&mut body).ok()?;
        next.is_none_or(|previous| previous.offset < piece.offset).then_some(())?;
        patches.push(patch::iter_patches(body).next().filter(|own| own.page_index == page_index)?);
    }
    patches.reverse();
    Some(patches)
}

/// Adds the pages of `image` below `page_count` to `writer`. Damaged pages are left out, and the
/// caller finds them missing.
pub(super) fn copy_pages(
    directory: &Directory,
    database: DatabaseId,
    image: ImageLocation,
    page_count: u32,
    writer: &mut LayerWriter<'_>,
) -> Result<(), StorageError> {
    let mut file = match directory.read_file(&image.format_name()) {
        Err(StorageError::Damaged(reason)) => {
            tracing::error!(%database, reason, "cannot read a page image");
            return Ok(());
        }
        result => result?,
    };
    if (file.len() as u64) < image.length {
        return Ok(());
    }
    file.truncate(image.length as usize);
    for (&page_index, &piece) in
        load_pieces(&file, database).unwrap_or_default().range(..page_count)
    {
        if let Some(patches) = read_patches(&file, page_index, piece) {
            writer.add_page(&patches, piece.log_index.max(1))?;
        }
    }
    Ok(())
}
