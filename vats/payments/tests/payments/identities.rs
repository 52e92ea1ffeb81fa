//! Whatever becomes of one payment with details, another that looks like it has its own key, verdict and end.

use super::{
    cores::{ACCOUNT, Cores, SECOND, details},
    left_by_0_6::sandboxed,
    *,
};

const DAY_MS: i64 = 86_400_000;

fn lasting(cores: &Cores, id: &str, payee: &str) -> Order {
    Order { deadline: Some(cores.scheme.world.now() + 3000 * SECOND), ..cores.order(id, payee, 100) }
}

impl Cores<'_> {
    fn under_a_fast_clock(&self, bank: usize) {
        let (world, kernel) = (self.scheme.world, self.scheme.kernels[bank]);
        world.skew_clock(kernel, DAY_MS);
        world.advance(2 * A_WHILE);
        world.skew_clock(kernel, 0);
    }
}

/// North's order is called off in some way, and South may lose it. West's then differs from it in one thing at most.
#[test]
fn an_order_that_is_like_one_that_was_called_off_is_offered_and_paid() {
    for seed in 0..48 {
        let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let mut cores = Cores::new(&world);
        let Scheme { banks, ledgers, kernels, centre, .. } = cores.scheme;
        ledgers[2].open_accounts(ACCOUNT, 1, 0, Some(true)).wait().unwrap();
        let (first, backups) = (lasting(&cores, "p", "Bo"), cores.scheme.back_up(SOUTH));
        let paying = banks[0].pay(&first);
        world.run();
        cores.books[1].read(&world);
        match seed % 3 {
            0 => {
                cores.books[1].verdicts.values_mut().for_each(|it| it.code = Some("AC01".into()));
                assert_eq!(fate(cores.finish(paying)), "refunded ac01");
                cores.check();
                cores.scheme.restore(&backups);
            }
            way => {
                world.cut(kernels[0], centre.kernel);
                if way == 2 {
                    cores.scheme.restore(&backups);
                    cores.books[1].work(&world);
                }
                cores.under_a_fast_clock(1);
                cores.books[1].read(&world);
            }
        }
        assert_eq!(Vec::from_iter(cores.books[1].ends.values().map(|it| it.event)), [Event::Released]);
        if random.bool() {
            cores.scheme.restore(&backups);
        }
        let second = match random.u8(..5) {
            0 => Order { account: 1, ..first },
            1 => Order { amount: 99, ..first },
            2 => Order { details: Some(details("Cy")), ..first },
            _ => first,
        };
        assert_eq!(fate(cores.finish(banks[2].pay(&second))), "committed", "seed {seed}");
        world.heal();
        assert_eq!((cores.check(), cores.books[1].verdicts.len()), (second.amount, 2), "seed {seed}");
    }
}

#[test]
fn a_bank_that_gives_up_its_own_order_still_takes_anothers_with_that_id_and_deadline() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let Scheme { banks, centre, .. } = cores.scheme;
    let (order, backups) = (lasting(&cores, "p", "Bo"), cores.scheme.back_up(SOUTH));
    cores.scheme.restore(&backups);
    centre.hub.expel("south").wait().unwrap();
    _ = banks[1].pay(Order { to: Payee::Alias("@north".into()), ..order.clone() });
    world.advance(A_WHILE);
    cores.under_a_fast_clock(1);
    assert_eq!(cores.look_up(1, "p"), []);
    centre.hub.admit("south", banks[1].address().wait().unwrap()).wait().unwrap();
    assert_eq!((cores.pay(&order), cores.check()), ("committed".into(), 100));
}

#[test]
fn a_repeat_does_not_revive_an_order_that_an_earlier_bank_gave_up_under_a_fast_clock() {
    let mut were_given_up = 0;
    for steps in 0..16 {
        let world = sandboxed();
        let mut cores = Cores::with_earlier(&world, 0);
        let Scheme { banks, ledgers, kernels, centre, directory, .. } = cores.scheme;
        let other = Centre::new(&world, directory, ledgers, banks);
        banks.iter().for_each(|it| it.join(centre.kernel.address_of("hub")).wait().unwrap());
        other.hub.expel("north").wait().unwrap();
        assert_eq!(cores.pay(&cores.order("first", "Bo", 1)), "committed");
        let order = lasting(&cores, "p", "Bo");
        _ = banks[0].pay(&order);
        world.run();
        cores.books[1].read(&world);
        _ = cores.books[1].core.answer(cores.books[1].open());
        (0..steps).for_each(|_| _ = world.step());
        world.cut(kernels[0], centre.kernel);
        banks[0].join(other.kernel.address_of("hub")).wait().unwrap();
        world.skew_clock(kernels[0], DAY_MS);
        world.advance(A_WHILE);
        world.skew_clock(kernels[0], 0);
        if cores.look_up(0, "p").is_empty() {
            were_given_up += 1;
            cores.upgrade(0);
            assert_eq!(fate(banks[0].pay(&order).wait()), "error: not_allowed");
            world.heal();
            world.advance(A_WHILE);
            assert_eq!(ledgers[0].balance(ACCOUNT).wait().unwrap().balance, -1, "{steps}");
        }
    }
    assert!(were_given_up > 0);
}

