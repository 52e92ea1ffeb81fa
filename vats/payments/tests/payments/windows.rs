use std::collections::BTreeMap;

use crate::*;

impl Scheme<'_> {
    /// Checks that a closed window sums to zero, and that each bank and the hub agree on it. Returns its payments.
    pub(crate) fn audit(&self, window: &Window) -> BTreeMap<String, i128> {
        assert_eq!(window.positions.iter().map(|it| it.net).sum::<i128>(), 0);
        let mut sums = BTreeMap::new();
        for (bank, name) in self.banks.iter().zip(NAMES) {
            let own = bank.window(Some(window.number)).wait().unwrap().positions;
            assert_eq!(own, Vec::from_iter(window.positions.iter().filter(|it| it.ledger == name).cloned()));
            let payments = bank.window_payments(window.number, None, Some(1000)).wait().unwrap().rows;
            assert_eq!(payments.iter().map(|it| it.amount).sum::<i128>(), own.first().map_or(0, |it| it.net));
            payments.into_iter().for_each(|it| *sums.entry(it.id).or_default() += it.amount);
        }
        for (id, sum) in &sums {
            assert_eq!((*sum, self.centre.hub.window_of(id, None).wait().unwrap()), (0, Some(window.number)));
        }
        sums
    }
}

#[test]
fn windows_that_close_under_load_have_each_payment_once_and_outlast_any_loss() {
    for lost in LOSSES {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (hub, mut backups, mut sent) = (scheme.centre.hub, Vec::new(), 0);
        let mut windows = Vec::from_iter((1..=3).map(|number| {
            let closing = hub.close_window(number);
            while closing.poll().is_none() {
                sent += 1;
                let to = (sent + 1 + sent / 3 % 2) % 3;
                scheme.banks[sent % 3].pay(order(
                    &sent.to_string(),
                    &format!("{}@{}", HOLDERS[to].0, NAMES[to]),
                    sent as i64 % 7 + 1,
                ));
                (0..3).for_each(|_| _ = world.step());
                if sent == 7 * lost {
                    backups = scheme.back_up(lost);
                }
                if sent % 10 == 0 {
                    world.advance(Duration::from_millis(1));
                }
            }
            closing.wait().unwrap()
        }));
        world.run();
        let members = Vec::from_iter(windows.iter().map(|window| scheme.audit(window)));
        assert!(!backups.is_empty() && !members[1].is_empty() && !members[2].is_empty());

        scheme.restore(&backups);
        for (window, members) in windows.iter().zip(&members) {
            assert_eq!(
                (&hub.close_window(window.number).wait().unwrap(), &scheme.audit(window)),
                (window, members)
            );
        }
        windows.push(hub.close_window(4).wait().unwrap());
        assert_eq!(windows.iter().map(|window| scheme.audit(window).len()).sum::<usize>(), sent);
        let net = |name| {
            windows
                .iter()
                .flat_map(|it| &it.positions)
                .filter(|it| it.ledger == name)
                .map(|it| it.net as i64)
                .sum::<i64>()
        };
        assert_eq!(NAMES.map(|name| OPENING + net(name)), scheme.balances());
    }
}

#[test]
fn a_pending_payment_holds_up_no_window_and_stays_in_the_next_after_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let Centre { hub, escrow, tellers: [north, _, west], kernel } = scheme.centre;
    let backups = scheme.back_up(HUB);
    world.cut(kernel, scheme.kernels[2]);
    let slow = escrow.settle(Settlement::new("slow", vec![Leg::new(north, 1, -7), Leg::new(west, 1, 7)]));
    scheme.pay(0, "quick", "bo@south", 5);
    assert!(hub.close_window(2).wait().is_err());
    let first = hub.close_window(1).wait().unwrap();
    assert_eq!(
        first.positions[0],
        Position { ledger: "north".into(), currency: Some("EUR".into()), net: -5 }
    );
    world.heal();
    slow.wait().unwrap();
    scheme.restore(&backups);
    let reader = world.remote(hub.reader().wait().unwrap());
    assert_eq!(["quick", "slow"].map(|id| reader.window_of(id, None).wait().unwrap()), [Some(1), Some(2)]);
    assert_eq!(reader.window(Some(1)).wait().unwrap(), first);
    assert_eq!(hub.close_window(2).wait().unwrap().positions[0].net, -7);
    assert!(reader.call::<Window>("close_window", (3,)).wait().is_err());

    while !hub.prune(1).wait().unwrap() {}
    assert_eq!(
        ["quick", "slow"].map(|id| reader.window_of(id, None).wait().map_err(code)),
        [Err("error: too_old".into()), Ok(Some(2))]
    );
}

