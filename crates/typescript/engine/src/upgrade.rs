//! Saving what the code stores, and refusing an upgrade that does not fit it.
//!
//! Each upgrade is checked against the one before, which could read all that came earlier. What that does not carry
//! forward is saved beside it: the places that were dropped, and the defaults that records depend on.

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Handle, Host, Key, MapId, NULL_BODY, SCHEMA_KEY, SCHEMA_MAP, TAKE_OVER_KEY, Value};

use crate::cbor::Item;
use crate::compare::{Comparison, is_listed};
use crate::history::{host, sure};
use crate::js::Js;
use crate::native::Exotic;
use crate::program::{Class, ClassId, Field, Schema, Type};
use crate::read::{self, Reader, Rules};
use crate::vat::{self, vat};
use crate::write::{self, Form, Writer};
use crate::{maps, objects};

/// What a [`Saved`] begins with. It is not CBOR, so the Rust SDK cannot take it for its own.
const FORMAT: &[u8] = b"\xffts1";
/// How many entries of each of the root's maps an upgrade reads, to try their migrations.
const TRIED_ENTRIES: usize = 16;

#[derive(Serialize, Deserialize)]
struct Saved {
    schema: Schema,
    dropped: Vec<String>,
    /// The fields that a record may lack, with the value that they then have.
    defaults: Vec<(String, Vec<u8>)>,
}

/// Makes this code the vat's.
pub fn adopt(root: Handle, is_upgrade: bool) -> Result<(), String> {
    let (map, key) = (MapId { owner: root, number: SCHEMA_MAP }, |bytes| Key { object: None, bytes });
    let mut saved = Saved { schema: vat().program.schema.clone(), dropped: Vec::new(), defaults: Vec::new() };
    if is_upgrade {
        let old = sure(host().map_get(map, key(SCHEMA_KEY))).and_then(|row| row.body.strip_prefix(FORMAT));
        let old = old.and_then(|bytes| postcard::from_bytes(bytes).ok());
        let old = old.ok_or(
            "this vat's state was stored by Rust, or by a later release, so this code cannot read it",
        )?;
        saved.follow(&old).map_err(|why| format!("the new code does not fit what is stored: {why}"))?;
        if sure(host().has_open_calls()) {
            check_for_open_calls(&old.schema).map_err(|why| {
                format!(
                    "calls are open on the old code, which could not read what the new code stores: {why}. Let them \
                     finish, or if they never read it, list the place in the root's `static despiteOpenCalls`"
                )
            })?;
        }
        try_root(root);
    }
    let body = postcard::to_extend(&saved, FORMAT.to_vec()).expect("memory does not fail");
    sure(host().map_set(map, key(SCHEMA_KEY), Some(Value { body: &body, refs: &[] })));
    let takes_over = vat().classes.iter().any(|class| class.method("onTakeOver").is_some());
    sure(host().map_set(map, key(TAKE_OVER_KEY), takes_over.then_some(Value { body: NULL_BODY, refs: &[] })));
    Ok(())
}

fn counterpart<'a>(class: &'a Class, field: &Field) -> Option<&'a Field> {
    class.fields.iter().find(|other| other.stored_as == field.stored_as)
}

fn place(class: &Class, field: &Field) -> String {
    format!("{}.{}", class.stored_as, field.stored_as)
}

fn check_field(types: &mut Comparison<'_>, written: &Field, read: &Field, place: &str) -> Result<(), String> {
    match (written.key, read.key) {
        (None, None) => {}
        (Some(written), Some(read)) => types.check(written, read, &format!("{place}.key"))?,
        _ => return Err(format!("`{place}` cannot change between a map and a field; use another name")),
    }
    if written.versions.len() > read.versions.len() {
        return Err(format!("`{place}` has been through a migration that its reader lacks"));
    }
    written.versions.iter().zip(&read.versions).try_for_each(|(&from, &to)| types.check(from, to, place))
}

/// A class must take each migration that its parent gains for a field, and inherit none that its parent already had.
fn check_inherited(
    old: &Schema,
    was: &Class,
    before: &Field,
    id: ClassId,
    field: &Field,
) -> Result<(), String> {
    let classes = &vat().program.schema.classes;
    let gained = field.versions.len() - before.versions.len();
    for parent in vat().program.schema.ancestry(id).skip(1).map(|it| &classes[it]) {
        let mut old_parents =
            was.parent.into_iter().flat_map(|it| old.ancestry(it)).map(|it| &old.classes[it]);
        let had =
            old_parents.find(|it| it.stored_as == parent.stored_as).and_then(|it| counterpart(it, field));
        let Some(has) = counterpart(parent, field) else { continue };
        let due = has.versions.len().saturating_sub(had.unwrap_or(before).versions.len());
        if gained < due || gained > due && has.declared_by == field.declared_by {
            let (class, name, parent) = (&classes[id].name, &field.name, &parent.name);
            return Err(format!(
                "`{class}.{name}` gains {gained} migrations, but that of `{parent}` gains {due}; list in `{class}`'s own \
                 `static migrations` the steps that its records need, if only as `{name}: []`"
            ));
        }
    }
    Ok(())
}

