vatkeep_sdk::export!(vatkeep_settlement::directory::run);
vatkeep_sdk::routine! { payments: [], reads: [address, parties, recovery] }
