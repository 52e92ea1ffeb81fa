//! What holds at an escrow whatever a ledger, a member or another client does.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatkeep_sdk::{
    Bytes,
    abi::{Delivery, End, Host},
};

use crate::{recovery::*, *};

/// A ledger that traps at each message that `is_fatal`, and counts those.
fn brittle(traps: Rc<Cell<u32>>, is_fatal: impl Fn(&[u8]) -> bool + 'static) -> impl Program {
    move |delivery: Delivery<'_>, host: &mut dyn Host| match delivery {
        Delivery::Call { method: "exchange", args, .. } if is_fatal(args.body) => {
            traps.update(|count| count + 1);
            End::OutOfFuel
        }
        _ => ledger::run(delivery, host),
    }
}

fn has(message: &[u8], text: &[u8]) -> bool {
    message.windows(text.len()).any(|it| it == text)
}

/// One ledger or both trap at a poisoned reserve, and at any two heavy ends together. One is restored from a backup that was taken meanwhile.
#[test]
fn a_trap_costs_only_the_settlement_at_fault_and_not_its_id() {
    for seed in 0..60 {
        let (mut random, world, traps) =
            (fastrand::Rng::with_seed(seed), World::new(), Rc::new(Cell::new(0)));
        let market = Enrolled::new(&world);
        let is_fatal = |message: &[u8]| {
            has(message, b"poison") || message.windows(5).filter(|it| it == b"heavy").count() > 1
        };
        let sides = [&[0][..], &[1], &[0, 1]][random.usize(..3)];
        for &side in sides {
            world.upgrade(market.banks[side], "ledger", brittle(traps.clone(), is_fatal), ()).unwrap();
        }
        let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
        let when = keeper.call::<(Promise,)>("open", ()).wait().unwrap().0;
        let (mut calls, mut backup, lost) = (Vec::new(), None, market.banks[random.usize(..2)]);
        for nth in 0..120 {
            let (is_poison, is_short) = (nth == 7 || random.u8(..30) == 0, random.u8(..8) == 0);
            let id = format!("{} {nth}", if is_poison { "poison" } else { "sound" });
            let mut terms = market.swap(&id, if is_short && !is_poison { 5000 } else { 1 });
            terms.note = random.bool().then(|| b"heavy".to_vec().into());
            match random.u8(..10) {
                0 if nth > 60 => terms.when = Some(when),
                1 if !is_short => terms.may_wait = true,
                2 if !is_poison => terms.legs[1].ledger = market.tellers[0],
                _ => {}
            }
            calls.push((market.escrow.settle(&terms), terms));
            if nth > 10 && random.u8(..25) == 0 {
                (0..random.u8(..12)).for_each(|_| _ = world.step());
                backup = Some(world.backup(lost));
            }
        }
        world.run();
        keeper.call::<bool>("fulfil", (Vec::<u8>::new(),)).wait().unwrap();
        world.run();
        let mut expected = [OPENING; 2];
        for (call, Settlement { id, legs, .. }) in calls {
            let answer = call.poll().unwrap_or_else(|| panic!("seed {seed}: `{id}` is held up"));
            let answer = answer.map(|it| (it.applied, it.code)).map_err(|it| it.data::<Refusal>());
            if id.starts_with("poison") {
                assert_eq!(answer, Err(Some(Refusal { code: Cause::Declined, repeat: true })), "seed {seed}");
                assert_eq!(market.outcome(&id), None);
            } else if legs[1].amount > OPENING {
                assert_eq!(answer, Ok((true, Some(Cause::InsufficientFunds))), "seed {seed}: {id}");
            } else {
                assert_eq!(answer, Ok((true, None)), "seed {seed}: {id}");
                expected = [expected[0] - 1, expected[1] + i64::from(legs[1].ledger == market.tellers[1])];
            }
        }
        assert!(traps.get() > 1, "seed {seed}");
        restore(&world, &Vec::from_iter(backup.map(|it| (lost, it))));
        assert_eq!(market.balances(), expected, "seed {seed}");
        sides.iter().for_each(|&side| world.upgrade(market.banks[side], "ledger", ledger::run, ()).unwrap());
        market.pay("poison 7", 1);
        market.assert_nothing_frozen();
    }
}

