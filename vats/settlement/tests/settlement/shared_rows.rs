//! Settlements that the escrow takes in one crank share rows, and no answer shows that.

use std::time::Duration;

use vatkeep_settlement::escrow::WaitUntil;

use crate::{lines::dated, recovery::*, *};

const LAYOUTS: [Layout; 4] = [Layout::Usual, Layout::Apart, Layout::Batched, Layout::Random];
const A_WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// Every kind of call, and then what a back office sees. They are sent `together`, or each after the last one's answer.
fn play(is_together: bool, has_deal: bool) -> (Vec<String>, u64) {
    let world = World::new();
    let market = Market::native(&world);
    let desks = [(); 2].map(|()| world.remote(market.escrow.desk().wait().unwrap()));
    let [narrow, revoked] =
        [(); 2].map(|()| market.escrow.teller(NAMES[0], Accounts::range(3, 3)).wait().unwrap());
    market.escrow.revoke_teller(revoked).wait().unwrap();
    market.pay("earlier", 1);
    let from = |id, teller, account| {
        Settlement::new(id, vec![Leg::new(teller, account, -5), Leg::new(market.tellers[1], 2, 5)])
    };
    let with_memo = |leg| Leg { memo: Some(vec![7; 300].into()), ..leg };
    let when = has_deal.then(|| market.condition("when"));
    let calls = [
        Settlement { legs: vec![Leg::new(market.tellers[0], 1, -1); 2], ..market.swap("mended", 1) },
        market.swap("mended", 1),
        market.swap(UUID, 400),
        market.swap("earlier", 1),
        market.swap("earlier", 2),
        from("earlier", revoked, 1),
        from("revoked", revoked, 1),
        from("outside", narrow, 1),
        from("within", narrow, 3),
        from(UUID, narrow, 1),
        Settlement { id_per_payer: true, ..market.swap("own", 3) },
        Settlement { id_per_payer: true, ..from(UUID, narrow, 3) },
        Settlement {
            reference: Some("rent".into()),
            note: Some(vec![1; 64].into()),
            ..market.swap("noted", 4)
        },
        Settlement {
            legs: market.swap("", 6).legs.into_iter().map(with_memo).collect(),
            ..market.swap("memos", 6)
        },
        Settlement { note: Some(vec![1; 4000].into()), ..market.swap("long", 7) },
        Settlement { when, ..market.swap("deal", 500) },
        market.swap("short if the deal came first", 500),
        Settlement { may_wait: true, ..market.swap("waits", 5000) },
        Settlement { wait_until: WaitUntil::Decided, ..market.swap("early", 8) },
        market.swap("short", 5000),
    ];
    let before = world.status(market.hub).counters.cranks;
    let send = |(nth, call): (usize, &Settlement)| {
        let pending = desks[nth % 2].settle(call);
        if !is_together {
            world.run();
        }
        pending
    };
    let sent = Vec::from_iter(calls.iter().enumerate().map(send));
    world.run();
    let cranks = world.status(market.hub).counters.cranks - before;
    // A repeat may come before the outcome, and an early answer after the last ledger's.
    let show = |answer| match answer {
        Some(Ok(Status { outcome, code, payer, .. })) => format!("{outcome:?} {code:?} {payer:?}"),
        Some(Err(error)) => format!("{} {:?}", vatkeep_sdk::Error::message(&error), error.effect()),
        None => "open".to_owned(),
    };
    let mut seen = Vec::from_iter(sent.iter().map(|it| show(it.poll())));
    let listed = market.escrow.settlements(None, None).wait().unwrap().rows;
    let mut outcomes = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
    outcomes.sort_by_key(|it| (it.id.clone(), it.payer.clone().map(|it| it.account)));
    seen.extend(outcomes.into_iter().map(|it| format!("{:?}", (it.id, it.outcome, it.legs, it.reference))));
    seen.push(format!("{listed:?} {:?}", market.balances()));
    (seen, cranks)
}

#[test]
fn calls_that_come_together_are_answered_as_they_would_be_one_by_one() {
    for has_deal in [false, true] {
        let (alone, cranks_alone) = play(false, has_deal);
        for layout in LAYOUTS {
            layout.choose();
            let (together, cranks) = play(true, has_deal);
            together
                .iter()
                .zip(&alone)
                .for_each(|(together, alone)| assert_eq!(together, alone, "{layout:?}"));
            assert!(
                together.len() == alone.len() && cranks < cranks_alone * 2 / 3,
                "{cranks} of {cranks_alone}"
            );
        }
    }
}

#[test]
fn each_try_of_a_batch_has_its_own_timeout() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    let settle = |s: u64| Settlement { timeout_ms: Some(1000 * s), ..market.swap(&s.to_string(), 1) };
    let settling = [9, 3, 20, 6, 30].map(|s| market.escrow.settle(settle(s)));
    for (seconds, holds) in [(2, 5), (2, 4), (3, 3), (3, 2)] {
        world.advance(Duration::from_secs(seconds));
        assert_eq!(market.open_holds(0), holds);
    }
    world.heal();
    let are_paid = settling.map(|it| it.wait().unwrap().outcome == Outcome::Committed);
    assert_eq!(are_paid, [false, false, true, false, true]);
    market.assert_nothing_frozen();
}

