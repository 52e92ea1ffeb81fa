//! Rewrites a checked module so that everything a crank changes can be found and undone.
//!
//! - Before each write to memory, the code sets a byte, a *card*, in a second memory. The original was validated
//!   with one memory and its own locals, so it can name neither the cards nor the barrier's scratch locals.
//! - A write that marks card `c` lies within `c * CARD_BYTES .. (c + 1) * CARD_BYTES + SPILL_BYTES`.
//! - Mutable globals are exported, for the host to set again.
//! - Instructions that change a table or drop a segment, and start functions, are refused. Rust emits none.

use wasm_encoder::reencode::{Error, Reencode};
use wasm_encoder::{
    BlockType, CodeSection, ExportKind, ExportSection, Function, InstructionSink, MemArg, MemorySection,
    MemoryType, Module, ValType,
};
use wasmparser::types::TypesRef;
use wasmparser::{Operator, Parser};

use crate::MAX_MEMORY_BYTES;
use crate::check::{ENTRY, PAGE_BYTES};

const CARD_SHIFT: u32 = 9;
pub const CARD_BYTES: usize = 1 << CARD_SHIFT;
/// A store's address and its constant offset are rounded down apart, which saves an addition in every store. With
/// the widest store, that is how far past its card it can reach.
pub const SPILL_BYTES: usize = CARD_BYTES + 16;
/// Memory given beyond what the module asks for, so that only a large crank has to grow it.
pub const HEADROOM_BYTES: usize = 1 << 20;

pub const MEMORY_EXPORT: &str = "memory";
pub const CARDS_EXPORT: &str = "cards";
const CARDS: u32 = 1;

pub fn instrument(module: &[u8], types: TypesRef<'_>) -> Result<Vec<u8>, String> {
    let mut output = Module::new();
    match (Barrier { types, next_function: 0 }).parse_core_module(&mut output, Parser::new(0), module) {
        Ok(()) => Ok(output.finish()),
        Err(Error::UserError(what)) => Err(format!("the module has {what}, which a vat may not")),
        Err(error) => Err(format!("the module cannot be rewritten: {error}")),
    }
}

struct Barrier<'a> {
    types: TypesRef<'a>,
    next_function: u32,
}

type Rewritten<T = ()> = Result<T, Error<&'static str>>;

impl Reencode for Barrier<'_> {
    type Error = &'static str;

    fn parse_import_section(
        &mut self,
        imports: &mut wasm_encoder::ImportSection,
        section: wasmparser::ImportSectionReader<'_>,
    ) -> Rewritten {
        wasm_encoder::reencode::utils::parse_import_section(self, imports, section)?;
        self.next_function = imports.len();
        Ok(())
    }

    fn parse_memory_section(
        &mut self,
        memories: &mut MemorySection,
        _: wasmparser::MemorySectionReader<'_>,
    ) -> Rewritten {
        let memory = |minimum, maximum| MemoryType {
            minimum,
            maximum,
            memory64: false,
            shared: false,
            page_size_log2: None,
        };
        let card_pages = (MAX_MEMORY_BYTES / CARD_BYTES + 1).div_ceil(PAGE_BYTES) as u64;
        memories.memory(memory(self.types.memory_at(0).initial + (HEADROOM_BYTES / PAGE_BYTES) as u64, None));
        memories.memory(memory(card_pages, Some(card_pages)));
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Rewritten {
        for export in section {
            let export = export?;
            if export.name == ENTRY {
                self.parse_export(exports, export)?;
            }
        }
        exports.export(MEMORY_EXPORT, ExportKind::Memory, 0).export(CARDS_EXPORT, ExportKind::Memory, CARDS);
        for index in (0..self.types.global_count()).filter(|&index| self.types.global_at(index).mutable) {
            exports.export(&format!("global {index}"), ExportKind::Global, index);
        }
        Ok(())
    }

    fn start_section(&mut self, _: u32) -> Rewritten<u32> {
        Err(Error::UserError("a start function"))
    }

    fn parse_custom_section(
        &mut self,
        module: &mut Module,
        section: wasmparser::CustomSectionReader<'_>,
    ) -> Rewritten {
        // Names help a profiler. Anything else may describe code that has now moved.
        if section.name() == "name" {
            module.section(&self.custom_section(section)?);
        }
        Ok(())
    }

    fn parse_function_body(
        &mut self,
        code: &mut CodeSection,
        body: wasmparser::FunctionBody<'_>,
    ) -> Rewritten {
        let signature = self.types[self.types.core_function_at(self.next_function)].unwrap_func();
        self.next_function += 1;
        let mut scratch = Scratch(signature.params().len() as u32);
        let mut locals = Vec::new();
        for group in body.get_locals_reader()? {
            let (count, kind) = group?;
            scratch.0 += count;
            locals.push((count, self.val_type(kind)?));
        }
        locals.extend(Scratch::LOCALS.map(|kind| (1, kind)));

        let mut function = Function::new(locals);
        let mut constant = None;
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            match effect(&operator) {
                Effect::None => {}
                Effect::Store(kind, offset) => {
                    scratch.before_store(&mut function.instructions(), kind, offset)
                }
                Effect::Bulk => scratch.before_bulk(&mut function.instructions(), constant),
                Effect::Forbidden(what) => return Err(Error::UserError(what)),
            }
            constant = if let Operator::I32Const { value } = operator { Some(value as u32) } else { None };
            function.instruction(&self.instruction(operator)?);
        }
        code.function(&function);
        Ok(())
    }
}

