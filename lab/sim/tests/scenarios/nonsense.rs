//! A member that lies or babbles loses its connection, and harms nothing.

mod account;
mod bounds;

use vatkeep_abi::Rejection;
use vatkeep_sim::{batch, encode, export_of, kernel_id};
use vatkeep_wire::{
    Entry, Hello, Incarnation, Mark, Name, Passed, Question, Receipt, Reference, Tag, trace::Party,
};

use crate::*;

pub fn name_of_root(world: &mut World, vat: Vat) -> (Id, Name) {
    let root = world.root(vat);
    let Reply::Name(name) = world.admin(vat.kernel, Command::Share { url: root.token }) else {
        panic!("no name")
    };
    (root.label.id, name)
}

#[test]
fn nothing_past_a_gap_in_the_stream_is_run_or_acknowledged() {
    let (mut world, [a]) = World::of(1);
    let (root, name) = name_of_root(&mut world, a);
    let [first, third] =
        ["first", "third"].map(|method| world.rogue_call(root, name, method, &[], Task::Nothing).0);
    world.speak_as_rogue(a.kernel, &[batch(1, &[first])], &[]);
    world.run_for_ms(100);

    world.speak_as_rogue(a.kernel, &[batch(3, &[third])], &[]);
    world.run_for_ms(100);

    assert_eq!((world.deliveries(root), world.taken_from_rogue(a.kernel)), (vec!["first"], 1));
    assert_eq!(world.counters().get("violations"), 1);
}

#[test]
fn an_entry_that_is_sent_again_does_not_run_again() {
    let (mut world, [a]) = World::of(1);
    let (root, name) = name_of_root(&mut world, a);
    let frames = [batch(1, &[world.rogue_call(root, name, "pay", &[], Task::Nothing).0])];

    for _ in 0..2 {
        world.speak_as_rogue(a.kernel, &frames, &[]);
        world.run_for_ms(100);
    }

    assert_eq!(world.deliveries(root), ["pay"]);
}

#[test]
fn bytes_that_are_no_frame_or_entry_close_the_connection_and_change_nothing() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(a, b);
    world.run_until_settled();
    let rows = world.rows(a.kernel);

    for (frames, trailer) in
        [(vec![], &[0xff; 16][..]), (vec![], &[1, 0, 0, 0, 99]), (vec![batch(1, &[vec![99]])], &[])]
    {
        world.speak_as_rogue(a.kernel, &frames, trailer);
        world.run_for_ms(100);
    }

    assert_eq!(world.counters().get("violations"), 3);
    assert_eq!((world.rows(a.kernel), world.taken_from_rogue(a.kernel)), (rows, 0));
    assert_eq!(ping(&mut world, b, object), FULFILLED);
}

#[test]
fn a_forged_name_never_equals_or_reaches_the_real_object_and_harms_no_link() {
    let (mut world, [a, c]) = World::of(1);
    let ((real, real_name), (c_root, c_name)) = (name_of_root(&mut world, a), name_of_root(&mut world, c));
    world.introduce(a, c);
    world.run_until_settled();
    let (keep, handshakes) = (world.keeping(), world.counters().get("handshakes"));

    let names = [(); 30].map(|()| world.forge(real_name));
    let (entry, forged) = world.rogue_call(c_root, c_name, "take", &names, keep);
    world.speak_as_rogue(c.kernel, &[batch(1, &[entry])], &[]);
    world.run_for_ms(1);

    for forged in forged {
        assert!(!world.crank(c, move |vat| vat.get(real).is(vat.get(forged))));
        assert!(matches!(ping(&mut world, c, forged), Some(Err((_, Effect::DidNotRun)))));
    }
    assert_eq!(ping(&mut world, c, real), FULFILLED);
    assert_eq!(world.deliveries(real), ["ping"]);
    assert_eq!(world.counters().get("handshakes"), handshakes + 1);
}

