//! Recovery from a data directory with arbitrary changes to one kind of file.
//!
//! A change that leaves the old checksums is damage, which the node must repair. One with new
//! checksums reaches the decoders behind them; the node may then refuse to start, but not panic.

use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use pagegate_protocol::{DatabaseName, PageSelection, compute_checksum};
use pagegate_store::Files;

use super::cluster::{Cluster, build_read};

static NAME: LazyLock<DatabaseName> = LazyLock::new(|| "reference".parse().unwrap());
static DIRECTORIES: LazyLock<[Files; 3]> = LazyLock::new(|| {
    let mut cluster = Cluster::start(Default::default(), 1).unwrap();
    cluster.write_reference_database(&NAME);
    cluster.copy_directories()
});

pub fn check_wal(input: &[u8]) {
    let _ = check_files(
        &mut Unstructured::new(input),
        "wal-",
        Some(|bytes| {
            for frame in bytes.as_chunks_mut::<4096>().0 {
                if frame[4..].starts_with(b"pgwalrt") {
                    let length = read_length(frame).min(4092);
                    write_trailing_checksum(&mut frame[4..4 + length]);
                    continue;
                }
                if let Some(body) = frame[40..].get(..read_length(&frame[16..])) {
                    let checksum = compute_checksum(body);
                    frame[32..36].copy_from_slice(&checksum.to_le_bytes());
                }
                write_trailing_checksum(&mut frame[..40]);
            }
        }),
    );
}

pub fn check_manifest(input: &[u8]) {
    let _ = check_files(&mut Unstructured::new(input), "manifest-", Some(write_trailing_checksum));
}

/// The checksums of these files are in the files that refer to them, so every change is damage.
pub fn check_page_store(input: &[u8]) {
    let input = &mut Unstructured::new(input);
    let prefixes = ["segment-", "tail-", "catalog-a-", "catalog-"];
    let _ = input.choose(&prefixes).and_then(|prefix| check_files(input, prefix, None));
}

fn read_length(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize
}

fn write_trailing_checksum(bytes: &mut [u8]) {
    if let Some((content, checksum)) = bytes.split_last_chunk_mut() {
        *checksum = compute_checksum(content).to_le_bytes();
    }
}

fn mutate_bytes(input: &mut Unstructured<'_>, bytes: &mut Vec<u8>) -> Result<()> {
    for _ in 0..input.int_in_range(1..=3)? {
        // A WAL frame fills only the start of its block.
        let block_start = input.choose_index(bytes.len().div_ceil(4096))? * 4096;
        let offset = block_start + input.choose_index((bytes.len() - block_start).min(600))?;
        match input.int_in_range(0..=7)? {
            0 => bytes.truncate(offset),
            1..=3 => bytes[offset] ^= 1 << input.int_in_range(0..=7)?,
            4 => {
                let length = input.int_in_range(1..=9)?;
                bytes[offset..].iter_mut().take(length).for_each(|byte| *byte = 0xff);
            }
            5 => drop(bytes.splice(offset..offset, vec![0xff; input.int_in_range(1..=9)?])),
            _ => bytes[offset] = input.arbitrary()?,
        }
    }
    Ok(())
}

fn check_files(
    input: &mut Unstructured<'_>,
    prefix: &str,
    seal: Option<fn(&mut [u8])>,
) -> Result<()> {
    let (mut directories, is_sealed) =
        (DIRECTORIES.clone(), input.arbitrary::<bool>()? && seal.is_some());
    for (_, bytes) in directories[0].iter_mut().filter(|(name, _)| name.starts_with(prefix)) {
        let _ = mutate_bytes(input, bytes);
        if let Some(seal) = seal.filter(|_| is_sealed) {
            seal(bytes);
        }
    }
    let mut cluster = match Cluster::start(directories, 2) {
        Err(_) if is_sealed => return Ok(()),
        result => result.unwrap(),
    };
    let head = cluster.get_head(0, &NAME);
    cluster.call_node(0, build_read(&NAME, head, PageSelection::Hot));
    cluster.run_checkpoints();
    cluster.advance_time(Duration::from_millis(300), 4);
    if !is_sealed {
        cluster.assert_reference_database(0, &NAME);
    }
    Ok(())
}
