//! No size or history traps an escrow.
