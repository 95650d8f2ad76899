//! The memory that this process may use, and that it uses.

use std::fs;
use std::path::Path;

/// Returns the value of `key` in a file like `/proc/meminfo`.
fn read_kib_field(path: &str, key: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':'))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// Returns the lowest limit of the cgroups in `membership`, which is like `/proc/self/cgroup`, and of
/// their ancestors. A container has only some of those directories under `root`.
fn find_cgroup_limit(root: &Path, membership: &str) -> Option<u64> {
    let limits = membership.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file_name) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join(controllers), "memory.limit_in_bytes"),
            _ => return None,
        };
        let read_limit = |directory: &Path| {
            fs::read_to_string(mount.join(directory).join(file_name)).ok()?.trim().parse().ok()
        };
        Path::new(path).ancestors().filter_map(read_limit).min()
    });
    limits.min()
}

/// Returns the machine's memory, or the limit of this process's cgroup if that is lower.
pub fn read_memory_limit_bytes() -> u64 {
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_limit = find_cgroup_limit(Path::new("/sys/fs/cgroup"), &membership);
    let limits = [cgroup_limit, read_kib_field("/proc/meminfo", "MemTotal")];
    limits.into_iter().flatten().min().unwrap_or(u64::MAX)
}

/// Returns the resident memory of this process that no file backs.
pub fn read_anonymous_memory_bytes() -> u64 {
    read_kib_field("/proc/self/status", "RssAnon").unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_is_the_lowest_of_a_cgroup_and_its_visible_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (path, contents) in [
            ("memory.max", "900\n"),
            ("a/memory.max", "500\n"),
            ("a/b/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/c/memory.limit_in_bytes", "300\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        for (membership, expected) in [
            ("0::/a/b\n", Some(500)),
            ("0::/\n", Some(900)),
            ("0::/outside/of/the/container\n", Some(900)),
            ("4:memory:/c\n3:cpu:/a\n", Some(300)),
            ("3:cpu:/a\n", None),
        ] {
            assert_eq!(find_cgroup_limit(root.path(), membership), expected, "{membership}");
        }
    }

    #[test]
    fn this_process_is_below_its_limit() {
        assert!((1..read_memory_limit_bytes()).contains(&read_anonymous_memory_bytes()));
    }
}
