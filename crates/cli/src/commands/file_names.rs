//! The file names of a directory of exported databases.
//!
//! A database's file name is its percent-encoded name and `.db`. If that is too long, it is
//! `%%HASH.db`, and the name file `%%HASH.db-name` holds the name. Percent-encoding never yields
//! `%%`. Either form is one path component, so it cannot refer to a path outside of the directory.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pagegate_fs::{Access, Replacement};
use pagegate_protocol::DatabaseName;
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

const MAX_FILE_NAME_BYTES: usize = 255;
const ESCAPED_CHARACTERS: &AsciiSet = &CONTROLS.add(b'/').add(b'%');
const HASH_PREFIX: &str = "%%";
const HASH_DIGIT_COUNT: usize = 32;
const NAME_FILE_SUFFIX: &str = "-name";

/// Returns the file name for `relative_name`, which is a database name without the export's prefix.
pub fn encode_file_name(relative_name: &str) -> Result<String> {
    let mut file_name = format!("{}.db", utf8_percent_encode(relative_name, ESCAPED_CHARACTERS));
    // An import would take it for the macOS attributes of another file.
    if file_name.starts_with("._") {
        file_name.replace_range(..1, "%2E");
    }
    if file_name.len() > MAX_FILE_NAME_BYTES {
        file_name = format!("{HASH_PREFIX}{}.db", relative_name.parse::<DatabaseName>()?.to_id());
    }
    Ok(file_name)
}

/// Returns the relative name of the database at `path`, whose file name without a database
/// extension is `stem`.
pub fn decode_file_name(path: &Path, stem: &str) -> Result<String> {
    let Some(name_path) = get_name_path(path) else {
        return Ok(percent_decode_str(stem).decode_utf8().unwrap_or(stem.into()).into_owned());
    };
    let text = fs::read_to_string(&name_path)
        .with_context(|| format!("cannot read its name from {name_path:?}"))?;
    let relative_name = text.trim_end_matches(['\r', '\n']);
    ensure!(
        encode_file_name(relative_name).is_ok_and(|file_name| path.ends_with(file_name)),
        "the name in {name_path:?} does not match the hash in the file name"
    );
    Ok(relative_name.into())
}

/// Writes the name file of the database at `path` durably, if its file name is a hash.
pub fn write_name_file(path: &Path, relative_name: &str) -> Result<()> {
    let Some(name_path) = get_name_path(path) else { return Ok(()) };
    let result = Replacement::create(&name_path, Access::Inherited).and_then(|replacement| {
        writeln!(replacement.get_file(), "{relative_name}")?;
        replacement.commit()
    });
    result.with_context(|| format!("cannot write the name {relative_name:?} to {name_path:?}"))
}

pub fn is_name_file(file_name: &str) -> bool {
    file_name.strip_suffix(NAME_FILE_SUFFIX).is_some_and(is_hashed)
}

fn get_name_path(path: &Path) -> Option<PathBuf> {
    let file_name = path.file_name()?.to_str()?;
    is_hashed(file_name).then(|| path.with_file_name(format!("{file_name}{NAME_FILE_SUFFIX}")))
}

fn is_hashed(file_name: &str) -> bool {
    let hash = file_name.strip_prefix(HASH_PREFIX).and_then(|rest| rest.strip_suffix(".db"));
    hash.is_some_and(|hash| {
        hash.len() == HASH_DIGIT_COUNT && hash.bytes().all(|byte| byte.is_ascii_hexdigit())
    })
}
