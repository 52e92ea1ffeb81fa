//! Has an `async` method add what its `read` and `update` closures capture to its trail.
//!
//! A closure is skipped on replay, so a variable that differed then would disagree, unseen, with the state that the
//! closure had written. So would one that the closure had changed.

use proc_macro2::Span;
use quote::{ToTokens, quote};
use syn::{
    Block, Expr, ExprClosure, FnArg, Ident, Pat, PatIdent, Signature, Token, parse_quote,
    punctuated::Punctuated,
    visit_mut::{self, VisitMut},
};

/// Whether the code names a type that a closure could change in spite of its bounds.
fn names_shared_state(code: &impl ToTokens) -> bool {
    let text = code.to_token_stream().to_string();
    ["Atomic", "Mutex", "RwLock"].iter().any(|name| text.contains(name))
}

/// A helper pays for being traced only if its closures could change something.
pub fn trace_helper(signature: &mut Signature, body: &mut Block) {
    if names_shared_state(signature) || names_shared_state(body) {
        trace(signature, body);
    }
}

pub fn trace(signature: &mut Signature, body: &mut Block) {
    let mut method = Method { variables: Vec::new() };
    for input in &mut signature.inputs {
        // An argument that cannot change is the one in the history.
        if names_shared_state(input)
            || !matches!(input, FnArg::Typed(typed) if matches!(&*typed.pat, Pat::Ident(name) if name.mutability.is_none()))
        {
            method.visit_fn_arg_mut(input);
        }
    }
    method.visit_block_mut(body);
}

struct Method {
    /// Those that have been bound so far.
    variables: Vec<Ident>,
}

impl VisitMut for Method {
    fn visit_pat_ident_mut(&mut self, pattern: &mut PatIdent) {
        // A capital begins a constant or a variant, such as `None`.
        if !pattern.ident.to_string().starts_with(char::is_uppercase) {
            self.variables.push(pattern.ident.clone());
        }
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        local.init.iter_mut().for_each(|init| self.visit_local_init_mut(init));
        self.visit_pat_mut(&mut local.pat);
    }

    fn visit_item_mut(&mut self, _: &mut syn::Item) {}

    fn visit_expr_method_call_mut(&mut self, call: &mut syn::ExprMethodCall) {
        let is_step = (call.method == "read" || call.method == "update") && call.args.len() == 1;
        let (true, Some(Expr::Closure(closure))) = (is_step, call.args.first_mut()) else {
            return visit_mut::visit_expr_method_call_mut(self, call);
        };
        self.visit_expr_mut(&mut call.receiver);
        let places = captured(closure, &self.variables);
        if !places.is_empty() {
            let captures: Vec<_> =
                places.iter().map(|place| quote!((&&&::vatkeep_sdk::__private::Capture(&#place)))).collect();
            let [trail, guard, result] =
                ["trail", "_guard", "result"].map(|name| Ident::new(name, Span::mixed_site()));
            let body = &closure.body;
            closure.body = parse_quote!({
                let #guard = ::vatkeep_sdk::__private::Unchanged::new(|#trail| { #(#captures.add_to(#trail);)* });
                #[allow(clippy::let_unit_value, clippy::diverging_sub_expression, unused_braces)]
                let #result = #body;
                #[allow(unreachable_code)]
                #result
            });
            call.args[0] = parse_quote!({
                use ::vatkeep_sdk::__private::TraceCapture as _;
                #(#captures.trace();)*
                #closure
            });
        }
    }
}

/// Each variable, or field of one, that the closure names. One whose name it also binds is left out.
fn captured(closure: &mut ExprClosure, variables: &[Ident]) -> Vec<Expr> {
    let mut body = Body::default();
    body.visit_expr_closure_mut(closure);
    let is_outer = |name: &Ident| variables.contains(name) && !body.bound.contains(name);
    body.places.iter().filter(|place| variable_of(place).is_some_and(is_outer)).cloned().collect()
}

fn variable_of(place: &Expr) -> Option<&Ident> {
    match place {
        Expr::Path(path) => path.path.get_ident(),
        Expr::Field(field) => variable_of(&field.base),
        _ => None,
    }
}

#[derive(Default)]
struct Body {
    bound: Vec<Ident>,
    places: Vec<Expr>,
}

impl VisitMut for Body {
    fn visit_pat_ident_mut(&mut self, pattern: &mut PatIdent) {
        self.bound.push(pattern.ident.clone());
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        match expression {
            _ if variable_of(expression).is_some() => self.places.push(expression.clone()),
            // A function is no data, and may share a name with a variable that has gone out of scope.
            Expr::Call(call) => call.args.iter_mut().for_each(|argument| self.visit_expr_mut(argument)),
            _ => visit_mut::visit_expr_mut(self, expression),
        }
    }

    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        // Other macros' arguments may only look like expressions.
        let known = ["assert", "assert_eq", "assert_ne", "ensure", "format", "vec"];
        if known.iter().any(|name| call.path.is_ident(name))
            && let Ok(arguments) = call.parse_body_with(Punctuated::<Expr, Token![,]>::parse_terminated)
        {
            for argument in arguments {
                self.visit_expr_mut(&mut if let Expr::Assign(named) = argument {
                    *named.right
                } else {
                    argument
                });
            }
        }
    }
}
