use std::collections::BTreeSet;

use ring::signature::{Ed25519KeyPair, KeyPair};
use vatkeep_wire::KernelId;

use crate::*;

/// Governors have the keys from 100, and member `n` begins with key `n`.
struct Key(Ed25519KeyPair);

fn key(number: u32) -> Key {
    Key(Ed25519KeyPair::from_seed_unchecked(blake3::hash(&number.to_le_bytes()).as_bytes()).unwrap())
}

impl Signer for Key {
    fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().unwrap())
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).as_ref().try_into().unwrap())
    }
}

fn id(number: u32) -> KernelId {
    KernelId(u64::from(number).to_be_bytes())
}

fn card(number: u32, its_key: u32) -> Member {
    let (keys, addresses) = (vec![key(its_key).public()], vec![format!("host:{number}")]);
    Member { id: id(number), name: format!("k{number}"), keys, addresses }
}

fn two_of(numbers: [u32; 3]) -> Governors {
    Governors {
        quorum: 2,
        keys: numbers.map(|it| (it.to_string(), key(it).public())).into(),
        directory: None,
    }
}

fn sign(proposal: Signed, keys: &[u32]) -> Signed {
    keys.iter().fold(proposal, |proposal, it| proposal.signed_by(&key(*it)))
}

fn founded() -> Charter {
    let change = Change::Found { governors: two_of([100, 101, 102]), members: vec![card(1, 1), card(2, 2)] };
    Charter::found(sign(Signed::new(None, 0, change), &[100, 101])).unwrap()
}

fn give(charter: &mut Charter, signed: &Signed) -> Vec<Refusal> {
    charter.take(vec![signed.clone()]).refused
}

fn enact(charter: &mut Charter, signed: Signed) -> Signed {
    assert_eq!(give(charter, &signed), []);
    signed
}

fn passed(charter: &Charter, motion: Motion) -> Result<Signed, Refusal> {
    let next = if let Motion::Appoint(next) = &motion { next } else { charter.governors() };
    let names = [charter.governors(), next].into_iter().flat_map(|it| it.keys.keys().take(2));
    let governors = Vec::from_iter(names.map(|name| name.parse().unwrap()));
    Ok(sign(charter.propose(motion, charter.statements().count() as u32)?, &governors))
}

fn decide(charter: &mut Charter, motion: Motion) -> Signed {
    enact(charter, passed(charter, motion).unwrap())
}

fn rotate(charter: &mut Charter, member: u32, old: u32, new: u32) {
    enact(charter, charter.add_key(id(member), &key(old), &key(new)).unwrap());
    enact(charter, charter.revise(id(member), &key(new), None, [key(old).public()].into(), &[]).unwrap());
}

fn tell(from: &Charter, to: &mut Charter) -> Vec<Refusal> {
    let has = Vec::from_iter(to.current().map(|it| it.0));
    to.take(from.lacking(&has).cloned().collect()).refused
}

fn agree(one: &mut Charter, other: &mut Charter) {
    tell(one, other);
    tell(other, one);
    assert_eq!(one.summary(), other.summary());
}

fn standing(charter: &Charter, member: u32) -> Standing {
    charter.seats()[&id(member)].standing
}

#[track_caller]
fn assert_keys(charter: &Charter, member: u32, keys: &[u32]) {
    let listed = BTreeSet::from_iter(charter.seats()[&id(member)].card.keys.clone());
    assert_eq!(listed, keys.iter().map(|it| key(*it).public()).collect());
}

