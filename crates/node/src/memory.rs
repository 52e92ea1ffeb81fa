//! A kernel's one memory budget, and how it is shared out. Each cache takes its part only as its working set needs.

use std::{fs, path::Path};

use vatkeep_gateway::Limits as PortLimits;
use vatkeep_kernel::Limits;

/// Less would not hold a kernel's buffers.
pub const LEAST_MEMORY_BYTES: u64 = 32 << 20;
/// Changed rows take up to about eight times an epoch's volume, and may have an eighth of the budget.
const EPOCHS_PER_BUDGET: u64 = 64;
/// Any shorter would save less than the kernel's other buffers take.
const LEAST_EPOCH_BYTES: u64 = 2 << 20;
/// A connection takes 13 KiB while it is idle, and up to 60 with a long head.
const BUDGET_PER_CONNECTION: u64 = 128 << 10;
const LEAST_CONNECTIONS: usize = 512;
/// For a machine that does not say.
const ASSUMED_MACHINE_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Memory {
    pub budget_bytes: u64,
}

impl Memory {
    /// By default, half of what the machine and this process's control groups allow. The operating system's own
    /// cache of the store needs the rest.
    pub fn new(budget_bytes: Option<u64>) -> Self {
        let default = || (available_bytes(Path::new("/")) / 2).max(LEAST_MEMORY_BYTES);
        Self { budget_bytes: budget_bytes.unwrap_or_else(default) }
    }

    /// The store's checked blocks and filters.
    pub fn block_cache_bytes(self) -> usize {
        (self.budget_bytes / 2) as usize
    }

    /// The kernel's decoded rows. The last quarter is left for changed rows and for buffers.
    pub fn row_cache_bytes(self) -> usize {
        (self.budget_bytes / 4) as usize
    }

    /// Changed rows stay in memory for up to five epochs, and then until they are evicted. So a small budget has short epochs,
    /// unless its operator has chosen their length.
    pub fn fit(self, limits: Limits) -> Limits {
        if limits.checkpoint_bytes != Limits::default().checkpoint_bytes {
            return limits;
        }
        let most_bytes = (self.budget_bytes / EPOCHS_PER_BUDGET).max(LEAST_EPOCH_BYTES);
        Limits { checkpoint_bytes: limits.checkpoint_bytes.min(most_bytes as usize), ..limits }
    }

    /// A connection's buffers are not counted, so a small budget has fewer, unless its operator has chosen how many.
    pub fn fit_port(self, limits: PortLimits) -> PortLimits {
        let share = |parts| (self.budget_bytes / parts) as usize;
        let is_chosen = limits.connections != PortLimits::default().connections;
        let most = if is_chosen { usize::MAX } else { share(BUDGET_PER_CONNECTION).max(LEAST_CONNECTIONS) };
        PortLimits {
            connections: limits.connections.min(most),
            untaken_bytes: limits.untaken_bytes.min(share(16)),
            unfinished_bytes: limits.unfinished_bytes.min(share(8)),
            ..limits
        }
    }
}

/// The least of the machine's memory and the limits of this process's groups and all their ancestors.
fn available_bytes(root: &Path) -> u64 {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let total = |line: &str| line.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<u64>().ok();
    let mut least =
        read("proc/meminfo".as_ref()).lines().find_map(total).map_or(ASSUMED_MACHINE_BYTES, |kib| kib << 10);
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let (mount, files, group): (_, &[_], _) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", &["memory.max", "memory.high"], group),
            [_, "memory", group] => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"], group),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limits = files.iter().map(|file| read(&Path::new(mount).join(group).join(file)));
            least = limits.filter_map(|limit| limit.trim().parse().ok()).fold(least, u64::min);
        }
    }
    least
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_budget_shortens_epochs_unless_their_length_is_set() {
        let epoch_mib =
            |budget_mib: u64, limits| Memory::new(Some(budget_mib << 20)).fit(limits).checkpoint_bytes >> 20;
        assert_eq!(
            [32, 128, 512, 1024, 65_536].map(|it| epoch_mib(it, Limits::default())),
            [2, 2, 8, 16, 16]
        );
        assert_eq!(epoch_mib(32, Limits { checkpoint_bytes: 64 << 20, ..Limits::default() }), 64);
    }

    #[test]
    fn a_small_budget_has_fewer_connections_unless_their_number_is_set() {
        let places =
            |budget_mib: u64, limits| Memory::new(Some(budget_mib << 20)).fit_port(limits).connections;
        assert_eq!(
            [32, 128, 512, 65_536].map(|it| places(it, PortLimits::default())),
            [512, 1024, 4096, 4096]
        );
        assert_eq!(places(32, PortLimits { connections: 9000, ..PortLimits::default() }), 9000);
    }

    #[test]
    fn the_tightest_of_the_machine_a_group_and_its_ancestors_counts() {
        let root = tempfile::tempdir().unwrap();
        let after_writing = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            available_bytes(root.path())
        };
        assert_eq!(after_writing("proc/meminfo", "MemTotal:    8 kB\nMemFree: 1 kB\n"), 8192);
        assert_eq!(after_writing("proc/self/cgroup", "4:memory:/box\n0::/slice/unit\n"), 8192);
        assert_eq!(after_writing("sys/fs/cgroup/slice/unit/memory.max", "max\n"), 8192);
        assert_eq!(after_writing("sys/fs/cgroup/slice/memory.max", "5000\n"), 5000);
        // A container sees its own group at the top.
        assert_eq!(after_writing("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n"), 3000);
    }
}