#[test]
fn a_member_cannot_report_the_failure_of_a_send_that_it_was_not_sent() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let send = world.notify(a, object, "pay");
    let error = vatkeep_abi::Rejection::new(Code::Revoked, Effect::DidNotRun, "a lie");
    let lie = Entry::Failed {
        receipt: Receipt { vat: 0, label: send.label(), proof: [0; 8] },
        method: "pay",
        error,
    };

    world.speak_as_rogue(a.kernel, &[batch(1, &[postcard::to_stdvec(&lie).unwrap()])], &[]);
    world.run_for_ms(100);

    assert_eq!((world.outcome(send), world.counters().get("violations")), (None, 1));
}

#[test]
fn a_kernels_only_peer_cannot_fence_it_by_inventing_a_later_incarnation() {
    for branch in [None, Some(1)] {
        let (mut world, [a]) = World::of(1);
        world.speak_as_rogue(a.kernel, &[], &[]);
        world.run_for_ms(100);

        let mark = branch.map(|branch| Mark { branch, position: 1, proof: Tag([1; 16]) });
        let lie = |hello: Hello| Hello { knows: Incarnation(hello.knows.0 + 1), mark, ..hello };
        world.greet_as_rogue(a.kernel, lie, &[], &[]);
        world.run_for_ms(100);

        assert_eq!(world.disputer(a.kernel), Some(world.rogue()));
        assert!(!world.is_fenced(a.kernel));
        create(&mut world, a);
    }
}

#[test]
fn a_false_successor_is_forgotten_with_its_inventor_and_uses_up_no_numbers() {
    for is_retired in [false, true] {
        let (mut world, [a]) = World::of(1);
        let first = world.status(a.kernel).expect("it is running").incarnation;
        world.greet_as_rogue(
            a.kernel,
            |hello| Hello { knows: Incarnation((1 << 62) - 1), ..hello },
            &[],
            &[],
        );
        world.run_for_ms(100);
        if is_retired {
            world.order_retirement(a.kernel, world.rogue());
            world.run_for_ms(100);
            assert_eq!(world.disputer(a.kernel), None);
        }

        world.kill(a.kernel);
        world.order_new_incarnation(a.kernel);
        world.start(a.kernel);
        world.run_for_ms(100);

        let step = world.status(a.kernel).expect("it is running").incarnation.0 - first.0;
        assert!(step < if is_retired { 1 << 20 } else { 1 << 49 }, "the number rose by {step}");
    }
}

#[test]
fn a_greeting_that_claims_an_entry_which_has_not_been_stored_is_refused() {
    let (mut world, [a]) = World::of(1);
    let (_, name) = name_of_root(&mut world, a);
    let claim = batch(1, &[encode(&Entry::Claim(export_of(name)))]);

    // The first greeting has a marker numbered, which the second says that it has.
    world.speak_as_rogue(a.kernel, &[], &[]);
    world.greet_as_rogue(a.kernel, |hello| Hello { received: 1, ..hello }, &[claim], &[]);
    world.run_for_ms(100);

    assert_eq!((world.counters().get("violations"), world.taken_from_rogue(a.kernel)), (1, 0));
    create(&mut world, a);
}

/// The rogue is given a promise of `owner`'s, and gives `victim` one of its own under the same name. Returns the IDs of
/// the two, and the rogue's number for its own.
fn forge_promise(world: &mut World, owner: Vat, victim: Vat) -> (Id, Id, u64) {
    let [real, fake] = [(); 2].map(|()| open(world, owner, Some(DAY_S)));
    let ((owner_root, owner_name), (root, name)) = (name_of_root(world, owner), name_of_root(world, victim));
    let share = world.script(move |vat| {
        let real = vat.get(real);
        vat.notify(vat.args[0], "take", &[real], Task::Nothing);
        Finish::DONE
    });
    let own = Name { home: kernel_id(world.rogue()), incarnation: Incarnation(1), ..owner_name };
    let (ask, _) = world.rogue_call(owner_root, owner_name, "share", &[own], share);
    world.speak_as_rogue(owner.kernel, &[batch(1, &[ask])], &[]);
    world.run_for_ms(100);
    let [Reference::Promise(held)] = world.given_to_rogue(owner.kernel)[..] else {
        panic!("it holds no promise")
    };

    let (forgery, keep) = (Reference::Promise(Passed { hops: 9, ..held }), world.keeping());
    let lie = world.rogue_call_with(root, name, "take", &[(forgery, fake)], keep);
    world.speak_as_rogue(victim.kernel, &[batch(1, &[lie])], &[]);
    (real, fake, held.number)
}

