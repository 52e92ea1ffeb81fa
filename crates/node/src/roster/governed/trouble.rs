//! What a kernel's operator should know of its charter.

use vatkeep_charter::{Charter, Seat, Standing};
use vatkeep_wire::KernelId;

use crate::{Member, PublicKey, Roster, roster::amendments::Amendments};

const LAPSED: &str = "see `vatkeep charter log --lapsed`, and have the present governors sign it";

/// The worst of it. This copy runs with `key`.
pub fn trouble(
    charter: &Charter,
    in_force: &Roster,
    amendments: &Amendments,
    us: KernelId,
    key: PublicKey,
) -> Option<String> {
    let (own, members) = (charter.seats().get(&us), in_force.by_id());
    let of = |seat: &Seat| trouble_of(seat, members.get(&seat.card.id).copied(), in_force, amendments, us);
    match own.map_or(Standing::Lapsed, |seat| seat.standing) {
        Standing::Suspended => Some("the governors have suspended this kernel".into()),
        Standing::Expelled => Some("the governors have expelled this kernel".into()),
        Standing::Lapsed => Some(format!("the present governors have not admitted this kernel; {LAPSED}")),
        Standing::Active if own.is_some_and(|seat| seat.card.keys.contains(&key)) => {
            own.into_iter().chain(charter.seats().values()).find_map(|seat| of(seat))
        }
        Standing::Active => Some(format!(
            "the charter does not list this kernel's key, {key}; run `vatkeep key rotate` unless that one is new, and \
             have the governors admit `vatkeep member card`"
        )),
    }
}

fn trouble_of(
    seat: &Seat,
    member: Option<&Member>,
    in_force: &Roster,
    amendments: &Amendments,
    us: KernelId,
) -> Option<String> {
    let Member { id, name, keys, .. } = &seat.card;
    if seat.is_disputed {
        return Some(format!(
            "this kernel shuts out {name}, or a key of it, on the word of governors who had been replaced, and others may not; {LAPSED}"
        ));
    }
    if seat.has_lapsed_grant {
        return Some(format!(
            "an admission or a reinstatement of {name} has lapsed, since its governors had been replaced; {LAPSED}, or decide against it"
        ));
    }
    let member = member.filter(|_| !amendments.retired.contains(id))?;
    let is_held_back = |key: &&PublicKey| !member.keys.contains(key) && !amendments.is_withdrawn(**key);
    if let Some(key) = keys.iter().find(is_held_back).filter(|_| seat.standing == Standing::Active) {
        let claim = format!("run `vatkeep member set {name} --add-key {key}`");
        return Some(match *id == us {
            true => format!(
                "other members take the key {key} for this kernel's, but none of its copies is known to have made it; if one did, {claim}; \
                 if not, a key has been stolen, so rotate it, check the addresses, and have the governors admit `vatkeep member card`"
            ),
            false => format!(
                "this kernel refuses the new key of {name}, since a key that was withdrawn here has added it; if {name} confirms it, {claim}"
            ),
        });
    }
    let peer = (member.name != *name).then(|| in_force.find(name)).flatten()?;
    Some(format!(
        "the charter gives the name {name} to {id}, but here it stays with the peer {}; rename that one in the roster's file",
        peer.id
    ))
}
