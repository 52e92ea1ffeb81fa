//! When the log's last record was written, which a new leader's kernel cannot tell from the log.
//!
//! No two clocks are compared. A report was sent after the reading of this copy's own clock that it echoes, and before
//! it came, however long a pause or a cut held it up. So:
//!
//! - A record was written before it came, and after any report of its leader's whose log ended short of it.
//! - Each report gives the age of its sender's last record, which serves any copy that has the same one. A leader knows
//!   that age exactly, and reports just before it hands over, so its heir knows it to within a round trip.
//! - If all have restarted, none knows that age. But the last leader's kernel stored a reading of its machine's clock. So
//!   each report gives that clock again, and the next leader's kernel measures by it, as that copy's own would have.

use std::collections::{BTreeMap, VecDeque};

use vatkeep_store::{Age, Clocks, Dating, Entry, Kind, Position};

use super::Running;
use crate::{
    core::Context,
    message::{Past, Report},
    rejoin::recency,
};

/// For a copy that is so many reports behind, the last takes the place of the one before.
const MOST_MARKS: usize = 64;

pub(super) struct Freshness {
    /// No later entry of this log is a record.
    record_index: u64,
    /// The age of the last record, and when it had that.
    known: (Age, u64),
    /// Where a leader's log ended, and a time before it wrote any more. The oldest is first.
    marks: VecDeque<(Position, u64)>,
    /// The last reading of each other copy's clocks, its age, and when it had that.
    clocks: BTreeMap<u64, (Clocks, Age, u64)>,
    /// No report that this session takes was sent earlier.
    opened_at_us: u64,
}

pub(super) fn own_clocks(context: &Context) -> Option<(Clocks, Age)> {
    let (clocks, read_us) = context.clocks.as_ref()?;
    let [least_us, most_us] = [read_us.end(), read_us.start()].map(|us| context.now_us.saturating_sub(*us));
    Some((*clocks, Age { least_us, most_us }))
}

impl Freshness {
    /// For a log that ends at this index, and of whose records nothing is known.
    pub fn unknown(record_index: u64, now_us: u64) -> Self {
        let (marks, clocks) = Default::default();
        Self { record_index, known: (Age::UNKNOWN, now_us), marks, clocks, opened_at_us: now_us }
    }

    /// The log has been replaced by one that ends at this index.
    pub fn forget_log(&mut self, record_index: u64, now_us: u64) {
        (self.record_index, self.known) = (record_index, (Age::UNKNOWN, now_us));
        self.forget_marks();
    }

    pub fn age(&self, now_us: u64) -> Age {
        let (age, then_us) = self.known;
        age.after_us(now_us.saturating_sub(then_us))
    }

    /// Call for each entry that is appended. `is_own` says that this copy's kernel has just written it.
    pub fn note(&mut self, entry: &Entry, is_own: bool, now_us: u64) {
        let position = entry.position;
        if entry.kind == Kind::Record && !entry.data.is_empty() {
            let earliest_us = if is_own { Some(now_us) } else { self.written_after_us(position) };
            let most_us = earliest_us.map_or(u64::MAX, |us| now_us.saturating_sub(us));
            (self.record_index, self.known) = (position.index, (Age { least_us: 0, most_us }, now_us));
        } else if position.index <= self.record_index {
            (self.record_index, self.known) = (position.index - 1, (Age::UNKNOWN, now_us));
        }
    }

    fn written_after_us(&mut self, record: Position) -> Option<u64> {
        let before = self.marks.partition_point(|(end, _)| recency(*end) < recency(record));
        self.marks.drain(..before.checked_sub(1)?);
        let (end, us) = self.marks[0];
        (end.term == record.term).then_some(us)
    }

    /// For entries that their own leader has not brought. If that has gone back, it may have reported a log that ends short of them.
    pub fn forget_marks(&mut self) {
        self.marks.clear();
    }

    fn mark(&mut self, end: Position, us: u64) {
        let is_full = self.marks.len() >= MOST_MARKS;
        match self.marks.back_mut() {
            Some(last) if recency(end) < recency(last.0) => {}
            Some(last) if end == last.0 => last.1 = last.1.max(us),
            Some(last) if is_full => *last = (end, us),
            _ => self.marks.push_back((end, us)),
        }
    }
}

impl Running {
    /// A copy that is out of reach may have led on since its last report, by a clock that stood still meanwhile.
    pub(super) fn dating(&self, context: &Context) -> Dating {
        let is_reachable = |copy| self.links.get(copy).is_some_and(|link| link.is_reachable(context.tick));
        let heard = self.freshness.clocks.iter().filter(|(copy, _)| is_reachable(*copy));
        let clocks =
            heard.map(|(_, (clocks, age, us))| (*clocks, age.after_us(context.now_us.saturating_sub(*us))));
        Dating { last_record: self.freshness.age(context.now_us), clocks: clocks.collect() }
    }

    /// For any report.
    pub(super) fn hear_clocks(&mut self, context: &Context, from: u64, report: &Report) {
        let freshness = &mut self.freshness;
        let Some((clocks, age)) = report.clocks else {
            freshness.clocks.remove(&from);
            return;
        };
        let on_the_way_us =
            context.now_us.saturating_sub(report.vitals.echo_us.unwrap_or(freshness.opened_at_us));
        let age = Age { most_us: age.most_us.saturating_add(on_the_way_us), ..age };
        freshness.clocks.insert(from, (clocks, age, context.now_us));
    }

    /// For a report from a copy of this lineage.
    pub(super) fn date_by(&mut self, context: &Context, report: &Report) {
        let Some(sent_after_us) = report.vitals.echo_us else { return };
        let last = report.last;
        if report.vitals.leads {
            self.freshness.mark(Position { index: last.index, term: report.term }, sent_after_us);
        }
        let Some(Past { record_age, digest, .. }) = report.past else { return };
        let has_same_record = last.index >= self.freshness.record_index
            && self.node.raft.raft_log.match_term(last.index, last.term)
            && digest.is_none_or(|digest| self.store().digest_at(last.index) == Some(digest));
        let on_the_way_us = context.now_us.saturating_sub(sent_after_us);
        let age = Age { most_us: record_age.most_us.saturating_add(on_the_way_us), ..record_age };
        if has_same_record && age.doubt_us() < self.freshness.age(context.now_us).doubt_us() {
            self.freshness.known = (age, context.now_us);
        }
    }
}