/// What a stored value has become, in today's version.
fn migrated(stored: &[u8], field: &'static Field) -> Option<Value<'static>> {
    let value =
        Reader::new(Value { body: stored.to_vec().leak(), refs: &[] }, Rules::Stored).versioned(field);
    value.and_then(|value| write::write(value, Form::Stored)).ok()
}

impl Saved {
    fn follow(&mut self, old: &Self) -> Result<(), String> {
        let (new, waivers) = (&vat().program.schema, &vat().program.waivers);
        let (root, old_root) = (&new.classes[new.root], &old.schema.classes[old.schema.root].stored_as);
        if root.stored_as != *old_root {
            return Err(format!(
                "the vat's root is a `{old_root}`, not a `{}`. Is this the right file? If the class was renamed, \
                 give it `static storedAs = \"{old_root}\"`",
                root.name
            ));
        }
        let mut types = Comparison::new(&old.schema, new, &waivers.unchecked);
        (types.may_drop, types.buried) = (&waivers.dropped, &old.dropped);
        for was in &old.schema.classes {
            match new.classes.iter().position(|class| class.stored_as == was.stored_as) {
                Some(id) => self.follow_class(old, was, &vat().classes[id], &mut types)?,
                None => types.drop_place(was.stored_as.clone())?,
            }
        }
        for class in &new.classes {
            if old.schema.classes.iter().all(|was| was.stored_as != class.stored_as) {
                types.add_place(&class.stored_as)?;
            }
        }
        // Once this code is old, only its own list tells these from what later code has added.
        let fields =
            new.classes.iter().flat_map(|class| class.fields.iter().map(|field| place(class, field)));
        let (fields, listed) =
            (fields.collect::<Vec<_>>(), [&waivers.dropped[..], &waivers.unchecked].concat());
        let is_property = |place: &&String| !fields.contains(place) && is_listed(&fields, place);
        if let Some(place) = old.dropped.iter().filter(is_property).find(|it| !is_listed(&listed, it)) {
            return Err(format!("rows may still have `{place}`, so keep it in the root's `static dropped`"));
        }
        self.dropped = [&old.dropped[..], &types.dropped].concat();
        Ok(())
    }

    fn follow_class(
        &mut self,
        old: &Self,
        was: &Class,
        bound: &'static vat::Class,
        types: &mut Comparison<'_>,
    ) -> Result<(), String> {
        let (class, waivers) = (&vat().program.schema.classes[bound.id], &vat().program.waivers);
        for field in was.fields.iter().filter(|field| counterpart(class, field).is_none()) {
            types.drop_place(place(was, field))?;
        }
        for (field, default) in class.fields.iter().zip(&bound.defaults) {
            let (place, before) = (place(class, field), counterpart(was, field));
            let relied_on = old.defaults.iter().find(|it| it.0 == place).map(|it| &it.1);
            if field.key.is_none() && (before.is_none() || relied_on.is_some()) {
                let mut tagged = Writer::new(Form::Stored);
                tagged.put(Item::Version(field.versions.len() - 1));
                self.defaults.push((place.clone(), [tagged.out.body, default.body.clone()].concat()));
            }
            if is_listed(&waivers.unchecked, &place) {
                continue;
            }
            if let Some(before) = before {
                check_field(types, before, field, &place)?;
                check_inherited(&old.schema, was, before, bound.id, field)?;
            } else {
                types.add_place(&place)?;
                if field.key.is_none()
                    && read::read(default.as_value(), field.current(), Rules::Exact).is_err()
                {
                    let at = &field.place;
                    return Err(format!(
                        "`{place}` ({at}) is new, so make it optional, or give it a constant first value"
                    ));
                }
            }
            if relied_on.is_some_and(|was| migrated(was, field) != Some(default.as_value())) {
                return Err(format!(
                    "`{place}` has another first value, which would change the records that lack it"
                ));
            }
        }
        Ok(())
    }
}

/// Old code keeps a record's new fields as they are, but must be able to read its own.
fn check_for_open_calls(old: &Schema) -> Result<(), String> {
    let (new, waivers) = (&vat().program.schema, &vat().program.waivers);
    let waived = [&waivers.unchecked[..], &waivers.despite_open_calls].concat();
    let is_known = |class: &Class| old.classes.iter().any(|was| was.stored_as == class.stored_as);
    for class in new.classes.iter().filter(|it| !is_known(it) && !is_listed(&waived, &it.stored_as)) {
        if let Some(parent) = class.parent.map(|it| &new.classes[it]).filter(|it| is_known(it)) {
            return Err(format!("they would not take a `{}` for a `{}`", class.stored_as, parent.name));
        }
    }
    for was in &old.classes {
        let Some(class) = new.classes.iter().find(|class| class.stored_as == was.stored_as) else { continue };
        let mut types = Comparison::new(new, old, &waived);
        types.may_drop = std::slice::from_ref(&was.stored_as);
        for (read, place) in was.fields.iter().map(|field| (field, place(was, field))) {
            match counterpart(class, read) {
                _ if is_listed(&waived, &place) => {}
                Some(written) => check_field(&mut types, written, read, &place)?,
                None if read.key.is_some()
                    || read.default.is_none() && old.admits(read.current(), &Type::Undefined) => {}
                None => return Err(format!("`{place}` would be missing")),
            }
        }
        if let Some(place) = types.dropped.iter().find(|place| !is_listed(&waived, place)) {
            return Err(format!("they would lose `{place}`"));
        }
    }
    Ok(())
}

/// Traps if the root, or the start of one of its maps, cannot be read.
fn try_root(root: Handle) {
    let root = objects::reference(root);
    for map in root.keys().iter().filter_map(|&key| maps::MAPS.of(root.get(key))) {
        let entries =
            std::iter::successors(map.next(Js::UNDEFINED, true), |entry| map.next(entry.item(0), false));
        entries.take(TRIED_ENTRIES).for_each(drop);
    }
}
