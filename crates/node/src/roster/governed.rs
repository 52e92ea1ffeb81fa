//! The roster of a kernel that has a [`Charter`]. That speaks for every member which it has ever admitted. The operator's
//! own roster adds peers that it does not know, and can refuse a key of any, but can give none a key.

mod exchange;
pub(super) mod file;
mod spreading;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_charter::{Charter, Digest, Seat, Signed, Standing};
use vatkeep_wire::KernelId;

pub(crate) use self::{exchange::ALPN_NAME, spreading::Spreading};
use super::amendments::Amendments;
use crate::{
    Dir, Member, PublicKey, Roster,
    config::{check_address, check_name},
};

/// How much of which charter some copy has had. It is in the log, so a new leader or a restored store knows if it lacks any.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// How many networks the kernel has left.
    pub left: u32,
    pub network: Option<Digest>,
    pub term: u32,
    /// The founding, and the decisions and own changes that count. Within a term they only grow.
    pub statements: usize,
}

impl Mark {
    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    pub fn at(self, charter: Option<&Charter>) -> Self {
        let count =
            |it: &Charter| 1 + it.current().filter(|(_, it)| it.change().governors().is_none()).count();
        let (term, statements) = charter.map_or((0, 0), |charter| (charter.term(), count(charter)));
        Self { network: charter.map(Charter::network), term, statements, ..self }
    }

    /// Says only which network has been joined.
    pub fn bare(self) -> Self {
        Self { term: 0, statements: 0, ..self }
    }
}

/// `own` is the operator's roster, with its `amendments`.
pub(super) fn roster(charter: &Charter, own: Roster, amendments: &Amendments, us: KernelId) -> Roster {
    let listed = own.by_id();
    let mut members = Vec::new();
    for seat in charter.seats().values().filter(|seat| seat.is_on_the_roster() || seat.card.id == us) {
        let (mut member, listed) = (seat.card.clone(), listed.get(&seat.card.id));
        if member.id == us {
            // Its copies must reach each other, whatever has become of it.
            let unpublished = listed.iter().flat_map(|it| &it.keys).filter(|key| !seat.has_had(**key));
            member.keys.extend(unpublished);
        } else if is_shut_out(seat, amendments) {
            member.keys.clear();
        }
        // The operator may have a way of its own to a member, which holds until that one moves.
        if let Some(listed) = listed.filter(|it| it.id != us && !seat.has_moved) {
            member.addresses.clone_from(&listed.addresses);
        }
        member.keys.retain(|key| !amendments.is_withdrawn(*key));
        member.addresses.retain(|address| check_address(address).is_ok());
        if check_name(&member.name).is_err() {
            member.name = member.id.to_string();
        }
        members.push(member);
    }
    let seats = charter.seats().values();
    let taken = BTreeSet::from_iter(seats.flat_map(|seat| seat.card.keys.iter().chain(&seat.withdrawn)));
    let places = BTreeMap::from_iter(members.iter().map(|member| member.name.clone()).zip(0..));
    for mut member in own.members.into_iter().filter(|member| !charter.seats().contains_key(&member.id)) {
        member.keys.retain(|key| !taken.contains(key));
        // Payments go by name, so one that is in doubt is no one's.
        if let Some(&place) = places.get(&member.name) {
            [&mut members[place], &mut member].into_iter().for_each(|it| it.name = it.id.to_string());
        }
        members.push(member);
    }
    Roster::new(members)
}

fn is_shut_out(seat: &Seat, amendments: &Amendments) -> bool {
    seat.standing != Standing::Active || amendments.retired.contains(&seat.card.id)
}

/// The keys of members that are suspended, expelled or retired. They pass TLS only to be told so.
pub(super) fn outsiders(
    charter: &Charter,
    amendments: &Amendments,
    us: KernelId,
) -> Vec<(PublicKey, KernelId)> {
    let shut_out =
        charter.seats().values().filter(|seat| seat.card.id != us && is_shut_out(seat, amendments));
    let keys = shut_out.flat_map(|seat| seat.card.keys.iter().map(|&key| (key, seat.card.id)));
    keys.filter(|(key, _)| !amendments.is_withdrawn(*key)).collect()
}

