//! Work that no caller waits for begins again by itself after a trap.

use std::{cell::Cell, rc::Rc};

use vatkeep_sdk::abi::{Delivery, End, Host};

use crate::*;

/// While `is_faulty`, each call that resumes traps.
pub fn faulty(
    run: impl Fn(Delivery<'_>, &mut dyn Host) -> End + 'static,
    is_faulty: Rc<Cell<bool>>,
) -> impl Fn(Delivery<'_>, &mut dyn Host) -> End {
    move |delivery, host| {
        assert!(!(is_faulty.get() && matches!(delivery, Delivery::Resume { .. })), "a passing fault");
        run(delivery, host)
    }
}

#[test]
fn work_goes_on_after_a_trap() {
    let (world, is_faulty) = (World::new(), Rc::new(Cell::new(false)));
    let scheme = Scheme::new(&world);
    let kernels @ [north, centre] = [scheme.kernels[0], scheme.centre.kernel];
    world.upgrade(north, "bank", faulty(bank::run, is_faulty.clone()), ()).unwrap();
    world.upgrade(centre, "hub", faulty(hub::run, is_faulty.clone()), ()).unwrap();
    scheme.queue("x", "bo@south", 1100, 0);
    let queue = Some(Queueing { deadline: world.now() + 3 * A_WHILE, priority: 0 });
    scheme.banks[0].pay(Order { queue, ..order("brief", "bo@south", 9000) }).wait().unwrap();
    world.advance(2 * A_WHILE);
    is_faulty.set(true);
    world.advance(HOUR / 12);
    is_faulty.set(false);
    let trapped =
        || kernels.map(|it| world.suspended_calls(it).iter().filter(|it| it.trapped.is_some()).count());
    assert!(matches!(trapped(), [2..20, 1..10]), "{:?}", trapped());
    world.advance(HOUR / 4);
    scheme.pay(2, "funds", "ann@north", 100);
    assert_eq!(scheme.fates(["x"]), ["committed"]);
    assert_eq!(scheme.centre.hub.close_window(1).wait().unwrap().positions.len(), 3);
}

/// A shipped module does not know the limit, so its first slices pass it.
#[test]
fn a_bank_reads_every_line_under_a_small_limit_on_a_cranks_bytes() {
    const PAYMENTS: i64 = 3000;
    let world = World::with_limits(vatkeep_testkit::Limits { crank_bytes: 256 << 10, ..Default::default() });
    let mut cores = crate::cores::Cores::new(&world);
    let (backups, Scheme { banks, ledgers, .. }) = (cores.scheme.back_up(SOUTH), &cores.scheme);
    let (banks, ledgers) = (*banks, *ledgers);
    ledgers[0].open_accounts(100, 100, OPENING, None).wait().unwrap();
    for round in 0..PAYMENTS / 100 {
        let pay = |account| {
            let order = order_to(&format!("{round:0>120}"), "south", crate::cores::ACCOUNT, 1);
            banks[0].pay(Order { account, reference: Some("r".repeat(140)), ..order })
        };
        Vec::from_iter((100..200).map(pay))
            .into_iter()
            .for_each(|it| assert_eq!(fate(it.wait()), "committed"));
    }
    for backups in [vec![], backups] {
        cores.scheme.restore(&backups);
        cores.work(120);
        assert_eq!(cores.check(), PAYMENTS);
    }
}
