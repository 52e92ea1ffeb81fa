//! Comparing our exports with a peer's imports, beside the traffic.
//!
//! Each connection begins with a comparison of the running digests. A mismatch, or an audit, leads to a pass that
//! rereads both tables range by range and lists only the ranges that differ. From a marker until its echo, we save
//! each export row before mentioning it again, and apply claims and drops to the saved version too.
//!
//! A range's digest is summed and compared later, in the background, so a range that changes meanwhile may seem to
//! differ. That only has it listed. A list is made as its marker is taken, and compared as its echo is, so it is exact.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vatkeep_wire::{
    Entry, Export, Tag,
    reconcile::{Digest, MAX_LISTED_DIFFERENCES, Reconcile, Scope},
};

use super::PairStep;
use crate::{
    mail::ToKernel,
    schedule::Source,
    state::{ExportRow, ObjectId, PairId},
    waits::Probing,
};

/// Past this many saved rows, a marker that is stuck behind a backlog is replaced with a new one.
const MAX_SAVED_ROWS: usize = 500_000;
const MAX_PEER_AUDITS: usize = 4096;
/// Likewise for refused claims.
const MAX_REFUSED_CLAIMS: usize = 65_536;
/// A pass describes its differences to this many of a peer's audits, and only counts them for the rest.
const MAX_FULL_REPORTS: usize = 8;
/// Forged names may share a number. A range ends between numbers, unless it has this many rows.
const MAX_RANGE_ROWS: usize = 65_536;
/// How many slices' worth of rows one range holds.
const RANGE_SLICES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Asker {
    /// One of our own audits.
    Audit(u64),
    /// The peer's audit.
    Peer(u64),
}

#[derive(Clone, Default, Debug)]
pub(crate) struct Tally {
    pub compared: u64,
    pub difference_count: u64,
    pub differences: Vec<String>,
}

impl Tally {
    pub fn note(&mut self, difference: String) {
        self.add(Self { compared: 0, difference_count: 1, differences: vec![difference] });
    }

    pub fn add(&mut self, other: Self) {
        self.compared = self.compared.saturating_add(other.compared);
        self.difference_count = self.difference_count.saturating_add(other.difference_count);
        let room = MAX_LISTED_DIFFERENCES - self.differences.len();
        self.differences.extend(other.differences.into_iter().take(room));
    }
}

/// A table's digest, summed afresh during a pass. It replaces the running one, which damage may have put out.
#[derive(Default)]
pub(crate) struct FreshDigest {
    /// Rows with numbers below this have been summed; `None` outside a pass.
    below: Option<u64>,
    digest: Digest,
}

impl FreshDigest {
    pub fn change(&mut self, name: Export, present: bool) {
        if self.below.is_some_and(|below| name.number < below) {
            self.digest.change(name, present);
        }
    }

    /// Takes the rows of `from..=upto`. Returns the whole digest if that ends the table.
    fn read(&mut self, from: u64, upto: u64, rows: &[Export]) -> Option<Digest> {
        if from == 0 {
            *self = Self { below: Some(0), digest: Digest::default() };
        }
        let below = self.below.take().filter(|below| from <= *below)?;
        rows.iter().filter(|row| row.number >= below).for_each(|row| self.digest.change(*row, true));
        self.below = upto.checked_add(1).map(|next| next.max(below));
        self.below.is_none().then_some(self.digest)
    }
}

/// A comparison whose marker is out.
struct Check {
    marker: u64,
    scope: Scope,
    /// Its echo is among the [`Ranges`].
    is_echoed: bool,
    /// Export rows as they would be had we mentioned nothing since the marker. `None` once there are too many.
    saved: Option<BTreeMap<ObjectId, Option<ExportRow>>>,
    /// Claims refused since the marker. The peer still lists these, as our answer is behind the marker.
    refused: BTreeSet<Export>,
    tally: Tally,
    askers: Vec<Asker>,
}

/// Ranges that wait for the background, besides the stored markers.
#[derive(Default)]
pub(crate) struct Ranges {
    /// An echo's pair and marker, how far it reached, and its digest.
    echoes: VecDeque<(PairId, u64, u64, Digest)>,
    /// Stored markers are echoed in turn, from this pair on.
    next_pair: u32,
}

