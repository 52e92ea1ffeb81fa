//! What an escrow and a ledger say to each other.
//!
//! A *try* is one escrow's attempt at a settlement, and is named by that escrow's address and its number there. The escrow
//! sends a ledger a *batch*, which is any number of packed [`Item`]s end to end. The ledger does them in order, and answers
//! with only its [`Objections`], and the [`Times`] of any commits.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{Eventual, prelude::*};
pub use vatkeep_settlement_core::End;

pub use crate::{
    cause::Reason,
    id::Id,
    packing::{append, pack},
};

/// The name under which a ledger grants its [`Door`](crate::ledger::Door).
pub const GRANT: &str = "ledger";
pub const MAX_LEGS: usize = 1000;
pub const MAX_REFERENCE_BYTES: usize = 140;
/// The ID under which a witness is told of a deal.
pub(crate) const DEAL_FACT: &str = "+";
/// Why a second reserve is refused. Version 0.6 says so of a deal too, and so cannot confirm its hold.
pub(crate) const ALREADY_HELD: &str = "the ledger already holds this try";

/// One end of a payment.
#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Side {
    /// As the escrow names it.
    pub ledger: String,
    pub account: u64,
}

/// A payment from one account to one other, which has yet to end.
#[record]
#[derive(Clone)]
pub struct Unended {
    pub id: String,
    pub account: u64,
    pub payee: Side,
    pub amount: i64,
    pub reference: Option<String>,
}

/// A ledger's name, and the address that some escrow had for it, if that is known.
pub type Meaning = (String, Option<String>);

/// A leg at a ledger that is understood.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Move {
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
}

/// What one ledger is told of a try.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    #[serde(with = "crate::id::Packed")]
    pub id: Id,
    pub moves: Vec<Move>,
    pub leg_count: u32,
    /// What clients call this ledger, if it keeps a range of that one's accounts.
    pub named: Option<String>,
    /// The only account that pays in this ledger's currency, if one here receives.
    pub payer: Option<Side>,
    /// The only one that receives, if one here pays.
    pub payee: Option<Side>,
    pub reference: Option<String>,
    /// The whole terms, which only the escrow can read. Of very many ledgers, only some get them.
    pub sealed: Bytes,
}

impl Share {
    pub fn debits(&self) -> impl Iterator<Item = &Move> {
        self.moves.iter().filter(|it| it.amount < 0)
    }
}

/// The try through which an account has paid an ID.
#[derive(Clone, PartialEq, Default, Serialize, Deserialize)]
pub struct Owner {
    /// The escrow's name in statements. It is empty if that is unknown.
    pub escrow: String,
    /// Its address and the try's number, unless it paid before version 0.6.
    pub attempt: Option<(String, u64)>,
}

impl Owner {
    /// A ledger chooses the text, and the escrow passes it on.
    pub(crate) fn is_short(&self) -> bool {
        self.escrow.len() <= crate::MAX_NAME_BYTES
            && self
                .attempt
                .as_ref()
                .is_none_or(|(address, _)| address.len() <= vatkeep_sdk::abi::MAX_GRANT_BYTES)
    }
}

pub type Item<'a> = ItemOf<'a, Share>;

/// With its share in some form.
#[derive(Serialize, Deserialize)]
pub enum ItemOf<'a, S> {
    /// Holds all of the share's legs, or none. The timeout only sets an alarm. It `is_firm` if no other ledger is likely to
    /// decline the try, and only then may it take most of what a limit has left. For a deal that the ledger holds already, it
    /// asks whether that hold stands.
    Reserve {
        number: u64,
        share: S,
        timeout_ms: Option<u64>,
        is_firm: bool,
        /// If funds or a mandate's limit are short, it is refused, and not declined.
        may_wait: bool,
        #[serde(with = "serde_bytes")]
        memo: &'a [u8],
    },
    /// It may be repeated. A refund has the `share` if the payer's ledger may not, and its `note` ends with a [`Seal`].
    End {
        number: u64,
        end: End,
        tag: [u8; 8],
        share: Option<S>,
        #[serde(with = "serde_bytes")]
        note: &'a [u8],
    },
    /// Asks whether that try has applied just these accounts and amounts here.
    Recall {
        owner: Owner,
        #[serde(with = "crate::id::Packed")]
        id: Id,
        leg_count: u32,
        terms: Vec<(u64, i64)>,
    },
}

