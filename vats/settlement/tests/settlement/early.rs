//! A client that asks to be answered at the decision.

use std::time::Duration;

use vatkeep_settlement::escrow::WaitUntil;

use super::*;

impl<'w> Market<'w> {
    fn settle_early(&self, id: &str, amount: i64) -> Pending<'w, Status> {
        self.escrow.settle(Settlement { wait_until: WaitUntil::Decided, ..self.swap(id, amount) })
    }

    fn state(&self, id: &str) -> (Outcome, bool, Vec<u32>) {
        let status = self.escrow.status(id).wait().unwrap().unwrap();
        (status.outcome, status.applied, status.in_doubt)
    }

    /// Answers while the commit to the second ledger is stuck behind a cut.
    fn commit_behind_a_cut(&self) {
        self.world.cut(self.hub, self.banks[0]);
        let settling = self.settle_early("x", 250);
        self.world.run();
        self.world.heal();
        self.world.cut(self.hub, self.banks[1]);
        let status = settling.wait().unwrap();
        assert_eq!((status.outcome, status.applied), (Outcome::Committed, false));
        self.world.run();
        assert_eq!((self.state("x"), self.balances()), ((Outcome::Committed, false, vec![]), [750, 1000]));
    }
}

#[test]
fn a_commit_is_answered_before_it_is_applied_and_is_then_seen_through() {
    let world = World::new();
    let market = Market::native(&world);
    market.commit_behind_a_cut();
    world.heal();
    market.assert_nothing_frozen();
    assert_eq!((market.state("x"), market.balances()), ((Outcome::Committed, true, vec![]), [750, 1250]));
}

#[test]
fn a_refund_is_answered_at_its_timeout_though_a_ledger_is_cut_off() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle_early("x", 250);
    world.advance(Duration::from_secs(61));
    let status = settling.poll().unwrap().unwrap();
    assert_eq!(
        (status.outcome, status.applied, status.reason.unwrap()),
        (Outcome::Refunded, false, "timed out".into())
    );
    world.heal();
    market.assert_nothing_frozen();
    assert_eq!(market.state("x"), (Outcome::Refunded, true, vec![]));
}

#[test]
fn a_leg_that_is_lost_after_the_answer_is_given_back() {
    let world = World::new();
    let market = recovery::Enrolled::new(&world);
    let before_the_reserve = world.backup(market.banks[1]);
    market.commit_behind_a_cut();
    world.restore(market.banks[1], &before_the_reserve);
    world.heal();
    world.advance(Duration::from_secs(1));
    assert_eq!(market.state("x"), (Outcome::Committed, true, vec![]));
    assert_eq!(market.balances().iter().sum::<i64>(), 2 * OPENING);
}

#[test]
fn a_crash_of_any_kernel_at_any_step_keeps_the_early_answer_true() {
    for (amount, outcome, moved) in [(250, Outcome::Committed, 250), (5000, Outcome::Refunded, 0)] {
        for (victim, steps) in (0..3).flat_map(|victim| (0..20).map(move |steps| (victim, steps))) {
            let world = World::new();
            let market = Market::native(&world);
            let settling = market.settle_early("x", amount);
            (0..steps).for_each(|_| _ = world.step());
            world.crash_and_restart([market.hub, market.banks[0], market.banks[1]][victim]);

            assert_eq!(settling.wait().unwrap().outcome, outcome);
            world.advance(Duration::from_secs(1));
            market.assert_nothing_frozen();
            assert_eq!(market.state("x"), (outcome, true, vec![]));
            assert_eq!(market.balances(), [OPENING - moved, OPENING + moved]);
        }
    }
}
