//! Sorting a settlement's legs into a part for each ledger. A ledger may be *split*: some ranges of its accounts are then
//! kept by other ledgers, which clients and statements know by its name.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use vatkeep_sdk::prelude::*;

use super::{
    Decided, Escrow, Label,
    attempt::{Part, Try},
    book::Found,
    links::{Flow, Link, hash_of, unavailable},
    tellers::{Scope, Teller},
};
use crate::{
    Side,
    id::Id,
    wire::{MAX_LEGS, Meaning, Move},
};

/// So many ledgers keep a try's sealed terms, unless their copies would have more legs than this in all.
const MOST_KEEPERS: usize = 16;
const MOST_KEPT_LEGS: usize = 4 * MAX_LEGS;
/// Any more parts than this have an index.
const SEARCHED: usize = 8;
const MOST_RANGES: usize = 64;

/// From each of these accounts on, the ledger that keeps it.
pub(super) type Split = Vec<(u64, String)>;

/// What a crank has read for its earlier legs, while it changes no teller and no link. It keeps the first so many of each.
#[derive(Default)]
pub(super) struct Atlas {
    pub tellers: Vec<(Ref<Teller>, Scope)>,
    /// Each is ready, and comes after the hash of its name.
    links: Vec<(u32, String, Rc<Link>)>,
    /// Links that have room, and are not too far behind for this timeout, or any longer one.
    timely: Vec<(Rc<Link>, u64)>,
}

impl Atlas {
    /// For a try whose reserves leave with others', too late to refuse its client.
    pub fn check_links(&mut self, attempt: &Try, links: &[Rc<Link>]) -> Result<()> {
        let span_ms = if attempt.has_when { u64::MAX } else { attempt.terms.timeout_ms };
        for link in links.iter().filter(|link| link.is_remote && link.flow == Flow::Open) {
            if !self.timely.iter().any(|(known, least_ms)| Rc::ptr_eq(known, link) && *least_ms <= span_ms) {
                link.door().with_expiry(Duration::from_millis(span_ms)).check()?;
                if self.timely.len() < MOST_KNOWN {
                    self.timely.push((link.clone(), span_ms));
                }
            }
        }
        Ok(())
    }
}

pub(super) const MOST_KNOWN: usize = 64;

#[derive(Default)]
pub(super) struct Routes {
    parts: Vec<Part>,
    links: Vec<Rc<Link>>,
    places: BTreeMap<String, usize>,
    /// The first part in each currency, and the sum of that currency's legs.
    sums: Vec<(usize, i128)>,
}

impl Routes {
    fn find(&self, ledger: &str) -> Option<usize> {
        self.parts
            .iter()
            .take(SEARCHED)
            .position(|part| part.ledger == ledger)
            .or_else(|| self.places.get(ledger).copied())
    }

    fn open(&mut self, ledger: String, named: Option<String>, link: Rc<Link>) -> usize {
        let place = self.parts.len();
        let known = self.sums.iter().position(|(first, _)| self.links[*first].currency == link.currency);
        let currency = known.unwrap_or_else(|| {
            self.sums.push((place, 0));
            self.sums.len() - 1
        });
        if place >= SEARCHED {
            self.places.insert(ledger.clone(), place);
        }
        self.parts.push(Part {
            ledger,
            named,
            moves: Vec::with_capacity(1),
            currency,
            keeps_terms: true,
            is_beside: !link.is_remote,
        });
        self.links.push(link);
        place
    }

    /// Each part's ledger, and the link to it.
    pub fn links(&self) -> impl Iterator<Item = (&str, &Link)> {
        self.parts.iter().map(|part| part.ledger.as_str()).zip(self.links.iter().map(|link| &**link))
    }

    pub fn into_parts(mut self) -> Result<(Vec<Part>, Vec<Rc<Link>>)> {
        ensure!(
            self.sums.iter().all(|(_, sum)| *sum == 0),
            "the legs' amounts must add up to zero in each currency"
        );
        let legs: usize = self.parts.iter().map(|part| part.moves.len()).sum();
        let keepers = MOST_KEEPERS.min(MOST_KEPT_LEGS / legs);
        if self.parts.len() > keepers {
            // As many other kernels as can have a copy.
            let mut kernels = BTreeSet::new();
            let ranks = self
                .links
                .iter()
                .map(|link| (!link.is_remote, !kernels.insert(link.address.split('/').next())));
            let mut ranked = Vec::from_iter(ranks.zip(0..));
            ranked.sort_unstable();
            ranked[keepers..]
                .iter()
                .for_each(|&(_, place): &(_, usize)| self.parts[place].keeps_terms = false);
        }
        Ok((self.parts, self.links))
    }
}

/// The ledgers that are split.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Splits {
    pub has_any: bool,
    #[map(name = "splits")]
    ranges: Map<String, Split>,
}

impl Splits {
    /// The other ledger that keeps this account, if it was split off.
    pub fn keeper_of(&self, ledger: &str, account: u64) -> Option<String> {
        let split = self.has_any.then(|| self.ranges.get(ledger))??;
        split.into_iter().rfind(|(first, _)| *first <= account).map(|it| it.1).filter(|it| it != ledger)
    }

    pub fn is_unused(&self) -> bool {
        !self.has_any
    }

    pub fn of(&self, ledger: &str) -> Split {
        self.ranges.get(ledger).unwrap_or_default()
    }

    pub fn set(&mut self, ledger: &str, split: &Split) {
        self.ranges.insert(ledger, split);
        self.has_any = true;
    }
}

