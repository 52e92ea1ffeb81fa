//! The rows of the statement. The lines that one message commits are a *run*, in one row. Any other is apart, in a row of its own.

use std::cell::Cell;

use vatkeep_sdk::prelude::*;

use super::{
    Change, ConnectionNo, EscrowNo, Ledger,
    share::{PackedShare, Shown, Unread},
    tries::Session,
};
use crate::{
    Side,
    feed::{Row, Stamp, Stamps},
    packing::put_amount,
    wire::Move,
};

/// A page that begins within a run passes over its earlier lines.
const RUN_BYTES: usize = 8 << 10;
/// What one `prune` deals with, if a run counts for its lines and one that is apart for this many.
const PRUNED_AT_ONCE: u64 = APART_WEIGHT * crate::SLICE_ROWS as u64;
const APART_WEIGHT: u64 = 40;

#[record(compact)]
pub(super) struct Run {
    first: u64,
    pub at: Stamp,
    pub escrow: EscrowNo,
    pub connection: ConnectionNo,
    /// For each try, its [`Shown`], and then the balance after each of its moves.
    tries: Bytes,
}

#[section]
#[derive(Default)]
pub(super) struct Lines {
    #[map(name = "statement")]
    pub apart: Map<u64, Change>,
    /// By their last lines.
    #[map(name = "runs")]
    runs: Map<u64, Run>,
    /// The one that this crank is adding to.
    #[serde(skip)]
    open: Option<(u64, Run)>,
}

/// Showing or pruning many lines is no hog's crank, and need not be run again on another thread.
pub(super) fn declare_lines(count: u64) {
    const LINES_PER_ITEM: u64 = 16;
    if count >= LINES_PER_ITEM {
        vatkeep_sdk::declare_items((count / LINES_PER_ITEM) as usize);
    }
}

/// A committed try's lines, but for their balances.
pub(super) fn changes_of(
    shown: Shown<'_>,
    escrow: EscrowNo,
    connection: ConnectionNo,
) -> impl Iterator<Item = Change> {
    let Shown { id, moves, leg_count, named, payer, payee, reference } = shown;
    let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).expect("it was checked as it came");
    moves.into_iter().map(move |Move { leg, account, amount }| Change {
        account,
        amount,
        id: Some(id.clone()),
        leg: Some(leg),
        escrow,
        legs: Some(leg_count),
        connection,
        other: if amount < 0 { payee } else { payer }
            .map(|(ledger, account)| Side { ledger: text(ledger), account }),
        reference: reference.map(text),
        named: named.map(text),
        ..Change::default()
    })
}

impl Run {
    /// Each with the number of its first line, and the balance after each of its moves.
    pub fn tries(&self) -> impl Iterator<Item = (u64, Shown<'_>, impl Iterator<Item = i64>)> {
        const OWN: &str = "this vat packed it";
        let (mut rest, mut next) = (Unread(&self.tries), self.first);
        std::iter::from_fn(move || {
            let shown = (!rest.0.is_empty()).then(|| rest.shown().expect(OWN))?;
            let (first, mut balances) = (next, rest);
            shown.moves.iter().for_each(|_| _ = rest.amount().expect(OWN));
            next += shown.moves.len() as u64;
            Some((first, shown, std::iter::repeat_with(move || balances.amount().expect(OWN))))
        })
    }

    fn lines_from(&self, from: u64, most: usize) -> Vec<Change> {
        let mut lines = Vec::new();
        for (first, shown, balances) in
            self.tries().filter(|(first, it, _)| first + it.moves.len() as u64 > from)
        {
            let changes = changes_of(shown, self.escrow, self.connection).zip(balances);
            let wanted = changes.skip(from.saturating_sub(first) as usize);
            lines.extend(wanted.map(|(change, balance)| Change { balance, at: self.at, ..change }));
            if lines.len() >= most {
                break;
            }
        }
        lines
    }
}

pub(super) enum Source {
    Apart(Box<Change>),
    Run(Run),
}

/// Reads lines, and remembers the stamp of the last run that it met.
pub(super) struct Reading<'a> {
    lines: &'a Lines,
    known: Cell<(u64, u64, Stamp)>,
}

impl Lines {
    pub fn reading(&self) -> Reading<'_> {
        Reading { lines: self, known: Cell::new((1, 0, Stamp::default())) }
    }

    pub fn close_run(&mut self) {
        self.open.take().inspect(|(last, run)| self.runs.insert(last, run));
    }

    /// For the next move of the try that has just been added to a run.
    pub fn add_balance(&mut self, balance: i64) {
        put_amount(&mut self.open.as_mut().expect("a run is open").1.tries, balance);
    }
}

