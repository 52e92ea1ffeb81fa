//! After a loss. A restored escrow judges each open try by its ledgers' reports, and gives a restored ledger
//! its *book*. A ledger can forge neither terms nor an end, so it can only withhold.

use core::ops::DerefMut;

use super::{Attempt, Bar, Fact, Outcome, Part, Stage, State, Terms, Witnessed};
use crate::{End, Why, ledger::Record};

/// What is known of a try in doubt, beyond its ledgers' records of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Findings<'a> {
    /// For each part, whether its ledger is at another kernel.
    pub is_remote: &'a [bool],
    /// The part whose ledger has reported a deal's mark.
    pub marked: Option<usize>,
    /// A deal's end, if the directory had that.
    pub logged_end: Option<End>,
    /// The directory had that the deal was funded, since it has no number for a mark.
    pub is_logged_funded: bool,
    /// Its client may have been told of a commit that no ledger has.
    pub may_be_said: bool,
}

/// What a restored ledger's book has of its part.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Booking {
    Nothing,
    /// It is known to have held the try or used up its keys, and is not to free them.
    Try {
        with_mark: bool,
    },
    /// A refund that it may have confirmed in a history that both have lost. It only uses up free keys.
    Keys,
    /// Its vote may have come before it was lost, and be read only later. So the try must not commit.
    Unread,
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    pub(super) fn doubt(&mut self, needs_witness: bool) {
        for part in self.parts.iter_mut() {
            let is_over = matches!(part.stage, Stage::Done | Stage::Recalled);
            part.reach(if is_over { part.stage } else { Stage::Unknown });
        }
        if needs_witness || self.witnessed.is_some() {
            self.head.witnessed.get_or_insert_default().is_sought = false;
        }
    }

    pub(super) fn rebuild(&mut self) {
        for part in self.parts.iter_mut() {
            (part.stage, part.duties.keeps_mark) = (Stage::Unknown, false);
        }
        self.head.due = None;
        self.head.witnessed = self.is_inside().then(Witnessed::default);
    }

    /// Takes an end that it had, or must have, from a history that is lost.
    pub(super) fn end_as(&mut self, end: End) {
        match (end, &self.state) {
            (End::Committed, State::Preparing) => self.head.state = State::Committing { is_proven: false },
            (End::Committed, _) => {}
            (End::Refunded, _) => self.refund(Why::Forgotten.into()),
            (End::Dropped, _) => self.drop_for(Why::Restored.into()),
        }
    }

    /// A payer that is not whole may have given the money or the key to another try since it made the hold.
    pub(super) fn hear_report(&mut self, part: usize, record: Record, is_whole: bool, is_remote: bool) {
        let stage = match record {
            _ if self.parts[part].stage == Stage::Recalled => Stage::Recalled,
            Record::Held if is_whole || !self.terms.pays(part) => Stage::Held,
            Record::Held if self.has_when => Stage::Revived,
            Record::Ended(end) if self.end().is_none_or(|own| own == end) => {
                self.end_as(end);
                Stage::Done
            }
            Record::Declined => Stage::Absent,
            Record::Held | Record::Screening | Record::Ended(_) | Record::Nothing => Stage::Unknown,
        };
        self.parts[part].reach(stage);
        self.is_confirmed = is_remote && stage == Stage::Done;
    }

    pub(super) fn hear_testimony(&mut self, fact: Fact, witness: T::Witness) {
        if let Some(end) = fact {
            self.end_as(end);
        }
        self.note_witness(fact, witness);
    }

    /// An end stands. With none, only a try whose client may have been answered goes on, and only if every
    /// ledger had agreed to it.
    pub(super) fn judge(&mut self, findings: Findings<'_>) {
        assert!(findings.is_remote.len() == self.parts.len(), "each part has a site");
        if self.has_when {
            self.take_deal_findings(findings);
        }
        let is_logged = self.has_when && findings.is_logged_funded;
        let had_agreed = is_logged || self.has_mark() && !self.may_disagree();
        for (part, &is_remote) in findings.is_remote.iter().enumerate() {
            match (self.parts[part].stage, is_remote) {
                (Stage::Done, true) => self.confirm(),
                (Stage::Unknown, false) if had_agreed => self.parts[part].stage = Stage::Revived,
                _ => {}
            }
        }
        let is_held = self.all(Stage::Held);
        let may_hold = |part: &Part| matches!(part.stage, Stage::Held | Stage::Revived);
        let may_be_funded = self.due.is_none() && self.parts.iter().all(may_hold);
        match () {
            () if self.any(Stage::Absent) => self.end_as(End::Refunded),
            () if self.has_when && (is_held || may_be_funded) => {}
            () if is_held && findings.may_be_said => self.end_as(End::Committed),
            () => self.end_as(End::Dropped),
        }
        if self.end().is_some() {
            let unsure =
                self.parts.iter_mut().filter(|it| matches!(it.stage, Stage::Absent | Stage::Revived));
            unsure.for_each(|part| part.stage = Stage::Unknown);
            self.await_ends();
        }
    }

    /// Its client may have been told that it repeats that payment. So once every ledger has its end, all are asked again.
    pub(super) fn find_paid(&mut self, part: usize, owner: T::Owner) {
        let is_unexplained =
            self.reason().is_some() && self.bar().is_none() && self.outcome() == Outcome::Pending;
        if is_unexplained && !self.has_when && self.terms.pays(part) && T::is_sound(&owner) {
            self.head.set_bar(Bar::Paid { owner, is_asked: false });
            self.head.is_refused = false;
            self.parts[part].reach(Stage::Done);
            self.await_ends();
        }
    }

    /// A repeat's ledgers are asked about it only once each has its end, and are not given up before that.
    fn await_ends(&mut self) {
        if matches!(self.bar(), Some(Bar::Paid { is_asked: false, .. })) && !self.has_when {
            self.parts
                .iter_mut()
                .filter(|it| it.stage == Stage::Unknown)
                .for_each(|it| it.reach(Stage::Held));
        }
    }

    fn take_deal_findings(&mut self, findings: Findings<'_>) {
        // A mark shows that the ledgers beside the escrow had agreed, whatever they have now.
        if let Some(keeper) = findings.marked {
            self.parts[keeper].duties.keeps_mark = true;
            self.parts.iter_mut().for_each(|part| part.duties.may_disagree = false);
        }
        if let Some(end) = findings.logged_end {
            self.end_as(end);
            self.let_all_end();
        }
        if let Some(witnessed) = &mut self.head.witnessed {
            witnessed.may_be_marked |= findings.is_logged_funded;
        }
    }

    /// What the ledger had yet to vote on or to free is dropped, and its commits stay unfinished.
    pub(super) fn abandon(&mut self, part: usize, had_confirmed: bool) {
        self.end_as(End::Dropped);
        self.let_all_end();
        if self.parts[part].stage != Stage::Done {
            let is_owed = self.end() == Some(End::Committed) && !had_confirmed;
            self.parts[part].reach(if is_owed { Stage::Unknown } else { Stage::Done });
            if self.keeps_refund(part) {
                self.bar_refund();
            }
        }
        // It can no longer say what another escrow had paid.
        if self.outcome() == Outcome::Pending && self.owner().is_some() {
            self.head.set_bar(Bar::Refused(Why::Restored.into()));
        }
    }

    /// It will never be called refunded, unless it has been.
    pub(super) fn bar_refund(&mut self) {
        if self.is_unbarred_refund() && self.outcome() == Outcome::Pending {
            self.head.set_bar(Bar::Refused(Why::Restored.into()));
        }
    }

    pub fn booking(&self, part: usize) -> Booking {
        let Part { stage, is_sent, duties } = self.parts[part];
        let holds = matches!(stage, Stage::Held | Stage::Unmarked | Stage::Revived);
        match self.end() {
            None if holds => Booking::Try { with_mark: duties.keeps_mark && !self.may_disagree() },
            None if is_sent => Booking::Unread,
            Some(End::Committed) => Booking::Try { with_mark: false },
            Some(End::Refunded) if holds => Booking::Try { with_mark: false },
            _ if !self.is_unbarred_refund() => Booking::Nothing,
            _ if stage == Stage::Done => Booking::Try { with_mark: false },
            _ => Booking::Keys,
        }
    }
}
