//! A try at one of its ledgers, which holds its share, and later ends it on the escrow's word.
//!
//! Every check is made at the reserve, so an end cannot fail. An end is final, and its record is kept, since
//! the escrow may have to be rebuilt from it.
//!
//! A *key* is a paying account and an ID. A hold takes its keys, and no other try can then have them. A commit
//! keeps them, and so does a refund. Only a try that is dropped gives them back.
//!
//! Each event is a function from the try's [`Record`] to a [`Step`], whose effect the host carries out before
//! the next item of its batch.

use crate::{End, Kind, Objection, Reason, Why};

/// What a ledger has of a try.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Default)]
pub enum Record {
    #[default]
    Nothing,
    /// It holds the share, but has yet to vote. This differs from `Held` only in a report, so a host need not
    /// find out otherwise.
    Screening,
    Held,
    /// It has refunded the try by itself, so it has no proof of an end for its escrow.
    Declined,
    Ended(End),
}

/// A change to a try's record, its money and its keys.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Effect {
    /// Keeps the money that has been set aside, and takes the keys.
    Hold { is_screened: bool },
    /// Its hold counts as a vote from now on.
    Agree,
    /// Commits or frees the hold.
    End(End),
    /// Frees the hold, and uses up its keys, on the ledger's own word.
    DeclineHold,
    /// The same for a try that holds nothing.
    Decline,
    /// The same on its escrow's word.
    Refund,
    /// Holds the share with no check, since it was checked when it was first held, and gives it any end.
    PutBack(Option<End>),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Step<R, O> {
    pub effect: Option<Effect>,
    pub answer: Result<(), Objection<R, O>>,
}

/// The rest of the ledger, as one share meets it. The rules ask only what they need, so each answer may cost a
/// read.
pub trait Books {
    type Reason: Reason;
    /// Names the try through which an ID was paid.
    type Owner;

    /// It is not, from a restore until it has its escrows' books.
    fn is_open(&self) -> bool;
    /// Whether the share may have its keys: see [`weigh_keys`]. A closed ledger refuses.
    fn check_keys(&mut self) -> Verdict<Self>;
    /// Whether its escrow's mandate is in force.
    fn check_mandate(&self) -> Result<(), Self::Reason>;
    /// Whether the ledger has each paying account.
    fn check_payers(&self) -> Result<(), Self::Reason>;
    /// Sets all its money aside, or none. If that succeeds, the effect is always [`Effect::Hold`].
    fn set_aside(&mut self) -> Verdict<Self>;
    /// Whether a hook must agree to it.
    fn is_screened(&self) -> bool;
    /// Whether it would fit, but for the holds of tries that may wait.
    fn is_behind_offers(&self) -> bool;
}

pub type Verdict<B> = Result<(), Objection<<B as Books>::Reason, <B as Books>::Owner>>;
pub type StepOf<B> = Step<<B as Books>::Reason, <B as Books>::Owner>;

/// An entry of the book that an escrow gives a restored ledger.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Entry {
    /// The end of a try that the ledger holds.
    End(End),
    /// A whole try. It is `in_gap` if it is later than the ledger's last, and `is_pruned` if it is no later
    /// than one that the ledger has pruned.
    Try { end: Option<End>, in_gap: bool, is_pruned: bool },
}

impl<R, O> Step<R, O> {
    const AGREED: Self = Self { effect: None, answer: Ok(()) };

    fn objecting(objection: Objection<R, O>) -> Self {
        Self { effect: None, answer: Err(objection) }
    }

    fn doing(effect: Effect) -> Self {
        Self { effect: Some(effect), answer: Ok(()) }
    }
}

/// The verdict on a share, from those on its keys in order. It is declined only if none of them has paid, or
/// may have.
#[inline(always)]
pub fn weigh_keys<R, O>(
    keys: impl IntoIterator<Item = Result<(), Objection<R, O>>>,
) -> Result<(), Objection<R, O>> {
    let mut verdict = Ok(());
    for key in keys {
        match key {
            Ok(()) => {}
            Err(Objection::Declined(_)) => verdict = key,
            Err(_) => return key,
        }
    }
    verdict
}

/// A reserve of a try that the ledger does not hold. One that `may_wait` keeps its ID if it is short of funds.
///
/// An escrow never sends a reserve twice, nor after an end, so the host need not look for an ended record.
#[inline(always)]
pub fn reserve<B: Books>(may_wait: bool, books: &mut B) -> StepOf<B> {
    match books.check_keys().and_then(|()| books.set_aside()) {
        Ok(()) => {
            let is_screened = books.is_screened();
            let answer = if is_screened { Err(Objection::Screening) } else { Ok(()) };
            Step { effect: Some(Effect::Hold { is_screened }), answer }
        }
        Err(Objection::Declined(reason)) => decline(reason, may_wait, books),
        Err(objection) => Step::objecting(objection),
    }
}

#[cold]
fn decline<B: Books>(reason: B::Reason, may_wait: bool, books: &B) -> StepOf<B> {
    // Only the ledger that has an account owns its IDs, and can say that one was not paid.
    if let Err(reason) = books.check_payers() {
        return Step::objecting(Objection::Refused(reason));
    }
    match reason.kind() {
        Kind::InsufficientFunds | Kind::OverLimit if may_wait => Step::objecting(Objection::Refused(reason)),
        Kind::InsufficientFunds | Kind::OverAccountLimit if books.is_behind_offers() => {
            Step::objecting(Objection::Refused(Why::BehindOffers(reason).into()))
        }
        _ => {
            // A revoked mandate stores nothing, and has come this far only if it debits nothing.
            let effect = books.check_mandate().is_ok().then_some(Effect::Decline);
            Step { effect, answer: Err(Objection::Declined(reason)) }
        }
    }
}

