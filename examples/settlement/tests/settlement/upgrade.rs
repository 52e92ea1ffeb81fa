//! Upgrades, above all from the modules that version 0.3.0 shipped.

use std::time::Duration;

use vatkeep_testkit::admin::Command;
use vatkeep_vats::{ESCROW, LEDGER};

use super::*;

const OLD_ESCROW: &[u8] = include_bytes!("../0.3.0/escrow.wasm");
const OLD_LEDGER: &[u8] = include_bytes!("../0.3.0/ledger.wasm");

impl<'w> Market<'w> {
    /// As the manual of version 0.3 had it.
    fn old(world: &'w World) -> Self {
        let market = Self::direct(world, OLD_ESCROW, OLD_LEDGER);
        Self { tellers: market.ledgers.map(|ledger| ledger.call("teller", ()).wait().unwrap()), ..market }
    }

    /// The escrow is part 0, and the ledgers are 1 and 2.
    fn upgrade(&self, part: usize) {
        match part {
            0 => self.world.upgrade(self.hub, "escrow", ESCROW, ()),
            _ => self.world.upgrade(self.banks[part - 1], "ledger", LEDGER, ()),
        }
        .unwrap();
    }

    fn commit(&self, id: &str, amount: i64) {
        let status = self.settle(id, amount).wait().unwrap();
        assert_eq!((status.outcome, status.applied), (Outcome::Committed, true), "{id}");
    }
}

#[test]
fn an_upgrade_to_the_wrong_module_changes_nothing() {
    let world = sandboxed();
    let market = Market::built(&world);
    let error = world.upgrade(market.banks[0], "ledger", ESCROW, ()).unwrap_err();
    assert!(error.message().contains("is this the right module?"), "{error}");
    market.commit("x", 5);
}

#[test]
fn open_settlements_carry_on_through_a_rolling_upgrade_in_any_order() {
    let compiler = Compiler::new(None).unwrap();
    for order in [[0, 1, 2], [1, 0, 2], [2, 1, 0]] {
        let compiler = compiler.clone();
        let world = World::new().with_vm(move || Box::new(Sandbox::new(compiler.clone())));
        let market = Market::old(&world);
        for part in order {
            market.commit(&format!("before {part}"), 1);
            world.cut(market.hub, market.banks[1]);
            let open = [10, 5000].map(|amount| market.settle(&format!("open {part} {amount}"), amount));
            world.run();
            market.upgrade(part);
            world.advance(Duration::from_secs(5));
            assert_eq!(
                market.settle(&format!("open {part} 10"), 10).wait().unwrap().outcome,
                Outcome::Pending
            );
            world.heal();
            assert_eq!(open.map(|it| it.wait().unwrap().outcome), [Outcome::Committed, Outcome::Refunded]);
            market.commit(&format!("before {part}"), 1);
        }
        world.advance(Duration::from_secs(5));
        market.commit("after", 100);
        assert_eq!(market.balances(), [867, 1133]);
        assert_eq!(market.escrow.settlements(None, None).wait().unwrap().rows.len(), 11);
        let outcomes = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
        assert_eq!((outcomes.len(), outcomes.iter().map(|row| row.legs.len()).sum::<usize>()), (11, 22));
        market.assert_nothing_frozen();
    }
}

#[test]
fn old_tellers_work_until_they_are_revoked_and_the_escrow_can_be_connected_meanwhile() {
    let world = sandboxed();
    let old = Market::old(&world);
    old.upgrade(0);
    let tellers =
        [0, 1].map(|side| old.escrow.connect(NAMES[side], old.tellers[side].cast()).wait().unwrap());
    let new = Market { tellers, ..old };
    new.commit("through old ledgers", 1);
    _ = [1, 2].map(|part| old.upgrade(part));
    old.commit("through old tellers", 1);

    new.connect(new.escrow);
    _ = old.ledgers.map(|ledger| ledger.revoke_mandate("0.3").wait().unwrap());
    new.commit("through mandates", 1);
    assert!(old.settle("too late", 1).wait().unwrap().reason.unwrap().ends_with("`0.3` has been revoked"));
    assert!(old.ledgers[0].mandate("0.3", any_terms()).wait().is_err());
    assert_eq!(new.balances(), [997, 1003]);
}

