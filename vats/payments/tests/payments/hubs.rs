//! Several hubs as one scheme.

use std::collections::BTreeMap;

use crate::*;

/// The first is also the scheme's own centre.
struct Linked<'w> {
    scheme: Scheme<'w>,
    centres: Vec<Centre<'w>>,
}

impl<'w> Linked<'w> {
    /// The banks send through the hubs in turn.
    fn new(world: &'w World, hubs: usize) -> Self {
        let mut linked = Self::of(Scheme::new(world));
        (1..hubs).for_each(|_| linked.add_hub());
        (0..3).for_each(|bank| linked.send_through(bank, bank % hubs));
        linked
    }

    fn of(scheme: Scheme<'w>) -> Self {
        Self { centres: vec![scheme.centre], scheme }
    }

    fn new_centre(&self) -> Centre<'w> {
        Centre::new(self.scheme.world, self.scheme.directory, self.scheme.ledgers, self.scheme.banks)
    }

    /// Every bank then sends through it.
    fn add_hub(&mut self) {
        self.centres.push(self.new_centre());
        self.centres.iter().for_each(|it| it.hub.link(self.addresses()).wait().unwrap());
        (0..3).for_each(|bank| self.send_through(bank, self.centres.len() - 1));
    }

    fn addresses(&self) -> Vec<String> {
        self.centres.iter().map(|it| it.kernel.address_of("hub")).collect()
    }

    #[track_caller]
    fn send_through(&self, bank: usize, hub: usize) {
        self.scheme.banks[bank].join_scheme(&self.addresses()[hub], self.addresses()).wait().unwrap();
    }

    fn close(&self, hub: usize, number: u64) -> Window {
        self.centres[hub].hub.close_window(number).wait().unwrap()
    }
}

fn nets(window: &Window) -> [i64; 3] {
    NAMES.map(|name| window.positions.iter().filter(|it| it.ledger == name).map(|it| it.net as i64).sum())
}

fn alias_of(bank: usize) -> String {
    format!("{}@{}", HOLDERS[bank].0, NAMES[bank])
}

fn fee(scheme: &Scheme, id: &str, payer: usize, amount: i64) -> Request {
    let (payer, expires) = (alias_of(payer), scheme.in_an_hour());
    Request { id: id.into(), account: 1, payer, amount, expires, reference: None, name: None }
}

fn queued(scheme: &Scheme, id: &str, payee: usize, amount: i64) -> Order {
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    Order { queue, ..order(id, &alias_of(payee), amount) }
}

