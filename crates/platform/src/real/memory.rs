//! How much memory this process really has.

use std::{fs, path::Path, sync::LazyLock};

/// The machine's memory, or the limit of the process's control group if that is less.
pub fn memory_bytes() -> u64 {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        group_limit(Path::new("/sys/fs/cgroup"), &groups).min(machine_bytes())
    });
    *BYTES
}

#[cfg(target_os = "linux")]
fn machine_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    machine.totalram * u64::from(machine.mem_unit)
}

#[cfg(not(target_os = "linux"))]
fn machine_bytes() -> u64 {
    u64::MAX
}

/// The least limit of the `groups`, as `/proc/self/cgroup` lists them, and of all the groups above
/// them. A container may see its own group as the `root`, under a path that it does not have.
fn group_limit(root: &Path, groups: &str) -> u64 {
    let mut least = u64::MAX;
    for group in groups.lines() {
        let (base, files, path) = match group.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", path] => (root.to_owned(), &["memory.max", "memory.high"][..], path),
            [_, kinds, path] if kinds.split(',').any(|kind| kind == "memory") => {
                (root.join("memory"), &["memory.limit_in_bytes"][..], path)
            }
            _ => continue,
        };
        for folder in Path::new(path.trim_start_matches('/')).ancestors() {
            let texts = files.iter().flat_map(|it| fs::read_to_string(base.join(folder).join(it)));
            least = texts.flat_map(|text| text.trim().parse()).fold(least, u64::min);
        }
    }
    least
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_a_group_and_its_parents_counts() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("lab.slice/node.service/memory.max", "max\n"),
            ("lab.slice/memory.max", "3000\n"),
            ("slowed/memory.high", "2000\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let limit = |groups| group_limit(root.path(), groups);
        assert_eq!(limit("0::/lab.slice/node.service\n"), 3000);
        assert_eq!(limit("0::/slowed\n"), 2000);
        assert_eq!(limit("5:cpu:/a\n4:memory:/docker/hidden\n0::/\n"), 1000);
        assert_eq!(limit("0::/\n"), u64::MAX);
    }
}
