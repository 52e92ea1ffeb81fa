//! Sending what tries owe their ledgers, in one message to each. A [suspect](super::suspects) has messages of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use serde::Serialize;
use vatkeep_sdk::prelude::*;

use super::{
    Escrow,
    attempt::{Event, Owed, Stage, Try},
    flight::Sent,
    links::{Flow, Link, unavailable},
    manifest::Message,
    round::{InHand, Round},
    seal::Secret,
};
use crate::{
    id::Id,
    ledger::DoorCalls,
    packing::{append, pack, unpack},
    wire::{End, Item, ItemOf, Move, Owner, Share},
};

/// Whether just one account pays, or receives, in a currency.
#[derive(Clone, Copy, PartialEq)]
enum Sole {
    None,
    /// Its part, and the account.
    One(usize, u64),
    Several,
}

/// What all the shares of a try need.
pub(super) struct Outline {
    sealed: Bytes,
    /// For each currency, the payer and the payee.
    sides: Vec<[Sole; 2]>,
}

impl Try {
    pub fn outline(&self, number: u64, secret: &Secret) -> Outline {
        let mut sides = Vec::new();
        for (place, part) in self.terms.parts.iter().enumerate() {
            sides.resize(sides.len().max(part.currency + 1), [Sole::None; 2]);
            for it in &part.moves {
                let (side, own) =
                    (&mut sides[part.currency][usize::from(it.amount >= 0)], Sole::One(place, it.account));
                *side = if *side == Sole::None || *side == own { own } else { Sole::Several };
            }
        }
        let sealed = if self.sealed.is_empty() {
            secret.seal(number, &self.id, &self.terms)
        } else {
            self.sealed.clone()
        };
        Outline { sealed, sides }
    }

    pub fn share(&self, part: usize, outline: &Outline) -> Share {
        unpack(&pack(&self.lend_share(part, outline)))
    }

    #[inline(always)]
    fn lend_share<'a>(&'a self, part: usize, outline: &'a Outline) -> LentShare<'a> {
        let part = &self.terms.parts[part];
        let side = |receives: bool| match outline.sides[part.currency][usize::from(receives)] {
            Sole::One(other, account) if part.moves.iter().any(|it| (it.amount < 0) == receives) => {
                Some((self.terms.parts[other].name().as_str(), account))
            }
            _ => None,
        };
        LentShare {
            id: &self.id,
            moves: &part.moves,
            leg_count: self.leg_count,
            named: part.named.as_deref(),
            payer: side(false),
            payee: side(true),
            reference: self.terms.reference.as_deref(),
            sealed: if part.keeps_terms { &outline.sealed } else { &[] },
        }
    }
}

