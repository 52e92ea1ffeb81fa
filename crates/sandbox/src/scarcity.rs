//! Makes a compiler's process the one that ends when memory runs out, and not its kernel's.

use std::{
    fs,
    path::{Path, PathBuf},
    process::exit,
    thread,
    time::Duration,
};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Or an eighth of the group's limit, if that is less.
const SPARE_BYTES: u64 = 128 << 20;

pub(crate) fn give_way() {
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    let groups = killed_together(Path::new("/"));
    if !groups.is_empty() {
        drop(thread::Builder::new().spawn(move || {
            while !groups.iter().any(|group| is_nearly_full(group)) {
                thread::sleep(LOOK_EVERY);
            }
            eprintln!("its container is nearly out of memory");
            exit(1)
        }));
    }
}

fn read(path: PathBuf) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// This process's control group and those above it, if a lack of memory would end all of a group, as on Kubernetes.
fn killed_together(root: &Path) -> Vec<PathBuf> {
    let listing = read(root.join("proc/self/cgroup"));
    let own = listing.lines().filter_map(|line| line.strip_prefix("0::/")).map(Path::new);
    let groups: Vec<_> =
        own.flat_map(Path::ancestors).map(|it| root.join("sys/fs/cgroup").join(it)).collect();
    if groups.iter().any(|it| read(it.join("memory.oom.group")).trim() == "1") { groups } else { Vec::new() }
}

/// The cache of files does not count, since the system takes that back.
fn is_nearly_full(group: &Path) -> bool {
    let Ok(limit) = read(group.join("memory.max")).trim().parse::<u64>() else { return false };
    let used = |line: &str| match line.split_once(' ')? {
        ("anon" | "shmem" | "sock" | "slab_unreclaimable" | "pagetables", bytes) => bytes.parse::<u64>().ok(),
        _ => None,
    };
    read(group.join("memory.stat")).lines().filter_map(used).sum::<u64>() > limit - SPARE_BYTES.min(limit / 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compiler_gives_way_before_a_group_that_is_killed_together_is_full() {
        let root = tempfile::tempdir().unwrap();
        let gives_way_after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
            killed_together(root.path()).iter().any(|group| is_nearly_full(group))
        };
        assert!(!gives_way_after("proc/self/cgroup", "0::/\n"));
        assert!(!gives_way_after("sys/fs/cgroup/memory.max", "800\n"));
        assert!(!gives_way_after("sys/fs/cgroup/memory.stat", "anon 700\nsock 1\n"));
        assert!(gives_way_after("sys/fs/cgroup/memory.oom.group", "1\n"));
        assert!(gives_way_after("proc/self/cgroup", "0::/inner\n"));
        assert!(!gives_way_after("sys/fs/cgroup/memory.stat", "anon 600\nfile 200\n"));
    }
}
