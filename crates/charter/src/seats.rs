//! What a set of statements says of each member. Nothing here depends on their order.
//!
//! A member's keys descend from its latest admission: each later one was added by an earlier. A withdrawal names the keys that
//! the withdrawn one had rightly added, so whatever a thief adds with it, before or after, is cut off with it. Where statements
//! contradict each other, less is admitted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::Serialize;
use vatkeep_wire::KernelId;

use crate::{Change, Digest, Member, PublicKey, Subject, charter::Held};

/// In one generation. It bounds what a member can make every kernel store.
pub(crate) const MOST_OWN_STATEMENTS: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    Suspended,
    Expelled,
    /// Its admission has lapsed.
    Lapsed,
}

#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Seat {
    /// With the keys that it has while it is active.
    pub card: Member,
    pub standing: Standing,
    pub withdrawn: BTreeSet<PublicKey>,
    /// Whether it has ever had other addresses.
    pub has_moved: bool,
    /// A lapsed decision has suspended or expelled it or withdrawn a key, so other kernels may admit what this one does not.
    pub is_disputed: bool,
    /// A lapsed decision would have admitted it, given it a new card, or ended its suspension.
    pub has_lapsed_grant: bool,
    /// The keys of its latest admission, from which all others descend.
    pub(crate) roots: Vec<PublicKey>,
    pub generation: u32,
    pub(crate) version: u32,
    pub(crate) suspensions: BTreeSet<Digest>,
    /// Each key and one that it has rightly added.
    pub(crate) descents: BTreeSet<(PublicKey, PublicKey)>,
}

impl Seat {
    pub fn is_on_the_roster(&self) -> bool {
        matches!(self.standing, Standing::Active | Standing::Suspended)
    }

    /// Whether the key is or was rightly its own.
    pub fn has_had(&self, key: PublicKey) -> bool {
        self.card.keys.contains(&key) || self.withdrawn.contains(&key)
    }

    /// Its keys that have some other warrant than the word of one that `is_refused`.
    pub fn keys_without(
        &self,
        is_refused: impl Fn(PublicKey) -> bool,
        is_vouched: impl Fn(PublicKey) -> bool,
    ) -> Vec<PublicKey> {
        let vouched = self.descents.iter().map(|it| it.1).filter(|key| is_vouched(*key));
        let steps = self.descents.iter().copied().filter(|(elder, _)| !is_refused(*elder));
        let sound = reach(self.roots.iter().copied().chain(vouched), steps);
        self.card.keys.iter().copied().filter(|key| sound.contains(key) && !is_refused(*key)).collect()
    }
}

/// Those keys, and all that the steps lead to from them.
pub(crate) fn reach(
    from: impl Iterator<Item = PublicKey>,
    steps: impl Iterator<Item = (PublicKey, PublicKey)>,
) -> BTreeSet<PublicKey> {
    let (mut reached, mut due, steps) = (BTreeSet::new(), Vec::from_iter(from), BTreeSet::from_iter(steps));
    while let Some(key) = due.pop() {
        if reached.insert(key) {
            due.extend(steps.range((key, PublicKey([0; 32]))..=(key, PublicKey([255; 32]))).map(|it| it.1));
        }
    }
    reached
}

/// The statements about one member.
#[derive(Default)]
struct File<'a> {
    /// Each with its generation.
    cards: Vec<(&'a Held, &'a Member, u32)>,
    statements: Vec<&'a Held>,
}

pub(crate) type Seats = BTreeMap<KernelId, Arc<Seat>>;

/// Works out again those that may have changed, each as if there were no other member.
pub(crate) fn reseat(seats: &mut Seats, held: &[Held], has_changed: impl Fn(&KernelId) -> bool) {
    let mut files = BTreeMap::<KernelId, File>::new();
    for held in held {
        let (cards, generation) = held.signed.change().cards();
        for card in cards.iter().filter(|card| has_changed(&card.id)) {
            files.entry(card.id).or_default().cards.push((held, card, generation));
        }
        if let Some(id) = held.signed.change().member().filter(&has_changed) {
            files.entry(id).or_default().statements.push(held);
        }
    }
    seats.extend(files.iter().filter_map(|(id, file)| Some((*id, file.seat()?.into()))));
}

