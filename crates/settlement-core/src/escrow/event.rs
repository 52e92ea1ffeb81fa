//! Everything that can happen to a try, but for the passing of time.

use core::ops::DerefMut;

use super::{Attempt, Bar, Fact, Failure, Findings, ObjectionTo, Part, Stage, Terms};
use crate::ledger::Record;

pub enum Event<'a, T: Terms> {
    /// What the part [owed](Attempt::owes) has left.
    Sent(usize),
    /// It could not, since the part's ledger takes nothing.
    Unsent(usize, Failure<T::Reason>),
    /// The ledger's answer, or the failure of its whole message. It is ignored unless one is awaited.
    Heard {
        part: usize,
        answer: Result<Option<ObjectionTo<T>>, Failure<T::Reason>>,
        /// It answers the [request](Effects::ask_for_vote) for a vote.
        is_vote: bool,
        /// The ledger is at another kernel.
        is_remote: bool,
    },
    /// The ledger has left the part's end for another message.
    Undone(usize),
    /// The host [no longer waits](Attempt::waives_votes) for a vote that it has asked for.
    VoteWaived(usize),
    /// The part's ledger is asked about a repeat under another of its names.
    RecalledElsewhere(usize),
    /// What the part owes has counted as sent for a pause, since its ledger failed at it or could not say.
    AskAgain(usize),

    /// A deal's condition was fulfilled at this moment.
    Fulfilled(u64),
    /// Its condition has failed, or its operator has ruled against it. The first end stands.
    Refund(T::Reason),
    /// It must give way, and may be repeated.
    Drop(T::Reason),
    /// By its operator.
    Cancel,
    /// A ledger has this as the reason of its refund.
    Explained(T::Reason),

    /// Its [proven outcome](Attempt::proven_outcome) has been listed.
    Listed,
    /// Another try of its ID has the outcome, so this one never will.
    Superseded,
    /// Its client has been given the [answer](Attempt::answer), or a firm try has taken its place.
    Answered { is_refusal: bool },

    /// The directory has the end that it [waited for](Attempt::awaits_release), or there is no directory.
    Released,
    /// It is [inside](Attempt::is_inside). A deal `has_mark` if the next number is free for it.
    NeedsWitness { has_mark: bool },
    /// A search for a witness of its [fact](Attempt::unwitnessed) has begun.
    Sought,
    /// That has ended: with a witness, or else since the escrow can have none.
    Found(Fact, Option<T::Witness>),

    /// The escrow was restored, so the try is *in doubt* until it is judged. Meanwhile its host sends nothing
    /// for it, and gives it no clock.
    Doubted { needs_witness: bool },
    /// It has been begun again from terms that another party kept, and is in doubt.
    Rebuilt,
    /// It has been given back as finished, but is yet to be judged.
    Reopened,
    /// What a ledger has of a try in doubt. It `is_whole` unless it may lack records itself.
    Reported { part: usize, record: Record, is_whole: bool, is_remote: bool },
    /// What a witness has of it.
    Testified(Fact, T::Witness),
    /// It had this end, and every ledger had confirmed that it repeats the owner's payment.
    Repeated(crate::End, T::Owner),
    /// All who may have a record of it have reported.
    Judged(Findings<'a>),
    /// It has been judged, and this part's ledger had told it that the owner paid its ID.
    FoundPaid(usize, T::Owner),
    /// It has been judged, and its ID leads to another try.
    Disowned,
    /// A restored ledger's book was written while its vote was [unread](super::Booking::Unread).
    VoteVoided,
    /// A ledger is gone for good. The log may show that it `had_confirmed` this try.
    Gone { part: usize, had_confirmed: bool },
}

/// What the host must do about an answer, beyond what the try then owes.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub struct Effects {
    /// The ledger is screening its share, and its vote takes a call of its own.
    pub ask_for_vote: bool,
    /// No revived hold is left to confirm, so a deal that still stands needs its condition again.
    pub go_on: bool,
    /// The link had no room for something that must be repeated.
    pub stall: bool,
    /// The ledger may lack what it was sent.
    pub resync: bool,
    /// A message that it shared has failed. It is to share no more, nor is a try that takes its place.
    pub go_alone: bool,
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    /// It is inlined, so a caller pays only for the event that it names.
    #[inline(always)]
    pub fn apply(&mut self, event: Event<'_, T>) -> Effects {
        self.checked(
            #[inline(always)]
            |attempt| attempt.dispatch(event),
        )
    }

    #[inline(always)]
    fn dispatch(&mut self, event: Event<'_, T>) -> Effects {
        match event {
            Event::Sent(part) => {
                let part = &mut self.parts[part];
                assert!(!part.is_sent && part.stage != Stage::Done, "a ledger is sent one thing at a time");
                part.is_sent = true;
            }
            Event::Unsent(part, failure) => self.fail(part, failure),
            Event::Heard { part, answer, is_vote, is_remote } => {
                return self.hear(part, answer, is_vote, is_remote);
            }
            Event::Undone(part) => [Stage::Held, Stage::Absent, Stage::Unknown]
                .into_iter()
                .for_each(|it| self.pass(part, it, it)),
            Event::VoteWaived(part) => self.pass(part, Stage::Asked, Stage::Held),
            Event::RecalledElsewhere(part) => self.pass(part, Stage::Recalled, Stage::Done),
            Event::AskAgain(part) => [Stage::Revived, Stage::Unmarked, Stage::Unknown]
                .into_iter()
                .for_each(|it| self.pass(part, it, it)),
            Event::Fulfilled(now) => self.fulfil(now),
            Event::Refund(reason) => self.refund(reason),
            Event::Drop(reason) => self.drop_for(reason),
            Event::Cancel => self.cancel(),
            Event::Explained(reason) => self.explain(reason),
            Event::Listed => self.list(),
            Event::Superseded => self.supersede(),
            Event::Answered { is_refusal } => self.head.is_refused = is_refusal,
            Event::Released => self.let_all_end(),
            Event::NeedsWitness { has_mark } => self.need_witness(has_mark),
            Event::Sought => self.begin_search(),
            Event::Found(fact, witness) => self.end_search(fact, witness),
            Event::Doubted { needs_witness } => self.doubt(needs_witness),
            Event::Rebuilt => self.rebuild(),
            Event::Reopened => self.parts.iter_mut().for_each(|part| part.stage = Stage::Unknown),
            Event::Reported { part, record, is_whole, is_remote } => {
                self.hear_report(part, record, is_whole, is_remote)
            }
            Event::Testified(fact, witness) => self.hear_testimony(fact, witness),
            Event::Repeated(end, owner) => {
                self.end_as(end);
                self.head.set_bar(Bar::Paid { owner, is_asked: true });
                self.parts
                    .iter_mut()
                    .filter(|it| it.stage == Stage::Recalled)
                    .for_each(|it| it.reach(Stage::Unknown));
            }
            Event::Judged(findings) => self.judge(findings),
            Event::FoundPaid(part, owner) => self.find_paid(part, owner),
            Event::Disowned => self.bar_refund(),
            Event::VoteVoided => self.end_as(crate::End::Dropped),
            Event::Gone { part, had_confirmed } => self.abandon(part, had_confirmed),
        }
        Effects::default()
    }

    fn pass(&mut self, part: usize, from: Stage, to: Stage) {
        if self.parts[part].stage == from {
            self.parts[part].reach(to);
        }
    }
}
