//! An escrow and a ledger at two kernels are lost together, with what only they had.

use crate::{recovery::*, *};

fn alarm_of(market: &Market) -> Option<u64> {
    market.alarms(market.hub).into_iter().find(|it| it.0 == "joint_loss").map(|it| it.1)
}

impl Market<'_> {
    /// For the banks that were lost together with the hub, of which an alarm must tell.
    #[track_caller]
    pub fn dismiss_joint_losses(&self, banks: &[usize]) {
        self.world.run();
        assert_eq!(alarm_of(self).unwrap_or(0), banks.len() as u64);
        banks.iter().for_each(|bank| self.escrow.dismiss(NAMES[*bank]).wait().unwrap());
    }
}

#[test]
fn a_payment_within_a_bank_is_lost_with_that_bank_and_its_hub_and_an_alarm_says_so_until_it_is_dismissed() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    market.escrow.settle(market.inside("within", 10)).wait().unwrap();
    market.pay("between", 100);
    restore(&world, &backups);
    assert_eq!((market.outcome("within"), market.balances()), (None, [900, 1100]));
    assert_eq!(alarm_of(&market), Some(1));

    // The ledger now lacks nothing that the escrow has, so only the log knows.
    restore(&world, &backups[..1]);
    assert_eq!(alarm_of(&market), Some(1));
    assert!(market.escrow.call::<()>("dismiss", ("nowhere",)).wait().is_err());
    market.escrow.call::<()>("dismiss", (NAMES[0],)).wait().unwrap();
    assert_eq!(alarm_of(&market), None);
    restore(&world, &backups[..1]);
    assert_eq!(alarm_of(&market), None);
}

#[test]
fn losses_with_a_recovery_between_them_or_on_one_disk_raise_no_alarm() {
    let world = World::new();
    for market in [Enrolled::new(&world), beside::beside(&world)] {
        let backups = back_up(&world, &[market.banks[1], market.hub]);
        market.escrow.settle(market.inside("within", 10)).wait().unwrap();
        backups.chunks(1).for_each(|backup| restore(&world, backup));
        assert_eq!((market.balances()[0], alarm_of(&market)), (990, None));
    }
}
