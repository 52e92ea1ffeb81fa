//! The SDK's behaviour, on real kernels.

mod objects;
mod upgrades;
mod waiting;