#[test]
fn banks_at_different_hubs_pay_ask_and_return_and_one_window_nets_them() {
    let world = World::new();
    let linked = Linked::new(&world, 3);
    let (scheme, [north, south, west]) = (&linked.scheme, linked.scheme.banks);
    assert_eq!(
        north.check_payee("bo@south", Some("Bo Baker".into())).wait().unwrap().result,
        Likeness::Match
    );
    scheme.pay(0, "rent", "bo@south", 100);
    let part = Return { payment: "rent".into(), account: 1, amount: Some(30), ..Return::default() };
    assert_eq!(fate(south.return_payment(part).wait()), "committed");
    assert_eq!(west.request(fee(scheme, "fee", 0, 7)).wait().unwrap().state, RequestState::Open);
    assert_eq!(fate(north.accept(1, "request~west~fee").wait()), "committed");
    assert_eq!(west.request(fee(scheme, "fee", 0, 7)).wait().unwrap().state, RequestState::Paid);
    scheme.pay(2, "tip", "ann@north", 2);

    let outcomes = |it: &Centre| it.escrow.outcomes(None, None, None).wait().unwrap().rows.len();
    assert_eq!(Vec::from_iter(linked.centres.iter().map(outcomes)), [2, 1, 1]);
    assert_eq!(nets(&north.window(None).wait().unwrap()), [-75, 0, 0]);
    let window = linked.close(1, 1);
    assert_eq!((nets(&window), scheme.audit(&window).len()), ([-75, 70, 5], 4));
    assert_eq!([linked.close(0, 1), linked.close(2, 1)], [window.clone(), window]);
    assert!(linked.centres[2].hub.close_window(3).wait().is_err());

    for limit in 1..=5 {
        let (mut rows, mut after) = (Vec::new(), None);
        loop {
            let page = north.window_payments(1, after, Some(limit)).wait().unwrap();
            assert!(!page.rows.is_empty() && page.rows.len() <= limit && page.more == page.next.is_some());
            rows.extend(page.rows);
            // Any hub takes the cursor.
            linked.send_through(0, rows.len() % 3);
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        assert_eq!(rows, north.window_payments(1, None, None).wait().unwrap().rows);
    }
    while !linked.centres[0].hub.prune(1).wait().unwrap() {}
    let window_of = |id, payer: Option<&str>| {
        let payer = payer.map(|it| Side { ledger: it.into(), account: 1 });
        linked.centres[0].hub.window_of(id, payer).wait().map_err(code)
    };
    let too_old = Err("error: too_old".into());
    assert_eq!([window_of("tip", None), window_of("tip", Some("west"))], [too_old.clone(), too_old]);
    assert_eq!(window_of("tip", Some("south")), Ok(None));
}

#[test]
fn a_hub_that_comes_later_changes_no_closed_window() {
    let world = World::new();
    let mut linked = Linked::of(Scheme::new(&world));
    let mut windows = Vec::new();
    for number in 1..=6 {
        if number % 2 == 1 && number > 1 {
            linked.add_hub();
        }
        linked.scheme.pay(0, &format!("pay-{number}"), "bo@south", number as i64);
        windows.push(linked.close(0, number));
        assert_eq!(nets(&windows[number as usize - 1])[1], number as i64);
    }
    for (hub, window) in (0..3).flat_map(|hub| windows.iter().map(move |it| (hub, it))) {
        assert_eq!((&linked.close(hub, window.number), linked.scheme.audit(window).len()), (window, 1));
    }
}

#[test]
fn a_close_blames_a_hub_only_if_that_is_what_is_away() {
    let world = World::new();
    let linked = Linked::new(&world, 2);
    let [first, other] = [0, 1].map(|it| linked.centres[it]);
    let blame = |number| first.hub.close_window(number).wait().unwrap_err().message().to_owned();
    // The first close has the hubs enter, which the directory records too.
    for (number, words) in [(1, "or its directory"), (2, "once the escrow's directory has it")] {
        world.cut(other.kernel, linked.scheme.directory);
        let why = blame(number);
        assert!(why.contains(words), "{why}");
        world.heal();
        linked.close(0, number);
    }
    world.cut(first.kernel, other.kernel);
    assert!(blame(3).contains(&linked.addresses()[1]));
}

#[test]
fn hubs_that_disagree_close_nothing_and_no_link_can_change_a_closed_window() {
    let world = World::new();
    let mut linked = Linked::of(Scheme::new(&world));
    let (first, other) = (linked.centres[0], linked.new_centre());
    let both = [first, other].map(|it| it.kernel.address_of("hub")).to_vec();
    linked.close(0, 1);
    first.hub.link(both.clone()).wait().unwrap();
    assert_eq!(first.hub.close_window(2).wait().map_err(code), Err("later: unavailable".into()));

    // By mistake, the other begins windows of its own.
    other.hub.close_window(1).wait().unwrap();
    assert_eq!(other.hub.link(both).wait().map_err(code), Err("error: not_allowed".into()));
    first.hub.link(Vec::new()).wait().unwrap();
    assert_eq!(first.hub.window(None).wait().unwrap().number, 2);

    linked.add_hub();
    linked.close(1, 2);
    assert_eq!(first.hub.link(Vec::new()).wait().map_err(code), Err("error: not_allowed".into()));
    let absent = [linked.addresses(), vec![first.kernel.address_of("mistyped")]].concat();
    assert_eq!(first.hub.link(absent).wait().map_err(code), Err("later: unavailable".into()));
    linked.close(0, 3);
}

#[test]
fn a_bank_leaves_a_dead_hub_with_its_open_queued_and_requested_payments() {
    let world = World::new();
    let linked = Linked::new(&world, 2);
    let (scheme, [north, south, west]) = (&linked.scheme, linked.scheme.banks);
    let dead = linked.centres[0].kernel;
    scheme.pay(0, "paid", "bo@south", 1);
    scheme.pay(2, "to-return", "ann@north", 20);
    assert_eq!(fate(north.pay(queued(scheme, "queued", 1, 1500)).wait()), "queued");
    south.request(fee(scheme, "fee", 0, 8)).wait().unwrap();
    north.request(fee(scheme, "own", 1, 16)).wait().unwrap();
    world.cut(dead, scheme.kernels[2]);
    let held = order_to("held", "west", 1, 2);
    north.pay(held.clone());
    world.advance(Duration::from_secs(1));
    world.crash(dead);
    world.heal();
    let unsent = order_to("unsent", "south", 1, 4);
    north.pay(unsent.clone());
    world.run();

    linked.send_through(0, 1);
    assert_eq!(fate(north.pay(order("paid", "bo@south", 1)).wait()), "committed");
    assert_eq!(fate(north.pay(unsent).wait()), "committed");
    assert_eq!(fate(north.pay(held.clone()).wait()), "later: under_way");
    assert_eq!(fate(north.accept(1, "request~south~fee").wait()), "committed");
    assert_eq!(fate(south.accept(1, "request~north~own").wait()), "committed");
    let back = Return { payment: "to-return".into(), account: 1, ..Return::default() };
    assert_eq!(fate(north.return_payment(back).wait()), "committed");
    scheme.pay(1, "funds", "ann@north", 900);
    assert_eq!(fate(north.payment(1, "queued", Some(true)).wait().map(Option::unwrap)), "committed");
    assert_eq!(north.request(fee(scheme, "own", 1, 16)).wait().unwrap().state, RequestState::Paid);
    assert_eq!(west.window(None).wait().map_err(code), Err("later: unavailable".into()));

    world.restart(dead);
    world.advance(4 * A_WHILE);
    let was_paid = match &fate(north.pay(held).wait())[..] {
        "committed" => 2,
        fate => (assert!(fate.starts_with("refunded"), "{fate}"), 0).1,
    };
    let moved = [-597 - was_paid, 597, was_paid];
    assert_eq!(scheme.balances(), moved.map(|it| OPENING + it));
    let window = linked.close(0, 1);
    assert_eq!((nets(&window), scheme.audit(&window).len()), (moved, 8 + usize::from(was_paid > 0)));
}

#[test]
fn a_bank_does_not_move_to_a_hub_that_cannot_pay_for_it_and_answers_no_stranger() {
    let world = World::new();
    let linked = Linked::new(&world, 2);
    let (scheme, north, hubs) = (&linked.scheme, linked.scheme.banks[0], linked.addresses());
    let join = || north.join_scheme(&hubs[1], hubs.clone()).wait().map_err(code);
    linked.centres[1].hub.expel("north").wait().unwrap();
    assert_eq!(join(), Err("later: unavailable".into()));
    world.crash(linked.centres[1].kernel);
    assert_eq!(join(), Err("later: unavailable".into()));
    assert_eq!(north.hubs().wait().unwrap().hub.as_ref(), Some(&hubs[0]));
    scheme.pay(0, "x", "bo@south", 1);

    scheme.banks[1].join(&hubs[1]).wait().unwrap();
    assert_eq!(fate(north.pay(order("y", "bo@south", 1)).wait()), "error: not_allowed");
}

/// Banks pay, repeat and move while windows close, and while kernels crash, are cut off and are restored.
#[test]
fn each_payment_is_in_one_window_whatever_befalls_banks_and_hubs() {
    for seed in 1..=12_u64 {
        let world = World::new();
        let linked = Linked::new(&world, 2);
        let (scheme, hubs) = (&linked.scheme, linked.addresses());
        let kernels = [linked.centres[0].kernel, linked.centres[1].kernel, scheme.kernels[0]];
        let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut pick = |count: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % count
        };
        let victim = kernels[seed as usize % 3];
        let (mut backup, mut orders, mut calls) = (world.backup(victim), Vec::new(), Vec::new());
        let (mut closings, mut number) = (Vec::new(), 1);
        for step in 0..120 {
            let (bank, amount) = (pick(3), pick(5) as i64 + 1);
            orders.push((bank, order(&format!("p{step}"), &alias_of((bank + 1 + pick(2)) % 3), amount)));
            for (bank, order) in [&orders[step], &orders[step - pick(step.min(4) + 1)]] {
                calls.push((order.id.clone(), scheme.banks[*bank].pay(order.clone())));
            }
            (0..pick(30)).for_each(|_| _ = world.step());
            match pick(24) {
                0..=3 => _ = scheme.banks[pick(3)].join_scheme(&hubs[pick(2)], hubs.clone()),
                4..=6 => closings.push(linked.centres[pick(2)].hub.close_window(number)),
                7 => world.crash_and_restart(kernels[pick(3)]),
                8 => world.cut(kernels[pick(2)], [scheme.kernels[pick(3)], scheme.directory][pick(2)]),
                9 | 10 => world.heal(),
                11 => backup = world.backup(victim),
                12 if pick(2) == 0 => world.restore(victim, &backup),
                13..=16 => world.advance(Duration::from_millis(300)),
                _ => {}
            }
            number = closings
                .iter()
                .filter_map(|it| it.poll()?.ok())
                .fold(1, |it, window| it.max(window.number + 1));
        }
        world.heal();
        world.advance(6 * A_WHILE);

        let (mut fates, mut moved) = (BTreeMap::new(), [0; 3]);
        for (bank, order) in orders {
            let payment = scheme.banks[bank].pay(order.clone()).wait();
            let is_paid = match payment.map_err(code) {
                Ok(Payment { outcome: Outcome::Committed, payee, amount, .. }) => {
                    moved[bank] -= amount;
                    moved[NAMES.iter().position(|it| *it == payee.ledger).unwrap()] += amount;
                    true
                }
                Ok(Payment { outcome: Outcome::Refunded, .. }) => false,
                Err(code) if code == "error: refunded_before" => false,
                other => panic!("seed {seed}: {order:?} has {other:?}"),
            };
            fates.insert(order.id, is_paid);
        }
        for (id, call) in calls {
            if let Some(Ok(payment)) = call.poll() {
                assert_eq!(payment.outcome == Outcome::Committed, fates[&id], "seed {seed}: {payment:?}");
            }
        }
        assert_eq!(scheme.balances(), moved.map(|it| OPENING + it), "seed {seed}");
        let windows = Vec::from_iter((1..=number + 1).map(|it| linked.close(pick(2), it)));
        for window in closings.iter().filter_map(|it| it.poll()?.ok()) {
            assert_eq!(window, windows[window.number as usize - 1], "seed {seed}");
        }
        let mut netted = Vec::from_iter(windows.iter().flat_map(|it| scheme.audit(it).into_keys()));
        netted.sort();
        fates.retain(|_, is_paid| *is_paid);
        assert_eq!(netted, Vec::from_iter(fates.into_keys()), "seed {seed}");
        assert_eq!([0, 1, 2].map(|bank| windows.iter().map(|it| nets(it)[bank]).sum::<i64>()), moved);
    }
}