#[test]
fn a_window_is_closed_only_once_the_directory_has_it_and_a_repeat_elsewhere_is_not_netted_again() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let (hub, backups) = (scheme.centre.hub, scheme.back_up(NORTH));
    scheme.pay(0, "x", "bo@south", 5);
    world.cut(scheme.centre.kernel, scheme.directory);
    assert_eq!(code(hub.close_window(1).wait().unwrap_err()), "later: under_way");
    scheme.pay(0, "y", "bo@south", 1);
    assert_eq!(hub.window(Some(1)).wait().map_err(code), Err("later: under_way".into()));
    world.heal();
    assert_eq!(hub.close_window(1).wait().unwrap().positions[0].net, -5);

    scheme.restore(&backups);
    scheme.move_to_a_spare_hub();
    scheme.pay(0, "x", "bo@south", 5);
    assert_eq!(scheme.centre.hub.close_window(1).wait().unwrap().positions, []);
}

#[test]
fn a_closed_window_keeps_a_payment_that_was_at_any_step_in_the_backup() {
    for (steps, recovering) in (4..6).flat_map(|steps| (30..48).map(move |it| (steps, it))) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let Centre { hub, escrow, tellers: [_, south, west], .. } = scheme.centre;
        for (id, payer) in [("between", south), ("within", west)] {
            escrow.settle(Settlement::new(id, vec![Leg::new(payer, 1, -7), Leg::new(west, 2, 7)]));
        }
        (0..steps).for_each(|_| _ = world.step());
        let (kernel, backup) = scheme.back_up(HUB).remove(0);
        world.run();
        let window = hub.close_window(1).wait().unwrap();
        world.restore(kernel, &backup);
        // At some step, this is between the ledgers' reports and their confirmations.
        (0..recovering).for_each(|_| _ = world.step());
        scheme.kernels.iter().for_each(|bank| world.cut(kernel, *bank));
        world.advance(A_WHILE);
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(scheme.audit(&window).len(), 2, "{steps}");
    }
}

#[test]
fn no_other_account_or_client_can_take_an_accounts_id_or_its_place_in_a_window() {
    for lost in LOSSES {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (Centre { kernel, escrow, hub, tellers }, backups) = (scheme.centre, scheme.back_up(lost));
        let legs = vec![Leg::new(tellers[1], 3, -1), Leg::new(tellers[0], 3, 1)];
        escrow.settle(Settlement::new("x", legs)).wait().unwrap();
        let pay = |bank: usize, account, amount| {
            let to = Payee::Account { ledger: "south".into(), account: 1 };
            scheme.banks[bank].pay(Order { account, to, ..order("x", "", amount) })
        };
        assert_eq!(fate(pay(0, 2, 5000).wait()), "refunded insufficient_funds");
        assert_eq!(fate(pay(0, 1, 5).wait()), "committed");
        world.cut(kernel, scheme.kernels[1]);
        let slow = pay(2, 1, 7);
        world.run();
        let first = hub.close_window(1).wait().unwrap();
        world.heal();
        assert_eq!(fate(slow.wait()), "committed");

        scheme.restore(&backups);
        assert_eq!([fate(pay(0, 1, 5).wait()), fate(pay(2, 1, 7).wait())], ["committed"; 2]);
        assert_eq!(scheme.balances(), [995, 1012, 993]);
        let windows = [first, hub.close_window(2).wait().unwrap()];
        let nets = windows.map(|window| Vec::from_iter(window.positions.iter().map(|it| it.net)));
        assert_eq!(nets, [[-4, 4], [7, -7]]);
        let window_of = |ledger: &str| hub.window_of("x", Some(Side { ledger: ledger.into(), account: 1 }));
        assert_eq!(NAMES.map(|it| window_of(it).wait().unwrap()), [Some(1), None, Some(2)]);
        assert!(hub.window_of("x", None).wait().unwrap_err().message().contains("give the `payer`"));
    }
}

