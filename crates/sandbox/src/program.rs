//! Modules that are an interpreter and a program for it.
//!
//! The program is a custom section at the module's end. All that comes before it is compiled once, however many programs
//! it runs. The program is delivered as the arguments of a [`Delivery::Start`], with no host, and the memory that this
//! leaves is what every crank starts from. Globals, and the stack below the interpreter's data, start as the module states them.

use vatkeep_abi::{Delivery, End, Value};
use wasm_encoder::{CustomSection, Section};
use wasmparser::BinaryReader;

use crate::MAX_INITIAL_MEMORY_BYTES;
use crate::compiler::Compiled;
use crate::instance::{Instance, Spare};
use crate::memory::Image;

const SECTION: &str = "vatkeep.program";
/// About a second. A stored module is loaded at every boot, so neither limit may ever be lowered.
const FUEL: u64 = 4_000_000_000;
const MAX_LOADED_BYTES: usize = 2 * MAX_INITIAL_MEMORY_BYTES;

/// A long list of small numbers takes the most.
const FUEL_PER_MADE_BYTE: u64 = 256;

/// What a vat's start or upgrade may burn besides its own fuel, since the interpreter then reads all that the top level made.
pub(crate) fn fuel_to_read(image: &Image) -> u64 {
    FUEL.min(FUEL_PER_MADE_BYTE * image.changes().map_or(0, |made| made.len() as u64))
}

pub fn with_program(interpreter: &[u8], program: &[u8]) -> Vec<u8> {
    let mut module = interpreter.to_vec();
    CustomSection { name: SECTION.into(), data: program.into() }.append_to(&mut module);
    module
}

/// The interpreter and the program, if the module has one.
pub(crate) fn split(module: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut sections = BinaryReader::new(module, 0);
    sections.read_bytes(8).ok()?;
    loop {
        let start = sections.current_position();
        let (id, mut section) = (sections.read_u8().ok()?, sections.read_reader().ok()?);
        if id == 0 && section.read_string().ok()? == SECTION {
            return sections.eof().then(|| (&module[..start], &module[section.original_position()..]));
        }
    }
}

pub(crate) fn load(interpreter: &Compiled, program: &[u8]) -> Result<Image, String> {
    let mut instance =
        Instance::new(interpreter).map_err(|error| format!("the module cannot start: {error:#}"))?;
    let delivery = Delivery::Start { args: Value { body: program, refs: &[] } };
    let (end, _) = instance.crank(FUEL, &delivery, &mut crate::aside::no_host(), &mut Spare::default());
    match end {
        End::Return(_) if instance.memory().len() <= MAX_LOADED_BYTES => {
            Ok(Image::over(&interpreter.image, instance.memory()))
        }
        End::Return(_) | End::OutOfMemory => {
            Err(format!("its top level needs over {} MiB of memory", MAX_LOADED_BYTES >> 20))
        }
        End::OutOfFuel => Err("its top level ran out of fuel".into()),
        End::Trap(why) | End::HostFailed(why) => Err(format!("its top level failed: {why}")),
        _ => Err("its top level did not return".into()),
    }
}
