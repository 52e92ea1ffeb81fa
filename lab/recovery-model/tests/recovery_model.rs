use std::process::Command;

fn holds(args: &[&str]) {
    let ran = Command::new(env!("CARGO_BIN_EXE_vatkeep-recovery-model")).args(args).output().unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stdout));
}

#[test]
fn the_small_scenarios_have_no_violation() {
    holds(&[
        "exhaust",
        "two-payers-0",
        "one-try-3",
        "forgotten-successor",
        "false-book",
        "mesh-when",
        "mesh-forgotten",
        "mesh-credit",
        "mesh-deal-3",
        "inside-1",
        "inside-3",
        "inside-deal-3",
        "inside-deal-spend",
        "alone-2",
        "alone-deal-2",
        "directory-2",
        "newer-deal-2",
    ]);
}

#[test]
fn each_rule_about_ids_is_needed() {
    holds(&[
        "remove",
        "KeyIsThePayers",
        "RefundUsesUpTheKey",
        "RefundIsSaidByThePayer",
        "RefundNeedsTheAccount",
    ]);
}

#[test]
fn each_party_must_confirm_its_epoch() {
    holds(&["remove", "LedgerConfirms", "EscrowConfirms"]);
}

#[test]
fn each_rule_for_a_lost_directory_is_needed() {
    holds(&["remove", "RestoredDirectoryIsClosed", "RollCallFollowsTies", "RollCallHasOthersEpochs"]);
}

#[test]
fn each_rule_for_parties_that_share_a_kernel_is_needed() {
    holds(&[
        "remove",
        "RefundIsKeptElsewhere",
        "DecidedIsSaidElsewhere",
        "CreditBesideCommitsLast",
        "FundedIsMarkedElsewhere",
        "InsideHasAWitness",
        "InsideAwaitsEveryReport",
        "WitnessIsBooked",
        "DealIsRevived",
        "RevivedHoldIsChecked",
        "DealIsFreedLast",
        "LoggedEndStands",
        "LoggedFactIsReplayed",
    ]);
}

#[test]
fn a_gap_must_last_until_its_escrow_is_whole() {
    holds(&["remove", "GapLastsUntilWhole"]);
}
