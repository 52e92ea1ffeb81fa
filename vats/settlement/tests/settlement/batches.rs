//! Settlements that come together share messages, and still end each by itself.

use std::time::Duration;

use vatkeep_testkit::admin::{Answer, Command, Paging};

use super::*;

impl<'w> Market<'w> {
    /// One more ledger, on a kernel of its own, whose accounts from `first` on have nothing.
    pub fn another_ledger(&self, name: &str, first: u64) -> (Kernel, Remote<'w, Ledger>, Ref<Teller>) {
        let [bank] = self.world.kernels();
        let ledger = self.world.deploy::<Ledger>(bank, "ledger", ledger::run, ());
        ledger.open_accounts(first, 3, 0, None).wait().unwrap();
        let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
        (bank, ledger, self.escrow.connect(name, mandate).wait().unwrap())
    }
}

#[test]
fn tries_of_one_batch_are_voted_on_in_the_order_in_which_they_came() {
    let world = sandboxed();
    let market = Market::built(&world);
    // So many are declined that the objections do not fit in an error.
    let settling: Vec<_> = (0..500).map(|id| market.settle(&id.to_string(), 7)).collect();
    for (id, settling) in (0..).zip(settling) {
        let Status { outcome, applied, code, .. } = settling.wait().unwrap();
        let expected = if id < OPENING / 7 {
            (Outcome::Committed, None)
        } else {
            (Outcome::Refunded, Some(Cause::InsufficientFunds))
        };
        assert_eq!(((outcome, code), applied), (expected, true), "{id}");
    }
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_that_is_cut_off_holds_up_no_other_try_of_its_batch() {
    let world = World::new();
    let market = Market::native(&world);
    let (bank, _, north) = market.another_ledger("north", 1);
    let northward = Market { tellers: [market.tellers[0], north], ..market };
    world.cut(market.hub, bank);
    let settling: Vec<_> =
        (0..40).map(|id| [&market, &northward][id % 2].settle(&id.to_string(), 1)).collect();
    world.run();
    assert!(settling.iter().enumerate().all(|(id, it)| it.poll().is_some() == (id % 2 == 0)));
    assert_eq!(market.escrow.unfinished(None, None, None).wait().unwrap().rows.len(), 20);
    world.advance(Duration::from_secs(61));
    assert_eq!(market.open_holds(0), 0);
    world.heal();
    settling.into_iter().for_each(|it| assert!(it.wait().unwrap().applied));
    market.assert_nothing_frozen();
}

#[test]
fn a_crash_of_any_kernel_at_any_step_of_a_batch_changes_no_outcome() {
    for (victim, steps) in (0..3).flat_map(|victim| (0..16).map(move |steps| (victim, steps))) {
        let world = World::new();
        let market = Market::native(&world);
        let settling = [1, 2, 5000, 4, 8].map(|amount| market.settle(&amount.to_string(), amount));
        (0..steps).for_each(|_| _ = world.step());
        world.crash_and_restart([market.hub, market.banks[0], market.banks[1]][victim]);
        assert_eq!(
            settling.map(|it| it.wait().unwrap().outcome == Outcome::Committed),
            [true, true, false, true, true]
        );
        assert_eq!(market.balances(), [OPENING - 15, OPENING + 15]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn an_operator_finds_the_call_that_waits_for_a_settlement_by_its_id() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("deal", 1) });
    world.run();
    world.cut(market.hub, market.banks[1]);
    _ = ["alone", "gathered", UUID].map(|id| market.settle(id, 1));
    world.advance(Duration::from_secs(3));
    for id in ["deal", "alone", "gathered", UUID] {
        let (text, paging) = (id.to_owned(), Paging { from: 0, limit: 10 });
        let awaited = world.admin(market.hub, Command::Find { text: text.clone(), paging });
        let others = world.admin(market.hub, Command::FindUnawaited { text, paging });
        let (Ok(Answer::Promises(awaited)), Ok(Answer::Calls(others))) = (awaited, others) else { panic!() };
        assert_eq!(awaited.rows.len() + others.rows.len(), 1, "{id}");
    }
}

#[test]
fn a_try_at_many_ledgers_that_each_decline_ends_and_only_some_keep_its_terms() {
    let world = World::new();
    let market = Market::native(&world);
    let mut legs = vec![Leg::new(market.tellers[0], 1, -60)];
    for name in (0..60).map(|nth| format!("ledger-{nth}")) {
        let ledger = world.deploy::<Ledger>(market.banks[1], &name, ledger::run, ());
        legs.push(Leg::new(market.escrow.connect(name, ledger.reference().cast()).wait().unwrap(), 1, 1));
    }
    let logged = || world.status(market.banks[1]).counters.record_bytes;
    let mut bytes_for = |count: usize| {
        let before = logged();
        legs[0].amount = -(count as i64);
        let status =
            market.escrow.settle(Settlement::new(count.to_string(), legs[..=count].to_vec())).wait().unwrap();
        assert_eq!((status.code, status.applied), (Some(Cause::NoAccount), true));
        logged() - before
    };
    assert!(bytes_for(60) < 4 * bytes_for(20));
    market.assert_nothing_frozen();
}

#[test]
fn a_try_with_a_ledger_for_each_of_its_thousand_legs_fits_in_its_cranks() {
    let (world, counts) = cost::counted();
    let market = Market::built(&world);
    let mandate = |name: u32| market.ledgers[0].mandate(name.to_string(), any_terms()).wait().unwrap();
    let all: Vec<_> = (0..1000).map(|name| (format!("{name:064}"), mandate(name))).collect();
    assert_eq!(market.escrow.connect_all(&all).wait(), Ok(Vec::new()));
    for (account, outcome) in [(1, Outcome::Committed), (9, Outcome::Refunded)] {
        let [few, many] = [250, 1000].map(|count| {
            let legs = all[..count].iter().map(|(_, mandate)| Leg::new(*mandate, account, 0)).collect();
            let settlement = Settlement::new(format!("{account} {count}"), legs);
            counts.take();
            let status = market
                .escrow
                .settle(Settlement { note: Some(vec![7; 4096].into()), ..settlement })
                .wait()
                .unwrap();
            assert_eq!((status.outcome, status.applied), (outcome, true));
            counts.get().1
        });
        assert!(many < 5 * few, "{few} and {many} fuel");
    }
    market.assert_nothing_frozen();
}

#[test]
fn a_split_ledger_is_one_name_to_clients_and_in_every_line() {
    let world = World::new();
    let market = Market::native(&world);
    let (_, upper, _) = market.another_ledger("west, upper", 100);
    market.escrow.split(NAMES[1], vec![(100, "nowhere".to_owned())]).wait().unwrap_err();
    market.escrow.split(NAMES[1], vec![(100, "west, upper".to_owned())]).wait().unwrap();
    let pay = || market.exchange("x", &[(1, 3, -5), (1, 100, 5)]).wait().unwrap().outcome;
    assert_eq!([pay(), pay()], [Outcome::Committed; 2]);
    assert_eq!(upper.balance(100).wait().unwrap().balance, 5);
    let side = |account| Some(Side { ledger: NAMES[1].to_owned(), account });
    for ledger in [market.ledgers[1], upper] {
        let line = statement(ledger).pop().unwrap();
        assert_eq!((line.payer, line.payee), (side(3), side(100)));
    }
    let filter = Filter { ledger: Some(Label::Connected(NAMES[1].to_owned())), since: None };
    assert_eq!(
        market.escrow.outcomes(None, None, Some(filter)).wait().unwrap().rows.pop().unwrap().legs.len(),
        2
    );
}
