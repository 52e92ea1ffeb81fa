vatkeep_sdk::export!(vatkeep_payments::hub::run);
vatkeep_sdk::routine! { payments: [], reads: [address, members, window, window_of] }
