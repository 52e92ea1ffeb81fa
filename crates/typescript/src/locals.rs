//! Names that are declared below a file's top level, which a type that is checked cannot use.

use oxc_ast::AstKind;
use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, walk};
use oxc_span::{GetSpan, Span};

use crate::names::Space;

#[derive(Default)]
pub struct Locals<'a> {
    scopes: Vec<Span>,
    /// Each with its scope.
    all: Vec<(Space, &'a str, Span)>,
}

fn is_scope(node: AstKind<'_>) -> bool {
    use AstKind::*;
    matches!(
        node,
        Function(_)
            | ArrowFunctionExpression(_)
            | Class(_)
            | BlockStatement(_)
            | StaticBlock(_)
            | CatchClause(_)
            | SwitchStatement(_)
            | ForStatement(_)
            | ForInStatement(_)
            | ForOfStatement(_)
            | TSTypeAliasDeclaration(_)
            | TSInterfaceDeclaration(_)
            | TSTypeAnnotation(_)
    )
}

impl<'a> Visit<'a> for Locals<'a> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        let declared = match node {
            AstKind::TSTypeAliasDeclaration(TSTypeAliasDeclaration { id, .. })
            | AstKind::TSInterfaceDeclaration(TSInterfaceDeclaration { id, .. })
            | AstKind::TSTypeParameter(TSTypeParameter { name: id, .. })
            | AstKind::Class(Class { id: Some(id), .. }) => Some((Space::Type, id)),
            AstKind::BindingIdentifier(id) => Some((Space::Value, id)),
            _ => None,
        };
        if let (Some((space, id)), Some(&scope)) = (declared, self.scopes.last()) {
            self.all.push((space, id.name.as_str(), scope));
        }
        self.scopes.extend(is_scope(node).then(|| node.span()));
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.scopes.pop_if(|_| is_scope(node));
    }
}

/// The first word of each name in a type.
struct Mentions<'a>(Vec<(Space, &'a str)>, Space);

impl<'a> Visit<'a> for Mentions<'a> {
    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        self.0.push((std::mem::replace(&mut self.1, Space::Type), it.name.as_str()));
    }

    fn visit_ts_type_query(&mut self, it: &TSTypeQuery<'a>) {
        self.1 = Space::Value;
        walk::walk_ts_type_query(self, it);
    }
}

impl<'a> Locals<'a> {
    pub fn of(tree: &Program<'a>) -> Self {
        let mut locals = Self::default();
        locals.visit_program(tree);
        locals
    }

    /// One of them that this type names.
    pub fn named_by(&self, syntax: &TSType<'a>) -> Option<&'a str> {
        let mut mentions = Mentions(Vec::new(), Space::Type);
        mentions.visit_ts_type(syntax);
        let mut visible = self.all.iter().filter(|it| it.2.contains_inclusive(syntax.span()));
        visible.find(|it| mentions.0.contains(&(it.0, it.1))).map(|it| it.1)
    }
}
