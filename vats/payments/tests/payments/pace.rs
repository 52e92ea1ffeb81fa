//! While its hub is slow, a bank's orders wait a little and leave together.

use vatkeep_testkit::{Pending, admin::Command};

use crate::{together::medley, *};

const LAG: Duration = Duration::from_millis(400);
const GAP: Duration = Duration::from_millis(50);

impl<'w> Scheme<'w> {
    /// Pays from the first bank's third account to another's, while the hub cannot reach that kernel for a time.
    fn pay_slowly(&self, id: &str, bank: usize, lag: Duration) {
        self.world.cut(self.centre.kernel, self.kernels[bank]);
        let paying = self.banks[0].pay(Order { account: 3, ..order_to(id, NAMES[bank.max(1)], 3, 1) });
        self.world.advance(lag);
        self.world.heal();
        assert_eq!(fate(paying.wait()), "committed");
    }

    /// The first bank has found its hub slow, and a lot has just left. That one is refunded, which tells the bank nothing.
    fn with_a_slow_hub(world: &'w World) -> Self {
        let scheme = Self::new(world);
        scheme.pay_slowly("quick", 0, Duration::ZERO);
        (0..45).for_each(|nth| scheme.pay_slowly(&format!("slow-{nth}"), 0, LAG));
        assert_eq!(
            fate(scheme.banks[0].pay(order("z", "bo@south", 5000)).wait()),
            "refunded insufficient_funds"
        );
        scheme
    }

    /// Some come alone, and some in batches.
    fn let_medley_wait(&self) -> Vec<Pending<'w, Payment>> {
        let paying = Vec::from_iter(medley().into_iter().enumerate().map(|(nth, (order, _))| {
            let paying = self.banks[0].pay(order);
            if nth % 4 < 2 {
                self.world.run();
            }
            paying
        }));
        self.world.run();
        assert_eq!(self.balances(), [OPENING; 3], "they wait");
        paying
    }
}

#[test]
fn orders_that_come_one_by_one_share_the_hubs_cranks() {
    let world = World::new();
    let scheme = Scheme::with_a_slow_hub(&world);
    let cranks = || world.status(scheme.centre.kernel).counters.cranks;
    let (before, began) = (cranks(), world.now());
    let pay = |nth: usize| {
        let paying = scheme.banks[0].pay(order(&nth.to_string(), "bo@south", 1));
        world.run();
        paying
    };
    Vec::from_iter((0..90).map(pay)).into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
    assert!(cranks() - before < 45, "{}", cranks() - before);
    assert!(world.now() <= began + GAP + Duration::from_millis(1));
    assert_eq!(scheme.balances(), [OPENING - 90, OPENING + 90, OPENING]);
    for nth in 0..90 {
        let shown = scheme.banks[0].payment(1, nth.to_string(), None).wait().unwrap().unwrap();
        assert_eq!((shown.id, shown.outcome), (nth.to_string(), Outcome::Committed));
    }
    scheme.prune_bank(0);
    assert_eq!(scheme.banks[0].payment(1, "89", None).wait().map_err(code), Err("error: paid_before".into()));
}

#[test]
fn a_lone_caller_waits_for_no_timer_however_slow_its_hub() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    (0..45).for_each(|nth| scheme.pay_slowly(&format!("slow-{nth}"), 0, LAG * nth.min(1)));
    let began = world.now();
    (0..3).for_each(|nth| scheme.pay(0, &nth.to_string(), "bo@south", 1));
    assert_eq!(world.now(), began);
}

#[test]
fn a_slow_payee_spaces_no_other_payment() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    for nth in 0..45 {
        scheme.pay(0, &format!("quick-{nth}"), "bo@south", 1);
        scheme.pay_slowly(&format!("slow-{nth}"), 2, 5 * LAG);
    }
    world.cut(scheme.centre.kernel, scheme.kernels[2]);
    scheme.banks[0].pay(order_to("stuck", "west", 1, 1));
    world.run();
    let began = world.now();
    scheme.pay(0, "next", "bo@south", 1);
    assert_eq!(world.now(), began);
}

