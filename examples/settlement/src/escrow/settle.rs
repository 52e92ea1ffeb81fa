//! A client's call: taking its settlement, and getting the answer to it.

use std::collections::BTreeMap;

use vatkeep_sdk::{Eventual, prelude::*};

use super::{
    Escrow, Leg, Settlement, Status, WaitUntil,
    attempt::{Part, Terms, Try},
    flight::{Aloft, Flight},
    known::Known,
    links::{Flow, Link, unavailable},
    when::fingerprint,
};
use crate::{DEFAULT_TIMEOUT_MS, Refusal, id::Id, wire::Move};

/// Up to this many ledgers each keep a try's sealed terms.
const MOST_KEEPERS: usize = 4;

/// What a client's call does after a crank's work.
#[record]
pub(super) enum Next {
    Now(Status),
    Later(Promise<Status>),
    Fly(u64, Flight),
    /// The try waits for its `when`, and this is the promise of its answer.
    Watch(u64, Promise<Status>),
    Known(Box<Known>),
}

impl Next {
    /// To throw would take the crank back.
    pub fn answer(answer: Result<Status>) -> Self {
        answer.map_or_else(|error| Self::Later(Promise::rejected(error)), Self::Now)
    }

    /// For a call that cannot wait.
    pub fn into_promise(self) -> Promise<Status> {
        match self {
            Self::Later(answer) => answer,
            Self::Now(status) => {
                let (answer, reply) = Promise::open();
                reply.fulfil(status);
                answer
            }
            _ => unreachable!("the call cannot wait"),
        }
    }
}

#[tails]
impl Next {
    pub async fn take(self, this: Ref<Escrow>, when: Option<Promise>) -> Result<Eventual<Status>> {
        match self {
            Self::Now(status) => Ok(Eventual::Now(status)),
            Self::Later(answer) => Ok(Eventual::Later(answer)),
            Self::Fly(number, flight) => tail!(Escrow::settling(this, number, flight)),
            Self::Watch(number, answer) => {
                tail!(Escrow::await_when(this, number, answer, when.expect("it has one")))
            }
            Self::Known(known) => known.answer(when).await.map(Eventual::Now),
        }
    }
}

#[tails]
pub(super) async fn settle(
    this: Ref<Escrow>,
    settlement: Settlement,
    is_operator: bool,
) -> Result<Eventual<Status>> {
    this.update(|escrow| escrow.begin(this, &settlement, is_operator))?.take(this, settlement.when).await
}

/// A try's parts, as its legs are added.
#[derive(Default)]
pub(super) struct Routes {
    parts: Vec<Part>,
    links: Vec<Link>,
    /// Each ledger's part, once there are too many to search.
    places: BTreeMap<String, usize>,
    /// The first part in each currency, and the sum of that currency's legs.
    sums: Vec<(usize, i128)>,
}

impl Routes {
    fn find(&self, ledger: &str) -> Option<usize> {
        const SEARCHED: usize = 8;
        self.parts
            .iter()
            .take(SEARCHED)
            .position(|part| part.ledger == ledger)
            .or_else(|| self.places.get(ledger).copied())
    }

    fn open(&mut self, ledger: String, link: Link) -> usize {
        let place = self.parts.len();
        let known = self.sums.iter().position(|(first, _)| self.links[*first].currency == link.currency);
        let currency = known.unwrap_or_else(|| {
            self.sums.push((place, 0));
            self.sums.len() - 1
        });
        self.parts.push(Part { ledger, moves: Vec::with_capacity(1), currency, keeps_terms: true });
        self.links.push(link);
        if self.find(&self.parts[place].ledger).is_none() {
            self.places.insert(self.parts[place].ledger.clone(), place);
        }
        place
    }

    /// Of many ledgers, those that keep the terms are a payer's, and one at a third kernel if there is one.
    fn choose_keepers(&mut self) {
        if self.parts.len() <= MOST_KEEPERS {
            return;
        }
        let kernel = |part: usize| self.links[part].address.split('/').next();
        let payer = self.parts.iter().position(Part::pays).unwrap_or(0);
        let rank = |&part: &usize| (kernel(part) != kernel(payer), self.links[part].is_remote, part != payer);
        let other = (0..self.parts.len()).max_by_key(rank);
        (0..)
            .zip(&mut self.parts)
            .for_each(|(place, part)| part.keeps_terms = place == payer || Some(place) == other);
    }
}