#[test]
fn a_members_bank_enlists_by_itself_and_its_hubs_share_one_limit() {
    let world = World::new();
    let ([directory], hub_kernels, kernels) = (world.kernels(), world.kernels::<2>(), world.kernels::<2>());
    world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
    let [hubs, escrows] = ["hub", "escrow"].map(|vat| hub_kernels.map(|it| it.address_of(vat)).to_vec());
    let centres = hub_kernels.map(|kernel| {
        let escrow = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
        escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
        (escrow, world.deploy::<Hub>(kernel, "hub", hub::run, (escrow.reference(),)))
    });
    let members = kernels.map(|kernel| {
        let ledger = world.deploy::<Ledger>(kernel, "ledger", settlement::ledger::run, ("EUR",));
        ledger.enrol(directory.address_of("directory"), None).wait().unwrap();
        ledger.open_accounts(1, 1, OPENING, None).wait().unwrap();
        ledger.mandate("hubs", Terms { debit: Accounts::all(), credit: None, limit: 100 }).wait().unwrap();
        (ledger, world.deploy::<Bank>(kernel, "bank", bank::run, (ledger.reference(),)), world.backup(kernel))
    });
    let ((ledger, first, backup), (_, second, _)) = (&members[0], &members[1]);
    let enlist = |anew| first.enlist(&hubs[0], Some(anew), None).wait().map_err(code);
    assert_eq!(enlist(false), Err("error: not_allowed".into()));
    centres.iter().for_each(|(_, hub)| hub.admit_members(true).wait().unwrap());
    assert_eq!(enlist(false), Err("error: not_allowed".into()));
    centres.iter().for_each(|(_, hub)| hub.link(hubs.clone()).wait().unwrap());
    for ((ledger, bank, _), own) in members.iter().zip(&hubs) {
        ledger.share_mandate("hubs", escrows.clone()).wait().unwrap();
        hubs.iter().for_each(|hub| bank.enlist(hub, None, None).wait().unwrap());
        bank.join_scheme(own, hubs.clone()).wait().unwrap();
    }
    let pay = |bank: &Remote<Bank>, id, to, amount| fate(bank.pay(order_to(id, to, 1, amount)).wait());
    assert_eq!(pay(first, "a", "k4", 100), "committed");
    assert_eq!(pay(first, "b", "k4", 1), "refunded over_limit");
    assert_eq!(pay(second, "c", "k3", 200), "committed");

    world.restore(kernels[0], backup);
    world.advance(A_WHILE);
    assert_eq!((enlist(true), pay(first, "d", "k4", 150)), (Ok(()), "committed".into()));
    ledger.revoke_mandate("hubs").wait().unwrap();
    ledger.renew_mandate("hubs").wait().unwrap();
    assert_eq!(enlist(true), Err("error: not_allowed".into()));
    ledger.share_mandate("hubs", escrows).wait().unwrap();
    assert_eq!((enlist(true), pay(first, "e", "k4", 1)), (Ok(()), "committed".into()));

    // A member cannot undo what the scheme has decided.
    let (escrow, hub) = centres[0];
    escrow.disconnect("k3").wait().unwrap();
    assert_eq!(enlist(true), Err("error: not_allowed".into()));
    escrow.connect_member("k3").wait().unwrap();
    hub.expel("k3").wait().unwrap();
    assert_eq!(enlist(false), Err("error: not_allowed".into()));
}

