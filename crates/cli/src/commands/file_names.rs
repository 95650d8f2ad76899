//! The file names of a directory of exported databases.
//!
//! A database's file name is its percent-encoded name and `.db`. If the directory cannot hold
//! exactly that beside its other files, as when it is too long or the file system ignores case, it is
//! `%%HASH.db`, and the name file `%%HASH.db-name` holds the name. Percent-encoding never yields
//! `%%`. Either form is one path component, so it cannot refer to a path outside of the directory.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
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

/// Returns a distinct path in `directory` for each of `relative_names`, which are database names
/// without the export's prefix. A database keeps the file of an earlier export.
pub fn choose_paths(directory: &Path, relative_names: &[&str]) -> Result<Vec<PathBuf>> {
    let existing_names = list_file_names(directory)?;
    // Only the file system knows which names it refuses, changes or takes for equal.
    let probe = tempfile::Builder::new().prefix(".pagegate-").tempdir_in(directory)?;
    let create_file = |file_name: &OsStr| File::create_new(probe.path().join(file_name)).map(drop);
    let list_files = || list_file_names(probe.path());
    let file_names = choose_file_names(relative_names, &existing_names, create_file, list_files)?;
    Ok(file_names.iter().map(|file_name| directory.join(file_name)).collect())
}

/// `create_file` and `list_files` act on an empty directory of the same file system.
fn choose_file_names(
    relative_names: &[&str],
    existing_names: &BTreeSet<OsString>,
    create_file: impl Fn(&OsStr) -> io::Result<()>,
    list_files: impl FnOnce() -> io::Result<BTreeSet<OsString>>,
) -> Result<Vec<OsString>> {
    use ErrorKind::{AlreadyExists, InvalidFilename, InvalidInput, NotFound};
    let plain_names: Vec<_> = relative_names.iter().map(|name| encode_file_name(name)).collect();
    let new_names = plain_names.iter().filter(|name| !existing_names.contains(*name));
    let mut exact_names = existing_names.clone();
    if new_names.clone().next().is_some() {
        for file_name in existing_names.iter().chain(new_names) {
            match create_file(file_name).map_err(|error| (error.kind(), error)) {
                Ok(()) | Err((AlreadyExists | InvalidFilename | InvalidInput | NotFound, _)) => {}
                Err((_, error)) => return Err(error.into()),
            }
        }
        exact_names.extend(list_files()?);
    }
    let choose_name = |(relative_name, plain_name): (&&str, OsString)| {
        let hashed_name = encode_hashed_name(relative_name).map(OsString::from);
        let is_plain = plain_name.len() <= MAX_FILE_NAME_BYTES
            && exact_names.contains(&plain_name)
            && !hashed_name.as_ref().is_ok_and(|name| existing_names.contains(name));
        if is_plain { Ok(plain_name) } else { hashed_name }
    };
    relative_names.iter().zip(plain_names).map(choose_name).collect()
}

fn list_file_names(directory: &Path) -> io::Result<BTreeSet<OsString>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name())).collect()
}

fn encode_file_name(relative_name: &str) -> OsString {
    let mut file_name = format!("{}.db", utf8_percent_encode(relative_name, ESCAPED_CHARACTERS));
    // An import would take it for the macOS attributes of another file.
    if file_name.starts_with("._") {
        file_name.replace_range(..1, "%2E");
    }
    file_name.into()
}

fn encode_hashed_name(relative_name: &str) -> Result<String> {
    Ok(format!("{HASH_PREFIX}{}.db", relative_name.parse::<DatabaseName>()?.to_id()))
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
        encode_hashed_name(relative_name).is_ok_and(|file_name| path.ends_with(file_name)),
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    use super::*;

    /// Chooses names on a model of exFAT, which ignores case and refuses a colon.
    fn choose_on_exfat(relative_names: &[&str], existing_names: &[OsString]) -> Vec<OsString> {
        let files = RefCell::new(BTreeMap::new());
        let create_file = |name: &OsStr| {
            let mut files = files.borrow_mut();
            if name.as_encoded_bytes().contains(&b':') {
                return Err(ErrorKind::InvalidInput.into());
            } else if files.contains_key(&name.to_ascii_lowercase()) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            files.insert(name.to_ascii_lowercase(), name.to_owned());
            Ok(())
        };
        let list_files = || Ok(files.borrow().values().cloned().collect());
        let existing_names = existing_names.iter().cloned().collect();
        choose_file_names(relative_names, &existing_names, create_file, list_files).unwrap()
    }

    #[test]
    fn names_that_the_file_system_merges_or_refuses_get_distinct_and_stable_files() {
        let hash = |name| OsString::from(encode_hashed_name(name).unwrap());
        let first = choose_on_exfat(&["a:b", "xK", "xk"], &[]);
        assert_eq!(first, [hash("a:b"), "xK.db".into(), hash("xk")]);
        let second = choose_on_exfat(&["XK", "xK", "xk"], &first);
        assert_eq!(second, [hash("XK"), "xK.db".into(), hash("xk")]);
        assert_eq!(choose_on_exfat(&["xk"], &[hash("xk")]), [hash("xk")]);
    }
}