#[test]
fn an_absent_payee_holds_up_none_that_has_waited_with_it() {
    let world = World::new();
    let scheme = Scheme::with_a_slow_hub(&world);
    world.cut(scheme.centre.kernel, scheme.kernels[2]);
    let paying = [("a", "cy@west"), ("b", "bo@south")].map(|(id, to)| {
        let paying = scheme.banks[0].pay(order(id, to, 1));
        world.run();
        paying
    });
    world.advance(2 * GAP);
    assert_eq!(paying.each_ref().map(|it| it.poll().map(fate)), [None, Some("committed".into())]);
    world.heal();
    assert_eq!(paying.map(|it| fate(it.wait())), ["committed"; 2]);
}

#[test]
fn those_that_wait_keep_their_order_and_their_deadlines() {
    // The last is more than one lot takes, or else goes by itself as a repeat.
    for last in [
        vec![order_to("b", "south", 1, 600)],
        Vec::from_iter((0..128).map(|it| order_to(&it.to_string(), "south", 1, 600))),
    ] {
        let world = World::new();
        let scheme = Scheme::with_a_slow_hub(&world);
        let first = ["a", "b"].map(|id| scheme.banks[0].pay(order_to(id, "south", 1, 600)));
        world.run();
        let last = Vec::from_iter(last.into_iter().map(|it| scheme.banks[0].pay(it)));
        assert_eq!(first.map(|it| fate(it.wait())), ["committed", "refunded insufficient_funds"]);
        for said in last.into_iter().map(|it| fate(it.wait())) {
            assert!(["refunded insufficient_funds", "later: under_way"].contains(&&*said), "{said}");
        }
    }
    let world = World::new();
    let scheme = Scheme::with_a_slow_hub(&world);
    let paying = [("soon", GAP / 2), ("later", 2 * GAP)].map(|(id, span)| {
        scheme.banks[0].pay(Order { deadline: Some(world.now() + span), ..order(id, "bo@south", 1) })
    });
    assert_eq!(paying.map(|it| fate(it.wait())), ["refunded expired", "committed"]);
}

#[test]
fn whatever_befalls_a_bank_while_they_wait_each_has_its_fate() {
    let befall: [for<'w> fn(&mut Scheme<'w>); 7] = [
        |_| {},
        |it| it.world.crash_and_restart(it.kernels[0]),
        |it| it.world.upgrade(it.kernels[0], "bank", bank::run, ()).unwrap(),
        |it| it.move_to_a_spare_hub(),
        |it| {
            for call in it.world.suspended_calls(it.kernels[0]) {
                _ = it.world.admin(it.kernels[0], Command::CancelCall { id: call.id });
            }
        },
        |it| {
            for (order, its) in medley().into_iter().step_by(2) {
                let said = fate(it.banks[0].pay(order).wait());
                assert!(said == its || said == "later: under_way", "{said} for {its}");
            }
        },
        |it| assert!(it.banks[0].payment(1, "m", None).wait().unwrap().is_some()),
    ];
    for befall in befall {
        let world = World::new();
        let mut scheme = Scheme::with_a_slow_hub(&world);
        let paying = scheme.let_medley_wait();
        befall(&mut scheme);
        scheme.end_medley(paying);
    }
}

#[test]
fn a_backup_in_which_they_wait_pays_none_twice() {
    let world = World::new();
    let scheme = Scheme::with_a_slow_hub(&world);
    let paying = scheme.let_medley_wait();
    let backups = scheme.back_up(NORTH);
    scheme.end_medley(paying);
    let before = scheme.balances();
    scheme.restore(&backups);
    for (paying, (_, its)) in scheme.begin_medley().into_iter().zip(medley()) {
        assert_eq!(fate(paying.wait()) == "committed", its == "committed", "{its}");
    }
    assert_eq!(scheme.balances(), before);
}