#[test]
fn the_built_hub_adds_up_a_thousand_positions_of_each_of_four() {
    let world = crate::left_by_0_6::sandboxed();
    let ([directory, banks], kernels) = (world.kernels(), world.kernels::<4>());
    world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
    let names = Vec::from_iter((0..1000).map(|it| format!("bank-{it:027}")));
    let mandates = Vec::from_iter(names.iter().map(|name| {
        let ledger = world.deploy::<Ledger>(banks, name, settlement::ledger::run, ("EUR",));
        ledger.open_accounts(1, 1, OPENING, None).wait().unwrap();
        let terms = Terms { debit: Accounts::all(), credit: None, limit: u64::MAX };
        (name.clone(), ledger.mandate("hub", terms).wait().unwrap())
    }));
    let hubs = kernels.map(|kernel| {
        let escrow = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
        escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
        assert!(escrow.connect_all(mandates.clone()).wait().unwrap().is_empty());
        let hub = world.deploy::<Hub>(kernel, "hub", vatkeep_vats::HUB, (escrow.reference(),));
        for pair in names.chunks(2) {
            let teller = |name: &String| escrow.teller(name, Accounts::all()).wait().unwrap();
            let legs = vec![Leg::new(teller(&pair[0]), 1, -1), Leg::new(teller(&pair[1]), 1, 1)];
            escrow.settle(Settlement::new(format!("{}-{}", kernel.id(), pair[0]), legs)).wait().unwrap();
        }
        hub
    });
    hubs.iter().for_each(|it| it.link(kernels.map(|it| it.address_of("hub")).to_vec()).wait().unwrap());
    let positions = hubs[0].close_window(1).wait().unwrap().positions;
    assert_eq!(Vec::from_iter(positions.iter().map(|it| it.net)), [-4, 4].repeat(500));
}

