//! Telling the kernel how much a crank does.

use crate::{crank, history};

/// Says that this crank works through `count` more items, such as payments, each of which could have been a call. The kernel
/// otherwise takes a long crank for a costly one, and serves its vat last. It changes no result.
pub fn declare_items(count: usize) {
    history::unit_step(|| crank::host(|host| host.declare_items(count.try_into().unwrap_or(u32::MAX))));
}
