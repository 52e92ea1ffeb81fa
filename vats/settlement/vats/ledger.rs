vatkeep_sdk::export!(vatkeep_settlement::ledger::run);
vatkeep_sdk::routine! {
    payments: [reserve, reserve_after_roll_call, receipt, recall, greet],
    reads: [
        balance, balances, summary, statement, address, recovery, conflicts, mandates, holds, in_doubt, resolutions,
        escrows, drift_of_*, controls, screening, notes, packed_statement, id_state, is_unlimited, locate
    ],
}
