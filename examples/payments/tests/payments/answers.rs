//! What a bank says of a payment is true of that payment, for good.

use crate::*;

#[test]
fn a_cancellation_that_follows_its_payment_at_once_ends_it() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    for order in [order_to("x", "south", 1, 1100), order("y", "bo@south", 1100)] {
        scheme.banks[0].pay(Order { queue, ..order.clone() });
        assert_eq!(fate(scheme.banks[0].cancel(1, order.id).wait()), "refunded cancelled");
    }
    scheme.pay(2, "funds", "ann@north", 500);
    world.advance(A_WHILE);
    assert_eq!(scheme.balances(), [1500, 1000, 500]);
}

#[test]
fn a_payment_that_is_under_way_is_pending() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    bank.pay(order_to("x", "south", 1, 5));
    bank.pay(order("y", "bo@south", 5));
    world.run();
    assert_eq!(bank.payment(1, "x", None).wait().unwrap().map(|it| it.outcome), Some(Outcome::Pending));
    let (cancelling, waiting) = (bank.cancel(1, "x"), bank.payment(1, "y", Some(true)));
    world.run();
    world.heal();
    assert_eq!([cancelling.wait(), waiting.wait().map(Option::unwrap)].map(fate), ["committed"; 2]);

    for order in [order_to("z", "east", 1, 5), Order { may_wait: true, ..order("z", "bo@south", 5000) }] {
        bank.pay(order).wait().unwrap_err();
        assert_eq!(bank.payment(1, "z", None).wait().unwrap(), None);
    }
    scheme.pay(0, "z", "cy@west", 1);
}

#[test]
fn no_payment_is_refused_while_another_hub_may_pay_it() {
    for (steps, is_queued) in (0..40).map(|it| (it, it % 4 > 0)) {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let (bank, spare) = (scheme.banks[0], scheme.centre);
        spare.hub.expel("north").wait().unwrap();
        scheme.move_to_a_spare_hub();
        let queue = is_queued.then(|| Queueing { deadline: scheme.in_an_hour(), priority: 0 });
        let order = Order { queue, ..order_to("x", "south", 1, 5) };
        bank.pay(&order);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        bank.join(spare.kernel.address_of("hub")).wait().unwrap();
        world.advance(5 * A_WHILE);
        let said = fate(if is_queued {
            bank.payment(1, "x", None).wait().map(Option::unwrap)
        } else {
            bank.pay(&order).wait()
        });
        world.heal();
        world.advance(A_WHILE);
        if scheme.balances()[1] > OPENING {
            assert!(!said.contains("not_allowed"), "{steps}: {said}");
            assert_eq!(scheme.fates(["x"]), ["committed"]);
        }
    }
}

#[test]
fn a_pruned_id_is_still_called_paid_or_refunded() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    scheme.pay(0, "paid", "bo@south", 5);
    let april = Order { reference: Some("April".into()), ..order("paid", "bo@south", 5) };
    assert_eq!(fate(bank.pay(april).wait()), "error: paid_before");
    bank.pay(order("short", "bo@south", 5000)).wait().unwrap();
    scheme.prune_escrow();
    scheme.prune_bank(0);
    assert_eq!(fate(bank.cancel(1, "paid").wait()), "error: paid_before");
    for queue in [Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 }), None] {
        let again = |id, amount| fate(bank.pay(Order { queue, ..order(id, "bo@south", amount) }).wait());
        assert_eq!(
            [again("paid", 5), again("short", 5000)],
            ["error: paid_before", "refunded refunded_before"]
        );
    }
}
