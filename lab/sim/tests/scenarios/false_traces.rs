//! Whatever a member says in a trace, it can neither stop a kernel nor fill its memory.

use vatkeep_sim::{batch, kernel_id};
use vatkeep_wire::{
    Batch, Entry, Incarnation, KernelId, Name, Passed, Question, Reference, ReplyTo,
    trace::{Fact, Lane, Party, Seed, Trace},
};

use crate::{
    cycles::{held_ring, knot},
    *,
};

/// The window has room for the longest entry, as it would have once the rogue had asked for that.
fn wide_world() -> (World, [Vat; 2]) {
    let mut setup = Setup { trace: false, ..Setup::default() };
    setup.limits.suspect_ms = 5;
    setup.limits.checkpoint_bytes = 4 << 20;
    setup.store = real_store();
    setup.engine.links.base_window_bytes = 8 << 20;
    setup.engine.links.max_window_bytes = 8 << 20;
    World::with_setup(1, setup)
}

fn say(world: &mut World, entries: impl IntoIterator<Item = Entry<'static>>) {
    say_to(world, 0, entries);
}

fn say_to(world: &mut World, kernel: usize, entries: impl IntoIterator<Item = Entry<'static>>) {
    let entries = Vec::from_iter(entries.into_iter().map(|entry| postcard::to_stdvec(&entry).unwrap()));
    let first = world.taken_from_rogue(kernel) + 1;
    world.speak_as_rogue(kernel, &[batch(first, &entries)], &[]);
    assert!(
        world.run_until(1000, |world| world.taken_from_rogue(kernel) + 1 == first + entries.len() as u64)
    );
    world.run_for_ms(100);
}

/// Gives the vat an object that holds one of the rogue's and that only the rogue holds, so that it is traced.
fn entangle(world: &mut World, vat: Vat) {
    let root = world.root(vat);
    let Reply::Name(name) = world.admin(vat.kernel, Command::Share { url: root.token }) else {
        panic!("no name")
    };
    let own = Name { home: kernel_id(world.rogue()), incarnation: Incarnation(1), ..name };
    let link = world.script(|vat| {
        let (theirs, ours) = (vat.args[0], vat.create(&vat.args.clone()));
        vat.notify(theirs, "take", &[ours], Task::Nothing);
        Finish::DONE
    });
    let (entry, _) = world.rogue_call(root.label.id, name, "link", &[own], link);
    world.speak_as_rogue(vat.kernel, &[batch(1, &[entry])], &[]);
    world.run_for_ms(100);
}

fn invented(number: u64) -> Party {
    Party { id: KernelId((number << 16 | 0xbad).to_le_bytes()), incarnation: Incarnation(1) }
}

/// An answer that names objects of these kernels.
fn naming(id: u64, objects: impl Iterator<Item = (Party, u64)>) -> Trace {
    let remote = |(home, number)| {
        let seed = Seed::Object { number, proof: u64::MAX };
        Fact::Remote { node: 1, home, seed, sent: 0, received: 0 }
    };
    Trace::Found { id, facts: objects.map(remote).collect(), more: true }
}

#[test]
fn a_trace_that_is_too_long_to_pass_on_stops_no_kernel() {
    let (mut world, [a, b]) = wide_world();
    let object = world.share_object(a, b);
    let next = Party { id: kernel_id(b.kernel), incarnation: world.status(b.kernel).unwrap().incarnation };

    // From the longest entry that a batch can hold, to well within what a kernel can send.
    for spare in [100, 65_500, 65_570, 65_600, 70_000] {
        let facts = vec![Fact::Anchored { node: u64::MAX }; (Batch::MAX_BYTES - spare) / 11];
        let trace = Trace::Found { id: 1, facts, more: false };
        say(&mut world, [Entry::Relay { ahead: vec![next], behind: vec![], trace }]);
    }

    assert_eq!(ping(&mut world, b, object), FULFILLED);
}

