//! Turning a vat's files into the engine's modules.

use anyhow::{Error, Result};
use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, walk};
use oxc_span::{GetSpan, Span};

use crate::constants::constant_name;
use crate::erase::{self, Edits, Eraser};
use crate::locals::Locals;
use crate::names::{Link, Named, Space, declaration, declared};
use crate::npm::{self, Bundle};
use crate::sources::{ENTRY, FileId, Origin};
use crate::types::{Scope, Types};

/// The SDK's functions that are told their type argument.
const TYPED: [&str; 4] = ["call", "check", "granted", "openPromise"];

/// Globals that other hosts have, with what to use instead.
const ABSENT: &[(&str, &str)] = &[
    ("setTimeout setInterval setImmediate clearTimeout clearInterval", "await sleep(ms)"),
    (
        "fetch XMLHttpRequest WebSocket process require Deno Bun window document",
        "a vat reaches only the references that it is given",
    ),
    ("crypto", "use random()"),
    ("performance", "use moment()"),
    ("Buffer", "use Uint8Array"),
    ("WeakRef FinalizationRegistry SharedArrayBuffer", "a replay must go as its call did"),
    ("structuredClone TextEncoder TextDecoder URL Intl", "it is not in the engine"),
];

pub fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// Each module's name and code. The first runs the others.
pub fn modules(types: &mut Types<'_, '_>) -> Result<Vec<(String, String)>> {
    let (sources, mut bundle) = (types.sources, Bundle::default());
    let main = [0, ENTRY].map(|id| format!("import {};", quoted(&sources.files[id].name))).concat();
    let mut modules = vec![("main".into(), main)];
    for id in (0..ENTRY).chain(sources.running()) {
        modules.push((sources.files[id].name.clone(), module(id, types, &mut bundle)?));
    }
    modules.extend(bundle.build(sources)?);
    Ok(modules)
}

fn module(id: FileId, types: &mut Types<'_, '_>, bundle: &mut Bundle) -> Result<String> {
    let (sources, file) = (types.sources, &types.sources.files[id]);
    let eraser = Eraser::run(file.tree);
    if let Some((span, why)) = eraser.refusal {
        return Err(file.error(span, why));
    }
    let mut uses = Uses { file: id, types, locals: Locals::of(file.tree), edits: Vec::new(), error: None };
    if id >= ENTRY {
        uses.visit_program(file.tree);
        uses.edits.extend(crate::closures::watches(file));
    }
    let mut edits = uses.error.map_or(Ok(uses.edits), Err)?;
    edits.extend(eraser.edits);
    for statement in &file.tree.body {
        if let Some(Declaration::VariableDeclaration(it)) = declaration(statement)
            && (id >= ENTRY && !it.declare && it.kind != VariableDeclarationKind::Const)
        {
            return Err(file.error(
                it.span,
                "a module's variables are reset after every crank; use a field, or `const`",
            ));
        }
        if let Some(link) = sources.link(id, statement) {
            edits.push((statement.span(), link_code(&link, |id| &sources.files[id].name, bundle)));
        }
    }
    let code = erase::apply(file.tree.source_text, edits);
    Ok(if id < ENTRY { code } else { code + &declarations(id, types) })
}

fn link_code<'n>(link: &Link<'_, '_>, name_of: impl Fn(FileId) -> &'n str, bundle: &mut Bundle) -> String {
    let Some(names) = &link.names else { return ";".into() };
    let verb = if link.is_import { "import" } else { "export" };
    let mut code = match link.origin {
        Some(Origin::File(id)) => format!("import {};", quoted(name_of(*id))),
        Some(Origin::Npm(package)) => bundle.run(package),
        None => String::new(),
    };
    for &(name, alias) in names {
        let (name, from) = match link.origin {
            Some(Origin::File(id)) => (name.into(), format!(" from {}", quoted(name_of(*id)))),
            Some(Origin::Npm(package)) if alias.is_none() => {
                (name.into(), format!(" from {}", quoted(&bundle.export_all(package))))
            }
            Some(Origin::Npm(package)) => {
                (bundle.export(package, name), format!(" from {}", quoted(npm::MODULE)))
            }
            None => (name.into(), String::new()),
        };
        code += &match (&*name, alias) {
            (_, None) => format!("{verb} *{from};"),
            ("*", Some(alias)) => format!("{verb} * as {alias}{from};"),
            (name, Some(alias)) => format!("{verb} {{ {name} as {alias} }}{from};"),
        };
    }
    code
}

