//! What two banks say to each other. The hub passes each *letter* on unread, with its sender's name.
//!
//! Any letter may be lost or repeated. The payer's bank offers a payment again until it has a verdict.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{granted, prelude::*};

use super::{Clearing, Direction, Terms, Why, clearing, details::Origin, pack};
use crate::{
    MAX_ID_BYTES, PATIENCE, answer_if_served,
    bank::{Bank, NO_HUB, RELAYED, THE_HUB},
    hub::{self, Switch, SwitchCalls},
    parts::MOST_LISTED,
    refusal,
};

const NO_CORE: &str = "no_core";
const MAX_CODE_BYTES: usize = 35;
const MAX_REASON_BYTES: usize = 256;

/// A variant may only be added at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum Letter<'a> {
    #[serde(borrow)]
    Offers(Vec<Offer<'a>>),
    /// With the payee's settlement account. One that is accepted has no code.
    Verdicts(u64, Vec<(String, Terms, Option<Why>)>),
    /// Their IDs can never be paid.
    Refunds(Vec<(String, Terms, Why)>),
    /// The reply has the details of each, which goes that way at the bank that is asked. A byte follows, unless they must be bare.
    Fetch(Vec<(String, Terms, Direction)>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Offer<'a> {
    pub id: &'a str,
    pub account: u64,
    pub amount: i64,
    pub deadline: Time,
    /// They are bare.
    #[serde(with = "serde_bytes")]
    pub details: &'a [u8],
    /// The account that a return is for. These follow the letter, where a bank that does not know of them stops reading.
    #[serde(skip)]
    pub payee: Option<u64>,
    /// These follow those.
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// A bank's own verdict on an offer that none of its core's accounts is to get.
pub(super) fn no_core() -> Why {
    why(NO_CORE, "that bank takes no payments with details")
}

pub(super) fn too_far() -> Why {
    why("declined", "its deadline is too far ahead")
}

/// Any other verdict is a core's.
pub(super) fn is_banks_own(why: &Why) -> bool {
    [no_core, too_far, key_taken, super::receiving::expired].iter().any(|own| own() == *why)
}

/// A bank's own verdict on an offer whose key is another bank's.
pub(super) fn key_taken() -> Why {
    why("key_taken", "another bank has offered a payment on the very same terms")
}

pub(super) fn check_why((code, reason): &Why) -> Result<()> {
    crate::check_text("a code", code, MAX_CODE_BYTES)?;
    ensure!(
        reason.as_ref().map_or(0, String::len) <= MAX_REASON_BYTES,
        "a reason is at most {MAX_REASON_BYTES} bytes"
    );
    Ok(())
}

pub(super) fn why(code: &str, reason: &str) -> Why {
    (code.to_owned(), Some(reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].to_owned()))
}

impl<'a> Letter<'a> {
    fn pack(&self) -> Bytes {
        match self {
            Self::Offers(all) => {
                let (payees, origins): (Vec<_>, Vec<_>) = all.iter().map(|it| (it.payee, it.origin)).unzip();
                pack(&(self, payees, origins))
            }
            Self::Fetch(_) => pack(&(self, true)),
            _ => pack(self),
        }
    }

    /// Also says whether anything follows it.
    fn read(packed: &'a [u8]) -> Option<(Self, bool)> {
        let (mut letter, rest) = postcard::take_from_bytes(packed).ok()?;
        if let Self::Offers(all) = &mut letter {
            let (payees, rest): (Vec<Option<u64>>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            let origins: Vec<Option<Origin>> = postcard::from_bytes(rest).unwrap_or_default();
            all.iter_mut().zip(origins).for_each(|(offer, origin)| offer.origin = origin);
            all.iter_mut().zip(payees).for_each(|(offer, payee)| offer.payee = payee);
        }
        letter.is_sound().then(|| (letter.without_repeats(), !rest.is_empty()))
    }

    /// Each payment of these two kinds is then named once.
    fn without_repeats(mut self) -> Self {
        fn dedup<T>(all: &mut Vec<(String, Terms, T)>) {
            all.sort_by(|one, other| (&one.0, one.1.account).cmp(&(&other.0, other.1.account)));
            all.dedup_by(|one, other| (&one.0, one.1.account) == (&other.0, other.1.account));
        }
        match &mut self {
            Self::Verdicts(_, all) => dedup(all),
            Self::Refunds(all) => dedup(all),
            Self::Offers(_) | Self::Fetch(_) => {}
        }
        self
    }

    fn is_sound(&self) -> bool {
        let is_id = |id: &str| (1..=MAX_ID_BYTES).contains(&id.len()) && !id.contains('\0');
        let fits = |id: &str, why: Option<&Why>| is_id(id) && why.is_none_or(|it| check_why(it).is_ok());
        let (count, are_sound) = match self {
            Self::Offers(all) => {
                let is_sound = |it: &Offer| {
                    is_id(it.id) && it.amount > 0 && super::Details::are_sound(it.details, false)
                };
                (all.len(), all.iter().all(is_sound))
            }
            Self::Verdicts(_, all) => (all.len(), all.iter().all(|it| fits(&it.0, it.2.as_ref()))),
            Self::Refunds(all) => (all.len(), all.iter().all(|it| fits(&it.0, Some(&it.2)))),
            Self::Fetch(all) => (all.len(), all.iter().all(|it| is_id(&it.0))),
        };
        count <= MOST_LISTED && are_sound
    }
}

/// Items for other banks, in lists that each fit in a letter.
pub(super) struct Post<T>(pub Vec<(String, Vec<T>)>);

impl<T> Post<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn add(&mut self, bank: &str, item: T) {
        match self.0.iter_mut().rfind(|it| it.0 == bank).filter(|it| it.1.len() < MOST_LISTED) {
            Some((_, items)) => items.push(item),
            None => self.0.push((bank.to_owned(), vec![item])),
        }
    }

    pub fn send<'a>(self, clearing: &Clearing, letter: impl Fn(Vec<T>) -> Letter<'a>) -> Vec<Promise<Bytes>> {
        self.0.into_iter().filter_map(|(bank, items)| clearing.send(&bank, &letter(items)).ok()).collect()
    }
}

