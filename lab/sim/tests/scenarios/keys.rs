//! An idempotency key protects every repeat that reaches the kernel in time, however long that then waits.

mod answers;

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::{
    ClientOutcome, Refusal, Reply, Request,
    admin::{Answer, Command},
};

use vatkeep_sim::Restore;

use crate::{Limits, Setup, Task, Vat, World, with_limits};

fn outcome(reply: Reply) -> ClientOutcome {
    let Reply::Outcome(outcome) = reply else { panic!("{reply:?} is no outcome") };
    outcome
}

#[test]
fn a_repeat_does_not_run_again_if_its_key_expires_while_it_waits() {
    let limits = Limits { outcome_retention_ms: 2000, checkpoint_bytes: 2000, ..Limits::default() };
    let (mut world, [vat]) = World::with_setup(1, Setup { cold_percent: 100, limits, ..Setup::default() });
    let cold = world.deploy(vat.kernel);
    for _ in 0..40 {
        let (_, call) = world.prepare_call(world.root(vat), &[], Task::Nothing, true);
        world.ask(vat.kernel, call);
    }
    world.run_for_ms(10_000);
    world.kill(vat.kernel);
    world.start(vat.kernel);
    world.run_for_ms(5000);
    let root = world.root(vat);
    let (_, call) = world.prepare_call(root, &[], Task::Nothing, true);
    let first = outcome(world.ask(vat.kernel, call.clone()));
    assert!(first.is_ok());

    // A call to the same object holds up the repeat, since its argument has to be read from the disk.
    world.hold_errands(vat.kernel);
    let (_, ahead) = world.prepare_call(root, &[world.root(cold)], Task::Nothing, false);
    world.submit(vat.kernel, ahead, |_, _, _| {});
    let Request::Call { key: Some(key), .. } = call.clone() else { unreachable!("it is keyed") };
    let look_up = Request::Outcome { target: root.token, key, wait: false };
    let replies = Rc::new(RefCell::new(Vec::new()));
    for request in [call, look_up.clone()] {
        let replies = replies.clone();
        world.submit(vat.kernel, request, move |_, reply, _| replies.borrow_mut().push(outcome(reply)));
    }
    world.run_for_ms(3000);
    assert_eq!(*replies.borrow(), []);

    world.release_errands(vat.kernel, false);
    world.run_for_ms(1000);
    assert_eq!(*replies.borrow(), [first.clone(), first]);
    assert!(matches!(world.ask(vat.kernel, look_up), Reply::Refused(Refusal::UnknownKey)));
}

#[test]
fn a_key_holds_until_it_expires_and_then_its_call_runs_again() {
    let (mut world, [vat]) = with_limits(|limits| limits.outcome_retention_ms = 2000);
    let (id, call) = world.prepare_call(world.root(vat), &[], Task::Nothing, true);
    let mut ask_after = |ms| {
        world.run_for_ms(ms);
        let reply = world.ask(vat.kernel, call.clone());
        world.read_reply(vat.kernel, id, reply.clone(), true);
        outcome(reply)
    };

    let [first, in_time, late] = [0, 1900, 1000].map(&mut ask_after);

    assert_eq!(first, in_time);
    assert_ne!(first, late);
}

#[test]
fn an_import_that_lost_its_answer_can_be_undone_after_its_object_has_broken() {
    let breaks: [fn(&mut World, Vat, Vat); 3] = [
        |world, home, _| world.order_termination(home),
        |world, home, taker| world.order_retirement(taker.kernel, home.kernel),
        |world, home, _| {
            world.wipe(home.kernel);
            world.start(home.kernel);
        },
    ];
    for break_it in breaks {
        let (mut world, [home, taker]) = World::of(1);
        let share = Command::Share { url: world.root(home).token };
        let Answer::Name(name) = world.admin(home.kernel, share) else { panic!("it has no name") };
        let before = world.rows(taker.kernel).objects;
        let _lost = world.admin(taker.kernel, Command::Import { name });
        world.run_until_quiet();
        break_it(&mut world, home, taker);
        world.run_for_ms(120_000);
        assert!(world.try_admin(taker.kernel, Command::Import { name }).is_err());

        world.undo_import(taker.kernel, name);
        world.run_until_quiet();

        assert_eq!(world.rows(taker.kernel).objects, before);
    }
}

#[test]
fn a_key_that_a_restore_may_have_lost_says_so_for_as_long_as_it_would_have_lasted() {
    for how in [Restore::NewIncarnation, Restore::Copied] {
        let (mut world, [vat]) = with_limits(|limits| limits.outcome_retention_ms = 100_000);
        crate::retire_rogue(&mut world);
        world.run_until_quiet();
        let backup = world.back_up(vat.kernel).unwrap();
        let root = world.root(vat);
        let (id, call) = world.prepare_call(root, &[], Task::Nothing, true);
        let look_up = |key: String| Request::Outcome { target: root.token, key, wait: false };
        let refusal = |world: &mut World| match world.ask(vat.kernel, look_up(format!("{id:?}"))) {
            Reply::Refused(refusal) => refusal,
            reply => panic!("{reply:?} is no refusal"),
        };
        assert_eq!(refusal(&mut world), Refusal::UnknownKey);
        assert!(outcome(world.ask(vat.kernel, call)).is_ok());
        world.run_for_ms(30_000);

        world.restore(vat.kernel, &backup, how);
        world.start(vat.kernel);
        world.run_for_ms(10_000);
        world.lose_power_and_recover(vat.kernel);

        let told = refusal(&mut world);
        assert!(matches!(told, Refusal::KeyMayBeLost { restored_s: 10..=11, lost_s: 30..=33 }), "{told:?}");
        world.run_for_ms(101_000);
        assert_eq!(refusal(&mut world), Refusal::UnknownKey);
    }
}
