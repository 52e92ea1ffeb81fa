//! The constants that upgrades have changed. A stored copy of a former value is no longer like its constant, so
//! [`crate::identity`] could not tell from the two that the program means them to be one.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use vatkeep_abi::{Handle, Host, Key, MapId, SCHEMA_MAP, Value, ValueBuf};

use crate::history::{host, is_live, sure};
use crate::js::{Js, Kind, Property};

/// Code of 0.7 saved no constants. So the kernel runs its program on this engine, with this as an upgrade's arguments, and
/// puts the answer before the real upgrade's arguments. No CBOR begins so.
pub const MARK: &[u8] = b"\xff";
const KEY: Key<'static> = Key { object: None, bytes: b"constants" };
const CHANGES_KEY: Key<'static> = Key { object: None, bytes: b"changed constants" };

/// Constants have no names here, so each is the digest of its value.
#[derive(Serialize, Deserialize, Default)]
struct Changes {
    gone: BTreeSet<u64>,
    added: BTreeSet<u64>,
}

thread_local! {
    static CHANGES: OnceCell<Changes> = const { OnceCell::new() };
    static DIGESTS: RefCell<BTreeMap<Js, u64>> = const { RefCell::new(BTreeMap::new()) };
}

fn load<T: for<'a> Deserialize<'a>>(own: Handle, key: Key<'_>) -> Option<T> {
    let row = sure(host().map_get(MapId { owner: own, number: SCHEMA_MAP }, key))?;
    postcard::from_bytes(row.body).ok()
}

fn save(root: Handle, key: Key<'_>, value: &impl Serialize) {
    let body = postcard::to_extend(value, Vec::new()).expect("memory does not fail");
    sure(host().map_set(
        MapId { owner: root, number: SCHEMA_MAP },
        key,
        Some(Value { body: &body, refs: &[] }),
    ));
}

fn constants() -> BTreeSet<u64> {
    let is_data = |it: &Js| matches!(it.kind(), Kind::Array | Kind::Plain | Kind::Bytes);
    crate::identity::constants().into_iter().filter(is_data).map(digest).collect()
}

/// The answer to [`MARK`].
pub fn tell() -> ValueBuf {
    let body = postcard::to_extend(&constants(), MARK.to_vec()).expect("memory does not fail");
    ValueBuf { body, refs: Vec::new() }
}

/// The constants of the last code that saved its own, and then those that it takes from before an upgrade's arguments.
pub fn former(root: Handle, args: &mut Value<'_>) -> Result<Vec<BTreeSet<u64>>, String> {
    let mut former = Vec::from_iter(load(root, KEY));
    if let Some((told, rest)) = args.body.strip_prefix(MARK).and_then(|it| postcard::take_from_bytes(it).ok())
    {
        former.push(told);
        args.body = rest;
    }
    let is_waived = crate::vat::vat().program.waivers.unchecked.iter().any(|place| place == "constants");
    if former.is_empty() && !is_waived && !constants().is_empty() {
        return Err("the old code's constants cannot be read, so a stored copy of one that has changed would be taken \
                    for another value. That takes a kernel of 0.8 and code of 0.7, so upgrade to those first. Or, if no \
                    constant that the vat has stored has changed, list \"constants\" in the root's `static unchecked`"
            .into());
    }
    Ok(former)
}

/// Saves this code's constants, and how they differ from all earlier code's.
pub fn adopt(root: Handle, mut versions: Vec<BTreeSet<u64>>) {
    versions.push(constants());
    for (old, new) in versions.iter().zip(&versions[1..]).filter(|(old, new)| old != new) {
        let Changes { gone, added } = load(root, CHANGES_KEY).unwrap_or_default();
        let changes = Changes { gone: &(&gone | old) - new, added: &(&added & new) | &(new - old) };
        save(root, CHANGES_KEY, &changes);
    }
    save(root, KEY, &versions[versions.len() - 1]);
}

/// A replay has passed this comparison already, whatever later upgrades have changed.
fn is_among(value: Js, set: impl Fn(&Changes) -> &BTreeSet<u64>) -> bool {
    is_live()
        && CHANGES.with(|changes| {
            let saved = || crate::objects::any_own().and_then(|own| load(own, CHANGES_KEY));
            let changes = changes.get_or_init(|| saved().unwrap_or_default());
            !changes.gone.is_empty() && set(changes).contains(&digest(value))
        })
}

pub fn was_constant(copy: Js) -> bool {
    is_among(copy, |changes| &changes.gone)
}

pub fn is_new(constant: Js) -> bool {
    is_among(constant, |changes| &changes.added)
}

/// It is stored, so it must never change.
fn digest(value: Js) -> u64 {
    let digest = digest_within(value, 0);
    DIGESTS.take();
    digest
}

fn digest_within(value: Js, depth: usize) -> u64 {
    let (kind, mut hasher) = (value.kind(), SipHasher13::new());
    let has_parts = matches!(kind, Kind::Array | Kind::Plain);
    // A constant may share its parts, or hold itself.
    if has_parts && let Some(known) = DIGESTS.with_borrow(|all| all.get(&value).copied()) {
        return known;
    }
    if has_parts {
        DIGESTS.with_borrow_mut(|all| all.insert(value, 0));
    }
    let mut add = |tag: u8, bytes: &[u8]| {
        hasher.write(&[tag]);
        hasher.write(&(bytes.len() as u64).to_le_bytes());
        hasher.write(bytes);
    };
    let within = |part| digest_within(part, depth + 1).to_le_bytes();
    match kind {
        _ if depth > crate::read::MAX_DEPTH => {}
        Kind::Array => value.items().for_each(|item| add(0, &within(item))),
        Kind::Plain => {
            for (key, property) in value.properties() {
                if let Property::Value(part) = property {
                    add(1, key.text().as_bytes());
                    add(2, &within(part));
                }
            }
        }
        Kind::Bytes => add(3, &value.bytes()),
        Kind::Integer(whole) => add(4, &f64::from(whole).to_le_bytes()),
        Kind::Float(float) => add(4, &(float + 0.0).to_le_bytes()),
        Kind::String => add(5, value.try_text().unwrap_or_default().as_bytes()),
        Kind::BigInt => add(6, value.try_text().unwrap_or_default().as_bytes()),
        Kind::ShortBigInt(whole) => add(6, whole.to_string().as_bytes()),
        Kind::Boolean(is_true) => add(7, &[is_true.into()]),
        _ => {}
    }
    if has_parts {
        DIGESTS.with_borrow_mut(|all| all.insert(value, hasher.finish()));
    }
    hasher.finish()
}
