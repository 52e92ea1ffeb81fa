//! What each kind of [`Start`] does to the history. Every one begins a branch.

use vatkeep_abi::LATER_HISTORY;
use vatkeep_wire::{Incarnation, KernelId};

use super::{Found, History, HistoryStep, Members, succession::succeed};
use crate::{
    Boot, BootError, Start,
    admin::Mode,
    secrets::Secrets,
    state::{Branch, HistoryTables, Identity},
};

impl History {
    /// Call [`HistoryStep::start`] once the pairs are loaded.
    pub(crate) fn load(
        mut db: HistoryTables,
        boot: &Boot,
        roster: &[KernelId],
        secrets: &mut Secrets,
    ) -> Result<Self, BootError> {
        let mut identity = match (db.identity.get(&0), boot.start) {
            (Some(identity), _) if identity.id != boot.id => return Err(BootError::WrongKernel(identity.id)),
            (Some(identity), _) => identity.clone(),
            (None, Start::NewIncarnation { .. }) => Identity {
                id: boot.id,
                incarnation: Incarnation(0),
                secret: secrets.random_bytes(),
                mode: Mode::Running,
            },
            (None, _) => return Err(BootError::Empty),
        };
        if let Start::NewIncarnation { after } = boot.start {
            identity.incarnation = succeed(&mut db, identity.incarnation.max(after), boot.now.wall, secrets);
        }
        db.branches.slice(&0, usize::MAX, |_, branch| secrets.branches.push(*branch));
        db.peers.keep_resident(&Default::default());
        db.contests.keep_resident(&Default::default());
        db.disputes.keep_resident(&Default::default());
        db.identity.keep_resident(&Default::default());
        db.given.keep_resident(&Default::default());
        db.history.keep_resident(&Default::default());
        db.successor.keep_resident(&Default::default());
        let mut members = Members::load(&mut db);
        members.set_roster(boot.id, roster);
        Ok(Self { identity, db, members, round: Default::default(), succession: Default::default() })
    }

    /// Whether the store began as the kernel's first, which knows of no earlier incarnation.
    pub fn is_first(&self) -> bool {
        let history = self.db.history.peek(&0).expect("the table stays in memory");
        history.is_some_and(|history| *history & LATER_HISTORY == 0)
    }
}

impl HistoryStep<'_> {
    pub fn begin_branch(&mut self, start: Start, found: Found) {
        let branch = Branch { id: self.secrets.new_branch(&self.own.identity), start: self.position };
        let db = &mut self.own.db;
        self.secrets.branches.push(branch);
        db.branches.create(self.secrets.branch(), branch);
        if start != Start::Resume {
            let is_first = db.identity.is_empty() && start == Start::NewIncarnation { after: Incarnation(0) };
            // Never zero, and far above any incarnation's number.
            let mark = self.secrets.random() >> 2 | 1 << 62;
            db.history.put(0, if is_first { mark } else { mark | LATER_HISTORY });
            self.note_restore(found, matches!(start, Start::NewIncarnation { .. }));
        }
    }

    pub fn start(&mut self, start: Start) {
        match (start, self.own.identity.mode.clone()) {
            (Start::NewIncarnation { .. }, _) => {
                // It has nothing yet with any member, so there is no mail.
                (self.own.succession.is_new, self.own.identity.mode) = (true, Mode::Running);
                self.own.db.identity.put(0, self.own.identity.clone());
            }
            (_, fenced @ Mode::Fenced { .. }) => self.enter(fenced),
            (Start::Resume, Mode::Running) => {}
            (Start::Resume | Start::Copied, _) => self.await_confirmation(),
        }
        self.weigh_disputes();
    }
}
