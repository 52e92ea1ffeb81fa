//! Ending a crank for a bug. Nothing unwinds, so no `catch` or `finally` can go on from one.

use crate::js::Js;

#[link(wasm_import_module = "vatkeep")]
unsafe extern "C" {
    safe fn end_failed(failure: u32, message: &[usize; 2], data: &[usize; 2]);
}

#[cold]
pub fn abort(message: &str) -> ! {
    let message = [message.as_ptr() as usize, message.trim_end().len()];
    end_failed(vatkeep_guest::layout::failure::TRAP, &message, &[message[0], 0]);
    std::arch::wasm32::unreachable()
}

/// For something that was thrown.
#[cold]
pub fn abort_with(error: Js) -> ! {
    abort(&describe(error))
}

pub fn describe(error: Js) -> String {
    let stack = error.is_object().then(|| error.get("stack")).filter(|stack| *stack != Js::UNDEFINED);
    format!("{}\n{}", error.text(), stack.map_or("", Js::text))
}

/// Adds the lines that the program is at.
#[cold]
pub fn trap(message: &str) -> ! {
    abort(&format!("{message}\n{}", Js::global().get("Error").call(&[]).get("stack").text()))
}
