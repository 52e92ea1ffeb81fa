//! Why a try does not commit. The host owns the words, so the rules only pass reasons on.

pub trait Reason: Clone + From<Why<Self>> {
    fn kind(&self) -> Kind;
}

/// All that the rules need to know of a reason.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Kind {
    InsufficientFunds,
    /// Of a mandate.
    OverLimit,
    OverAccountLimit,
    /// The mandate is revoked, or lacks the account.
    NotAllowed,
    /// The ledger takes nothing for now.
    Unavailable,
    /// The ID is another settlement's.
    IdUsed,
    Cancelled,
    /// Another try of the ID was refunded.
    RefundedBefore,
    /// A restore has lost it.
    Unknown,
    Other,
}

/// The reasons that the rules give themselves.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Why<R> {
    TimedOut,
    /// The time is up for a try that may wait. Its kind is [`Kind::Unavailable`].
    Unanswered,
    /// The escrow could not measure an outage, so the timeout may have passed.
    Unmeasured,
    /// A ledger wants a firm reserve.
    PutOff,
    /// Its kind is [`Kind::Cancelled`].
    Cancelled,
    /// A payer's ledger has named the try that paid the ID. The kind of this and the next is [`Kind::IdUsed`].
    Paid,
    /// A ledger says that the ID was paid, but that cannot be followed up.
    SaidPaid,
    /// A ledger does not confirm that an earlier try had these legs. It has the kind of the ledger's reason.
    RepeatRefused(R),
    /// The message that asked about that try has failed.
    RepeatFailed(R),
    /// The answer to it made no sense.
    RepeatUnanswered,
    /// A ledger is lost, and cannot be asked.
    RepeatUnasked,
    /// The escrow or a ledger was restored.
    Restored,
    /// It was refunded in a history that the escrow has lost. Its kind is [`Kind::Unknown`].
    Forgotten,
    /// The ledger was restored, and is not yet open. Its kind is [`Kind::Unavailable`].
    Closed,
    AlreadyHeld,
    /// Another try has taken a key of a deal's hold.
    KeyTaken,
    /// A deal's hold had been freed before its ledger was restored.
    HoldLost,
    /// It was declined for this, but only because of tries that may wait.
    BehindOffers(R),
}
