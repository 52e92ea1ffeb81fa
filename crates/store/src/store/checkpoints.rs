//! New versions of the rows: a checkpoint of the log up to the end of an epoch, or a step of a merge.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{Store, maintenance::owed_bytes, snapshot::blind};
use crate::{
    Error, Kind, Options, Position, Result,
    log::{Allowance, Cursor},
    net::Net,
    pace::Pace,
    tree::{Draft, Header, Tree},
};

/// A log that has grown by this share of [`Options::net_bytes`] during a checkpoint has another coming: that much is
/// enough for a kernel to end an epoch even if it goes idle.
const BUSY_SHARE: u64 = 32;
/// Merges that are behind hold a checkpoint up for at most this many times what the last one put in runs. That keeps
/// up with as many generations, and the next gains a run in 6^6 checkpoints.
const MOST_OWED_FACTOR: u64 = 6;
/// Those that are overdue may take this many times the weight of those runs, which counts the rows that they hide.
const MOST_OVERDUE_FACTOR: u64 = 2;
/// One checkpoint waits for only this share of what they are owed, unless space is low. Later ones wait for the rest.
const OVERDUE_SHARE: usize = 6;
const SLOW_SCAN_TOMBSTONES: u64 = 1 << 16;
const MERGE_RETRY_US: u64 = 5_000_000;
/// While space is low, a checkpoint may take this share of what is left before it is made frugally instead.
const LAVISH_SHARE: u64 = 4;
/// And a step of a merge is this share of the usual one.
const LOW_SPACE_STEP_SHARE: usize = 8;
/// And a merge into the tree begins once it would free this share of what is left.
const WORTHWHILE_SHARE: u64 = 4;

pub(super) struct Rows {
    pub tree: Tree,
    /// Empty. It holds memory only while another checkpoint is on its way.
    pub net: Net,
    /// A checkpoint that is arriving from elsewhere. The store makes none of its own meanwhile.
    pub arriving: Option<Draft>,
    /// Steps of merging that come before the next checkpoint.
    pub arrears: usize,
    /// Steps of overdue merges that are left for later checkpoints to wait for.
    pub deferred: usize,
}

impl Store {
    pub(super) fn checkpoint(&self) -> Result<bool> {
        match self.change_rows(|rows| self.try_checkpoint(rows, false)) {
            Err(error) if error.is_disk_full() && self.is_space_low() && self.0.failure.get().is_none() => {
                self.change_rows(|rows| self.try_checkpoint(rows, true))
            }
            made => made,
        }
    }

    pub(super) fn merge(&self) -> Result<bool> {
        self.change_rows(|rows| self.try_merge(rows))
    }

    /// A draft that finds the disk full gives back what it has taken, unless its header may have been saved.
    fn change_rows(&self, change: impl FnOnce(&mut Rows) -> Result<bool>) -> Result<bool> {
        let (rows, file) = (&mut *self.0.rows.lock(), &self.0.pages.file);
        let size = file.size()?;
        let changed = change(rows);
        if changed.as_ref().is_err_and(Error::is_disk_full) && self.0.failure.get().is_none() {
            file.truncate(size.min(file.size()?))?;
        }
        changed
    }

    /// Keeps the draft from lengthening the file by more than `share` gives it of the disk's free space.
    fn ration(&self, draft: &mut Draft, share: impl FnOnce(u64) -> u64) -> Result<()> {
        let file = &self.0.pages.file;
        draft.most_file_bytes = file.size()?.saturating_add(share(file.free_bytes()));
        Ok(())
    }

    /// While space is low, what a merge must free to be worth beginning early. Otherwise the tombstones of a large table
    /// would take all that is left long before they outweighed it.
    fn wanted_bytes(&self) -> Option<u64> {
        let left_bytes = || self.0.pages.file.free_bytes().min(self.0.options.reserve_bytes);
        self.is_space_low().then(|| left_bytes() / WORTHWHILE_SHARE)
    }