#[test]
fn a_decision_needs_true_signatures_of_a_quorum_of_this_networks_governors() {
    let mut charter = founded();
    let proposal = charter.propose(Motion::Expel(id(2)), 0).unwrap();
    let too_few = Refusal::TooFewGovernors { signed: 1, needed: 2 };
    assert_eq!(give(&mut charter, &sign(proposal.clone(), &[100, 100, 1, 2])), [too_few]);
    let mut altered = sign(proposal.clone(), &[100, 101]);
    altered.statement.nonce += 1;
    assert_eq!(give(&mut charter, &altered), [Refusal::FalseSignature]);
    let foreign = Signed::new(Some(Digest([1; 32])), 0, proposal.change().clone());
    assert_eq!(give(&mut charter, &sign(foreign, &[100, 101])), [Refusal::OtherNetwork]);
    assert_eq!(standing(&charter, 2), Standing::Active);
    enact(&mut charter, sign(proposal, &[102, 100]));
    assert_eq!(standing(&charter, 2), Standing::Expelled);
}

#[test]
fn a_decision_that_shows_its_signers_another_members_name_does_nothing() {
    let mut charter = founded();
    let change = Change::Expel { member: Subject { id: id(1), name: "k2".into() } };
    let signed = sign(Signed::new(Some(charter.network()), 0, change), &[100, 101]);
    assert!(charter.vet(&signed).is_err());
    enact(&mut charter, signed);
    assert_eq!([standing(&charter, 1), standing(&charter, 2)], [Standing::Active; 2]);
}

#[test]
fn a_reinstatement_does_not_end_a_later_suspension() {
    let mut charter = founded();
    decide(&mut charter, Motion::Suspend(id(2)));
    let spare = sign(charter.propose(Motion::Reinstate(id(2)), 77).unwrap(), &[100, 101]);
    let reinstatement = decide(&mut charter, Motion::Reinstate(id(2)));
    assert_eq!(standing(&charter, 2), Standing::Active);
    decide(&mut charter, Motion::Suspend(id(2)));
    assert!(charter.vet(&spare).is_err());
    charter.take(vec![reinstatement, spare]);
    assert_eq!(standing(&charter, 2), Standing::Suspended);
}

#[test]
fn a_member_speaks_only_for_itself_and_cannot_claim_or_withdraw_anothers_key() {
    let mut charter = founded();
    let (network, theirs) = (Some(charter.network()), key(2).public());
    let say = |change| sign(Signed::new(network, 0, change), &[1]);
    let by = Author { id: id(1), generation: 0, key: key(1).public() };
    let revise = |by| Change::Revise {
        by,
        version: 1,
        addresses: vec![],
        withdrawn: [theirs].into(),
        heirs: [].into(),
    };
    assert_eq!(give(&mut charter, &say(revise(Author { id: id(2), ..by }))), [Refusal::NotTheMember]);
    assert_eq!(give(&mut charter, &say(Change::AddKey { by, key: theirs })), [Refusal::NotTheMember]);
    enact(&mut charter, say(revise(by)));
    assert_eq!(charter.seats()[&id(2)].card, card(2, 2));
}

#[test]
fn what_a_thief_does_with_a_withdrawn_key_is_undone_where_it_was_believed() {
    let (mut knowing, mut behind) = (founded(), founded());
    rotate(&mut knowing, 1, 1, 11);
    rotate(&mut knowing, 1, 11, 12);
    let theft = behind.add_key(id(1), &key(1), &key(66)).unwrap();
    enact(&mut behind, theft);
    let detour = behind.revise(id(1), &key(66), Some(vec!["thief:1".into()]), [].into(), &[]).unwrap();
    enact(&mut behind, detour);
    agree(&mut knowing, &mut behind);
    assert_eq!([&knowing, &behind].map(|it| it.seats()[&id(1)].card.clone()), [card(1, 12), card(1, 12)]);
}

#[test]
fn rival_rotations_lock_the_member_out_until_governors_give_it_a_key_that_no_old_one_can_touch() {
    let (mut owner, mut thief) = (founded(), founded());
    rotate(&mut owner, 1, 1, 11);
    rotate(&mut thief, 1, 1, 66);
    let spite = thief.revise(id(1), &key(66), None, [key(12).public()].into(), &[]).unwrap();
    agree(&mut owner, &mut thief);
    assert_keys(&owner, 1, &[]);
    decide(&mut owner, Motion::Admit(card(1, 12)));
    enact(&mut owner, spite);
    assert_keys(&owner, 1, &[12]);
}

