//! Loading modules, and making one a vat's code.

use std::collections::BTreeSet;

use vatkeep_abi::CodeId;

use super::{Cause, Obstacle, interpreters};
use crate::{
    ErrandKind,
    admin::AdminError,
    state::{CodeNo, ReplyTo, VatId},
    vats::VatStep,
    waits::Probing,
};

impl VatStep<'_> {
    /// Runs the first crank of `module`, and makes it the vat's code if that commits.
    pub(crate) fn install(
        &mut self,
        vat: VatId,
        id: CodeId,
        module: &[u8],
        cause: Cause<'_>,
    ) -> Result<(), AdminError> {
        if let Some(name) = self.log.backing().unshared_import(module) {
            return Err(AdminError(format!(
                "the module needs `{name}`, which a copy that runs an earlier program lacks; upgrade every copy of this \
                 kernel and start it, or drop it from the list, and then try again"
            )));
        }
        let known = self.runner.codes.iter().position(|(known, _)| *known == id);
        let code = CodeNo(known.unwrap_or(self.runner.codes.len()) as u32);
        if known.is_none_or(|known| !self.runner.codes[known].1) {
            self.runner
                .load(id, module)
                .map_err(|error| AdminError(format!("the module is not a vat: {error}")))?;
            match known {
                Some(known) => self.runner.codes[known].1 = true,
                None => self.runner.codes.push((id, true)),
            }
        }
        let told = match cause {
            Cause::Upgrade { args } => self.with_former_constants(vat, module, args),
            _ => None,
        };
        let cause = told.as_ref().map_or(cause, |args| Cause::Upgrade { args });
        let ran = self.crank(vat, code, cause, ReplyTo::Nobody).map_err(AdminError::from);
        if matches!(ran, Ok(Err(_))) {
            self.unload_unused_code();
        }
        let failed =
            |error| AdminError(format!("the code's first crank failed, so nothing changed: {error}"));
        if let Err(error) = ran.and_then(|ran| ran.map_err(failed)) {
            self.runner.codes.truncate(self.runner.codes.len() - usize::from(known.is_none()));
            return Err(error);
        }
        if known.is_none() {
            let row = match interpreters::split(module) {
                Some((interpreter, rest)) => {
                    interpreters::program_row(self.keep_interpreter(interpreter), rest)
                }
                None => module.to_vec(),
            };
            self.store_code(code, id, row);
        }
        let former = std::mem::replace(&mut self.vat_mut(vat).row.code, code);
        if former != code && matches!(cause, Cause::Upgrade { .. }) {
            self.vats[vat].former_code = Some(former);
            self.unload_unused_code();
        }
        self.seek_unused_code();
        Ok(())
    }

    fn store_code(&mut self, code: CodeNo, id: CodeId, row: Vec<u8>) {
        self.db.codes.create(code, id);
        self.db.modules.create(code, row.into());
    }

    fn keep_interpreter(&mut self, bytes: &[u8]) -> CodeNo {
        let id = CodeId(blake3::hash(bytes).into());
        let known = self.runner.codes.iter().position(|(known, _)| *known == id);
        let code = CodeNo(known.unwrap_or(self.runner.codes.len()) as u32);
        if known.is_none() {
            self.runner.codes.push((id, false));
            self.store_code(code, id, bytes.to_vec());
        }
        code
    }

    /// If so, [`Self::install`] needs none of the module's bytes to start a vat.
    pub(crate) fn has_loaded(&self, id: CodeId) -> bool {
        self.runner.codes.contains(&(id, true))
    }

    /// The module of a command is compiled before the command is judged.
    pub(crate) fn unload_refused(&mut self, id: CodeId) {
        if !self.has_loaded(id) {
            self.runner.vm.as_mut().expect("no crank is running").unload(id);
        }
    }

    /// A call that is open on older code has that loaded again as it resumes.
    pub(crate) fn unload_unused_code(&mut self) {
        let live = self.vats.by_name.values().map(|id| &self.vats[*id]);
        let used =
            BTreeSet::from_iter(live.flat_map(|vat| vat.former_code.into_iter().chain([vat.row.code])));
        for (number, (id, is_loaded)) in (0..).zip(&mut self.runner.codes) {
            if !used.contains(&CodeNo(number)) && std::mem::take(is_loaded) {
                self.runner.vm.as_mut().expect("no crank is running").unload(*id);
                self.runner.helpers.crew.iter_mut().for_each(|crew| crew.rest());
            }
        }
    }

    #[inline]
    pub(crate) fn loaded_code(&mut self, code: CodeNo) -> Result<CodeId, Obstacle> {
        let (id, is_loaded) = self.runner.codes[code.0 as usize];
        if is_loaded { Ok(id) } else { self.load_code(code, id).map(|()| id) }
    }

    fn module_row(&mut self, code: CodeNo) -> Result<Vec<u8>, Obstacle> {
        if self.probe(|step| step.db.modules.get(&code).is_none()) {
            return Err(Obstacle::Loading);
        }
        Ok(self.db.modules.get(&code).expect("it is at hand").to_vec())
    }

    #[cold]
    fn load_code(&mut self, code: CodeNo, id: CodeId) -> Result<(), Obstacle> {
        let errand = self.log.backing().errand_id(id);
        if self.waits.misses().join(errand) {
            return Err(Obstacle::Loading);
        }
        let row = self.module_row(code)?;
        let module = &match interpreters::read_program_row(&row) {
            Some((interpreter, rest)) => [&self.module_row(interpreter)?[..], rest].concat(),
            None => row,
        };
        if let Some(work) = self.runner.vm.as_mut().expect("no crank is running").prepare(id, module) {
            self.waits.misses().start(errand, ErrandKind::Compile, work);
            return Err(Obstacle::Loading);
        }
        self.runner.load(id, module).map_err(Obstacle::Host)?;
        self.runner.codes[code.0 as usize].1 = true;
        Ok(())
    }
}
