//! The paying account's ledger owns an ID, so a repeat at any escrow gets the first outcome or an error.

use std::{collections::BTreeMap, time::Duration};

use vatkeep_testkit::admin::Command;

use super::*;

impl<'w> Market<'w> {
    /// The same ledgers, with one more escrow on a kernel of its own.
    pub fn spare(&self, escrow: impl Program) -> Self {
        let [hub] = self.world.kernels();
        let escrow = self.world.deploy::<Escrow>(hub, "escrow", escrow, ());
        Self { hub, escrow, tellers: self.connect(escrow), ..*self }
    }

    /// Each leg is a side, an account and an amount.
    pub fn exchange(&self, id: &str, legs: &[(usize, u64, i64)]) -> Pending<'w, Status> {
        let legs = legs.iter().map(|&(side, account, amount)| Leg::new(self.tellers[side], account, amount));
        self.escrow.settle(Settlement::new(id, legs.collect()))
    }
}

/// The first has paid `x`.
fn two_escrows(world: &World) -> [Market<'_>; 2] {
    let first = Market::native(world);
    let spare = first.spare(escrow::run);
    assert_eq!(first.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
    [first, spare]
}

#[test]
fn a_spare_gives_the_first_outcome_whatever_became_of_the_first_escrow_and_whenever_it_connected() {
    let fates: [fn(&World, Kernel); 3] = [|_, _| (), World::crash, World::wipe];
    for (fate, is_late) in fates.into_iter().flat_map(|fate| [(fate, false), (fate, true)]) {
        let world = World::new();
        let [first, mut spare] = two_escrows(&world);
        assert_eq!(first.settle("short", 800).wait().unwrap().outcome, Outcome::Refunded);
        assert_eq!(
            first.exchange("nowhere", &[(0, 1, -5), (1, 9, 5)]).wait().unwrap().outcome,
            Outcome::Refunded
        );
        first.settle("back", -100).wait().unwrap();
        first.ledgers[1].open_accounts(9, 1, 0, None).wait().unwrap();
        fate(&world, first.hub);
        world.run();
        if is_late {
            spare = first.spare(escrow::run);
        }
        let repeats = [
            spare.settle("x", 250),
            spare.settle("short", 800),
            spare.exchange("nowhere", &[(0, 1, -5), (1, 9, 5)]),
        ];
        assert_eq!(
            repeats.map(|it| it.wait().unwrap().outcome),
            [Outcome::Committed, Outcome::Refunded, Outcome::Refunded]
        );
        assert_eq!(spare.balances(), [850, 1150], "paid twice");
        spare.assert_nothing_frozen();
    }
}

#[test]
fn so_does_one_that_is_restored_again_and_again() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    let backup = world.backup(spare.hub);
    world.crash(first.hub);
    for _ in 0..2 {
        world.restore(spare.hub, &backup);
        spare.escrow.open_without("directory").wait().unwrap();
        world.advance(recovery::A_WHILE);
        assert_eq!(
            ["x", "y"].map(|id| spare.settle(id, 250).wait().unwrap().outcome),
            [Outcome::Committed; 2]
        );
        assert_eq!(spare.balances(), [500, 1500], "paid twice");
    }
}

#[test]
fn only_the_escrow_that_paid_lists_the_legs_as_its_own() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    assert_eq!(spare.exchange("x", &[(1, 2, 250), (0, 1, -250)]).wait().unwrap().outcome, Outcome::Committed);
    let [row] = &spare.escrow.outcomes(None, None, None).wait().unwrap().rows[..] else { panic!() };
    assert_eq!((row.settled_by.clone(), row.legs.len()), (first.escrow.name().wait().ok(), 0));
}

#[test]
fn a_paid_id_with_other_legs_is_an_error_whichever_ledger_answers_first() {
    let changed: [&[_]; 4] = [
        &[(0, 1, -251), (1, 2, 251)],
        &[(0, 1, -250), (1, 99, 250)],
        &[(1, 1, -5000), (0, 1, -250), (1, 2, 5250)],
        &[(0, 1, -250), (1, 2, 250), (1, 3, -5), (0, 3, 5)],
    ];
    for (legs, slow) in changed.into_iter().flat_map(|legs| [(legs, 0), (legs, 1)]) {
        let world = World::new();
        let [_, spare] = two_escrows(&world);
        world.cut(spare.hub, spare.banks[slow]);
        let repeat = spare.exchange("x", legs);
        world.run();
        assert_eq!(spare.outcome("x"), Some(Outcome::Pending));
        world.heal();
        assert!(repeat.wait().unwrap_err().message().contains("are not these"));
        assert_eq!((spare.outcome("x"), spare.balances()), (None, [750, 1250]));
        spare.assert_nothing_frozen();
    }
}