/// It is packed as a [`Share`] is.
#[derive(Serialize)]
struct LentShare<'a> {
    #[serde(with = "crate::id::Packed")]
    id: &'a Id,
    moves: &'a [Move],
    leg_count: u32,
    named: Option<&'a str>,
    payer: Option<(&'a str, u64)>,
    payee: Option<(&'a str, u64)>,
    reference: Option<&'a str>,
    #[serde(with = "serde_bytes")]
    sealed: &'a [u8],
}

/// A message that is being put together.
struct Batch {
    link: Rc<Link>,
    /// Whether it is to leave now.
    is_due: bool,
    bytes: Vec<u8>,
    /// Each item's place in the round, and its part.
    parts: Vec<(usize, usize)>,
    /// It is wanted until then, if all its items are reserves that time out.
    expires: Option<Moment>,
    /// The first of its refunds that may find no hold.
    late_refund: Option<u64>,
}

impl Escrow {
    /// Sends what the round's tries owe. What cannot leave waits for its link, of which only the one that is `draining` may
    /// overtake what waits already. Also returns the last refusal by backpressure.
    pub(super) fn post(
        &mut self,
        this: Ref<Self>,
        round: &mut Round,
        draining: Option<&str>,
    ) -> (Vec<Sent>, Option<Error>) {
        self.post_by(this, round, draining, Vec::new())
    }

    /// The same, given the links of the first try's parts if they have just been read.
    pub(super) fn post_by(
        &mut self,
        this: Ref<Self>,
        round: &mut Round,
        draining: Option<&str>,
        links: Vec<Rc<Link>>,
    ) -> (Vec<Sent>, Option<Error>) {
        round
            .iter_mut()
            .filter(|it| it.attempt.owner().is_some())
            .for_each(|it| self.recall_once(&mut it.attempt));
        let (mut sent, mut refusal, mut has_failed) = (Vec::new(), None, false);
        // No message may overtake one that has been refused.
        let mut stalled = BTreeSet::new();
        for (ledger, Batch { link, is_due, bytes, parts, expires, late_refund }) in
            self.batches(round, draining, links)
        {
            if !self.is_ready(&link) {
                has_failed = true;
                for &(place, part) in &parts {
                    // It may have been called committed, and no client waits for it.
                    let InHand { number, attempt } = &round[place];
                    if attempt.owner().is_some() && *number <= self.recovery.last_earlier() {
                        continue;
                    }
                    let failure = round[place].attempt.failure(part, &unavailable(&ledger), false);
                    round[place].attempt.apply(Event::Unsent(part, failure));
                }
            } else if is_due && !stalled.contains(&ledger) {
                let (door, bytes) = (link.door(), Bytes::from(bytes));
                // A crank's moment is rounded up, and an expiry is not, so this one ends only after the timeout.
                let span = expires.map(|due| {
                    Duration::from_millis(due.0.saturating_sub(Moment::now().0).saturating_add(2))
                });
                let answer = match span {
                    Some(span) => door.with_expiry(span).exchange(&ledger, bytes),
                    None => door.exchange(&ledger, bytes),
                };
                let Some(Err(error)) = answer.settled() else {
                    let firsts = parts
                        .iter()
                        .filter(|&&(place, part)| round[place].attempt.parts()[part].stage != Stage::Held);
                    self.index_sent(&ledger, &link, firsts.map(|&(place, _)| round[place].number));
                    late_refund.inspect(|number| self.note_late_refund(&ledger, *number));
                    let parts = parts
                        .into_iter()
                        .map(|(place, part)| (note_sent(&mut round[place], part), part))
                        .collect();
                    sent.push((Message { ledger, is_remote: link.is_remote, is_vote: false, parts }, answer));
                    continue;
                };
                self.stall(this, &ledger);
                stalled.insert(ledger.clone());
                refusal = Some(error);
            }
            parts.iter().for_each(|&(place, _)| self.links.owe(&ledger, round[place].number));
        }
        if has_failed {
            self.advance(round);
            self.gather_for_sound_links(this, round);
        }
        (sent, refusal)
    }

    /// A link that is not ready may have ended some tries, whose other ledgers must hear of that.
    fn gather_for_sound_links(&mut self, this: Ref<Self>, round: &Round) {
        for InHand { number, attempt } in round {
            let is_new = |part: usize| !self.links.is_owed(attempt.ledger(part), *number);
            if (0..attempt.parts().len()).any(|part| attempt.owes(part).is_some() && is_new(part)) {
                self.queue.push(this, *number);
            }
        }
    }

    fn batches(&self, round: &Round, draining: Option<&str>, links: Vec<Rc<Link>>) -> Vec<(String, Batch)> {
        let mut links = links.into_iter();
        let (mut batches, mut places, mut secret) = (Vec::<(String, Batch)>::new(), BTreeMap::new(), None);
        for (place, InHand { number, attempt }) in round.iter().enumerate() {
            let (number, mut outline, mut recalls, mut tag) = (*number, None, None, None);
            let is_alone = round.len() == 1 || self.suspects.contains(number);
            for (part, parcel) in attempt.parcels.iter().enumerate() {
                let Some(owed) = attempt.owes(part) else { continue };
                let mut open = || {
                    let ledger = attempt.ledger(part);
                    let link = links.next().unwrap_or_else(|| Rc::new(self.links.get(ledger)));
                    let is_due =
                        link.flow == Flow::Open || link.flow == Flow::Draining && draining == Some(ledger);
                    let (bytes, expires) = (Vec::with_capacity(512), Some(Moment(0)));
                    batches.push((
                        ledger.to_owned(),
                        Batch { link, is_due, bytes, parts: Vec::new(), expires, late_refund: None },
                    ));
                    batches.len() - 1
                };
                let nth = if is_alone {
                    // Later tries join no earlier message, since a ledger must get its reserves in order.
                    places.remove(attempt.ledger_bytes(part));
                    open()
                } else {
                    *places.entry(attempt.ledger_bytes(part)).or_insert_with(open)
                };
                let batch = &mut batches[nth].1;
                batch.parts.push((place, part));
                if !batch.is_due {
                    continue;
                }
                let secret = &*secret.get_or_insert_with(|| self.secret());
                let needs_share = matches!(owed, Owed::Reserve { .. } | Owed::End { with_share: true, .. });
                let share = needs_share.then(|| {
                    attempt.lend_share(part, outline.get_or_insert_with(|| attempt.outline(number, secret)))
                });
                let bytes = &mut batch.bytes;
                match owed {
                    Owed::Reserve { is_firm } => {
                        let (share, may_wait) = (share.expect("it needs one"), attempt.may_wait);
                        let timeout_ms = (!attempt.has_when).then_some(attempt.terms.timeout_ms);
                        append(
                            bytes,
                            &ItemOf::Reserve {
                                may_wait,
                                number,
                                share,
                                timeout_ms,
                                is_firm,
                                memo: &parcel.memo,
                            },
                        );
                    }
                    Owed::Mark => {
                        batch.late_refund.get_or_insert(number);
                        let (tag, share) = (secret.mark(number), Some(attempt.mark()));
                        append(
                            bytes,
                            &Item::End { number: number + 1, end: End::Refunded, tag, share, note: &[] },
                        );
                    }
                    Owed::End { end, with_share } => {
                        batch.late_refund = batch.late_refund.or(with_share.then_some(number));
                        let tag = *tag.get_or_insert_with(|| secret.tag(number, end));
                        let seal = attempt.seal_of_reason(number, Some(part), secret);
                        let sealed = seal.map(|seal| [&attempt.note[..], &seal].concat());
                        let note = sealed.as_deref().unwrap_or(&attempt.note);
                        append(bytes, &ItemOf::End { number, end, tag, share, note });
                    }
                    Owed::Recall => {
                        let terms = recalls.get_or_insert_with(|| self.terms_by_ledger(attempt))
                            [&batch.link.address]
                            .clone();
                        let owner =
                            Owner::clone(attempt.owner().expect("a try with no owner owes no recall"));
                        append(
                            bytes,
                            &Item::Recall {
                                owner,
                                id: attempt.id.clone(),
                                leg_count: attempt.leg_count,
                                terms,
                            },
                        );
                    }
                }
                let due = attempt.due.map(Moment).filter(|_| matches!(owed, Owed::Reserve { .. }));
                batch.expires = batch.expires.zip(due).map(|(latest, due)| latest.max(due));
            }
        }
        batches
    }

    /// A ledger that has several names is asked about a repeat only under the first.
    #[cold]
    fn recall_once(&self, attempt: &mut Try) {
        let mut asked = BTreeSet::new();
        for part in 0..attempt.parts().len() {
            if attempt.owes(part) == Some(Owed::Recall)
                && !asked.insert(self.links.get(attempt.ledger(part)).address)
            {
                attempt.apply(Event::RecalledElsewhere(part));
            }
        }
    }

    /// The accounts and amounts at each address, since one ledger may have several names.
    fn terms_by_ledger(&self, attempt: &Try) -> BTreeMap<String, Vec<(u64, i64)>> {
        let mut terms = BTreeMap::<_, Vec<_>>::new();
        for part in &attempt.terms.parts {
            let own = part.moves.iter().map(|it| (it.account, it.amount));
            terms.entry(self.links.get(&part.ledger).address).or_default().extend(own);
        }
        terms
    }
}

/// Returns the try's number.
fn note_sent(InHand { number, attempt }: &mut InHand, part: usize) -> u64 {
    attempt.apply(Event::Sent(part));
    attempt.parcels[part].memo.clear();
    attempt.sealed.clear();
    *number
}
