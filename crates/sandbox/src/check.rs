//! Decides whether a module is a vat, and says in an author's words why not.
//!
//! The barrier relies on what passes here: valid code with one 32-bit memory of its own, and no instruction that
//! writes memory beyond those of [`FEATURES`].

use wasmparser::types::{EntityType, Types};
use wasmparser::{ValType, Validator, WasmFeatures};

use crate::{MAX_INITIAL_MEMORY_BYTES, MAX_MODULE_BYTES};

pub const ENTRY: &str = "vatkeep_crank_v1";
const ENTRY_PREFIX: &str = "vatkeep_crank_v";
pub const IMPORT_MODULE: &str = "vatkeep";
pub const PAGE_BYTES: usize = 1 << 16;

/// Listed, not subtracted, so that a later wasmparser cannot let in a store that the barrier does not know.
const FEATURES: WasmFeatures = WasmFeatures::WASM2
    .difference(WasmFeatures::GC_TYPES)
    .union(WasmFeatures::TAIL_CALL)
    .union(WasmFeatures::EXTENDED_CONST);

/// Each is set again after every crank.
const MAX_MUTABLE_GLOBALS: usize = 64;

pub fn check(module: &[u8]) -> Result<Types, String> {
    if module.len() > MAX_MODULE_BYTES {
        return Err(format!("the module has {} bytes, and the limit is {MAX_MODULE_BYTES}", module.len()));
    }
    if !module.starts_with(b"\0asm") {
        return Err("this is not a WebAssembly module; build the vat for wasm32-unknown-unknown".into());
    }
    let owned = Validator::new_with_features(FEATURES)
        .validate_all(module)
        .map_err(|error| format!("the module is not WebAssembly that a vat may use: {error}"))?;
    let types = owned.as_ref();

    let entries: Vec<_> =
        types.core_exports().into_iter().flatten().filter(|e| e.0.starts_with(ENTRY_PREFIX)).collect();
    match entries[..] {
        [(ENTRY, EntityType::Func(id))]
            if types[id].unwrap_func().params() == [ValType::I32]
                && types[id].unwrap_func().results().is_empty() => {}
        [(name, _)] if name != ENTRY => {
            return Err(format!(
                "the module exports `{name}`, and this kernel runs `{ENTRY}`; build it with this kernel's SDK"
            ));
        }
        _ => return Err(format!("the module is not a vat: it must export one function `{ENTRY}(i32)`")),
    }
    for (from, name, kind) in types.core_imports().into_iter().flatten() {
        if from != IMPORT_MODULE || !matches!(kind, EntityType::Func(_)) {
            return Err(format!(
                "the module imports `{from}.{name}`, but a vat has no WASI or other host; \
                 build it for wasm32-unknown-unknown"
            ));
        }
    }
    if types.function_count() as usize == types.core_imports().into_iter().flatten().count() {
        return Err("the module has no code".into());
    }
    if types.memory_count() != 1 {
        return Err("the module has no memory".into());
    }
    let initial_bytes = types.memory_at(0).initial * PAGE_BYTES as u64;
    if initial_bytes > MAX_INITIAL_MEMORY_BYTES as u64 {
        return Err(format!(
            "the module starts with {initial_bytes} bytes of memory, and the limit is {MAX_INITIAL_MEMORY_BYTES}"
        ));
    }
    if (0..types.global_count()).filter(|&index| types.global_at(index).mutable).count() > MAX_MUTABLE_GLOBALS
    {
        return Err(format!("the module has more than {MAX_MUTABLE_GLOBALS} mutable globals"));
    }
    Ok(owned)
}
