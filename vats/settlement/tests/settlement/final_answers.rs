//! No later answer about an ID contradicts an earlier one, whatever is cut off, full or restored meanwhile.

use std::{collections::BTreeMap, time::Duration};

use vatkeep_settlement::ledger::IdState;

use crate::{recovery::*, *};

const IDS: usize = 12;

/// What has been said of each ID: by each escrow, and by its payer's ledger.
#[derive(Default)]
struct Said {
    statuses: BTreeMap<(usize, String), (Outcome, Option<Cause>)>,
    states: BTreeMap<String, IdState>,
    /// How many codes have been given again after their escrow's restore.
    regained: usize,
}

impl Said {
    fn hear(&mut self, escrow: usize, id: &str, status: Option<Status>) {
        let (key, now) = ((escrow, id.to_owned()), status.as_ref().map(|it| (it.outcome, it.code)));
        self.regained +=
            usize::from(status.and_then(|it| it.reason).is_some_and(|it| it.contains("but for its code")));
        match (self.statuses.get(&key), now) {
            (None, None | Some((Outcome::Pending, _))) => {}
            (Some((Outcome::Refunded, _)), Some((Outcome::Refunded, Some(Cause::Unknown)))) => {}
            (None, Some(now))
            | (Some((Outcome::Refunded, Some(Cause::Unknown))), Some(now @ (Outcome::Refunded, _))) => {
                let state = if now.0 == Outcome::Committed { IdState::Paid } else { IdState::Refunded };
                assert!(self.states.get(id).is_none_or(|it| *it == state), "`{id}` is {now:?}");
                self.statuses.insert(key, now);
            }
            (Some(before), now) => assert_eq!(now, Some(*before), "`{id}` at escrow {escrow}"),
        }
    }

    fn hear_ledger(&mut self, id: &str, state: IdState) {
        match self.states.get(id) {
            None if matches!(state, IdState::Paid | IdState::Refunded) => {
                _ = self.states.insert(id.to_owned(), state)
            }
            before => {
                assert!(before.is_none_or(|it| *it == state), "`{id}` was {before:?}, and is {state:?}")
            }
        }
    }
}

/// Returns how many codes were regained.
fn run(seed: u64) -> usize {
    println!("seed {seed}");
    let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
    let market = Enrolled::new(&world);
    let is_beside = seed % 2 == 1;
    let markets = [&market.market, &if is_beside { beside_the_payer(&market) } else { market.spare() }];
    let desks = markets.map(|it| world.remote(it.escrow.desk().wait().unwrap()).pin());
    let kernels =
        &[markets[0].hub, markets[1].hub, market.banks[1], market.banks[0]][..4 - usize::from(is_beside)];
    let (mut said, mut backups) = (Said::default(), back_up(&world, kernels));
    let ask = |said: &mut Said| {
        for id in (0..IDS).map(|it| it.to_string()) {
            for (escrow, desk) in desks.iter().enumerate() {
                desk.status(&id).wait().into_iter().for_each(|status| said.hear(escrow, &id, status));
            }
            market.ledgers[0]
                .id_state(1, &id)
                .wait()
                .into_iter()
                .for_each(|state| said.hear_ledger(&id, state));
        }
    };
    let mend = || {
        world.heal();
        world.set_disk_full(market.banks[1], false);
        world.advance(A_WHILE);
    };
    for _ in 0..80 {
        let (escrow, place) = (random.usize(..2), random.usize(..kernels.len()));
        let deed = random.u8(..20);
        println!("deed {deed}, at escrow {escrow} or kernel {place}");
        match deed {
            0..8 => {
                let (id, amount) = (random.usize(..IDS).to_string(), [1, 1, 5000][random.usize(..3)]);
                let mut terms = markets[escrow].swap(&id, amount);
                terms.legs[1].account = [2, 2, 2, 9][random.usize(..4)];
                terms.timeout_ms = Some([100, 5000][random.usize(..2)]);
                println!("  `{id}`: {amount} to {}, within {:?}", terms.legs[1].account, terms.timeout_ms);
                desks[escrow].settle(terms);
                (0..random.u8(..20)).for_each(|_| _ = world.step());
            }
            8..11 => {
                let other = [market.banks[0], market.banks[1], market.home][random.usize(..3)];
                println!("  cut from {other:?}");
                (other != kernels[escrow]).then(|| world.cut(kernels[escrow], other));
            }
            11 => world.set_disk_full(market.banks[1], random.bool()),
            12 => world.heal(),
            13 | 14 => world.advance(Duration::from_millis(1 << random.u8(..14))),
            15 => backups[place].1 = world.backup(kernels[place]),
            16 | 17 => ask(&mut said),
            _ => {
                ask(&mut said);
                world.set_disk_full(market.banks[1], false);
                world.restore(kernels[place], &backups[place].1);
                ask(&mut said);
                mend();
            }
        }
    }
    mend();
    ask(&mut said);
    said.regained
}

#[test]
fn no_answer_about_an_id_is_taken_back() {
    // The last four each found a fault of their own.
    assert!(seeds((0..100).chain([240, 303, 1009, 1049])).map(run).sum::<usize>() > 0);
}