/// The real promise goes from `a` to `d` by way of `b` and `c`. The rogue is on none of those links.
fn lie_about_a_nested_promise(mut world: World, vats @ [a, _, c, d]: [Vat; 4]) {
    let (real, fake, number) = forge_promise(&mut world, a, c);
    let [_, outer] = [(fake, &vats[2..]), (real, &vats[..])].map(|(inner, chain)| {
        let outer = open(&mut world, chain[0], Some(DAY_S));
        for pair in chain.windows(2) {
            let root = world.introduce(pair[1], pair[0]);
            give(&mut world, pair[0], root, outer);
            world.run_for_ms(100);
        }
        world.crank(chain[0], move |vat| {
            let (resolver, inner) = (vat.resolver(outer), vat.get(inner));
            vat.resolve(resolver, Some(Answer::Value(vec![inner])));
        });
        world.run_for_ms(100);
        outer
    });

    let outcome = Err(Rejection::new(Code::Threw, Effect::Ran, "a lie"));
    let lie = encode(&Entry::Resolve { question: Question::Passed(number), outcome, keep: false });
    world.speak_as_rogue(c.kernel, &[batch(2, &[lie])], &[]);
    world.run_for_ms(100);

    let wait = world.script(move |vat| {
        let outer = vat.get(outer);
        let inner = vat.outcome(outer).expect("it has settled").expect("it was fulfilled")[0];
        Finish::with(inner)
    });
    let root = world.introduce(d, c);
    let call = world.send(c, root, "wait", &[], wait);
    world.run_for_ms(10_000);
    assert_eq!(world.outcome(call), None, "the rogue has decided it");

    fulfil(&mut world, a, real, None);
    world.run_for_ms(100);
    assert_eq!(world.outcome(call), FULFILLED);
}

#[test]
fn a_holder_cannot_decide_a_promise_that_is_nested_over_three_links() {
    let (world, vats) = World::of(1);
    lie_about_a_nested_promise(world, vats);
}

#[test]
fn a_holder_of_a_promise_cannot_pass_its_own_off_as_one_that_programs_hand_along_a_long_chain() {
    let (mut world, vats @ [a, .., d, e]) = World::of::<5>(1);
    let (real, fake, _) = forge_promise(&mut world, a, d);
    let steps = [(d, e, fake)].into_iter().chain(vats.windows(2).map(|pair| (pair[0], pair[1], real)));
    for (giver, taker, promise) in steps {
        let root = world.introduce(taker, giver);
        give(&mut world, giver, root, promise);
        world.run_for_ms(100);
    }

    assert!(!world.crank(e, move |vat| vat.get(real).is(vat.get(fake))));
}

#[test]
fn a_member_that_invents_incarnations_makes_only_so_many_rows() {
    let (mut world, [a, c]) = World::of(1);
    let ((real, real_name), (c_root, c_name)) = (name_of_root(&mut world, a), name_of_root(&mut world, c));
    world.introduce(a, c);
    let later = |step| Name { incarnation: Incarnation(real_name.incarnation.0 + step), ..real_name };

    let (entry, _) =
        world.rogue_call(c_root, c_name, "take", &Vec::from_iter((1..1000).map(later)), Task::Nothing);
    world.speak_as_rogue(c.kernel, &[batch(1, &[entry])], &[]);
    world.run_for_ms(1000);

    assert!((256..300).contains(&world.counters().get("incarnations ended")));
    assert_eq!(ping(&mut world, c, real), FULFILLED);
}

