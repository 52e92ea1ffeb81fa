//! Describing a vat's stored classes: what they store, and which of their methods may be called with what.

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use oxc_ast::ast::*;
use oxc_ast_visit::Visit;
use oxc_span::GetSpan;

use crate::constants::{items, properties, text};
use crate::names::{Named, Space, declared};
use crate::program::{self, ClassId, Field, Method, Schema, Type, TypeId, UNKNOWN, Waivers};
use crate::sources::{ENTRY, FileId, Origin, Sources};
use crate::types::{Scope, Types};

/// Only the kernel calls these, however they are declared.
const HOOKS: [&str; 7] =
    ["constructor", "onUpgrade", "onSendFailed", "onCancel", "onBroken", "onGroupEnd", "onTakeOver"];

pub struct Declared<'a> {
    pub class: &'a Class<'a>,
    name: &'a str,
    file: FileId,
}

/// The class that extends `Stored`, and each from there down to this one. `None` if it is no stored class.
pub fn lineage<'a>(
    sources: &Sources<'a>,
    file: FileId,
    class: &'a Class<'a>,
) -> Option<Vec<(FileId, &'a Class<'a>)>> {
    let mut lineage = vec![(file, class)];
    loop {
        let (file, class) = lineage[0];
        match sources.search(Space::Value).expression(file, &class.heritage.as_ref()?.expression)? {
            Named::Sdk("Stored") => return Some(lineage),
            Named::Class(file, parent) if lineage.iter().all(|it| !std::ptr::eq(it.1, parent)) => {
                lineage.insert(0, (file, parent));
            }
            _ => return None,
        }
    }
}

pub fn find<'a>(sources: &Sources<'a>) -> Result<Vec<Declared<'a>>> {
    let mut classes = Vec::new();
    for file in sources.running() {
        for (name, named) in sources.files[file].tree.body.iter().flat_map(|it| declared(file, it)) {
            if let Named::Class(_, class) = named
                && lineage(sources, file, class).is_some()
            {
                if let Some(key) = class
                    .body
                    .body
                    .iter()
                    .filter_map(|it| it.property_key())
                    .find(|it| it.is_private_identifier())
                {
                    bail!(
                        sources.files[file]
                            .error(key.span(), "a stored class cannot have a `#` member; use `private`")
                    );
                }
                classes.push(Declared { class, name, file });
            }
        }
    }
    Ok(classes)
}

pub fn methods<'a>(class: &'a Class<'a>) -> impl Iterator<Item = (Cow<'a, str>, &'a MethodDefinition<'a>)> {
    class.body.body.iter().filter_map(|member| match member {
        ClassElement::MethodDefinition(it) if !it.r#static && !it.kind.is_accessor() => {
            Some((it.key.static_name()?, &**it))
        }
        _ => None,
    })
}

fn fields<'a>(class: &'a Class<'a>, are_static: bool) -> impl Iterator<Item = &'a PropertyDefinition<'a>> {
    class.body.body.iter().filter_map(move |member| match member {
        ClassElement::PropertyDefinition(it) if it.r#static == are_static => Some(&**it),
        _ => None,
    })
}

pub fn is_public(name: &str, method: &MethodDefinition<'_>) -> bool {
    matches!(method.accessibility, None | Some(TSAccessibility::Public))
        && !name.starts_with('_')
        && !HOOKS.contains(&name)
}

/// Whether a function's own body returns a value.
struct Returns(bool);

impl<'a> Visit<'a> for Returns {
    fn visit_return_statement(&mut self, it: &ReturnStatement<'a>) {
        self.0 |= it.argument.is_some();
    }

