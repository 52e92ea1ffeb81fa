//! Which calls on a vat's root are routine, and so are left out of the record of actions.
//!
//! A module lists its payments and its reads in the name of an export, and every other call is recorded, however many there
//! are. It also lists the methods that are safe to repeat, and those whose arguments are private.

use smol_str::SmolStr;

use super::Operator;
use crate::{Lookup, module_text, state::ObjectId};

/// What the SDK's `routine!` puts before `PAYMENTS | READS ;`.
const MARK: &[u8] = b"vatkeep_routine:";
/// Among the reads, it begins the name of a method that is safe to repeat.
const REPEATABLE: char = '+';
/// Among the payments, it begins the name of a method whose arguments are not recorded.
const PRIVATE: char = '-';

struct Routine {
    payments: Vec<SmolStr>,
    reads: Vec<SmolStr>,
    repeatable: Vec<SmolStr>,
}

/// By root.
#[derive(Default)]
pub(crate) struct Routines(Lookup<ObjectId, Routine>);

fn lists(names: &[SmolStr], method: &str) -> bool {
    names.iter().any(|name| name.strip_suffix('*').map_or(name == method, |stem| method.starts_with(stem)))
}

impl Routines {
    /// Whether a client's or a peer's call on this object is recorded.
    #[inline]
    pub fn is_notable(&self, object: ObjectId, method: &str) -> bool {
        self.0.get(&object).is_some_and(|it| !lists(&it.payments, method) && !lists(&it.reads, method))
    }

    /// An operator's calls are all recorded, but for these.
    pub fn only_reads(&self, object: ObjectId, method: &str) -> bool {
        self.0.get(&object).is_some_and(|it| lists(&it.reads, method))
    }

    /// Whether this method, at any object of the vat with this root, finds its own first try.
    pub fn is_repeatable(&self, root: ObjectId, method: &str) -> bool {
        self.0.get(&root).is_some_and(|it| lists(&it.repeatable, method))
    }

    /// Whether the record must not show this method's arguments, at any object of the vat with this root.
    pub fn is_private(&self, root: ObjectId, method: &str) -> bool {
        self.0
            .get(&root)
            .is_some_and(|it| it.payments.iter().any(|name| name.strip_prefix(PRIVATE) == Some(method)))
    }
}

pub(super) fn listed_in(module: &[u8]) -> &str {
    let listed = module_text::find(module, MARK).and_then(|at| {
        let rest = &module[at + MARK.len()..];
        str::from_utf8(&rest[..memchr::memchr(b';', rest)?]).ok()
    });
    // A vat that runs natively, in a test, has no exports to list anything in.
    if module.starts_with(b"\0asm") { listed.unwrap_or("|") } else { "*|" }
}

impl Operator {
    /// The vat with this root has been given a module that has this list.
    pub(super) fn note_routine(&mut self, root: ObjectId, text: &str) {
        self.db.routines.put(root, text.into());
        self.recall_routine(root);
    }

    pub fn recall_routine(&mut self, root: ObjectId) {
        let names = |text: &str| text.split_whitespace().map(SmolStr::from).collect();
        let listed = self.db.routines.get(&root).and_then(|text| text.split_once('|'));
        let (payments, reads) = listed.unwrap_or_default();
        let (reads, repeatable) = reads.split_once(REPEATABLE).unwrap_or((reads, ""));
        let repeatable = names(&repeatable.replace(REPEATABLE, ""));
        self.routines.0.insert(root, Routine { payments: names(payments), reads: names(reads), repeatable });
    }

    pub(super) fn forget_routine(&mut self, root: ObjectId) {
        self.db.routines.remove(&root);
        self.routines.0.remove(&root);
    }
}
