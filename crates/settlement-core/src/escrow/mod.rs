//! A try at its escrow.
//!
//! A try *ends* once. It commits if every ledger holds its share in time. It is refunded if one declines or
//! the time is up, and dropped if one fails or cannot say whether the ID was paid, or the clock whether the time
//! is up.
//!
//! Its *outcome* is only what ledgers have confirmed, since any ID may have been paid through another escrow,
//! and this one may yet lose its disk. A try that comes to no outcome is forgotten, and its client gets an
//! error. Neither an end nor an outcome ever changes.
//!
//! For each try that a crank touches, the host
//! 1. [applies](Attempt::apply) what has happened,
//! 2. has the try [advance](Attempt::advance),
//! 3. sends what it [owes](Attempt::owes), lists its [outcome](Attempt::proven_outcome), gives its client's
//!    [answer](Attempt::answer), and stores its [`Head`] and its [`Part`]s.
//!
//! What is owed follows from the state alone, so it outlasts a crash, and may wait for any batch.

mod answers;
mod beside;
mod decide;
mod effects;
mod event;
mod restore;
mod state;
mod witness;

use core::ops::{Deref, DerefMut};

pub use answers::{Failure, ObjectionTo};
pub use beside::{Duties, Site};
pub use decide::Clock;
pub use effects::{Answer, Owed};
pub use event::{Effects, Event};
pub use restore::{Booking, Findings};
pub use state::{Abort, Bar, Head, Outcome, Part, Stage, State};
pub use witness::{Fact, Witnessed};

use crate::{End, Reason};

/// What never changes of a try. Each ledger's legs are a *part*, known by its place.
///
/// A try that commits asks nothing of its terms once it has begun, so a host may unpack them lazily.
pub trait Terms {
    type Reason: Reason;
    /// Names the try through which an ID was paid.
    type Owner;
    /// Names a witness.
    type Witness;

    fn pays(&self, part: usize) -> bool;
    fn timeout_ms(&self) -> u64;
    /// By the wall clock.
    fn submitted_ms(&self) -> u64;
    /// By the wall clock. It is asked of every try that is decided, so it must not unpack the terms.
    fn deadline_ms(&self) -> Option<u64> {
        None
    }
    /// It is asked only of a try that was [begun](Attempt::begin), and not read back.
    fn site(&self, part: usize) -> Site;
    /// Whether an owner that a ledger has named may be stored and passed on.
    fn is_sound(owner: &Self::Owner) -> bool;
}

/// A try that is in hand. `P` holds its parts: a list of its own, or a slice of its batch's.
///
/// Its [`Head`] can be read through it, but only events change that.
#[derive(Clone)]
pub struct Attempt<T: Terms, P> {
    pub terms: T,
    head: Head<T::Reason, T::Owner, T::Witness>,
    parts: P,
    /// A ledger at another kernel has just confirmed its end. It is not stored, since the outcome is.
    is_confirmed: bool,
}

/// The head of a try with these terms.
pub type HeadOf<T> = Head<<T as Terms>::Reason, <T as Terms>::Owner, <T as Terms>::Witness>;

impl<T: Terms, P> Deref for Attempt<T, P> {
    type Target = HeadOf<T>;

    fn deref(&self) -> &Self::Target {
        &self.head
    }
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    /// A new try. `parts` has a place for each ledger, which this fills.
    pub fn begin(terms: T, head: HeadOf<T>, parts: P) -> Self {
        assert!(!parts.is_empty() && head.end().is_none(), "a try begins undecided, with a ledger");
        let mut attempt = Self::resume(terms, head, parts);
        attempt.head.is_firm |= attempt.parts.len() == 1;
        attempt.assign_duties();
        attempt
    }

    /// A try that has been stored.
    pub fn resume(terms: T, head: HeadOf<T>, parts: P) -> Self {
        Self { terms, head, parts, is_confirmed: false }
    }

    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// What its host stores.
    pub fn into_stored(self) -> (T, HeadOf<T>, P) {
        (self.terms, self.head, self.parts)
    }

    pub fn all(&self, stage: Stage) -> bool {
        self.parts.iter().all(|part| part.stage == stage)
    }

    pub fn any(&self, stage: Stage) -> bool {
        self.parts.iter().any(|part| part.stage == stage)
    }

    /// Every change passes through here. It takes the same time however many parts there are.
    #[inline(always)]
    fn checked<R>(&mut self, change: impl FnOnce(&mut Self) -> R) -> R {
        let (end, outcome) = (self.end(), self.outcome());
        let result = change(self);
        assert!(end.is_none() || self.end() == end, "a try ends once");
        if self.outcome() != outcome {
            assert!(outcome == Outcome::Pending, "an outcome never changes");
            let is_refund = self.end() == Some(End::Refunded);
            assert!(self.outcome() == Outcome::Committed || is_refund, "only a refund is called refunded");
        }
        result
    }

    fn check_parts(&self) {
        let fits = |part: &Part| match (&self.state, part.stage) {
            (State::Preparing, Stage::Done | Stage::Recalled) => false,
            (State::Committing { .. }, Stage::Recalled) => false,
            (_, stage) => stage != Stage::Done || !part.is_sent,
        };
        assert!(self.parts.iter().all(fits), "a ledger's stage does not fit its try's state");
    }
}
