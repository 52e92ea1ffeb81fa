//! What a ledger's answer does to its part. A ledger may say anything at any stage.

use core::ops::DerefMut;

use super::{Abort, Attempt, Bar, Effects, Outcome, Part, Stage, State, Terms};
use crate::{End, Kind, Objection, Reason, Why};

/// The failure of the whole message that a part was in. It is never a verdict on the try.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Failure<R> {
    /// Backpressure refused it.
    pub is_busy: bool,
    /// The ledger has been lost, or takes nothing.
    pub is_lost: bool,
    pub may_have_run: bool,
    /// The message had other tries too.
    pub is_shared: bool,
    pub reason: R,
}

impl<R> Failure<R> {
    /// The ledger serves, and took the whole message back, as at a trap. Any one try in it may have caused that.
    fn may_be_anothers(&self) -> bool {
        self.is_shared && !(self.is_busy || self.is_lost || self.may_have_run)
    }
}

pub type ObjectionTo<T> = Objection<<T as Terms>::Reason, <T as Terms>::Owner>;

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    #[inline(always)]
    pub(super) fn hear(
        &mut self,
        part: usize,
        answer: Result<Option<ObjectionTo<T>>, Failure<T::Reason>>,
        is_vote: bool,
        is_remote: bool,
    ) -> Effects {
        let mut effects = Effects::default();
        let Part { stage: before, is_sent: true, .. } = self.parts[part] else { return effects };
        let was_reserve = matches!(before, Stage::Asked | Stage::Revived);
        match answer {
            Ok(None) => self.agree(part),
            Ok(Some(Objection::Screening)) if was_reserve && !is_vote => effects.ask_for_vote = true,
            Ok(Some(objection)) => {
                let is_repeat_beside =
                    matches!(objection, Objection::Paid(_)) && !is_remote && !self.has_when;
                self.object(part, objection);
                if is_repeat_beside && self.owner().is_some() {
                    self.head.witnessed.get_or_insert_default();
                }
            }
            Err(failure) if is_vote => self.lose_vote(part, failure),
            Err(failure) if failure.may_be_anothers() => {
                // A reserve is never sent again, so the try makes way for another, as if it had been put off.
                self.parts[part].reach(if before == Stage::Asked { Stage::Absent } else { before });
                return Effects { go_alone: true, ..effects };
            }
            Err(failure) => {
                effects.stall = failure.is_busy && before != Stage::Asked;
                self.fail(part, failure);
            }
        }
        let Part { stage, is_sent, .. } = self.parts[part];
        if stage == Stage::Done && is_remote {
            self.confirm();
        }
        let is_unanswered = stage == before && matches!(stage, Stage::Unmarked | Stage::Revived) && !is_sent;
        effects.resync = stage == Stage::Unknown || is_unanswered;
        effects.go_on = before == Stage::Revived && !self.any(Stage::Revived);
        effects
    }

    fn agree(&mut self, part: usize) {
        match self.parts[part].stage {
            stage @ (Stage::Asked | Stage::Revived) => {
                self.parts[part].reach(Stage::Held);
                self.note_agreement(part, stage == Stage::Asked);
            }
            Stage::Unmarked => self.parts[part].reach(Stage::Held),
            _ => self.parts[part].reach(Stage::Done),
        }
    }

    #[cold]
    fn object(&mut self, part: usize, objection: ObjectionTo<T>) {
        use Objection::{Declined, Deferred, Lost, Paid, Refused, Screening};
        use Stage::{Absent, Asked, Done, Held, Recalled, Revived, Unknown, Unmarked};

        let Part { stage, duties, .. } = self.parts[part];
        let next = match (stage, objection) {
            (Recalled, objection) => {
                let why = match objection {
                    Refused(reason) => Why::RepeatRefused(reason),
                    _ => Why::RepeatUnanswered,
                };
                self.doubt_repeat(why);
                Done
            }
            (Asked | Revived, Declined(reason)) => {
                // A revoked mandate stores nothing.
                let lacks_refund = reason.kind() == Kind::NotAllowed && duties.keeps_refund;
                // A refund would then use up the payers' keys, and yet could not be called one.
                if lacks_refund && stage == Asked && self.end().is_none() {
                    self.drop_for(reason.clone());
                }
                let (is_repeat, pays) = (reason.kind() == Kind::RefundedBefore, self.terms.pays(part));
                // A restored escrow takes the reason from a payer's ledger, so that must have the try's, and not its own.
                // So must a keeper, unless it is the only payer, since the others may be lost with the escrow.
                let keeps_for_others = duties.keeps_refund
                    && !self.has_when
                    && (0..self.parts.len()).any(|it| it != part && self.terms.pays(it));
                let lacks_reason = !(pays && is_repeat)
                    && match self.end() {
                        None => keeps_for_others,
                        Some(_) => (pays || keeps_for_others) && self.is_unbarred_refund(),
                    };
                if is_repeat && pays {
                    self.explain(reason.clone());
                }
                self.refund(reason);
                match (lacks_refund, lacks_reason) {
                    (false, false) => Done,
                    // It has the keys, so it needs no share. A deal that seemed to be held could be revived.
                    (false, true) if !self.has_when => Held,
                    _ => Absent,
                }
            }
            // It is closed, and is asked again.
            (Unmarked, Lost) => Unmarked,
            (Revived, Refused(reason)) if reason.kind() == Kind::Unavailable => Revived,
            (Unmarked | Revived, Refused(reason)) => {
                self.refuse(part, reason);
                Held
            }
            (Asked, Deferred) if !self.is_firm => Absent,
            _ if self.end() == Some(End::Committed) => Unknown,
            (_, Declined(_) | Lost | Screening) => Unknown,
            (_, Refused(reason)) => {
                self.refuse(part, reason);
                Done
            }
            (_, Deferred) => {
                self.refuse(part, Why::PutOff.into());
                Done
            }
            (_, Paid(owner)) => {
                self.hear_paid(part, owner);
                Done
            }
        };
        self.parts[part].reach(next);
    }

    /// If the ID's refund is an earlier try's, perhaps on other terms, then whatever else has ended this one is not its
    /// reason. Otherwise the first reason stands, unless it is lost.
    pub(super) fn explain(&mut self, reason: T::Reason) {
        if let State::Aborting(abort @ Abort { is_refund: true, outcome: Outcome::Pending, .. }) =
            &mut self.head.state
            && (reason.kind() == Kind::RefundedBefore || abort.reason.kind() == Kind::Unknown)
        {
            abort.reason = reason;
        }
    }

    /// Only a payer's ledger owns the ID.
    fn hear_paid(&mut self, part: usize, owner: T::Owner) {
        if self.is_refused || !self.terms.pays(part) || !T::is_sound(&owner) {
            return self.refuse(part, Why::SaidPaid.into());
        }
        self.drop_for(Why::Paid.into());
        self.head.set_bar(Bar::Paid { owner, is_asked: false });
    }

    /// Its ledger holds it, whatever became of the call that asked for the vote.
    #[cold]
    fn lose_vote(&mut self, part: usize, failure: Failure<T::Reason>) {
        if failure.is_busy {
            self.parts[part].reach(Stage::Held);
            self.drop_for(failure.reason);
        } else {
            self.parts[part].reach(Stage::Unknown);
            self.refuse(part, failure.reason);
        }
    }

    /// A reserve is never sent again.
    #[cold]
    pub(super) fn fail(&mut self, part: usize, failure: Failure<T::Reason>) {
        let Failure { is_busy, is_lost, may_have_run, reason, .. } = failure;
        let next = match self.parts[part].stage {
            Stage::Asked => {
                // These two also bar a refund that has been decided, which would need room at the payer's ledger.
                if is_lost || is_busy && self.terms.pays(part) {
                    self.refuse(part, reason);
                } else {
                    self.drop_for(reason);
                }
                if may_have_run { Stage::Unknown } else { Stage::Absent }
            }
            stage @ (Stage::Unmarked | Stage::Revived) => stage,
            stage if is_busy => stage,
            Stage::Recalled => {
                self.doubt_repeat(Why::RepeatFailed(reason));
                Stage::Done
            }
            Stage::Absent if !may_have_run => {
                self.refuse(part, reason);
                Stage::Done
            }
            _ => Stage::Unknown,
        };
        self.parts[part].reach(next);
    }

    /// The refusal of a ledger that need not keep a refund takes nothing from that.
    fn refuse(&mut self, part: usize, reason: T::Reason) {
        self.drop_for(reason.clone());
        let matters = self.end() == Some(End::Dropped) || self.keeps_refund(part);
        if matters && self.bar().is_none() {
            self.head.set_bar(Bar::Refused(reason));
        }
    }

    /// One ledger's word that the legs differ counts for more than another's that it cannot tell yet.
    pub(super) fn doubt_repeat(&mut self, why: Why<T::Reason>) {
        let legs_differ = matches!(self.bar(), Some(Bar::Refused(reason)) if reason.kind() == Kind::IdUsed);
        if !legs_differ {
            self.head.set_bar(Bar::Refused(why.into()));
        }
    }

    /// Whether it can no longer commit, and so waits for no hook, which may itself be waiting for a leg that
    /// was put off. A part `is_screening` while its vote is being asked for.
    pub fn waives_votes(&self, is_screening: impl Fn(usize) -> bool) -> bool {
        let has_answered = |part: usize| self.parts[part].has_voted() || is_screening(part);
        self.end().is_some() || self.any(Stage::Absent) && (0..self.parts.len()).all(has_answered)
    }
}

impl Part {
    pub(super) fn has_voted(&self) -> bool {
        matches!(self.stage, Stage::Held | Stage::Absent)
    }
}