/// How a hold stands, which may have been put back after a restore.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Standing {
    Sound,
    /// The ledger is closed, so another escrow's book may yet show that it is not sound.
    Unsure,
    /// Another try has one of its keys.
    KeyTaken,
    /// Its key has been refunded, or its money spent, in a history that was lost.
    Freed,
}

/// A reserve of a try that the ledger holds. For a deal, that asks whether the hold stands.
#[cold]
pub fn confirm<R: Reason, O>(is_deal: bool, standing: impl FnOnce() -> Standing) -> Step<R, O> {
    let refused = |why: Why<R>| Step::objecting(Objection::Refused(why.into()));
    match is_deal.then(standing) {
        None => refused(Why::AlreadyHeld),
        Some(Standing::Sound) => Step::doing(Effect::Agree),
        Some(Standing::Unsure) => refused(Why::Closed),
        Some(Standing::KeyTaken) => refused(Why::KeyTaken),
        Some(Standing::Freed) => screened(Err(Why::HoldLost.into())),
    }
}

/// The hook's answer, for a hold on which the ledger has yet to vote.
pub fn screened<R, O>(verdict: Result<(), R>) -> Step<R, O> {
    let effect = if verdict.is_ok() { Effect::Agree } else { Effect::DeclineHold };
    Step { effect: Some(effect), answer: verdict.map_err(Objection::Declined) }
}

/// The escrow's end, which may be a repeat. `share` is how a refund's own share meets the books, if it came
/// with one. The try `is_pruned` if it is no later than one that the ledger has pruned.
#[inline(always)]
pub fn end<B: Books>(record: Record, end: End, share: Option<&mut B>, is_pruned: bool) -> StepOf<B> {
    match (record, end, share) {
        (Record::Held | Record::Screening, ..) => Step::doing(Effect::End(end)),
        (Record::Nothing, End::Refunded, Some(books)) => refund_unheld(books),
        (Record::Nothing, End::Committed, _) if is_pruned => Step::AGREED,
        (Record::Ended(End::Committed), End::Committed, _) => Step::AGREED,
        (Record::Ended(End::Committed), ..)
        | (_, End::Committed, _)
        | (Record::Ended(End::Dropped), End::Refunded, _) => Step::objecting(Objection::Lost),
        (Record::Nothing | Record::Declined | Record::Ended(_), ..) => Step::AGREED,
    }
}

/// It says that the ID is unpaid, so it is checked as a reserve would be.
#[cold]
fn refund_unheld<B: Books>(books: &mut B) -> StepOf<B> {
    // It may have confirmed this before its restore, so the escrow is to ask again.
    if !books.is_open() {
        return Step::objecting(Objection::Lost);
    }
    let owns_keys = match books.check_keys() {
        Ok(()) | Err(Objection::Declined(_)) => books.check_payers().and_then(|()| books.check_mandate()),
        Err(objection) => return Step::objecting(objection),
    };
    match owns_keys {
        Ok(()) => Step::doing(Effect::Refund),
        Err(reason) => Step::objecting(Objection::Refused(reason)),
    }
}

impl Record {
    pub fn is_held(self) -> bool {
        matches!(self, Self::Held | Self::Screening)
    }

    /// The record that an effect leaves. It panics at one that would change an end, or end what is not held.
    pub fn after(self, effect: Effect) -> Self {
        match (self, effect) {
            (Self::Nothing, Effect::Hold { is_screened: true }) => Self::Screening,
            (Self::Nothing, Effect::Hold { .. } | Effect::PutBack(None)) => Self::Held,
            (Self::Nothing, Effect::Decline) => Self::Declined,
            (Self::Nothing, Effect::Refund) => Self::Ended(End::Refunded),
            (Self::Nothing, Effect::PutBack(Some(end))) => Self::Ended(end),
            (Self::Held | Self::Screening, Effect::Agree) => Self::Held,
            (Self::Held | Self::Screening, Effect::End(end)) => Self::Ended(end),
            (Self::Held | Self::Screening, Effect::DeclineHold) => Self::Declined,
            _ => panic!("a try is held once, and ends once"),
        }
    }

    /// What an entry of a book does. A book only adds, so each may be repeated.
    pub fn take_entry(self, entry: Entry) -> Option<Effect> {
        let end = match entry {
            Entry::End(end) => return self.is_held().then_some(Effect::End(end)),
            Entry::Try { end, in_gap: true, .. } => end,
            // A refund that had no hold may have come after later tries.
            Entry::Try { end: end @ Some(End::Refunded), is_pruned: false, .. } => end,
            Entry::Try { .. } => return None,
        };
        match self {
            Self::Nothing => Some(Effect::PutBack(end)),
            Self::Held | Self::Screening => end.map(Effect::End),
            Self::Declined | Self::Ended(_) => None,
        }
    }

    /// What a restored escrow is told. A hold whose key another try has taken counts as no vote.
    pub fn reported(self, has_lost_key: impl FnOnce() -> bool) -> Self {
        if self == Self::Held && has_lost_key() { Self::Screening } else { self }
    }
}
