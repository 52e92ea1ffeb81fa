//! Counts fuel: one for each instruction that does something, one for each byte of a bulk write, and one for each
//! value of a large frame, which a call must set or pass, or of a wide block, which a branch may have to move.
//!
//! Most instructions cost nothing to count. At each point in a function, the work done since the last payment is the
//! same by every path, so it is known here and the code need not add it up. That is the *debt*. The first branch to
//! a label sets the debt there, and any other that comes with a different one pays or is refunded the difference.
//! The count is exact when the crank returns. A trip round a loop and a return from a function must each pay, and
//! check that there is fuel left. Other payments go unchecked up to a bound, since a check takes twice their code.

use wasm_encoder::{BlockType, InstructionSink};
use wasmparser::Operator;

use super::{Effect, Outline, Scratch, Step};

/// Bounds what runs between two payments.
const MAX_DEBT: i64 = 4096;
/// Each function on the stack may owe this much, which is not counted if the crank ends by a trap.
const MAX_DEBT_AT_CALL: i64 = 256;
/// Each function on the stack may have paid this much since it last checked, so a crank may overrun by that.
const MAX_UNCHECKED: i64 = 512;
/// The parameters, locals and results that a function has for nothing.
const FREE_FRAME_VALUES: u32 = 64;
const MAX_UNCHECKED_BULK_BYTES: u32 = 512;

struct Label {
    /// `None` until something branches to it.
    debt: Option<i64>,
    /// The most that any path to it has.
    unchecked: i64,
    is_loop: bool,
    /// A conditional branch to it can pay on its way there, so that the other way is free. That is no gain for a
    /// loop, and would need a block type for a label that takes values.
    pays_if_taken: bool,
}

pub struct Meter<'a> {
    outline: &'a Outline,
    scratch: Scratch,
    /// The global that holds what is left.
    fuel: u32,
    debt: i64,
    /// The most that any path has paid since its last check.
    unchecked: i64,
    branch_cost: i64,
    labels: Vec<Label>,
}

impl<'a> Meter<'a> {
    /// `block_values` is the most that any block can take or give.
    pub(super) fn new(
        outline: &'a Outline,
        scratch: Scratch,
        fuel: u32,
        frame_values: u32,
        block_values: u32,
    ) -> Self {
        let function = Label { debt: Some(0), unchecked: 0, is_loop: false, pays_if_taken: false };
        let debt = frame_values.saturating_sub(FREE_FRAME_VALUES).into();
        let branch_cost = block_values.saturating_sub(FREE_FRAME_VALUES).into();
        Self { outline, scratch, fuel, debt, unchecked: 0, branch_cost, labels: vec![function] }
    }

    /// Writes what goes before the instruction. Returns true if that takes its place.
    pub(super) fn before(&mut self, step: &Step<'_>, code: &mut InstructionSink<'_>) -> bool {
        use Operator::*;
        let is_free = matches!(
            step.operator,
            Nop | Drop | Block { .. } | Loop { .. } | Else | End | Return | Unreachable
        );
        self.debt += i64::from(!is_free);
        if matches!(
            step.operator,
            Br { .. } | BrIf { .. } | BrTable { .. } | If { .. } | Loop { .. } | Else | End
        ) {
            self.debt += self.branch_cost;
        }
        match step.effect {
            Effect::Bulk(Some(length @ ..=MAX_UNCHECKED_BULK_BYTES)) => self.debt += i64::from(length),
            Effect::Bulk(_) => {
                let length = self.scratch.length();
                code.local_tee(length).global_get(self.fuel).local_get(length).i64_extend_i32_u();
                self.subtract_and_check(code);
            }
            _ => {}
        }
        if self.debt > MAX_DEBT {
            self.settle(0, 0, code);
        }
        match *step.operator {
            Block { blockty } | If { blockty } | Loop { blockty } => {
                let (is_block, is_loop) =
                    (matches!(step.operator, Block { .. }), matches!(step.operator, Loop { .. }));
                // All the labels of a table must agree.
                let in_table = self.outline.blocks[&step.place].in_table;
                if in_table && !is_block {
                    self.settle(0, MAX_UNCHECKED, code);
                }
                self.labels.push(Label {
                    debt: if is_block { in_table.then_some(0) } else { Some(self.debt) },
                    unchecked: if is_block { 0 } else { self.unchecked },
                    is_loop,
                    pays_if_taken: !is_loop && blockty == wasmparser::BlockType::Empty,
                });
            }
            Else => self.join(code),
            End => {
                if !self.label(0).is_loop {
                    self.join(code);
                }
                self.labels.pop();
            }
            Br { relative_depth } => self.arrive(relative_depth, code),
            BrIf { relative_depth } => {
                let (debt, unchecked) = (self.debt, self.unchecked);
                let label = self.label(relative_depth);
                if label.pays_if_taken && label.debt.is_some_and(|due| due != debt) {
                    code.if_(BlockType::Empty);
                    self.arrive(relative_depth, code);
                    code.br(relative_depth + 1).end();
                    (self.debt, self.unchecked) = (debt, unchecked);
                    return true;
                }
                self.arrive(relative_depth, code);
            }
            BrTable { .. } | Return | ReturnCall { .. } | ReturnCallIndirect { .. } => {
                self.settle(0, 0, code)
            }
            Call { .. } | CallIndirect { .. } | Unreachable if self.debt > MAX_DEBT_AT_CALL => {
                self.settle(0, MAX_UNCHECKED, code);
            }
            _ => {}
        }
        false
    }

    fn label(&mut self, depth: u32) -> &mut Label {
        self.labels.iter_mut().nth_back(depth as usize).expect("the module is valid")
    }

    fn arrive(&mut self, depth: u32, code: &mut InstructionSink<'_>) {
        let debt = self.debt;
        let due = *self.label(depth).debt.get_or_insert(debt);
        let must_check = self.label(depth).is_loop || depth as usize == self.labels.len() - 1;
        self.settle(due, if must_check { 0 } else { MAX_UNCHECKED }, code);
        self.label(depth).unchecked = self.unchecked.max(self.label(depth).unchecked);
    }

    /// Goes on from where all the paths to the innermost label meet. Those of an `if` include the one past its first arm.
    fn join(&mut self, code: &mut InstructionSink<'_>) {
        self.arrive(0, code);
        self.unchecked = self.label(0).unchecked;
    }

    /// Pays, or takes back, enough to leave this debt.
    fn settle(&mut self, debt: i64, most_unchecked: i64, code: &mut InstructionSink<'_>) {
        let payment = std::mem::replace(&mut self.debt, debt) - debt;
        self.unchecked += payment.max(0);
        if self.unchecked > most_unchecked {
            self.subtract_and_check(code.global_get(self.fuel).i64_const(payment));
        } else if payment != 0 {
            code.global_get(self.fuel).i64_const(-payment).i64_add().global_set(self.fuel);
        }
    }

    fn subtract_and_check(&mut self, code: &mut InstructionSink<'_>) {
        self.unchecked = 0;
        code.i64_sub().global_set(self.fuel);
        code.global_get(self.fuel).i64_const(0).i64_lt_s().if_(BlockType::Empty).unreachable().end();
    }
}
