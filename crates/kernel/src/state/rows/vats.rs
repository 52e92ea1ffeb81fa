//! Vats, the calls that they have yet to run or finish, and their alarms.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;
use vatkeep_abi::{Code, Deadline, Moment, Rejection, Time, Until};
use vatkeep_wire::Token;

use super::{Kept, Message};
use crate::state::{AlarmKey, CallId, CodeNo, ObjectId, OutcomeKey, PairId, PromiseId, TimerKey, VatId};

/// Stores an optional deadline so that the `Option<Time>` of formats 1 and 2 reads as one.
mod optional_deadline {
    use super::{Deadline, Deserialize, Moment, Serialize, Time};

    #[derive(Serialize, Deserialize)]
    enum Stored {
        None,
        Wall(Time),
        Steady(Moment),
    }

    pub fn serialize<S: serde::Serializer>(deadline: &Option<Deadline>, to: S) -> Result<S::Ok, S::Error> {
        let stored = match *deadline {
            None => Stored::None,
            Some(Deadline::Wall(time)) => Stored::Wall(time),
            Some(Deadline::Steady(moment)) => Stored::Steady(moment),
        };
        stored.serialize(to)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<Deadline>, D::Error> {
        Ok(match Stored::deserialize(from)? {
            Stored::None => None,
            Stored::Wall(time) => Some(Deadline::Wall(time)),
            Stored::Steady(moment) => Some(Deadline::Steady(moment)),
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum ReplyTo {
    Promise(PromiseId),
    /// A vat of this kernel, or with `pair` and its receipt's proof, of that peer.
    OneWay {
        pair: Option<(PairId, [u8; 8])>,
        vat: u32,
        label: u64,
    },
    /// Its result has been rejected already.
    Nobody,
    /// A peer, under its number for the result. Only a call that runs as it arrives has this, so it is never stored,
    /// and most such calls end without a promise having been made for them.
    Asker(PairId, u64),
}

#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub method: SmolStr,
    pub args: Message,
    pub reply: ReplyTo,
    /// If it was sent to a grant.
    pub caller: Option<Box<ByName>>,
    /// The vat of this kernel that sent it to a promise, which may turn out to be a grant. A row stores it beside the call.
    pub sender: Option<VatId>,
    /// How many a [batch](crate::vats::batches) has. Any other call has none.
    pub items: u8,
}

/// A call in a promise's queue, and its sender. Rows of 0.6 end before that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CallBehind {
    pub call: Call,
    #[serde(deserialize_with = "super::unless_ended")]
    pub sender: Option<VatId>,
    /// Rows of 0.7 end before it.
    #[serde(deserialize_with = "super::unless_ended", skip_serializing_if = "Option::is_none")]
    pub expiry: Option<vatkeep_abi::Moment>,
}

#[derive(Clone, Debug)]
pub(crate) struct ByName {
    /// Its sender's.
    pub address: Box<str>,
    /// Once the call has reached the grant's vat.
    pub grant: Option<SmolStr>,
}

impl Call {
    pub fn caller_address(&self) -> Option<&str> {
        Some(&self.caller.as_ref()?.address)
    }

    pub fn grant(&self) -> Option<&SmolStr> {
        self.caller.as_ref()?.grant.as_ref()
    }
}

/// A queued call's row ends with the name of its grant, if it has one. Those of 0.6 end before it.
mod with_grant {
    use super::{Call, Deserialize, Serialize, SmolStr};

    pub fn serialize<S: serde::Serializer>(call: &Call, to: S) -> Result<S::Ok, S::Error> {
        match call.grant() {
            Some(grant) => (call, Some(grant)).serialize(to),
            None => call.serialize(to),
        }
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Call, D::Error> {
        #[derive(Deserialize)]
        struct Stored(Call, #[serde(deserialize_with = "super::super::unless_ended")] Option<SmolStr>);
        let Stored(mut call, grant) = Stored::deserialize(from)?;
        if let Some(caller) = &mut call.caller {
            caller.grant = grant;
        }
        Ok(call)
    }
}

/// Stores a call's reply and caller so that the lone [`ReplyTo`] of formats 1 to 4 reads as one.
#[derive(Serialize, Deserialize)]
enum Sender<Text> {
    Promise(PromiseId),
    OneWay(Option<(PairId, [u8; 8])>, u32, u64),
    Nobody,
    Any(ReplyTo, Option<Text>),
    Batch(PromiseId, u8),
}

impl Serialize for Call {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let sender = match (self.reply, self.caller_address()) {
            (ReplyTo::Promise(result), None) if self.items > 0 => Sender::Batch(result, self.items),
            (ReplyTo::Promise(result), None) => Sender::Promise(result),
            (reply, caller) => Sender::Any(reply, caller),
        };
        (&self.method, &self.args, sender).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Call {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (method, args, sender) = Deserialize::deserialize(from)?;
        let items = if let Sender::Batch(_, items) = sender { items } else { 0 };
        let (reply, caller) = match sender {
            Sender::Promise(result) | Sender::Batch(result, _) => (ReplyTo::Promise(result), None),
            Sender::OneWay(pair, vat, label) => (ReplyTo::OneWay { pair, vat, label }, None),
            Sender::Nobody => (ReplyTo::Nobody, None),
            Sender::Any(reply, caller) => (reply, caller),
        };
        let caller = caller.map(|address| Box::new(ByName { address, grant: None }));
        Ok(Self { method, args, reply, caller, sender: None, items })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    Call {
        /// For a call by name, this is only what the grant was as the call arrived.
        target: ObjectId,
        #[serde(with = "with_grant")]
        call: Call,
    },
    Resume(CallId),
    SendFailed {
        label: u64,
        method: String,
        error: Rejection,
    },
    Broken {
        watcher: ObjectId,
        target: ObjectId,
        code: Code,
    },
    /// Offer the vat's code this call, and then each later one, that is open on other code.
    Offer(CallId),
    /// The place of a task that has overtaken those ahead of it.
    Ran,
    /// A wake-up that could not run as its batch ended.
    GroupEnd(ObjectId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Suspended {
    pub vat: VatId,
    pub code: CodeNo,
    pub label: SmolStr,
    pub reply: ReplyTo,
    pub state: Message,
    pub promises: SmallVec<[PromiseId; 2]>,
    pub until: Until,
    #[serde(with = "optional_deadline")]
    pub deadline: Option<Deadline>,
    pub stage: Stage,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    Waiting,
    Woken { timed_out: bool },
    Trapped { timed_out: bool, error: Box<str> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Timer {
    Wake(CallId),
    Overdue(PromiseId),
    Lease(Token),
    Outcome(OutcomeKey),
    /// Lets go of a promise that was kept in case it came back.
    Release(PromiseId),
    Outcomes(Box<[OutcomeKey]>),
    Alarm(AlarmKey),
    Kept(Vec<Kept>),
    /// Repeats a wake-up that failed.
    GroupEnd(VatId, ObjectId),
}

/// The alarms of one vat that share a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AlarmKind {
    pub name: String,
    pub advice: String,
    pub raised: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum AlarmTimer {
    Deadline(TimerKey),
    Span(TimerKey),
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) struct VatRow {
    pub name: String,
    pub code: CodeNo,
    pub root: ObjectId,
    pub url: Token,
    pub terminated: bool,
    /// Its stored tasks are `first_task..next_task`.
    pub first_task: u64,
    pub next_task: u64,
    pub queued_bytes: u64,
}

/// What the calls in an outbox will cost beyond their number, as of when it had `waiting` entries up to number `through`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Surcharge {
    pub entries: u64,
    pub waiting: u64,
    pub through: u64,
}
