//! However a one-way call fails, its sender hears.

use crate::*;

/// The sender is at the target's kernel or at another, and the method returns its promise at once or after a wait.
#[test]
fn a_one_way_call_fails_if_the_promise_that_it_returns_is_rejected() {
    for (is_local, waits, is_settled) in (0..8).map(|bits| (bits & 1 != 0, bits & 2 != 0, bits & 4 != 0)) {
        let (mut world, [remote, target]) = World::of(1);
        let sender = if is_local { world.deploy(target.kernel) } else { remote };
        let root = world.introduce(target, sender);
        let [good, bad] = [(); 2].map(|()| open(&mut world, target, Some(DAY_S)));
        let decide = |world: &mut World| {
            fulfil(world, target, good, None);
            world.crank(target, move |vat| {
                let resolver = vat.resolver(bad);
                vat.resolve(resolver, None)
            });
        };
        if is_settled {
            decide(&mut world);
        }
        let sends = [good, bad].map(|promise| {
            let pass_on = world.script(move |vat| Finish::with(vat.get(promise)));
            let task = if waits { world.script(move |_| Finish::wait_for(&[], pass_on)) } else { pass_on };
            world.crank(sender, move |vat| {
                let root = vat.get(root);
                vat.notify(root, "pass on", &[], task)
            })
        });
        world.run_until_quiet();
        world.lose_power_and_recover(target.kernel);

        decide(&mut world);
        world.run_until_settled();

        assert_eq!(sends.map(|send| world.outcome(send)), [None, rejected(Code::Threw, Effect::Ran)]);
        world.assert_all_is_collected();
    }
}

#[test]
fn a_one_way_call_that_its_peer_has_taken_and_not_finished_is_in_doubt_once_that_peer_is_lost() {
    for code in [Code::PeerRestarted { state_lost: true }, Code::PeerRetired] {
        let (mut world, [sender, target]) = World::of(1);
        let root = world.introduce(target, sender);
        let promise = open(&mut world, target, Some(DAY_S));
        let wait = world.script(move |vat| Finish::wait_for(&[vat.get(promise)], Task::Nothing));
        let sends = [Task::Nothing, wait].map(|task| {
            world.crank(sender, move |vat| {
                let root = vat.get(root);
                vat.notify(root, "go", &[], task)
            })
        });
        world.run_until_quiet();

        if code == Code::PeerRetired {
            world.order_retirement(sender.kernel, target.kernel);
        } else {
            world.wipe(target.kernel);
            world.start(target.kernel);
        }
        world.run_for_ms(10_000);

        assert_eq!(sends.map(|send| world.outcome(send)), [None, rejected(code, Effect::InDoubt)]);
    }
}