enum Effect {
    None,
    /// Takes an address and a value of this type, and writes at this offset.
    Store(ValType, u64),
    /// Takes an address, something else and a length.
    Bulk,
    Forbidden(&'static str),
}

fn effect(operator: &Operator<'_>) -> Effect {
    use Operator::*;
    match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
            Effect::Store(ValType::I32, memarg.offset)
        }
        I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
            Effect::Store(ValType::I64, memarg.offset)
        }
        F32Store { memarg } => Effect::Store(ValType::F32, memarg.offset),
        F64Store { memarg } => Effect::Store(ValType::F64, memarg.offset),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => Effect::Store(ValType::V128, memarg.offset),
        MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => Effect::Bulk,
        TableSet { .. } | TableGrow { .. } | TableFill { .. } | TableCopy { .. } | TableInit { .. } => {
            Effect::Forbidden("an instruction that changes a table")
        }
        DataDrop { .. } | ElemDrop { .. } => Effect::Forbidden("an instruction that drops a segment"),
        _ => Effect::None,
    }
}

/// The index of the first of the locals that the barrier adds to a function.
struct Scratch(u32);

impl Scratch {
    /// An address, a length, and then a value of each type.
    const LOCALS: [ValType; 7] =
        [ValType::I32, ValType::I32, ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::V128];

    fn value(&self, kind: ValType) -> u32 {
        self.0 + Self::LOCALS.iter().rposition(|local| *local == kind).expect("each type is listed") as u32
    }

    /// Marks the card of the address on the stack, and leaves the address there.
    fn mark(&self, code: &mut InstructionSink<'_>, offset: u64) {
        let card = MemArg { offset: offset >> CARD_SHIFT, align: 0, memory_index: CARDS };
        code.local_tee(self.0).i32_const(CARD_SHIFT as i32).i32_shr_u().i32_const(1).i32_store8(card);
        code.local_get(self.0);
    }

    fn before_store(&self, code: &mut InstructionSink<'_>, kind: ValType, offset: u64) {
        code.local_set(self.value(kind));
        self.mark(code, offset);
        code.local_get(self.value(kind));
    }

    /// A write of up to a card's length is covered by one mark and its spill. A longer one marks enough
    /// cards for its length, from the same one on. Marks past the cards trap, as the write would.
    fn before_bulk(&self, code: &mut InstructionSink<'_>, constant_length: Option<u32>) {
        let (address, length, source) = (self.0, self.0 + 1, self.value(ValType::I32));
        let shift = CARD_SHIFT as i32;
        code.local_set(length).local_set(source);
        self.mark(code, 0);
        if constant_length.is_none_or(|length| length as usize > CARD_BYTES) {
            code.local_get(length).i32_const(CARD_BYTES as i32).i32_gt_u().if_(BlockType::Empty);
            code.local_get(address).i32_const(shift).i32_shr_u().i32_const(1);
            code.local_get(length)
                .i32_const(shift)
                .i32_shr_u()
                .i32_const(1)
                .i32_add()
                .memory_fill(CARDS)
                .end();
        }
        code.local_get(source).local_get(length);
    }
}