/// Account 4 is empty. Each loss comes after the last recovery.
#[test]
fn a_refund_keeps_its_code_whoever_pays_beside_its_escrow_and_whichever_banks_are_lost() {
    for seed in seeds(0..40) {
        let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
        let market = crate::beside::beside(&world);
        market.ledgers.iter().for_each(|it| _ = it.open_accounts(4, 1, 0, None).wait().unwrap());
        let backups = back_up(&world, &market.banks);
        let settle = |id: u32| {
            let debits = (0..random.u8(1..3)).map(|_| (random.usize(..2), [1, 4][random.usize(..2)], -1));
            let mut legs = Vec::from_iter(debits);
            legs.push((random.usize(..2), [2, 9][random.usize(..2)], legs.len() as i64));
            (market.exchange(&id.to_string(), &legs).wait().unwrap(), legs)
        };
        let said = Vec::from_iter((0..6).map(settle));
        for _ in 0..3 {
            world.run();
            restore(&world, &backups[random.usize(..2)..][..1]);
            for (status, legs) in &said {
                let code = market.escrow.status(&status.id).wait().unwrap().unwrap().code;
                assert_eq!(code, status.code, "seed {seed}: {legs:?}");
            }
        }
    }
}

#[test]
fn a_repeat_is_never_pending_again_while_its_escrow_recovers() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backup = back_up(&world, &[market.hub]);
    market.settle("short", 5000).wait().unwrap();
    world.cut(market.hub, market.banks[0]);
    restore(&world, &backup);
    let repeat = market.settle("short", 5000).wait().map_err(|it| it.data::<Refusal>());
    assert_eq!(repeat, Err(Some(Refusal { code: Cause::UnderWay, repeat: true })));
}

#[test]
fn a_repeat_beside_its_payer_is_answered_once_the_directory_has_it() {
    for payee in [0, 1] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let own = beside_the_payer(&market);
        let pay = |through: &Market<'_>| through.exchange("x", &[(0, 1, -1), (payee, 2, 1)]).poll();
        pay(&market);
        world.run();
        let backup = back_up(&world, &[own.hub]);
        world.cut(own.hub, market.home);
        pay(&own);
        world.advance(5 * A_WHILE);
        assert_eq!(own.outcome("x"), Some(Outcome::Pending));
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(own.outcome("x"), Some(Outcome::Committed));
        restore(&world, &backup);
        assert_eq!(own.outcome("x"), Some(Outcome::Committed));
        own.assert_nothing_frozen();
    }
}

#[test]
#[should_panic = "the repeat is lost"]
fn known_issue_an_escrow_with_no_directory_loses_a_repeat_beside_its_payer() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let own = beside_the_payer(&market);
    own.escrow.gone("directory").wait().unwrap();
    market.pay("x", 1);
    let backup = back_up(&world, &[own.hub]);
    own.pay("x", 1);
    assert_eq!(own.outcome("x"), Some(Outcome::Committed));
    restore(&world, &backup);
    own.escrow.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    let status = own.outcome("x");
    own.pay("x", 1);
    assert_eq!(market.balances(), [OPENING - 1, OPENING + 1]);
    assert_eq!(status, Some(Outcome::Committed), "the repeat is lost");
}

#[test]
fn a_payee_that_has_revoked_its_mandate_uses_up_no_id_beside_the_escrow() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let own = beside_the_payer(&market);
    market.ledgers[1].revoke_mandate("hub").wait().unwrap();
    own.refuses("x", Cause::NotAllowed);
    assert_eq!(market.ledgers[0].id_state(1, "x").wait(), Ok(IdState::Unused));
    own.assert_nothing_frozen();
}

fn beside_the_payer<'w>(market: &Enrolled<'w>) -> Market<'w> {
    let escrow = market.world.deploy(market.banks[0], "escrow", escrow::run, ());
    market.enrol(escrow, None);
    Market { hub: market.banks[0], escrow, tellers: market.connect(escrow), ..market.market }
}

#[test]
fn a_first_refund_is_no_repeat_though_its_ledger_has_pruned_its_decline() {
    for (id, steps) in ["plain", "dated"].into_iter().flat_map(|id| (0..30).map(move |steps| (id, steps))) {
        let world = World::new();
        let market = Enrolled::new(&world);
        let id = if id == "dated" { crate::lines::dated(&world, 1) } else { id.to_owned() };
        market.ledgers[0].keep_for(0).wait().unwrap();
        world.cut(market.hub, market.banks[0]);
        let settling = market.exchange(&id, &[(0, 1, -5000), (1, 9, 5000)]);
        world.run();
        world.heal();
        (0..steps).for_each(|_| _ = world.step());
        world.cut(market.hub, market.banks[0]);
        world.advance(A_WHILE);
        let end = market.ledgers[0].statement(None, None).wait().unwrap().next.unwrap();
        while !market.ledgers[0].prune(&end).wait().unwrap().done {}
        world.heal();
        assert_eq!(settling.wait().unwrap().code, Some(Cause::NoAccount), "{id}, after {steps} steps");
    }
}

#[test]
fn many_repeats_outlast_a_backup_that_had_some_of_them_open() {
    for seed in seeds(0..12) {
        let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
        let market = Enrolled::new(&world);
        let (spare, ids) = (market.spare(), Vec::from_iter((0..400).map(|it| it.to_string())));
        ids.iter().for_each(|id| _ = spare.settle(id, 1));
        world.run();
        (seed % 2 == 0).then(|| world.cut(market.hub, market.home));
        let repeats = Vec::from_iter(ids.iter().map(|id| market.settle(id, 1)));
        let mut backups =
            Vec::from_iter(std::iter::from_fn(|| world.step().then(|| back_up(&world, &[market.hub]))));
        let backup = backups.swap_remove(random.usize(..backups.len()));
        assert!(repeats.into_iter().all(|it| it.wait().unwrap().outcome == Outcome::Committed));
        restore(&world, &backup);
        world.heal();
        world.advance(A_WHILE);
        assert!(ids.iter().all(|id| market.outcome(id) == Some(Outcome::Committed)), "seed {seed}");
        market.assert_nothing_frozen();
    }
}
