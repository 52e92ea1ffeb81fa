//! Deleting the modules that no vat and no open call has. A job looks for them after each upgrade, termination and boot.
//!
//! It keeps its place only in memory, and begins again whenever a vat gets other code. No call moves to an earlier ID, or to
//! code that no vat has, so one pass sees all that is in use.

use std::collections::BTreeSet;

use vatkeep_abi::CodeId;

use super::interpreters::read_program_row;
use crate::{
    state::{CallId, CodeNo, Work},
    vats::VatStep,
};

/// Codes are numbered by their places, so one that is deleted leaves this.
const DELETED: CodeId = CodeId([0; 32]);

pub(super) struct Search {
    used: BTreeSet<CodeNo>,
    next: Next,
}

#[derive(Clone, Copy)]
enum Next {
    Calls(CallId),
    /// Even an unused program keeps its interpreter until the next search, since another is likely to follow it.
    Programs(CodeNo),
    Unused(CodeNo),
}

impl VatStep<'_> {
    pub(crate) fn seek_unused_code(&mut self) {
        let used = BTreeSet::from_iter(self.vats.by_name.values().map(|id| self.vats[*id].row.code));
        let is_due = self.unused_from(CodeNo(0), &used).is_some() && self.log.backing().is_upgraded();
        let search = is_due.then_some(Search { used, next: Next::Calls(CallId(0)) });
        if std::mem::replace(&mut self.runner.search, search).is_none() && is_due {
            self.add_job(Work::UnusedCode);
        }
    }

    fn unused_from(&self, first: CodeNo, used: &BTreeSet<CodeNo>) -> Option<CodeNo> {
        let mut codes = (first.0..self.runner.codes.len() as u32).map(CodeNo);
        codes.find(|code| self.runner.codes[code.0 as usize].0 != DELETED && !used.contains(code))
    }

    /// Reads a slice, and changes nothing. Returns the codes that it has found in use, and what follows.
    fn look_for_uses(&mut self, search: &Search, limit: usize) -> (Vec<CodeNo>, Next) {
        let mut found = Vec::new();
        let next = match search.next {
            Next::Calls(from) => {
                let next = self.db.suspended.slice(&from, limit, |_, call| found.push(call.code));
                next.map_or(Next::Programs(CodeNo(0)), Next::Calls)
            }
            Next::Programs(from) => {
                self.unused_from(from, &BTreeSet::new()).map_or(Next::Unused(CodeNo(0)), |code| {
                    found.extend(
                        self.db.modules.get(&code).and_then(|row| read_program_row(row)).map(|it| it.0),
                    );
                    Next::Programs(CodeNo(code.0 + 1))
                })
            }
            Next::Unused(from) => {
                self.unused_from(from, &search.used).map(|code| self.db.codes.get(&code));
                search.next
            }
        };
        (found, next)
    }

    pub(crate) fn need_to_delete_unused_code(&mut self, limit: usize) {
        let search = self.runner.search.take();
        search.as_ref().map(|search| self.look_for_uses(search, limit));
        self.runner.search = search;
    }

    /// Returns whether there is more to do.
    pub(crate) fn delete_unused_code(&mut self, limit: usize) -> bool {
        let Some(mut search) = self.runner.search.take() else { return false };
        if let Next::Unused(from) = search.next {
            let Some(code) = self.unused_from(from, &search.used) else { return false };
            let (id, _) = std::mem::replace(&mut self.runner.codes[code.0 as usize], (DELETED, false));
            self.db.codes.put(code, DELETED);
            self.db.modules.remove_unread(&code);
            self.runner.vm.as_mut().expect("no crank is running").purge(id);
            self.runner.helpers.crew.iter_mut().for_each(|crew| crew.rest());
            search.next = Next::Unused(code);
        } else {
            let (found, next) = self.look_for_uses(&search, limit);
            search.used.extend(found);
            search.next = next;
        }
        self.runner.search = Some(search);
        true
    }
}
