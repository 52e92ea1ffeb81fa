//! The statements that one kernel holds, and which more it takes.
//!
//! A decision *counts* if the present governors have signed it, or their appointment upholds it. Any other is refused, so
//! governors who have been replaced have no power. One that was taken before their replacement was known has *lapsed*: it
//! is not passed on, and all that remains of it is whom and what it shut out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use vatkeep_wire::KernelId;

use crate::{
    Author, Change, Digest, Governors, PublicKey, Seat, Signed,
    seats::{MOST_OWN_STATEMENTS, Seats, reseat, without_clashes},
};

#[derive(Clone, Debug)]
pub struct Charter {
    /// In the order in which they were taken, so each follows what it rests on. The founding is first.
    held: Vec<Held>,
    places: BTreeMap<Digest, usize>,
    /// The place of each term's founding or appointment.
    terms: BTreeMap<u32, usize>,
    authors: BTreeSet<Author>,
    /// How many statements each member has made, by generation.
    spoken: BTreeMap<(KernelId, u32), usize>,
    /// Before and after clashes between members are settled.
    seats_apart: Seats,
    seats: Arc<Seats>,
    fingerprint: Digest,
}

#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub digest: Digest,
    pub signed: Arc<Signed>,
    pub counts: bool,
}

/// Two kernels with the same have nothing to tell each other.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub network: Digest,
    pub fingerprint: Digest,
}

#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
pub enum Refusal {
    #[error("it belongs to another network")]
    OtherNetwork,
    #[error("it does not begin with a network's founding")]
    NoFounding,
    #[error("a signature does not match it, so it was changed after it was signed")]
    FalseSignature,
    #[error("{needed} of the present governors must sign it, and only {signed} did")]
    TooFewGovernors { signed: usize, needed: u32 },
    #[error("{needed} of the governors that it appoints must sign it too, and only {signed} did")]
    TooFewSuccessors { signed: usize, needed: u32 },
    #[error("it is not signed with a key of that member")]
    NotTheMember,
    #[error(
        "that member has made {MOST_OWN_STATEMENTS} changes since its admission, and must be admitted again"
    )]
    TooManyChanges,
    #[error("other governors have already been appointed for term {0}")]
    RivalAppointment(u32),
    #[error("{0}")]
    Unsound(String),
}

#[derive(Default, Debug)]
pub struct Taken {
    pub new: Vec<Arc<Signed>>,
    pub refused: Vec<Refusal>,
}

impl PartialEq for Charter {
    fn eq(&self, other: &Self) -> bool {
        self.summary() == other.summary() && self.held.len() == other.held.len()
    }
}

pub(crate) fn check_quorum(governors: &Governors, signed: &Signed) -> Result<(), Refusal> {
    let refusal =
        || Refusal::TooFewGovernors { signed: governors.among(signed).len(), needed: governors.quorum };
    governors.have_passed(signed).then_some(()).ok_or_else(refusal)
}

/// Governors whose keys were mistyped could never be replaced.
fn check_successors(signed: &Signed) -> Result<(), Refusal> {
    match signed.change().governors().filter(|next| !next.have_passed(signed)) {
        Some(next) => {
            Err(Refusal::TooFewSuccessors { signed: next.among(signed).len(), needed: next.quorum })
        }
        None => Ok(()),
    }
}

fn check_signatures(signed: &Signed) -> Result<(), Refusal> {
    signed.check_form().map_err(Refusal::Unsound)?;
    signed.has_true_signatures().then_some(()).ok_or(Refusal::FalseSignature)
}

impl Charter {
    /// Anyone can found a network, so the caller must check [`Self::network`], or have its operator do so.
    pub fn found(founding: Signed) -> Result<Self, Refusal> {
        let charter = Self::recall([founding.clone()])?;
        check_quorum(charter.governors(), &founding)?;
        check_signatures(&founding).map(|()| charter)
    }

    /// From statements that this kernel has checked before, in the order of [`Self::statements`].
    pub fn recall(statements: impl IntoIterator<Item = Signed>) -> Result<Self, Refusal> {
        let mut statements = statements.into_iter().peekable();
        if !matches!(statements.peek().map(Signed::change), Some(Change::Found { .. })) {
            return Err(Refusal::NoFounding);
        }
        let mut charter = Self {
            held: Vec::new(),
            places: BTreeMap::new(),
            terms: BTreeMap::new(),
            authors: BTreeSet::new(),
            spoken: BTreeMap::new(),
            seats_apart: Seats::new(),
            seats: Arc::default(),
            fingerprint: Digest([0; 32]),
        };
        statements.for_each(|signed| charter.hold(signed.statement.digest(), signed.into()));
        charter.review(|_| true);
        Ok(charter)
    }

