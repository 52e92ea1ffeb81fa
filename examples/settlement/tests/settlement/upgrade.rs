use super::*;

#[test]
fn an_upgrade_to_the_wrong_module_changes_nothing() {
    let world = sandboxed();
    let market = Market::built(&world);
    let error = world.upgrade(market.banks[0], "ledger", vatkeep_vats::ESCROW, ()).unwrap_err();
    assert!(error.message().contains("is this the right module?"), "{error}");
    assert_eq!(market.settle("x", 5).wait().unwrap().outcome, Outcome::Committed);
}
