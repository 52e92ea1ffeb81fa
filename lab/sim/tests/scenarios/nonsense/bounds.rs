//! What a member says may be well formed, and yet too much.

use vatkeep_abi::NULL_BODY;
use vatkeep_kernel::census::Plant;
use vatkeep_wire::{
    Export, Payload, Question, ReplyTo, Target,
    reconcile::{Reconcile, Scope},
    trace::{Fact, Party, Trace},
};

use super::*;

/// The rogue may send large entries without waiting for credit.
fn wide<const N: usize>() -> (World, [Vat; N]) {
    wide_with(Limits::default())
}

pub(super) fn wide_with<const N: usize>(limits: Limits) -> (World, [Vat; N]) {
    let mut setup = large(limits);
    let links = &mut setup.engine.links;
    (links.base_window_bytes, links.max_window_bytes) = (4 << 20, 4 << 20);
    World::with_setup(1, setup)
}

pub(super) fn say(world: &mut World, to: Vat, entries: &[Entry<'_>]) {
    let first = world.taken_from_rogue(to.kernel) + 1;
    world.speak_as_rogue(to.kernel, &[batch(first, &Vec::from_iter(entries.iter().map(encode)))], &[]);
    let last = first - 1 + entries.len() as u64;
    assert!(world.run_until(10_000, |world| world.taken_from_rogue(to.kernel) == last), "it was not taken");
    world.run_for_ms(100);
}

pub(super) fn value(refs: impl IntoIterator<Item = Reference>) -> Payload<'static> {
    Payload { body: NULL_BODY, refs: refs.into_iter().collect() }
}

pub(super) fn call<'a>(target: Target, method: &'a str, args: Payload<'a>, result: u64) -> Entry<'a> {
    Entry::Call { target, method, args, reply: ReplyTo::Result(result), hops: 0 }
}

pub(super) fn forged(number: u64, tag: u64) -> Export {
    Export { number, tag: Tag(u128::from(tag).to_le_bytes()) }
}

pub(super) fn passed(number: u64, origin: Name) -> Reference {
    Reference::Promise(Passed { number, origin, hops: 0, alias: forged(0, number << 8).tag })
}

#[test]
fn a_trace_of_more_facts_than_a_kernel_sends_is_not_kept_or_passed_on() {
    let (mut world, [a, b]) = wide();
    world.share_object(b, a);
    world.cut(a.kernel, b.kernel);
    let incarnation = world.status(b.kernel).expect("it is running").incarnation;
    let trace = Trace::Found { id: 1, facts: vec![Fact::Truncated; 1_000_000], more: false };
    let relay =
        Entry::Relay { ahead: vec![Party { id: kernel_id(b.kernel), incarnation }], behind: vec![], trace };

    let Some(Entry::Relay { trace: Trace::Found { facts, .. }, .. }) = Entry::decode(&encode(&relay)) else {
        panic!("it must decode, since an honest kernel of an earlier release may have passed it on")
    };
    say(&mut world, a, &[relay]);

    assert!(facts.len() < 1 << 18);
    assert!(world.peer(a.kernel, b.kernel).expect("they have met").outbox_bytes < 1000);
}

#[test]
fn imports_that_share_one_number_do_not_put_their_count_out() {
    let (mut world, [a]) = wide();
    let (_, name) = name_of_root(&mut world, a);
    let imports = |world: &mut World| world.peer(a.kernel, world.rogue()).expect("it has spoken").imports;
    say(&mut world, a, &[call(Target::Object(forged(0, 0)), "x", value((0..5).map(|n| passed(n, name))), 1)]);
    for n in 0..5 {
        let refs = (0..16_384).map(|tag| Reference::Mine(forged(u64::MAX, n << 16 | tag)));
        say(
            &mut world,
            a,
            &[Entry::Resolve { question: Question::Passed(n), outcome: Ok(value(refs)), keep: true }],
        );
    }

    let scope = Scope::Range { from: 0, upto: u64::MAX, list: false };
    say(&mut world, a, &[Entry::Reconcile(Reconcile::Marker { id: 1, scope })]);

    assert_eq!(imports(&mut world), 5 * 16_384);
}

#[test]
fn a_count_of_imports_that_has_wrapped_is_mended_at_the_next_start() {
    let (mut world, [a, b]) = World::of(1);
    world.share_object(b, a);
    let imports = world.peer(a.kernel, b.kernel).expect("they have met").imports;
    world.kill(b.kernel);
    world.plant_difference(a.kernel, b.kernel, Plant::WrappedCount);
    create(&mut world, a);

    world.lose_power_and_recover(a.kernel);
    world.run_for_ms(1000);

    assert_eq!(world.peer(a.kernel, b.kernel).expect("they have met").imports, imports);
}

