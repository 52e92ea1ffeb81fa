//! Vats' recent log lines, in memory. Each vat has a ring of its own, so a noisy one pushes out only its own lines.

use std::collections::{BTreeMap, VecDeque};

use vatkeep_abi::{Level, Time};
use vatkeep_api::{REFS_PATH, node::LogLine};
use vatkeep_kernel::without_secrets;

const RING_BYTES: usize = 128 << 10;
/// What a line costs besides its text.
const LINE_BYTES: usize = 64;
/// Rings of vats that have gone make way, least recently written first.
const MAX_RINGS: usize = 1024;

#[derive(Default)]
struct Ring {
    lines: VecDeque<(u64, Time, Level, String)>,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct VatLogs {
    rings: BTreeMap<String, Ring>,
    next_number: u64,
}

impl VatLogs {
    pub fn push(&mut self, at: Time, vat: String, level: Level, text: String) {
        if self.rings.len() >= MAX_RINGS && !self.rings.contains_key(&vat) {
            let newest = |ring: &Ring| ring.lines.back().map(|line| line.0);
            let stalest = self.rings.values().map(newest).min();
            self.rings.retain(|_, ring| Some(newest(ring)) != stalest);
        }
        let text = if text.contains(REFS_PATH) { without_secrets(&text, REFS_PATH) } else { text };
        let ring = self.rings.entry(vat).or_default();
        ring.bytes += LINE_BYTES + text.len();
        ring.lines.push_back((self.next_number, at, level, text));
        self.next_number += 1;
        while let Some((.., text)) = ring.lines.pop_front_if(|_| ring.bytes > RING_BYTES) {
            ring.bytes -= LINE_BYTES + text.len();
        }
    }

    /// The oldest `limit` lines numbered `from` or more.
    pub fn read(&self, vat: Option<&str>, from: u64, limit: usize) -> Vec<LogLine> {
        let mut lines = Vec::new();
        for (name, ring) in self.rings.iter().filter(|(name, _)| vat.is_none_or(|vat| vat == *name)) {
            let start = ring.lines.partition_point(|line| line.0 < from);
            lines.extend(ring.lines.range(start..).take(limit).map(|line| (name, line)));
        }
        lines.sort_unstable_by_key(|(_, line)| line.0);
        let copy = |(vat, (number, at, level, text)): (&String, &(u64, Time, Level, String))| LogLine {
            number: *number,
            at: *at,
            vat: vat.clone(),
            level: *level,
            text: text.clone(),
        };
        lines.into_iter().take(limit).map(copy).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_noisy_vat_pushes_out_only_its_own_lines() {
        let mut logs = VatLogs::default();
        logs.push(Time(1), "quiet".into(), Level::Warn, "once".into());
        for _ in 0..10_000 {
            logs.push(Time(2), "noisy".into(), Level::Info, "x".repeat(100));
        }
        let lines = logs.read(None, 0, 10_000);
        assert_eq!(lines[0].text, "once");
        assert!(lines.len() < 1000);
        assert_eq!(logs.read(Some("noisy"), 10_000, 5).len(), 1);
    }
}