#[test]
fn an_end_at_which_a_ledger_always_traps_holds_up_no_other() {
    let world = World::new();
    let market = Market::native(&world);
    world.upgrade(market.banks[1], "ledger", brittle(Rc::default(), |it| has(it, b"poison")), ()).unwrap();
    let stuck =
        market.escrow.settle(Settlement { note: Some(b"poison".to_vec().into()), ..market.swap("stuck", 1) });
    for turn in 0..30 {
        let others = Vec::from_iter((0..12).map(|nth| market.settle(&format!("{turn} {nth}"), 1)));
        world.run();
        assert!(others.into_iter().all(|it| it.poll().unwrap().unwrap().applied));
        world.advance(Duration::from_millis(300));
    }
    assert_eq!(
        (stuck.wait().unwrap().in_doubt, market.alarms(market.hub)),
        (vec![1], vec![("failing_leg".into(), 1)])
    );
    world.upgrade(market.banks[1], "ledger", ledger::run, ()).unwrap();
    world.advance(A_WHILE);
    market.assert_nothing_frozen();
}

/// While it recovers, and afterwards, a desk or a reader says what it had said, or that the call is to be repeated.
#[test]
fn no_look_up_of_a_restored_escrow_says_less_than_before() {
    for seed in 0..24 {
        let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
        let market = Enrolled::new(&world);
        let (spare, escrow) = (market.spare(), market.escrow);
        let given = [escrow.desk().wait().unwrap().cast::<Any>(), escrow.reader().wait().unwrap().cast()];
        let [desk, reader] = given.map(|it| world.remote(it).pin());
        let within = |it: &Market| _ = it.exchange("within", &[(0, 1, -1), (0, 2, 1)]).poll();
        spare.pay("repeat", 1);
        within(&spare);
        world.run();
        let mut backup = back_up(&world, &[market.hub]);
        [("paid", 1), ("short", 5000), ("repeat", 1)]
            .into_iter()
            .for_each(|(id, sum)| _ = market.settle(id, sum));
        within(&market);
        let payer = Payer { ledger: market.tellers[0], account: 1 };
        let (ledgers, items) = (vec![market.tellers[1]], vec![Payment(0, 2, 1, None)]);
        escrow.submit_file(PaymentFile {
            id: "file".into(),
            payer,
            ledgers,
            items,
            count: None,
            first: 0,
            timeout_ms: None,
        });
        if seed % 2 == 1 {
            (0..random.u8(..16)).for_each(|_| _ = world.step());
            backup = back_up(&world, &[market.hub]);
        }
        world.advance(A_WHILE);
        let ask = || {
            let mut answers = Vec::new();
            for (id, given) in ["paid", "short", "repeat", "within", "file/0"]
                .into_iter()
                .flat_map(|id| [(id, desk), (id, reader)])
            {
                answers.push(given.cast::<Desk>().status(id).wait().map(|it| it.map(|it| it.outcome)));
                answers.push(
                    given.cast::<Desk>().evidence(id, None).wait().map(|it| it.map(|it| it.status.outcome)),
                );
            }
            let desk = desk.cast::<Desk>();
            answers.push(desk.file("file").wait().map(|it| it.map(|_| Outcome::Committed)));
            // An empty page says nothing.
            let item = desk.file_outcomes("file", None, None).wait();
            answers
                .push(item.map(|page| page.rows.first().map_or(Some(Outcome::Committed), |it| it.outcome)));
            answers
        };
        let before = ask();
        assert!(
            before.iter().all(|it| matches!(it, Ok(Some(Outcome::Committed | Outcome::Refunded)))),
            "{before:?}"
        );
        world.cut(market.hub, [market.home, market.banks[0], market.banks[1]][random.usize(..3)]);
        restore(&world, &backup);
        for (now, before) in ask().iter().zip(&before) {
            let is_put_off = now.as_ref().is_err_and(|it| it.data::<Refusal>().is_some_and(|it| it.repeat));
            assert!(is_put_off || now == before, "seed {seed}: {now:?}");
        }
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(ask(), before, "seed {seed}");
        let outcomes = escrow.outcomes(None, None, None).wait().unwrap().rows;
        assert_eq!(
            (outcomes.len(), outcomes.iter().filter(|it| it.settled_by.is_some()).count()),
            (6, 2),
            "seed {seed}"
        );
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_restored_escrow_gets_a_refunds_code_back() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backup = back_up(&world, &[market.hub]);
    let code = market.settle("short", 5000).wait().unwrap().code;
    restore(&world, &backup);
    assert_eq!(market.escrow.status("short").wait().unwrap().unwrap().code, code, "its code has changed");
}

#[test]
fn a_repeat_outlasts_its_escrow_though_the_directory_lacks_it() {
    let world = World::new();
    let market = Enrolled::new(&world);
    market.spare().pay("x", 1);
    let backup = back_up(&world, &[market.hub]);
    world.cut(market.hub, market.home);
    market.pay("x", 1);
    restore(&world, &backup);
    world.heal();
    world.advance(A_WHILE);
    assert!(market.outcome("x").is_some(), "it is unknown");
}

#[test]
fn no_restore_frees_an_id_that_was_shown_as_refunded_after_its_try_had_failed() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backup = back_up(&world, &[market.banks[0]]);
    world.set_disk_full(market.banks[1], true);
    world.cut(market.hub, market.banks[0]);
    let settling = market.settle("short", 5000);
    world.run();
    world.heal();
    settling.wait().unwrap_err();
    let state = || market.ledgers[0].id_state(1, "short").wait().unwrap();
    let before = state();
    restore(&world, &backup);
    assert_eq!(state(), before, "it is unused again");
}

