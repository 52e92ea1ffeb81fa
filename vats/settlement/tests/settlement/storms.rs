//! Bursts of settlements at two escrows, through small outboxes, under every fault that loses no disk.

use std::{collections::BTreeMap, time::Duration};

use vatkeep_testkit::admin::Command;

use super::{
    conditions::{Conditions, ConditionsCalls},
    escrow::WaitUntil,
    *,
};

/// An ID always has the same terms. Some lack funds, some an account, and some have two payers.
fn terms(id: u64, tellers: [Ref<Teller>; 2]) -> Settlement {
    let mut dice = fastrand::Rng::with_seed(id);
    let mut legs = Vec::new();
    for _ in 0..dice.u8(1..=2) {
        let amount = [1, 20, 700][dice.usize(..3)];
        legs.push(Leg::new(tellers[dice.usize(..2)], dice.u64(1..=3), -amount));
        legs.push(Leg::new(
            tellers[dice.usize(..2)],
            if dice.u8(..10) == 0 { 9 } else { dice.u64(1..=3) },
            amount,
        ));
    }
    let wait_until = if dice.u8(..4) == 0 { WaitUntil::Decided } else { WaitUntil::Applied };
    let timeout_ms = Some([500, 5000, 60_000][dice.usize(..3)]);
    Settlement { wait_until, timeout_ms, ..Settlement::new(id.to_string(), legs) }
}

#[test]
fn every_answer_agrees_with_the_statements_and_nothing_is_left_behind() {
    let mut seen = BTreeMap::new();
    for seed in 0..std::env::var("STORMS").map_or(40, |count| count.parse().unwrap()) {
        let (world, mut dice) = (room::tight(), fastrand::Rng::with_seed(seed));
        let first = Market::native(&world);
        let markets = [first.spare(escrow::run), first];
        let keepers =
            markets.each_ref().map(|it| world.deploy::<Conditions>(it.hub, "keeper", conditions::run, ()));
        let mut asked = Vec::new();
        for turn in 0..60 {
            let side = dice.usize(..2);
            let (market, keeper) = (&markets[side], keepers[side]);
            match dice.u8(..16) {
                0..8 => {
                    let when = (dice.u8(..5) == 0).then(|| keeper.open().wait().unwrap().0);
                    for id in
                        Vec::from_iter((0..[1, 2, 9][dice.usize(..3)]).map(|_| dice.u64(..20) + 3 * turn))
                    {
                        let settlement = Settlement { when, ..terms(id, market.tellers) };
                        asked.push((id, settlement.legs.len(), market.escrow.settle(settlement)));
                    }
                }
                8 | 9 => world.cut(market.hub, market.banks[dice.usize(..2)]),
                10 => world.heal(),
                11 => {
                    world.crash_and_restart([market.hub, market.banks[0], market.banks[1]][dice.usize(..3)])
                }
                12 if dice.bool() => _ = keeper.fulfil(Vec::new()),
                12 => _ = keeper.refuse(),
                13 => {
                    if let Some(call) = dice.choice(world.suspended_calls(market.hub)) {
                        // It may have ended meanwhile.
                        _ = world.admin(market.hub, Command::CancelCall { id: call.id });
                    }
                }
                _ => world.advance(Duration::from_millis([3, 600, 7000][dice.usize(..3)])),
            }
            (0..dice.u8(..4)).for_each(|_| _ = world.step());
        }
        world.heal();
        world.advance(Duration::from_secs(3700));
        markets.iter().for_each(Market::assert_nothing_frozen);

        let mut paid = BTreeMap::new();
        let lines = markets[0].ledgers.into_iter().flat_map(statement);
        lines.filter_map(|line| line.id).for_each(|id| *paid.entry(id).or_insert(0) += 1);
        for (id, legs, answer) in asked {
            let (answer, paid) = (answer.poll().unwrap(), paid.get(&id.to_string()).copied().unwrap_or(0));
            assert!([0, legs].contains(&paid), "seed {seed}, {id}");
            let said = answer
                .clone()
                .ok()
                .or_else(|| answer.clone().err()?.data())
                .map(|status: Status| status.outcome);
            for outcome in
                markets.iter().map(|market| market.outcome(&id.to_string())).chain([said]).flatten()
            {
                let wrong = if paid == 0 { Outcome::Committed } else { Outcome::Refunded };
                assert_ne!(outcome, wrong, "seed {seed}, {id}");
            }
            let kind = answer
                .map(|it| (it.outcome, it.code))
                .map_err(|it| (it.code(), it.data::<Refusal>().map(|it| it.code)));
            *seen.entry(format!("{kind:?}")).or_insert(0) += 1;
        }
        for market in &markets {
            let mut ids = Vec::from_iter(
                market
                    .escrow
                    .outcomes(None, Some(1000), None)
                    .wait()
                    .unwrap()
                    .rows
                    .into_iter()
                    .map(|it| it.id),
            );
            let mut kept = Vec::from_iter(
                market.escrow.settlements(None, None).wait().unwrap().rows.into_iter().map(|it| it.id),
            );
            _ = [&mut ids, &mut kept].map(|it| it.sort());
            assert_eq!((ids, world.status(market.hub).rows.open_promises), (kept, 0), "seed {seed}");
        }
    }
    for kind in [
        "Committed",
        "Pending",
        "TimedOut",
        "ByOperator",
        "ConditionFailed",
        "RefundedBefore",
        "UnderWay",
        "OutboxFull",
    ] {
        assert!(seen.keys().any(|it| it.contains(kind)), "{kind}: {seen:?}");
    }
}
