//! Rewrites a checked module so that a crank's work is counted, and everything that it changes can be undone.
//!
//! - [`barrier`] marks what is written in a second memory, and [`meter`] counts fuel in a new global. The original
//!   was validated with one memory and its own globals and locals, so it can name nothing that is added here.
//! - A new entry point sets the mutable globals to their first values, and then calls the module's own.
//! - Instructions that change a table or drop a segment, and start functions, are refused. Rust emits none.

mod barrier;
mod copy;
mod meter;

pub use barrier::{CARD_BYTES, SPILL_BYTES};
use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{
    CodeSection, ConstExpr, ExportKind, ExportSection, Function, FunctionSection, GlobalSection, GlobalType,
    MemorySection, MemoryType, Module, SectionId, TypeSection, ValType,
};
use wasmparser::types::TypesRef;
use wasmparser::{BinaryReader, FunctionBody, Operator, Parser};

use self::{barrier::Barrier, meter::Meter};
use crate::MAX_MEMORY_BYTES;
use crate::check::{ENTRY, PAGE_BYTES};

/// A hash of the source that decides whether a module is a vat and what it becomes, so no one can forget to change it.
pub const VERSION: u64 = {
    let files: [&[u8]; _] = [
        include_bytes!("../check.rs"),
        include_bytes!("mod.rs"),
        include_bytes!("barrier.rs"),
        include_bytes!("copy.rs"),
        include_bytes!("meter.rs"),
    ];
    let (mut hash, mut file) = (MAX_MEMORY_BYTES as u64, 0);
    while file < files.len() {
        let mut source = files[file];
        while let [byte, rest @ ..] = source {
            (hash, source) = ((hash ^ *byte as u64).wrapping_mul(0x100_0000_01b3), rest);
        }
        file += 1;
    }
    hash
};

/// Memory given beyond what the module asks for, so that only a large crank has to grow it.
const HEADROOM_BYTES: usize = 1 << 20;

/// Takes the delivery's length and the fuel, and returns the fuel that is left.
pub const CRANK_EXPORT: &str = "crank";
pub const MEMORY_EXPORT: &str = "memory";
pub const CARDS_EXPORT: &str = "cards";
/// It is negative after a trap for want of fuel.
pub const FUEL_EXPORT: &str = "fuel";
const CARDS: u32 = 1;

pub fn instrument(module: &[u8], types: TypesRef<'_>) -> Result<Vec<u8>, String> {
    let mut output = Module::new();
    let signatures = (0..types.core_type_count_in_module())
        .map(|index| types[types.core_type_at_in_module(index)].unwrap_func());
    let widest_type =
        signatures.map(|it| it.params().len().max(it.results().len()) as u32).max().unwrap_or(0);
    let mut rewriter = Rewriter { types, widest_type, next_function: 0, crank: Function::new([]) };
    match rewriter.parse_core_module(&mut output, Parser::new(0), module) {
        Ok(()) => Ok(output.finish()),
        Err(Error::UserError(what)) => Err(format!("the module has {what}, which a vat may not")),
        Err(error) => Err(format!("the module cannot be rewritten: {error}")),
    }
}

struct Rewriter<'a> {
    types: TypesRef<'a>,
    /// The most parameters or results that a function or block has.
    widest_type: u32,
    next_function: u32,
    /// The new entry point, as far as it is known.
    crank: Function,
}

type Rewritten<T = ()> = Result<T, Error<&'static str>>;

fn add_fuel(globals: &mut GlobalSection) {
    globals.global(
        GlobalType { val_type: ValType::I64, mutable: true, shared: false },
        &ConstExpr::i64_const(0),
    );
}