#[test]
fn once_waits_have_crept_up_a_bank_takes_only_so_many_and_the_rest_may_be_given_again() {
    for is_creeping in [true, false] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let lag = |nth| if is_creeping { LAG / 2 * nth } else { 4 * LAG };
        (1..=8).for_each(|nth| scheme.pay_slowly(&format!("slow-{nth}"), 0, lag(nth)));
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        let orders = || (0..300).map(|nth| order(&nth.to_string(), "bo@south", 1));
        let mut paying = scheme.pay_together(orders());
        world.run();
        paying.push(scheme.banks[0].pay(order("lone", "bo@south", 1)));
        world.advance(LAG);
        let refused = Vec::from_iter(paying.iter().filter_map(|it| it.poll().map(fate)));
        assert_eq!(refused, vec!["later: unavailable"; if is_creeping { 301 - 128 } else { 0 }]);
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(scheme.balances()[1], OPENING + 301 - refused.len() as i64);
        assert_eq!(scheme.banks[0].payment(1, "299", None).wait().unwrap().is_none(), is_creeping);
        scheme.pay_together(orders()).into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
        assert_eq!(scheme.balances()[1], OPENING + 300 + i64::from(!is_creeping));
    }
}

#[test]
fn a_bank_that_has_no_room_spends_little_on_refusals_and_loses_no_order() {
    for seed in 0..4 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        (1..=8).for_each(|nth| scheme.pay_slowly(&format!("slow-{nth}"), 0, LAG / 2 * nth));
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        let (mut rng, mut paying) = (fastrand::Rng::with_seed(seed), Vec::new());
        let give = |nth: usize| scheme.banks[0].pay(order(&nth.to_string(), "bo@south", 1));
        for ms in 1..=40 {
            paying.extend((paying.len()..paying.len() + rng.usize(2..40)).map(give));
            world.advance(Duration::from_millis(1));
            let refused = paying.iter().filter(|it| it.poll().is_some()).count();
            assert!(refused <= 128 + 5 * ms, "{seed}: {refused} in {ms} ms");
        }
        world.heal();
        let fates = Vec::from_iter(paying.into_iter().map(|it| fate(it.wait())));
        let count = |its: &str| fates.iter().filter(|it| *it == its).count();
        assert_eq!(count("committed") + count("later: unavailable"), fates.len(), "{seed}");
        assert!(count("later: unavailable") > 0, "{seed}");
        assert_eq!(scheme.balances()[1], OPENING + count("committed") as i64, "{seed}");
    }
}

impl<'w> Scheme<'w> {
    /// The hub has waited long for the second bank, or else for its ledger, and a round has just left. The first bank has seen none of that.
    fn with_slow_rounds(world: &'w World, by_alias: bool) -> Self {
        let scheme = Self::new(world);
        scheme.pay_slowly("quick", 0, Duration::ZERO);
        scheme.banks[1].set_aliases(vec![alias("di", 3, "Di Dyer")]).wait().unwrap();
        let pay = |id: &str, amount| {
            let order =
                if by_alias { order(id, "di@south", amount) } else { order_to(id, "south", 3, amount) };
            scheme.banks[2].pay(Order { account: 3, ..order })
        };
        for nth in 0..45 {
            world.cut(scheme.centre.kernel, scheme.kernels[1]);
            let paying = pay(&nth.to_string(), 1);
            world.advance(LAG * nth.min(1));
            world.heal();
            assert_eq!(fate(paying.wait()), "committed");
        }
        world.cut(scheme.centre.kernel, scheme.kernels[1]);
        pay("last", 5000);
        world.run();
        scheme
    }
}

/// From the first bank to the third, one after the other.
fn trickle<'w>(scheme: &Scheme<'w>, by_alias: bool) -> Vec<Pending<'w, Payment>> {
    let pay = |id: String| {
        let paying = scheme.banks[0].pay(if by_alias {
            order(&id, "cy@west", 1)
        } else {
            order_to(&id, "west", 1, 1)
        });
        scheme.world.run();
        paying
    };
    (0..30).map(|nth| pay(nth.to_string())).collect()
}