#[test]
fn a_clock_that_is_set_back_moves_no_payment_between_windows() {
    for is_before_close in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (Centre { hub, kernel, .. }, backups) = (scheme.centre, scheme.back_up(HUB));
        scheme.pay(0, "early", "bo@south", 10);
        world.skew_clock(kernel, if is_before_close { -5000 } else { 0 });
        let window = hub.close_window(1).wait().unwrap();
        world.skew_clock(kernel, -5000);
        scheme.pay(0, "late", "bo@south", 700);
        scheme.restore(&backups);
        assert_eq!(Vec::from_iter(scheme.audit(&window).into_keys()), ["early"]);
    }
}

#[test]
fn a_disconnected_ledger_keeps_its_currency() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "x", "bo@south", 10);
    scheme.centre.escrow.disconnect("south").wait().unwrap();
    let positions = scheme.centre.hub.close_window(1).wait().unwrap().positions;
    assert_eq!(Vec::from_iter(positions.iter().map(|it| it.currency.as_deref())), [Some("EUR"); 2]);
}

#[test]
fn a_window_that_has_been_cut_is_not_shown_as_open() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let hub = scheme.centre.hub;
    let first = hub.close_window(1).wait();
    world.cut(scheme.centre.kernel, scheme.directory);
    hub.close_window(2).wait().unwrap_err();
    scheme.pay(0, "x", "bo@south", 500);
    assert_eq!(hub.window(None).wait().map_err(code), Err("later: under_way".into()));
    assert_eq!(hub.window_of("x", None).wait().map_err(code), Err("later: under_way".into()));
    assert_eq!(hub.window(Some(1)).wait(), first);
    world.heal();
    world.advance(A_WHILE);
    let open = hub.window(None).wait().unwrap();
    assert_eq!((open.number, open.positions[0].net), (3, -500));
}

#[test]
fn what_the_next_window_takes_back_is_listed_in_both() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (hub, backups) = (scheme.centre.hub, scheme.back_up(NORTH | SOUTH | HUB));
    scheme.pay(0, "lost", "bo@south", 5);
    hub.close_window(1).wait().unwrap();
    scheme.restore(&backups);
    world.advance(HOUR / 6);
    hub.close_window(2).wait().unwrap();
    for (number, net) in [(1, 5), (2, -5)] {
        let position = scheme.banks[1].window(Some(number)).wait().unwrap().positions.remove(0);
        let rows = scheme.banks[1].window_payments(number, None, None).wait().unwrap().rows;
        assert_eq!(
            (position.net, rows),
            (net, vec![Netted { id: "carried~1".into(), amount: net, payer: None }])
        );
    }
}

#[test]
fn a_payment_that_its_payer_knows_as_paid_is_never_said_to_have_no_window() {
    let mut were_told_early = 0;
    for steps in 0..40 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let order = order_to("x", "south", 1, 100);
        let window_of = |id: &str, payer: Option<&str>| {
            let payer = payer.map(|it| Side { ledger: it.into(), account: 1 });
            scheme.centre.hub.window_of(id, payer).wait().map_err(code)
        };
        scheme.banks[0].pay(&order);
        (0..steps).for_each(|_| _ = world.step());
        scheme.kernels[..2].iter().for_each(|it| world.cut(scheme.centre.kernel, *it));
        world.advance(Duration::from_secs(1));
        let shown = scheme.banks[0].payment(1, "x", None).wait().ok().flatten();
        if shown.is_some_and(|it| it.outcome == Outcome::Committed) && window_of("x", None) != Ok(Some(1)) {
            were_told_early += 1;
            for payer in [None, Some("north")] {
                assert_eq!(window_of("x", payer), Err("later: under_way".into()), "{steps}");
            }
            assert_eq!([window_of("y", None), window_of("x", Some("west"))], [Ok(None), Ok(None)]);
            world.heal();
            world.advance(A_WHILE);
            assert_eq!(window_of("x", None), Ok(Some(1)));
        }
    }
    assert!(were_told_early > 0);
}
