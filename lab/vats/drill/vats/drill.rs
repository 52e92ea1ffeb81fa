vatkeep_sdk::export!(vatkeep_drill_vat::run);
vatkeep_sdk::routine! { payments: [*], reads: [] }
