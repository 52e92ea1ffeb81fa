//! What a try owes its ledgers, and what may be said of it.

use core::ops::DerefMut;

use super::{Attempt, Bar, Outcome, Part, Stage, State, Terms};
use crate::{End, Why};

/// What a part's ledger must be sent next.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Owed {
    /// To a revived part, it asks whether the hold stands.
    Reserve { is_firm: bool },
    /// That every ledger has agreed to the deal.
    Mark,
    /// A refund goes `with_share` if the ledger may have no hold, and must use up the keys.
    End { end: End, with_share: bool },
    /// Whether the [owner](super::Head::owner) had these legs.
    Recall,
}

/// What a client is told.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Answer {
    /// Its outcome, or that it is pending because a ledger is lost.
    Status,
    /// An error: this try moved nothing.
    Refusal,
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    pub fn owes(&self, part: usize) -> Option<Owed> {
        let Part { stage, is_sent, .. } = self.parts[part];
        match (stage, self.end()) {
            _ if is_sent => None,
            (Stage::Done, _) => None,
            (Stage::Recalled, _) => self.owner().map(|_| Owed::Recall),
            (Stage::Asked, None) => Some(Owed::Reserve { is_firm: self.is_firm }),
            (Stage::Revived, None | Some(End::Refunded)) => Some(Owed::Reserve { is_firm: true }),
            (Stage::Unmarked, None) => Some(Owed::Mark),
            (_, None) => None,
            _ if self.waits_to_end(part) => None,
            (_, Some(end)) => {
                // One that cannot be called refunded is in no book, so a restore would free any key that it took.
                let with_share = self.is_unbarred_refund() && stage != Stage::Held && self.keeps_refund(part);
                Some(Owed::End { end, with_share })
            }
        }
    }

    pub fn owes_anything(&self) -> bool {
        (0..self.parts.len()).any(|part| self.owes(part).is_some())
    }

    /// Whether no payer's ledger but this part's can still change the reason of its refund.
    pub fn is_reason_final(&self, but_for: Option<usize>) -> bool {
        let has_answered = |part: usize| matches!(self.parts[part].stage, Stage::Held | Stage::Done);
        self.outcome() == Outcome::Refunded
            || (0..self.parts.len()).all(|it| Some(it) == but_for || has_answered(it) || !self.terms.pays(it))
    }

    /// Every ledger has applied its end, and nothing more will happen to it.
    pub fn is_finished(&self) -> bool {
        self.all(Stage::Done) && self.unwitnessed().is_none()
    }

    /// It waits only for its condition, and another kernel knows so.
    pub fn is_funded(&self) -> bool {
        self.end().is_none() && self.due.is_none() && self.all(Stage::Held) && self.unwitnessed().is_none()
    }

    /// Whether it waits for no ledger but those that are lost.
    pub(super) fn is_over(&self) -> bool {
        let is_over = |part: usize| {
            matches!(self.parts[part].stage, Stage::Done | Stage::Unknown) || self.waits_to_end(part)
        };
        self.unwitnessed().is_none() && (0..self.parts.len()).all(is_over)
    }

    /// Whether it is deferred, and its keys are free for a firm try. A payee's link brings the drop before
    /// that one's reserve.
    pub fn makes_way(&self) -> bool {
        self.is_deferred() && self.are_payers_free()
    }

    fn are_payers_free(&self) -> bool {
        (0..self.parts.len()).all(|part| self.parts[part].stage == Stage::Done || !self.terms.pays(part))
    }

    /// Whether it may wait, and was dropped with no ledger's objection. An absent payee must not keep its ID.
    fn has_lapsed(&self) -> bool {
        self.may_wait && !self.has_when && self.end() == Some(End::Dropped) && self.bar().is_none()
    }

    /// Whether its client may be answered at any one ledger's confirmation.
    pub fn needs_one_answer(&self) -> bool {
        self.is_early && matches!(self.state, State::Committing { is_proven: false }) || self.has_lapsed()
    }

    /// The outcome that it has yet to be given, if that is proven. It must be listed in this crank.
    pub fn proven_outcome(&self) -> Option<Outcome> {
        let outcome = match &self.state {
            State::Preparing => return None,
            _ if self.outcome() != Outcome::Pending || self.unwitnessed().is_some() => return None,
            State::Committing { .. } if self.is_confirmed || self.is_witnessed() || self.is_finished() => {
                Outcome::Committed
            }
            _ if self.is_unbarred_refund() && self.has_kept_refund() => Outcome::Refunded,
            // A deal's client must not take another's payment for its own condition's.
            _ if self.owner().is_some() && self.is_finished() && !self.has_when => Outcome::Committed,
            _ => return None,
        };
        Some(outcome)
    }

    pub(super) fn list(&mut self) {
        let outcome = self.proven_outcome().expect("only a proven outcome is listed");
        match &mut self.head.state {
            State::Aborting(abort) => abort.outcome = outcome,
            state => *state = State::Committing { is_proven: true },
        }
    }

    pub(super) fn supersede(&mut self) {
        assert!(self.end() != Some(End::Committed), "a commit is always listed");
        self.head.set_bar(Bar::Refused(Why::Restored.into()));
    }

    /// What its client is told, once no more is to be waited for. One that `is_waiting` is left for the firm
    /// try to answer.
    pub fn answer(&self, is_waiting: bool) -> Option<Answer> {
        let has_outcome = self.outcome() != Outcome::Pending;
        let is_free = self.has_lapsed() && self.are_payers_free();
        let is_due = self.end().is_some() && self.is_over() || has_outcome && self.is_early || is_free;
        // Only the log gives a repeat back so, and that one has been called committed.
        let is_logged =
            matches!(self.bar(), Some(Bar::Paid { is_asked: true, .. })) && self.any(Stage::Unknown);
        if !is_due || is_logged || is_waiting && self.makes_way() {
            return None;
        }
        let may_yet_have_one = self.end() != Some(End::Dropped) && self.bar().is_none();
        Some(if has_outcome || may_yet_have_one { Answer::Status } else { Answer::Refusal })
    }
}
