//! Two kernels with the same past and the same memory, as after a machine is rolled back to a snapshot. Only the
//! system's entropy tells them apart.

#[allow(dead_code)]
mod leader;

use std::{
    hash::Hasher,
    sync::atomic::{AtomicU64, Ordering},
};

use leader::{Leader, NULL};
use siphasher::sip128::{Hasher128, SipHasher24};
use vatkeep_abi::{CodeId, Delivery, End, Host, Time, ValueBuf, Vm};
use vatkeep_kernel::{LinkError, Request, RequestId, admin::Command};
use vatkeep_wire::{Ack, Hello, Incarnation, KernelId, Mark, Name, Tag};

const PEER: KernelId = KernelId([2; 8]);

struct Idle;

impl Vm for Idle {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, _: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1)
    }
}

fn entropy() -> [u8; 16] {
    static DRAWN: AtomicU64 = AtomicU64::new(1);
    u128::from(DRAWN.fetch_add(1, Ordering::Relaxed)).to_le_bytes()
}

fn greet(leader: &mut Leader, received: u64, mark: Option<Mark>) -> Result<(), LinkError> {
    let ours = leader.kernel.greet(PEER);
    answer(leader, ours, received, mark)
}

fn answer(leader: &mut Leader, ours: Hello, received: u64, mark: Option<Mark>) -> Result<(), LinkError> {
    let (incarnation, knows) = (Incarnation(1), ours.incarnation);
    let theirs = Hello { incarnation, knows, received, acknowledged: 0, mark, probe: false };
    leader.kernel.connect(PEER, ours, theirs)
}

/// The kernel as it is in the snapshot, with a link up.
fn snapshot() -> Leader {
    let mut leader = Leader::new(Idle, |checkpoint| checkpoint);
    leader.kernel.set_roster(&[PEER]);
    greet(&mut leader, 0, None).unwrap();
    leader.turn();
    leader.kernel.outgoing(PEER, 1 << 16).expect("a link begins with a marker");
    leader.kernel.set_entropy(entropy);
    leader
}

/// Sends the peer one entry, and returns the mark that goes with it.
fn claim(leader: &mut Leader, number: u64) -> Mark {
    let name = Name { home: PEER, incarnation: Incarnation(1), number, tag: Tag([0; 16]) };
    leader.kernel.request(RequestId(number), Request::Admin(Box::new(Command::Import { name })));
    leader.turn();
    leader.kernel.outgoing(PEER, 1 << 16).expect("it claims the object").mark
}

/// Such a program kept no note of how old a module is.
#[test]
fn a_later_module_that_the_program_of_0_4_installed_runs_on_after_a_restore() {
    const INSTALLS: u8 = 57;
    let mut leader = Leader::new(Idle, |checkpoint| checkpoint);
    let root = leader.deploy("vat");
    leader.erase_table(INSTALLS);

    leader.start_again(Idle, vatkeep_kernel::Start::NewIncarnation { after: Incarnation(1) });

    leader.call(root, "any");
}

#[test]
fn they_give_out_different_urls() {
    assert_ne!(snapshot().deploy("vat"), snapshot().deploy("vat"));
}

#[test]
fn each_is_fenced_by_a_peer_that_saw_the_other_however_many_entries_it_has_sent() {
    for (sent, is_still_connected) in [(1, false), (1, true), (2, false), (5, false)] {
        let (mut lost, mut present) = (snapshot(), snapshot());
        let seen = [1, 2].map(|number| claim(&mut lost, number))[1];
        (0..sent).for_each(|number| _ = claim(&mut present, 10 + number));
        if !is_still_connected {
            present.kernel.disconnect(PEER);
        }
        present.deploy("more");
        lost.kernel.disconnect(PEER);

        assert_eq!(greet(&mut present, 3, Some(seen)), Err(LinkError::Fenced));
        assert_eq!(greet(&mut lost, 3, Some(seen)), Ok(()));
    }
}

#[test]
fn that_is_so_even_if_it_crashes_before_it_finds_its_old_link_dead() {
    for sent in [0, 2, 50] {
        let (mut lost, mut present) = (snapshot(), snapshot());
        let seen = [1, 2].map(|number| claim(&mut lost, number))[1];
        (0..sent).for_each(|number| _ = claim(&mut present, 10 + number));
        ["one", "two", "three"].into_iter().for_each(|vat| _ = present.deploy(vat));
        for leader in [&mut lost, &mut present] {
            leader.crash_and_restart(Idle);
            leader.kernel.set_roster(&[PEER]);
        }

        assert_eq!(greet(&mut present, 3, Some(seen)), Err(LinkError::Fenced));
        assert_eq!(greet(&mut lost, 3, Some(seen)), Ok(()));
    }
}

/// The peer checks only the mark in our greeting. If it was rolled back to between the two, it would not learn so.
#[test]
fn a_greeting_that_lacks_the_peers_newest_mark_makes_no_link() {
    let mut leader = snapshot();
    let ours = leader.kernel.greet(PEER);
    let mark = claim(&mut leader, 1);
    leader.kernel.acknowledge(PEER, Ack { received: 2, mark }).unwrap();

    assert_eq!(answer(&mut leader, ours, 2, None), Err(LinkError::Stale));
    assert_eq!(greet(&mut leader, 2, None), Ok(()));
}

