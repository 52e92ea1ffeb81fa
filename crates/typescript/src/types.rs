//! Reading types from their syntax. There is no checker here, so a type that takes one to work out is unsupported.

use std::collections::{HashMap, HashSet};

use oxc_ast::ast::*;
use oxc_span::{GetSpan, Span};

use crate::classes::{self, Declared};
use crate::names::{Named, Space};
use crate::program::{ClassId, Literal, Type, TypeId, UNKNOWN};
use crate::sources::{FileId, Sources};

/// A generic type can make a new one at every level.
const MAX_NESTED_NAMES: usize = 100;
const MAX_TYPES: usize = 50_000;

pub type Properties = Vec<(String, TypeId)>;

#[derive(Clone)]
pub struct Scope<'a> {
    pub file: FileId,
    parameters: Vec<(&'a str, TypeId)>,
    pub this: Option<TypeId>,
}

impl Scope<'_> {
    pub fn of_file(file: FileId) -> Self {
        Self { file, parameters: Vec::new(), this: None }
    }
}

enum Slot {
    /// A named type that is being read.
    Pending,
    Same(TypeId),
    Is(Type),
}

pub struct Types<'s, 'a> {
    pub sources: &'s Sources<'a>,
    pub classes: &'s [Declared<'a>],
    slots: Vec<Slot>,
    interned: HashMap<Type, TypeId>,
    /// By the place of the declaration, and its arguments.
    named: HashMap<(FileId, Span, Vec<TypeId>), TypeId>,
    /// Those of each [`Type::Method`].
    parameter_lists: HashMap<TypeId, TypeId>,
    pub depth: usize,
    /// The classes whose fields are being read as plain data.
    pub picked_from: HashSet<ClassId>,
}