#[test]
fn an_admission_that_is_submitted_late_or_twice_brings_back_no_key() {
    let mut charter = founded();
    let twin = sign(charter.propose(Motion::Admit(card(3, 3)), 77).unwrap(), &[100, 101]);
    decide(&mut charter, Motion::Admit(card(3, 3)));
    let late = passed(&charter, Motion::Admit(card(3, 3))).unwrap();
    rotate(&mut charter, 3, 3, 13);
    enact(&mut charter, twin);
    assert_keys(&charter, 3, &[13]);
    assert!(charter.vet(&late).is_err());
    enact(&mut charter, late);
    assert_keys(&charter, 3, &[]);
}

#[test]
fn two_members_that_are_admitted_apart_under_one_name_are_both_denied_it() {
    let (mut one, mut other) = (founded(), founded());
    decide(&mut one, Motion::Admit(card(3, 3)));
    let namesake = Member { name: "k3".into(), ..card(4, 4) };
    assert!(passed(&one, Motion::Admit(namesake.clone())).is_err());
    decide(&mut other, Motion::Admit(namesake));
    agree(&mut one, &mut other);
    assert!(one.seats().values().all(|seat| seat.card.name != "k3"));
    decide(&mut one, Motion::Expel(id(4)));
    assert_eq!(one.seats()[&id(3)].card, card(3, 3));
}

#[test]
fn replaced_governors_have_no_power_but_their_decisions_reach_a_kernel_that_was_away() {
    let (mut charter, mut away) = (founded(), founded());
    decide(&mut charter, Motion::Admit(card(3, 3)));
    let late = passed(&charter, Motion::Expel(id(1))).unwrap();
    let rival = passed(&charter, Motion::Appoint(two_of([100, 101, 109]))).unwrap();
    decide(&mut charter, Motion::Appoint(two_of([102, 103, 104])));
    assert_eq!(give(&mut charter, &late), [Refusal::TooFewGovernors { signed: 0, needed: 2 }]);
    assert_eq!(give(&mut charter, &rival), [Refusal::RivalAppointment(1)]);
    away.take([&late].into_iter().chain(charter.lacking(&[])).cloned().collect());
    assert_eq!(away.seats(), charter.seats());
    assert_eq!([standing(&away, 1), standing(&away, 3)], [Standing::Active; 2]);
}

#[test]
fn decisions_that_an_appointment_missed_lapse_but_an_expulsion_stays_and_can_be_signed_again() {
    let (mut one, mut other) = (founded(), founded());
    let appointment = decide(&mut one, Motion::Appoint(two_of([102, 103, 104])));
    decide(&mut other, Motion::Admit(card(3, 3)));
    let expulsion = decide(&mut other, Motion::Expel(id(2)));
    assert!(other.vet(&appointment).is_err());
    agree(&mut one, &mut other);
    assert_eq!([standing(&other, 2), standing(&other, 3)], [Standing::Expelled, Standing::Lapsed]);
    assert!(other.seats()[&id(2)].is_disputed);
    enact(&mut one, sign(expulsion, &[103, 104]));
    agree(&mut one, &mut other);
    assert_eq!(one.seats()[&id(2)], other.seats()[&id(2)]);
    assert!(!other.seats()[&id(2)].is_disputed);
}

#[test]
fn a_suspension_that_an_appointment_missed_stays_in_dispute_until_it_is_lifted() {
    let (mut one, mut other) = (founded(), founded());
    decide(&mut one, Motion::Appoint(two_of([102, 103, 104])));
    decide(&mut other, Motion::Suspend(id(2)));
    agree(&mut one, &mut other);
    assert!(standing(&other, 2) == Standing::Suspended && other.seats()[&id(2)].is_disputed);
    decide(&mut other, Motion::Reinstate(id(2)));
    agree(&mut one, &mut other);
    assert_eq!(one.seats(), other.seats());
}

