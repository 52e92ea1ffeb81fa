//! What an actor is asked to do, and what it writes down. Kernels are named by their place in the network.

use vatkeep_sdk::prelude::*;

/// One call: it makes each errand's sends, waits for all their results, and then ends.
#[record]
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// Unique in the whole run.
    pub id: u64,
    pub errands: Vec<Errand>,
    pub coin: CoinUse,
    pub end: End,
}

/// Sends to one actor, all on one reference or one promise.
#[record]
#[derive(Clone, Debug, Default)]
pub struct Errand {
    pub to: usize,
    /// If there are any, the sends go to a promise for the actor, which each of these decides by asking the next.
    pub via: Vec<usize>,
    /// The promise is also passed to the first of `via` and returned, and the sends go to that result.
    pub bounce: bool,
    /// How long the last of `via` takes to answer.
    pub linger_ms: u64,
    /// The pause after each send, so that some leave before that promise resolves and some after.
    pub gap_ms: u64,
    pub one_way: bool,
    /// Calls that have not left by then may be withdrawn.
    pub expiry_ms: Option<u64>,
    /// Extra bytes in each message.
    pub ballast_bytes: usize,
    /// An actor who is passed each result, and writes down what it sees.
    pub tell: Option<usize>,
    pub plans: Vec<Plan>,
}

/// Which reference a call hands to the calls that it makes.
#[record]
#[derive(Clone, Copy, Debug, Default)]
pub enum CoinUse {
    /// The one that it was handed.
    #[default]
    Pass,
    Mint,
    /// One that it was handed earlier.
    Shelf(u64),
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug, Default)]
pub enum End {
    /// Returns the nonce of its [`Deed::Ran`].
    #[default]
    Return,
    /// Fails in its first crank, after sending its errands.
    Fail(Failure),
    /// Fails in a last crank of its own, after a write, a send and a timer.
    FailLate(Failure),
    /// Returns a promise that it leaves open, and tries to fulfil with its nonce after `resolve_ms`.
    Open { deadline_ms: Option<u64>, resolve_ms: u64 },
    /// Returns a promise whose resolver it drops.
    Abandon,
    /// Returns a promise that waits on itself through these actors.
    Knot(Vec<usize>),
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Failure {
    Throw,
    Panic,
    Spin,
    Hog,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Outcome {
    Value(u64),
    Rejected(Code, Effect),
}

/// A line of a diary, written in the crank that it tells of.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Line {
    pub at_ms: u64,
    /// The plan that it is about.
    pub id: u64,
    pub deed: Deed,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Deed {
    /// The nonce is drawn afresh, so a crank that is lost and run again shows.
    Ran {
        nonce: u64,
    },
    Sent,
    /// Backpressure refused the send. `resumed` if its sender had already waited.
    Refused {
        resumed: bool,
    },
    Heard(Outcome),
    /// The result was passed to the errand's `tell`.
    Told,
    Overheard(Outcome),
    /// A one-way send was reported as failed.
    Failed(Outcome),
    Opened,
    Resolved {
        in_time: bool,
    },
    /// The coin that the call was handed, against the one on the shelf: by `==`, and as a map's key.
    Compared {
        name: u64,
        shelved: u64,
        equal: bool,
        keyed: Option<u64>,
    },
    /// The coin was asked for its name.
    Asked {
        name: u64,
        answer: Outcome,
    },
    /// A watched reference broke.
    Broke(Code),
    /// Written only by cranks that then fail.
    Doomed,
}