#[test]
fn what_waits_for_a_silent_hub_ends_as_the_bank_leaves_it() {
    let world = World::new();
    let linked = Linked::new(&world, 2);
    let (scheme, north) = (&linked.scheme, linked.scheme.banks[0]);
    world.cut(linked.centres[0].kernel, scheme.kernels[0]);
    let orders = [order("by-alias", "bo@south", 1), order_to("by-number", "south", 1, 2)];
    let calls = orders.clone().map(|it| north.pay(it));
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    assert_eq!(fate(north.pay(Order { queue, ..order_to("queued", "south", 1, 4) }).wait()), "queued");
    let request = north.request(fee(scheme, "fee", 1, 8));
    world.advance(Duration::from_secs(2));
    assert!(calls.iter().all(|it| it.poll().is_none()));

    linked.send_through(0, 1);
    world.advance(Duration::from_secs(3));
    let fates = calls.map(|it| it.poll().map(fate));
    assert_eq!(fates, [Some("committed".into()), Some("later: unavailable".into())]);
    assert_eq!(request.poll().map(|it| it.map_err(code)), Some(Err("later: unavailable".into())));
    assert_eq!(fate(north.payment(1, "queued", None).wait().map(Option::unwrap)), "committed");
    orders.into_iter().for_each(|it| assert_eq!(fate(north.pay(it).wait()), "committed"));
    // The old hub now gets what was sent to it.
    world.heal();
    world.advance(A_WHILE);
    assert_eq!(scheme.balances(), [OPENING - 7, OPENING + 7, OPENING]);
    assert_eq!(scheme.audit(&linked.close(0, 1)).len(), 3);
}

