//! The roster of a kernel that has a [`Charter`]. That speaks for every member which it has ever admitted. The operator's
//! own roster adds peers that it does not know, and can refuse a key of any, but can give none a key.
//!
//! This kernel's own keys are only those that its copies know of, since a thief with one of them can add more to the charter.

mod exchange;
pub(super) mod file;
mod moves;
mod spreading;
mod trouble;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_charter::{Charter, Digest, Seat, Signed, Standing};
use vatkeep_wire::KernelId;

pub(super) use self::trouble::trouble;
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
        let by_hand = listed.map_or(&[][..], |it| &it.keys);
        let is_vouched = |key| is_vouched(seat, listed.copied(), amendments, key);
        if member.id == us {
            // Its copies must reach each other, whatever has become of it, and whatever a thief has withdrawn.
            let withdrawn = charter.withdrawn_by(us, |key| is_vouched(key) || amendments.is_withdrawn(key));
            member.keys.retain(|key| is_vouched(*key));
            member.keys.extend(
                by_hand.iter().filter(|key| !seat.card.keys.contains(key) && !withdrawn.contains(key)),
            );
        } else if is_shut_out(seat, amendments) {
            member.keys.clear();
        } else {
            member.keys = trusted_keys(seat, listed.copied(), amendments);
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
        // Payments go by name, so it stays with the peer that had it before the governors gave it to another.
        if let Some(&place) = places.get(&member.name) {
            let yields = members[place].id == us || amendments.retired.contains(&member.id);
            let other = if yields { &mut member } else { &mut members[place] };
            other.name = other.id.to_string();
        }
        members.push(member);
    }
    Roster::new(members)
}

fn is_vouched(seat: &Seat, listed: Option<&Member>, amendments: &Amendments, key: PublicKey) -> bool {
    listed.is_some_and(|it| it.keys.contains(&key)) || amendments.gives(seat.card.id, key)
}

/// Those that another member has here while it is not shut out.
pub(super) fn trusted_keys(seat: &Seat, listed: Option<&Member>, amendments: &Amendments) -> Vec<PublicKey> {
    seat.keys_without(|key| amendments.is_withdrawn(key), |key| is_vouched(seat, listed, amendments, key))
}

/// The keys that governors have taken from other members. They pass TLS only to be shown the admission that did so.
pub(super) fn replaced(charter: &Charter, us: KernelId) -> BTreeMap<PublicKey, KernelId> {
    let others = charter.seats().iter().filter(|(id, _)| **id != us);
    let withdrawn = others.flat_map(|(&id, seat)| seat.withdrawn.iter().map(move |&key| (key, id)));
    withdrawn.filter(|&(key, id)| charter.has_replaced(id, key)).collect()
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
    let keys = |seat: &Seat| {
        let is_over = seat.standing == Standing::Expelled || amendments.retired.contains(&seat.card.id);
        let all = seat.card.keys.iter().chain(seat.withdrawn.iter().filter(|_| is_over));
        Vec::from_iter(
            all.filter(|key| is_over || !amendments.is_withdrawn(**key)).map(|&key| (key, seat.card.id)),
        )
    };
    shut_out.flat_map(|seat| keys(seat)).collect()
}

/// Refuses an edit of the file that would take a member's name for another kernel.
pub(super) fn check_names(dir: &Dir, before: &Roster, after: &Roster) -> Result<()> {
    let before = before.by_id();
    let is_new = |it: &&Member| before.get(&it.id).is_none_or(|was| was.name != it.name);
    let named = BTreeMap::from_iter(after.members.iter().filter(is_new).map(|it| (&it.name, it.id)));
    let charter = if named.is_empty() { None } else { file::load(dir)? };
    let Some(seats) = charter.as_ref().map(Charter::seats) else { return Ok(()) };
    for name in seats.values().filter(|seat| seat.is_on_the_roster()).map(|seat| &seat.card.name) {
        ensure!(
            named.get(name).is_none_or(|id| seats.contains_key(id)),
            "the roster's file names a peer {name}, as the charter does another kernel; choose another name"
        );
    }
    Ok(())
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
        let is_move = addresses.is_some();
        let signed = charter.revise(own.id, &key, addresses, withdrawn, &own.keys)?;
        if is_move {
            moves::remember(dir, signed.statement.digest())?;
        }
        enact(&mut charter, signed)?;
    }
    Ok(charter)
}
