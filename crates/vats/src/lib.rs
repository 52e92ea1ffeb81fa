//! The repository's vats as WebAssembly, so that running them needs no WebAssembly toolchain.
//! `scripts/build-vats` rebuilds them.

pub mod template;

/// The arbiter of `vats/arbiter`.
pub const ARBITER: &[u8] = include_bytes!("../wasm/arbiter.wasm");
/// The directory of `vats/settlement`.
pub const DIRECTORY: &[u8] = include_bytes!("../wasm/directory.wasm");
/// The escrow of `vats/settlement`.
pub const ESCROW: &[u8] = include_bytes!("../wasm/escrow.wasm");
/// The ledger of `vats/settlement`.
pub const LEDGER: &[u8] = include_bytes!("../wasm/ledger.wasm");
/// The bank of `vats/payments`.
pub const BANK: &[u8] = include_bytes!("../wasm/bank.wasm");
/// The hub of `vats/payments`.
pub const HUB: &[u8] = include_bytes!("../wasm/hub.wasm");
/// The screen of `vats/payments`.
pub const SCREEN: &[u8] = include_bytes!("../wasm/screen.wasm");
/// The vat of `vats/questions`.
pub const QUESTIONS: &[u8] = include_bytes!("../wasm/questions.wasm");
/// What tests upgrade [`LEDGER`] to.
pub const NEXT_LEDGER: &[u8] = include_bytes!("../wasm/next_ledger.wasm");
/// A test vat with a large schema.
pub const MANY_PLACES: &[u8] = include_bytes!("../wasm/many_places.wasm");
/// The vat of `vatkeep-lab bench`.
pub const BENCH: &[u8] = include_bytes!("../wasm/bench.wasm");
/// The vat that the clients' tests call.
pub const PROBE: &[u8] = include_bytes!("../wasm/probe.wasm");
/// The vat of `vatkeep-lab drill`.
pub const DRILL: &[u8] = include_bytes!("../wasm/drill.wasm");
/// The escrow and ledger of `vatkeep-lab --hold-swaps`.
pub const HOLDS: &[u8] = include_bytes!("../wasm/holds.wasm");
