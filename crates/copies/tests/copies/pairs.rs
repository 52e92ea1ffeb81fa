//! Two copies, which serve only together, and lose nothing with either disk.

use vatkeep_store::SimDisk;

use crate::world::World;

#[test]
fn a_pair_stops_without_one_copy_whatever_the_operator_says_and_goes_on_with_an_empty_one() {
    for lost in [1, 2] {
        let (mut world, kept) = (World::of(2, lost), 3 - lost);
        assert_eq!(world.status(kept).alarm, None);
        world.swap_disk(lost, SimDisk::new(1));
        world.run_ms(20);
        world.assert_nothing_is_confirmed_for_ms(3000);
        assert!(world.status(kept).alarm.unwrap().contains("needs both of its copies"));
        world.power_off(kept);
        world.start(kept);
        assert!(world.status(kept).alarm.unwrap().contains("under the same number"));
        world.core(kept).join_without_the_others();
        world.assert_nothing_is_confirmed_for_ms(3000);
        world.heal();
    }
}

#[test]
fn three_become_two_and_three_again_while_they_serve() {
    for leaver in 1..=3 {
        let mut world = World::with_seed(leaver);
        let pair = Vec::from_iter((1..=3).filter(|&copy| copy != leaver));
        world.set_wanted(&pair);
        world.heal();
        world.kill(leaver);
        world.confirm_more();
        assert_eq!((world.voters(pair[0]), world.status(pair[0]).alarm), (pair.clone(), None));
        world.set_wanted(&[pair[0], pair[1], 4]);
        world.heal();
        world.kill(pair[0]);
        world.confirm_more();
    }
}

#[test]
fn a_kernel_must_muster_only_if_no_copy_has_stayed_up_since_one_did() {
    for copies in [2, 3] {
        let mut world = World::of(copies, 1);
        assert!(!world.status(world.leader()).has_stayed_up);
        world.muster();
        for copy in 1..=copies {
            world.run_ms(600);
            world.power_off(copy);
            world.heal();
            assert!(world.status(world.leader()).has_stayed_up);
        }
        (1..=copies).for_each(|copy| world.power_off(copy));
        world.heal();
        assert!(!world.status(world.leader()).has_stayed_up);
    }
}
