//! Which history a store belongs to, and whether that is known to be the live one.
//!
//! A lineage is drawn at random when a store first gets copies, so an older image of that store, which may have run
//! alone since, is of another. Only entries bear a lineage out: an empty store takes one from a copy that has some, and
//! gives it up if none has any more.
//!
//! Files that were copied or restored may be an old history. They, and any store that is filled from them, are marked
//! until a leader's kernel has committed its boot. One marked store among three is a disk like any other that has gone
//! back. Two, or one and an empty one, may have confirmed what the third lacks, so that kernel is told that it starts on a
//! backup. A kernel that is running already was not told, so such a store rejoins in a new term, which ends that tenure.

use vatkeep_store::{Position, Result, Store};

use super::{Ballot, Running};
use crate::{
    core::Context,
    link::Link,
    message::Lineage,
    rejoin::{Phase, Rejoin},
};

/// A store that fails is opened again by its name, which may by then lead to an old image.
#[derive(Clone, Copy)]
pub(crate) struct Held {
    ballot: Ballot,
    durable: Position,
}

impl Held {
    pub(super) fn is_in(&self, store: &Store, ballot: Ballot) -> bool {
        let has_ballot = ballot.term > self.ballot.term
            || (ballot.term == self.ballot.term
                && [ballot.vote, raft::INVALID_ID].contains(&self.ballot.vote));
        ballot.lineage == self.ballot.lineage && has_ballot && store.holds(self.durable)
    }
}

pub(super) fn draw(context: &mut Context) -> Lineage {
    Lineage { founder: context.config.this, number: context.rng.u64(..) }
}

/// The top bits of the number of a kernel's first lineage. Any copy may be the first to boot from it, and must know.
const FIRST: u64 = 0xf1257;
const FIRST_SHIFT: u32 = 44;

fn found(context: &mut Context) -> Lineage {
    let drawn = draw(context);
    let first = FIRST << FIRST_SHIFT | drawn.number >> (u64::BITS - FIRST_SHIFT);
    Lineage { number: if context.config.is_first_run { first } else { drawn.number }, ..drawn }
}

pub(super) fn is_first(lineage: Lineage) -> bool {
    lineage.number >> FIRST_SHIFT == FIRST
}

impl Running {
    pub fn held(&self) -> Held {
        Held { ballot: self.saved, durable: self.position(self.node.raft.raft_log.persisted) }
    }

    /// Whether this store is empty, and is to be filled by another.
    pub(super) fn awaits_filling(&self) -> bool {
        self.store().is_empty() && !self.has_founded
    }

    /// Whether it lacks entries that some of its rows have.
    pub(super) fn is_half_filled(&self) -> bool {
        self.node.raft.raft_log.persisted < self.store().whole_from()
    }

    /// Whether a kernel that booted now would have to be told that it starts on a backup.
    pub(super) fn is_backup(&self, context: &Context) -> bool {
        let heard = self.links.values().filter(|link| link.is_reachable(context.tick));
        self.doubts_history(context) || heard.filter_map(Link::standing).any(|it| it.doubts_history)
    }

    /// By the marks that this copy knows of.
    pub(super) fn doubts_history(&self, context: &Context) -> bool {
        let is_marked = self.store().is_copied() && !self.vouched_for;
        let voters = self.history.possible_voters();
        let others = voters.iter().filter(|&&copy| copy != context.config.this);
        let links = others.filter_map(|copy| self.links.get(copy));
        let empty = links.clone().filter(|link| link.is_empty).count();
        let (originals, marked): (Vec<_>, Vec<_>) =
            links.filter(|link| link.holds == self.lineage).partition(|link| link.is_original);
        let marks = marked.len() + usize::from(is_marked);
        // One that is still listening may yet hear of an original. It votes for no one, and reports again before it does.
        let lacks_original = is_marked && originals.is_empty() && self.rejoin.phase != Phase::Listening;
        self.lineage.is_some() && marks > 0 && (marks + empty >= 2 || lacks_original)
    }

    /// Whether it falls to this copy to begin a lineage, when every store is empty.
    pub(super) fn is_founder(&self, context: &Context) -> bool {
        let mut lower = self.links.range(..context.config.this).filter_map(|(_, link)| link.standing());
        context.config.may_found && !lower.any(|standing| standing.may_found)
    }

    /// For an empty store, which hears of one that could fill it. It shuts out the programs that this one does, and forgets
    /// what they have said. No leader would ever clear their marks.
    pub(super) fn heed_format(&mut self, format: u32) -> Result<()> {
        if format > self.store().format() {
            self.store().raise_format(format)?;
            for (&copy, link) in self.links.iter_mut().filter(|(_, link)| link.format < format) {
                (link.holds, link.is_empty, link.report) = (None, false, None);
                self.rejoin.forget(copy);
            }
        }
        Ok(())
    }

    /// For an empty store.
    pub(super) fn take_lineage(&mut self, context: &mut Context, theirs: Option<Lineage>) -> Result<()> {
        (self.lineage, self.has_founded) = (theirs.or_else(|| Some(found(context))), theirs.is_none());
        let is_marked = |link: &Link| link.holds == self.lineage && !link.is_original;
        self.vouched_for = false;
        self.store().set_copied(self.links.values().any(is_marked))?;
        self.reload(context)
    }

    /// After each report.
    pub(super) fn review_lineage(&mut self, context: &mut Context) -> Result<()> {
        let is_borne_out = self.links.values().any(|link| link.holds == self.lineage);
        if self.rejoin.phase != Phase::Listening && self.awaits_filling() && !is_borne_out {
            context.note("the store that this copy was to be filled from has gone".into());
            self.store().cancel_install();
            (self.lineage, self.rejoin, self.receiving) = (None, Rejoin::new(false), Default::default());
            self.links.values_mut().for_each(|link| link.foreign = false);
            self.reload(context)?;
            self.follow_role(context);
        }
        Ok(())
    }

    /// After every step.
    pub(super) fn clear_mark_if_due(&mut self, context: &mut Context) -> Result<()> {
        let committed = self.node.raft.raft_log.committed;
        let mut has_news = false;
        if let Some(tickets) = self.tickets.as_mut().filter(|tickets| !tickets.has_booted) {
            tickets.has_booted = tickets.first_record.is_some_and(|index| index <= committed);
            (has_news, self.vouched_for) = (tickets.has_booted, self.vouched_for || tickets.has_booted);
        }
        if self.store().is_copied() && self.has_joined() && self.vouched_for {
            self.store().set_copied(false)?;
            has_news = true;
        }
        if has_news {
            self.report_to_all(context);
        }
        Ok(())
    }
}