#[test]
fn a_repeat_that_times_out_tells_of_an_earlier_refund() {
    let world = World::new();
    let market = Market::native(&world);
    let spare = market.spare(escrow::run);
    market.settle("x", 5000).wait().unwrap();
    world.cut(spare.hub, market.banks[0]);
    let repeat = spare.settle("x", 1);
    world.advance(Duration::from_secs(70));
    world.heal();
    assert_eq!(repeat.wait().unwrap().code, Some(Cause::RefundedBefore), "it passes for a first refund");
}

#[test]
fn a_connection_that_waited_in_a_backup_undoes_no_later_disconnect() {
    for steps in 0..12 {
        let world = World::new();
        let market = Enrolled::new(&world);
        let own = world.deploy::<Ledger>(market.hub, "own", ledger::run, ());
        market.enrol(own, None);
        own.mandate("hub", any_terms()).wait().unwrap();
        own.share_mandate("hub", vec![market.hub.address_of("escrow")]).wait().unwrap();
        let connecting = market.escrow.connect_at("own", market.hub.address_of("own"));
        (0..steps).for_each(|_| _ = world.step());
        let backup = back_up(&world, &[market.hub]);
        connecting.wait().unwrap();
        market.escrow.disconnect("own").wait().unwrap();
        restore(&world, &backup);
        assert_eq!(market.escrow.disconnected(vec!["own".to_owned()]).wait(), Ok(vec![true]), "{steps}");
    }
}

#[test]
fn work_that_trapped_at_the_escrow_goes_on_at_its_upgrade() {
    let world = World::new();
    let trapping = |delivery: Delivery<'_>, host: &mut dyn Host| match delivery {
        Delivery::Resume { .. } | Delivery::TakeOver { .. } => End::OutOfFuel,
        _ => escrow::run(delivery, host),
    };
    let market = Market::native(&world);
    world.upgrade(market.hub, "escrow", trapping, ()).unwrap();
    (0..40).for_each(|id| _ = market.settle(&id.to_string(), 1));
    world.advance(Duration::from_secs(5));
    assert_eq!(market.open_holds(0), 40);
    world.upgrade(market.hub, "escrow", escrow::run, ()).unwrap();
    world.advance(A_WHILE);
    assert_eq!(market.balances(), [OPENING - 40, OPENING + 40]);
    market.assert_nothing_frozen();
}

