//! No size or history traps a ledger.