/// If the new hub has the two names the other way round, each row's payee may be the other's.
#[test]
fn a_payrolls_rows_to_one_account_number_wait_for_the_hub_that_was_left_only_if_a_name_has_moved() {
    let mut were_stranded = 0;
    for (steps, is_swapped) in (0..80).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (north, places) = (scheme.banks[0], if is_swapped { [0, 2, 1] } else { [0, 1, 2] });
        let (ledgers, banks) = (places.map(|it| scheme.ledgers[it]), places.map(|it| scheme.banks[it]));
        let other = Centre::new(&world, scheme.directory, ledgers, banks);
        north.join(scheme.centre.kernel.address_of("hub")).wait().unwrap();
        let rows = [("march/000000000000000a", "south"), ("march/000000000000000b", "west")]
            .map(|(id, to)| Order { may_wait: true, ..order_to(id, to, 1, 5) });
        north.pay_rows(rows.to_vec());
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        world.advance(Duration::from_secs(2));
        north.join(other.kernel.address_of("hub")).wait().unwrap();
        world.advance(A_WHILE);
        let is_free = scheme.ledgers[0].balance(1).wait().unwrap().held == 0;
        let is_pending = |row: &Order| {
            north
                .payment(1, &row.id, None)
                .wait()
                .is_ok_and(|it| it.is_some_and(|it| it.outcome == Outcome::Pending))
        };
        if is_free && rows.iter().all(is_pending) {
            were_stranded += 1;
            let expected = if is_swapped { "later: under_way" } else { "committed" };
            assert_eq!(
                rows.clone().map(|row| fate(north.pay_row(row, None).wait())),
                [expected; 2],
                "{steps}"
            );
            world.heal();
            world.advance(5 * A_WHILE);
            let [_, south, west] = scheme.balances().map(|it| it - OPENING);
            assert!(south == west && (south == 5 || is_swapped && south == 0), "{steps}: {south}, {west}");
        }
    }
    assert!(were_stranded > 1);
}

