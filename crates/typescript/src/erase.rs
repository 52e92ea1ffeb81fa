//! Erasing types. They become spaces, so the lines and columns in an error are the author's.

use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, walk};
use oxc_span::{GetSpan, Span};

use crate::names::declaration;

const MODIFIERS: [&str; 5] = ["public", "private", "protected", "readonly", "override"];

/// Text to replace. No two overlap.
pub type Edits = Vec<(Span, String)>;

/// A replacement is padded to keep the lines of what it replaces, and its columns if it can.
pub fn apply(text: &str, mut edits: Edits) -> String {
    edits.sort_by_key(|(span, _)| (span.start, span.end));
    edits.dedup_by(|later, earlier| later.0 == earlier.0 && !later.0.is_empty());
    let (mut out, mut done) = (String::new(), 0);
    for (span, new) in edits {
        out.extend([&text[done..span.start as usize], &new]);
        for (number, line) in span.source_text(text).split('\n').enumerate() {
            let written = if number == 0 { new.len() } else { 0 };
            out.extend([
                if number == 0 { "" } else { "\n" },
                &" ".repeat(line.len().saturating_sub(written)),
            ]);
        }
        done = span.end as usize;
    }
    out + &text[done..]
}

pub struct Eraser<'a> {
    tree: &'a Program<'a>,
    pub edits: Edits,
    /// Syntax that is more than a type, and so cannot be erased.
    pub refusal: Option<(Span, &'static str)>,
}

fn has_no_code(statement: &Statement<'_>) -> bool {
    match (statement, declaration(statement)) {
        (Statement::ExportDefaultDeclaration(it), _) => match &it.declaration {
            ExportDefaultDeclarationKind::FunctionDeclaration(it) => it.body.is_none(),
            other => matches!(other, ExportDefaultDeclarationKind::TSInterfaceDeclaration(_)),
        },
        (_, Some(Declaration::TSTypeAliasDeclaration(_) | Declaration::TSInterfaceDeclaration(_))) => true,
        (_, Some(Declaration::FunctionDeclaration(it))) => it.body.is_none(),
        (_, other) => other.is_some_and(Declaration::declare),
    }
}

impl<'a> Eraser<'a> {
    pub fn run(tree: &'a Program<'a>) -> Self {
        let mut eraser = Self { tree, edits: Vec::new(), refusal: None };
        eraser.visit_program(tree);
        eraser
    }

    fn replace(&mut self, start: u32, end: u32, new: &str) {
        self.edits.push((Span::new(start, end), new.into()));
    }

    fn erase(&mut self, span: Span) {
        self.replace(span.start, span.end, "");
    }

    fn refuse(&mut self, span: Span, why: &'static str) {
        self.refusal.get_or_insert((span, why));
    }

    /// Erases the first `token` between two places that is in no comment.
    fn erase_token(&mut self, start: u32, end: u32, token: &str) {
        let comments = &self.tree.comments;
        let is_code = |at: &u32| {
            comments
                .get(comments.partition_point(|it| it.span.end <= *at))
                .is_none_or(|it| it.span.start > *at)
        };
        let found = Span::new(start, end).source_text(self.tree.source_text).match_indices(token);
        if let Some(at) = found.map(|(at, _)| start + at as u32).find(is_code) {
            self.erase(Span::sized(at, token.len() as u32));
        }
    }

    /// If a type was the last of a statement, the next line must not continue what is left.
    fn end_statement(&mut self, span: Span) {
        if let Some((_, new)) =
            self.edits.last_mut().filter(|(last, new)| last.end == span.end && new.is_empty())
        {
            new.push(';');
        }
    }

    fn after_expression(&mut self, expression: &Expression<'a>, whole: Span) {
        self.visit_expression(expression);
        self.replace(expression.span().end, whole.end, "");
    }

    fn member_head(&mut self, member: Span, key: Span, has_mark: [bool; 2]) {
        let before = self.edits.len();
        MODIFIERS.iter().for_each(|modifier| self.erase_token(member.start, key.start, modifier));
        // The member before may have no semicolon.
        if let Some((_, new)) = self.edits[before..].iter_mut().find(|(span, _)| span.start == member.start) {
            new.push(';');
        }
        for (mark, _) in ["?", "!"].into_iter().zip(has_mark).filter(|(_, is_there)| *is_there) {
            self.erase_token(key.end, member.end, mark);
        }
    }
}

