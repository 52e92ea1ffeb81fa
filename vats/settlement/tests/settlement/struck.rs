//! What a prune takes out of a party's log, and so out of the directory.

use crate::{beside::beside, recovery::*, *};

impl Enrolled<'_> {
    fn prune_log(&self) {
        for _ in 0..3 {
            self.world.advance(A_WHILE);
            self.export();
        }
        self.world.advance(A_WHILE);
    }

    fn directorys_rows(&self) -> u64 {
        self.world.status(self.home).rows.map_entries
    }

    /// Each has the directory as its witness, and takes a page there.
    fn pay_inside(&self, ids: std::ops::Range<u32>) {
        for id in ids {
            assert!(self.escrow.settle(self.inside(&id.to_string(), 1)).wait().unwrap().applied);
        }
    }
}

#[test]
fn the_directory_keeps_what_it_has_witnessed_only_as_long_as_the_escrow() {
    let world = World::new();
    let market = beside(&world);
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    let (early, before) = (back_up(&world, &[market.hub]), market.directorys_rows());
    market.pay_inside(0..700);
    market.export();
    world.advance(A_WHILE);
    assert!(market.directorys_rows() >= before + 700);
    market.prune_all();
    market.prune_log();
    // Each party's `keep_for` may have a page.
    assert!(market.directorys_rows() <= before + 3);

    let late = back_up(&world, &[market.hub]);
    market.pay_inside(700..710);
    restore(&world, &early);
    assert_waits(market.escrow, "directory", "restore a newer backup");
    restore(&world, &late);
    market.pay_inside(705..715);
    assert_eq!(market.balances()[0], OPENING - 715);
}

#[test]
fn a_pruned_file_leaves_the_log_and_all_else_stays_through_any_loss_of_the_directory() {
    for loss in 0..3 {
        let world = World::new();
        let mut market = Enrolled::new(&world);
        let (key, before) = (market.escrow.recovery_key().wait().unwrap(), market.directorys_rows());
        // The ledgers keep all, so that the escrow can be rebuilt.
        market.escrow.keep_for(0).wait().unwrap();
        let mut of_directory = Vec::new();
        for round in 0..6 {
            // Lasting acts, so that the log has several pages.
            (0..8).for_each(|it| {
                market.escrow.note(round * 8 + it, vatkeep_sdk::Bytes::from(vec![7; 3000])).wait().unwrap()
            });
            let file = PaymentFile { id: format!("wages{round}"), ..market.file([1; 100]) };
            market.escrow.submit_file(file).wait().unwrap();
            world.advance(A_WHILE);
            if round == 2 {
                of_directory = back_up(&world, &[market.home]);
            }
            market.prune_log();
            match (round, loss) {
                (4, 1) => restore(&world, &of_directory),
                (4, 2) => {
                    world.wipe(market.home);
                    world.deploy::<Directory>(market.home, "directory", directory::run, ());
                }
                _ => {}
            }
        }
        world.advance(A_WHILE);
        // The notes came in 48 pages, and fill five. A roll call leaves rows of its own.
        assert!(market.directorys_rows() <= before + if loss == 0 { 5 } else { 17 }, "{loss}");

        world.wipe(market.hub);
        market.market.escrow = world.deploy(market.hub, "escrow", escrow::run, ());
        market.enrol(market.escrow, Some(&key));
        world.advance(A_WHILE);
        assert!(recovery(market.escrow).open, "{loss}: {:?}", recovery(market.escrow));
        assert!((0..6).all(|it| market.escrow.file(format!("wages{it}")).wait().unwrap().is_none()));
        let page = |first| market.escrow.notes(market.hub.address_of("hub"), first, 0).wait().unwrap();
        let pages = std::iter::successors(Some(page(0)), |last| last.more.then(|| page(last.next)));
        assert_eq!(pages.map(|it| it.notes.len()).sum::<usize>(), 48);
        assert_eq!(market.balances(), [400, 1300]);
    }
}
