vatkeep_sdk::export!(vatkeep_settlement::escrow::run);
