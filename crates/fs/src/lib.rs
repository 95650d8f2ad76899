//! File system changes that survive a power loss. The fsync of a file does not cover its directory
//! entry, so each function also fsyncs the directories that it changes.
#![forbid(unsafe_code)]

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// Makes the creations, renames and removals in the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates the directory at `path` and its missing ancestors, and makes all their entries durable.
/// Existing ones are included, because an earlier call may have ended before its fsyncs.
pub fn create_directory(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    let path = fs::canonicalize(path)?;
    let device = path.metadata()?.dev();
    for ancestor in path.ancestors().skip(1) {
        if ancestor.metadata()?.dev() != device {
            break;
        }
        match sync_directory(ancestor) {
            // Another user created the entry in a directory that this one cannot read.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            result => result?,
        }
    }
    Ok(())
}

/// Who may read a new file. One that replaces another keeps that file's mode and ACL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Mode 0644 less the umask.
    Inherited,
    /// Mode 0600.
    Private,
}

/// A temporary file that replaces its target at [`Self::commit`], and is removed if it is dropped.
pub struct Replacement {
    file: NamedTempFile,
    target: PathBuf,
}

impl Replacement {
    /// Starts to replace the file at `path`, or the target of a symbolic link there. The new file
    /// keeps the owner and the group of the old one, as far as this process may assign them.
    pub fn create(path: &Path, access: Access) -> io::Result<Self> {
        let target = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let previous = target.metadata().ok();
        let is_public = access == Access::Inherited && previous.is_none();
        let file = tempfile::Builder::new()
            .prefix(".pagegate-")
            .permissions(Permissions::from_mode(if is_public { 0o644 } else { 0o600 }))
            .tempfile_in(get_directory(&target))?;
        if let Some(previous) = previous {
            let has_same_group = fchown(&file, None, Some(previous.gid())).is_ok();
            let _ = fchown(&file, Some(previous.uid()), None);
            copy_acl(&target, file.as_file())?;
            let mode = previous.mode() & if has_same_group { 0o777 } else { 0o707 };
            file.as_file().set_permissions(Permissions::from_mode(mode))?;
        }
        Ok(Self { file, target })
    }

    /// Returns the temporary file.
    pub fn get_file(&self) -> &File {
        self.file.as_file()
    }

    /// Returns the path of the temporary file.
    pub fn get_path(&self) -> &Path {
        self.file.path()
    }

    /// Replaces the target atomically and durably.
    pub fn commit(self) -> io::Result<()> {
        self.sync()?.commit()
    }

    /// Makes the contents of the temporary file durable, and closes it.
    pub fn sync(self) -> io::Result<SyncedReplacement> {
        self.get_file().sync_all()?;
        Ok(SyncedReplacement { path: self.file.into_temp_path(), target: self.target })
    }
}

/// A [`Replacement`] that lacks only its rename. It holds no descriptor.
pub struct SyncedReplacement {
    path: TempPath,
    target: PathBuf,
}

impl SyncedReplacement {
    /// Replaces the target atomically and durably.
    pub fn commit(self) -> io::Result<()> {
        self.path.persist(&self.target)?;
        sync_directory(get_directory(&self.target))
    }
}

/// Gives `file` the ACL of the file at `source_path`, or none. With an ACL, the group's bits of a mode
/// are its mask, so the mode alone would give that access to the file's group or to the users of the
/// directory's default ACL.
fn copy_acl(source_path: &Path, file: &File) -> io::Result<()> {
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    let result = match getxattr(source_path, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(length) => {
            return Ok(fsetxattr(file, ACL_ATTRIBUTE, &acl[..length], XattrFlags::empty())?);
        }
        Err(Errno::NODATA) => fremovexattr(file, ACL_ATTRIBUTE),
        Err(error) => Err(error),
    };
    match result {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        result => Ok(result?),
    }
}

fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}
