vatkeep_sdk::export!(vatkeep_settlement::directory::run);