#[test]
fn an_open_try_keeps_no_other_of_its_batch_and_nothing_pays_twice_after_a_prune_and_a_restore() {
    for (layout, lost) in LAYOUTS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        layout.choose();
        let world = World::new();
        let market = Enrolled::new(&world);
        let (bank, north, teller) = market.another_ledger("north", 1);
        market.enrol(north, None);
        let northward = Market { tellers: [market.tellers[0], teller], ..*market };
        let ids = Vec::from_iter(
            (0..200).map(|nth| if nth % 4 == 3 { nth.to_string() } else { dated(&world, nth) }),
        );
        let send = |(nth, id): (usize, &String)| {
            let amount = if nth % 5 == 1 { 5000 } else { 1 };
            let timeout_ms = Some(2 * A_WEEK.as_millis() as u64);
            let swap = if nth == 20 { northward.swap(id, amount) } else { market.swap(id, amount) };
            market.escrow.settle(Settlement { timeout_ms, note: Some(vec![1; 64].into()), ..swap })
        };
        let rows = || world.status(market.hub).rows.map_entries;
        let before = rows();
        world.cut(market.hub, bank);
        let settling = Vec::from_iter(ids.iter().enumerate().map(send));
        world.advance(A_WEEK);
        let mut backups = vec![back_up(&world, &[market.hub])];
        market.export();
        // The open try, the IDs with no date and the ten refunds among them, and a few rows that an escrow has once.
        assert!(rows() <= before + 2 + 50 + 10 + 8, "{layout:?}: {before} and then {}", rows());
        backups.push(back_up(&world, &[market.hub]));
        world.heal();
        assert!(settling[20].poll().is_none());
        world.advance(A_WHILE);
        assert_eq!(settling[20].poll().unwrap().unwrap().outcome, Outcome::Committed);

        restore(&world, &backups[lost]);
        for (nth, repeat) in Vec::from_iter(ids.iter().enumerate().map(send)).into_iter().enumerate() {
            let (answer, outcome) =
                (repeat.wait(), if nth % 5 == 1 { Outcome::Refunded } else { Outcome::Committed });
            match answer {
                Ok(status) => assert!(status.outcome == outcome && (lost == 0 || nth == 20), "{nth}"),
                Err(error) if nth % 4 == 3 => assert_eq!(error.data::<Status>().unwrap().outcome, outcome),
                Err(error) => assert_eq!(error.data::<Refusal>().unwrap().code, Cause::TooOld),
            }
        }
        assert_eq!((market.balances(), north.balance(2).wait().unwrap().balance), ([840, 1159], 1));
    }
}

#[test]
fn a_prune_may_end_at_any_outcome() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.keep_for(0).wait().unwrap();
    (0..300).for_each(|id| _ = market.settle(&id.to_string(), 1));
    world.run();
    let page = |after, limit| market.escrow.outcomes(after, Some(limit), None).wait();
    let (all, mut cursor, mut pruned) = (page(None, 1000).unwrap().rows, None, 0);
    for count in [1, 7, 119, 1, 100, 73] {
        let earlier: Option<Cursor> = cursor.take();
        cursor = page(earlier.clone(), count).unwrap().next;
        while !market.escrow.prune(cursor.as_ref().unwrap()).wait().unwrap().done {}
        pruned += count;
        assert!(earlier.is_none() || page(earlier, 1).is_err());
        assert_eq!(page(None, 1000).unwrap().rows, all[pruned..]);
        let is_pruned = |it: &Decided| market.escrow.status(&it.id).wait().unwrap().unwrap().pruned;
        assert!(is_pruned(&all[pruned - 1]) && !all.get(pruned).is_some_and(is_pruned));
        assert_eq!(
            market.escrow.settlements(None, Some(1000)).wait().unwrap().rows.len(),
            all.len() - pruned
        );
    }
}

#[test]
fn work_that_0_7_began_ends_beside_batches_and_that_version_cannot_come_back() {
    let world = sandboxed();
    let market = Market::new(&world, ESCROW_0_7, LEDGER_0_7);
    let send = |ids: std::ops::Range<u32>| Vec::from_iter(ids.map(|id| market.settle(&id.to_string(), 1)));
    let mut settling = send(0..50);
    (0..3).for_each(|_| _ = world.step());
    world.cut(market.hub, market.banks[1]);
    settling.extend(send(50..100));
    world.run();
    market.upgrade(0);
    settling.extend(send(100..200));
    world.run();
    world.heal();
    assert!(settling.into_iter().all(|it| it.wait().unwrap().outcome == Outcome::Committed));
    let refusal = world.upgrade(market.hub, "escrow", ESCROW_0_7, ()).unwrap_err();
    assert!(refusal.message().contains("the new code"), "{refusal}");
    assert!(send(0..200).into_iter().all(|it| it.wait().unwrap().applied));
    assert_eq!(market.balances(), [800, 1200]);
    market.assert_nothing_frozen();
}