/// Hands the engine a module's stored classes, the values that are to be frozen, and its constants by name.
fn declarations(id: FileId, types: &Types<'_, '_>) -> String {
    let (file, mut classes, mut values) = (&types.sources.files[id], Vec::new(), Vec::new());
    let (mut code, mut constants) = (String::from("\n;"), Vec::new());
    // It may have no name.
    if file.tree.body.iter().any(|it| matches!(it, Statement::ExportDefaultDeclaration(_))) {
        code += &format!("import * as $exports from {};", quoted(&file.name));
        values.push("$exports.default");
    }
    for (name, named) in file.tree.body.iter().flat_map(|it| declared(id, it)) {
        match named {
            Named::Alias(..) | Named::Interface(..) => continue,
            Named::Class(_, class) => {
                classes.extend(types.own(class).map(|class| format!("[{class}, {name}]")))
            }
            Named::Constant(..) => constants.push(format!("{}: {name}", quoted(&constant_name(id, name)))),
            _ => {}
        }
        values.push(name);
    }
    format!(
        "{code}$declare([{}], [{}], {{ {} }});",
        classes.join(", "),
        values.join(", "),
        constants.join(", ")
    )
}

/// Whether an expression awaits.
struct Awaits(bool);

impl<'a> Visit<'a> for Awaits {
    fn visit_expression(&mut self, it: &Expression<'a>) {
        self.0 |= matches!(it, Expression::AwaitExpression(_));
        if !it.is_function() {
            walk::walk_expression(self, it);
        }
    }
}

/// What an author's code asks of its host.
struct Uses<'t, 's, 'a> {
    file: FileId,
    types: &'t mut Types<'s, 'a>,
    locals: Locals<'a>,
    /// They take the place of the eraser's for the same spans.
    edits: Edits,
    error: Option<Error>,
}

impl Uses<'_, '_, '_> {
    /// Has the first argument of `tail` bring its object along.
    fn name_receiver(&mut self, method: &Expression<'_>) {
        match method.get_inner_expression() {
            Expression::ConditionalExpression(it) => {
                [&it.consequent, &it.alternate].into_iter().for_each(|it| self.name_receiver(it));
            }
            other => {
                if let Some(object) =
                    other.get_member_expr().map(|it| it.object()).filter(|it| !it.is_super())
                {
                    self.edits.push((Span::empty(object.span().start), "$methodsOf(".into()));
                    self.edits.push((Span::empty(object.span().end), ")".into()));
                }
            }
        }
    }
}

impl<'a> Visit<'a> for Uses<'_, '_, 'a> {
    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    /// A class or an instance that the top level makes is frozen, even if no constant leads to it.
    fn visit_class(&mut self, it: &Class<'a>) {
        if !it.declare && self.types.own(it).is_none() {
            let instances = if it.heritage.is_none() { "#$declared = $declare?.([], [this])" } else { "" };
            self.edits.push((
                Span::empty(it.span.end - 1),
                format!(";static {{ $declare?.([], [this]) }} {instances};"),
            ));
        }
        walk::walk_class(self, it);
    }

    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        let (file, name) = (&self.types.sources.files[self.file], it.name.as_str());
        if let Some((_, instead)) = ABSENT.iter().find(|(names, _)| names.split(' ').any(|it| it == name))
            && !file.words.bound.contains(name)
        {
            self.error.get_or_insert(file.error(it.span, format!("a vat has no `{name}`; {instead}")));
        }
    }

    fn visit_assignment_expression(&mut self, it: &AssignmentExpression<'a>) {
        let mut awaits = Awaits(false);
        if !it.operator.is_assign() && it.left.is_member_expression() {
            awaits.visit_expression(&it.right);
        }
        if awaits.0 {
            let why = "this reads before its `await` and writes after it, and so would undo other calls; await first";
            self.error.get_or_insert(self.types.sources.files[self.file].error(it.span, why));
        }
        walk::walk_assignment_expression(self, it);
    }

    fn visit_call_expression(&mut self, it: &CallExpression<'a>) {
        let sources = self.types.sources;
        if let Some(arguments) = &self.alloc(it).type_arguments
            && let Some(Named::Sdk(name)) = sources.search(Space::Value).expression(self.file, &it.callee)
            && let (true, Some(argument)) = (TYPED.contains(&name), arguments.params.first())
        {
            let of = self.types.of(argument, &Scope::of_file(self.file));
            let local = self
                .locals
                .named_by(argument)
                .map(|it| format!("`{it}` is local; declare it at the top level"));
            if let Some(why) = local.or_else(|| self.types.problem(of).filter(|_| name != "granted")) {
                self.error.get_or_insert(
                    sources.files[self.file].error(it.span, format!("{name}() cannot check this: {why}")),
                );
            }
            self.edits.push((arguments.span, format!(".$of({of})")));
        }
        if let Some(method) = it.arguments.first().and_then(Argument::as_expression)
            && let Some(Named::Sdk("tail")) = sources.search(Space::Value).expression(self.file, &it.callee)
        {
            self.name_receiver(method);
        }
        walk::walk_call_expression(self, it);
    }
}
