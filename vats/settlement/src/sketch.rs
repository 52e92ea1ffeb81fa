//! What the kernel keeps of a pinned object in place of a deed, while its vat runs version 0.7.

use vatkeep_sdk::{Object, abi::Value, cbor, prelude::*, serde::de::DeserializeOwned};

/// No row that a sketch has holds more.
const MOST_REFERENCES: usize = 4;

/// The argument of the kernel's `revive_sketch`, which is otherwise as its `revive`.
#[record]
#[derive(Clone)]
pub struct Sketch {
    class: u32,
    record: Bytes,
    pub(crate) fingerprint: u64,
    row: Option<Bytes>,
    pub(crate) is_home_teller: bool,
    /// This and the next are true if that happened in another history, where the object may have been absent.
    was_log_skipped: bool,
    pub(crate) were_payees_stopped: bool,
}

/// Every reference in it becomes one to the root.
fn read<T: DeserializeOwned, R: Object>(body: &[u8], root: Ref<R>) -> Option<T> {
    let refs = cbor::encode(&root).refs.repeat(MOST_REFERENCES);
    (0..=MOST_REFERENCES).find_map(|count| cbor::decode(Value { body, refs: &refs[..count] }).ok())
}

impl Sketch {
    /// The object, if it is a `T`.
    pub fn object<T: Object + DeserializeOwned, R: Object>(&self, root: Ref<R>) -> Option<T> {
        (self.class == T::CLASS).then(|| read(&self.record, root))?
    }

    /// What the root's maps had about it: a mandate's grant, the entry of a payee that a desk gave, or a party's deal.
    pub fn row<T: DeserializeOwned, R: Object>(&self, root: Ref<R>) -> Option<T> {
        read(self.row.as_ref()?, root)
    }

    pub(crate) fn has_row(&self) -> bool {
        self.row.is_some()
    }

    /// Fails if the party's log may lack the object's revocation.
    pub fn check_log(&self) -> Result<()> {
        ensure!(!self.was_log_skipped, "{}", crate::party::LACKS_LOG);
        Ok(())
    }
}
