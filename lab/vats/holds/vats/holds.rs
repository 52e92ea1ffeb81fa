vatkeep_sdk::export!(vatkeep_holds::run);
