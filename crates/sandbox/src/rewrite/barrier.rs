//! Before a write to memory, the code sets a byte, a *card*, in a second memory.
//!
//! A write whose card is `c` lies within `c * CARD_BYTES .. (c + 1) * CARD_BYTES + SPILL_BYTES`. Most writes are near
//! an earlier one through the same local, such as a function's frame or a struct. A mark is left out if the same card
//! has been marked on every path to the write, and the local has not been set since. A [seal](crate::seals) clears the heap's
//! cards, so only the marks of statics and of the function's frame are trusted after a call.

use wasm_encoder::{BlockType, InstructionSink, MemArg, ValType};
use wasmparser::{ContType, FrameKind, FuncType, ModuleArity, Operator, RefType, SubType};

use super::{CALLS, CARDS, Effect, Outline, Scratch, Step, depths, is_call};

const CARD_SHIFT: u32 = 9;
pub const CARD_BYTES: usize = 1 << CARD_SHIFT;
/// A store's address and its constant offset are rounded down apart, which saves an addition in every store. With
/// the widest store, that is how far past its card it can reach.
pub const SPILL_BYTES: usize = CARD_BYTES + 16;

/// These keep the time to rewrite a function in proportion to its length.
const MAX_KNOWN_MARKS: usize = 16;
const MAX_KNOWN_OPERANDS: usize = 32;

/// The present value of a local, or 0 for `None`, plus a constant. The sum wraps.
#[derive(Clone, Copy, PartialEq)]
struct Sum(Option<u32>, u32);

/// The card that lies this many past the card of a local's value, or past the first for `None`.
#[derive(Clone, Copy, PartialEq)]
struct Mark(Option<u32>, u64);

/// What has been marked on every path to a point. `None` if no path leads there.
type Marks = Option<Vec<Mark>>;

fn merge(into: &mut Marks, other: &Marks) {
    match (&mut *into, other) {
        (Some(marks), Some(others)) => marks.retain(|mark| others.contains(mark)),
        (None, _) => into.clone_from(other),
        (_, None) => {}
    }
}

#[derive(Default)]
struct Frame {
    is_loop: bool,
    /// From the branches to it.
    at_end: Marks,
    /// For an `if`, until its `else`.
    if_false: Marks,
}

pub struct Barrier<'a> {
    outline: &'a Outline,
    scratch: Scratch,
    marks: Marks,
    /// The local whose value was given to a global, which in Rust's code is the stack pointer.
    stack: Option<u32>,
    frames: Vec<Frame>,
    /// The top of the operand stack. Nothing is known of what lies below.
    operands: Vec<Option<Sum>>,
}

impl<'a> Barrier<'a> {
    pub(super) fn new(outline: &'a Outline, scratch: Scratch) -> Self {
        Self {
            outline,
            scratch,
            marks: Some(Vec::new()),
            stack: None,
            frames: vec![Frame::default()],
            operands: Vec::new(),
        }
    }

    /// Writes what goes before the instruction.
    pub(super) fn before(&mut self, step: &Step<'_>, code: &mut InstructionSink<'_>) {
        match step.effect {
            Effect::None => {}
            Effect::Store(kind, offset) => self.before_store(code, kind, offset),
            Effect::Bulk(length) => self.before_bulk(code, length),
        }
        self.follow_control(step);
        self.follow_operands(step.operator);
    }

    fn before_store(&mut self, code: &mut InstructionSink<'_>, kind: ValType, offset: u64) {
        let address = self.operand(1);
        // A mark past the cards traps, so a local that has been marked is too small for the sum to wrap, unless the
        // constant is so large that its own mark would have trapped.
        let mark =
            address.map(|Sum(local, constant)| Mark(local, (u64::from(constant) + offset) >> CARD_SHIFT));
        let Some(marks) = &mut self.marks else { return };
        if mark.is_some_and(|mark| marks.contains(&mark)) {
            return;
        }
        match address.zip(mark) {
            Some((Sum(None, _) | Sum(_, 0), mark)) => {
                match mark.0 {
                    Some(local) => code.local_get(local).i32_const(CARD_SHIFT as i32).i32_shr_u(),
                    None => code.i32_const(0),
                };
                set_card(code, mark.1);
                if marks.len() == MAX_KNOWN_MARKS {
                    marks.pop();
                }
                marks.push(mark);
            }
            _ => {
                code.local_set(self.scratch.value(kind));
                self.mark_top(code, offset);
                code.local_get(self.scratch.value(kind));
            }
        }
    }

    /// A write of up to a card's length is covered by one mark and its spill. A longer one marks enough
    /// cards for its length, from the same one on. Marks past the cards trap, as the write would.
    fn before_bulk(&self, code: &mut InstructionSink<'_>, constant_length: Option<u32>) {
        let (length, source) = (self.scratch.length(), self.scratch.value(ValType::I32));
        let shift = CARD_SHIFT as i32;
        code.local_set(length).local_set(source);
        self.mark_top(code, 0);
        if constant_length.is_none_or(|length| length as usize > CARD_BYTES) {
            code.local_get(length).i32_const(CARD_BYTES as i32).i32_gt_u().if_(BlockType::Empty);
            code.local_get(self.scratch.address()).i32_const(shift).i32_shr_u().i32_const(1);
            code.local_get(length).i32_const(shift).i32_shr_u().i32_const(1).i32_add();
            code.memory_fill(CARDS).end();
        }
        code.local_get(source).local_get(length);
    }

    /// Marks the card of the address on the stack, and leaves the address there.
    fn mark_top(&self, code: &mut InstructionSink<'_>, offset: u64) {
        code.local_tee(self.scratch.address()).i32_const(CARD_SHIFT as i32).i32_shr_u();
        set_card(code, offset >> CARD_SHIFT);
        code.local_get(self.scratch.address());
    }

