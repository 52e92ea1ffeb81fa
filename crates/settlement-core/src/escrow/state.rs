//! What a host stores of a try: a [`Head`], and a byte for each [`Part`].

use serde::{Deserialize, Serialize};

use super::{Duties, Witnessed};
use crate::End;

/// Moments are milliseconds of the escrow's steady clock.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Head<R, O, W> {
    pub state: State<R, O>,
    pub begun: u64,
    /// The last moment at which it may commit. It has none while it waits for its condition.
    pub due: Option<u64>,
    /// It is a *deal*: it commits only once a condition is fulfilled.
    pub has_when: bool,
    /// Its client is answered as soon as it has an outcome.
    pub is_early: bool,
    /// Its ledgers have just agreed to the same legs, or it has only one.
    pub is_firm: bool,
    /// It is a file's, so no client decides whether it is repeated.
    pub is_item: bool,
    /// Its client would rather repeat it than have its ID refunded for want of funds or of time.
    pub may_wait: bool,
    /// Its client has had an error, and its ID may be another try's.
    pub is_refused: bool,
    /// Only a try that a lost disk would take every trace of has this.
    pub witnessed: Option<Witnessed<W>>,
}

/// Every rule reads its tag, so that is a byte of its own, and not hidden in the host's reason.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
#[repr(u8)]
pub enum State<R, O> {
    /// It waits for votes, or for its condition.
    Preparing,
    /// It `is_proven` once another kernel has the commit.
    Committing {
        is_proven: bool,
    },
    Aborting(Abort<R, O>),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Abort<R, O> {
    /// It uses up its keys. Otherwise it is dropped.
    pub is_refund: bool,
    pub reason: R,
    pub bar: Option<Bar<R, O>>,
    /// It is `Committed` if it only repeats a try that has paid.
    pub outcome: Outcome,
}

/// Why a try that did not commit cannot be called refunded. The variants' order is stored.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
pub enum Bar<R, O> {
    Refused(R),
    /// Another has paid the ID. Once this one's holds are freed, the ledgers are asked whether that had the
    /// same legs.
    Paid {
        owner: O,
        is_asked: bool,
    },
    /// A ledger wants a firm reserve, or failed at a message that had others too, and the rest have agreed. Once
    /// its holds are freed, another try takes its place. A second reserve under its own number would follow
    /// later ones, and a restored ledger would not ask for it.
    Deferred,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Outcome {
    Pending,
    Committed,
    Refunded,
}

/// How far one ledger has come.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Default)]
pub struct Part {
    pub stage: Stage,
    /// A message awaits the ledger's answer.
    pub is_sent: bool,
    pub duties: Duties,
}

/// What a part's ledger has of the try. The variants' order is stored.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Default)]
pub enum Stage {
    /// It has yet to vote.
    #[default]
    Asked,
    Held,
    /// It never ran the reserve.
    Absent,
    /// It has been lost or is failing, and may have anything.
    Unknown,
    /// It has yet to say whether the try that paid the ID had these legs.
    Recalled,
    Done,
    /// It holds a deal, and has yet to confirm its mark.
    Unmarked,
    /// It had agreed to a deal, and was restored. It has yet to say whether its hold still has the money and
    /// the key.
    Revived,
}

impl<R, O, W> Head<R, O, W> {
    /// For a new try. A deal's timeout counts only from its condition.
    pub fn new(begun: u64, timeout_ms: u64, has_when: bool) -> Self {
        Self {
            state: State::Preparing,
            begun,
            due: (!has_when).then(|| begun.saturating_add(timeout_ms)),
            has_when,
            is_early: false,
            is_firm: false,
            is_item: false,
            may_wait: false,
            is_refused: false,
            witnessed: None,
        }
    }

    pub fn end(&self) -> Option<End> {
        match self.state {
            State::Preparing => None,
            State::Committing { .. } => Some(End::Committed),
            State::Aborting(Abort { is_refund: true, .. }) => Some(End::Refunded),
            State::Aborting(Abort { is_refund: false, .. }) => Some(End::Dropped),
        }
    }

    pub fn outcome(&self) -> Outcome {
        match self.state {
            State::Preparing | State::Committing { is_proven: false } => Outcome::Pending,
            State::Committing { is_proven: true } => Outcome::Committed,
            State::Aborting(Abort { outcome, .. }) => outcome,
        }
    }

    pub fn reason(&self) -> Option<&R> {
        if let State::Aborting(abort) = &self.state { Some(&abort.reason) } else { None }
    }

    pub fn bar(&self) -> Option<&Bar<R, O>> {
        if let State::Aborting(abort) = &self.state { abort.bar.as_ref() } else { None }
    }

    /// The try that had paid its ID.
    pub fn owner(&self) -> Option<&O> {
        if let Bar::Paid { owner, .. } = self.bar()? { Some(owner) } else { None }
    }

    /// Whether a firm try is yet to take its place.
    pub fn is_deferred(&self) -> bool {
        matches!(self.bar(), Some(Bar::Deferred)) && !self.is_refused
    }

    pub fn can_be_cancelled(&self) -> bool {
        self.end().is_none() || self.is_deferred()
    }

    /// Whether it is a refund, and nothing so far forbids calling it one.
    pub(super) fn is_unbarred_refund(&self) -> bool {
        matches!(self.state, State::Aborting(Abort { is_refund: true, bar: None, .. }))
    }

    pub(super) fn set_bar(&mut self, bar: Bar<R, O>) {
        if let State::Aborting(abort) = &mut self.state {
            abort.bar = Some(bar);
        }
    }
}

impl Part {
    pub fn to_byte(self) -> u8 {
        let Duties { keeps_refund, keeps_mark, ends_last, may_disagree } = self.duties;
        self.stage as u8
            | u8::from(self.is_sent) << 3
            | u8::from(keeps_refund) << 4
            | u8::from(keeps_mark) << 5
            | u8::from(ends_last) << 6
            | u8::from(may_disagree) << 7
    }

    #[inline]
    pub fn from_byte(byte: u8) -> Self {
        use Stage::*;
        const STAGES: [Stage; 8] = [Asked, Held, Absent, Unknown, Recalled, Done, Unmarked, Revived];
        let bit = |nth: u8| byte >> nth & 1 == 1;
        let duties =
            Duties { keeps_refund: bit(4), keeps_mark: bit(5), ends_last: bit(6), may_disagree: bit(7) };
        Self { stage: STAGES[usize::from(byte & 7)], is_sent: bit(3), duties }
    }

    /// It comes to a stage at which no answer is awaited.
    pub(super) fn reach(&mut self, stage: Stage) {
        (self.stage, self.is_sent) = (stage, false);
    }
}