    /// A copy that is only a little behind never needs a refill for want of log. An archive never has the last of the disk.
    pub(super) fn log_allowance(&self, tree: &Tree) -> Allowance {
        let Options { kept_log_bytes, net_bytes, .. } = self.0.options;
        let free_bytes = if self.is_space_low() { 0 } else { self.0.pages.file.free_bytes() };
        let most_bytes = kept_log_bytes.max(tree.file_bytes());
        Allowance {
            copies_bytes: most_bytes.min(free_bytes.max(net_bytes)),
            archive_bytes: most_bytes.min(free_bytes / 2),
        }
    }

    fn try_checkpoint(&self, rows: &mut Rows, is_frugal: bool) -> Result<bool> {
        let Rows { tree, net: spare, arriving: None, arrears, deferred } = rows else {
            return Ok(false);
        };
        let header = tree.version().header.clone();
        let Some((entries, log_start)) = self.0.log.next_epochs(header.position.index) else {
            return Ok(false);
        };
        let (mut net, mut position, mut members) = (std::mem::take(spare), None, None);
        let mut pace = Pace::new(self.0.log.ready_epochs() - 1);
        for entry in entries.newest_first() {
            let entry = entry?;
            position.get_or_insert(entry.position);
            match entry.kind {
                Kind::Record if entry.position.index <= header.whole_from => {
                    net.add_earlier(&blind(&entry.data)?, &mut pace)?
                }
                Kind::Record => net.add_earlier(&entry.data, &mut pace)?,
                Kind::Members => _ = members.get_or_insert_with(|| entry.data.to_vec().into()),
            }
        }
        let (position, members) =
            (position.expect("an epoch has an entry"), members.unwrap_or(header.members));
        net.list_deleted(&tree.version(), &mut pace)?;
        net.sort(&mut pace);
        let mut draft = tree.draft(self.0.log.pace(self.0.log.ready_epochs() - 1))?;
        draft.wanted_bytes = self.wanted_bytes();
        draft.digest = self.digest_at(position.index).expect("the log holds all that follows the checkpoint");
        if self.is_space_low() && !is_frugal {
            self.ration(&mut draft, |free_bytes| free_bytes / LAVISH_SHARE)?;
        }
        let (run_bytes, run_weight) = draft.checkpoint(&mut net, &self.0.options, is_frugal)?;
        let allowance = self.log_allowance(tree);
        let trim = || self.0.log.trim(position.index, log_start, allowance);
        self.publish(tree, draft, position, log_start, members, trim)?;
        let steps = |bytes: u64| bytes.div_ceil(self.0.options.merge_bytes as u64) as usize;
        (*arrears, *deferred) = match (tree.version(), MOST_OWED_FACTOR * run_bytes) {
            (version, most_bytes) if version.is_overdue() => {
                let owed = *deferred + steps(most_bytes.max(MOST_OVERDUE_FACTOR * run_weight));
                let share = if self.is_space_low() { 1 } else { OVERDUE_SHARE };
                let due = owed.div_ceil(share).max(version.arrears().min(steps(most_bytes)));
                (due, owed - due)
            }
            (version, most_bytes) => (version.arrears().min(steps(most_bytes)), 0),
        };
        if self.0.log.bytes_after(position.index) > self.0.options.net_bytes / BUSY_SHARE {
            net.clear();
            *spare = net;
        }
        Ok(true)
    }

