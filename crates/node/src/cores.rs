//! Keeps a process off the one core that takes most of the disks' interrupts, if there is such a core.
//!
//! A virtual disk often has a single queue, and every sync on the machine ends on the same core. Unless Linux was built
//! to account for interrupts, that core looks idle to it, and a thread that lands there crawls until it next sleeps.

/// With fewer, every core is needed.
const LEAST_CORES: u32 = 8;
/// How Linux names the interrupts of virtio's block and SCSI devices, and of NVMe and SATA disks.
const DISK_NAMES: [&str; 4] = ["-req.", "-request", "nvme", "ahci"];

/// Threads and processes that the caller starts afterwards inherit this. It only ever narrows the cores allowed.
#[cfg(target_os = "linux")]
pub fn avoid_interrupted_core() {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let core = std::fs::read_to_string("/proc/interrupts").ok().and_then(|table| interrupted_core(&table));
    if let Some(core) = core.filter(|core| *core < CpuSet::MAX_CPU)
        && let Ok(mut allowed) = sched_getaffinity(None)
        && allowed.count() >= LEAST_CORES
    {
        allowed.unset(core);
        if let Err(error) = sched_setaffinity(None, &allowed) {
            tracing::warn!("cannot keep off core {core}, which takes the disk's interrupts: {error}");
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub fn avoid_interrupted_core() {}

/// The core that has had over half of the disks' interrupts. Other devices do not count: on a machine that has just
/// started they have had more than the disk, and a busy kernel soon reverses that.
fn interrupted_core(table: &str) -> Option<usize> {
    let mut lines = table.lines();
    let mut cores: Vec<(u64, &str)> = lines.next()?.split_whitespace().map(|name| (0, name)).collect();
    for row in lines.filter(|row| DISK_NAMES.iter().any(|name| row.contains(name))) {
        let (_, counts) = row.split_once(':')?;
        for ((total, _), count) in cores.iter_mut().zip(counts.split_whitespace()) {
            *total += count.parse::<u64>().ok()?;
        }
    }
    let all: u64 = cores.iter().map(|(total, _)| total).sum();
    cores.iter().find(|(total, _)| *total > all / 2)?.1.strip_prefix("CPU")?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_is_avoided_only_if_it_takes_most_interrupts_from_disks() {
        let table = |disk| {
            format!(
                "   CPU0 CPU2 CPU5\n 24: 10 20 0 IO-APIC ttyS0\n 36: {disk} PCI-MSIX-0000:00:02.0 virtio1-req.0\nLOC: 9000 0 0 Local timer\nERR: 0\n"
            )
        };
        assert_eq!(interrupted_core(&table("0 0 500")), Some(5));
        let just_started = table("0 0 500") + " 38: 0 9000 0 PCI-MSIX-0000:00:03.0 virtio2-input.0\n";
        assert_eq!(interrupted_core(&just_started), Some(5));
        assert_eq!(interrupted_core(&table("400 400 500")), None);
        assert_eq!(interrupted_core(""), None);
    }
}
