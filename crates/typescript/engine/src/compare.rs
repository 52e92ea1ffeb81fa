//! Whether every value of one type can be read as another.

use crate::program::{ClassId, Literal, Schema, Type, TypeId};
use crate::read::is_void;
use crate::vat::vat;

/// Whether `place` is one of `listed`, or under one.
pub fn is_listed(listed: &[String], place: &str) -> bool {
    let is_under = |rest: &str| rest.is_empty() || rest.starts_with('.');
    listed.iter().any(|prefix| place.strip_prefix(prefix.as_str()).is_some_and(is_under))
}

pub fn loses(place: &str) -> String {
    format!("it loses `{place}`; if that data is to go, list it in the root's `static dropped`")
}

/// Whether a result that was read as `one` will do for code that expects `other`.
pub fn serves(one: TypeId, other: TypeId) -> bool {
    let (schema, everything) = (&vat().program.schema, [String::new()]);
    schema.types[other] == Type::Void
        || Comparison { may_drop: &everything, ..Comparison::new(schema, schema, &[]) }
            .check(one, other, "")
            .is_ok()
}

/// Whether a value of the type `one` may have more in it than `other` declares.
pub fn drops(one: TypeId, other: TypeId) -> bool {
    let schema = &vat().program.schema;
    if is_void(other) {
        return !is_void(one) && !matches!(schema.types[one], Type::Undefined | Type::Null);
    }
    one != other
        && schema.has_properties(other, 0)
        && Comparison::new(schema, schema, &[]).check(one, other, "").is_err()
}

pub struct Comparison<'a> {
    writer: &'a Schema,
    reader: &'a Schema,
    waived: &'a [String],
    pub may_drop: &'a [String],
    /// Places that stored values may still have, though the writer's types do not.
    pub buried: &'a [String],
    /// Those of `may_drop` that were found.
    pub dropped: Vec<String>,
    /// The pairs that are being compared, and so hold for what is within them.
    assumed: Vec<(TypeId, TypeId)>,
}

impl<'a> Comparison<'a> {
    pub fn new(writer: &'a Schema, reader: &'a Schema, waived: &'a [String]) -> Self {
        Self { writer, reader, waived, may_drop: &[], buried: &[], dropped: Vec::new(), assumed: Vec::new() }
    }

    pub fn check(&mut self, written: TypeId, read: TypeId, place: &str) -> Result<(), String> {
        if is_listed(self.waived, place) || self.assumed.contains(&(written, read)) {
            return Ok(());
        }
        self.assumed.push((written, read));
        let result = self.compare(written, read, place);
        self.assumed.pop();
        result
    }

    pub fn drop_place(&mut self, place: String) -> Result<(), String> {
        if !is_listed(self.may_drop, &place) && !is_listed(self.waived, &place) {
            return Err(loses(&place));
        }
        self.dropped.push(place);
        Ok(())
    }

    pub fn add_place(&self, place: &str) -> Result<(), String> {
        if self.buried.iter().any(|buried| buried == place) && !is_listed(self.waived, place) {
            return Err(format!(
                "`{place}` was dropped, and its old data may still be there; use another name"
            ));
        }
        Ok(())
    }

    /// A type that takes any property would show those under `place` that were dropped, unless they are within `named`.
    fn open_place(&self, place: &str, named: &[(String, TypeId)]) -> Result<(), String> {
        let named: Vec<_> = named.iter().map(|it| format!("{place}.{}", it.0)).collect();
        let mut shown =
            self.buried.iter().filter(|it| is_listed(&[place.into()], it) && !is_listed(&named, it));
        shown.try_for_each(|it| self.add_place(it))
    }

    fn mismatch(&self, written: TypeId, read: TypeId, place: &str) -> String {
        let (written, read) = (self.writer.name(written, 3), self.reader.name(read, 3));
        format!("`{place}` may hold {written}, which cannot be read as {read}")
    }