/// The items of a batch. It ends at the first error.
pub fn items(mut batch: &[u8]) -> impl Iterator<Item = Result<Item<'_>>> {
    std::iter::from_fn(move || {
        (!batch.is_empty()).then(|| {
            let item;
            (item, batch) = postcard::take_from_bytes(std::mem::take(&mut batch))
                .map_err(|error| format!("the batch cannot be read: {error}"))?;
            Ok(item)
        })
    })
}

pub type Objection = vatkeep_settlement_core::Objection<Reason, Owner>;

/// Whether other tries' holds may be all that is in the way.
pub(crate) fn is_for_room(objection: &Objection) -> bool {
    matches!(
        objection,
        Objection::Refused(Reason { code: crate::Cause::OverLimit | crate::Cause::Overflow, .. })
    )
}

/// Each with its item's place in the batch, in order.
pub type Objections = Vec<(u32, Objection)>;

/// When a batch's commits were applied, so that a book can give their lines the same times. It follows the objections, where
/// version 0.6 reads nothing.
#[derive(Serialize, Deserialize)]
pub struct Times {
    pub now: Time,
    /// The items that were repeats, in order.
    pub earlier: Vec<(u32, Time)>,
}

impl Times {
    pub(crate) fn of(&self, place: u32) -> Time {
        self.earlier.binary_search_by_key(&place, |it| it.0).map_or(self.now, |nth| self.earlier[nth].1)
    }
}

/// A refund's code, as only its escrow can read or write it.
pub type Seal = [u8; 4];
/// It leaves the ledger with the code that it has.
pub(crate) const NO_SEAL: Seal = [0; _];

/// What a ledger keeps of why a try did not commit. The variants' order is stored.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Grounds {
    /// It declined the try, or had refunded the ID before.
    Own(crate::Cause),
    Escrows(Seal),
    /// It did nothing, since this try had paid the ID.
    Paid(Owner),
}

/// All but the objections are left out if there are none.
#[derive(Default)]
pub(crate) struct Answer {
    pub objections: Objections,
    pub times: Option<Times>,
    /// For each refund whose seal the ledger has not taken, by its place. They follow the times, where 3ff6ef27 reads nothing.
    pub grounds: Vec<(u32, Grounds)>,
    /// The ends that it has left undone. They are among the objections too, as lost, so that an earlier escrow sends them again.
    pub undone: Vec<u32>,
}

impl Answer {
    #[cold]
    pub fn put_off(&mut self, place: u32) {
        self.objections.push((place, Objection::Lost));
        self.undone.push(place);
    }

    pub fn pack(self) -> Option<Bytes> {
        let Self { objections, times, grounds, undone } = self;
        if grounds.is_empty() && undone.is_empty() {
            let alone = || (!objections.is_empty()).then(|| pack(&objections));
            return times.map_or_else(alone, |times| Some(pack(&(&objections, times))));
        }
        Some(pack(&(objections, times.unwrap_or(Times { now: now(), earlier: Vec::new() }), grounds, undone)))
    }
}

/// Objections come as a rejection where they fit in one, since that wakes an escrow which is waiting for several ledgers.
pub(crate) fn answer(objections: Option<Bytes>) -> Eventual<Option<Bytes>> {
    const MOST_IN_AN_ERROR: usize = 4000;
    match objections {
        Some(packed) if has_objections(&packed) && packed.len() <= MOST_IN_AN_ERROR => {
            Eventual::Later(Promise::rejected(Error::new("the ledger has objections").with_data(&packed)))
        }
        packed => Eventual::Now(packed),
    }
}

pub(crate) fn has_objections(answer: &[u8]) -> bool {
    answer.first() != Some(&0)
}

/// An error is the failure of the whole batch.
pub(crate) fn read_answer(answer: Result<Option<Bytes>>, items: usize) -> Result<Answer> {
    const MOST_BYTES_EACH: usize = 1024;
    let packed = match answer {
        Ok(None) => return Ok(Answer::default()),
        Ok(Some(packed)) => packed,
        Err(error) => error.data::<Bytes>().ok_or(error)?,
    };
    let count = postcard::take_from_bytes(&packed).map_or(0, |(count, _): (usize, _)| count);
    ensure!(count <= items && packed.len() <= items * MOST_BYTES_EACH, "the ledger's answer is too long");
    let (objections, rest) = postcard::take_from_bytes(&packed)
        .map_err(|error| format!("the ledger's answer cannot be read: {error}"))?;
    let (times, rest) = postcard::take_from_bytes(rest).ok().unzip();
    let (grounds, undone) = rest.and_then(|rest| postcard::from_bytes(rest).ok()).unwrap_or_default();
    Ok(Answer { objections, times, grounds, undone })
}
