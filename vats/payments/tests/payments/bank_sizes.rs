//! No size or history traps a bank.
