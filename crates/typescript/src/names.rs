//! What a name at a file's top level stands for, through any imports and exports.

use std::collections::{BTreeSet, HashSet};

use oxc_ast::ast::*;

use crate::sources::{ENTRY, FileId, Origin, Sources};

/// A type and a value may share a name.
#[derive(Clone, Copy, PartialEq)]
pub enum Space {
    Type,
    Value,
}

#[derive(Clone)]
pub enum Named<'a> {
    Sdk(&'a str),
    Npm,
    Namespace(Origin),
    Alias(FileId, &'a TSTypeAliasDeclaration<'a>),
    /// Each of its declarations.
    Interface(FileId, Vec<&'a TSInterfaceDeclaration<'a>>),
    Class(FileId, &'a Class<'a>),
    Constant(FileId, &'a VariableDeclarator<'a>),
    OtherValue,
}

pub fn declaration<'s, 'a>(statement: &'s Statement<'a>) -> Option<&'s Declaration<'a>> {
    match statement {
        Statement::ExportDeclaration(export) => Some(&export.declaration),
        _ => statement.as_declaration(),
    }
}

/// The names that a statement of the top level declares.
pub fn declared<'a>(file: FileId, statement: &'a Statement<'a>) -> Vec<(&'a str, Named<'a>)> {
    use {Declaration as D, ExportDefaultDeclarationKind as Default};
    let default =
        if let Statement::ExportDefaultDeclaration(it) = statement { Some(&it.declaration) } else { None };
    let (id, named) = match (declaration(statement), default) {
        (Some(D::TSTypeAliasDeclaration(it)), _) => (Some(&it.id), Named::Alias(file, it)),
        (Some(D::TSInterfaceDeclaration(it)), _) | (_, Some(Default::TSInterfaceDeclaration(it))) => {
            (Some(&it.id), Named::Interface(file, vec![it]))
        }
        (Some(D::ClassDeclaration(it)), _) | (_, Some(Default::ClassDeclaration(it))) if !it.declare => {
            (it.id.as_ref(), Named::Class(file, it))
        }
        (Some(D::FunctionDeclaration(it)), _) | (_, Some(Default::FunctionDeclaration(it)))
            if it.body.is_some() =>
        {
            (it.id.as_ref(), Named::OtherValue)
        }
        (Some(D::VariableDeclaration(all)), _) if !all.declare => {
            let names = |it: &'a VariableDeclarator<'a>| {
                let named =
                    if it.id.is_binding_identifier() { Named::Constant(file, it) } else { Named::OtherValue };
                it.id.get_binding_identifiers().into_iter().map(move |id| (id.name.as_str(), named.clone()))
            };
            return all.declarations.iter().flat_map(names).collect();
        }
        _ => return Vec::new(),
    };
    id.map(|id| (id.name.as_str(), named)).into_iter().collect()
}

/// The name that it has in its own module, or `*` for that whole module.
pub fn imported<'a>(specifier: &ImportDeclarationSpecifier<'a>) -> &'a str {
    match specifier {
        ImportDeclarationSpecifier::ImportSpecifier(it) => it.imported.name().as_str(),
        ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => "default",
        ImportDeclarationSpecifier::ImportNamespaceSpecifier(_) => "*",
    }
}

