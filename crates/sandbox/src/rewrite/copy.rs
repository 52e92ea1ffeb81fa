//! A function that stands in for `memory.copy`, which is a call out of the module unless its length is a constant.
//! Nearly all of a vat's copies are of a few bytes.

use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, ValType};

const TO: u32 = 0;
const FROM: u32 = 1;
const LENGTH: u32 = 2;
/// Where the pieces at the far end start.
const TO_END: u32 = 3;
const FROM_END: u32 = 4;

/// It is rewritten like the module's own functions.
pub fn function() -> Function {
    let mut function = Function::new([(2, ValType::I32)]);
    let mut code = function.instructions();
    let longer_than = |code: &mut InstructionSink<'_>, bytes| {
        code.local_get(LENGTH).i32_const(bytes).i32_gt_u().if_(BlockType::Empty);
    };
    for bytes in [15, 32, 64, 128, 192] {
        longer_than(&mut code, bytes);
    }
    code.local_get(TO).local_get(FROM).local_get(LENGTH).memory_copy(0, 0).return_().end();
    for count in [6, 4, 2, 1] {
        copy_ends(&mut code, 16, count).end();
    }
    for width in [8, 4, 2, 1] {
        longer_than(&mut code, width - 1);
        copy_ends(&mut code, width, 1).end();
    }
    code.end();
    function
}

/// Copies `count` pieces from each end, and returns. All are read before any is written, as the two may overlap.
fn copy_ends<'a, 'b>(
    code: &'a mut InstructionSink<'b>,
    width: i32,
    count: i32,
) -> &'a mut InstructionSink<'b> {
    let pieces = || [false, true].into_iter().flat_map(|at_end| (0..count).map(move |piece| (at_end, piece)));
    let at = |piece: i32| MemArg { offset: (piece * width) as u64, align: 0, memory_index: 0 };
    for (start, end) in [(TO, TO_END), (FROM, FROM_END)] {
        code.local_get(start).local_get(LENGTH).i32_add().i32_const(count * width).i32_sub().local_set(end);
    }
    for (at_end, piece) in pieces() {
        code.local_get(if at_end { TO_END } else { TO }).local_get(if at_end { FROM_END } else { FROM });
        match width {
            1 => code.i32_load8_u(at(piece)),
            2 => code.i32_load16_u(at(piece)),
            4 => code.i32_load(at(piece)),
            8 => code.i64_load(at(piece)),
            _ => code.v128_load(at(piece)),
        };
    }
    for (_, piece) in pieces().rev() {
        match width {
            1 => code.i32_store8(at(piece)),
            2 => code.i32_store16(at(piece)),
            4 => code.i32_store(at(piece)),
            8 => code.i64_store(at(piece)),
            _ => code.v128_store(at(piece)),
        };
    }
    code.return_()
}