impl Clearing {
    pub(super) fn switch(&self) -> Result<Ref<Switch>> {
        Ok(granted(&self.bank.read(|it| it.hub.clone()).ok_or(NO_HUB)?, hub::GRANT))
    }

    pub(super) fn send(&self, bank: &str, letter: &Letter) -> Result<Promise<Bytes>> {
        Ok(self.switch()?.with_expiry(PATIENCE).relay(bank, letter.pack()))
    }
}

pub(super) async fn reply(sent: Promise<Bytes>) -> Result<Bytes> {
    let too_early = || refusal(NO_CORE, "the hub or the other bank runs a version that takes no details");
    answer_if_served(THE_HUB, RELAYED, sent).await?.ok_or_else(too_early)
}

/// For a letter that the bank's hub has passed on.
pub(in crate::bank) fn receive(
    bank: Ref<Bank>,
    (from, to): (&str, &Option<String>),
    packed: &[u8],
) -> Result<Bytes> {
    let (letter, is_extended) = Letter::read(packed).ok_or("this bank cannot read the letter")?;
    let this = clearing(bank);
    this.update(|it| {
        it.name.clone_from(to);
        match &letter {
            Letter::Offers(offers) => it.take_offers(this, from, offers),
            Letter::Verdicts(account, verdicts) => it.take_verdicts(this, from, *account, verdicts),
            Letter::Refunds(refunds) => it.take_refunds(from, refunds),
            Letter::Fetch(wanted) => return Ok(pack(&it.lend(from, wanted, is_extended)?)),
        }
        Ok(Bytes::new())
    })
}
