//! Types that are made from others: `&`, `keyof`, indexing, and the standard library's.

use crate::program::{Literal, Type, TypeId};
use crate::types::{Properties, Types, set};

impl Types<'_, '_> {
    /// The names in a union of literals.
    fn names(&self, keys: TypeId) -> Option<Vec<String>> {
        let name = |key| match self.get(key)? {
            Type::Literal(Literal::String(name)) => Some(name),
            Type::Literal(Literal::Number(bits)) => Some(f64::from_bits(bits).to_string()),
            _ => None,
        };
        self.variants(keys).into_iter().map(name).collect()
    }

    fn each_variant(
        &mut self,
        of: TypeId,
        mut change: impl FnMut(&mut Self, TypeId) -> Option<TypeId>,
    ) -> Option<TypeId> {
        let changed =
            self.variants(of).into_iter().map(|variant| change(self, variant)).collect::<Option<_>>()?;
        Some(self.union(changed))
    }

    fn without(&mut self, of: TypeId, unwanted: &[Type]) -> TypeId {
        let mut kept = self.variants(of);
        kept.retain(|&variant| self.get(variant).is_none_or(|it| !unwanted.contains(&it)));
        self.union(kept)
    }

    fn reshaped(&mut self, of: TypeId, change: impl Fn(&mut Self, &mut Properties)) -> Option<TypeId> {
        self.each_variant(of, |types, variant| match types.get(variant)? {
            Type::Object { mut properties, rest } => {
                change(types, &mut properties);
                Some(types.add(Type::Object { properties, rest }))
            }
            // As in `Ref<Pick<Ledger, "balance">>`.
            Type::Own(_) | Type::Ref(_) => Some(variant),
            _ => None,
        })
    }

    fn picked(&mut self, of: TypeId, names: &[String]) -> Option<TypeId> {
        let Type::Object { mut properties, rest } = self.get(of)? else {
            return self.reshaped(of, |_, _| {});
        };
        properties.retain(|it| names.contains(&it.0));
        for name in names {
            if properties.iter().all(|it| it.0 != *name) {
                properties.push((name.clone(), rest?));
            }
        }
        Some(self.add(Type::Object { properties, rest: None }))
    }

    fn classes_as_data(&mut self, of: TypeId, is_picked: &dyn Fn(&str) -> bool) -> Option<TypeId> {
        self.each_variant(of, |types, variant| match types.get(variant)? {
            Type::Own(class) if types.picked_from.insert(class) => {
                let data = crate::classes::as_data(types, class, is_picked);
                types.picked_from.remove(&class);
                data.or(Some(variant))
            }
            _ => Some(variant),
        })
    }

    pub fn awaited(&mut self, of: TypeId) -> TypeId {
        let inner = |types: &mut Self, it| {
            Some(if let Some(Type::Promise(inner)) = types.get(it) { inner } else { it })
        };
        self.each_variant(of, inner).unwrap_or(of)
    }