pub(super) type Share = (String, String, i128);

impl Escrow {
    pub(super) fn list_shares(&self, names: &[(String, Option<Side>)]) -> Option<Vec<Option<Vec<Share>>>> {
        let shares = |(id, payer): &(String, Option<Side>)| {
            let Found::Kept(kept) = self.find_by(id, &Id::of(id), payer.as_ref())? else { return None };
            let mut parts = self.attempt(kept.number).map_or_else(Vec::new, |it| it.terms.parts.clone());
            if parts.iter().all(|it| it.named.is_none()) {
                parts.clear();
            }
            let shares = parts.into_iter().map(|part| {
                let sum = part.moves.iter().map(|it| i128::from(it.amount)).sum();
                (part.named.unwrap_or_else(|| part.ledger.clone()), part.ledger, sum)
            });
            Some(shares.collect())
        };
        self.splits.has_any.then(|| names.iter().map(shares).collect())
    }

    /// Names each leg of an outcome by the ledger that has its account, since mandates and their limits are that one's.
    pub(super) fn name_keepers(&self, row: &mut Decided) {
        let Some(attempt) = row.attempt.filter(|_| self.splits.has_any).and_then(|it| self.attempt(it))
        else {
            return;
        };
        for part in attempt.terms.parts.iter().filter(|part| part.named.is_some()) {
            for it in &part.moves {
                if let Some(leg) = row.legs.get_mut(it.leg as usize) {
                    leg.ledger = Label::Connected(part.ledger.clone());
                }
            }
        }
    }

    fn ready_link(&mut self, this: Ref<Self>, atlas: &mut Atlas, ledger: &str) -> Result<Rc<Link>> {
        let hash = hash_of(ledger.as_bytes());
        if let Some((.., link)) = atlas.links.iter().find(|(its, name, _)| *its == hash && name == ledger) {
            return Ok(link.clone());
        }
        let link = Rc::new(self.connected_link(this, ledger)?);
        if !self.is_ready(&link) || !self.recovery.is_open_in(link.met_in) {
            return Err(unavailable(ledger));
        }
        if atlas.links.len() < MOST_KNOWN {
            atlas.links.push((hash, ledger.to_owned(), link.clone()));
        }
        Ok(link)
    }

    /// Adds a leg at the ledger that its client has named, and returns its part.
    pub(super) fn route(
        &mut self,
        this: Ref<Self>,
        (atlas, routes): (&mut Atlas, &mut Routes),
        mut ledger: String,
        leg: Move,
        currency: Option<&str>,
    ) -> Result<usize> {
        let named =
            self.splits.keeper_of(&ledger, leg.account).map(|keeper| std::mem::replace(&mut ledger, keeper));
        named.as_deref().map(|name| self.connections.get(name)).transpose()?;
        let part = match routes.find(&ledger) {
            Some(part) => {
                // A part has one name. It must be each payer's, since that is whose own an ID is.
                ensure!(
                    routes.parts[part].named == named || leg.amount > 0,
                    "an earlier leg names the ledger `{ledger}` in another way"
                );
                part
            }
            None => {
                let link = self.ready_link(this, atlas, &ledger)?;
                routes.open(ledger, named, link)
            }
        };
        if let Some(stated) = currency {
            let ledger = routes.parts[part].name();
            ensure!(
                currency == routes.links[part].currency.as_deref(),
                "the ledger `{ledger}` is not in {stated}"
            );
        }
        routes.parts[part].moves.push(leg);
        routes.sums[routes.parts[part].currency].1 += i128::from(leg.amount);
        Ok(part)
    }

    /// Every name that leads to this account, and those of `others` that it lacks in that meaning.
    pub(super) fn spellings(&self, side: &Side, others: &[Meaning]) -> [Vec<String>; 2] {
        let home = |name: &str| {
            let link = self.links.find(self.splits.keeper_of(name, side.account).as_deref().unwrap_or(name));
            link.map(|it| it.address).filter(|it| !it.is_empty())
        };
        let own @ Some(_) = home(&side.ledger) else { return Default::default() };
        let has_moved =
            |name, address: &String| self.links.find(name).is_none_or(|it| it.address != *address);
        let others = others.iter().filter(|(name, address)| {
            home(name).is_none() || address.as_ref().is_some_and(|it| has_moved(name, it))
        });
        let others = others.map(|it| it.0.clone()).collect();
        [self.links.names().filter(|it| home(it) == own).collect(), others]
    }

    pub(super) fn homes(&self, name: &str) -> Option<Vec<String>> {
        let address = |name: &str| self.links.find(name).map(|it| it.address).filter(|it| !it.is_empty());
        crate::check_name(name, "a ledger's").ok()?;
        let keepers = self.splits.of(name);
        [name].into_iter().chain(keepers.iter().map(|it| &it.1[..])).map(address).collect()
    }

    pub(super) fn split_ledger(&mut self, ledger: &str, split: &Split) -> Result<()> {
        ensure!(split.len() <= MOST_RANGES, "split a ledger at most {MOST_RANGES} times");
        ensure!(
            split.is_sorted_by(|one, other| one.0 < other.0),
            "each range's first account must be above the last one's"
        );
        let currency = self.connections.get(ledger)?.currency;
        for (_, keeper) in split {
            ensure!(
                self.connections.get(keeper)?.currency == currency,
                "`{keeper}` is in another currency than `{ledger}`"
            );
        }
        self.splits.set(ledger, split);
        Ok(())
    }
}
