//! Finding state that freezing cannot reach: variables that a closure keeps, and `#` fields.
//!
//! Each gets a statement that hands the SDK a getter for it, if it is made while the top level runs. The SDK then freezes
//! its value, and traps in a crank that has changed it.

use std::collections::HashSet;

use oxc_ast::AstKind;
use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, walk};
use oxc_span::{GetSpan, Span};

use crate::erase::Edits;
use crate::link::quoted;
use crate::sources::File;

/// Where a watch goes, and what to put around it.
type Site = (u32, [&'static str; 2]);

/// A function that is being visited, or the file.
#[derive(Default)]
struct Frame<'a> {
    variables: Vec<(&'a BindingIdentifier<'a>, Site)>,
    used: HashSet<&'a str>,
    used_by_closures: HashSet<&'a str>,
}

struct Closures<'f, 'a> {
    file: &'f File<'a>,
    frames: Vec<Frame<'a>>,
    edits: Edits,
}

pub fn watches(file: &File<'_>) -> Edits {
    let mut closures = Closures { file, frames: Vec::new(), edits: Vec::new() };
    closures.visit_program(file.tree);
    closures.edits
}

impl<'a> Closures<'_, 'a> {
    fn frame(&mut self) -> &mut Frame<'a> {
        self.frames.last_mut().expect("the file has one")
    }

    fn declare(&mut self, pattern: &BindingPattern<'a>, site: Site) {
        let names = self.alloc(pattern).get_binding_identifiers();
        self.frame().variables.extend(names.into_iter().map(|name| (name, site)));
    }

    fn watch(&mut self, value: &str, span: Span, may_change: bool, (at, [before, after]): Site) {
        let name = if may_change {
            quoted(&format!("`{value}` ({})", self.file.place(span)))
        } else {
            String::new()
        };
        self.edits.push((Span::empty(at), format!("{before}$watch?.(() => {value}, {name}){after}")));
    }
}

impl<'a> Visit<'a> for Closures<'_, 'a> {
    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        self.frame().used.insert(it.name.as_str());
    }

    fn visit_statements(&mut self, all: &oxc_allocator::Vec<'a, Statement<'a>>) {
        for statement in all.iter().filter(|_| !std::ptr::eq(all, &self.file.tree.body)) {
            if let Statement::VariableDeclaration(it) = statement
                && !it.declare
            {
                it.declarations.iter().for_each(|one| self.declare(&one.id, (it.span.end, [";", ";"])));
            }
        }
        walk::walk_statements(self, all);
    }

    fn enter_node(&mut self, node: AstKind<'a>) {
        let (parameters, site) = match node {
            AstKind::Program(_) => return self.frames.push(Frame::default()),
            AstKind::Function(Function { params, body: Some(body), .. })
            | AstKind::ArrowFunctionExpression(ArrowFunctionExpression {
                params,
                body: ArrowFunctionBody::FunctionBody(body),
                ..
            }) => (params, (body.span.start + 1, ["", ";"])),
            AstKind::ArrowFunctionExpression(it) => (&it.params, (it.body.span().start, ["", " ? 0 : "])),
            AstKind::PropertyDefinition(
                it @ PropertyDefinition { key: PropertyKey::PrivateIdentifier(key), .. },
            ) => {
                let head = format!("; {} #{}$watch = ", if it.r#static { "static" } else { "" }, key.name);
                self.edits.push((Span::empty(it.span.end), head));
                return self.watch(&format!("this.#{}", key.name), key.span, true, (it.span.end, ["", ";"]));
            }
            _ => return,
        };
        self.frames.push(Frame::default());
        parameters.items.iter().for_each(|it| self.declare(&it.pattern, site));
        parameters.rest.iter().for_each(|it| self.declare(&it.rest.argument, site));
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        if let AstKind::Program(_)
        | AstKind::Function(Function { body: Some(_), .. })
        | AstKind::ArrowFunctionExpression(_) = node
        {
            let Frame { variables, used, used_by_closures } = self.frames.pop().expect("it was entered");
            for (it, site) in
                variables.into_iter().filter(|(it, _)| used_by_closures.contains(it.name.as_str()))
            {
                self.watch(&it.name, it.span, self.file.words.assigned.contains(it.name.as_str()), site);
            }
            if let Some(outer) = self.frames.last_mut() {
                outer.used_by_closures.extend(used.into_iter().chain(used_by_closures));
            }
        }
    }
}