#[test]
fn legs_that_old_modules_applied_are_not_applied_again() {
    let world = sandboxed();
    let mut market = Market::old(&world);
    let backup = world.backup(market.hub);
    market.commit("x", 250);
    // More than one slice lies between that leg and the end.
    market.ledgers[0].open_accounts(10, 2000, 0, None).wait().unwrap();
    _ = [1, 2].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(1));
    assert_eq!(market.ledgers[0].adjust("x", 0, 1, -250, "again", None).wait(), Ok(4));
    assert_eq!(
        market.ledgers[0].statement(Some(Cursor::Number(3)), Some(1)).wait().unwrap().rows[0].at,
        None
    );

    for (upgraded, outcome) in [(false, Outcome::Refunded), (true, Outcome::Committed)] {
        world.restore(market.hub, &backup);
        world.run();
        if upgraded {
            market.upgrade(0);
        }
        market.tellers = market.ledgers.map(|it| it.mandate("hub", any_terms()).wait().unwrap().cast());
        assert_eq!(market.settle("x", 250).wait().unwrap().outcome, outcome);
        assert_eq!(market.balances(), [750, 1250]);
    }
}

#[test]
fn uuids_that_old_modules_kept_as_text_are_the_same_ids() {
    let world = sandboxed();
    let market = Market::old(&world);
    let (open, adjusted) = (UUID.replace('6', "7"), UUID.replace('6', "8"));
    market.commit(UUID, 250);
    let adjust =
        |id: &str, amount: i64| market.ledgers[0].call::<u64>("adjust", (id, 0, 1, amount, "by hand")).wait();
    assert_eq!(adjust(&adjusted, 0), Ok(5));
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle(&open, 5);
    world.run();
    _ = [0, 1, 2].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(5));
    assert_eq!(adjust(&open, -5).unwrap_err().message(), format!("leg 0 of `{open}` is on hold, as hold 2"));
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    world.advance(Duration::from_secs(5));

    for (id, amount, entry) in [(UUID, 250, 4), (&adjusted, 0, 5), (&open, 5, 6)] {
        assert_eq!(adjust(id, -amount), Ok(entry));
        assert_eq!(statement(market.ledgers[0])[entry as usize - 1].id.as_deref(), Some(id));
    }
    market.commit(UUID, 250);
    market.commit(&open, 5);
    assert_eq!(market.balances(), [745, 1255]);
    market.assert_nothing_frozen();
}

#[test]
fn an_upgraded_escrow_needs_no_ledgers_word_for_a_refund_once_it_is_known_never_to_have_been_restored() {
    let world = sandboxed();
    let market = Market::old(&world);
    market.upgrade(0);
    let nowhere = || Settlement::new("x", market.tellers.map(|teller| Leg::new(teller, 99, 0)).into());
    assert!(market.escrow.settle(nowhere()).wait().unwrap_err().message().contains("no ledger has said"));
    market.escrow.never_restored().wait().unwrap();
    assert_eq!(market.escrow.settle(nowhere()).wait().unwrap().outcome, Outcome::Refunded);

    world.restore(market.hub, &world.backup(market.hub));
    market.escrow.never_restored().wait().unwrap_err();
}

#[test]
fn an_old_call_is_cancelled_into_the_new_code_and_old_holds_and_doubts_raise_alarms() {
    let world = sandboxed();
    let market = Market::old(&world);
    world.cut(market.hub, market.banks[1]);
    let long = |id| market.escrow.settle(Settlement { timeout_ms: Some(600_000), ..market.swap(id, 5) });
    let cancel = || {
        let id = world.suspended_calls(market.hub)[0].id;
        world.admin(market.hub, Command::CancelCall { id }).unwrap();
        world.run();
    };
    let settling = [long("a"), long("b")];
    world.run();
    cancel();
    _ = [0, 1].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(71));
    assert_eq!(market.alarms(market.hub), [("leg_in_doubt".to_owned(), 2)]);
    assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), 1)]);

    cancel();
    world.heal();
    market.upgrade(2);
    for (id, settling) in ["a", "b"].into_iter().zip(settling) {
        assert_eq!(settling.wait().unwrap().outcome, Outcome::Refunded);
        _ = [0, 1].map(|leg| market.escrow.resolve(id, leg, Decision::Release, "checked").wait().unwrap());
    }
    world.advance(Duration::from_secs(5));
    market.assert_nothing_frozen();
}
