//! What has been shared or put off for want of room comes to its end.

use vatkeep_kernel::{Reply, Request};

use super::*;

#[test]
fn keys_that_share_long_values_each_give_their_own_through_restarts_and_then_expire() {
    const KEPT_MS: u64 = 200_000;
    let limits = Limits { outcome_retention_ms: KEPT_MS, slice_rows: 8, ..Limits::default() };
    let (mut world, [a, c]) = World::with_setup(1, Setup { checkpoint_us: 100_000, ..large(limits) });
    let (root, (gate, open_gate)) = (world.introduce(a, c), promise_to_settle_later(&mut world, a, 0));
    let (mut look_ups, mut waiting) = (Vec::new(), Vec::new());
    for bytes in [600, 20_000, 150_000] {
        let (value, finish) = promise_to_settle_later(&mut world, a, bytes);
        world.call(world.root(a), &[], finish);
        let follow = following(&mut world, value);
        let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], follow));
        for _ in 0..CALLS / 3 {
            let (_, request) = world.prepare_call(world.root(a), &[], wait, true);
            let Request::Call { target, key: Some(key), .. } = request.clone() else { unreachable!() };
            waiting.push(world.submit(a.kernel, request, |_, _, _| {}));
            look_ups.push((Request::Outcome { target, key, wait: false }, bytes as usize));
        }
    }
    world.run_for_ms(5000);
    waiting.into_iter().for_each(|id| world.hang_up(id));
    fill(&mut world, a);
    world.send(c, root, "open", &[], open_gate);
    let kept_after = |world: &mut World, ms| {
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(ms);
        let replies =
            look_ups.iter().filter_map(|(request, bytes)| match world.ask(a.kernel, request.clone()) {
                Reply::Outcome(outcome) => Some((outcome.unwrap().body.len(), *bytes)),
                _ => None,
            });
        replies.inspect(|&(length, bytes)| assert!((bytes..bytes + 50).contains(&length))).count()
    };

    let kept = [KEPT_MS / 10, KEPT_MS * 8 / 10, KEPT_MS].map(|ms| kept_after(&mut world, ms));

    assert_eq!(kept, [CALLS, CALLS, 0]);
    world.add_space(a.kernel);
    world.run_for_ms(30_000);
    world.assert_tables_agree();
}

#[test]
fn a_vat_that_is_terminated_while_it_waits_for_room_leaves_another_to_store_each_row_once() {
    let (mut world, [a, b]) = small_disks(1);
    let store = row_of(&mut world, 15_000);
    let [doomed, bystander] = [(); 2].map(|()| world.deploy(a.kernel));
    let bystander = world.introduce(bystander, b);
    let waiting = [a, doomed].map(|vat| {
        let (root, (gate, open_gate)) =
            (world.introduce(vat, b), promise_to_settle_later(&mut world, vat, 0));
        let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], store));
        (root, open_gate, [(); 5].map(|()| make_calls(&mut world, b, root, wait)))
    });
    world.run_until_quiet();
    waiting.iter().for_each(|&(root, open_gate, _)| _ = world.send(b, root, "open", &[], open_gate));
    world.run_for_ms(5000);
    world.lose_power_and_recover(a.kernel);
    assert_eq!(ping(&mut world, b, bystander), FULFILLED);
    assert!(
        waiting.iter().all(|(.., calls)| calls.concat().iter().any(|call| world.outcome(*call).is_none()))
    );

    world.order_termination(doomed);
    world.run_for_ms(5000);
    world.add_space(a.kernel);

    waiting[0].2.iter().for_each(|calls| assert_all_settle(&mut world, calls));
    world.run_until_settled();
}