impl Reading<'_> {
    /// For a line that is kept.
    pub fn source_of(&self, number: u64) -> Source {
        let apart = self.lines.apart.get(&number).map(|change| Source::Apart(change.into()));
        apart.unwrap_or_else(|| Source::Run(self.run_of(number).expect("lines have no gaps").1))
    }

    fn run_of(&self, number: u64) -> Option<(u64, Run)> {
        let search = || self.lines.runs.iter_from(&number).next().filter(|(_, run)| run.first <= number);
        // A search costs more, and most runs of a quiet ledger have one line.
        let found = self.lines.runs.get(&number).map(|run| (number, run)).or_else(search);
        found.inspect(|(last, run)| self.known.set((run.first, *last, run.at)))
    }

    /// Up to so many lines from this one on. It is cheaper to ask for no more than are needed.
    pub fn lines_from(&self, mut number: u64, mut most: usize) -> impl Iterator<Item = Change> {
        let mut rest = Vec::new().into_iter();
        std::iter::from_fn(move || {
            let line = rest.next().or_else(|| self.lines.apart.get(&number)).or_else(|| {
                rest = self.run_of(number)?.1.lines_from(number, most).into_iter();
                rest.next()
            })?;
            (number, most) = (number + 1, most - 1);
            Some(line)
        })
        .take(most)
    }
}

impl Stamps for Reading<'_> {
    fn stamp(&self, number: u64) -> Option<Stamp> {
        let (first, last, known) = self.known.get();
        let known = (first..=last).contains(&number).then_some(known);
        known.or_else(|| self.lines.apart.stamp(number)).or_else(|| Some(self.run_of(number)?.1.at))
    }
}

impl Ledger {
    /// Writes a line apart, and returns its number.
    pub(super) fn enter(&mut self, change: Change) -> u64 {
        self.lines.close_run();
        self.read_clocks();
        self.counts.total += i128::from(change.amount);
        let (time, recovered) = (self.take_line_time(), self.mark_if_closed(&change));
        let at = self.feed.advance(time, 1);
        self.lines.apart.insert(&self.feed.last(), &Change { at, recovered, ..change });
        self.feed.last()
    }

    /// Numbers a committed try's lines, in a ledger that is open. Each then needs [`Lines::add_balance`].
    pub(super) fn enter_in_run(&mut self, session: &Session, share: &PackedShare) {
        if self.lines.open.as_ref().is_none_or(|(_, run)| run.tries.len() >= RUN_BYTES) {
            self.lines.close_run();
            self.read_clocks();
            let (first, time) = (self.feed.last() + 1, self.take_line_time());
            let (escrow, connection) = (session.connection.escrow, session.connection.number);
            let at = self.feed.advance(time, 0);
            self.lines.open =
                Some((0, Run { first, at, escrow, connection, tries: Vec::with_capacity(256).into() }));
        }
        let (last, run) = self.lines.open.as_mut().expect("a run is open");
        self.feed.advance(run.at.0, share.moves.len() as u64);
        self.counts.total += share.moves.iter().map(|it| i128::from(it.amount)).sum::<i128>();
        *last = self.feed.last();
        run.tries.extend_from_slice(share.shown_bytes());
    }

    /// Deletes a slice of the lines up to this one. A run goes with its last.
    pub(super) fn prune_lines(&mut self, wanted: u64) {
        let (mut pruned, mut room, mut stamp) = (self.feed.pruned(), PRUNED_AT_ONCE, None);
        self.put_back.begin_pruning(pruned);
        while pruned < wanted && room > 0 {
            let (through, weight) = if let Some(line) = self.lines.apart.remove(&(pruned + 1)) {
                self.keep_terms(pruned + 1, &line);
                self.put_back.note_pruned(pruned + 1, &line);
                stamp = Some(line.stamp());
                (pruned + 1, APART_WEIGHT)
            } else {
                let (last, run) = self.lines.reading().run_of(pruned + 1).expect("lines have no gaps");
                if last <= wanted {
                    self.lines.runs.set_many([(last, None::<Run>)]);
                }
                stamp = Some(run.at);
                (last.min(wanted), APART_WEIGHT.max(last - pruned))
            };
            (pruned, room) = (through, if is_spent() { 0 } else { room.saturating_sub(weight) });
        }
        stamp.inspect(|stamp| self.feed.note_pruned(&mut self.lines.apart, pruned, *stamp));
    }
}
