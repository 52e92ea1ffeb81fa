//! Builds a vat from TypeScript, with no other tool unless it imports npm packages.
//!
//! The module is the engine, unchanged, and a section that holds the program: the JavaScript that is left when the types
//! are erased, and those of the types that the engine checks values against. The sandbox runs its top level.
//! `scripts/build-engine` rebuilds the engine.

mod classes;
mod closures;
mod constants;
mod erase;
mod link;
mod locals;
mod names;
mod npm;
mod operators;
mod program;
mod sources;
mod types;

use std::path::Path;

use anyhow::{Result, ensure};
use oxc_allocator::Allocator;
use vatkeep_sandbox::{MAX_MODULE_BYTES, with_program};

use crate::program::Modules;
use crate::sources::Sources;
use crate::types::Types;

const ENGINE: &[u8] = include_bytes!("../engine.wasm");
/// The parser recurses, and only the pages that it reaches are ever backed.
const STACK_BYTES: usize = 256 << 20;

/// Whether [`build`] is for a file of this name.
pub fn is_source(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("ts") || it.eq_ignore_ascii_case("mts"))
}

/// The module of the vat whose root's class is the default export of `entry`. The same sources give the same bytes, wherever they are.
pub fn build(entry: &Path) -> Result<Vec<u8>> {
    let module = std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || program(entry))?;
        anyhow::Ok(with_program(ENGINE, &thread.join().expect("the builder does not panic")?))
    })?;
    ensure!(
        module.len() <= MAX_MODULE_BYTES,
        "with its engine, {} is over a module's 8 MiB",
        entry.display()
    );
    Ok(module)
}

fn program(entry: &Path) -> Result<Vec<u8>> {
    let allocator = Allocator::default();
    let sources = Sources::read(&allocator, entry)?;
    let classes = classes::find(&sources)?;
    let mut types = Types::new(&sources, &classes);
    let linked = link::modules(&mut types)?;
    let (program, routine) = classes::describe(types)?;
    let modules: Modules<'_> = linked.iter().map(|(name, code)| (&**name, &**code)).collect();
    // The engine reads no further than the modules.
    Ok(postcard::to_stdvec(&(program, modules, routine))?)
}