    fn visit_expression(&mut self, _: &Expression<'a>) {}

    fn visit_declaration(&mut self, _: &Declaration<'a>) {}
}

pub fn result<'a>(types: &mut Types<'_, 'a>, method: &'a MethodDefinition<'a>, scope: &Scope<'a>) -> TypeId {
    let (function, mut returns) = (&method.value, Returns(method.value.body.is_none()));
    function.body.iter().for_each(|body| returns.visit_function_body(body));
    if function.return_type.is_none() && !returns.0 {
        return types.add(Type::Void);
    }
    let scope = types.generic(function.type_parameters.as_deref(), scope);
    types.result(function.return_type.as_deref(), method.key.span(), &scope)
}

/// Also gives the root's routine methods, in the form that the kernel looks for.
pub fn describe(mut types: Types<'_, '_>) -> Result<(program::Program, String)> {
    let sources = types.sources;
    let root = match sources.search(Space::Value).exported(&Origin::File(ENTRY), "default") {
        Some(Named::Class(_, class)) => types.own(class).filter(|_| !class.r#abstract),
        _ => None,
    };
    let entry = &sources.files[ENTRY].name;
    let root = root.with_context(|| {
        format!("{entry} must have its root's class: `export default class Name extends Stored`")
    })?;
    let described = (0..types.classes.len()).map(|id| describe_class(&mut types, id));
    let (classes, methods): (Vec<_>, Vec<_>) = described.collect::<Result<_>>()?;
    check_apart(classes.iter().map(|class| (&*class.stored_as, &*class.name)))?;

    let reading = Reading::new(&mut types, root);
    let listed = |name| {
        let list =
            reading.setting(name, "[\"Class.field\"]", |it| items(it)?.into_iter().map(text).collect());
        list.map(Option::unwrap_or_default)
    };
    let (dropped, despite_open_calls, unchecked) =
        (listed("dropped")?, listed("despiteOpenCalls")?, listed("unchecked")?);
    let routine = reading.routine(&methods[root])?;
    let (types, parameters) = types.finish();
    let schema = Schema { types, classes, root };
    Ok((
        program::Program {
            schema,
            methods,
            parameters,
            waivers: Waivers { dropped, despite_open_calls, unchecked },
        },
        routine,
    ))
}

/// Takes each name that something is stored as, and what to call it.
fn check_apart<'n>(all: impl Iterator<Item = (&'n str, &'n str)>) -> Result<()> {
    let mut numbered = HashMap::new();
    for (stored_as, name) in all {
        if let Some(other) = numbered.insert(program::number(stored_as), name) {
            bail!("`{other}` and `{name}` would be stored under one name; rename one");
        }
    }
    Ok(())
}

fn describe_class(types: &mut Types<'_, '_>, id: ClassId) -> Result<(program::Class, Vec<Method>)> {
    let Declared { class, name, file } = types.classes[id];
    let lineage = lineage(types.sources, file, class).into_iter().flatten();
    let lineage: Vec<_> = lineage.filter_map(|(_, class)| types.own(class)).collect();
    let mut all_fields = Vec::<Field>::new();
    let mut all_methods = vec![Method {
        name: "constructor".into(),
        place: types.sources.files[file].place(class.span),
        is_public: false,
        parameter_names: Vec::new(),
        parameters: types.add(Type::List { items: Vec::new(), rest: None }),
        result: UNKNOWN,
    }];
    for &ancestor in &lineage {
        let mut reading = Reading::new(types, ancestor);
        // Even a class with no fields of its own must not seem to migrate or rename one.
        for setting in ["migrations", "renamed"] {
            reading.setting_for("", setting, "{ field: … }", Some)?;
        }
        for field in fields(reading.class, false) {
            let field = reading.field(field, &all_fields)?;
            all_fields.retain(|other| other.name != field.name);
            all_fields.push(field);
        }
        for member in reading.class.body.body.iter().filter(|it| !it.r#static()) {
            if member.method_definition_kind().is_some_and(|it| it.is_accessor()) {
                all_fields.retain(|field| member.static_name().is_none_or(|name| name != field.name));
            }
        }
        for (name, method) in methods(reading.class) {
            all_methods.retain(|other| other.name != name);
            all_methods.push(reading.method(&name, method)?);
        }
    }
    check_apart(all_fields.iter().map(|field| (&*field.stored_as, &*field.name)))?;
    let stored_as = Reading::new(types, id).setting("storedAs", "\"OldName\"", text)?.unwrap_or(name.into());
    let parent = lineage.iter().copied().nth_back(1);
    Ok((program::Class { name: name.into(), stored_as, parent, fields: all_fields }, all_methods))
}

/// The public fields and getters of a class that are picked, as a type of plain data. `None` if a method or a map is picked too.
pub fn as_data(types: &mut Types<'_, '_>, id: ClassId, is_picked: &dyn Fn(&str) -> bool) -> Option<TypeId> {
    let (Declared { class, file, .. }, mut properties) = (&types.classes[id], Vec::new());
    for (_, class) in lineage(types.sources, *file, class)? {
        if methods(class).any(|(name, it)| is_public(&name, it) && is_picked(&name)) {
            return None;
        }
        let id = types.own(class)?;
        for field in
            fields(class, false).filter(|it| matches!(it.accessibility, None | Some(TSAccessibility::Public)))
        {
            if let Some(name) = field.key.static_name().filter(|it| is_picked(it)) {
                let (None, of) = Reading::new(types, id).field_types(field).ok()? else { return None };
                crate::types::set(&mut properties, &name, of);
            }
        }
        for member in &class.body.body {
            if let ClassElement::MethodDefinition(it) = member
                && (it.kind == MethodDefinitionKind::Get && !it.r#static)
                && matches!(it.accessibility, None | Some(TSAccessibility::Public))
                && let Some(name) = it.key.static_name().filter(|it| is_picked(it))
            {
                let scope = Reading::new(types, id).scope;
                let of = types.annotated(it.value.return_type.as_deref(), &scope);
                let of = of.unwrap_or_else(|| types.unsupported(&scope, it.key.span(), "needs a type"));
                crate::types::set(&mut properties, &name, of);
            }
        }
    }
    (!properties.is_empty()).then(|| types.add(Type::Object { properties, rest: None }))
}

/// Reads the members that one class declares itself.
struct Reading<'t, 's, 'a> {
    types: &'t mut Types<'s, 'a>,
    id: ClassId,
    class: &'a Class<'a>,
    file: &'s crate::sources::File<'a>,
    scope: Scope<'a>,
}

impl<'t, 's, 'a> Reading<'t, 's, 'a> {
    fn new(types: &'t mut Types<'s, 'a>, id: ClassId) -> Self {
        let Declared { class, file, .. } = types.classes[id];
        let mut scope = types.generic(class.type_parameters.as_deref(), &Scope::of_file(file));
        scope.this = Some(types.add(Type::Own(id)));
        Self { file: &types.sources.files[file], types, id, class, scope }
    }

