//! Damage to the data directory of a node.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// The prefixes of the kinds of file in a data directory. The kinds are equally likely targets.
const FILE_PREFIXES: [&str; 6] = ["wal-", "segment-", "tail-", "catalog-", "manifest-", "index-"];

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    // A node that was just added may not have created its directory yet.
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

pub(super) fn empty_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir(directory)
}

/// Replaces the contents of `target` with the files of `source`.
pub(super) fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    empty_directory(target)?;
    for path in list_files(source)? {
        match fs::copy(&path, target.join(path.file_name().expect("listed in a directory"))) {
            // A node that has just received SIGSTOP may still complete a rename or an unlink.
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Flips one bit in one of the most recently written files of a random kind. Returns its location,
/// or `None` if there is no such file.
pub(super) fn flip_bit(directory: &Path, random: &mut impl Rng) -> io::Result<Option<String>> {
    let prefix = FILE_PREFIXES.choose(random).expect("the array is not empty");
    let mut candidates = Vec::new();
    for path in list_files(directory)? {
        let metadata = path.metadata()?;
        let name = path.file_name().expect("listed in a directory").to_string_lossy();
        if name.starts_with(prefix) && metadata.len() > 0 {
            candidates.push((metadata.modified()?, metadata.len(), path));
        }
    }
    candidates.sort();
    let recent_count = 1 << random.random_range(0..6);
    let recent = &candidates[candidates.len().saturating_sub(recent_count)..];
    let Some((_, length, path)) = recent.choose(random) else { return Ok(None) };
    let offset = random.random_range(0..*length);
    flip_bit_at(path, offset, random)?;
    Ok(Some(format!("{path:?} at offset {offset}")))
}

fn flip_bit_at(path: &Path, offset: u64, random: &mut impl Rng) -> io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)
}

/// Flips a bit in the first block of entries of each file of the index, so that both copies lose it.
/// Returns the files, or `None` if there are none.
pub(super) fn damage_index(directory: &Path, random: &mut impl Rng) -> io::Result<Option<String>> {
    /// A block has at least one identifier of this length.
    const MIN_BLOCK_BYTES: u64 = 16;
    let mut damaged = Vec::new();
    for path in list_files(directory)? {
        let name = path.file_name().expect("listed in a directory").to_string_lossy();
        if name.starts_with("index-") && path.metadata()?.len() >= MIN_BLOCK_BYTES {
            flip_bit_at(&path, random.random_range(0..MIN_BLOCK_BYTES), random)?;
            damaged.push(name.into_owned());
        }
    }
    Ok((!damaged.is_empty()).then(|| damaged.join(", ")))
}
