//! No step reads more as the load grows. A crank may read an eighth of the usual here, so that small loads show it.

use vatkeep_testkit::{Limits, admin::Command};

use crate::{shelves::busy_scheme, *};

const MANY: usize = 1000;

fn frugal_world() -> World {
    World::with_limits(Limits { crank_bytes: Limits::default().crank_bytes / 8, ..Limits::default() })
}

/// The first bank and the hub each have a shelf on which a search reads several KiB.
fn with_shelves(world: &World) -> Scheme<'_> {
    let scheme = busy_scheme(world);
    (0..8).for_each(|round| scheme.settle_many(round * 500..(round + 1) * 500));
    world.advance(A_WHILE);
    scheme
}

impl Scheme<'_> {
    #[track_caller]
    fn check_no_traps(&self) {
        for kernel in self.some_kernels(NORTH | SOUTH | HUB) {
            let traps = self.world.suspended_calls(kernel).into_iter().filter_map(|it| it.trapped);
            assert_eq!(Vec::from_iter(traps.map(|it| format!("{it:?}"))), [""; 0]);
        }
    }

    fn pay_many(&self) -> Vec<vatkeep_testkit::Pending<'_, Payment>> {
        let order = |nth| Order { account: 10, ..order_to(&format!("many-{nth}"), "south", 1, 1) };
        Vec::from_iter((0..MANY).map(|nth| self.banks[0].pay(order(nth))))
    }
}

#[test]
fn a_window_closes_while_a_thousand_payments_are_pending() {
    let world = frugal_world();
    let scheme = with_shelves(&world);
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    let calls = scheme.pay_many();
    world.run();
    let closed = scheme.centre.hub.close_window(1).wait();
    scheme.check_no_traps();
    assert_eq!(closed.unwrap().positions.iter().map(|it| it.net).sum::<i128>(), 0);
    world.heal();
    calls.into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
    assert_eq!(scheme.banks[1].window(None).wait().unwrap().positions[0].net, MANY as i128);
}

#[test]
fn look_ups_of_payments_that_are_on_their_way_send_the_hub_nothing() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "first", "bo@south", 1);
    world.cut(scheme.centre.kernel, scheme.kernels[0]);
    let paying = scheme.pay_together((0..50).map(|nth| order_to(&nth.to_string(), "south", 1, 1)));
    world.run();
    let began = world.now();
    for nth in 0..50 {
        let shown = scheme.banks[0].payment(1, nth.to_string(), None).wait();
        assert_eq!(shown.unwrap().unwrap().outcome, Outcome::Pending);
    }
    assert_eq!(world.now(), began, "a look-up waited for the hub");
    world.heal();
    paying.into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
}

#[test]
fn a_bank_reads_the_lines_of_a_thousand_payments_whose_answers_it_has_lost() {
    let world = frugal_world();
    let scheme = with_shelves(&world);
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    let calls = scheme.pay_many();
    world.run();
    world.admin(scheme.centre.kernel, Command::Terminate { vat: "hub".into() }).unwrap();
    calls.into_iter().for_each(|it| _ = it.wait().unwrap_err());
    world.heal();
    world.advance(A_WHILE);
    scheme.check_no_traps();
    let last = scheme.banks[0].payment(10, format!("many-{}", MANY - 1), None).wait();
    assert_eq!(fate(last.map(Option::unwrap)), "committed");
}

#[test]
fn a_page_of_a_queue_has_a_thousand_orders() {
    let world = frugal_world();
    let scheme = with_shelves(&world);
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    let order = |nth| Order { queue, ..order_to(&format!("q{nth}"), "south", 1, 5000) };
    let calls = Vec::from_iter((0..=MANY).map(|nth| scheme.banks[0].pay(order(nth))));
    calls.into_iter().for_each(|it| assert_eq!(fate(it.wait()), "queued"));
    let first = scheme.banks[0].queued(1, None, Some(MANY)).wait().unwrap();
    let rest = scheme.banks[0].queued(1, &first.next, Some(MANY)).wait().unwrap();
    assert_eq!([(first.rows.len(), first.more), (rest.rows.len(), rest.more)], [(MANY, true), (1, false)]);
    let ids = std::collections::BTreeSet::from_iter(first.rows.iter().chain(&rest.rows).map(|it| &it.id));
    assert_eq!(ids.len(), MANY + 1);
}