fn repeated<T: Ord + Copy>(items: impl Iterator<Item = T>) -> BTreeSet<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect()
}

/// Admissions that knew nothing of each other may give two members one name or key. Then neither has it.
pub(crate) fn without_clashes(apart: &Seats) -> Seats {
    let admitted = apart.values().filter(|seat| seat.standing != Standing::Lapsed);
    let keys = repeated(admitted.flat_map(|seat| seat.card.keys.iter().chain(&seat.withdrawn)));
    let names = repeated(apart.values().filter(|seat| seat.is_on_the_roster()).map(|seat| &seat.card.name));
    let mut seats = apart.clone();
    for seat in seats.values_mut().filter(|seat| seat.is_on_the_roster()) {
        if seat.card.keys.iter().any(|key| keys.contains(key)) {
            Arc::make_mut(seat).card.keys.retain(|key| !keys.contains(key));
        }
        if names.contains(&seat.card.name) || seat.card.name.parse::<KernelId>().is_ok() {
            Arc::make_mut(seat).card.name = seat.card.id.to_string();
        }
    }
    seats
}

impl File<'_> {
    fn seat(&self) -> Option<Seat> {
        let rank = |(held, _, generation): &&(&Held, &Member, u32)| (held.counts, *generation, held.digest);
        let &(admission, admitted, generation) = self.cards.iter().max_by_key(rank)?;
        let mut card = admitted.clone();
        for (_, rival, _) in self.cards.iter().filter(|it| it.0.counts && it.2 == generation) {
            card.keys.retain(|key| rival.keys.contains(key));
            if rival.name != admitted.name {
                card.name = card.id.to_string();
            }
        }
        let is_own =
            |held: &&Held| held.signed.change().author().is_some_and(|by| by.generation == generation);
        let own = Vec::from_iter(self.statements.iter().copied().filter(is_own));
        if own.len() > MOST_OWN_STATEMENTS {
            card.keys.clear();
        }
        let (roots, mut elsewhere) = (card.keys.clone(), card.keys.clone());
        descend(&mut elsewhere, &own, &[]);
        let lapsed = Vec::from_iter(self.cards.iter().map(|it| it.0).filter(|held| !held.counts));
        let (descents, withdrawn) = (descend(&mut card.keys, &own, &lapsed), self.withdrawn(|_| true));
        card.keys.retain(|key| !withdrawn.contains(key));
        let agreed = self.withdrawn(|held| held.counts);
        let is_disputed = elsewhere.iter().any(|key| !agreed.contains(key) && !card.keys.contains(key));

        let revisions = own.iter().filter_map(|held| match held.signed.change() {
            Change::Revise { by, version, addresses, .. } => Some((*version, held.digest, addresses, by.key)),
            _ => None,
        });
        let latest = revisions.clone().filter(|(.., key)| card.keys.contains(key)).max();
        latest.inspect(|(_, _, addresses, _)| card.addresses.clone_from(addresses));
        let mut places = self.cards.iter().map(|it| &it.1.addresses).chain(revisions.map(|it| it.2));
        let has_moved = places.any(|addresses| *addresses != card.addresses);

        let (suspensions, expulsion) = (self.suspensions(|_| true), self.expulsion());
        let is_disputed = is_disputed || suspensions != self.suspensions(|held| held.counts);
        let standing = match expulsion {
            Some(_) => Standing::Expelled,
            None if !admission.counts => Standing::Lapsed,
            None if suspensions.is_empty() => Standing::Active,
            None => Standing::Suspended,
        };
        let is_disputed = admission.counts && expulsion.map_or(is_disputed, |counts| !counts);
        let lifted = self.statements.iter().flat_map(|held| match held.signed.change() {
            Change::Reinstate { member, lifts } if self.is_about(member) => Some(lifts),
            _ => None,
        });
        let lifted = BTreeSet::from_iter(lifted.flatten().copied());
        let has_lapsed_grant = standing != Standing::Expelled
            && (self.cards.iter().any(|it| !admission.counts || it.2 > generation)
                || !suspensions.is_empty() && suspensions.is_subset(&lifted));
        let version = latest.map_or(0, |it| it.0);
        Some(Seat {
            card,
            standing,
            withdrawn,
            has_moved,
            is_disputed,
            has_lapsed_grant,
            roots,
            generation,
            version,
            suspensions,
            descents,
        })
    }

    /// A member can withdraw only keys of the same generation, so a new admission ends the power of every earlier key.
    fn withdrawn(&self, heeds: impl Fn(&Held) -> bool) -> BTreeSet<PublicKey> {
        let admitted = self
            .cards
            .iter()
            .flat_map(|(_, card, generation)| card.keys.iter().map(|key| (*generation, *key)));
        let added = self.statements.iter().flat_map(|held| held.signed.change().new_authors());
        let had = BTreeSet::from_iter(admitted.chain(added.map(|it| (it.generation, it.key))));
        let mut all = BTreeSet::new();
        for held in self.statements.iter().filter(|held| heeds(held)) {
            match held.signed.change() {
                Change::Admit { withdrawn, .. } => all.extend(withdrawn),
                Change::Revise { by, withdrawn, .. } => {
                    all.extend(withdrawn.iter().filter(|key| had.contains(&(by.generation, **key))))
                }
                _ => {}
            }
        }
        all
    }

    fn is_about(&self, Subject { id, name }: &Subject) -> bool {
        *name == id.to_string() || self.cards.iter().any(|(_, card, _)| card.name == *name)
    }

    fn suspensions(&self, heeds: impl Fn(&Held) -> bool) -> BTreeSet<Digest> {
        let (mut imposed, mut lifted) = (BTreeSet::new(), BTreeSet::new());
        for held in self.statements.iter().filter(|held| heeds(held)) {
            match held.signed.change() {
                Change::Suspend { member } if self.is_about(member) => _ = imposed.insert(held.digest),
                Change::Reinstate { member, lifts } if held.counts && self.is_about(member) => {
                    lifted.extend(lifts)
                }
                _ => {}
            }
        }
        &imposed - &lifted
    }

    /// If there is one, whether it counts.
    fn expulsion(&self) -> Option<bool> {
        let expels =
            |held: &&&Held| matches!(held.signed.change(), Change::Expel { member } if self.is_about(member));
        self.statements.iter().filter(expels).map(|held| held.counts).max()
    }
}