#[test]
fn a_members_own_change_overtakes_a_new_card_for_it_unless_it_is_suspended() {
    let mut charter = founded();
    let proposal = passed(&charter, Motion::Admit(card(1, 1))).unwrap();
    let addition = charter.add_key(id(1), &key(1), &key(11)).unwrap();
    enact(&mut charter, addition);
    assert!(charter.vet(&proposal).is_err());
    decide(&mut charter, Motion::Suspend(id(1)));
    assert_eq!(charter.vet(&proposal), Ok(()));
}

#[test]
fn an_appointment_that_both_sides_sign_unites_the_followers_of_rival_ones() {
    let (mut one, mut other) = (founded(), founded());
    decide(&mut one, Motion::Appoint(two_of([103, 104, 105])));
    decide(&mut one, Motion::Suspend(id(2)));
    decide(&mut other, Motion::Appoint(two_of([106, 107, 108])));
    assert!(tell(&one, &mut other).contains(&Refusal::RivalAppointment(1)));
    let union = sign(passed(&one, Motion::Appoint(two_of([103, 106, 109]))).unwrap(), &[106, 107]);
    enact(&mut one, union);
    agree(&mut one, &mut other);
    assert_eq!(one.seats(), other.seats());
}

#[test]
fn a_member_that_floods_the_charter_is_locked_out_and_no_more_is_stored() {
    let (mut charter, its_key) = (founded(), key(1));
    let by = Author { id: id(1), generation: 0, key: its_key.public() };
    let revise =
        |version| Change::Revise { by, version, addresses: vec![], withdrawn: [].into(), heirs: [].into() };
    let flood =
        (0..1100).map(|version| Signed::new(Some(charter.network()), 0, revise(version)).signed_by(&its_key));
    let flood = flood.collect();
    assert_eq!(charter.take(flood).new.len(), 1001);
    assert_keys(&charter, 1, &[]);
}