    /// A static field that says something of how the class is stored.
    fn setting<T>(
        &self,
        name: &str,
        example: &str,
        read: impl Fn(&'a Expression<'a>) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some(field) = fields(self.class, true).find(|it| it.key.is_specific_static_name(name)) else {
            return Ok(None);
        };
        let misread =
            || self.file.error(field.span, format!("write this out, as in `static {name} = {example}`"));
        field.value.as_ref().and_then(read).ok_or_else(misread).map(Some)
    }

    /// As Rust's `routine!` writes it.
    fn routine(&self, methods: &[Method]) -> Result<String> {
        let names = |(kind, list): (String, &'a Expression<'a>)| {
            let kind = ["payments", "reads"].iter().position(|it| *it == kind)?;
            items(list)?.into_iter().map(|it| Some((kind, it.span(), text(it)?))).collect::<Option<Vec<_>>>()
        };
        let each = |it| properties(it)?.into_iter().map(names).collect::<Option<Vec<_>>>();
        let Some(all) = self.setting("routine", "{ payments: [\"pay\"], reads: [\"balance\"] }", each)?
        else {
            return Ok(String::new());
        };
        let mut lists = [String::new(), String::new()];
        for (kind, span, name) in all.into_iter().flatten() {
            let is_meant = |it: &Method| {
                name.strip_suffix('*').map_or(it.name == name, |stem| it.name.starts_with(stem))
            };
            let is_plain = !name.contains(|it: char| it.is_whitespace() || "|;".contains(it));
            if !is_plain || !methods.iter().any(|it| it.is_public && is_meant(it)) {
                bail!(
                    self.file.error(
                        span,
                        format!("`{name}` is not the plain name of a public method of the root")
                    )
                );
            }
            lists[kind] += &format!("{name} ");
        }
        Ok(format!("vatkeep_routine:{};", lists.join("|")))
    }

    /// What such a setting says of one field.
    fn setting_for<T>(
        &self,
        field: &str,
        name: &str,
        example: &str,
        read: impl Fn(&'a Expression<'a>) -> Option<T>,
    ) -> Result<Option<T>> {
        let each =
            |it| properties(it)?.into_iter().map(|(name, it)| Some((name, it.span(), read(it)?))).collect();
        let all: Vec<_> = self.setting(name, example, each)?.unwrap_or_default();
        match all
            .iter()
            .find(|it| !fields(self.class, false).any(|field| field.key.is_specific_static_name(&it.0)))
        {
            Some((name, span, _)) => {
                Err(self.file.error(*span, format!("this class declares no field `{name}`")))
            }
            None => Ok(all.into_iter().find(|it| it.0 == field).map(|it| it.2)),
        }
    }

    fn is_map(&self, field: &'a PropertyDefinition<'a>) -> Option<&'a NewExpression<'a>> {
        let Some(Expression::NewExpression(new)) = &field.value else { return None };
        let named = self.types.sources.search(Space::Value).expression(self.scope.file, &new.callee);
        matches!(named, Some(Named::Sdk("StoredMap"))).then_some(&**new)
    }