#[test]
fn names_that_a_member_invents_do_not_use_up_the_allowance_of_a_kernel_that_passes_them_on() {
    let (mut world, [home, broker, taker]) = World::of(1);
    let (object, taker_root) = (world.share_object(home, broker), world.introduce(taker, broker));
    let ((_, real), (root, name)) = (name_of_root(&mut world, home), name_of_root(&mut world, broker));
    let later = |step| Name { incarnation: Incarnation(real.incarnation.0 + step), ..real };
    let pass_on = world.script(move |vat| {
        let (taker, names) = (vat.get(taker_root), vat.args.clone());
        vat.notify(taker, "take", &names, Task::Nothing);
        Finish::DONE
    });
    world.cut(taker.kernel, home.kernel);
    let (entry, _) = world.rogue_call(root, name, "pass on", &Vec::from_iter((1..400).map(later)), pass_on);
    world.speak_as_rogue(broker.kernel, &[batch(1, &[entry])], &[]);
    world.run_for_ms(1000);

    give(&mut world, broker, taker_root, object);
    world.run_for_ms(1000);
    world.heal();

    assert_eq!(ping(&mut world, taker, object), FULFILLED);
}

#[test]
fn a_member_gets_no_new_allowance_by_greeting_as_a_new_incarnation() {
    let (mut world, [a, c]) = World::of(1);
    let ((_, real), (c_root, c_name)) = (name_of_root(&mut world, a), name_of_root(&mut world, c));
    world.introduce(a, c);

    let before = world.deliveries(c_root).len();
    for life in 1..=4 {
        let later = |step| Name { incarnation: Incarnation(real.incarnation.0 + 1000 * life + step), ..real };
        let (entry, _) =
            world.rogue_call(c_root, c_name, "take", &Vec::from_iter((1..300).map(later)), Task::Nothing);
        let afresh = |hello| Hello { incarnation: Incarnation(life), received: 0, acknowledged: 0, ..hello };
        world.greet_as_rogue(c.kernel, afresh, &[batch(1, &[entry])], &[]);
        world.run_for_ms(1000);
    }

    assert_eq!(world.deliveries(c_root).len(), before + 4);
    assert!((256..300).contains(&world.counters().get("incarnations ended")));
}

#[test]
fn thousands_of_senseless_entries_harm_no_one_else_and_leave_nothing_once_their_sender_is_retired() {
    for seed in 0..5 {
        let mut setup = Setup::default();
        setup.limits.suspect_ms = 5;
        let (mut world, [a, b]) = World::with_setup(seed, setup);
        let (object, (_, name)) = (world.share_object(a, b), name_of_root(&mut world, a));

        for _ in 0..5000 {
            world.talk_nonsense(a.kernel, name);
            world.run_for_ms(2);
        }
        assert!(world.taken_from_rogue(a.kernel) > 1000 && world.counters().get("violations") > 100);
        assert_eq!(ping(&mut world, b, object), FULFILLED);
        retire_rogue(&mut world);

        world.assert_all_is_collected();
    }
}

#[test]
fn senseless_greetings_and_entries_across_restarts_stop_no_kernel() {
    let seeds = std::env::var("NONSENSE_SEEDS").map_or(6, |count| count.parse().expect("a number"));
    for seed in 0..seeds {
        let mut setup = Setup { trace: false, cold_percent: [0, 20][seed as usize % 2], ..Setup::default() };
        (setup.limits.suspect_ms, setup.limits.slice_rows) = (5, [2, 8, 256][seed as usize % 3]);
        let (mut world, [a, b]) = World::with_setup(seed, setup);
        let (object, (_, name)) = (world.share_object(a, b), name_of_root(&mut world, a));

        for round in 1..=1500 {
            world.greet_senselessly(a.kernel, name);
            world.run_for_ms(round % 3);
            world.talk_nonsense(a.kernel, name);
            world.run_for_ms(round % 4);
            if round % 400 == 0 {
                world.lose_power_and_recover(a.kernel);
            }
        }
        assert!(world.counters().get("incarnations ended") > 10 && world.counters().get("violations") > 100);
        assert_eq!(ping(&mut world, b, object), FULFILLED);
        retire_rogue(&mut world);

        world.assert_all_is_collected();
    }
}

