vatkeep_sdk::export!(vatkeep_settlement::ledger::run);
