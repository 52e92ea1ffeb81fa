vatkeep_sdk::export!(vatkeep_drill_vat::run);