    /// Its key's type if it is a map, and its value's.
    fn field_types(
        &mut self,
        field: &'a PropertyDefinition<'a>,
    ) -> Result<(Option<TypeId>, TypeId), &'static str> {
        let stated = field.type_annotation.as_deref();
        let Some(new) = self.is_map(field) else {
            let of = self.types.annotated(stated, &self.scope);
            let of = of.or_else(|| self.types.infer(field.value.as_ref()?, false, &self.scope));
            let of = of.ok_or("needs a type, which must be of plain data or references")?;
            return Ok((None, self.types.optional(of, field.optional)));
        };
        let stated = match stated.map(|it| &it.type_annotation) {
            Some(TSType::TSTypeReference(it)) => it.type_arguments.as_deref(),
            _ => None,
        };
        let Some([key, value]) = new.type_arguments.as_deref().or(stated).map(|it| &it.params[..]) else {
            return Err("needs its types, as in `new StoredMap<string, number>()`");
        };
        let key = self.types.of(key, &self.scope);
        if !self.is_key(key) {
            return Err(
                "must have keys that are numbers, bigints, strings, booleans, bytes, a reference, or a tuple of those",
            );
        }
        Ok((Some(key), self.types.of(value, &self.scope)))
    }

    fn is_key(&self, key: TypeId) -> bool {
        use Type::*;
        let parts = match self.types.get(key) {
            Some(List { items, rest: None }) if !items.is_empty() => items,
            _ => vec![key],
        };
        let variants =
            |part: &TypeId| self.types.variants(*part).into_iter().filter_map(|it| self.types.get(it));
        let is_plain =
            |it| matches!(it, Boolean | Number | BigInt | String | Bytes | Literal(_) | Ref(_) | Own(_));
        parts.iter().flat_map(variants).all(is_plain)
            && parts.iter().filter(|part| variants(part).any(|it| matches!(it, Ref(_) | Own(_)))).count() <= 1
    }

    fn field(&mut self, field: &'a PropertyDefinition<'a>, inherited: &[Field]) -> Result<Field> {
        let file = self.file;
        let name = field
            .key
            .static_name()
            .ok_or_else(|| file.error(field.span, "a stored field needs a plain name"))?;
        let refusal = |why: &str| file.error(field.span, format!("the field `{name}` {why}"));
        let (key, current) = self.field_types(field).map_err(refusal)?;

        let old_type = |step: &'a Expression<'a>| match step {
            Expression::ArrowFunctionExpression(it) => it.params.items.first()?.type_annotation.as_deref(),
            _ => None,
        };
        let steps = |it| items(it)?.into_iter().map(old_type).collect::<Option<Vec<_>>>();
        let steps = self.setting_for(&name, "migrations", "{ field: [(old: OldType) => …] }", steps)?;
        let is_same = |it: &&Field| {
            it.name == name
                && it.versions.last().and_then(|&it| self.types.get(it)) == self.types.get(current)
        };
        let (versions, declared_by): (Vec<_>, _) = match (steps, inherited.iter().find(is_same)) {
            (None, Some(parent)) => (parent.versions.clone(), parent.declared_by),
            (steps, _) => {
                let earlier =
                    steps.into_iter().flatten().map(|it| self.types.of(&it.type_annotation, &self.scope));
                (earlier.chain([current]).collect(), self.id)
            }
        };
        if let Some(why) = versions.iter().find_map(|&it| self.types.problem(it)) {
            bail!(refusal(&format!("cannot be stored: {why}")));
        }
        Ok(Field {
            stored_as: self
                .setting_for(&name, "renamed", "{ field: \"oldName\" }", text)?
                .unwrap_or(name.to_string()),
            name: name.into_owned(),
            place: file.place(field.span),
            key,
            versions,
            declared_by,
            default: field.value.as_ref().and_then(|value| self.types.constant(value, self.scope.file)),
        })
    }

    fn method(&mut self, name: &str, method: &'a MethodDefinition<'a>) -> Result<Method> {
        let (types, parameters) = (&mut *self.types, &method.value.params);
        let scope = types.generic(method.value.type_parameters.as_deref(), &self.scope);
        let named = parameters
            .items
            .iter()
            .map(|it| &it.pattern)
            .chain(parameters.rest.iter().map(|it| &it.rest.argument));
        let parameter_names = named
            .enumerate()
            .map(|(place, it)| {
                it.get_identifier_name().map_or(format!("arguments[{place}]"), |it| it.to_string())
            })
            .collect();
        let (items, rest) = types.parameters(parameters, &scope);
        let (parameters, is_public) = (types.add(Type::List { items, rest }), is_public(name, method));
        if let Some(why) = types.problem(parameters).filter(|_| is_public) {
            let why = format!("`{name}` is public, so its arguments must be checked, but {why}");
            bail!(self.file.error(method.span, why));
        }
        let result = if HOOKS.contains(&name) { UNKNOWN } else { result(types, method, &self.scope) };
        let is_stated = method.value.return_type.is_some();
        if let Some(why) = types.problem(result).filter(|_| is_public && is_stated) {
            bail!(
                self.file.error(
                    method.span,
                    format!("`{name}` is public, so its result must be checked, but {why}")
                )
            );
        }
        let (place, result) = (self.file.place(method.span), types.or_problem(result));
        Ok(Method { name: name.into(), place, is_public, parameter_names, parameters, result })
    }
}