#[test]
fn a_repeat_whose_payees_ledger_is_lost_before_it_can_be_asked_is_not_called_committed() {
    let world = World::new();
    let [_, spare] = two_escrows(&world);
    world.cut(spare.hub, spare.banks[0]);
    let repeat = spare.exchange("x", &[(0, 1, -250), (1, 3, 250)]);
    world.run();
    world.wipe(spare.banks[1]);
    world.heal();
    assert_eq!(repeat.wait().unwrap_err().data(), Some(Refusal { code: Cause::UnderWay, repeat: true }));
    assert_eq!(spare.outcome("x"), None);
}

#[test]
fn two_payers_may_send_one_payee_the_same_id() {
    let world = World::new();
    let [first, second] = two_escrows(&world);
    for (market, payer) in [(second, (0, 3, -250)), (first.spare(escrow::run), (1, 1, -250))] {
        assert_eq!(market.exchange("x", &[payer, (1, 2, 250)]).wait().unwrap().outcome, Outcome::Committed);
        let again = first.spare(escrow::run).exchange("x", &[payer, (1, 2, 250)]);
        assert_eq!(again.wait().unwrap().outcome, Outcome::Committed);
    }
    assert_eq!(first.balances(), [750, 1750]);
    first.assert_nothing_frozen();
}

#[test]
fn while_the_payers_ledger_is_cut_off_a_timeout_frees_the_other_holds_and_says_nothing() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    world.cut(spare.hub, spare.banks[0]);
    let settling = ["x", "new"].map(|id| spare.settle(id, 250));
    world.advance(Duration::from_secs(90));
    assert_eq!(["x", "new"].map(|id| spare.outcome(id)), [Some(Outcome::Pending); 2]);
    assert_eq!(spare.open_holds(1), 0);
    world.heal();
    assert_eq!(settling.map(|it| it.wait().unwrap().outcome), [Outcome::Committed, Outcome::Refunded]);
    assert_eq!(first.settle("new", 250).wait().unwrap().outcome, Outcome::Refunded);
    assert_eq!(spare.balances(), [750, 1250]);
    spare.assert_nothing_frozen();
}

#[test]
fn a_repeat_of_what_is_under_way_is_an_error_and_leaves_the_first_try_alone() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    let legs = [(0, 1, -5), (0, 1, -7), (1, 2, 12)];
    world.cut(first.hub, first.banks[1]);
    let settling = first.exchange("y", &legs);
    world.run();
    spare.exchange("y", &legs).wait().unwrap_err();
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(spare.exchange("y", &legs).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(spare.balances(), [738, 1262]);
}

#[test]
fn an_escrow_that_may_not_debit_an_account_neither_uses_up_its_ids_nor_calls_them_refunded() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    let narrow = Terms { debit: Accounts::range(2, 3), ..any_terms() };
    let mandate = first.ledgers[0].mandate("spare", narrow).wait().unwrap();
    spare.escrow.connect(NAMES[0], mandate).wait().unwrap();
    for id in ["x", "y"] {
        assert!(spare.settle(id, 250).wait().unwrap_err().message().contains("may not debit account 1"));
    }
    assert_eq!(first.settle("y", 250).wait().unwrap().outcome, Outcome::Committed);
    spare.assert_nothing_frozen();
}

#[test]
fn a_pruned_id_is_still_its_payers_and_no_one_elses() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    first.prune_all();
    assert!(spare.settle("x", 250).wait().unwrap_err().message().contains("pruned"));
    assert_eq!(spare.exchange("x", &[(0, 3, -5), (1, 2, 5)]).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(spare.balances(), [750, 1255]);
}