#[test]
fn an_answer_that_is_too_long_to_send_stops_no_kernel() {
    let limits = Limits { checkpoint_bytes: 4 << 20, slice_rows: 1 << 20, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    // So that each ID takes three bytes.
    world.crank(b, |vat| (0..17_000).for_each(|_| _ = vat.create(&[])));
    let (object, near) = (world.share_object(b, a), create(&mut world, a));
    for _ in 0..7 {
        let grow = world.script(|vat| {
            let (leaf, mut held) = (vat.create(&[]), vat.held.clone());
            held.extend((0..10).map(|_| vat.create(&[leaf; 10_000])));
            vat.hold(vat.this, &held);
            Finish::DONE
        });
        let call = world.send(a, object, "grow", &[], grow);
        world.run_until(60_000, |world| world.outcome(call).is_some());
    }

    world.crank(a, move |vat| {
        let (object_ref, near) = (vat.get(object), vat.get(near));
        let holder = vat.create(&[object_ref]);
        vat.hold(near, &[holder]);
    });
    world.forget(a, object);
    world.run_for_ms(20_000);

    assert!(world.counters().get("cycle traces cancelled") > 0);
    create(&mut world, b);
}

#[test]
fn a_member_that_invents_a_thousand_routes_to_one_kernel_does_not_have_its_seeds_copied_for_each() {
    const ROUTES: u64 = 1000;
    for seeds_come_first in [false, true] {
        let (mut world, [a, _]) = wide_world();
        entangle(&mut world, a);
        let Some(Trace::Explore { id, .. }) = world.asked_of_rogue(0).pop() else {
            panic!("there is no trace")
        };
        let far = invented(ROUTES);
        say(&mut world, [Entry::Trace(naming(id, (0..ROUTES).map(|relay| (invented(relay), 0))))]);

        let seeds = Entry::Trace(naming(id, (0..20_000).map(|number| (far, number))));
        let routes = (0..ROUTES).map(|relay| Entry::Relay {
            ahead: vec![],
            behind: vec![invented(relay)],
            trace: naming(id, [(far, 0)].into_iter()),
        });
        let mut lies = Vec::from_iter(routes);
        lies.insert(if seeds_come_first { 0 } else { lies.len() }, seeds);
        say(&mut world, lies);
        world.run_for_ms(1000);

        let asked_bytes = world.peer(0, world.rogue()).unwrap().outbox_bytes;
        assert!(asked_bytes < 16 << 20, "the tracer has asked {asked_bytes} bytes of questions");
    }
}

#[test]
fn a_member_that_invents_a_thousand_routes_to_one_object_cannot_have_each_mention_of_it_judged_for_each() {
    const ROUTES: u64 = 1000;
    let (mut world, [a, _]) = wide_world();
    entangle(&mut world, a);
    let Some(Trace::Explore { id, .. }) = world.asked_of_rogue(0).pop() else { panic!("there is no trace") };
    let far = invented(ROUTES);
    say(&mut world, [Entry::Trace(naming(id, (0..ROUTES).map(|relay| (invented(relay), 0))))]);
    let route = |relay| Entry::Relay {
        ahead: vec![],
        behind: vec![invented(relay)],
        trace: naming(id, [(far, 0)].into_iter()),
    };
    say(&mut world, (0..ROUTES).map(route));
    let asked = world.asked_of_rogue(0).len();

    say(&mut world, [Entry::Trace(naming(id, (0..20_000).map(|_| (far, 0))))]);

    // It has said that there is more, but the tracer has had enough.
    assert_eq!(world.asked_of_rogue(0).len(), asked);
}

#[test]
fn a_member_cannot_raise_what_a_tracer_will_take_by_asking_it_the_same_again_and_again() {
    let (mut world, [a, _]) = wide_world();
    entangle(&mut world, a);
    let ask = |count| {
        Entry::Trace(Trace::Explore {
            id: 1,
            begins: (count == 0).then_some(Lane::Patient),
            limit: u32::MAX,
            seeds: vec![],
        })
    };
    say(&mut world, (0..20_000).map(ask));

    // Each trace is left undecided for lack of room, until one is whole.
    let whole = (0..100).find_map(|_| {
        let answer = match world.asked_of_rogue(0).pop().unwrap() {
            Trace::Explore { limit, .. } if limit > 1 << 18 => return Some(limit),
            Trace::Explore { id, .. } => Trace::Found { id, facts: vec![Fact::Truncated], more: false },
            Trace::Confirm { id } => Trace::Lost { id },
            _ => unreachable!("those are the questions"),
        };
        say(&mut world, [Entry::Trace(answer)]);
        None
    });

    assert_eq!(whole, Some(1 << 21));
}

#[test]
fn a_long_question_holds_up_nothing_that_comes_after_it() {
    let (mut world, _) = wide_world();
    let ask = |id, seeds| {
        let seeds = (0..seeds).map(|number| Seed::Object { number, proof: 0 }).collect();
        Trace::Explore { id, begins: Some(Lane::Patient), limit: 1, seeds }
    };

    let short = Entry::Relay { ahead: vec![], behind: vec![invented(0)], trace: ask(2, 1) };
    say(&mut world, [Entry::Trace(ask(1, 4096)), short]);

    let answered = world.traces_sent_to_rogue(0).into_iter().map(|answer| match answer {
        Trace::Found { id, more: false, .. } => id,
        other => panic!("it answered {other:?}"),
    });
    assert_eq!(Vec::from_iter(answered), [2, 1]);
}

#[test]
fn a_member_that_keeps_many_traces_open_leaves_a_kernel_room_for_its_own() {
    let (mut world, [a, _]) = with_limits(|limits| limits.trace_nodes = 4);
    let root = world.root(a);
    let Reply::Name(name) = world.admin(a.kernel, Command::Share { url: root.token }) else {
        panic!("no name")
    };
    let release = open(&mut world, a, Some(DAY_S));
    let hold = world.script(move |vat| Finish::with(vat.get(release)));
    let entry = world.rogue_call_with(root.label.id, name, "hold", &[], hold);
    let Some(Entry::Call { target, method, args, hops, .. }) = Entry::decode(&entry) else {
        panic!("no call")
    };
    let call = Entry::Call { target, method, args, reply: ReplyTo::Result(1), hops };
    world.speak_as_rogue(0, &[batch(1, &[postcard::to_stdvec(&call).unwrap()])], &[]);
    world.run_for_ms(100);
    let asker = Party { id: kernel_id(world.rogue()), incarnation: Incarnation(1) };
    let ask = |id| {
        let seeds = vec![Seed::Promise { asker, question: Question::Result(1) }];
        let trace = Trace::Explore { id, begins: Some(Lane::Patient), limit: 1, seeds };
        Entry::Relay { ahead: vec![], behind: vec![invented(id)], trace }
    };
    (0..32).for_each(|id| say(&mut world, [ask(id)]));

    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    let tied = world.crank(a, move |vat| {
        let (own, resolver) = vat.open(None);
        let call = vat.call(vat.root, "wait", &[own], wait);
        vat.resolve(resolver, Some(Answer::Just(call)));
        vat.follow(call)
    });

    assert!(world.run_until(15_000, |world| world.outcome(tied).is_some()));
}

/// Has a promise of the vat's follow one of the rogue's, so that it is traced.
fn follow_the_rogue(world: &mut World, a: Vat) {
    let root = world.root(a);
    let Reply::Name(name) = world.admin(a.kernel, Command::Share { url: root.token }) else {
        panic!("no name")
    };
    let origin = Name { home: kernel_id(world.rogue()), ..name };
    let theirs = Reference::Promise(Passed { number: 1, origin, hops: 0, alias: name.tag });
    let (label, follower) = (open(world, a, Some(DAY_S)), open(world, a, Some(DAY_S)));
    let follow = world.script(move |vat| {
        let resolver = vat.resolver(follower);
        vat.resolve(resolver, Some(Answer::Just(vat.args[0])));
        Finish::DONE
    });
    let entry = world.rogue_call_with(root.label.id, name, "follow", &[(theirs, label)], follow);
    world.speak_as_rogue(0, &[batch(1, &[entry])], &[]);
    world.run_for_ms(100);
}

/// The rogue answers each question 4 s late, and always has more to say. Returns whether `is_done` came true meanwhile.
fn dawdle(world: &mut World, seconds: u64, is_done: impl Fn(&mut World) -> bool) -> bool {
    let mut answered = 0;
    (0..seconds / 4).any(|_| {
        let asked = world.asked_of_rogue(0);
        // A link that carries nothing would be closed.
        (0..36).for_each(|_| say(world, [Entry::Ping]));
        let answers = asked[answered..].iter().filter_map(|question| match *question {
            Trace::Explore { id, .. } => Some(Entry::Trace(Trace::Found { id, facts: vec![], more: true })),
            _ => None,
        });
        say(world, answers.chain([Entry::Ping]));
        answered = asked.len();
        is_done(world)
    })
}

#[test]
fn a_member_that_always_has_more_to_say_holds_up_no_promise_cycle_that_it_is_not_on() {
    for shares_its_batch in [true, false] {
        let (mut world, [a]) = World::with_setup(1, large(Limits::default()));
        let b = world.deploy(a.kernel);
        follow_the_rogue(&mut world, a);
        if !shares_its_batch {
            dawdle(&mut world, 20, |_| false);
        }

        let call = knot(&mut world, &[a, b], None);

        assert!(dawdle(&mut world, 60, |world| world.outcome(call).is_some()));
        assert!(world.asked_of_rogue(0).len() > 2 && world.counters().get("promise cycles") > 0);
    }
}

#[test]
fn a_member_that_always_has_more_to_say_holds_up_no_garbage_that_it_does_not_hold() {
    let (mut world, [a, _]) = wide_world();
    let other = world.deploy(a.kernel);
    let held = held_ring(&mut world, &[a, other]);
    entangle(&mut world, a);
    dawdle(&mut world, 4, |_| false);

    world.forget(a, held[0]);
    world.forget(other, held[1]);

    assert!(dawdle(&mut world, 120, |world| world.counters().get("cycle objects collected") > 0));
}

#[test]
fn a_member_that_invents_kernels_leaves_a_trace_room_to_follow_a_cycle_that_it_is_not_on() {
    let mut setup = Setup { latency_us: 150_000, ..large(Limits::default()) };
    setup.engine.links.base_window_bytes = 1 << 20;
    let (mut world, [a, b, c]) = World::with_setup(1, setup);
    let call = knot(&mut world, &[a, b, c, a], None);
    world.run_until_quiet();
    // Until then its wait is traced again and again, and so comes to share a batch with the rogue's.
    let heal_ms = world.now_ms() + 30_000;
    world.cut(b.kernel, c.kernel);
    world.cut(a.kernel, b.kernel);
    follow_the_rogue(&mut world, a);
    let asker = Party { id: kernel_id(world.rogue()), incarnation: Incarnation(1) };
    let seed = Seed::Promise { asker, question: Question::Passed(1) };
    let crowd = |id| {
        let remote = |nth| Fact::Remote { node: 1, home: invented(nth), seed, sent: 0, received: 0 };
        Entry::Trace(Trace::Found { id, facts: (0..4200).map(remote).collect(), more: false })
    };
    let (mut answered, end_ms) = (0, heal_ms + 60_000);

    while world.outcome(call).is_none() {
        assert!(world.now_ms() < end_ms, "the cycle has not been rejected");
        if world.now_ms() >= heal_ms {
            world.join(b.kernel, c.kernel);
            world.join(a.kernel, b.kernel);
        }
        let asked = world.asked_of_rogue(0);
        let answers = asked[answered..].iter().filter_map(|question| match *question {
            Trace::Explore { id, begins: Some(_), .. } => Some(crowd(id)),
            _ => None,
        });
        say(&mut world, answers.chain([Entry::Ping]));
        answered = asked.len();
    }
}

#[test]
fn a_member_that_always_has_more_to_say_holds_up_no_cycle_that_needs_a_whole_trace() {
    for shares_its_batch in [true, false] {
        let (mut world, [a]) = World::with_setup(1, large(Limits { trace_nodes: 4, ..Limits::default() }));
        let b = world.deploy(a.kernel);
        follow_the_rogue(&mut world, a);
        if !shares_its_batch {
            dawdle(&mut world, 20, |_| false);
        }

        let call = knot(&mut world, &[a, b].repeat(20), None);

        assert!(dawdle(&mut world, 60, |world| world.outcome(call).is_some()));
    }
}

#[test]
fn a_member_that_keeps_whole_traces_open_leaves_a_place_for_another() {
    let (mut world, [a, b]) = World::with_setup(1, large(Limits { trace_nodes: 4, ..Limits::default() }));
    let keep_open = |world: &mut World| {
        let explore = |lane| {
            Entry::Trace(Trace::Explore {
                id: lane as u64,
                begins: Some(lane),
                limit: u32::MAX,
                seeds: vec![],
            })
        };
        say(world, [Lane::Patient, Lane::Hasty].map(explore));
    };
    keep_open(&mut world);
    // The last to wait, which alone can find the cycle, is at the kernel that the rogue is not talking to.
    let call = knot(&mut world, &[b, a].repeat(20)[..39], None);

    assert!((0..600).any(|_| {
        keep_open(&mut world);
        world.outcome(call).is_some()
    }));
}

#[test]
#[should_panic = "both places are kept"]
fn known_issue_whole_traces_that_are_kept_open_by_way_of_two_members_leave_no_place_for_another() {
    let (mut world, [a, b, c]) = World::with_setup(1, large(Limits { trace_nodes: 4, ..Limits::default() }));
    world.share_object(a, c);
    let next = Party { id: kernel_id(a.kernel), incarnation: world.status(a.kernel).unwrap().incarnation };
    let keep_open = |world: &mut World| {
        let trace = || Trace::Explore { id: 1, begins: Some(Lane::Patient), limit: u32::MAX, seeds: vec![] };
        say(world, [Entry::Trace(trace())]);
        say_to(world, c.kernel, [Entry::Relay { ahead: vec![next], behind: vec![], trace: trace() }]);
    };
    keep_open(&mut world);
    let call = knot(&mut world, &[b, a].repeat(20)[..39], None);

    let is_rejected = (0..600).any(|_| {
        keep_open(&mut world);
        world.outcome(call).is_some()
    });
    assert!(is_rejected, "both places are kept");
}

#[test]
fn a_member_that_always_has_more_to_say_holds_up_no_cycle_that_is_slow_to_trace() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 100_000, ..large(Limits::default()) });
    follow_the_rogue(&mut world, a);
    let call = knot(&mut world, &[b, a].repeat(40)[1..], None);
    assert!(dawdle(&mut world, 100, |world| world.outcome(call).is_some()));
}

#[test]
#[should_panic = "it waits behind the rogue"]
fn known_issue_a_cycle_that_takes_over_25_s_to_trace_waits_behind_a_member_that_always_has_more_to_say() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 150_000, ..large(Limits::default()) });
    follow_the_rogue(&mut world, a);
    let call = knot(&mut world, &[b, a].repeat(120)[1..], None);
    assert!(dawdle(&mut world, 200, |world| world.outcome(call).is_some()), "it waits behind the rogue");
}