/// Four kernels make changes apart, and hear parts of each other's in any order.
#[test]
fn kernels_agree_in_the_end_and_none_ever_brings_back_a_withdrawn_key() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut kernels = vec![founded(); 4];
        let mut barred = vec![BTreeSet::new(); 4];
        let numbers = std::collections::BTreeMap::from_iter((1..80).map(|it| (key(it).public(), it)));
        for fresh in 10..80 {
            let (at, member) = (random.usize(..4), random.u32(1..6));
            let charter = &kernels[at];
            let keys = charter.seats().get(&id(member)).map_or(vec![], |seat| seat.card.keys.clone());
            let own = key(random.choice(&keys).map_or(member, |it| numbers[it]));
            let made = match random.u32(..16) {
                0 => passed(charter, Motion::Admit(card(member, member))),
                1 => passed(charter, Motion::Admit(card(member, fresh))),
                2 => passed(charter, Motion::Suspend(id(member))),
                3 => passed(charter, Motion::Reinstate(id(member))),
                4 if member == 5 => passed(charter, Motion::Expel(id(member))),
                5 if at == 0 => passed(charter, Motion::Appoint(two_of([100 + fresh, 101, 102]))),
                6 | 7 => charter.add_key(id(member), &own, &key(fresh)),
                8 | 9 => {
                    let withdrawn = random.choice(keys.clone()).into_iter().collect();
                    charter.revise(id(member), &own, Some(vec![format!("host:{fresh}")]), withdrawn, &keys)
                }
                _ => Err(Refusal::NoFounding),
            };
            let heard = made.map(|it| vec![it]).unwrap_or_else(|_| {
                let mut all = Vec::from_iter(kernels[random.usize(..4)].statements().map(|it| it.1.clone()));
                random.shuffle(&mut all);
                all.truncate(random.usize(..=all.len()));
                all
            });
            kernels[at].take(heard);
            for seat in kernels[at].seats().values() {
                let is_back = seat.card.keys.iter().any(|key| barred[at].contains(key));
                assert!(!is_back || !seat.is_on_the_roster(), "seed {seed}: {seat:?}");
                barred[at].extend(seat.withdrawn.clone());
                barred[at].extend(seat.card.keys.iter().filter(|_| seat.standing == Standing::Expelled));
            }
        }
        // The present governors sign again whatever has lapsed.
        for (from, to) in (0..48).map(|turn| (turn / 4 % 4, turn % 4)) {
            tell(&kernels[from].clone(), &mut kernels[to]);
            let again = kernels[to].lapsed().map(|(_, it)| sign(it.clone(), &[101, 102])).collect();
            kernels[to].take(again);
        }
        for charter in &kernels {
            let recalled = Charter::recall(charter.statements().map(|it| it.1.clone())).unwrap();
            assert_eq!(
                (charter.summary(), charter.seats()),
                (kernels[0].summary(), kernels[0].seats()),
                "seed {seed}"
            );
            assert_eq!(
                (recalled.summary(), recalled.seats()),
                (charter.summary(), charter.seats()),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_key_that_a_lapsed_admission_withdrew_can_add_no_other() {
    let (mut one, mut other, thief) = (founded(), founded(), founded());
    let addition = one.add_key(id(1), &key(1), &key(11)).unwrap();
    [&mut one, &mut other].into_iter().for_each(|it| drop(enact(it, addition.clone())));
    decide(&mut one, Motion::Appoint(two_of([102, 103, 104])));
    decide(&mut other, Motion::Admit(card(1, 11)));
    enact(&mut one, thief.add_key(id(1), &key(1), &key(66)).unwrap());
    let cover = one.revise(id(1), &key(66), None, [key(1).public()].into(), &[key(11).public()]).unwrap();
    enact(&mut one, cover);
    agree(&mut one, &mut other);
    assert_keys(&other, 1, &[11]);
    assert!(other.seats()[&id(1)].is_disputed);
}

/// One side of a cut withdraws a key, after `before`, while the other appoints governors.
fn withdraw_across_an_appointment(before: impl FnOnce(&mut Charter)) {
    let (mut one, mut other) = (founded(), founded());
    decide(&mut one, Motion::Appoint(two_of([102, 103, 104])));
    before(&mut other);
    decide(&mut other, Motion::Admit(card(1, 11)));
    tell(&other, &mut one);
    assert!(!one.seats()[&id(1)].card.keys.contains(&key(1).public()), "it takes the withdrawn key");
}

#[test]
#[should_panic = "it takes the withdrawn key"]
fn known_issue_a_withdrawal_that_crosses_an_appointment_holds_only_where_it_came_first() {
    withdraw_across_an_appointment(|_| {});
}

#[test]
#[should_panic = "it takes the withdrawn key"]
fn known_issue_the_followers_of_rival_appointments_miss_each_others_withdrawals() {
    withdraw_across_an_appointment(|it| drop(decide(it, Motion::Appoint(two_of([106, 107, 108])))));
}

#[test]
#[should_panic = "the member is shut out"]
fn known_issue_a_withdrawn_key_can_withdraw_its_successor() {
    let (mut owner, mut behind) = (founded(), founded());
    rotate(&mut owner, 1, 1, 11);
    let spite = behind.revise(id(1), &key(1), None, [key(11).public()].into(), &[]).unwrap();
    enact(&mut behind, spite);
    agree(&mut owner, &mut behind);
    assert!(!owner.seats()[&id(1)].card.keys.is_empty(), "the member is shut out");
}

#[test]
fn the_keys_of_replaced_governors_suspend_no_one_by_way_of_a_kernel_that_is_behind() {
    let (mut charter, mut behind) = (founded(), founded());
    decide(&mut charter, Motion::Appoint(two_of([102, 103, 104])));
    for member in [1, 2] {
        decide(&mut behind, Motion::Suspend(id(member)));
    }
    tell(&behind, &mut charter);
    assert_eq!([standing(&charter, 1), standing(&charter, 2)], [Standing::Active; 2]);
}