impl Reencode for Rewriter<'_> {
    type Error = &'static str;

    fn parse_type_section(
        &mut self,
        types: &mut TypeSection,
        section: wasmparser::TypeSectionReader<'_>,
    ) -> Rewritten {
        utils::parse_type_section(self, types, section)?;
        types.ty().function([ValType::I32, ValType::I64], [ValType::I64]);
        types.ty().function([ValType::I32; 3], []);
        Ok(())
    }

    fn parse_function_section(
        &mut self,
        functions: &mut FunctionSection,
        section: wasmparser::FunctionSectionReader<'_>,
    ) -> Rewritten {
        self.next_function = self.types.function_count() - section.count();
        utils::parse_function_section(self, functions, section)?;
        let first_added = self.types.core_type_count_in_module();
        functions.function(first_added).function(first_added + 1);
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

    fn parse_global_section(
        &mut self,
        globals: &mut GlobalSection,
        section: wasmparser::GlobalSectionReader<'_>,
    ) -> Rewritten {
        for (index, global) in (0..).zip(section) {
            let global = global?;
            if global.ty.mutable {
                let mut first_value = global.init_expr.get_operators_reader();
                while !first_value.is_end_then_eof() {
                    let instruction = self.parse_instruction(&mut first_value)?;
                    self.crank.instruction(&instruction);
                }
                self.crank.instructions().global_set(index);
            }
            self.parse_global(globals, global)?;
        }
        add_fuel(globals);
        Ok(())
    }

    fn intersperse_section_hook(
        &mut self,
        module: &mut Module,
        after: Option<SectionId>,
        before: Option<SectionId>,
    ) -> Rewritten {
        if before == Some(SectionId::Export) && after != Some(SectionId::Global) {
            let mut globals = GlobalSection::new();
            add_fuel(&mut globals);
            module.section(&globals);
        }
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Rewritten {
        let fuel = self.types.global_count();
        for export in section {
            let export = export?;
            if export.name == ENTRY {
                let mut crank = self.crank.instructions();
                crank.local_get(1).global_set(fuel).local_get(0).call(export.index).global_get(fuel).end();
                self.parse_export(exports, export)?;
            }
        }
        exports.export(CRANK_EXPORT, ExportKind::Func, self.types.function_count());
        exports.export(MEMORY_EXPORT, ExportKind::Memory, 0).export(CARDS_EXPORT, ExportKind::Memory, CARDS);
        exports.export(FUEL_EXPORT, ExportKind::Global, fuel);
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

    fn parse_code_section(
        &mut self,
        code: &mut CodeSection,
        section: wasmparser::CodeSectionReader<'_>,
    ) -> Rewritten {
        utils::parse_code_section(self, code, section)?;
        code.function(&self.crank);
        let copy = copy::function().into_raw_body();
        code.function(&self.rewrite(&FunctionBody::new(BinaryReader::new(&copy, 0)), 3, 0, None)?);
        Ok(())
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody<'_>) -> Rewritten {
        let signature = self.types[self.types.core_function_at(self.next_function)].unwrap_func();
        self.next_function += 1;
        let copy = self.types.function_count() + 1;
        code.function(&self.rewrite(
            &body,
            signature.params().len() as u32,
            signature.results().len() as u32,
            Some(copy),
        )?);
        Ok(())
    }
}

impl Rewriter<'_> {
    /// `copy` is the function to call for a copy of unknown length.
    fn rewrite(
        &mut self,
        body: &FunctionBody<'_>,
        parameters: u32,
        results: u32,
        copy: Option<u32>,
    ) -> Rewritten<Function> {
        let mut scratch = Scratch(parameters);
        let mut locals = Vec::new();
        for group in body.get_locals_reader()? {
            let (count, kind) = group?;
            scratch.0 += count;
            locals.push((count, self.val_type(kind)?));
        }
        locals.extend(Scratch::LOCALS.map(|kind| (1, kind)));

        let outline = Outline::of(body)?;
        let mut barrier = Barrier::new(&outline, scratch);
        let mut meter =
            Meter::new(&outline, scratch, self.types.global_count(), scratch.0 + results, self.widest_type);
        let mut function = Function::new(locals);
        let mut constant = None;
        for (place, operator) in body.get_operators_reader()?.into_iter().enumerate() {
            let operator = match (operator?, constant, copy) {
                (Operator::MemoryCopy { .. }, None, Some(function_index)) => {
                    Operator::Call { function_index }
                }
                (operator, ..) => operator,
            };
            let step = Step { place, operator: &operator, effect: effect(&operator, constant)? };
            let replaced = meter.before(&step, &mut function.instructions());
            barrier.before(&step, &mut function.instructions());
            constant = if let Operator::I32Const { value } = operator { Some(value as u32) } else { None };
            if !replaced {
                function.instruction(&self.instruction(operator)?);
            }
        }
        Ok(function)
    }
}

/// One of a function's instructions.
struct Step<'a> {
    /// How many come before it.
    place: usize,
    operator: &'a Operator<'a>,
    effect: Effect,
}