/// One look-up. Exports may form a cycle.
pub struct Search<'s, 'a> {
    sources: &'s Sources<'a>,
    space: Space,
    asked: HashSet<(FileId, &'a str)>,
}

impl<'a> Search<'_, 'a> {
    pub fn local(&mut self, id: FileId, name: &'a str) -> Option<Named<'a>> {
        let file = &self.sources.files[id];
        let tree: &'a Program<'a> = file.tree;
        let mut interfaces = Vec::new();
        for (named, _) in file.declared.get(name).into_iter().flatten().cloned() {
            match (named, self.space) {
                (Named::Interface(_, more), Space::Type) => interfaces.extend(more),
                (named @ Named::Class(..), _)
                | (named @ Named::Alias(..), Space::Type)
                | (named @ (Named::Constant(..) | Named::OtherValue), Space::Value) => return Some(named),
                _ => {}
            }
        }
        if !interfaces.is_empty() {
            return Some(Named::Interface(id, interfaces));
        }
        tree.body.iter().find_map(|statement| {
            let Statement::ImportDeclaration(import) = statement else { return None };
            let specifier = import.specifiers.iter().flatten().find(|it| it.local().name == name)?;
            self.exported(file.origin(&import.source), imported(specifier))
        })
    }

    pub fn exported(&mut self, origin: &Origin, name: &'a str) -> Option<Named<'a>> {
        let id = match *origin {
            _ if name == "*" => return Some(Named::Namespace(origin.clone())),
            Origin::Npm(_) => return Some(Named::Npm),
            Origin::File(..ENTRY) => return Some(Named::Sdk(name)),
            Origin::File(id) => self.asked.insert((id, name)).then_some(id)?,
        };
        let file = &self.sources.files[id];
        let tree: &'a Program<'a> = file.tree;
        if file.declared.get(name).is_some_and(|all| all.iter().any(|(_, is_exported)| *is_exported)) {
            return self.local(id, name);
        }
        let local = |all: &[ExportSpecifier<'a>]| {
            Some(all.iter().find(|it| it.exported.name() == name)?.local.name().as_str())
        };
        let direct = tree.body.iter().find_map(|statement| match statement {
            Statement::ExportDefaultDeclaration(it) if name == "default" => {
                match it.declaration.as_expression() {
                    Some(expression) => self.expression(id, expression),
                    None => declared(id, statement).pop().map(|it| it.1),
                }
            }
            Statement::ExportNamedDeclaration(it) => self.local(id, local(&it.specifiers)?),
            Statement::ExportFromDeclaration(it) => {
                self.exported(file.origin(&it.source), local(&it.specifiers)?)
            }
            Statement::ExportAllDeclaration(it) if it.exported.as_ref()?.name() == name => {
                self.exported(file.origin(&it.source), "*")
            }
            _ => None,
        });
        direct.or_else(|| {
            let found = tree.body.iter().filter_map(|statement| match statement {
                Statement::ExportAllDeclaration(it) if it.exported.is_none() && name != "default" => {
                    self.exported(file.origin(&it.source), name)
                }
                _ => None,
            });
            // A package is taken to have every name.
            found.min_by_key(|it| matches!(it, Named::Npm))
        })
    }

    fn member(&mut self, of: Named<'a>, name: &'a str) -> Option<Named<'a>> {
        match of {
            Named::Namespace(origin) => self.exported(&origin, name),
            Named::Npm => Some(Named::Npm),
            _ => None,
        }
    }

    pub fn expression(&mut self, file: FileId, expression: &Expression<'a>) -> Option<Named<'a>> {
        match expression {
            Expression::Identifier(it) => self.local(file, it.name.as_str()),
            Expression::StaticMemberExpression(it) => {
                self.expression(file, &it.object).and_then(|of| self.member(of, it.property.name.as_str()))
            }
            _ => None,
        }
    }

    pub fn type_name(&mut self, file: FileId, name: &TSTypeName<'a>) -> Option<Named<'a>> {
        match name {
            TSTypeName::IdentifierReference(it) => self.local(file, it.name.as_str()),
            TSTypeName::QualifiedName(it) => {
                self.type_name(file, &it.left).and_then(|of| self.member(of, it.right.name.as_str()))
            }
            TSTypeName::ThisExpression(_) => None,
        }
    }
}

/// An import or an export, without the names that are only types.
pub struct Link<'s, 'a> {
    pub is_import: bool,
    pub origin: Option<&'s Origin>,
    /// Each `a as b`. `export *` has no `b`. It is `None` if the whole statement goes.
    pub names: Option<Vec<(&'a str, Option<&'a str>)>>,
}

impl<'a> Sources<'a> {
    pub fn search(&self, space: Space) -> Search<'_, 'a> {
        Search { sources: self, space, asked: HashSet::new() }
    }

    fn is_only_a_type(&self, find: impl Fn(&mut Search<'_, 'a>) -> Option<Named<'a>>) -> bool {
        find(&mut self.search(Space::Value)).is_none() && find(&mut self.search(Space::Type)).is_some()
    }

    pub fn link(&self, id: FileId, statement: &Statement<'a>) -> Option<Link<'_, 'a>> {
        let file = &self.files[id];
        let exports = |all: &[ExportSpecifier<'a>], origin: Option<&Origin>| -> Vec<_> {
            let is_value = |name| {
                !self.is_only_a_type(|it| {
                    if let Some(origin) = origin { it.exported(origin, name) } else { it.local(id, name) }
                })
            };
            let all = all.iter().filter(|it| it.export_kind.is_value() && is_value(it.local.name().as_str()));
            all.map(|it| (it.local.name().as_str(), Some(it.exported.name().as_str()))).collect()
        };
        let (kind, source, names) = match statement {
            Statement::ImportDeclaration(it) => {
                let is_value =
                    |name| file.words.used.contains(name) && !self.is_only_a_type(|it| it.local(id, name));
                let names = it.specifiers.iter().flatten().filter(|it| {
                    !matches!(it, ImportDeclarationSpecifier::ImportSpecifier(it) if it.import_kind.is_type())
                        && is_value(it.local().name.as_str())
                });
                let names = names.map(|it| (imported(it), Some(it.local().name.as_str())));
                (it.import_kind, Some(&it.source), names.collect())
            }
            Statement::ExportNamedDeclaration(it) => (it.export_kind, None, exports(&it.specifiers, None)),
            Statement::ExportFromDeclaration(it) => {
                (it.export_kind, Some(&it.source), exports(&it.specifiers, Some(file.origin(&it.source))))
            }
            Statement::ExportAllDeclaration(it) => (
                it.export_kind,
                Some(&it.source),
                vec![("*", it.exported.as_ref().map(|it| it.name().as_str()))],
            ),
            _ => return None,
        };
        let is_bare = matches!(statement, Statement::ImportDeclaration(it) if it.specifiers.is_none());
        Some(Link {
            is_import: matches!(statement, Statement::ImportDeclaration(_)),
            origin: source.map(|source| file.origin(source)),
            names: Some(names).filter(|names| is_bare || kind.is_value() && !names.is_empty()),
        })
    }

    /// The author's files that run. Another, such as another vat's, only lends its types.
    pub fn running(&self) -> BTreeSet<FileId> {
        self.run_by(ENTRY)
    }

    /// Whether running this file takes a package or a `.js` file.
    pub fn needs_bundle(&self, id: FileId) -> bool {
        let links = |id: FileId| self.files[id].tree.body.iter().filter_map(move |it| self.link(id, it));
        let mut all = self.run_by(id).into_iter().flat_map(links);
        all.any(|it| matches!(it, Link { origin: Some(Origin::Npm(_)), names: Some(_), .. }))
    }

    fn run_by(&self, first: FileId) -> BTreeSet<FileId> {
        let (mut running, mut found) = (BTreeSet::new(), vec![first]);
        while let Some(id) = found.pop() {
            if running.insert(id) {
                found.extend(self.files[id].tree.body.iter().filter_map(|it| match self.link(id, it)? {
                    Link { origin: Some(&Origin::File(other @ ENTRY..)), names: Some(_), .. } => Some(other),
                    _ => None,
                }));
            }
        }
        running
    }
}