    pub fn standard(&mut self, name: &str, arguments: &[TypeId]) -> Option<TypeId> {
        match (name, arguments) {
            ("Uint8Array", _) => Some(self.add(Type::Bytes)),
            ("Readonly", &[of]) => Some(of),
            ("Array" | "ReadonlyArray", &[of]) => Some(self.list(of)),
            ("Promise" | "PromiseLike", &[of]) => Some(self.add(Type::Promise(of))),
            ("Awaited", &[of]) => Some(self.awaited(of)),
            ("NonNullable", &[of]) => Some(self.without(of, &[Type::Null, Type::Undefined])),
            ("Partial", &[of]) => self
                .reshaped(of, |types, all| all.iter_mut().for_each(|it| it.1 = types.optional(it.1, true))),
            ("Required", &[of]) => self.reshaped(of, |types, all| {
                all.iter_mut().for_each(|it| it.1 = types.without(it.1, &[Type::Undefined]))
            }),
            ("Pick" | "Omit", &[of, keys]) => {
                let names = self.names(keys)?;
                let is_picked = |it: &str| names.iter().any(|named| named == it) == (name == "Pick");
                let of = self.classes_as_data(of, &is_picked)?;
                // The keys of a union are those that all of its variants have.
                let variants: Vec<_> = self.variants(of).into_iter().filter_map(|it| self.get(it)).collect();
                let is_key = |key: &str| {
                    variants.iter().all(|it| match it {
                        Type::Object { properties, rest: None } => properties.iter().any(|it| it.0 == key),
                        _ => true,
                    })
                };
                if name == "Pick" {
                    return self.each_variant(of, |types, variant| types.picked(variant, &names));
                }
                self.reshaped(of, |_, all| all.retain(|it| is_picked(&it.0) && is_key(&it.0)))
            }
            ("Exclude", &[of, unwanted]) => {
                let is_exact = |it: &Type| matches!(it, Type::Literal(_) | Type::Null | Type::Undefined);
                let unwanted = self.variants(unwanted).into_iter().map(|it| self.get(it).filter(is_exact));
                Some(self.without(of, &unwanted.collect::<Option<Vec<_>>>()?))
            }
            ("Record", &[keys, of]) => Some(match self.get(keys)? {
                Type::String | Type::Number => {
                    self.add(Type::Object { properties: Vec::new(), rest: Some(of) })
                }
                _ => self.add(Type::Object {
                    properties: self.names(keys)?.into_iter().map(|it| (it, of)).collect(),
                    rest: None,
                }),
            }),
            _ => None,
        }
    }

    pub fn keys_of(&mut self, of: TypeId) -> Option<TypeId> {
        let Type::Object { properties, rest: None } = self.get(of)? else { return None };
        let names = properties.iter().map(|(name, _)| self.text(name)).collect();
        Some(self.union(names))
    }

    pub fn indexed(&mut self, of: TypeId, index: TypeId) -> Option<TypeId> {
        self.each_variant(of, |types, variant| {
            let found = match (types.get(variant)?, types.get(index)?) {
                (Type::List { items, rest }, Type::Number) => items.into_iter().chain(rest).collect(),
                (Type::Object { properties, .. }, _) => {
                    let property = |name| properties.iter().find(|it| it.0 == name).map(|it| it.1);
                    types.names(index)?.into_iter().map(property).collect::<Option<_>>()?
                }
                _ => return None,
            };
            Some(types.union(found))
        })
    }

    /// Their intersection.
    pub fn both(&mut self, one: TypeId, other: TypeId) -> Option<TypeId> {
        use Type::*;
        Some(match (self.get(one)?, self.get(other)?) {
            (Method(_), Method(_)) => self.union(vec![one, other]),
            (left, right) if left == right || right == Unknown => one,
            (Unknown, _) => other,
            (Union(_), _) => self.each_variant(one, |types, one| types.both(one, other))?,
            (_, Union(_)) => self.each_variant(other, |types, other| types.both(one, other))?,
            // A brand, as in `string & { brand: "id" }`.
            (String | Number | BigInt, Object { .. } | Unsupported(_)) => one,
            (Object { .. } | Unsupported(_), String | Number | BigInt) => other,
            (Literal(literal), right) if literal.widened() == right => one,
            (left, Literal(literal)) if literal.widened() == left => other,
            (Literal(_) | Undefined | Null, _) | (_, Literal(_) | Undefined | Null) => self.union(Vec::new()),
            (Ref(one), Ref(other)) => self.both(one, other).map(|both| self.add(Ref(both)))?,
            (Object { mut properties, rest }, Object { properties: more, rest: None }) => {
                for (name, of) in more {
                    let known = properties.iter().find(|it| it.0 == name).map(|it| it.1);
                    set(
                        &mut properties,
                        &name,
                        known.map_or(Some(of), |it| self.nested(|types| types.both(it, of)))?,
                    );
                }
                self.add(Object { properties, rest })
            }
            _ => return None,
        })
    }
}