#[test]
fn an_offer_that_an_earlier_bank_released_under_a_fast_clock_is_not_paid_once_that_is_lost() {
    let world = sandboxed();
    let mut cores = Cores::with_earlier(&world, 1);
    let Scheme { banks, kernels, centre, .. } = cores.scheme;
    let (order, backups) = (lasting(&cores, "p", "Bo"), cores.scheme.back_up(SOUTH));
    let paying = banks[0].pay(&order);
    world.run();
    cores.books[1].read(&world);
    let verdicts = cores.books[1].open();
    world.cut(kernels[0], centre.kernel);
    cores.under_a_fast_clock(1);
    cores.books[1].read(&world);
    assert_eq!(cores.books[1].open(), []);
    cores.scheme.restore(&backups);
    cores.upgrade(1);
    world.heal();
    world.advance(A_WHILE);
    // It was long on its way.
    cores.books[1].core.answer(verdicts).wait().unwrap();
    assert!(fate(cores.finish(paying)).starts_with("refunded"));
    assert_eq!(cores.check(), 0);
}

/// Either bank runs 3ff6ef27, and is upgraded at any point. The other is restored from any point.
#[test]
fn a_payment_to_or_from_an_earlier_bank_has_one_key_and_one_end() {
    for seed in 0..36 {
        let (world, mut random) = (sandboxed(), fastrand::Rng::with_seed(seed));
        let (earlier, is_cancelled) = (seed as usize % 2, seed % 3 == 0);
        let mut cores = Cores::with_earlier(&world, earlier);
        let (order, north) = (lasting(&cores, "p", "Bo"), cores.scheme.banks[0]);
        let (upgraded_at, saved_at, mut backups) = (random.u8(..5), random.u8(..3), Vec::new());
        for stage in 0..3 {
            if stage == upgraded_at {
                cores.upgrade(earlier);
            }
            if stage == saved_at {
                backups = cores.scheme.back_up([SOUTH, NORTH][earlier]);
            }
            match stage {
                0 => _ = north.pay(&order),
                1 if is_cancelled => _ = north.cancel(ACCOUNT, "p"),
                _ => cores.work(3),
            }
            world.advance(A_WHILE);
        }
        let (expected, total) = if is_cancelled { ("refunded", 0) } else { ("committed", 100) };
        assert_eq!((cores.check(), cores.books[1].ends.len()), (total, 1), "seed {seed}");
        for backups in [vec![], backups] {
            cores.scheme.restore(&backups);
            let repeat = cores.pay(&order);
            assert!(repeat.starts_with(expected), "seed {seed}: {repeat}");
        }
        if !is_cancelled {
            assert_eq!((cores.check(), cores.books[1].ends.len()), (total, 1), "seed {seed}");
            assert_eq!(cores.pay(&Order { details: Some(details("Cy")), ..order }), "error: paid_before");
            for bank in 0..2 {
                assert_eq!(
                    cores.look_up(bank, "p"),
                    [(State::Committed, Some(details("Bo")))],
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn a_bank_that_is_restored_to_before_its_upgrade_gets_its_details_back_with_that() {
    for bank in 0..2 {
        let world = sandboxed();
        let mut cores = Cores::with_earlier(&world, bank);
        let backups = cores.scheme.back_up([NORTH, SOUTH][bank]);
        cores.upgrade(bank);
        let order = cores.order("p", "Bo", 100);
        assert_eq!((cores.pay(&order), cores.check()), ("committed".into(), 100));
        cores.scheme.restore(&backups);
        assert_eq!(cores.check(), 100);
        cores.upgrade(bank);
        assert_eq!((cores.check(), cores.pay(&order)), (100, "committed".into()));
        assert_eq!(cores.look_up(bank, "p"), [(State::Committed, Some(details("Bo")))], "{bank}");
    }
}

/// Settlements of both escrows share IDs and made-up references, and their legs go by either of South's two names.
#[test]
fn a_cores_commits_add_up_to_its_balance_in_whatever_order_a_restore_brings_their_lines() {
    for seed in 0..12 {
        let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let mut cores = Cores::new(&world);
        let Scheme { banks, ledgers, kernels, centre, directory, .. } = cores.scheme;
        let other = Centre::new(&world, directory, ledgers, banks);
        let terms = Terms { debit: Accounts::all(), credit: None, limit: u64::MAX };
        let mandate = ledgers[1].mandate("second", terms).wait().unwrap();
        let names = [centre.tellers[1], centre.escrow.connect("south-eur", mandate).wait().unwrap()];
        let backups = cores.scheme.back_up(SOUTH);
        let reference = Some(format!("{:032x}~{}~details", 0, cores.scheme.in_an_hour().0));
        for (through, payer) in [(centre, 0), (other, 2)] {
            let legs =
                vec![Leg::new(through.tellers[payer], 1, -5), Leg::new(through.tellers[1], ACCOUNT, 5)];
            let made_up = Settlement { reference: reference.clone(), ..Settlement::new("p", legs) };
            through.escrow.settle(made_up).wait().unwrap();
        }
        let (mut calls, mut total) = (Vec::new(), 10);
        for id in 0..seed % 3 * 4 {
            let amounts = Vec::from_iter((0..random.u8(2..5)).map(|_| random.i64(1..4)));
            let picked = Vec::from_iter(amounts.iter().map(|_| random.usize(..2)));
            let credits = amounts.iter().zip(&picked).map(|(it, name)| Leg::new(names[*name], ACCOUNT, *it));
            let code = picked.iter().any(|it| *it != picked[0]).then_some(settlement::Cause::NotAllowed);
            let debit = Leg::new(centre.tellers[0], 1, -amounts.iter().sum::<i64>());
            let terms = Settlement::new(id.to_string(), credits.chain([debit.clone()]).collect());
            calls.push((centre.escrow.settle(terms), code));
            total -= code.map_or(debit.amount, |_| 0);
        }
        calls.into_iter().for_each(|(call, code)| assert_eq!(call.wait().unwrap().code, code, "seed {seed}"));
        assert_eq!(cores.check(), total, "seed {seed}");
        let before = std::mem::take(&mut cores.books[1].ends);
        world.cut(kernels[1], [centre, other][seed as usize % 2].kernel);
        cores.scheme.restore(&backups);
        world.heal();
        assert_eq!(cores.check(), total, "seed {seed}");
        assert!(cores.books[1].ends.iter().all(|(key, it)| before[key].amount == it.amount), "seed {seed}");
    }
}

/// Settlements of up to three escrows share an ID and a made-up reference. The bank is upgraded before any of them, or after all.
fn pay_an_earlier_core_on_one_reference(between: Duration) {
    for seed in 0..16 {
        let (world, mut random) = (sandboxed(), fastrand::Rng::with_seed(seed));
        let mut cores = Cores::with_earlier(&world, 1);
        let Scheme { banks, ledgers, kernels, centre, directory, .. } = cores.scheme;
        let mut centres = vec![centre];
        centres.extend((0..random.u8(1..3)).map(|_| Centre::new(&world, directory, ledgers, banks)));
        let (earlier, upgraded_at) = (cores.scheme.back_up(SOUTH), random.usize(..=centres.len()));
        let reference = Some(format!("{:032x}~{}~details", 0, cores.scheme.in_an_hour().0));
        for (payer, through) in centres.iter().enumerate() {
            (payer == upgraded_at).then(|| cores.upgrade(1));
            let legs =
                vec![Leg::new(through.tellers[payer], 1, -5), Leg::new(through.tellers[1], ACCOUNT, 5)];
            let made_up = Settlement { reference: reference.clone(), ..Settlement::new("p", legs) };
            through.escrow.settle(made_up).wait().unwrap();
            world.advance(between);
        }
        let total = cores.check();
        for is_upgraded_first in [true, false, true] {
            // Only the later code gives the same keys in any order.
            let mut order = centres.clone();
            is_upgraded_first.then(|| random.shuffle(&mut order));
            order.iter().for_each(|it| world.cut(kernels[1], it.kernel));
            cores.scheme.restore(&earlier);
            is_upgraded_first.then(|| cores.upgrade(1));
            for back in 1..=order.len() {
                world.heal();
                order[back..].iter().for_each(|it| world.cut(kernels[1], it.kernel));
                world.advance(A_WHILE);
            }
            cores.work(25);
            assert!(cores.books[1].total() <= total, "seed {seed}: a line was booked twice");
            assert_eq!((cores.check(), total), (total, 5 * centres.len() as i64), "seed {seed}");
        }
    }
}

#[test]
fn a_core_that_is_older_than_its_banks_code_books_each_line_once_through_upgrades_and_restores() {
    pay_an_earlier_core_on_one_reference(SECOND);
}

#[test]
#[should_panic = "a line was booked twice"]
fn known_issue_an_earlier_core_books_a_line_twice_if_two_of_one_time_come_back_in_the_other_order() {
    pay_an_earlier_core_on_one_reference(Duration::ZERO);
}

#[test]
fn either_bank_gets_its_details_back_if_one_is_split_off() {
    for (is_payer, is_restored) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let annex = crate::splits::split_north(&cores.scheme);
        annex.bank.use_core(100).wait().unwrap();
        cores.books[0].core = world.remote(annex.bank.core().wait().unwrap());
        let kernel = if is_restored { annex.kernel } else { cores.scheme.kernels[1] };
        let (backup, order) = (world.backup(kernel), cores.order("p", "Bo", 100));
        let paying = match is_payer {
            true => annex.bank.pay(Order { account: 100, ..order }),
            false => cores.scheme.banks[1].pay(Order { to: Payee::Alias("@annex".into()), ..order }),
        };
        assert_eq!(fate(cores.finish(paying)), "committed");
        world.advance(A_WHILE);
        cores.scheme.restore(&[(kernel, backup)]);
        for bank in 0..2 {
            let found = cores.look_up(bank, "p");
            assert_eq!(found, [(State::Committed, Some(details("Bo")))], "{is_payer}, {is_restored}");
        }
    }
}
