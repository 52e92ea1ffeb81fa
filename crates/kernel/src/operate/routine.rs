//! Which calls on a vat's root are routine, and so are left out of the record of actions.
//!
//! A module lists its payments and its reads in the name of an export, and every other call is recorded, however many there
//! are. A module with no list that was installed before 0.7 was promised that its traffic would not fill the disk, so each of
//! its methods is recorded only until it proves to be traffic.

use smol_str::SmolStr;

use super::Operator;
use crate::{Lookup, state::ObjectId};

/// What the SDK's `routine!` puts before `PAYMENTS | READS ;`.
const MARK: &[u8] = b"vatkeep_routine:";
pub(super) const RECORDED_CALLS: u32 = 100;
/// Callers choose methods' names, so those past this many are counted together.
const COUNTED_METHODS: usize = 256;

enum Routine {
    Listed {
        payments: Vec<SmolStr>,
        reads: Vec<SmolStr>,
    },
    /// The calls that have been recorded since the boot.
    Unlisted(Lookup<SmolStr, u32>),
}

/// By root.
#[derive(Default)]
pub(crate) struct Routines(Lookup<ObjectId, Routine>);

fn lists(names: &[SmolStr], method: &str) -> bool {
    names.iter().any(|name| name.strip_suffix('*').map_or(name == method, |stem| method.starts_with(stem)))
}

fn counted_as<'a>(counts: &Lookup<SmolStr, u32>, method: &'a str) -> &'a str {
    if counts.len() < COUNTED_METHODS || counts.contains_key(method) { method } else { "" }
}

impl Routines {
    /// Whether a client's or a peer's call on this object is recorded.
    #[inline]
    pub fn is_notable(&self, object: ObjectId, method: &str) -> bool {
        match self.0.get(&object) {
            None => false,
            Some(Routine::Listed { payments, reads }) => !lists(payments, method) && !lists(reads, method),
            Some(Routine::Unlisted(counts)) => counts.get(counted_as(counts, method)) < Some(&RECORDED_CALLS),
        }
    }

    /// An operator's calls are all recorded, but for these.
    pub fn only_reads(&self, object: ObjectId, method: &str) -> bool {
        matches!(self.0.get(&object), Some(Routine::Listed { reads, .. }) if lists(reads, method))
    }

    /// A notable call has been recorded. Returns whether it was the last of its method that will be.
    pub(super) fn count(&mut self, root: ObjectId, method: &str) -> bool {
        let Some(Routine::Unlisted(counts)) = self.0.get_mut(&root) else { return false };
        let count = counts.entry(counted_as(counts, method).into()).or_default();
        *count += 1;
        *count == RECORDED_CALLS
    }
}

impl Operator {
    /// The vat with this root has been given `module`.
    pub(super) fn note_routine(&mut self, root: ObjectId, module: &[u8]) {
        let listed = memchr::memmem::find(module, MARK).and_then(|at| {
            let rest = &module[at + MARK.len()..];
            str::from_utf8(&rest[..memchr::memchr(b';', rest)?]).ok()
        });
        // A vat that runs natively, in a test, has no exports to list anything in.
        let text = if module.starts_with(b"\0asm") { listed.unwrap_or("|") } else { "*|" };
        self.db.routines.put(root, text.into());
        self.recall_routine(root);
    }

    pub fn recall_routine(&mut self, root: ObjectId) {
        let names = |text: &str| text.split_whitespace().map(SmolStr::from).collect();
        let routine = match self.db.routines.get(&root).and_then(|text| text.split_once('|')) {
            Some((payments, reads)) => Routine::Listed { payments: names(payments), reads: names(reads) },
            None => Routine::Unlisted(Lookup::default()),
        };
        self.routines.0.insert(root, routine);
    }

    pub(super) fn forget_routine(&mut self, root: ObjectId) {
        self.db.routines.remove(&root);
        self.routines.0.remove(&root);
    }
}