#[test]
fn a_try_that_has_given_back_a_key_is_refunded_neither_by_a_later_decline_nor_by_its_operator() {
    for is_cancelled in [false, true] {
        let world = World::new();
        let market = Market::native(&world);
        let (bank, _, third) = market.another_ledger("north", 1);
        market.ledgers[1]
            .mandate("hub", Terms { debit: Accounts::range(2, 3), ..any_terms() })
            .wait()
            .unwrap();
        world.cut(market.hub, bank);
        let mut settlement = market.swap("x", 250);
        settlement.legs.extend([Leg::new(market.tellers[1], 1, -5), Leg::new(third, 99, 5)]);
        let settling = market.escrow.settle(settlement);
        world.run();
        assert_eq!(market.spare(escrow::run).settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
        if is_cancelled {
            world
                .admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id })
                .unwrap();
        }
        world.heal();
        assert!(settling.wait().unwrap_err().message().contains("may not debit"));
        assert_eq!(market.outcome("x"), None);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_new_condition_does_not_pass_for_one_that_another_escrow_saw_fulfilled() {
    let world = World::new();
    let [_, spare] = two_escrows(&world);
    let deal = Settlement { when: Some(spare.condition("when")), ..spare.swap("x", 250) };
    let refusal = spare.escrow.settle(deal).wait().unwrap_err();
    assert_eq!(refusal.data::<Status>().unwrap().outcome, Outcome::Committed);
    spare.assert_nothing_frozen();
}

#[test]
fn a_repeat_that_is_cancelled_or_whose_condition_fails_before_its_payer_answers_is_no_refund() {
    for has_when in [false, true] {
        let world = World::new();
        let [_, spare] = two_escrows(&world);
        world.cut(spare.hub, spare.banks[0]);
        let repeat = spare
            .escrow
            .settle(Settlement { when: has_when.then(|| spare.condition("when")), ..spare.swap("x", 250) });
        world.run();
        if has_when {
            world.advance(Duration::from_secs(3601));
        } else {
            world
                .admin(spare.hub, Command::CancelCall { id: world.suspended_calls(spare.hub)[0].id })
                .unwrap();
            world.run();
        }
        assert_eq!((spare.outcome("x"), spare.open_holds(1)), (Some(Outcome::Pending), 0));
        world.heal();
        let status = repeat.wait().unwrap_or_else(|refusal| refusal.data().filter(|_| has_when).unwrap());
        assert_eq!((status.outcome, spare.balances()), (Outcome::Committed, [750, 1250]));
    }
}

#[test]
fn a_repeat_whose_legs_are_not_one_for_one_those_that_were_paid_is_refused() {
    let world = World::new();
    let [first, spare] = two_escrows(&world);
    let paid = [(0, 1, -5), (0, 2, 5), (1, 1, -7), (1, 2, 7)];
    first.exchange("y", &paid).wait().unwrap();
    let (half, other_payee, more) = (&paid[..2], [(1, 3, 5)], [(1, 1, -8), (1, 2, 8)]);
    for legs in [&[&paid[..], &paid][..], &[half, half], &[half], &[&paid[..1], &other_payee], &[half, &more]]
    {
        assert!(spare.exchange("y", &legs.concat()).wait().unwrap_err().message().contains("are not these"));
        assert_eq!(spare.outcome("y"), None);
    }
    let alias = spare.escrow.connect("alias", spare.ledgers[0].reference().cast()).wait().unwrap();
    let twice = Market { tellers: [spare.tellers[0], alias], ..spare };
    twice.exchange("y", &[(0, 1, -5), (0, 2, 5), (1, 1, -5), (1, 2, 5)]).wait().unwrap_err();
    assert_eq!(spare.exchange("y", &paid).wait().unwrap().outcome, Outcome::Committed);
    spare.assert_nothing_frozen();
}

#[test]
fn repeats_at_any_escrow_under_cuts_and_crashes_pay_once_and_never_contradict_each_other() {
    let requests: [&[_]; 6] = [
        &[(0, 1, -400), (1, 2, 400)],
        &[(0, 1, -700), (1, 2, 700)],
        &[(1, 2, -1200), (0, 1, 1200)],
        &[(0, 2, -5), (1, 1, -7), (0, 3, 7), (1, 3, 5)],
        &[(0, 1, -300), (0, 1, -350), (1, 3, 650)],
        &[(0, 1, -500), (1, 2, -1100), (1, 3, 1600)],
    ];
    let mut seen = BTreeMap::new();
    for seed in 0..150 {
        let (world, mut dice) = (World::new(), fastrand::Rng::with_seed(seed));
        let first = Market::native(&world);
        let markets = [first.spare(escrow::run), first.spare(escrow::run), first];
        let mut asked = Vec::new();
        for _ in 0..40 {
            let market = &markets[dice.usize(..3)];
            match dice.u8(..10) {
                0..5 => {
                    let id = dice.usize(..requests.len());
                    let mut legs = requests[id].to_vec();
                    dice.shuffle(&mut legs);
                    asked.push((id, market.exchange(&id.to_string(), &legs)));
                }
                5 | 6 => world.cut(market.hub, market.banks[dice.usize(..2)]),
                7 => world.heal(),
                8 => world.crash_and_restart([market.hub, market.banks[0], market.banks[1]][dice.usize(..3)]),
                _ => world.advance(Duration::from_secs(40)),
            }
            (0..dice.u8(..4)).for_each(|_| _ = world.step());
        }
        world.heal();
        world.advance(Duration::from_secs(70));
        markets.iter().for_each(Market::assert_nothing_frozen);
        for (id, market) in (0..requests.len()).flat_map(|id| markets.iter().map(move |it| (id, it))) {
            let last = market.exchange(&id.to_string(), requests[id]);
            world.run();
            assert!(last.poll().unwrap().is_ok_and(|status| status.applied), "seed {seed}");
            asked.push((id, last));
        }
        let lines: Vec<_> = markets[0].ledgers.into_iter().flat_map(statement).collect();
        for (id, answer) in asked {
            let paid = lines.iter().filter(|line| line.id == Some(id.to_string())).count();
            let outcome = answer.wait().ok().map(|status| status.outcome);
            match outcome {
                Some(Outcome::Committed) => assert_eq!(paid, requests[id].len(), "seed {seed}"),
                Some(Outcome::Refunded) => assert_eq!(paid, 0, "seed {seed}"),
                _ => {}
            }
            *seen.entry(format!("{outcome:?}")).or_insert(0) += 1;
        }
    }
    assert_eq!(seen.len(), 4, "{seen:?}");
}
