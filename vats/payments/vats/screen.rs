vatkeep_sdk::export!(vatkeep_payments::screen::run);
vatkeep_sdk::routine! { payments: [], reads: [address] }