#[test]
fn a_flush_carries_nothing_and_waits_for_no_promise() {
    let (mut world, [a, b]) = wide();
    let (root, name) = name_of_root(&mut world, a);
    let (local, remote) = (open(&mut world, a, Some(DAY_S)), world.share_object(b, a));
    let rogue = Name { home: kernel_id(world.rogue()), incarnation: Incarnation(1), ..name };
    let share = world.script(move |vat| {
        let local = vat.get(local);
        vat.notify(vat.args[0], "take", &[local], Task::Nothing);
        Finish::DONE
    });
    let (ask, _) = world.rogue_call(root, name, "share", &[rogue], share);
    world.speak_as_rogue(a.kernel, &[batch(1, &[ask])], &[]);
    world.run_for_ms(100);
    let [Reference::Promise(held)] = world.given_to_rogue(a.kernel)[..] else {
        panic!("it holds no promise")
    };
    let body = vec![0; 1 << 20];
    let flush = |result| {
        let args = Payload { body: &body, refs: Default::default() };
        call(Target::Promise(Question::Passed(held.number)), "", args, result)
    };

    let open_promises = world.rows(a.kernel).open_promises;
    say(&mut world, a, &[flush(1), flush(2)]);
    assert_eq!(world.rows(a.kernel).open_promises, open_promises);

    world.cut(a.kernel, b.kernel);
    fulfil(&mut world, a, local, Some(remote));
    say(&mut world, a, &[flush(3)]);
    let onward = world.peer(a.kernel, b.kernel).expect("they have met");
    assert!(onward.awaited == 1 && onward.outbox_bytes < 1000, "{onward:?}");
}

#[test]
fn a_member_that_never_echoes_cannot_have_its_false_claims_remembered_without_end() {
    let (mut world, [a]) = wide();
    say(&mut world, a, &Vec::from_iter((0..70_000).map(|tag| Entry::Claim(forged(0, tag)))));
    let marker = world.markers_sent_to_rogue(a.kernel)[0];

    // Had it remembered them all, this digest would show a difference, and a pass through the table would begin.
    let echo = Reconcile::Echo { id: marker.0, upto: u64::MAX, digest: Default::default(), rows: vec![] };
    say(&mut world, a, &[Entry::Reconcile(echo)]);

    assert_eq!(world.markers_sent_to_rogue(a.kernel)[1].1, Scope::Total);
}

#[test]
fn a_member_can_have_only_so_much_relayed_that_has_not_been_acknowledged() {
    let (mut world, [a, b]) = wide();
    let object = world.share_object(b, a);
    let ahead = vec![Party {
        id: kernel_id(b.kernel),
        incarnation: world.status(b.kernel).expect("it runs").incarnation,
    }];
    let trace = Trace::Confirmed { id: 1, changed: vec![u64::MAX; 100_000], received: vec![] };
    let megabyte = Entry::Relay { ahead, behind: vec![], trace };
    let sent = |world: &mut World| world.peer(a.kernel, b.kernel).expect("they have met").sent;
    world.run_for_ms(100);
    let before = sent(&mut world);

    say(&mut world, a, &[megabyte.clone(), megabyte.clone(), megabyte.clone(), megabyte.clone()]);
    assert_eq!(sent(&mut world) - before, 2);

    assert_eq!(ping(&mut world, a, object), FULFILLED);
    let before = sent(&mut world);
    say(&mut world, a, &[megabyte]);
    assert_eq!(sent(&mut world) - before, 1);
}

#[test]
fn a_member_that_reads_nothing_gets_one_list_of_its_table() {
    let (mut world, [a]) = wide();
    let (_, name) = name_of_root(&mut world, a);
    let refs = (0..1000).map(|number| Reference::Mine(forged(number, 0)));
    let keep = Entry::Resolve { question: Question::Passed(0), outcome: Ok(value(refs)), keep: true };
    say(&mut world, a, &[call(Target::Object(forged(0, 0)), "x", value([passed(0, name)]), 1), keep]);

    let marker = Reconcile::Marker { id: 1, scope: Scope::Range { from: 0, upto: u64::MAX, list: true } };
    say(&mut world, a, &vec![Entry::Reconcile(marker); 100]);

    let outbox_bytes = world.peer(a.kernel, world.rogue()).expect("it has spoken").outbox_bytes;
    assert!((17_000..34_000).contains(&outbox_bytes), "{outbox_bytes}");
}
