vatkeep_sdk::export!(vatkeep_holds::run);
vatkeep_sdk::routine! { payments: [*], reads: [] }