#[test]
fn lists_that_come_one_by_one_to_a_slow_hub_share_its_messages_whatever_befalls_it() {
    let befall: [for<'w> fn(&Scheme<'w>); 4] = [
        |_| {},
        |it| it.world.crash_and_restart(it.centre.kernel),
        |it| it.world.upgrade(it.centre.kernel, "hub", hub::run, ()).unwrap(),
        |it| {
            let calls = it.world.suspended_calls(it.centre.kernel);
            let call = calls.iter().find(|it| it.label.contains("ask_")).expect("a round waits");
            it.world.admin(it.centre.kernel, Command::CancelCall { id: call.id }).unwrap();
        },
    ];
    for (befall, by_alias) in befall.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let world = World::new();
        let scheme = Scheme::with_slow_rounds(&world, by_alias);
        let cranks = || world.status(scheme.kernels[2]).counters.cranks;
        let (before, paying) = (cranks(), trickle(&scheme, by_alias));
        befall(&scheme);
        world.advance(2 * GAP);
        paying.iter().for_each(|it| assert_eq!(it.poll().map(fate), Some("committed".into())));
        assert!(cranks() - before < 30, "{by_alias}: {}", cranks() - before);
        world.heal();
        assert_eq!(scheme.balances(), [OPENING - 30, OPENING, OPENING + 30]);
    }
}

#[test]
fn neither_a_cancellation_nor_an_expulsion_overtakes_a_list_that_waits_at_the_hub() {
    for is_expelled in [false, true] {
        let world = World::new();
        let scheme = Scheme::with_slow_rounds(&world, false);
        let (began, paying) = (world.now(), trickle(&scheme, false));
        assert!(paying.iter().all(|it| it.poll().is_none()));
        match is_expelled {
            true => scheme.centre.hub.expel("north").wait().unwrap(),
            false => assert_eq!(fate(scheme.banks[0].cancel(1, "29").wait()), "committed"),
        }
        world.run();
        assert_eq!(scheme.ledgers[0].balance(1).wait().unwrap().balance, OPENING - 30);
        assert!(!is_expelled || world.now() == began);
    }
}

#[test]
fn a_list_that_waits_in_a_hubs_backup_is_not_paid_after_its_bank_has_heard_that_it_failed() {
    let world = World::new();
    let scheme = Scheme::with_slow_rounds(&world, false);
    let paying = scheme.banks[0].pay(Order { may_wait: true, ..order_to("x", "west", 1, OPENING + 1) });
    world.run();
    assert!(paying.poll().is_none());
    let backups = scheme.back_up(HUB);
    world.heal();
    assert_eq!(fate(paying.wait()), "later: insufficient_funds");
    scheme.pay(1, "funds", "ann@north", 5);
    scheme.restore(&backups);
    world.advance(5 * A_WHILE);
    assert_eq!(scheme.balances(), [OPENING + 5, OPENING - 5, OPENING]);
    scheme.pay(0, "y", "cy@west", 1);
}

#[test]
fn nor_is_an_order_that_waits_in_a_banks_backup() {
    let world = World::new();
    let scheme = Scheme::with_a_slow_hub(&world);
    let orders = [order_to("x", "west", 1, OPENING + 1), order("y", "cy@west", OPENING + 1)];
    let paying = orders.map(|it| scheme.banks[0].pay(Order { may_wait: true, ..it }));
    assert_eq!(scheme.balances(), [OPENING; 3]);
    let backups = scheme.back_up(NORTH);
    assert_eq!(paying.map(|it| fate(it.wait())), ["later: insufficient_funds"; 2]);
    scheme.pay(1, "funds", "ann@north", 5);
    scheme.restore(&backups);
    world.advance(5 * A_WHILE);
    assert_eq!(scheme.balances(), [OPENING + 5, OPENING - 5, OPENING]);
}
