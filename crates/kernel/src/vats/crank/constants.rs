//! Telling a TypeScript vat's new code the constants of code that saved none, so that it knows which have changed.
//!
//! The old program is loaded on the new interpreter, which tells them in a crank that is never applied.

use vatkeep_abi::{CodeId, End};

use super::{Cause, How, aside::Venue, interpreters};
use crate::{
    module_text,
    state::{CodeNo, Message, ReplyTo, VatId},
    vats::VatStep,
};

/// An export of each interpreter that saves its constants, and takes those of earlier code.
const EXPORT: &[u8] = b"\x18vatkeep_former_constants";
/// The arguments of an upgrade that only asks for the constants.
const QUESTION: &[u8] = b"\xff";

impl VatStep<'_> {
    /// An upgrade's arguments with the old code's constants before them, if the new code needs those and they can be read.
    pub(super) fn with_former_constants(
        &mut self,
        vat: VatId,
        module: &[u8],
        args: &Message,
    ) -> Option<Message> {
        let saves_constants = |interpreter| module_text::has(interpreter, EXPORT);
        let (interpreter, _) = interpreters::parts(module).filter(|it| saves_constants(it.0))?;
        let old = self.stored_module(self.vats[vat].row.code)?;
        let (_, program) = interpreters::parts(&old).filter(|it| !saves_constants(it.0))?;
        let joined = [interpreter, program].concat();
        let id = CodeId(blake3::hash(&joined).into());
        self.runner.vm.as_mut().expect("no crank is running").load(id, &joined).ok()?;
        let question = Message { body: QUESTION.into(), slots: Default::default() };
        let cause = Cause::Upgrade { args: &question };
        let mut draft = self.new_draft(vat, cause, ReplyTo::Nobody);
        let (end, _) = self.run_here(&mut draft, id, cause, How::Here(Venue::Here { until_us: 0 }));
        self.keep_draft(draft);
        self.unload_refused(id);
        let End::Return(told) = end else { return None };
        Some(Message { body: [&told.body[..], &args.body[..]].concat().into(), slots: args.slots.clone() })
    }

    fn stored_module(&mut self, code: CodeNo) -> Option<Vec<u8>> {
        let row = self.db.modules.get(&code)?.to_vec();
        Some(match interpreters::read_program_row(&row) {
            Some((interpreter, rest)) => [&self.db.modules.get(&interpreter)?[..], rest].concat(),
            None => row,
        })
    }
}
