//! Expressions whose type or value can be told without running them, such as a field's first value.

use oxc_ast::ast::*;
use oxc_span::GetSpan;

use crate::link::quoted;
use crate::names::{Named, Space};
use crate::program::{Literal, Type, TypeId};
use crate::sources::FileId;
use crate::types::{Scope, Types};

fn literal(expression: &Expression<'_>) -> Option<Literal> {
    match expression {
        Expression::BooleanLiteral(it) => Some(Literal::Boolean(it.value)),
        Expression::NumericLiteral(it) => Some(Literal::Number(it.value.to_bits())),
        Expression::BigIntLiteral(it) => it.value.parse().ok().map(Literal::BigInt),
        Expression::StringLiteral(it) => Some(Literal::String(it.value.to_string())),
        Expression::UnaryExpression(it) => negated(it),
        _ => None,
    }
}

fn negated(expression: &UnaryExpression<'_>) -> Option<Literal> {
    match (expression.operator, literal(&expression.argument)?) {
        (UnaryOperator::UnaryNegation, Literal::Number(bits)) => {
            Some(Literal::Number((-f64::from_bits(bits)).to_bits()))
        }
        (UnaryOperator::UnaryNegation, Literal::BigInt(number)) => Some(Literal::BigInt(-number)),
        _ => None,
    }
}

pub fn literal_type(syntax: &TSLiteral<'_>) -> Option<Literal> {
    Some(match syntax {
        TSLiteral::StringLiteral(text) => Literal::String(text.value.to_string()),
        TSLiteral::NumericLiteral(number) => Literal::Number(number.value.to_bits()),
        TSLiteral::BigIntLiteral(number) => Literal::BigInt(number.value.parse().ok()?),
        TSLiteral::BooleanLiteral(truth) => Literal::Boolean(truth.value),
        TSLiteral::UnaryExpression(negation) => negated(negation)?,
        TSLiteral::TemplateLiteral(_) => return None,
    })
}

/// What `$constant` knows one by.
pub fn constant_name(file: FileId, name: &str) -> String {
    format!("{file}.{name}")
}

pub fn text(expression: &Expression<'_>) -> Option<String> {
    if let Literal::String(text) = literal(expression.get_inner_expression())? { Some(text) } else { None }
}

/// Those of an array that is written out.
pub fn items<'a>(expression: &'a Expression<'a>) -> Option<Vec<&'a Expression<'a>>> {
    let Expression::ArrayExpression(array) = expression.get_inner_expression() else { return None };
    array.elements.iter().map(ArrayExpressionElement::as_expression).collect()
}

/// Those of an object that is written out.
pub fn properties<'a>(expression: &'a Expression<'a>) -> Option<Vec<(String, &'a Expression<'a>)>> {
    let Expression::ObjectExpression(object) = expression.get_inner_expression() else { return None };
    let property = |it: &'a ObjectPropertyKind<'a>| match it {
        ObjectPropertyKind::ObjectProperty(it) => Some((it.key.static_name()?.into_owned(), &it.value)),
        ObjectPropertyKind::SpreadProperty(_) => None,
    };
    object.properties.iter().map(property).collect()
}

impl<'a> Types<'_, 'a> {
    /// With `is_exact`, a constant that is a literal has that literal's own type.
    pub fn of_constant(&mut self, named: Named<'a>, is_exact: bool) -> Option<TypeId> {
        let Named::Constant(file, constant) = named else { return None };
        let (scope, value) = (Scope::of_file(file), constant.init.as_ref()?);
        self.nested(|types| {
            let stated = types.annotated(constant.type_annotation.as_deref(), &scope);
            stated.or_else(|| types.infer(value, is_exact && literal(value).is_some(), &scope))
        })
    }

    /// `is_const` is true within `as const`.
    pub fn infer(&mut self, value: &'a Expression<'a>, is_const: bool, scope: &Scope<'a>) -> Option<TypeId> {
        let named = |it| self.sources.search(Space::Value).expression(scope.file, it);
        let inferred = match value {
            _ if let Some(literal) = literal(value) => {
                if is_const {
                    Type::Literal(literal)
                } else {
                    literal.widened()
                }
            }
            Expression::TemplateLiteral(_) => Type::String,
            Expression::NullLiteral(_) if is_const => Type::Null,
            Expression::ParenthesizedExpression(it) => return self.infer(&it.expression, is_const, scope),
            Expression::TSAsExpression(it) if it.type_annotation.is_const_type_reference() => {
                return self.infer(&it.expression, true, scope);
            }
            Expression::TSAsExpression(it) => return Some(self.of(&it.type_annotation, scope)),
            Expression::Identifier(_) => return self.of_constant(named(value)?, is_const),
            Expression::BinaryExpression(it) if it.operator.is_arithmetic() => {
                let (left, right) =
                    (self.infer(&it.left, false, scope)?, self.infer(&it.right, false, scope)?);
                self.get(left)
                    .filter(|it| left == right && matches!(it, Type::Number | Type::BigInt | Type::String))?
            }
            Expression::CallExpression(it) if it.callee.is_specific_member_access("Date", "now") => {
                Type::Number
            }
            Expression::NewExpression(it) => match named(&it.callee) {
                Some(Named::Class(_, class)) => Type::Own(self.own(class)?),
                None if it.callee.is_specific_id("Uint8Array") => Type::Bytes,
                _ => return None,
            },
            Expression::ArrayExpression(_) => {
                let items = items(value)?.into_iter().map(|it| self.infer(it, is_const, scope));
                match items.collect::<Option<Vec<_>>>()? {
                    items if is_const => Type::List { items, rest: None },
                    items if items.is_empty() => return None,
                    mut items => {
                        items.dedup();
                        Type::List { items: Vec::new(), rest: Some(self.union(items)) }
                    }
                }
            }
            Expression::ObjectExpression(_) => {
                let all = properties(value)?
                    .into_iter()
                    .map(|(name, it)| Some((name, self.infer(it, is_const, scope)?)));
                Type::Object { properties: all.collect::<Option<_>>()?, rest: None }
            }
            _ => return None,
        };
        Some(self.add(inferred))
    }

    /// JavaScript that gives the same value anywhere, and at any time after the top level has run.
    pub fn constant(&mut self, value: &'a Expression<'a>, file: FileId) -> Option<String> {
        let value = value.get_inner_expression();
        Some(match value {
            _ if literal(value).is_some() || value.is_null() || value.is_undefined() => {
                value.span().source_text(self.sources.files[file].tree.source_text).into()
            }
            Expression::Identifier(_) => {
                let Named::Constant(file, it) = self.sources.search(Space::Value).expression(file, value)?
                else {
                    return None;
                };
                self.nested(|types| types.constant(it.init.as_ref()?, file))?;
                // The top level may have changed it since its declaration.
                format!("$constant({})", quoted(&constant_name(file, &it.id.get_identifier_name()?)))
            }
            Expression::BinaryExpression(it) if it.operator.is_arithmetic() => {
                format!(
                    "({}) {} ({})",
                    self.constant(&it.left, file)?,
                    it.operator.as_str(),
                    self.constant(&it.right, file)?
                )
            }
            Expression::ArrayExpression(_) => {
                let items = items(value)?.into_iter().map(|it| self.constant(it, file));
                format!("[{}]", items.collect::<Option<Vec<_>>>()?.join(", "))
            }
            _ => {
                let all = properties(value)?
                    .into_iter()
                    .map(|(name, it)| Some(format!("{}: {}", quoted(&name), self.constant(it, file)?)));
                format!("{{ {} }}", all.collect::<Option<Vec<_>>>()?.join(", "))
            }
        })
    }
}