    /// A checkpoint that is ready goes first, unless merges are falling behind.
    fn try_merge(&self, rows: &mut Rows) -> Result<bool> {
        let Rows { tree, arriving: None, arrears, deferred, .. } = rows else { return Ok(false) };
        let (epochs, now_us) = (self.0.log.ready_epochs(), self.0.upkeep.lock().now_us);
        if !tree.version().is_overdue() {
            (*arrears, *deferred) = (tree.version().arrears().min(*arrears), 0);
        }
        let must_wait = self.is_space_low() && now_us < self.0.merge_at_us.load(Relaxed);
        let wanted_bytes = self.wanted_bytes();
        let is_wanted = self.0.has_merges.load(Relaxed)
            || self.have_scans_been_slow()
            || wanted_bytes.is_some_and(|bytes| tree.version().could_free(bytes));
        if !is_wanted || (epochs > 0 && *arrears == 0) || must_wait {
            return Ok(false);
        }
        self.0.pages.passed_lately.store(0, Relaxed);
        let is_owed = *arrears > 0;
        *arrears -= usize::from(is_owed);
        *deferred = deferred.saturating_sub(usize::from(!is_owed));
        self.0.merge_at_us.store(now_us + MERGE_RETRY_US, Relaxed);
        let Header { position, log_start, members, .. } = tree.version().header.clone();
        let mut draft = tree.draft(self.0.log.pace(epochs + tree.version().arrears()))?;
        let mut options = self.0.options;
        draft.wanted_bytes = wanted_bytes;
        if self.is_space_low() {
            // What the reserve gave up is for checkpoints, the log and the kernel's unfinished work first.
            let needed_bytes = self.0.log.bytes_to_drain().saturating_add(owed_bytes(tree));
            self.ration(&mut draft, |free_bytes| free_bytes.saturating_sub(needed_bytes) / 2)?;
            options.merge_bytes = options.merge_bytes.div_ceil(LOW_SPACE_STEP_SHARE);
        }
        draft.merge(&options, is_owed)?;
        self.publish(tree, draft, position, log_start, members, || {})?;
        self.0.merge_at_us.store(0, Relaxed);
        Ok(true)
    }

    /// If so, a merge may have become worth beginning, though nothing has been written.
    pub(super) fn have_scans_been_slow(&self) -> bool {
        self.0.pages.passed_lately.load(Relaxed) >= SLOW_SCAN_TOMBSTONES
    }

    /// None is made while a checkpoint arrives, whose keys it would lack.
    pub(super) fn survey(&self) {
        match &mut *self.0.rows.lock() {
            Rows { tree, arriving: None, .. } => tree.survey(&self.0.options),
            _ => self.0.pages.zones.forget_reports(),
        }
    }

    pub(super) fn publish(
        &self,
        tree: &mut Tree,
        mut draft: Draft,
        position: Position,
        log_start: Cursor,
        members: Bytes,
        move_log: impl FnOnce(),
    ) -> Result<()> {
        let header = tree.seal(&mut draft, position, log_start, members)?;
        self.guard(|| tree.save(&header))?;
        let is_checkpoint = position != tree.version().header.position;
        let written = tree.publish(draft, header, move_log);
        self.0.has_merges.store(tree.version().has_merges(), Relaxed);
        self.0.counters.checkpoints.fetch_add(is_checkpoint.into(), Relaxed);
        self.0.counters.checkpoint_bytes.fetch_add(written, Relaxed);
        self.0.counters.rows_file_bytes.store(tree.file_bytes(), Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vatkeep_wire::record::{self, Change};

    use super::*;
    use crate::SimDisk;

    #[test]
    fn memory_for_netting_is_kept_only_while_the_log_grows_fast() {
        let store = Store::open(Arc::new(SimDisk::new(1)), Options::tiny()).unwrap();
        let append = |bytes, ends_epoch| {
            let mut writer = record::Writer::with_capacity(0);
            writer.push(Change::Put { key: b"key", value: &vec![1; bytes] });
            store.append_record(writer.finish(ends_epoch));
        };
        for (bytes_meanwhile, is_kept) in [(1000, true), (10, false)] {
            append(1000, true);
            append(bytes_meanwhile, false);
            store.commit(store.sync().unwrap());
            assert!(store.maintain().unwrap());
            assert_eq!(store.0.rows.lock().net.holds_memory(), is_kept);
        }
    }
}