/// Adds to `keys` all that rightly descend from them, and returns each step. A `lapsed` admission still cuts off whatever
/// the keys that it withdrew have added without its knowing.
fn descend(keys: &mut Vec<PublicKey>, own: &[&Held], lapsed: &[&Held]) -> BTreeSet<(PublicKey, PublicKey)> {
    let mut added = BTreeMap::<PublicKey, BTreeSet<PublicKey>>::new();
    for held in own {
        if let Change::AddKey { by, key } = held.signed.change() {
            added.entry(by.key).or_default().insert(*key);
        }
    }
    for held in own {
        if let Change::Revise { withdrawn, heirs, .. } = held.signed.change() {
            for key in withdrawn {
                added.get_mut(key).into_iter().for_each(|added| added.retain(|it| heirs.contains(it)));
            }
        }
    }
    for held in lapsed {
        if let Change::Admit { member, withdrawn, .. } = held.signed.change() {
            let is_known = |key: &PublicKey| member.keys.contains(key) || withdrawn.contains(key);
            added
                .iter_mut()
                .filter(|(key, _)| withdrawn.contains(key))
                .for_each(|(_, it)| it.retain(is_known));
        }
    }
    let (mut known, mut descents, mut next) = (BTreeSet::from_iter(keys.clone()), BTreeSet::new(), 0);
    while let Some(&elder) = keys.get(next) {
        for heir in added.remove(&elder).unwrap_or_default() {
            descents.insert((elder, heir));
            keys.extend(known.insert(heir).then_some(heir));
        }
        next += 1;
    }
    descents
}
