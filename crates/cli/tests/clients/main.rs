//! What a client sees, on real processes with the probe vat.

mod bad_input;
mod calls;
mod handoff;
mod spellings;
mod world;