impl Escrow {
    fn begin(&mut self, this: Ref<Self>, settlement: &Settlement, is_operator: bool) -> Result<Next> {
        let id = Id::of(&settlement.id);
        if let Some(found) = self.find_by(&settlement.id, &id) {
            return self.recognise(this, settlement, found).map(|known| Next::Known(known.into()));
        }
        settlement.check()?;
        self.retention.check(&id)?;
        let attempt = self.draft(this, id, settlement, is_operator)?;
        let has_company = self.has_company(&attempt);
        self.counts.admitted += 1;
        let number = self.counts.admitted;
        let mut round = vec![self.enter(number, attempt)];
        let aloft = if has_company {
            self.gather(this, &round);
            Aloft::default()
        } else {
            // Nothing has left yet, so to throw takes back the other reserves, and tells the client to try again.
            let (sent, refusal) = self.post(this, &mut round, None);
            refusal.map_or(Ok(()), Err)?;
            Aloft::of(&round, sent)
        };
        let has_when = settlement.when.is_some();
        let next = self.go_on_alone(this, number, round, aloft, !has_when);
        Ok(if has_when { Next::Watch(number, next.into_promise()) } else { next })
    }

    fn draft(&mut self, this: Ref<Self>, id: Id, settlement: &Settlement, is_operator: bool) -> Result<Try> {
        let Settlement { legs, timeout_ms, when, note, wait_until, reference, .. } = settlement;
        let (timeout_ms, has_when) = (timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS), when.is_some());
        let (mut routes, mut memos) = (Routes::default(), Vec::new());
        for (place, leg) in (0..).zip(legs) {
            let part = self.route(this, &mut routes, leg, is_operator).map_err(|error| {
                match error.data::<Refusal>() {
                    Some(refusal) => refusal.code.refusal(format!("leg {place}: {error}")),
                    None => format!("leg {place}: {error}").into(),
                }
            })?;
            routes.parts[part].moves.push(Move { leg: place, account: leg.account, amount: leg.amount });
            routes.sums[routes.parts[part].currency].1 += i128::from(leg.amount);
            memos.extend(leg.memo.as_ref().map(|memo| (part, memo)));
        }
        ensure!(
            routes.sums.iter().all(|(_, sum)| *sum == 0),
            "the legs' amounts must add up to zero in each currency"
        );
        for (part, link) in
            routes.parts.iter().zip(&routes.links).filter(|(_, link)| link.flow == Flow::Stalled)
        {
            Self::probe(link, &part.ledger, (!has_when).then_some(timeout_ms)).settled().transpose()?;
        }
        routes.choose_keepers();
        let (parts, reference, is_early) =
            (routes.parts, reference.clone(), *wait_until == WaitUntil::Decided);
        let mut attempt =
            Try::new(id, Terms { submitted: now(), parts, reference, timeout_ms, has_when, is_early });
        memos.into_iter().for_each(|(part, memo)| attempt.progress[part].memo.extend_from_slice(memo));
        attempt.note = note.clone().unwrap_or_default();
        attempt.when = when.map(fingerprint);
        attempt.due = (!has_when).then(|| Moment(Moment::now().0.saturating_add(timeout_ms)));
        Ok(attempt)
    }

    /// Returns the leg's part.
    fn route(&mut self, this: Ref<Self>, routes: &mut Routes, leg: &Leg, is_operator: bool) -> Result<usize> {
        let ledger = self.ledger_of(this, leg, is_operator)?;
        let part = match routes.find(&ledger) {
            Some(part) => part,
            None => {
                let link = self.connected_link(this, &ledger)?;
                if !self.is_ready(&link) {
                    return Err(unavailable(&ledger));
                }
                routes.open(ledger, link)
            }
        };
        if let Some(stated) = &leg.currency {
            let ledger = &routes.parts[part].ledger;
            ensure!(leg.currency == routes.links[part].currency, "the ledger `{ledger}` is not in {stated}");
        }
        Ok(part)
    }
}