#[test]
fn one_that_goes_back_to_before_its_first_start_is_fenced_by_a_peer_that_proves_it() {
    let mut lost = snapshot();
    let (knows, mark) = (lost.kernel.greet(PEER).incarnation, claim(&mut lost, 1));
    let forged = Mark { branch: mark.branch + 1, ..mark };
    let begin_and_hear = |after, marks: &[Mark]| {
        let mut again = Leader::begin(Idle, |checkpoint| checkpoint, Time(1000), after);
        again.kernel.set_roster(&[PEER]);
        let hear = |&mark: &Mark| {
            let ours = again.kernel.greet(PEER);
            let theirs = Hello { incarnation: Incarnation(1), knows, mark: Some(mark), ..ours };
            again.kernel.connect(PEER, ours, theirs)
        };
        marks.iter().try_for_each(hear)
    };
    assert_eq!(begin_and_hear(Incarnation(0), &[mark]), Err(LinkError::Fenced));
    assert_eq!(begin_and_hear(Incarnation(1), &[mark]), Ok(()), "its operator asked for this incarnation");
    assert_eq!(begin_and_hear(Incarnation(0), &[forged, mark]), Ok(()), "a peer has one guess");
}

/// A store that is put back to before an upgrade runs that release, and takes a mark that it cannot check for a lie.
#[test]
fn a_mark_has_the_proof_that_release_0_4_0_expects() {
    let mut leader = snapshot();
    let (incarnation, mark) = (leader.kernel.greet(PEER).incarnation, claim(&mut leader, 1));
    // The store's secret is among the first things that are drawn from its first boot's entropy.
    let key = blake3::derive_key("vatkeep random numbers", &[1; 32]);
    let proof = |draw: u64| {
        let secret =
            SipHasher24::new_with_key(key.first_chunk().unwrap()).hash(&draw.to_le_bytes()).as_bytes();
        let mut hasher = SipHasher24::new_with_key(&secret);
        hasher.write_u8(1);
        [incarnation.0, mark.branch, mark.position].iter().for_each(|part| hasher.write_u64(part.to_le()));
        Tag(hasher.finish128().as_bytes())
    };
    assert!((1..10).any(|draw| proof(draw) == mark.proof));
}

#[test]
fn a_mark_that_was_made_for_another_peer_fences_no_one() {
    let (mut leader, other) = (snapshot(), KernelId([3; 8]));
    leader.kernel.set_roster(&[PEER, other]);
    let greet_as_other = |leader: &mut Leader, mark| {
        let ours = leader.kernel.greet(other);
        let theirs = Hello { incarnation: Incarnation(1), knows: ours.incarnation, mark, ..ours };
        leader.kernel.connect(other, ours, theirs)
    };
    greet_as_other(&mut leader, None).unwrap();
    leader.turn();
    let mark = claim(&mut leader, 1);
    assert!(matches!(greet_as_other(&mut leader, Some(mark)), Err(LinkError::Violation(_))));
    assert_eq!(greet(&mut leader, 2, Some(mark)), Ok(()));
}

/// The greeting that a first store needs, to learn that it is not the first, may be lost.
#[test]
fn a_peers_earlier_incarnation_is_shown_until_the_new_one_has_given_a_mark() {
    let mut leader = snapshot();
    let marks = [1, 2].map(|branch| Mark { branch, position: 1, proof: Tag([0; 16]) });
    leader.kernel.acknowledge(PEER, Ack { received: 1, mark: marks[0] }).unwrap();
    for _ in 0..100 {
        let ours = leader.kernel.greet(PEER);
        assert_eq!((ours.knows, ours.mark), (Incarnation(1), Some(marks[0])));
        let theirs = Hello {
            incarnation: Incarnation(2),
            knows: Incarnation(0),
            received: 0,
            acknowledged: 0,
            mark: None,
            probe: false,
        };
        leader.kernel.connect(PEER, ours, theirs).unwrap();
        leader.turn();
    }
    leader.kernel.outgoing(PEER, 1 << 16).expect("a link begins with a marker");
    leader.kernel.acknowledge(PEER, Ack { received: 1, mark: marks[1] }).unwrap();
    let ours = leader.kernel.greet(PEER);
    assert_eq!((ours.knows, ours.mark), (Incarnation(2), Some(marks[1])));
}

/// What the peer is shown after it has greeted us as this incarnation.
fn shown_after(leader: &mut Leader, incarnation: u64) -> (Incarnation, Option<Mark>) {
    let (ours, incarnation) = (leader.kernel.greet(PEER), Incarnation(incarnation));
    let theirs =
        Hello { incarnation, knows: Incarnation(0), received: 0, acknowledged: 0, mark: None, probe: false };
    _ = leader.kernel.connect(PEER, ours, theirs);
    leader.turn();
    let ours = leader.kernel.greet(PEER);
    (ours.knows, ours.mark)
}

#[test]
fn that_earlier_incarnation_is_told_of_the_new_one_if_it_returns() {
    let (mut leader, mark) = (snapshot(), Mark { branch: 1, position: 1, proof: Tag([0; 16]) });
    leader.kernel.acknowledge(PEER, Ack { received: 1, mark }).unwrap();
    assert_eq!(shown_after(&mut leader, 2), (Incarnation(1), Some(mark)));
    leader.kernel.disconnect(PEER);

    assert_eq!(shown_after(&mut leader, 1), (Incarnation(2), None));

    assert_eq!(shown_after(&mut leader, 2), (Incarnation(1), Some(mark)));
    assert!(leader.kernel.outgoing(PEER, 1 << 16).is_none(), "a greeting that lacked the mark made a link");
}