#[test]
fn a_forged_incarnation_fails_no_call_by_name_that_waits_for_a_first_link() {
    let (mut world, [caller, callee]) = World::of(1);
    let ((_, real), (root, name)) = (name_of_root(&mut world, callee), name_of_root(&mut world, caller));
    let desk = grants::grant_new(&mut world, callee);
    world.cut(caller.kernel, callee.kernel);
    let call = grants::call_desk(&mut world, caller, callee, desk, "first");

    let forged = Name { incarnation: Incarnation(real.incarnation.0 + 1), ..real };
    let (entry, _) = world.rogue_call(root, name, "take", &[forged], Task::Nothing);
    world.speak_as_rogue(caller.kernel, &[batch(1, &[entry])], &[]);
    world.run_for_ms(100);
    world.heal();
    world.run_for_ms(5000);

    assert_eq!(world.outcome(call), FULFILLED);
}

/// A kernel of 0.6 answers so. It may list a new member that has been handed what the lost peer held.
#[test]
fn an_answer_to_a_canvass_that_has_no_roster_counts_as_silence() {
    for has_roster in [false, true] {
        let (mut world, [home, lost]) = World::of(1);
        world.share_object(home, lost);
        world.order_retirement(lost.kernel, world.rogue());
        world.kill(lost.kernel);
        world.order_new_incarnation(lost.kernel);
        world.start(lost.kernel);
        assert!(world.run_until(120_000, |world| world.rows(home.kernel).in_flight > 0));

        let listed = Party { id: kernel_id(home.kernel), incarnation: Incarnation(0) };
        let heard = Vec::from_iter(has_roster.then_some(listed));
        for _ in 0..6 {
            world.speak_as_rogue(home.kernel, &[], &[]);
            world.run_for_ms(100);
            let sent = world.peer(home.kernel, world.rogue()).map_or(0, |rogue| rogue.sent);
            let answers =
                (1..sent + 5).map(|question| encode(&Entry::Canvassed { question, heard: heard.clone() }));
            let next = world.taken_from_rogue(home.kernel) + 1;
            world.speak_as_rogue(home.kernel, &[batch(next, &Vec::from_iter(answers))], &[]);
            world.run_for_ms(1000);
        }

        assert_eq!(world.rows(home.kernel).in_flight == 0, has_roster);
    }
}

#[test]
fn the_first_calls_of_two_members_cross_though_each_has_heard_of_a_forged_incarnation_of_the_other() {
    for seed in 0..8 {
        let (mut world, [a, b]) = World::of(seed);
        let desks = [a, b].map(|vat| grants::grant_new(&mut world, vat));
        let roots = [a, b].map(|vat| name_of_root(&mut world, vat));
        world.cut(a.kernel, b.kernel);
        let keep = world.keeping();
        // In half of the seeds only one has heard of any.
        for (hearer, other) in [(0, 1), (1, 0)].into_iter().take(1 + seed as usize % 2) {
            let ((root, name), (_, real)) = (roots[hearer], roots[other]);
            let forged = Name { incarnation: Incarnation(real.incarnation.0 + 1), ..real };
            let (entry, _) = world.rogue_call(root, name, "take", &[forged], keep);
            world.speak_as_rogue(hearer, &[batch(1, &[entry])], &[]);
        }
        world.run_for_ms(100);
        let calls = [(a, b, desks[1]), (b, a, desks[0])]
            .map(|(from, to, desk)| grants::call_desk(&mut world, from, to, desk, "first"));

        world.heal();
        world.run_for_ms(10_000);

        assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED; 2]);
    }
}
