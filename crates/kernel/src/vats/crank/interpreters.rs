//! Modules that are an interpreter and a program for it, as TypeScript's are. The store has each interpreter once.
//!
//! It has a row among the modules, though nothing runs it alone. A program's row gives that row's number, and the rest of its bytes.

use crate::{module_text, state::CodeNo};

/// The length and name of the section that holds the program.
const SECTION: &[u8] = b"\x0fvatkeep.program";
/// No module begins so.
const PROGRAM_ROW: &[u8] = b"\0pro";
/// The section's length comes before its name, and differs between programs, so the cut is made a little earlier.
const CUT_BYTES: usize = 4096;

/// What the module shares with others of its interpreter, and the rest.
pub(super) fn split(module: &[u8]) -> Option<(&[u8], &[u8])> {
    let before_section = module_text::find(module, SECTION)?.checked_sub(CUT_BYTES / 2)?;
    Some(module.split_at(before_section / CUT_BYTES * CUT_BYTES))
}

/// Exactly the interpreter, and the section of the program, which ends the module.
pub(super) fn parts(module: &[u8]) -> Option<(&[u8], &[u8])> {
    let name = module_text::find(module, SECTION)?;
    // The section's ID takes a byte, and its length one for every seven bits.
    let header_bytes = 2 + (module.len() - name).ilog2() as usize / 7;
    Some(module.split_at(name.checked_sub(header_bytes)?))
}

pub(super) fn program_row(interpreter: CodeNo, rest: &[u8]) -> Vec<u8> {
    [PROGRAM_ROW, &interpreter.0.to_le_bytes(), rest].concat()
}

pub(crate) fn read_program_row(row: &[u8]) -> Option<(CodeNo, &[u8])> {
    let (interpreter, rest) = row.strip_prefix(PROGRAM_ROW)?.split_first_chunk()?;
    Some((CodeNo(u32::from_le_bytes(*interpreter)), rest))
}
