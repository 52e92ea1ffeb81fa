//! Drafting statements from what a kernel knows, and finding those that the time since their drafting has overtaken.
//!
//! A kernel takes any valid statement from another, or the two would never agree. These checks are for where one is first
//! submitted, while someone can still be told.

use std::collections::BTreeSet;

use vatkeep_wire::KernelId;

use crate::{
    Author, Change, Charter, Digest, Governors, Member, PublicKey, Refusal, Seat, Signed, Signer, Standing,
    Subject,
    seats::{MOST_OWN_STATEMENTS, reach},
};

/// What governors are asked to decide.
#[derive(Clone, Debug)]
pub enum Motion {
    /// For a member, it replaces the keys and addresses.
    Admit(Member),
    Suspend(KernelId),
    Reinstate(KernelId),
    Expel(KernelId),
    Appoint(Governors),
}

macro_rules! require {
    ($holds:expr, $($why:tt)*) => {
        if !$holds {
            return Err(Refusal::Unsound(format!($($why)*)));
        }
    };
}

impl Charter {
    /// For governors to sign. `nonce` must be random.
    pub fn propose(&self, motion: Motion, nonce: u32) -> Result<Signed, Refusal> {
        let is_expulsion = matches!(motion, Motion::Expel(_));
        let subject = |id| {
            self.seat_or_lapsed(id, is_expulsion).map(|seat| Subject { id, name: seat.card.name.clone() })
        };
        let change = match motion {
            Motion::Admit(member) => {
                let seat = self.seats().get(&member.id);
                let keys = seat.iter().flat_map(|seat| &seat.card.keys).copied();
                let withdrawn = keys.filter(|key| !member.keys.contains(key)).collect();
                Change::Admit {
                    generation: self.next_generation(member.id),
                    seen: self.own_changes(member.id),
                    member,
                    withdrawn,
                }
            }
            Motion::Suspend(id) => Change::Suspend { member: subject(id)? },
            Motion::Reinstate(id) => {
                Change::Reinstate { member: subject(id)?, lifts: self.seat(id)?.suspensions.clone() }
            }
            Motion::Expel(id) => Change::Expel { member: subject(id)? },
            Motion::Appoint(governors) => {
                Change::Appoint { term: self.term().saturating_add(1), governors, upholds: self.decisions() }
            }
        };
        let proposal = Signed::new(Some(self.network()), nonce, change);
        self.vet(&proposal).map(|()| proposal)
    }

    /// Whether a proposal would still do what its signers read in it.
    pub fn vet(&self, proposal: &Signed) -> Result<(), Refusal> {
        const AGAIN: &str = "since this was proposed; propose it again";
        if proposal.statement.network != Some(self.network()) {
            return Err(Refusal::OtherNetwork);
        }
        proposal.check_form().map_err(Refusal::Unsound)?;
        if self.find(proposal.statement.digest()).is_some() {
            return Ok(());
        }
        match proposal.change() {
            Change::Admit { member, generation, seen, .. } => {
                let name = &member.name;
                require!(*generation == self.next_generation(member.id), "{name} has been admitted {AGAIN}");
                // A thief with its key could otherwise overtake every proposal.
                let is_suspended =
                    self.seats().get(&member.id).is_some_and(|it| it.standing == Standing::Suspended);
                require!(
                    is_suspended || *seen == self.own_changes(member.id),
                    "{name} has changed its keys or addresses {AGAIN}, or suspend it first"
                );
                self.vet_card(member)?;
            }
            Change::Suspend { member } => _ = self.seat_of(member, false)?,
            Change::Expel { member } => _ = self.seat_of(member, true)?,
            Change::Reinstate { member, lifts } => {
                let suspensions = &self.seat_of(member, false)?.suspensions;
                require!(!suspensions.is_empty(), "{} is not suspended", member.name);
                require!(suspensions.is_subset(lifts), "{} has been suspended {AGAIN}", member.name);
            }
            Change::Appoint { term, upholds, .. } => {
                require!(term.checked_sub(1) == Some(self.term()), "the governors have changed {AGAIN}");
                require!(*upholds == self.decisions(), "the governors have decided something else {AGAIN}");
            }
            Change::Found { .. } | Change::AddKey { .. } | Change::Revise { .. } => {}
        }
        Ok(())
    }

    fn next_generation(&self, id: KernelId) -> u32 {
        self.seats().get(&id).map_or(0, |seat| seat.generation.saturating_add(1))
    }

    fn own_changes(&self, id: KernelId) -> u32 {
        self.current().filter(|(_, it)| it.change().author().is_some_and(|by| by.id == id)).count() as u32
    }

    fn decisions(&self) -> BTreeSet<Digest> {
        let decisions = self.held().iter().filter(|it| it.counts && it.signed.change().is_decision());
        decisions.map(|it| it.digest).collect()
    }