    /// Takes those that are new and valid. A false signature ends it, since checking costs more than sending.
    pub fn take(&mut self, mut statements: Vec<Signed>) -> Taken {
        // Appointments come first, so that nothing is taken from the governors that they replace.
        statements.sort_by_key(|it| {
            (it.change().author().is_some(), it.change().is_decision(), it.change().term())
        });
        let mut taken = Taken::default();
        for signed in statements {
            let digest = signed.statement.digest();
            let may_revive =
                |held: &Held| signed.change().is_decision() && !self.upholds(digest, &held.signed);
            if self.places.get(&digest).is_some_and(|&place| !may_revive(&self.held[place])) {
                continue;
            }
            match self.check_authority(digest, &signed).and_then(|()| check_signatures(&signed)) {
                Ok(()) => {
                    let signed = Arc::new(signed);
                    self.hold(digest, signed.clone());
                    taken.new.push(signed);
                }
                Err(refusal) => taken.refused.push(refusal),
            }
            if taken.refused.last() == Some(&Refusal::FalseSignature) {
                break;
            }
        }
        if !taken.new.is_empty() {
            // An appointment is about no one member, and may change any.
            let about: Option<BTreeSet<_>> = taken.new.iter().map(|it| it.change().member()).collect();
            self.review(|id| about.as_ref().is_none_or(|about| about.contains(id)));
        }
        taken
    }

    fn check_authority(&self, digest: Digest, signed: &Signed) -> Result<(), Refusal> {
        let change = signed.change();
        if signed.statement.network != Some(self.network()) || change.term() == Some(0) {
            return Err(Refusal::OtherNetwork);
        }
        match (change.author(), change.term()) {
            (Some(by), _) => {
                let mut signers = change.new_authors().into_iter().chain([by]);
                if !self.authors.contains(&by) || !signers.all(|it| signed.signatures.contains_key(&it.key)) {
                    return Err(Refusal::NotTheMember);
                }
                // One more than the most is kept. It locks the member out, whichever of its statements a kernel has.
                (self.spoken(by) <= MOST_OWN_STATEMENTS).then_some(()).ok_or(Refusal::TooManyChanges)
            }
            (_, Some(term)) if term <= self.term() => {
                let (_, &before) = self.terms.range(..term).next_back().expect("the founding is term 0");
                check_quorum(self.governors_at(before), signed).and_then(|()| check_signatures(signed))?;
                Err(Refusal::RivalAppointment(term))
            }
            (_, None) if self.upholds(digest, signed) => Ok(()),
            _ => check_quorum(self.governors(), signed).and_then(|()| check_successors(signed)),
        }
    }

    fn upholds(&self, digest: Digest, decision: &Signed) -> bool {
        matches!(self.appointment().signed.change(), Change::Appoint { upholds, .. } if upholds.contains(&digest))
            || self.governors().have_passed(decision)
    }

    fn hold(&mut self, digest: Digest, signed: Arc<Signed>) {
        if let Some(&place) = self.places.get(&digest) {
            self.held[place].signed = signed;
            return;
        }
        let change = signed.change();
        if let Some(term) = change.term() {
            self.terms.entry(term).or_insert(self.held.len());
        }
        if let Some(by) = change.author() {
            *self.spoken.entry((by.id, by.generation)).or_default() += 1;
        }
        self.authors.extend(change.new_authors());
        self.places.insert(digest, self.held.len());
        self.held.push(Held { digest, signed, counts: true });
    }

