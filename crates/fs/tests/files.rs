use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use pagegate_fs::{Access, Replacement, create_directory};

fn start_replacement(path: &Path, access: Access, contents: &str) -> Replacement {
    let replacement = Replacement::create(path, access).unwrap();
    replacement.get_file().write_all(contents.as_bytes()).unwrap();
    replacement
}

#[test]
fn dropped_replacement_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    start_replacement(&path, Access::Inherited, "old").commit().unwrap();
    drop(start_replacement(&path, Access::Inherited, "new"));
    assert_eq!(fs::read_to_string(path).unwrap(), "old");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn replacement_follows_a_link_and_never_widens_the_mode() {
    let directory = tempfile::tempdir().unwrap();
    let (target, link) = (directory.path().join("a/b/file"), directory.path().join("link"));
    create_directory(target.parent().unwrap()).unwrap();
    fs::write(&target, "old").unwrap();
    fs::set_permissions(&target, Permissions::from_mode(0o640)).unwrap();
    symlink(&target, &link).unwrap();
    for (access, contents, expected_mode) in
        [(Access::Inherited, "first", 0o640), (Access::Private, "second", 0o600)]
    {
        start_replacement(&link, access, contents).commit().unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(&target).unwrap(), contents);
        assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, expected_mode);
    }
}
