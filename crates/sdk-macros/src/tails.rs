//! `tail!`, and the marks by which the SDK knows that no caller has more to do after one.

use proc_macro2::{Ident, Span, TokenStream};
use quote::{ToTokens, format_ident, quote};
use syn::{
    Block, Error, Expr, ExprCall, ImplItem, Item, Result, Signature, Stmt,
    ext::IdentExt,
    parse_quote,
    visit_mut::{self, VisitMut},
};

/// The variable that holds a function's `Last`. The compiler shows its name where there is none.
fn last() -> Ident {
    Ident::new("_tail_needs_an_async_method_or_a_helper_marked_tails", Span::call_site())
}

pub fn tail_name(method: &Ident) -> Ident {
    format_ident!("__tail_{}", method.unraw(), span = method.span())
}

pub fn tail(mut call: ExprCall) -> Result<TokenStream> {
    match &mut *call.func {
        Expr::Path(function) if function.path.segments.len() > 1 => {
            let method = &mut function.path.segments.last_mut().expect("checked above").ident;
            *method = tail_name(method);
            let last = last();
            Ok(quote!(return (::vatkeep_sdk::__private::Last::assert(#last), #call).1.await))
        }
        other => Err(Error::new_spanned(other, "expected `Self::method(this, arguments)`")),
    }
}

pub fn tails(mut item: Item) -> Result<TokenStream> {
    match &mut item {
        Item::Fn(function) if function.sig.asyncness.is_some() => {
            mark_helper(&function.sig, &mut function.block)
        }
        Item::Impl(block) => {
            for item in &mut block.items {
                if let ImplItem::Fn(function) = item {
                    mark_helper(&function.sig, &mut function.block);
                }
            }
        }
        other => return Err(Error::new_spanned(other, "#[tails] marks an `async fn` or an `impl` block")),
    }
    Ok(item.into_token_stream())
}

fn mark_helper(signature: &Signature, body: &mut Block) {
    if signature.asyncness.is_some() {
        mark(body);
    }
}

/// Marks the body of an `async` function.
pub fn mark(body: &mut Block) {
    Returns.visit_block_mut(body);
    ends_with_block(body, false);
    let last = last();
    body.stmts.insert(0, parse_quote!(let #last = ::vatkeep_sdk::__private::Last::enter(|| ());));
}

fn ends_with_block(block: &mut Block, is_dropped: bool) {
    if let Some(Stmt::Expr(end, semicolon)) = block.stmts.last_mut() {
        ends_with(end, is_dropped || semicolon.is_some());
    }
}

/// The function ends with this expression, and returns its value unless that `is_dropped`.
fn ends_with(end: &mut Expr, is_dropped: bool) {
    match end {
        Expr::Await(wait) => {
            let (last, future) = (last(), &wait.base);
            let pass = if is_dropped { quote!(pass_unit) } else { quote!(pass) };
            wait.base = parse_quote!(#last.#pass(#future));
        }
        Expr::Block(inner) => ends_with_block(&mut inner.block, is_dropped),
        Expr::Group(inner) => ends_with(&mut inner.expr, is_dropped),
        Expr::Paren(inner) => ends_with(&mut inner.expr, is_dropped),
        Expr::Match(choice) => choice.arms.iter_mut().for_each(|arm| ends_with(&mut arm.body, is_dropped)),
        Expr::If(choice) => {
            ends_with_block(&mut choice.then_branch, is_dropped);
            choice.else_branch.iter_mut().for_each(|(_, other)| ends_with(other, is_dropped));
        }
        _ => {}
    }
}

/// Finds the function's own `return`s. In an `async` block or a closure, `return` and `tail!` would end only that.
struct Returns;

impl VisitMut for Returns {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        let last = last();
        match expression {
            Expr::Async(inner) => inner.block.stmts.insert(0, parse_quote!(let #last = ();)),
            Expr::Closure(inner) if inner.asyncness.is_some() => {
                let body = &inner.body;
                inner.body = parse_quote!({ let #last = (); #body });
            }
            _ => visit_mut::visit_expr_mut(self, expression),
        }
        if let Expr::Return(syn::ExprReturn { expr: Some(end), .. }) = expression {
            ends_with(end, false);
        }
    }

    fn visit_item_mut(&mut self, _: &mut Item) {}
}