/// The bank moves to a hub that lacks the payee. Before or after that, it is deployed anew.
#[test]
fn no_order_is_refused_that_an_earlier_vat_has_left_at_another_hub() {
    for moves_first in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (mut north, kernel, centre) = (scheme.banks[0], scheme.kernels[0], scheme.centre.kernel);
        let spare = Centre::new(&world, scheme.directory, scheme.ledgers, scheme.banks);
        spare.escrow.disconnect("south").wait().unwrap();
        north.join(centre.address_of("hub")).wait().unwrap();
        world.cut(kernel, centre);
        let to = Payee::Account { ledger: "south".into(), account: 1 };
        assert_eq!(fate(north.pay(Order { to, ..queued(&scheme, "q", 1, 100) }).wait()), "queued");
        world.advance(Duration::from_secs(1));
        let leave = |bank: Remote<'_, Bank>| bank.join(spare.kernel.address_of("hub")).wait().unwrap();
        moves_first.then(|| leave(north));
        world.admin(kernel, vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() }).unwrap();
        north = world.deploy::<Bank>(kernel, "bank", bank::run, (scheme.ledgers[0].reference(),));
        (!moves_first).then(|| leave(north));
        world.advance(Duration::from_secs(8));
        let shown = || fate(north.payment(1, "q", None).wait().map(Option::unwrap));
        assert_eq!(shown(), "queued", "{moves_first}");
        if moves_first {
            assert_eq!(fate(north.cancel(1, "q").wait()), "refunded cancelled");
        }
        world.heal();
        world.advance(A_WHILE);
        let end = if moves_first { ("refunded cancelled", OPENING) } else { ("committed", OPENING - 100) };
        assert_eq!((&shown()[..], scheme.balances()[0]), end);
    }
}

#[test]
#[should_panic = "it waits for the other row"]
fn known_issue_a_row_that_pay_row_left_at_a_hub_holds_up_its_namesake_until_it_is_cancelled() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let north = scheme.banks[0];
    let row = |id: &str, to| Order { may_wait: true, ..order_to(&format!("march/{id:0>16}"), to, 1, 5) };
    assert_eq!(
        fate(north.pay_row(Order { to: order_to("", "south", 2, 5).to, ..row("c", "") }, None).wait()),
        "committed"
    );
    world.cut(scheme.centre.kernel, scheme.kernels[0]);
    _ = north.pay_row(row("a", "south"), None);
    world.advance(Duration::from_secs(2));
    scheme.move_to_a_spare_hub();
    let first = fate(north.pay_row(row("b", "west"), None).wait());
    assert_eq!(fate(north.cancel(1, row("a", "south").id).wait()), "refunded cancelled");
    assert_eq!(fate(north.pay_row(row("b", "west"), None).wait()), "committed");
    assert!(first != "later: under_way", "it waits for the other row");
}