impl<'a> Visit<'a> for Eraser<'a> {
    fn visit_ts_type_annotation(&mut self, it: &TSTypeAnnotation<'a>) {
        self.erase(it.span);
    }

    fn visit_ts_type_parameter_declaration(&mut self, it: &TSTypeParameterDeclaration<'a>) {
        self.erase(it.span);
    }

    fn visit_ts_type_parameter_instantiation(&mut self, it: &TSTypeParameterInstantiation<'a>) {
        self.erase(it.span);
    }

    fn visit_ts_as_expression(&mut self, it: &TSAsExpression<'a>) {
        self.after_expression(&it.expression, it.span);
    }

    fn visit_ts_satisfies_expression(&mut self, it: &TSSatisfiesExpression<'a>) {
        self.after_expression(&it.expression, it.span);
    }

    fn visit_ts_non_null_expression(&mut self, it: &TSNonNullExpression<'a>) {
        self.after_expression(&it.expression, it.span);
    }

    fn visit_statement(&mut self, it: &Statement<'a>) {
        if has_no_code(it) {
            self.erase(it.span());
        } else {
            walk::walk_statement(self, it);
        }
        self.end_statement(it.span());
    }

    fn visit_variable_declarator(&mut self, it: &VariableDeclarator<'a>) {
        if it.definite {
            self.erase_token(it.span.start, it.span.end, "!");
        }
        walk::walk_variable_declarator(self, it);
    }

    fn visit_formal_parameter(&mut self, it: &FormalParameter<'a>) {
        if it.accessibility.is_some() || it.readonly || it.r#override {
            self.refuse(it.span, "a parameter cannot declare a field; declare the field, and assign to it");
        }
        if it.optional {
            self.erase_token(it.pattern.span().end, it.span.end, "?");
        }
        walk::walk_formal_parameter(self, it);
    }

    fn enter_node(&mut self, node: oxc_ast::AstKind<'a>) {
        if let oxc_ast::AstKind::Function(Function { this_param: Some(this), params, .. }) = node {
            let next = params.items.first().map(|it| it.span).or(params.rest.as_ref().map(|it| it.span));
            self.replace(this.span.start, next.map_or(params.span.end - 1, |next| next.start), "");
        }
    }

    fn visit_ts_this_parameter(&mut self, _: &TSThisParameter<'a>) {}

    /// No line may end after `async` or `return`, or before `=>`, so the parentheses move over the types.
    fn visit_arrow_function_expression(&mut self, it: &ArrowFunctionExpression<'a>) {
        if let Some(parameters) = &it.type_parameters {
            self.replace(parameters.span.start, it.params.span.start + 1, "(");
        }
        self.visit_formal_parameters(&it.params);
        if let Some(result) = &it.return_type {
            let last = self.tree.source_text.floor_char_boundary(result.span.end as usize - 1) as u32;
            self.replace(it.params.span.end - 1, last, "");
            self.replace(last, result.span.end, ")");
        }
        self.visit_arrow_function_body(&it.body);
    }

    fn visit_class(&mut self, it: &Class<'a>) {
        if it.r#abstract {
            self.erase_token(it.span.start, it.span.end, "abstract");
        }
        if !it.implements.is_empty() {
            let parent = it.heritage.as_ref();
            let parent =
                parent.map(|it| it.type_arguments.as_ref().map_or(it.expression.span(), |it| it.span));
            let before =
                parent.or(it.type_parameters.as_ref().map(|it| it.span)).or(it.id.as_ref().map(|it| it.span));
            self.replace(
                before.map_or(it.span.start + "class".len() as u32, |it| it.end),
                it.body.span.start,
                "",
            );
        }
        walk::walk_class(self, it);
    }

    fn visit_ts_class_implements(&mut self, _: &TSClassImplements<'a>) {}

    fn visit_class_element(&mut self, it: &ClassElement<'a>) {
        match it {
            ClassElement::MethodDefinition(it) if it.value.body.is_some() => {
                self.member_head(it.span, it.key.span(), [it.optional, false]);
            }
            ClassElement::PropertyDefinition(it)
                if !it.declare && it.r#type == PropertyDefinitionType::PropertyDefinition =>
            {
                self.member_head(it.span, it.key.span(), [it.optional, it.definite]);
            }
            ClassElement::StaticBlock(_) => {}
            ClassElement::AccessorProperty(it) => self.refuse(it.span, "a vat cannot use `accessor`"),
            _ => return self.replace(it.span().start, it.span().end, ";"),
        }
        walk::walk_class_element(self, it);
        self.end_statement(it.span());
    }

    fn visit_ts_enum_declaration(&mut self, it: &TSEnumDeclaration<'a>) {
        self.refuse(it.span, "a vat cannot use `enum`; write a union of strings");
    }

    fn visit_ts_namespace_declaration(&mut self, it: &TSNamespaceDeclaration<'a>) {
        self.refuse(it.span, "a vat cannot use `namespace`; write a module");
    }

    fn visit_ts_type_assertion(&mut self, it: &TSTypeAssertion<'a>) {
        self.refuse(it.span, "a vat cannot use `<Type>value`; write `value as Type`");
    }

    fn visit_decorator(&mut self, it: &Decorator<'a>) {
        self.refuse(it.span, "a vat cannot use decorators");
    }

    fn visit_ts_import_equals_declaration(&mut self, it: &TSImportEqualsDeclaration<'a>) {
        self.refuse(it.span, "a vat cannot use `import =`");
    }

    fn visit_ts_export_assignment(&mut self, it: &TSExportAssignment<'a>) {
        self.refuse(it.span, "a vat cannot use `export =`; write `export default`");
    }

    fn visit_import_expression(&mut self, it: &ImportExpression<'a>) {
        self.refuse(it.span, "a vat cannot use `import()`; import at the top of the file");
    }
}
