//! A difference between two peer tables is found, named and repaired, and a healthy pair shows none.

use vatkeep_kernel::census::Plant;

use crate::*;

const PLANTS: [Plant; 4] =
    [Plant::MissingExport, Plant::ExtraExport, Plant::MissingImport, Plant::ExtraImport];

/// Two kernels that each hold a hundred of the other's objects, compared a few rows at a time.
fn pair(seed: u64) -> (World, [Vat; 2], Vec<(Vat, Id)>) {
    let mut setup = Setup::default();
    setup.limits.slice_rows = 4;
    let (mut world, [a, b]) = World::with_setup(seed, setup);
    let mut held = vec![];
    for (home, holder) in [(a, b), (b, a)] {
        let (root, keep) = (world.introduce(holder, home), world.keeping());
        let objects = world.crank(home, move |vat| {
            let (root, objects) = (vat.get(root), [(); 100].map(|()| vat.create(&[])));
            vat.notify(root, "take", &objects, keep);
            objects.map(|object| object.id())
        });
        held.extend(objects.map(|object| (holder, object)));
    }
    world.run_until_settled();
    (world, [a, b], held)
}

fn assert_every_reference_works(world: &mut World, held: &[(Vat, Id)]) {
    for &(holder, object) in held {
        assert_eq!(ping(world, holder, object), FULFILLED);
    }
}

#[test]
fn a_planted_difference_is_found_and_repaired_at_the_next_reconnect() {
    for (seed, plant) in (0..20).zip(PLANTS.into_iter().cycle()) {
        let (mut world, [a, b], held) = pair(seed);

        world.plant_difference(a.kernel, b.kernel, plant);
        world.append_kept_records(a.kernel);
        world.run_for_ms(100);
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(5000);

        assert_eq!(world.counters().get("table differences"), 1, "{plant:?}");
        let alarms = [world.alarms(a.kernel), world.alarms(b.kernel)].concat();
        assert!(alarms.iter().any(|alarm| alarm.contains("tables differed")), "{plant:?}: {alarms:?}");
        world.assert_tables_agree();
        assert_every_reference_works(&mut world, &held);
    }
}

#[test]
fn an_audit_from_either_side_names_a_planted_difference_while_traffic_runs() {
    for (seed, plant) in (0..24).zip(PLANTS.into_iter().cycle()) {
        let (mut world, vats @ [a, b], held) = pair(seed);
        churn(&mut world, a, b, 300);

        world.plant_difference(a.kernel, b.kernel, plant);
        let command = Command::Audit { peer: None, recount: false };
        let Reply::Audit(report) = world.admin(vats[seed as usize / 4 % 2].kernel, command) else { panic!() };

        assert_eq!((report.difference_count, report.differences.len()), (1, 1), "{plant:?}: {report:?}");
        world.run_until_settled();
        world.assert_tables_agree();
        assert_every_reference_works(&mut world, &held);
    }
}

/// Starts a loop in which `holder` is sent new objects and its home's root, and drops them at once.
fn churn(world: &mut World, holder: Vat, home: Vat, rounds: u32) {
    let root = world.introduce(home, holder);
    let make =
        world.script(|vat| Finish::Return(Answer::Value(vec![vat.create(&[]), vat.create(&[]), vat.root])));
    let mut round = Task::Nothing;
    for _ in 0..rounds {
        round = world.script(move |vat| {
            let root = vat.get(root);
            Finish::wait_for(&[(); 3].map(|()| vat.call(root, "make", &[], make)), round)
        });
    }
    world.crank(holder, move |vat| vat.notify(vat.root, "churn", &[], round));
}

#[test]
fn a_healthy_busy_pair_raises_no_alarm_however_often_it_is_audited_or_reconnects() {
    let (mut world, [a, b], _) = pair(1);
    churn(&mut world, a, b, 2000);
    churn(&mut world, b, a, 2000);

    for _ in 0..50 {
        assert_eq!(world.audit(a.kernel).difference_count, 0);
        world.reset(a.kernel, b.kernel);
    }

    assert!(world.rows(a.kernel).suspended_calls > 0, "the pair went idle");
    assert!(world.counters().get("tables confirmed") >= 100);
    assert_eq!((world.alarms(a.kernel), world.alarms(b.kernel)), (vec![], vec![]));
}

#[test]
fn no_peer_of_an_audit_waits_for_others_that_are_away_or_slow() {
    let (mut world, [hub, peers @ ..]) = World::of::<25>(1);
    for peer in peers {
        world.share_object(hub, peer);
    }
    world.run_until_quiet();
    let (away, connected) = peers.split_at(12);
    away.iter().for_each(|peer| world.kill(peer.kernel));
    world.run_until(60_000, |world| {
        away.iter().all(|peer| !world.peer(hub.kernel, peer.kernel).unwrap().connected)
    });
    let sent = |world: &mut World, peer: &Vat| world.peer(hub.kernel, peer.kernel).unwrap().sent;
    let before: Vec<_> = connected.iter().map(|peer| sent(&mut world, peer)).collect();

    connected.iter().for_each(|peer| world.cut_one_way(peer.kernel, hub.kernel));
    world.command(hub.kernel, Command::Audit { peer: None, recount: false }, |_, _| {});
    world.run_for_ms(100);

    assert!(connected.iter().zip(before).all(|(peer, before)| sent(&mut world, peer) > before));
}

#[test]
fn the_tables_of_an_ended_pair_are_swept_a_few_rows_at_a_time() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 1, ..Setup::default() });
    let (root, keep) = (world.introduce(a, b), world.keeping());
    world.crank(b, move |vat| {
        let (root, objects) = (vat.get(root), [(); 1000].map(|()| vat.create(&[])));
        vat.notify(root, "take", &objects, keep);
    });
    world.run_until_quiet();

    world.order_retirement(a.kernel, b.kernel);
    let (mut left, mut most_at_once) = (world.rows(a.kernel).imports, 0);
    assert!(left >= 1000);
    world.run_until(60_000, |world| {
        let now = world.rows(a.kernel).imports;
        most_at_once = most_at_once.max(std::mem::replace(&mut left, now) - now);
        left == 0
    });
    assert!(left == 0 && most_at_once <= 64, "{left} are left, and {most_at_once} went at once");
}

#[test]
fn audits_end_though_the_hub_restarts_with_markers_that_it_has_taken_and_not_echoed() {
    for moment in (0..150).step_by(3) {
        let (mut world, [hub, peers @ ..]) =
            World::with_setup::<13>(1, Setup { budget_us: 1, sync_us: 2, ..Setup::default() });
        peers.iter().for_each(|peer| _ = world.share_object(*peer, hub));
        let answers = std::rc::Rc::new(std::cell::Cell::new(0));
        for (peer, answers) in peers.map(|peer| (peer, answers.clone())) {
            world.command(peer.kernel, Command::Audit { peer: None, recount: false }, move |_, answer| {
                assert!(matches!(answer, Ok(Reply::Audit(report)) if report.difference_count == 0));
                answers.update(|count| count + 1);
            });
        }
        // They all arrive at once.
        world.pause_machine(hub.kernel);
        world.run_for_ms(50);
        world.resume_machine(hub.kernel);

        let mut events = 0..moment;
        world.run_until(100, |_| events.next().is_none());
        world.lose_power_and_recover(hub.kernel);

        assert!(world.run_until(60_000, |_| answers.get() == peers.len()), "it restarted at {moment}");
    }
}
