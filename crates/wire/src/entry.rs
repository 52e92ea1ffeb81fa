//! The entries of a stream. Each is taken exactly once and in order, so none needs a rule for repeats.
//!
//! Everything is named from the sender's side.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatkeep_abi::{Code, REF_BODY, Rejection};

use crate::{
    KernelId, Name, Tag,
    reconcile::Reconcile,
    trace::{Party, Trace},
};

/// An object of one of the pair's two incarnations. The tag always travels with the number, so a forged name can
/// never be taken for the real one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub struct Export {
    pub number: u64,
    pub tag: Tag,
}

impl Export {
    /// No object has this name.
    pub const NOTHING: Self = Self { number: 0, tag: Tag([0; 16]) };
}

/// A promise that one side of the pair, the decider, owes to the other, the asker.
///
/// The asker may send calls to it until it has taken the [`Entry::Resolve`]. If that is an object, the decider
/// keeps the ID until [`Entry::Finish`]. Otherwise it forgets the ID at once, and rejects calls to it as
/// [`Code::BadTarget`], which they would be anyway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub enum Question {
    /// The result of a call. The asker chose the number.
    Result(u64),
    /// A promise passed in a value. The decider chose the number, and keeps it while the promise is pending.
    Passed(u64),
}

/// A promise whose outcome the sender will relay as [`Question::Passed`] of `number`. The other fields let the
/// receiver use a promise that it has already, so that promises which hold each other are not copied without end.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Passed {
    pub number: u64,
    /// The promise that was passed first, however many kernels have relayed it since. Only its own kernel acts on this.
    pub origin: Name,
    /// How many kernels have relayed it in the value of another passed promise, the sender included.
    pub hops: u8,
    /// The sender gives the same alias to mentions that it holds to be one promise.
    pub alias: Tag,
}

/// A reference in a value.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(from = "WrittenReference", into = "WrittenReference")]
pub enum Reference {
    /// The sender's object. This is a mention: it outdates any [`Entry::Drop`] that crosses it.
    Mine(Export),
    /// The receiver's object.
    Yours(Export),
    /// A third kernel's object, or any reference that has broken and left the sender's tables. The sender holds it
    /// until the receiver sends [`Entry::Release`] with this pin.
    Third {
        name: Name,
        pin: u64,
        /// The sender has met the name's incarnation itself.
        has_met: bool,
    },
    Promise(Passed),
    /// A promise whose outcome the sender relays only once it is sent [`Entry::Open`]. Until then `parcel`, a new object
    /// of the sender's, holds it. That is mentioned and dropped like any other.
    Dormant {
        parcel: Export,
        origin: Name,
    },
}

/// The encoding of a [`Reference`]. Stored outboxes hold it, so it can only gain variants.
#[derive(Serialize, Deserialize)]
enum WrittenReference {
    Mine(Export),
    Yours(Export),
    Rumoured(Name, u64),
    Promise(Passed),
    Met(Name, u64),
    Dormant(Export, Name),
}

impl From<Reference> for WrittenReference {
    #[inline]
    fn from(reference: Reference) -> Self {
        match reference {
            Reference::Mine(export) => Self::Mine(export),
            Reference::Yours(export) => Self::Yours(export),
            Reference::Third { name, pin, has_met: false } => Self::Rumoured(name, pin),
            Reference::Third { name, pin, has_met: true } => Self::Met(name, pin),
            Reference::Promise(passed) => Self::Promise(passed),
            Reference::Dormant { parcel, origin } => Self::Dormant(parcel, origin),
        }
    }
}

impl From<WrittenReference> for Reference {
    #[inline]
    fn from(written: WrittenReference) -> Self {
        match written {
            WrittenReference::Mine(export) => Self::Mine(export),
            WrittenReference::Yours(export) => Self::Yours(export),
            WrittenReference::Rumoured(name, pin) => Self::Third { name, pin, has_met: false },
            WrittenReference::Met(name, pin) => Self::Third { name, pin, has_met: true },
            WrittenReference::Promise(passed) => Self::Promise(passed),
            WrittenReference::Dormant(parcel, origin) => Self::Dormant { parcel, origin },
        }
    }
}