    fn follow_control(&mut self, step: &Step<'_>) {
        use Operator::*;
        match step.operator {
            Block { .. } => self.frames.push(Frame::default()),
            If { .. } => self.frames.push(Frame { if_false: self.marks.clone(), ..Frame::default() }),
            Loop { .. } => {
                let outline = self.outline;
                self.forget_marks(|local| outline.sets(step.place, local));
                if outline.sets(step.place, CALLS) {
                    self.forget_heap();
                }
                self.frames.push(Frame { is_loop: true, ..Frame::default() });
            }
            Else => {
                self.branch(0);
                self.marks = self.frames.last_mut().and_then(|frame| frame.if_false.take());
            }
            End => {
                let frame = self.frames.pop().expect("the module is valid");
                merge(&mut self.marks, &frame.at_end);
                merge(&mut self.marks, &frame.if_false);
            }
            Br { relative_depth } | BrIf { relative_depth } => self.branch(*relative_depth),
            BrTable { targets } => depths(targets).for_each(|depth| self.branch(depth)),
            GlobalSet { .. } if let Some(Sum(local, 0)) = self.operand(0) => self.stack = local,
            operator if is_call(operator) => self.forget_heap(),
            _ => {}
        }
        if matches!(step.operator, Br { .. } | BrTable { .. } | Return | Unreachable) {
            self.marks = None;
        }
    }

    /// What was known at the start of a loop stays true, since all that the loop could undo was forgotten there.
    fn branch(&mut self, depth: u32) {
        let frame = self.frames.iter_mut().nth_back(depth as usize).expect("the module is valid");
        if !frame.is_loop {
            merge(&mut frame.at_end, &self.marks);
        }
    }

    fn forget_heap(&mut self) {
        let stack = self.stack;
        self.forget_marks(|local| Some(local) != stack);
    }

    fn forget_marks(&mut self, is_set: impl Fn(u32) -> bool) {
        if let Some(marks) = &mut self.marks {
            marks.retain(|mark| !mark.0.is_some_and(&is_set));
        }
    }

    /// The operand that has this many above it.
    fn operand(&self, depth: usize) -> Option<Sum> {
        self.operands.iter().nth_back(depth).copied().flatten()
    }

    fn follow_operands(&mut self, operator: &Operator<'_>) {
        use Operator::*;
        if let LocalSet { local_index } | LocalTee { local_index } = *operator {
            self.forget_marks(|local| local == local_index);
            self.stack.take_if(|stack| *stack == local_index);
            for operand in &mut self.operands {
                operand.take_if(|sum| sum.0 == Some(local_index));
            }
        }
        let result = match (operator, self.operand(1), self.operand(0)) {
            (LocalGet { local_index } | LocalTee { local_index }, ..) => Some(Sum(Some(*local_index), 0)),
            (I32Const { value }, ..) => Some(Sum(None, *value as u32)),
            (I32Add, Some(Sum(local, a)), Some(Sum(None, b))) => Some(Sum(local, a.wrapping_add(b))),
            _ => None,
        };
        let is_control = matches!(operator, Block { .. } | Loop { .. } | If { .. } | Else | End);
        match operator.operator_arity(&NoModule) {
            Some((taken, given @ (0 | 1))) if !is_control && self.operands.len() < MAX_KNOWN_OPERANDS => {
                self.operands.truncate(self.operands.len().saturating_sub(taken as usize));
                self.operands.extend((given == 1).then_some(result));
            }
            _ => self.operands.clear(),
        }
    }
}

/// Sets the card that lies `offset` past the one on the stack.
fn set_card(code: &mut InstructionSink<'_>, offset: u64) {
    code.i32_const(1).i32_store8(MemArg { offset, align: 0, memory_index: CARDS });
}

/// With this, only an instruction that always takes and gives the same number of operands has an arity.
struct NoModule;

#[rustfmt::skip]
impl ModuleArity for NoModule {
    fn sub_type_at(&self, _: u32) -> Option<&SubType> { None }
    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> { None }
    fn type_index_of_function(&self, _: u32) -> Option<u32> { None }
    fn func_type_of_cont_type(&self, _: &ContType) -> Option<&FuncType> { None }
    fn sub_type_of_ref_type(&self, _: &RefType) -> Option<&SubType> { None }
    fn control_stack_height(&self) -> u32 { 0 }
    fn label_block(&self, _: u32) -> Option<(wasmparser::BlockType, FrameKind)> { None }
}

#[cfg(test)]
mod tests {
    use wasmparser::{Parser, Payload};

    use super::*;

    #[test]
    fn stores_near_one_local_share_a_mark_through_branches_and_loops() {
        let module = wat::parse_str(
            r#"(module (memory 1) (func (export "vatkeep_crank_v1") (param i32)
                (i32.store (local.get 0) (i32.const 1))
                (if (local.get 0) (then (i32.store offset=8 (local.get 0) (i32.const 1))))
                (loop (i32.store (i32.add (local.get 0) (i32.const 100)) (i32.const 1)) (br 0))))"#,
        )
        .unwrap();
        let rewritten =
            crate::rewrite::instrument(&module, crate::check::check(&module).unwrap().as_ref()).unwrap();
        let body = Parser::new(0).parse_all(&rewritten).find_map(|payload| match payload {
            Ok(Payload::CodeSectionEntry(body)) => Some(body),
            _ => None,
        });
        let operators = body.unwrap().get_operators_reader().unwrap().into_iter();
        assert_eq!(
            operators.filter(|operator| matches!(operator, Ok(Operator::I32Store8 { .. }))).count(),
            1
        );
    }
}
