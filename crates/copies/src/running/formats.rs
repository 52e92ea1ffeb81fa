//! Which format is in force, and so which programs may be copies.
//!
//! The log says so, in each entry that lists the members, and so does each checkpoint. A leader raises it once every member
//! is heard to read the new one, so until then an upgrade can be given up. A copy raises its store's format before it stores
//! such an entry or checkpoint, and from then on ignores any program that reads less. That program cannot open the store either.
//!
//! A kernel writes by its store's format, and only after the entry that says so. If what it wrote is committed, then so is
//! that entry, and most copies give an earlier program no vote.

use super::{LEASE_TICKS, Running};
use crate::core::Context;

impl Running {
    /// The format that a leader should put in force.
    pub(super) fn due_format(&self, context: &Context) -> u32 {
        // A new kernel begins in the newest, whatever its newcomers read.
        let newcomers = context.config.wanted.iter().copied().filter(|_| !self.has_founded);
        let others = self.history.current.all().chain(newcomers).filter(|&copy| copy != context.config.this);
        let formats = others.map(|copy| {
            let link =
                self.links.get(&copy).filter(|link| link.heard_within(LEASE_TICKS as u64, context.tick));
            link.filter(|link| link.report.is_some()).map_or(0, |link| link.format)
        });
        formats.fold(context.config.format, u32::min).max(self.store().format())
    }

    /// Whether a leader must log that before its kernel starts. The only member logs it with the first newcomer, and a
    /// backup's kernel comes before any such entry.
    pub(super) fn owes_format(&self, context: &Context) -> bool {
        self.leads()
            && self.due_format(context) > self.history.format()
            && self.history.current.all().count() > 1
            && !self.is_backup(context)
    }

    /// After every step, for those that were met before the format was raised.
    pub(super) fn disown_earlier_programs(&mut self, context: &Context) {
        let format = self.store().format();
        while let Some((&copy, link)) =
            self.links.iter_mut().find(|(_, link)| link.heard_at_beat.is_some() && link.format < format)
        {
            link.disown();
            self.forget_progress(copy);
            self.suspect(context, copy);
        }
    }
}