#[derive(Default)]
pub(crate) struct Checks {
    check: Option<Check>,
    /// Those who asked while a comparison was under way.
    next_askers: Vec<Asker>,
    /// Our audits that wait for the peer's report.
    pub awaited_reports: Vec<u64>,
    /// The entry that last listed our imports.
    last_list: u64,
    pub reconciled: bool,
    pub fresh_exports: FreshDigest,
    pub fresh_imports: FreshDigest,
    /// The entry and object numbers of our last drop.
    pub last_drop: (u64, u64),
}

impl Checks {
    pub fn is_waiting(&self) -> bool {
        self.check.is_some() || !self.awaited_reports.is_empty()
    }

    pub fn has_room_for_an_audit(&self) -> bool {
        self.next_askers.iter().filter(|asker| matches!(asker, Asker::Peer(_))).count() < MAX_PEER_AUDITS
    }

    pub fn compared(&self) -> u64 {
        self.check.as_ref().map_or(0, |check| check.tally.compared)
    }

    fn saved_row(&mut self, name: Export) -> Option<&mut Option<ExportRow>> {
        self.check.as_mut()?.saved.as_mut()?.get_mut(&ObjectId(name.number))
    }

    pub fn before_mention(&mut self, id: ObjectId, row: Option<ExportRow>) {
        if let Some(check) = &mut self.check {
            check.saved.take_if(|saved| saved.len() >= MAX_SAVED_ROWS);
            if let Some(saved) = &mut check.saved {
                saved.entry(id).or_insert(row);
            }
        }
    }

    pub fn on_claim(&mut self, name: Export, born: Option<u32>) {
        if let (None, Some(check)) = (born, &mut self.check) {
            if check.refused.len() < MAX_REFUSED_CLAIMS {
                check.refused.insert(name);
            } else {
                check.saved = None;
            }
        } else if let (Some(born), Some(row)) = (born, self.saved_row(name)) {
            row.get_or_insert(ExportRow { mention: 0, born });
        }
    }

    /// `exported` means that the name is that of a row in the live table.
    pub fn on_drop(&mut self, name: Export, seen: u64, exported: bool) {
        if let Some(check) = &mut self.check {
            check.refused.remove(&name);
        }
        if exported && let Some(row) = self.saved_row(name) {
            row.take_if(|row| seen >= row.mention);
        }
    }
}

fn digest_of<'a>(rows: impl IntoIterator<Item = &'a Export>) -> Digest {
    let mut digest = Digest::default();
    rows.into_iter().for_each(|row| digest.change(*row, true));
    digest
}

const WHOLE_TABLE: Scope = Scope::Range { from: 0, upto: u64::MAX, list: false };

