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
    for (access, contents) in [(Access::Inherited, "first"), (Access::Private, "second")] {
        start_replacement(&link, access, contents).commit().unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(&target).unwrap(), contents);
        assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    }
    fs::remove_file(&target).unwrap();
    start_replacement(&target, Access::Private, "new").commit().unwrap();
    assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn replacement_has_exactly_the_acl_of_its_target() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};
    const ACCESS_ACL: &str = "system.posix_acl_access";
    // The tag, permissions and id of the owner, a named user, the group, the mask and all others.
    let entries: [(u16, u16, u32); 5] =
        [(1, 6, u32::MAX), (2, 4, 1234), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
    let mut acl = 2u32.to_le_bytes().to_vec();
    for (tag, permissions, id) in entries {
        acl.extend(
            [&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat(),
        );
    }
    let directory = tempfile::tempdir().unwrap();
    let paths = ["with-acl", "without-acl"].map(|name| directory.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "old").unwrap());
    setxattr(&paths[0], ACCESS_ACL, &acl, XattrFlags::empty()).unwrap();
    let replace_and_read_acl = |path: &Path| {
        start_replacement(path, Access::Inherited, "new").commit().unwrap();
        let mut buffer = [0; 100];
        getxattr(path, ACCESS_ACL, &mut buffer[..]).ok().map(|length| buffer[..length].to_vec())
    };
    assert_eq!(replace_and_read_acl(&paths[0]).as_ref(), Some(&acl));
    setxattr(directory.path(), "system.posix_acl_default", &acl, XattrFlags::empty()).unwrap();
    assert_eq!(replace_and_read_acl(&paths[1]), None);
}