#[test]
fn a_payees_full_disk_uses_up_no_id() {
    let world = World::new();
    let market = Market::native(&world);
    let terms = [market.swap("plain", 1), Settlement { may_wait: true, ..market.swap("queued", 1) }];
    world.set_disk_full(market.banks[1], true);
    for terms in &terms {
        let refusal = market.escrow.settle(terms).wait().unwrap_err();
        assert_eq!(refusal.data(), Some(Refusal { code: Cause::Busy, repeat: true }));
    }
    world.set_disk_full(market.banks[1], false);
    world.advance(A_WHILE);
    terms
        .iter()
        .for_each(|it| assert_eq!(market.escrow.settle(it).wait().unwrap().outcome, Outcome::Committed));
    market.assert_nothing_frozen();
}

#[test]
fn a_repeat_of_a_refund_says_so_though_its_payee_declines_it_first() {
    let world = World::new();
    let market = Market::native(&world);
    let spare = market.spare(escrow::run);
    let pay = |market: &Market, amount: i64| market.exchange("x", &[(0, 1, -amount), (1, 9, amount)]).poll();
    pay(&market, 14);
    world.run();
    world.cut(spare.hub, market.banks[0]);
    pay(&spare, 15);
    world.run();
    world.heal();
    world.advance(A_WHILE);
    let codes = [market, spare].map(|it| it.escrow.status("x").wait().unwrap().unwrap().code);
    assert_eq!(codes, [Some(Cause::NoAccount), Some(Cause::RefundedBefore)]);
}

/// A member's own vat. It calls an escrow's grant as it is told, and is the `when_from` of two deals.
mod member {
    use vatkeep_sdk::{granted, prelude::*};
    use vatkeep_settlement::{Desk, DeskCalls, Settlement, Status};

    vat!(Member);

    #[object]
    pub struct Member {
        verdict: (Promise<()>, Resolver<()>),
    }

    impl Vat for Member {
        fn start(_: Args) -> Result<Ref<Self>> {
            let this = Ref::new(Self { verdict: Promise::open_until(Time::NEVER) });
            this.grant_as(vatkeep_settlement::escrow::CONDITIONS_GRANT);
            Ok(this)
        }
    }

    #[methods]
    impl Member {
        pub fn when(&self, _id: String) -> (Promise,) {
            (self.verdict.0.cast(),)
        }

        pub fn approve(&self) -> bool {
            self.verdict.1.fulfil(())
        }

        /// With its own verdict as the `when`, or else one that has failed.
        pub fn deal(&self, desk: Ref<Desk>, terms: Settlement, has_failed: bool) -> Promise<Status> {
            let when = if has_failed { Promise::rejected("no") } else { self.verdict.0.cast() };
            desk.settle(Settlement { when: Some(when), ..terms })
        }

        pub fn knock(
            &self,
            this: Ref<Self>,
            escrow: String,
            nth: u8,
            name: String,
            number: u64,
        ) -> Promise<Any> {
            let agent = granted::<Any>(&escrow, "party");
            match nth {
                0 => agent.call("roll", ()),
                1 => agent.call("draw_deed", (this,)),
                2 => agent.call("address_of", (&name, &name, number)),
                3 => agent.call("has_pruned", (name, number, 0)),
                4 => agent.call("witness", (number,)),
                5 => agent.call("send_book", (name, number, true)),
                6 => agent.call("revive", ((number, name),)),
                _ => agent.call("revive_sketch", ((number, name),)),
            }
        }
    }
}