impl<'s, 'a> Types<'s, 'a> {
    pub fn new(sources: &'s Sources<'a>, classes: &'s [Declared<'a>]) -> Self {
        let (slots, interned) = (vec![Slot::Is(Type::Unknown)], [(Type::Unknown, UNKNOWN)].into());
        Self {
            sources,
            classes,
            slots,
            interned,
            named: HashMap::new(),
            parameter_lists: HashMap::new(),
            depth: 0,
            picked_from: HashSet::new(),
        }
    }

    pub fn own(&self, class: &Class<'_>) -> Option<ClassId> {
        self.classes.iter().position(|it| std::ptr::addr_eq(it.class, class))
    }

    pub fn add(&mut self, new: Type) -> TypeId {
        *self.interned.entry(new.clone()).or_insert_with(|| {
            self.slots.push(Slot::Is(new));
            self.slots.len() - 1
        })
    }

    fn resolved(&self, id: TypeId) -> TypeId {
        if let Slot::Same(other) = self.slots[id] { self.resolved(other) } else { id }
    }

    /// `None` while it is being read.
    pub fn get(&self, id: TypeId) -> Option<Type> {
        if let Slot::Is(known) = &self.slots[self.resolved(id)] { Some(known.clone()) } else { None }
    }

    /// The variants of a union, and of those within it. Any other type is its own.
    pub fn variants(&self, id: TypeId) -> Vec<TypeId> {
        let (mut variants, mut seen, mut left) = (Vec::new(), HashSet::new(), vec![id]);
        while let Some(id) = left.pop().map(|id| self.resolved(id)) {
            match self.get(id) {
                _ if !seen.insert(id) => {}
                Some(Type::Union(more)) => left.extend(more.iter().rev()),
                _ => variants.push(id),
            }
        }
        variants
    }

    pub fn union(&mut self, variants: Vec<TypeId>) -> TypeId {
        if let [only] = variants[..] { only } else { self.add(Type::Union(variants)) }
    }

    pub fn optional(&mut self, of: TypeId, is_optional: bool) -> TypeId {
        let undefined = self.add(Type::Undefined);
        if is_optional { self.union(vec![of, undefined]) } else { of }
    }

    pub fn list(&mut self, of: TypeId) -> TypeId {
        self.add(Type::List { items: Vec::new(), rest: Some(of) })
    }

    pub fn unsupported(&mut self, scope: &Scope<'_>, span: Span, why: &str) -> TypeId {
        let file = &self.sources.files[scope.file];
        let text = span.source_text(file.tree.source_text).lines().next().unwrap_or_default();
        self.add(Type::Unsupported(format!("`{text:.60}` at {} {why}", file.place(span))))
    }

    /// Why values cannot be checked against it, if they cannot.
    pub fn problem(&self, id: TypeId) -> Option<String> {
        let (mut seen, mut left) = (HashSet::new(), vec![id]);
        while let Some(id) = left.pop() {
            match self.get(id).filter(|_| seen.insert(id)) {
                Some(Type::Unsupported(why)) => return Some(why),
                Some(Type::Method(_)) => {
                    return Some(
                        "a function cannot be stored or sent; an object with methods is a `Ref<T>`".into(),
                    );
                }
                Some(Type::List { items, rest }) => left.extend(items.into_iter().chain(rest)),
                Some(Type::Object { properties, rest }) => {
                    left.extend(properties.iter().map(|it| it.1).chain(rest))
                }
                Some(Type::Union(variants)) => left.extend(variants),
                Some(Type::Promise(of) | Type::Resolver(of)) => left.push(of),
                _ => {}
            }
        }
        None
    }

    /// The type itself, or its problem, so that a call can be refused before it is sent.
    pub fn or_problem(&mut self, id: TypeId) -> TypeId {
        self.problem(id).map_or(id, |why| self.add(Type::Unsupported(why)))
    }

    /// Also gives the program's `parameters`.
    pub fn finish(mut self) -> (Vec<Type>, Vec<TypeId>) {
        let (mut all, mut parameters) = (Vec::new(), Vec::new());
        while all.len() < self.slots.len() {
            parameters.push(self.parameter_lists.get(&self.resolved(all.len())).copied().unwrap_or(UNKNOWN));
            all.push(match self.get(all.len()).expect("all have been read") {
                Type::Union(_) => Type::Union(self.variants(all.len())),
                Type::Method(result) => Type::Method(self.or_problem(result)),
                other => other,
            });
        }
        (all, parameters)
    }

    /// The items and the rest of their list.
    pub fn parameters(
        &mut self,
        all: &'a FormalParameters<'a>,
        scope: &Scope<'a>,
    ) -> (Vec<TypeId>, Option<TypeId>) {
        let mut items = Vec::new();
        for it in &all.items {
            let of = self.annotated(it.type_annotation.as_deref(), scope);
            let of = of.or_else(|| self.infer(it.initializer.as_ref()?, false, scope));
            let of = of.unwrap_or_else(|| self.unsupported(scope, it.span, "needs a type"));
            items.push(self.optional(of, it.optional || it.initializer.is_some()));
        }
        let Some(it) = &all.rest else { return (items, None) };
        match self.annotated(it.type_annotation.as_deref(), scope).and_then(|of| self.get(of)) {
            Some(Type::List { items: more, rest }) => ([items, more].concat(), rest),
            _ => (items, Some(self.unsupported(scope, it.span, "needs the type of an array"))),
        }
    }

    /// Each is a type of its own, since its parameters are kept beside it.
    fn method(&mut self, parameters: &'a FormalParameters<'a>, result: TypeId, scope: &Scope<'a>) -> TypeId {
        let (items, rest) = self.parameters(parameters, scope);
        let list = self.add(Type::List { items, rest });
        self.parameter_lists.insert(self.slots.len(), list);
        self.slots.push(Slot::Is(Type::Method(result)));
        self.slots.len() - 1
    }

    pub fn annotated(&mut self, it: Option<&'a TSTypeAnnotation<'a>>, scope: &Scope<'a>) -> Option<TypeId> {
        it.map(|it| self.of(&it.type_annotation, scope))
    }

    /// What a method's caller gets. The kernel follows a promise that it returns.
    pub fn result(
        &mut self,
        stated: Option<&'a TSTypeAnnotation<'a>>,
        name: Span,
        scope: &Scope<'a>,
    ) -> TypeId {
        match self.annotated(stated, scope) {
            Some(stated) => self.awaited(stated),
            None => self.unsupported(scope, name, "must state its result's type before a vat can call it"),
        }
    }

    fn all_of(&mut self, all: &'a [TSType<'a>], scope: &Scope<'a>) -> Vec<TypeId> {
        all.iter().map(|it| self.of(it, scope)).collect()
    }

    pub fn of(&mut self, syntax: &'a TSType<'a>, scope: &Scope<'a>) -> TypeId {
        let read = self.read(syntax, scope);
        read.unwrap_or_else(|| self.unsupported(scope, syntax.span(), "is not a type that a vat can check"))
    }

    fn read(&mut self, syntax: &'a TSType<'a>, scope: &Scope<'a>) -> Option<TypeId> {
        let simple = match syntax {
            TSType::TSAnyKeyword(_) | TSType::TSUnknownKeyword(_) => Type::Unknown,
            TSType::TSUndefinedKeyword(_) => Type::Undefined,
            TSType::TSVoidKeyword(_) => Type::Void,
            TSType::TSNullKeyword(_) => Type::Null,
            TSType::TSBooleanKeyword(_) => Type::Boolean,
            TSType::TSNumberKeyword(_) => Type::Number,
            TSType::TSBigIntKeyword(_) => Type::BigInt,
            TSType::TSStringKeyword(_) => Type::String,
            TSType::TSNeverKeyword(_) => Type::Union(Vec::new()),
            TSType::TSThisType(_) => return scope.this,
            TSType::TSLiteralType(it) => Type::Literal(crate::constants::literal_type(&it.literal)?),
            TSType::TSParenthesizedType(it) => return self.read(&it.type_annotation, scope),
            TSType::TSArrayType(it) => {
                Type::List { items: Vec::new(), rest: Some(self.of(&it.element_type, scope)) }
            }
            TSType::TSTupleType(it) => self.tuple(&it.element_types, scope)?,
            TSType::TSNamedTupleMember(it) => {
                let of = self.of(it.element_type.as_ts_type()?, scope);
                return Some(self.optional(of, it.optional));
            }
            TSType::TSUnionType(it) => Type::Union(self.all_of(&it.types, scope)),
            TSType::TSIntersectionType(it) => {
                return self
                    .all_of(&it.types, scope)
                    .into_iter()
                    .try_fold(UNKNOWN, |all, one| self.both(all, one));
            }
            TSType::TSTypeLiteral(it) => self.members(it.members.iter(), Vec::new(), None, scope)?,
            TSType::TSFunctionType(it) => {
                let scope = self.generic(it.type_parameters.as_deref(), scope);
                let result = self.result(Some(&it.return_type), it.span, &scope);
                return Some(self.method(&it.params, result, &scope));
            }
            TSType::TSTypeOperatorType(it) => {
                let of = self.of(&it.type_annotation, scope);
                return if it.operator == TSTypeOperatorOperator::Keyof {
                    self.keys_of(of)
                } else {
                    Some(of)
                };
            }
            TSType::TSIndexedAccessType(it) => {
                let (of, index) = (self.of(&it.object_type, scope), self.of(&it.index_type, scope));
                return self.indexed(of, index);
            }
            TSType::TSTypeQuery(it) => {
                let named =
                    self.sources.search(Space::Value).type_name(scope.file, it.expr_name.as_ts_type_name()?);
                return self.of_constant(named?, true);
            }
            TSType::TSTypeReference(it) => {
                return self.reference(&it.type_name, it.type_arguments.as_deref(), scope, true);
            }
            _ => return None,
        };
        Some(self.add(simple))
    }

    fn tuple(&mut self, elements: &'a [TSTupleElement<'a>], scope: &Scope<'a>) -> Option<Type> {
        let (mut items, mut rest) = (Vec::new(), None);
        for element in elements {
            match element {
                _ if rest.is_some() => return None,
                TSTupleElement::TSOptionalType(it) => {
                    let of = self.of(&it.type_annotation, scope);
                    items.push(self.optional(of, true));
                }
                TSTupleElement::TSRestType(it) => {
                    let of = self.of(&it.type_annotation, scope);
                    let Type::List { items: more, rest: last } = self.get(of)? else { return None };
                    items.extend(more);
                    rest = last;
                }
                other => items.push(self.of(other.as_ts_type()?, scope)),
            }
        }
        Some(Type::List { items, rest })
    }

    fn members(
        &mut self,
        members: impl Iterator<Item = &'a TSSignature<'a>>,
        mut properties: Properties,
        mut rest: Option<TypeId>,
        scope: &Scope<'a>,
    ) -> Option<Type> {
        let mut overloads = HashMap::<_, Vec<_>>::new();
        for member in members {
            let (key, of) = match member {
                TSSignature::TSPropertySignature(it) => {
                    let of = self.annotated(it.type_annotation.as_deref(), scope)?;
                    (&it.key, self.optional(of, it.optional))
                }
                TSSignature::TSMethodSignature(it) => {
                    let scope = self.generic(it.type_parameters.as_deref(), scope);
                    let result = self.result(it.return_type.as_deref(), it.key.span(), &scope);
                    let all = overloads.entry(it.key.static_name()?).or_default();
                    all.push(self.method(&it.params, result, &scope));
                    (&it.key, self.union(all.clone()))
                }
                TSSignature::TSIndexSignature(it) => {
                    rest = self.annotated(Some(&it.type_annotation), scope);
                    continue;
                }
                _ => return None,
            };
            set(&mut properties, &key.static_name()?, of);
        }
        Some(Type::Object { properties, rest })
    }

    /// The scope within a generic method or class, whose arguments no value shows.
    pub fn generic(
        &mut self,
        parameters: Option<&'a TSTypeParameterDeclaration<'a>>,
        scope: &Scope<'a>,
    ) -> Scope<'a> {
        let mut inner = scope.clone();
        for it in parameters.iter().flat_map(|it| &it.params) {
            let unknown =
                self.unsupported(scope, it.name.span, "is a type parameter, which cannot be checked");
            inner.parameters.push((it.name.name.as_str(), unknown));
        }
        inner
    }

    fn applied(
        &mut self,
        file: FileId,
        parameters: Option<&'a TSTypeParameterDeclaration<'a>>,
        arguments: &[TypeId],
    ) -> Option<Scope<'a>> {
        let mut scope = Scope::of_file(file);
        for (place, parameter) in parameters.iter().flat_map(|it| &it.params).enumerate() {
            let given = arguments.get(place).copied();
            let argument = given.or_else(|| parameter.default.as_ref().map(|it| self.of(it, &scope)))?;
            scope.parameters.push((parameter.name.name.as_str(), argument));
        }
        Some(scope)
    }

    /// Unless `may_be_pending`, a type that is being read is read again, for its parts.
    fn reference(
        &mut self,
        name: &'a TSTypeName<'a>,
        arguments: Option<&'a TSTypeParameterInstantiation<'a>>,
        scope: &Scope<'a>,
        may_be_pending: bool,
    ) -> Option<TypeId> {
        let text = name.span().source_text(self.sources.files[scope.file].tree.source_text);
        if let Some(&(_, argument)) = scope.parameters.iter().rfind(|it| it.0 == text) {
            return Some(argument);
        }
        let arguments = arguments.map_or(Vec::new(), |it| self.all_of(&it.params, scope));
        let first = arguments.first().copied().unwrap_or(UNKNOWN);
        let Some(named) = self.sources.search(Space::Type).type_name(scope.file, name) else {
            return self.standard(text, &arguments);
        };
        let key = match &named {
            Named::Sdk("Ref" | "Stored") => return Some(self.add(Type::Ref(first))),
            Named::Sdk("Sent") => return Some(self.add(Type::Promise(first))),
            Named::Sdk("Resolver") => return Some(self.add(Type::Resolver(first))),
            Named::Sdk("Frozen") => return Some(first),
            Named::Sdk("Code" | "Effect") => return Some(self.add(Type::String)),
            Named::Npm => {
                return Some(self.unsupported(
                    scope,
                    name.span(),
                    "is a package's type; write it out, or use `unknown`",
                ));
            }
            Named::Class(_, class) if let Some(class) = self.own(class) => {
                return Some(self.add(Type::Own(class)));
            }
            Named::Class(file, it) => (*file, it.span, arguments),
            Named::Alias(file, it) => (*file, it.span, arguments),
            Named::Interface(file, all) => (*file, all[0].span, arguments),
            _ => return None,
        };
        if let Some(&known) = self.named.get(&key).filter(|it| may_be_pending || self.get(**it).is_some()) {
            return Some(known);
        }
        let id = self.slots.len();
        self.slots.push(Slot::Pending);
        self.named.entry(key.clone()).or_insert(id);
        let read =
            self.nested(|types| types.declared(named, &key.2)).filter(|read| self.resolved(*read) != id);
        self.slots[id] = Slot::Same(
            read.unwrap_or_else(|| self.unsupported(scope, name.span(), "cannot be stored or sent")),
        );
        Some(id)
    }

    /// Follows a name, unless there is no end to that.
    pub fn nested<T>(&mut self, follow: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        self.depth += 1;
        let found =
            if self.depth <= MAX_NESTED_NAMES && self.slots.len() < MAX_TYPES { follow(self) } else { None };
        self.depth -= 1;
        found
    }

    fn declared(&mut self, named: Named<'a>, arguments: &[TypeId]) -> Option<TypeId> {
        let declared = match named {
            Named::Alias(file, alias) => {
                let scope = self.applied(file, alias.type_parameters.as_deref(), arguments)?;
                return Some(self.of(&alias.type_annotation, &scope));
            }
            Named::Interface(file, all) => {
                let scope = self.applied(file, all[0].type_parameters.as_deref(), arguments)?;
                let (mut inherited, mut rest) = (Vec::new(), None);
                for parent in all.iter().flat_map(|it| &it.extends) {
                    let parent =
                        self.reference(&parent.type_name, parent.type_arguments.as_deref(), &scope, false)?;
                    let Type::Object { properties, rest: more } = self.get(parent)? else { return None };
                    properties.iter().for_each(|(name, of)| set(&mut inherited, name, *of));
                    rest = more.or(rest);
                }
                self.members(all.iter().flat_map(|it| &it.body.body), inherited, rest, &scope)?
            }
            // Another vat's class.
            Named::Class(file, class) => {
                let mut properties = Vec::new();
                for (file, class) in classes::lineage(self.sources, file, class)? {
                    for (name, method) in
                        classes::methods(class).filter(|(name, it)| classes::is_public(name, it))
                    {
                        let scope = self.generic(class.type_parameters.as_deref(), &Scope::of_file(file));
                        let result = classes::result(self, method, &scope);
                        let scope = self.generic(method.value.type_parameters.as_deref(), &scope);
                        set(&mut properties, &name, self.method(&method.value.params, result, &scope));
                    }
                }
                Type::Ref(self.add(Type::Object { properties, rest: None }))
            }
            _ => return None,
        };
        Some(self.add(declared))
    }

    pub fn text(&mut self, text: &str) -> TypeId {
        self.add(Type::Literal(Literal::String(text.into())))
    }
}

pub fn set(properties: &mut Properties, name: &str, of: TypeId) {
    match properties.iter_mut().find(|it| it.0 == name) {
        Some(known) => known.1 = of,
        None => properties.push((name.into(), of)),
    }
}
