vatkeep_sdk::export!(vatkeep_settlement::escrow::run);
vatkeep_sdk::routine! {
    payments: [settle, submit_file],
    reads: [
        status, status_of, evidence, file, file_outcomes, outcomes, settlements, unfinished, name, ledgers, recovery, in_doubt,
        resolutions, drift_of_*, notes,
        tried_outcomes, packed_commits, split_shares, last_try, currencies, successor_of, name_at
    ],
    repeatable: [settle, submit_file],
}