/// Account 1 has paid `secret` under one ID, and has two funded deals. All that a member and a client are told, as they guess that the
/// secret is 7. The client may debit account 3, and is the deals' buyer.
fn pry(seed: u64, secret: i64) -> Vec<String> {
    let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
    let market = Enrolled::new(&world);
    let [home, abroad] = world.kernels();
    let [arbiter, member, buyer] =
        [home, abroad, market.hub].map(|it| world.deploy::<Any>(it, "member", member::run, ()));
    let desk = world.remote(market.escrow.desk().wait().unwrap()).pin();
    let teller = |side: usize, debit| market.escrow.teller(NAMES[side], debit).wait().unwrap();
    let [own, blind, revoked] =
        [Accounts::range(3, 3), Accounts(vec![]), Accounts(vec![])].map(|it| teller(0, it));
    let payee = teller(1, Accounts(vec![]));
    market.escrow.revoke_teller(revoked).wait().unwrap();
    let legs =
        |teller, account, amount: i64| vec![Leg::new(teller, account, -amount), Leg::new(payee, 2, amount)];
    market.pay("paid", secret);
    market.escrow.settle(Settlement { id_per_payer: true, ..market.swap("paid", secret) }).wait().unwrap();
    let (deals, note) =
        ([deal_id("locked", b"secret"), "open".to_owned()], Some(Bytes::from(b"secret".to_vec())));
    for id in &deals {
        let (when_from, note) = (Some(home.address_of("member")), note.clone());
        let terms = Settlement { when_from, note, ..Settlement::new(id, legs(own, 3, 50)) };
        arbiter.call::<Status>("deal", (desk.reference(), terms, false));
    }
    world.run();
    let mut told = Vec::new();
    for _ in 0..40 {
        let id = ["paid", &deals[0], &deals[1]][random.usize(..3)];
        let payer = random.bool().then(|| Side { ledger: NAMES[0].into(), account: 1 });
        match random.u8(..8) {
            0 => {
                // The arbiter is slow to answer the restored escrow.
                world.cut(market.hub, home);
                restore(&world, &back_up(&world, &[market.hub]));
            }
            1 => world.heal(),
            2 => {
                let args = (
                    market.hub.address_of("escrow"),
                    random.u8(..8),
                    NAMES[random.usize(..2)],
                    random.u64(..2),
                );
                told.push(format!("{:?}", member.call::<Any>("knock", args).wait().map(drop)));
            }
            3 => {
                let evidence = desk.evidence(id, payer).wait().ok().flatten();
                told.push(format!("{:?}", evidence.map(|it| (it.legs, it.reference, it.status))));
            }
            4 | 5 => {
                let guess = Settlement::new("paid", legs([own, blind, revoked][random.usize(..3)], 1, 7));
                told.push(format!(
                    "{:?}",
                    desk.settle(Settlement { id_per_payer: payer.is_some(), ..guess }).wait()
                ));
            }
            _ => {
                let terms = Settlement::new(id, legs(own, 3, 50));
                let answer = buyer.call::<Status>("deal", (desk.reference(), terms, true)).wait();
                assert!(
                    id != deals[0] || answer.is_err_and(|it| it.data::<Status>().is_none()),
                    "seed {seed}"
                );
            }
        }
    }
    world.heal();
    arbiter.call::<bool>("approve", ()).wait().unwrap();
    world.advance(Duration::from_secs(120));
    assert_eq!(deals.map(|id| market.outcome(&id)), [Some(Outcome::Committed); 2], "seed {seed}");
    assert_eq!(market.balances(), [OPENING - secret, OPENING + secret + 100], "seed {seed}");
    market.assert_nothing_frozen();
    told
}

#[test]
fn no_member_or_client_changes_or_learns_what_is_not_its_own() {
    for seed in 0..20 {
        pry(seed, 7)
            .into_iter()
            .zip(pry(seed, 8))
            .for_each(|(right, wrong)| assert_eq!(right, wrong, "seed {seed}"));
    }
}

#[test]
fn a_forgotten_repeat_of_another_escrows_payment_is_not_listed_again() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (spare, id) = (market.spare(), crate::lines::dated(&world, 1));
    let pay = |through: &Market<'_>| {
        let terms = Settlement { id_per_payer: true, ..through.swap(&id, 1) };
        assert_eq!(through.escrow.settle(terms).wait().unwrap().outcome, Outcome::Committed);
    };
    let outcomes = |after: Option<Cursor>| market.escrow.outcomes(after, Some(1000), None).wait().unwrap();
    pay(&spare);
    pay(&market);
    let first = outcomes(None);
    assert_eq!(first.rows.iter().filter(|it| it.id == id).count(), 1);
    world.advance(A_WHILE);
    market.escrow.keep_for(0).wait().unwrap();
    while !market.escrow.prune(first.next.as_ref().unwrap()).wait().unwrap().done {}
    pay(&market);
    assert_eq!(outcomes(first.next).rows, []);
}
