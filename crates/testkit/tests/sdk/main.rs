//! The SDK's behaviour, on real kernels.

mod fingerprints;
mod new_fields;
mod objects;
mod replay;
mod upgrades;
mod waiting;
