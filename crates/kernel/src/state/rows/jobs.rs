//! Large jobs, which go on in slices.

use serde::{Deserialize, Serialize};
use vatkeep_abi::Code;

use crate::state::{ObjectId, PairId, PromiseId, VatId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub work: Work,
    pub rows_done: u64,
}

/// What is left of a large job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    /// Delete a dead object's maps.
    Maps {
        owner: ObjectId,
        rooted: bool,
    },
    /// Tell a settled promise's listeners. The job holds the promise. Only what was stored before format 4.
    Listeners(PromiseId),
    /// Tell a broken object's watchers. The job holds the object.
    Watchers(ObjectId, Code),
    /// Reject the promises without a stated deadline that earlier boots left open, all of which are before this.
    Restarted(PromiseId),
    Terminate {
        vat: VatId,
        objects: bool,
        from: u64,
    },
    EndPair {
        pair: PairId,
        step: EndStep,
        from: u64,
    },
    /// Look for the objects of missing imports that were reported before `began`.
    Reindex {
        began: u64,
        from: Option<ObjectId>,
    },
    /// Delete the dead letters up to this one.
    DeadLetters {
        through: u64,
    },
    /// Count the open calls that were admitted before format 4.
    CountCalls,
    /// Delete the modules that nothing uses. Version 0.7 cannot read this.
    UnusedCode,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum EndStep {
    Promises,
    Outbox,
    Watches,
    Claims,
    Passed,
    Answers,
    Pins,
    Exports,
    Imports,
}