    fn review(&mut self, has_changed: impl Fn(&KernelId) -> bool) {
        let counts = |it: &Held| match it.signed.change() {
            change if change.is_decision() => self.upholds(it.digest, &it.signed),
            change => change.term().is_some(),
        };
        let counts = Vec::from_iter(self.held.iter().map(counts));
        let mut admitted = BTreeSet::new();
        for (held, counts) in self.held.iter_mut().zip(counts) {
            held.counts = counts;
            let (cards, generation) = held.signed.change().cards();
            admitted.extend(cards.iter().filter(|_| counts).map(|card| (card.id, generation)));
        }
        for held in &mut self.held {
            held.counts |=
                held.signed.change().author().is_some_and(|by| admitted.contains(&(by.id, by.generation)));
        }
        // Kernels that followed rival appointments agree again once they have the same latest one.
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.appointment().digest.0);
        let sorted = self.places.values().map(|&place| &self.held[place]);
        for held in sorted.filter(|it| it.counts && it.signed.change().term().is_none()) {
            hasher.update(&held.digest.0);
        }
        self.fingerprint = Digest(hasher.finalize().into());
        reseat(&mut self.seats_apart, &self.held, has_changed);
        self.seats = without_clashes(&self.seats_apart).into();
    }

    pub fn network(&self) -> Digest {
        self.held[0].digest
    }

    pub fn summary(&self) -> Summary {
        Summary { network: self.network(), fingerprint: self.fingerprint }
    }

    fn latest_term(&self) -> (u32, usize) {
        self.terms.last_key_value().map(|(term, place)| (*term, *place)).expect("the founding is term 0")
    }

    pub fn term(&self) -> u32 {
        self.latest_term().0
    }

    fn appointment(&self) -> &Held {
        &self.held[self.latest_term().1]
    }

    pub fn governors(&self) -> &Governors {
        self.governors_at(self.latest_term().1)
    }

    fn governors_at(&self, place: usize) -> &Governors {
        self.held[place].signed.change().governors().expect("a term has governors")
    }

    /// The governors, of any term, who have signed it.
    pub fn signers(&self, signed: &Signed) -> Vec<&str> {
        let names = self.terms.values().flat_map(|&place| self.governors_at(place).among(signed));
        BTreeSet::from_iter(names).into_iter().collect()
    }

    /// Every member that has ever been admitted.
    pub fn seats(&self) -> &BTreeMap<KernelId, Arc<Seat>> {
        &self.seats
    }

    /// Whether governors have given that member a new card, and it has not had the key since.
    pub fn has_replaced(&self, id: KernelId, key: PublicKey) -> bool {
        let generation = self.seats.get(&id).map_or(0, |seat| seat.generation);
        generation > 0 && !self.authors.contains(&Author { id, generation, key })
    }

    /// Whether that member has ever been said to have the key, rightly or not.
    pub fn has_listed(&self, id: KernelId, key: PublicKey) -> bool {
        self.authors.iter().any(|it| it.id == id && it.key == key)
    }

    /// The keys of a member that governors have withdrawn, or a key of which `is_heeded` holds.
    pub fn withdrawn_by(&self, id: KernelId, is_heeded: impl Fn(PublicKey) -> bool) -> BTreeSet<PublicKey> {
        let withdrawals = self.statements().filter_map(|(_, signed)| match signed.change() {
            Change::Admit { member, withdrawn, .. } if member.id == id => Some(withdrawn),
            Change::Revise { by, withdrawn, .. } if by.id == id && is_heeded(by.key) => Some(withdrawn),
            _ => None,
        });
        withdrawals.flatten().copied().collect()
    }

    pub(crate) fn spoken(&self, by: Author) -> usize {
        self.spoken.get(&(by.id, by.generation)).copied().unwrap_or(0)
    }

    pub(crate) fn held(&self) -> &[Held] {
        &self.held
    }

    pub(crate) fn authors(&self) -> &BTreeSet<Author> {
        &self.authors
    }

    /// The statement, and whether it counts.
    pub fn find(&self, digest: Digest) -> Option<(&Signed, bool)> {
        self.places.get(&digest).map(|&place| (&*self.held[place].signed, self.held[place].counts))
    }

    /// All, lapsed or not, in the order in which they were taken.
    pub fn statements(&self) -> impl Iterator<Item = (Digest, &Signed)> {
        self.held.iter().map(|it| (it.digest, &*it.signed))
    }

    /// Those that count, and so are passed on.
    pub fn current(&self) -> impl Iterator<Item = (Digest, &Signed)> {
        self.held.iter().filter(|it| it.counts).map(|it| (it.digest, &*it.signed))
    }

    /// The decisions that have lapsed.
    pub fn lapsed(&self) -> impl Iterator<Item = (Digest, &Signed)> {
        let lapsed = self.held.iter().filter(|it| !it.counts && it.signed.change().is_decision());
        lapsed.map(|it| (it.digest, &*it.signed))
    }

    /// What a kernel lacks, if these are the digests of its current statements.
    pub fn lacking(&self, has: &[Digest]) -> impl Iterator<Item = &Signed> {
        let has = BTreeSet::from_iter(has.iter().copied());
        self.current().filter(move |(digest, _)| !has.contains(digest)).map(|(_, signed)| signed)
    }
}