/// Whom a canvass is for.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Canvass {
    /// The sender, which cannot ask the members that it has retired or lacks. The receiver first asks each of those that could
    /// still send it anything.
    Own { retired: Vec<KernelId> },
    /// A kernel that is said to lack the receiver. The receiver first waits until that kernel has retired or added it.
    For(Party),
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Payload<'a> {
    #[serde(borrow, with = "serde_bytes")]
    pub body: &'a [u8],
    pub refs: SmallVec<[Reference; 1]>,
}

impl Payload<'_> {
    /// Whether the value is just one reference.
    pub fn is_reference(&self) -> bool {
        self.refs.len() == 1 && self.body == REF_BODY
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Target {
    Object(Export),
    Promise(Question),
}

/// Whom to tell if a one-way call fails. Only the caller can make the proof, which names the vat and the label.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub vat: u32,
    pub label: u64,
    pub proof: [u8; 8],
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum ReplyTo {
    /// Answer with [`Entry::Resolve`] of this [`Question::Result`].
    Result(u64),
    /// Answer only a failure, with [`Entry::Failed`]. The target must be an object. Only releases before 0.5 ask
    /// for this; later ones want a result of every call.
    OneWay(Receipt),
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// An empty `method` is a flush: the target's kernel answers it in its turn without running the vat, which
    /// shows the asker that its earlier calls along the same path have arrived.
    ///
    /// `hops` is how many kernels in a row have passed the call on to another promise. After a few, the call waits
    /// where it is for its target to settle, so it cannot chase promises that follow each other in a ring.
    Call {
        target: Target,
        method: &'a str,
        #[serde(borrow)]
        args: Payload<'a>,
        reply: ReplyTo,
        hops: u8,
    },
    /// From the decider. The value is never just a promise. With `keep`, later entries may mention the passed
    /// promise again until [`Entry::Forget`], which lets settled promises that hold each other be sent finitely.
    Resolve {
        question: Question,
        #[serde(borrow)]
        outcome: Result<Payload<'a>, Rejection>,
        keep: bool,
    },
    /// From the asker, which will send no more calls to a promise that resolved to an object.
    Finish(Question),
    /// From the decider, which will not mention this passed promise again.
    Forget(u64),
    /// A one-way call failed.
    Failed {
        receipt: Receipt,
        method: &'a str,
        error: Rejection,
    },
    /// From an importer that no longer holds the object, having taken the home's entries up to `seen`. The home
    /// ignores it if it has mentioned the object since.
    Drop {
        object: Export,
        seen: u64,
    },
    /// From a kernel that was handed the object, to its home, ahead of any use.
    Claim(Export),
    /// The answer to the claim that was entry number `claim`. A claim is not a mention.
    Claimed {
        claim: u64,
        found: bool,
    },
    /// From the taker of a [`Reference::Third`], once it needs the giver's hold no longer.
    Release {
        pin: u64,
    },
    /// From the home: the object will take no more calls. It keeps its name and its place in both tables.
    Gone {
        object: Export,
        code: Code,
    },
    /// Does nothing. Its acknowledgement shows that the receiver's incarnation was still alive.
    Ping,
    Reconcile(Reconcile),
    Trace(Trace),
    /// A question or answer of a trace, between kernels that cannot reach each other. The receiver
    /// passes it to the first of `ahead`, if it can, and adds the sender to `behind`. With none ahead it has arrived.
    Relay {
        ahead: Vec<Party>,
        behind: Vec<Party>,
        trace: Trace,
    },
    /// Takes the place and number of a call whose expiry has passed by the sender's
    /// clock. The receiver takes the references, which the call's commit has counted, and rejects `result` as
    /// [`Code::Overdue`]. An earlier connection may have delivered the whole call; this is then skipped as a repeat.
    Expired {
        result: u64,
        refs: SmallVec<[Reference; 1]>,
    },
    /// A kernel would like to let go of what a lost peer held. The receiver answers once it has claimed all that was
    /// handed to it so far, and nothing more can be on its way from a peer that has died. It forgets the question when
    /// the connection ends, or a later one is asked for the same kernel.
    Canvass(Canvass),
    /// The answer to the canvass that was entry number `question`. `heard` are the retired members that have answered,
    /// and then, with incarnation zero, the sender's roster. Release 0.6 sends no roster, and heeds none.
    Canvassed {
        question: u64,
        heard: Vec<Party>,
    },
    /// From the holder of a [`Reference::Dormant`]. The promise is owed to it from now on, as this [`Question::Result`].
    Open {
        parcel: Export,
        result: u64,
    },
    /// A call from the sender's vat `from`, to whatever the receiver's `vat` grants by that name when this is taken.
    CallGrant {
        from: &'a str,
        vat: &'a str,
        grant: &'a str,
        method: &'a str,
        #[serde(borrow)]
        args: Payload<'a>,
        result: u64,
    },
}

impl<'a> Entry<'a> {
    /// Decodes the bytes of exactly one entry.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = postcard::Deserializer::from_bytes(bytes);
        let entry = Self::deserialize(&mut reader).ok();
        if reader.finalize() == Ok(&[]) { entry } else { None }
    }

    /// The receiver's number for the object or result that an encoded entry is about, read without decoding the rest.
    #[inline]
    pub fn subject(bytes: &[u8]) -> Option<u64> {
        match bytes {
            // A call to an object, the resolution of a result, and a drop.
            [0 | 1, 0, number @ ..] | [5, number @ ..] => {
                postcard::take_from_bytes(number).ok().map(|(n, _)| n)
            }
            _ => None,
        }
    }

    /// The word that operators see.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Call { reply: ReplyTo::Result(_), .. } | Self::CallGrant { .. } => "call",
            Self::Call { reply: ReplyTo::OneWay(_), .. } => "one-way",
            Self::Expired { .. } => "expired",
            Self::Resolve { .. } => "resolution",
            Self::Open { .. } => "open",
            Self::Finish(_) => "finish",
            Self::Forget(_) => "forget",
            Self::Failed { .. } => "failure",
            Self::Drop { .. } => "drop",
            Self::Claim(_) => "claim",
            Self::Claimed { .. } => "claimed",
            Self::Canvass(_) => "canvass",
            Self::Canvassed { .. } => "canvassed",
            Self::Release { .. } => "release",
            Self::Gone { .. } => "gone",
            Self::Ping => "ping",
            Self::Reconcile(_) => "reconcile",
            Self::Trace(_) | Self::Relay { .. } => "trace",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entrys_subject_is_a_number_that_its_receiver_chose() {
        let (object, value) =
            (Export { number: 70_000, tag: Tag([1; 16]) }, Payload { body: b"", refs: SmallVec::new() });
        let call = |target| Entry::Call {
            target,
            method: "m",
            args: value.clone(),
            reply: ReplyTo::Result(3),
            hops: 0,
        };
        let resolve = |question| Entry::Resolve { question, outcome: Ok(value.clone()), keep: false };
        let subject = |entry: Entry<'_>| Entry::subject(&postcard::to_stdvec(&entry).unwrap());
        for entry in
            [call(Target::Object(object)), resolve(Question::Result(70_000)), Entry::Drop { object, seen: 3 }]
        {
            assert_eq!(subject(entry), Some(70_000));
        }
        for entry in
            [call(Target::Promise(Question::Result(3))), resolve(Question::Passed(3)), Entry::Forget(3)]
        {
            assert_eq!(subject(entry), None);
        }
    }
}