impl PairStep<'_> {
    pub(super) fn reconcile_on_connect(&mut self, pair: PairId) {
        // Its marker may have waited through a restart.
        self.waits.wake(Source::Recount);
        let checks = &mut self.peers[pair].checks;
        checks.reconciled = false;
        // The peer may have restarted, and forgotten that it was asked.
        for id in checks.awaited_reports.clone() {
            self.send(pair, &Entry::Reconcile(Reconcile::Audit { id }));
        }
        if self.peers[pair].checks.check.is_none() {
            self.send_marker(pair, Scope::Total, Tally::default(), Vec::new());
        }
    }

    /// Release 0.4 could be made to count a pair's imports below zero.
    pub(super) fn mend_wrapped_count(&mut self, pair: PairId) {
        if self.peers[pair].row.imports.rows > self.db.imports.len() {
            let mut digest = Digest::default();
            self.db.imports.scan(&(pair, Export { number: 0, tag: Tag::default() }), |(owner, name), _| {
                (*owner == pair).then(|| digest.change(*name, true)).is_some()
            });
            self.pair_mut(pair).row.imports = digest;
        }
    }

    /// Compares both directions of the pair row by row, for one of our audits.
    pub(crate) fn audit_pair(&mut self, pair: PairId, id: u64) {
        self.peers[pair].checks.awaited_reports.push(id);
        self.send(pair, &Entry::Reconcile(Reconcile::Audit { id }));
        self.ask_for_pass(pair, Asker::Audit(id));
    }

    fn ask_for_pass(&mut self, pair: PairId, asker: Asker) {
        let checks = &mut self.peers[pair].checks;
        match &checks.check {
            None => self.send_marker(pair, WHOLE_TABLE, Tally::default(), vec![asker]),
            Some(check) if check.askers.contains(&asker) || checks.next_askers.contains(&asker) => {}
            Some(_) => checks.next_askers.push(asker),
        }
    }

    fn send_marker(&mut self, pair: PairId, scope: Scope, tally: Tally, askers: Vec<Asker>) {
        let marker = self.ids.draw();
        self.send(pair, &Entry::Reconcile(Reconcile::Marker { id: marker, scope }));
        let (saved, refused) = (Some(BTreeMap::new()), BTreeSet::new());
        self.peers[pair].checks.check =
            Some(Check { marker, scope, is_echoed: false, saved, refused, tally, askers });
    }

    /// The pair has ended, so there is nothing left to compare.
    pub(super) fn abandon_checks(&mut self, pair: PairId) {
        self.db.markers.remove(&pair);
        let checks = std::mem::take(&mut self.peers[pair].checks);
        let askers = checks.check.into_iter().flat_map(|check| check.askers).chain(checks.next_askers);
        for asker in askers.chain(checks.awaited_reports.into_iter().map(Asker::Audit)) {
            if let Asker::Audit(id) = asker {
                self.mail.kernel.push_back(ToKernel::NotCompared(id, self.peers[pair].row.peer));
            }
        }
    }

    /// A probe for [`Self::take_reconcile`]. Repairs are too rare to need one.
    pub(crate) fn need_reconcile(&mut self, pair: PairId, message: &Reconcile) {
        match (message, &self.peers[pair].checks.check) {
            (&Reconcile::Marker { scope: Scope::Range { from, upto, list: true }, .. }, _) => {
                self.read_imports(pair, from, upto);
            }
            (Reconcile::Echo { .. }, Some(Check { scope: Scope::Total, saved: Some(saved), .. })) => {
                saved.keys().for_each(|id| _ = self.db.exports.get(&(pair, *id)));
            }
            (&Reconcile::Echo { upto, .. }, Some(Check { scope: Scope::Range { list: true, .. }, .. })) => {
                self.read_echoed(pair, upto);
            }
            _ => {}
        }
    }

    pub(super) fn take_reconcile(&mut self, pair: PairId, message: Reconcile) {
        match message {
            Reconcile::Marker { id, scope: Scope::Range { from, upto, list: false } } => {
                self.db.markers.put(pair, (id, from, upto));
                self.waits.wake(Source::Recount);
            }
            // A home asks for a list only after an echo that came behind the last one, and acknowledges before it asks.
            Reconcile::Marker { scope: Scope::Range { .. }, .. } if self.has_unread_list(pair) => {}
            Reconcile::Marker { id, scope } => self.echo(pair, id, scope),
            Reconcile::Echo { id, upto, digest, rows } => match &mut self.peers[pair].checks.check {
                Some(Check { marker, scope: Scope::Range { list: false, .. }, is_echoed, .. })
                    if *marker == id =>
                {
                    let is_first = !std::mem::replace(is_echoed, true);
                    self.peers.ranges.echoes.extend(is_first.then_some((pair, id, upto, digest)));
                    self.waits.wake(Source::Recount);
                }
                Some(Check { marker, .. }) if *marker == id => {
                    let ours = self.read_echoed(pair, upto);
                    self.compare(pair, id, upto, ours, digest, rows);
                }
                _ => {}
            },
            Reconcile::Missing(names) => self.look_for_missing(pair, &names),
            Reconcile::Unknown(names) => self.disown_unknown(pair, &names),
            Reconcile::Audit { id } => self.ask_for_pass(pair, Asker::Peer(id)),
            Reconcile::Report { id, compared, difference_count, differences } => {
                let awaited = &mut self.peers[pair].checks.awaited_reports;
                if let Some(place) = awaited.iter().position(|awaited| *awaited == id) {
                    awaited.remove(place);
                    let peer = self.peers[pair].row.peer;
                    let differences = differences
                        .iter()
                        .map(|text| format!("peer {peer} reports: {}", crate::clipped(text)));
                    self.finish_audit_part(
                        id,
                        Tally { compared, difference_count, differences: differences.collect() },
                    );
                }
            }
        }
    }

    /// Compares or echoes one range. Returns false if none is waiting.
    pub(crate) fn advance_ranges(&mut self) -> bool {
        let mut rows = Vec::new();
        if let Some(&(pair, id, covered, theirs)) = self.peers.ranges.echoes.front() {
            if !self.is_at_hand(Source::Recount, |step| rows = step.read_echoed(pair, covered)) {
                return false;
            }
            self.peers.ranges.echoes.pop_front();
            self.compare(pair, id, covered, rows, theirs, Vec::new());
            return true;
        }
        let mut read = None;
        let is_at_hand = !self.db.markers.is_empty()
            && self.is_at_hand(Source::Recount, |step| {
                read = step.next_marked_pair().and_then(|pair| {
                    let &(id, from, upto) = step.db.markers.get(&pair)?;
                    Some((pair, id, from, step.read_imports(pair, from, upto)))
                });
            });
        let Some((pair, id, from, range)) = read.filter(|_| is_at_hand) else { return false };
        self.peers.ranges.next_pair = pair.0 + 1;
        self.db.markers.remove(&pair);
        self.echo_range(pair, id, from, range, false);
        true
    }

    fn has_unread_list(&self, pair: PairId) -> bool {
        let pair = &self.peers[pair];
        pair.checks.last_list > pair.heard.map_or(pair.row.acknowledged, |ack| ack.received)
    }

    fn next_marked_pair(&mut self) -> Option<PairId> {
        let starts = [PairId(self.peers.ranges.next_pair), PairId(0)];
        starts.iter().find_map(|start| self.db.markers.keys(start, 1, |_| true).pop())
    }

    /// The importer's side: our table as it is now.
    fn echo(&mut self, pair: PairId, id: u64, scope: Scope) {
        let Scope::Range { from, upto, list } = scope else {
            let digest = self.peers[pair].row.imports;
            self.send(
                pair,
                &Entry::Reconcile(Reconcile::Echo { id, upto: u64::MAX, digest, rows: Vec::new() }),
            );
            return;
        };
        let range = self.read_imports(pair, from, upto);
        self.echo_range(pair, id, from, range, list);
        self.peers[pair].checks.last_list = self.peers[pair].row.sent;
    }

    /// One range's worth of the pair's imports in `from..=upto`, and how far they reach.
    fn read_imports(&mut self, pair: PairId, from: u64, mut upto: u64) -> (Vec<Export>, u64) {
        let (mut rows, limit) = (Vec::<Export>::new(), RANGE_SLICES * self.limits.slice_rows);
        self.db.imports.scan(&(pair, Export { number: from, tag: Tag::default() }), |(owner, name), _| {
            if *owner != pair || name.number > upto {
                return false;
            }
            match rows.last() {
                Some(last)
                    if rows.len() >= limit && last.number < name.number || rows.len() == MAX_RANGE_ROWS =>
                {
                    upto = last.number;
                    false
                }
                _ => {
                    rows.push(*name);
                    true
                }
            }
        });
        (rows, upto)
    }

    fn echo_range(&mut self, pair: PairId, id: u64, from: u64, (rows, upto): (Vec<Export>, u64), list: bool) {
        let fresh = &mut self.peers[pair].checks.fresh_imports;
        if rows.len() == MAX_RANGE_ROWS {
            // It may lack rows of its last number, so this pass sums nothing.
            *fresh = FreshDigest::default();
        } else if let Some(digest) = fresh.read(from, upto, &rows) {
            self.pair_mut(pair).row.imports = digest;
        }
        let digest = digest_of(&rows);
        self.send(
            pair,
            &Entry::Reconcile(Reconcile::Echo {
                id,
                upto,
                digest,
                rows: if list { rows } else { Vec::new() },
            }),
        );
    }

    /// The names of up to `limit` of the pair's exports with numbers in `from..=upto`.
    pub(crate) fn read_exports(&mut self, pair: PairId, from: u64, upto: u64, limit: usize) -> Vec<Export> {
        let mut rows = Vec::new();
        self.db.exports.scan(&(pair, ObjectId(from)), |(owner, id), row| {
            *owner == pair && id.0 <= upto && {
                rows.push((*id, row.born));
                rows.len() < limit
            }
        });
        rows.into_iter().map(|(id, born)| self.past.export_name(self.secrets, id, born)).collect()
    }

    /// We read more than the importer does, so that rows which it lacks seldom make it start again.
    fn most_exports(&self) -> usize {
        4 * RANGE_SLICES * self.limits.slice_rows
    }

    /// Our exports in the range that the pair's echo has covered.
    fn read_echoed(&mut self, pair: PairId, covered: u64) -> Vec<Export> {
        match self.peers[pair].checks.check {
            Some(Check { scope: Scope::Range { from, upto, .. }, .. }) => {
                self.read_exports(pair, from, covered.clamp(from, upto), self.most_exports())
            }
            _ => Vec::new(),
        }
    }

    fn compare(
        &mut self,
        pair: PairId,
        id: u64,
        covered: u64,
        mut ours: Vec<Export>,
        theirs: Digest,
        their_rows: Vec<Export>,
    ) {
        let Some(check) = self.peers[pair].checks.check.take_if(|check| check.marker == id) else { return };
        let Check { scope, saved, refused, mut tally, askers, .. } = check;
        let Some(saved) = saved else { return self.send_marker(pair, scope, tally, askers) };
        let Scope::Range { from, upto, list } = scope else {
            let mut ours = self.peers[pair].row.exports;
            for (id, row) in saved {
                if let Some(born) = self.db.exports.get(&(pair, id)).map(|live| live.born) {
                    ours.change(self.past.export_name(self.secrets, id, born), false);
                }
                row.into_iter()
                    .for_each(|row| ours.change(self.past.export_name(self.secrets, id, row.born), true));
            }
            refused.iter().for_each(|name| ours.change(*name, true));
            return match ours == theirs {
                true => self.finish_check(pair, tally, askers),
                false => self.send_marker(pair, WHOLE_TABLE, tally, askers),
            };
        };

        let (upto, limit) = (covered.clamp(from, upto), self.most_exports());
        if let Some(last) = ours.last().filter(|last| ours.len() == limit && last.number < upto) {
            return self.send_marker(pair, Scope::Range { from, upto: last.number, list }, tally, askers);
        }
        if let Some(digest) = self.peers[pair].checks.fresh_exports.read(from, upto, &ours) {
            self.pair_mut(pair).row.exports = digest;
        }
        ours.retain(|name| !saved.contains_key(&ObjectId(name.number)));
        let saved = saved.range(ObjectId(from)..=ObjectId(upto));
        ours.extend(
            saved.filter_map(|(id, row)| Some(self.past.export_name(self.secrets, *id, row.as_ref()?.born))),
        );
        ours.extend(refused.iter().filter(|name| (from..=upto).contains(&name.number)));
        if digest_of(&ours) != theirs {
            if !list {
                return self.send_marker(pair, Scope::Range { from, upto, list: true }, tally, askers);
            }
            self.repair(pair, &ours.iter().copied().collect(), &their_rows.into_iter().collect(), &mut tally);
        }
        tally.compared += ours.len() as u64;
        match upto.checked_add(1) {
            Some(from) => {
                self.send_marker(pair, Scope::Range { from, upto: u64::MAX, list: false }, tally, askers)
            }
            None => self.finish_check(pair, tally, askers),
        }
    }

    fn finish_check(&mut self, pair: PairId, tally: Tally, askers: Vec<Asker>) {
        self.counters.tables_confirmed += 1;
        self.peers[pair].checks.reconciled = true;
        if let Some(first) = tally.differences.first() {
            self.alarm(format!(
                "the peer tables differed in {} entries; the first: {first}",
                tally.difference_count
            ));
        }
        for (place, asker) in askers.into_iter().enumerate() {
            let Tally { compared, difference_count, .. } = tally;
            match asker {
                Asker::Audit(id) => self.finish_audit_part(id, tally.clone()),
                Asker::Peer(id) => {
                    let differences =
                        if place < MAX_FULL_REPORTS { tally.differences.clone() } else { Vec::new() };
                    self.send(
                        pair,
                        &Entry::Reconcile(Reconcile::Report { id, compared, difference_count, differences }),
                    );
                }
            }
        }
        let next = std::mem::take(&mut self.peers[pair].checks.next_askers);
        if !next.is_empty() {
            self.send_marker(pair, WHOLE_TABLE, Tally::default(), next);
        }
    }

    fn finish_audit_part(&mut self, id: u64, tally: Tally) {
        self.mail.kernel.push_back(ToKernel::Compared(id, tally));
    }
}
