//! The node's own metrics: its syncs, its store and its links.

use std::{
    sync::Weak,
    time::{Duration, Instant},
};

use vatkeep_copies::{Copies, Trouble};
use vatkeep_engine::Counters;
use vatkeep_gateway::Metrics;
use vatkeep_store::Store;

use crate::stalls::Stalls;

const SYNC_BOUNDS_S: [f64; 13] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.5, 2.0, f64::INFINITY];
/// A single copy's disk has hung if it finishes no sync for this long. Three copies judge their own.
const HUNG: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Figures {
    sync_counts: [u64; SYNC_BOUNDS_S.len()],
    sync_time: Duration,
    pub stalls: Stalls,
    pub boots: u64,
    pub disk_errors: u64,
    waiting_since: Option<Instant>,
    /// Of the running kernel.
    pub links: Counters,
    pub store: Option<Store>,
    pub copies: Weak<Copies>,
    pub backup: Option<vatkeep_store::Progress>,
}

impl Figures {
    pub fn synced(&mut self, time: Duration) {
        self.sync_counts[SYNC_BOUNDS_S.partition_point(|&bound| bound < time.as_secs_f64())] += 1;
        self.sync_time += time;
        self.stalls.synced(time);
    }

    /// Since when the kernel has waited for a sync. A hang is counted as it ends.
    pub fn note_wait(&mut self, since: Option<Instant>) {
        if since != self.waiting_since {
            self.disk_errors += u64::from(self.has_hung());
            self.waiting_since = since;
        }
    }

    fn has_hung(&self) -> bool {
        self.copies.strong_count() == 0 && self.waiting_since.is_some_and(|since| since.elapsed() >= HUNG)
    }

    pub fn write(&self, to: &mut Metrics) {
        let buckets = SYNC_BOUNDS_S.into_iter().zip(self.sync_counts);
        to.histogram(
            "sync_seconds",
            "How long a batch took to become durable.",
            buckets,
            self.sync_time.as_secs_f64(),
        );
        self.stalls.write(to);
        let links = self.links;
        let store = self.store.as_ref().map(Store::stats).unwrap_or_default();
        let status = self.copies.upgrade().map(|copies| copies.status());
        let disk_errors = self.disk_errors + status.as_ref().map_or(0, |status| status.disk_errors);
        let counters = [
            (
                "boots",
                "Kernels booted by this process; it rises after a disk failure or an election.",
                self.boots,
            ),
            ("disk_errors", "Times that the disk failed, filled or hung.", disk_errors),
            ("link_sent_bytes", "Bytes sent to peers, before TLS.", links.bytes_sent),
            ("link_received_bytes", "Bytes received from peers, after TLS.", links.bytes_received),
            ("link_dials", "Attempts to connect to peers.", links.dials),
            ("link_handshakes", "Links established.", links.handshakes),
            ("link_silences", "Links closed because the peer went silent.", links.silent_links),
            ("link_violations", "Links closed because the peer broke the protocol.", links.violations),
            ("log_written_bytes", "Bytes written to the log.", store.log_bytes_written),
            ("checkpoints", "Checkpoints written.", store.checkpoints),
            ("checkpoint_written_bytes", "Bytes written by checkpoints.", store.checkpoint_bytes_written),
            ("store_checked_bytes", "Stored pages that were read only to find damage.", store.checked_bytes),
            ("store_fetches", "Blocks read from the disk while the kernel went on.", store.fetches),
            ("store_waits", "Reads of the disk that the kernel's thread waited for.", store.waits),
        ];
        for (name, help, value) in counters {
            to.counter(name, help, value);
        }
        let is_failing = match &status {
            Some(status) => status.own_trouble().is_some_and(Trouble::is_of_disk),
            // It has no store from a failure until it has opened one again.
            None if self.store.is_none() => self.disk_errors > 0,
            None => self.has_hung(),
        };
        let is_failing = is_failing
            || self.store.as_ref().is_some_and(|store| store.is_space_low() || store.damage().is_some());
        to.gauge("disk_failing", "1 while the disk is full, failing, hung or damaged.", u8::from(is_failing));
        let copies = status.map(|status| status.copies);
        let sound = copies.as_ref().map_or(1, |copies| copies.iter().filter(|copy| copy.sound).count());
        to.gauge(
            "copies",
            "Copies that this kernel has or should have.",
            copies.map_or(1, |copies| copies.len()),
        );
        to.gauge("copies_healthy", "Copies that are reachable, have caught up and can store.", sound);
        to.gauge("log_bytes", "Entries that are still in the log.", store.log_bytes_held);
        to.gauge("store_runs", "Sorted runs over the checkpoint's tree, in all tables.", store.runs);
        to.gauge("store_cache_bytes", "Blocks of the checkpoint that are held in memory.", store.cache_bytes);
        to.gauge("store_bytes", "The space that the log and the checkpoint take up.", store.disk_bytes);
    }
}