/// Refuses an operator's change that the charter would hide.
pub(super) fn check_change(
    charter: &Charter,
    own: &Roster,
    [before, after]: [&Roster; 2],
    us: KernelId,
) -> Result<()> {
    let (own, before, after) = (own.by_id(), before.by_id(), after.by_id());
    for (id, seat) in charter.seats().iter().filter(|(id, _)| before.get(id) != after.get(id)) {
        let name = &seat.card.name;
        let (was, member) = before.get(id).zip(after.get(id)).with_context(|| {
            format!("only the governors admit or remove {name}; see `vatkeep charter propose`, or `vatkeep peer retire`")
        })?;
        ensure!(was.name == member.name, "the charter names this member {name}, for good");
        let is_allowed =
            |key| was.keys.contains(key) || seat.standing == Standing::Active && seat.card.keys.contains(key);
        ensure!(
            *id == us || member.keys.iter().all(is_allowed),
            "only {name} or the governors can give it a key"
        );
        let has_own_way = own.contains_key(id) && !seat.has_moved;
        ensure!(
            *id == us || was.addresses == member.addresses || has_own_way,
            "only {name} can change its addresses"
        );
    }
    Ok(())
}

/// The charter with this kernel's signed word for the change to its own entry. A key that the charter lacks can sign nothing.
pub(super) fn publish(
    charter: &Charter,
    dir: &Dir,
    amendments: &Amendments,
    was: &Member,
    own: &Member,
) -> Result<Charter> {
    let (mut charter, key) = (charter.clone(), dir.key()?);
    let can_sign = |seat: &&Seat| seat.is_on_the_roster() && seat.card.keys.contains(&key.public());
    let Some(card) =
        charter.seats().get(&own.id).map(|it| &**it).filter(can_sign).map(|seat| seat.card.clone())
    else {
        return Ok(charter);
    };
    let enact =
        |charter: &mut Charter, signed: Signed| charter.take(vec![signed]).refused.pop().map_or(Ok(()), Err);
    for added in own.keys.iter().filter(|it| !was.keys.contains(it) && !card.keys.contains(it)) {
        let is_next = dir.next_key()?.is_some_and(|next| next.public() == *added);
        ensure!(is_next, "a new key must sign for itself, so make it with `vatkeep key prepare`");
    }
    // It may have been prepared before the kernel joined.
    if let Some(next) =
        dir.next_key()?.filter(|it| own.keys.contains(&it.public()) && !card.keys.contains(&it.public()))
    {
        let signed = charter.add_key(own.id, &key, &next)?;
        enact(&mut charter, signed)?;
    }
    let withdrawn = card
        .keys
        .iter()
        .filter(|it| !own.keys.contains(it) && (was.keys.contains(it) || amendments.is_withdrawn(**it)));
    let withdrawn = BTreeSet::from_iter(withdrawn.copied());
    let addresses = Some(own.addresses.clone()).filter(|it| ![&was.addresses, &card.addresses].contains(&it));
    if addresses.is_some() || !withdrawn.is_empty() {
        let signed = charter.revise(own.id, &key, addresses, withdrawn)?;
        enact(&mut charter, signed)?;
    }
    Ok(charter)
}

/// What this kernel's operator should know of its charter.
pub(super) fn trouble(charter: &Charter, us: KernelId, key: PublicKey) -> Option<String> {
    let disputed = || {
        let name = &charter.seats().values().find(|seat| seat.is_disputed)?.card.name;
        Some(format!(
            "this kernel shuts out {name}, or a key of it, on the word of governors who had been replaced, and others may not; \
             see `vatkeep charter log --lapsed`, and have the present ones sign it"
        ))
    };
    let own = charter.seats().get(&us);
    match own.map_or(Standing::Lapsed, |seat| seat.standing) {
        Standing::Suspended => Some("the governors have suspended this kernel".into()),
        Standing::Expelled => Some("the governors have expelled this kernel".into()),
        Standing::Lapsed => Some("the present governors have not admitted this kernel".into()),
        Standing::Active if own.is_some_and(|seat| seat.card.keys.contains(&key)) => disputed(),
        Standing::Active => Some(format!(
            "the charter does not list this kernel's key, {key}; run `vatkeep key rotate` unless that one is new, and \
             have the governors admit `vatkeep member card`"
        )),
    }
}