    /// Payments go by name, so a name never passes to another member.
    fn vet_card(&self, Member { id, name, keys, .. }: &Member) -> Result<(), Refusal> {
        require!(name.parse::<KernelId>().is_err(), "a kernel's ID cannot be a name");
        let namesake = self.seats().values().find(|it| it.card.name == *name && it.card.id != *id);
        require!(namesake.is_none(), "another member has or had the name {name}");
        let claimed = self.authors().iter().find(|it| it.id != *id && keys.contains(&it.key));
        require!(claimed.is_none(), "another member has or had one of the keys of {name}");
        let Some(Seat { card, standing, withdrawn, .. }) = self.seats().get(id).map(|it| &**it) else {
            return Ok(());
        };
        require!(*standing != Standing::Expelled, "{name} was expelled, and can return only as a new kernel");
        let was = &card.name;
        require!(was == name || *was == id.to_string(), "the member with that ID is named {was}, for good");
        require!(
            !keys.iter().any(|key| withdrawn.contains(key)),
            "a key on the card of {name} was withdrawn"
        );
        Ok(())
    }

    fn seat(&self, id: KernelId) -> Result<&Seat, Refusal> {
        self.seat_or_lapsed(id, false)
    }

    fn seat_or_lapsed(&self, id: KernelId, may_be_lapsed: bool) -> Result<&Seat, Refusal> {
        let seat = self.seats().get(&id).filter(|seat| may_be_lapsed || seat.standing != Standing::Lapsed);
        let seat = seat.ok_or_else(|| Refusal::Unsound(format!("the governors have not admitted {id}")))?;
        require!(
            seat.standing != Standing::Expelled || seat.is_disputed,
            "{} has been expelled",
            seat.card.name
        );
        Ok(seat)
    }

    fn seat_of(&self, Subject { id, name }: &Subject, may_be_lapsed: bool) -> Result<&Seat, Refusal> {
        let seat = self.seat_or_lapsed(*id, may_be_lapsed)?;
        require!(seat.card.name == *name, "{id} is named {}, and not {name}", seat.card.name);
        Ok(seat)
    }

    fn author(&self, id: KernelId, key: PublicKey) -> Result<(Author, &Seat), Refusal> {
        let seat = self.seat(id)?;
        require!(seat.card.keys.contains(&key), "the charter does not list this kernel's key, {key}");
        let by = Author { id, generation: seat.generation, key };
        if self.spoken(by) < MOST_OWN_STATEMENTS { Ok((by, seat)) } else { Err(Refusal::TooManyChanges) }
    }

    /// The addresses of a member's own move, if other changes that it had not seen have undone it.
    pub fn overtaken_move(&self, digest: Digest) -> Option<&[String]> {
        let Change::Revise { by, version, addresses, .. } = self.find(digest)?.0.change() else {
            return None;
        };
        let (seat, place) = (self.seats().get(&by.id)?, (by.id, by.generation, version));
        let is_rival = |it: &Signed| matches!(it.change(), Change::Revise { by, version, .. } if (by.id, by.generation, version) == place);
        let has_rival = || self.statements().any(|(other, it)| other != digest && is_rival(it));
        (seat.generation == by.generation && seat.card.addresses != *addresses && has_rival())
            .then_some(addresses)
    }

    /// A member's word that `next` is its key too.
    pub fn add_key(&self, id: KernelId, key: &dyn Signer, next: &dyn Signer) -> Result<Signed, Refusal> {
        let (by, seat) = self.author(id, key.public())?;
        require!(!seat.withdrawn.contains(&next.public()), "{} was withdrawn for good", next.public());
        let change = Change::AddKey { by, key: next.public() };
        Ok(Signed::new(Some(self.network()), 0, change).signed_by(key).signed_by(next))
    }

    /// A member's word that it has these addresses, if it gives any, and no longer has the `withdrawn` keys.
    /// Of what those have added, only `key` and the `kept` ones stand, since a thief may have added the rest.
    pub fn revise(
        &self,
        id: KernelId,
        key: &dyn Signer,
        addresses: Option<Vec<String>>,
        withdrawn: BTreeSet<PublicKey>,
        kept: &[PublicKey],
    ) -> Result<Signed, Refusal> {
        let (by, seat) = self.author(id, key.public())?;
        require!(!withdrawn.contains(&by.key), "this kernel still uses the key {}", by.key);
        let line = reach(kept.iter().copied().chain([by.key]), seat.descents.iter().map(|it| (it.1, it.0)));
        let heirs = seat.descents.iter().filter(|it| withdrawn.contains(&it.0) && line.contains(&it.1));
        let heirs = heirs.map(|it| it.1).collect();
        let addresses = addresses.unwrap_or_else(|| seat.card.addresses.clone());
        let change =
            Change::Revise { by, version: seat.version.saturating_add(1), addresses, withdrawn, heirs };
        Ok(Signed::new(Some(self.network()), 0, change).signed_by(key))
    }
}