    fn compare(&mut self, written: TypeId, read: TypeId, place: &str) -> Result<(), String> {
        let (writer, reader) = (self.writer, self.reader);
        let has_literal = |all: &[TypeId], it| {
            all.iter().any(|&one| reader.types[one] == Type::Literal(Literal::Boolean(it)))
        };
        let fits = match (&writer.types[written], &reader.types[read]) {
            (Type::Union(variants), _) => {
                return variants.iter().try_for_each(|&it| self.check(it, read, place));
            }
            (Type::Boolean, Type::Union(all)) if has_literal(all, true) && has_literal(all, false) => true,
            (Type::Own(class), _) if self.takes_object(read, *class) => {
                return self.check_heirs(*class, read, place);
            }
            (_, Type::Union(variants)) => return self.choose(written, read, variants, place),
            (Type::Unknown, Type::Unknown) | (Type::Ref(_), Type::Ref(_)) => true,
            (_, Type::Unknown) => return self.open_place(place, &[]),
            (Type::Own(_), _) => false,
            (Type::Promise(from), Type::Promise(to)) | (Type::Resolver(from), Type::Resolver(to)) => {
                return self.check(*from, *to, place);
            }
            (Type::List { items: from, rest: more }, Type::List { items: to, rest }) => {
                for index in 0..=from.len().max(to.len()) {
                    let may_be_missing = to.get(index).is_none_or(|&it| reader.admits(it, &Type::Undefined));
                    match (from.get(index).or(more.as_ref()), to.get(index).or(rest.as_ref())) {
                        _ if index >= from.len() && !may_be_missing => {
                            return Err(self.mismatch(written, read, place));
                        }
                        (Some(_), None) => return Err(self.mismatch(written, read, place)),
                        (Some(&from), Some(&to)) => self.check(from, to, place)?,
                        (None, _) => {}
                    }
                }
                true
            }
            (Type::Object { properties: from, rest: more }, Type::Object { properties: to, rest }) => {
                let find =
                    |all: &[(String, TypeId)], name: &str| all.iter().find(|it| it.0 == name).map(|it| it.1);
                // Tags first, so that the wrong variant of a union is soon left.
                let is_tag =
                    |property: &&(String, TypeId)| matches!(writer.types[property.1], Type::Literal(_));
                for (name, of) in from.iter().filter(is_tag).chain(from.iter().filter(|it| !is_tag(it))) {
                    let place = format!("{place}.{name}");
                    match find(to, name).or(*rest) {
                        Some(to) => self.check(*of, to, &place)?,
                        None => self.drop_place(place)?,
                    }
                }
                for (name, of) in to.iter().filter(|(name, _)| find(from, name).is_none()) {
                    let place = format!("{place}.{name}");
                    self.add_place(&place)?;
                    more.map_or(Ok(()), |more| self.check(more, *of, &place))?;
                    if !reader.admits(*of, &Type::Undefined) && !is_listed(self.waived, &place) {
                        return Err(format!("`{place}` may be missing, and is not optional"));
                    }
                }
                match (more, rest) {
                    (Some(more), Some(rest)) => return self.check(*more, *rest, place),
                    (None, Some(_)) => return self.open_place(place, from),
                    (more, _) => more.is_none(),
                }
            }
            (Type::Literal(literal), wanted) if literal.widened() == *wanted => true,
            (found, wanted) => found == wanted,
        };
        if fits { Ok(()) } else { Err(self.mismatch(written, read, place)) }
    }

    /// The reader's class for one of the writer's.
    fn counterpart(&self, class: ClassId) -> Option<ClassId> {
        self.reader.classes.iter().position(|it| it.stored_as == self.writer.classes[class].stored_as)
    }

    fn takes_object(&self, read: TypeId, class: ClassId) -> bool {
        match &self.reader.types[read] {
            Type::Union(variants) => variants.iter().any(|&it| self.takes_object(it, class)),
            Type::Own(wanted) => {
                self.counterpart(class).is_some_and(|it| self.reader.ancestry(it).any(|it| it == *wanted))
            }
            other => matches!(other, Type::Ref(_) | Type::Unknown),
        }
    }

    /// A place for one class may hold any that extends it.
    fn check_heirs(&self, class: ClassId, read: TypeId, place: &str) -> Result<(), String> {
        let is_heir = |&heir: &ClassId| {
            self.writer.ancestry(heir).any(|it| it == class) && self.counterpart(heir).is_some()
        };
        let left_out =
            (0..self.writer.classes.len()).filter(is_heir).find(|&it| !self.takes_object(read, it));
        left_out.map_or(Ok(()), |heir| {
            let (heir, read) = (&self.writer.classes[heir].name, self.reader.name(read, 3));
            Err(format!("`{place}` may hold a `{heir}`, which cannot be read as {read}"))
        })
    }

    /// A reader would prefer a variant that fits a value together with what was dropped from it.
    fn check_stays_buried(&self, written: TypeId, variant: TypeId, place: &str) -> Result<(), String> {
        let within = [place.into()];
        if !self.buried.iter().any(|it| is_listed(&within, it)) {
            return Ok(());
        }
        let trial = |waived, buried| {
            let (assumed, trial) = (self.assumed.clone(), Comparison::new(self.writer, self.reader, waived));
            Comparison { may_drop: &within, buried, assumed, ..trial }.check(written, variant, place)
        };
        let unknown = [self.waived, self.buried].concat();
        trial(&unknown, &[]).map_or(Ok(()), |()| trial(self.waived, self.buried))
    }

    /// As a reader does, this takes the variant that drops least.
    fn choose(
        &mut self,
        written: TypeId,
        read: TypeId,
        variants: &[TypeId],
        place: &str,
    ) -> Result<(), String> {
        variants.iter().try_for_each(|&variant| self.check_stays_buried(written, variant, place))?;
        let (before, mut best) = (self.dropped.len(), None::<Vec<String>>);
        let mut errors = Vec::new();
        for &variant in variants {
            let result = self.check(written, variant, place);
            let dropped = self.dropped.split_off(before);
            match result {
                Ok(()) if dropped.is_empty() => return Ok(()),
                Ok(()) => best = best.filter(|best| best.len() <= dropped.len()).or(Some(dropped)),
                Err(error) if self.is_akin(written, variant) => errors.push(error),
                Err(_) => {}
            }
        }
        self.dropped
            .extend(best.ok_or_else(|| errors.pop().unwrap_or_else(|| self.mismatch(written, read, place)))?);
        Ok(())
    }

    /// Whether the two are lists, or objects with the same tags.
    fn is_akin(&self, written: TypeId, read: TypeId) -> bool {
        let (writer, reader) = (&self.writer.types, &self.reader.types);
        match (&writer[written], &reader[read]) {
            (Type::List { .. }, Type::List { .. }) => true,
            (Type::Object { properties: from, .. }, Type::Object { properties: to, .. }) => from
                .iter()
                .filter(|(_, of)| matches!(writer[*of], Type::Literal(_)))
                .all(|(name, of)| to.iter().any(|other| other.0 == *name && reader[other.1] == writer[*of])),
            _ => false,
        }
    }
}
