//! The node, as real processes: who gets in, what happens to its files, and how it starts and stops.

mod addresses;
mod certificate;
mod copies;
mod keys;
mod moving;
mod muster;
mod odd_machines;
mod replaced;
mod starting;
mod strangers;
mod support;