#[derive(Clone, Copy)]
enum Effect {
    None,
    /// Takes an address and a value of this type, and writes at this offset.
    Store(ValType, u64),
    /// Takes an address, something else and a length, which may be known.
    Bulk(Option<u32>),
}

/// `constant` is what the instruction before pushed, if it was a constant.
fn effect(operator: &Operator<'_>, constant: Option<u32>) -> Rewritten<Effect> {
    use Operator::*;
    Ok(match operator {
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
        MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => Effect::Bulk(constant),
        TableSet { .. } | TableGrow { .. } | TableFill { .. } | TableCopy { .. } | TableInit { .. } => {
            return Err(Error::UserError("an instruction that changes a table"));
        }
        DataDrop { .. } | ElemDrop { .. } => {
            return Err(Error::UserError("an instruction that drops a segment"));
        }
        _ => Effect::None,
    })
}

/// What must be known of a function before its instructions are rewritten in order.
#[derive(Default)]
struct Outline {
    /// By the place of the instruction that opens it. The function's own is left out.
    blocks: foldhash::HashMap<usize, Block>,
    /// Each local that is set, with the place, in order.
    sets: Vec<(u32, usize)>,
}

#[derive(Clone, Copy, Default)]
struct Block {
    end: usize,
    /// A `br_table` may go to it.
    in_table: bool,
}

impl Outline {
    fn of(body: &FunctionBody<'_>) -> Rewritten<Self> {
        let (mut outline, mut open) = (Self::default(), Vec::new());
        for (place, operator) in body.get_operators_reader()?.into_iter().enumerate() {
            match operator? {
                Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => {
                    open.push((place, Block::default()));
                }
                Operator::End => {
                    outline
                        .blocks
                        .extend(open.pop().map(|(start, block)| (start, Block { end: place, ..block })));
                }
                Operator::BrTable { targets } => {
                    for depth in depths(&targets) {
                        if let Some((_, block)) = open.iter_mut().nth_back(depth as usize) {
                            block.in_table = true;
                        }
                    }
                }
                Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                    outline.sets.push((local_index, place));
                }
                operator if is_call(&operator) => outline.sets.push((CALLS, place)),
                _ => {}
            }
        }
        outline.sets.sort_unstable();
        Ok(outline)
    }

    /// Whether the block that opens at `start` sets `local`.
    fn sets(&self, start: usize, local: u32) -> bool {
        let next = self.sets.get(self.sets.partition_point(|&set| set < (local, start)));
        next.is_some_and(|&set| set < (local, self.blocks[&start].end))
    }
}

/// In an outline, each call sets this local, which no function has.
const CALLS: u32 = u32::MAX;

fn is_call(operator: &Operator<'_>) -> bool {
    matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. })
}

fn depths<'a>(table: &'a wasmparser::BrTable<'_>) -> impl Iterator<Item = u32> + 'a {
    table.targets().map(|depth| depth.expect("the module is valid")).chain([table.default()])
}

/// The index of the first of the locals that are added to a function.
#[derive(Clone, Copy)]
struct Scratch(u32);

impl Scratch {
    /// An address, a length, and then a value of each type.
    const LOCALS: [ValType; 7] =
        [ValType::I32, ValType::I32, ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::V128];

    fn address(self) -> u32 {
        self.0
    }

    fn length(self) -> u32 {
        self.0 + 1
    }

    fn value(self, kind: ValType) -> u32 {
        self.0 + Self::LOCALS.iter().rposition(|local| *local == kind).expect("each type is listed") as u32
    }
}
