//! Has an `async` method add what its `read` and `update` closures capture to its trail.
//!
//! A closure is skipped on replay, so a variable that differed then would disagree, unseen, with the state that the
//! closure had written.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{
    Block, Expr, ExprClosure, FnArg, Ident, Pat, PatIdent, Signature, Token,
    parse::{ParseStream, discouraged::Speculative},
    parse_quote,
    visit_mut::{self, VisitMut},
};

pub fn trace(signature: &mut Signature, body: &mut Block) {
    let mut walk = Walk::default();
    for input in &mut signature.inputs {
        match input {
            FnArg::Receiver(own) => walk.variables.push((own.self_token.into(), false)),
            // An argument that cannot change is the one in the history.
            FnArg::Typed(typed) => match &mut *typed.pat {
                Pat::Ident(name) => walk.variables.push((name.ident.clone(), name.mutability.is_some())),
                other => walk.visit_pat_mut(other),
            },
        }
    }
    walk.visit_block_mut(body);
}

/// Follows Rust's scopes through a function.
#[derive(Default)]
struct Walk {
    /// Those in scope, the innermost last, and whether each might differ on replay.
    variables: Vec<(Ident, bool)>,
    /// Within a step's closure, how many of them are outside it.
    outside: Option<usize>,
    /// Each of those that might differ, or field of one, that it names.
    captured: Vec<Expr>,
    /// The function's own macros, which can name its variables.
    macros: Vec<(Ident, TokenStream)>,
    /// How many closures have been changed.
    watched: usize,
}

fn variable_of(place: &Expr) -> Option<&Ident> {
    match place {
        Expr::Path(path) => path.path.get_ident(),
        Expr::Field(field) => variable_of(&field.base),
        _ => None,
    }
}

impl Walk {
    fn scoped(&mut self, visit: impl FnOnce(&mut Self)) {
        let before = self.variables.len();
        visit(self);
        self.variables.truncate(before);
    }

    fn note(&mut self, place: &Expr) {
        let nth = self.variables.iter().rposition(|(name, _)| Some(name) == variable_of(place));
        let text = |place: &Expr| place.to_token_stream().to_string();
        if nth.is_some_and(|nth| Some(nth) < self.outside && self.variables[nth].1)
            && self.captured.iter().all(|other| text(other) != text(place))
        {
            self.captured.push(place.clone());
        }
    }

    /// What takes the place of a step's closure, if that captures anything.
    fn watch(&mut self, closure: &mut ExprClosure) -> Option<Expr> {
        self.outside = Some(self.variables.len());
        self.visit_expr_closure_mut(closure);
        self.outside = None;
        let captured = Some(std::mem::take(&mut self.captured)).filter(|all| !all.is_empty())?;
        self.watched += 1;
        Some(parse_quote!({
            #[allow(unused_imports)]
            use ::vatkeep_sdk::__private::TraceCapture as _;
            #((&&::vatkeep_sdk::__private::Capture(&#captured)).trace();)*
            #closure
        }))
    }

    /// Visits a macro's arguments for as long as they are expressions, and returns them all.
    fn visit_arguments(&mut self, input: ParseStream<'_>, is_matches: bool) -> syn::Result<TokenStream> {
        let mut tokens = TokenStream::new();
        loop {
            let ahead = input.fork();
            let Some(mut argument) =
                ahead.parse::<Expr>().ok().filter(|_| ahead.is_empty() || ahead.peek(Token![,]))
            else {
                break;
            };
            input.advance_to(&ahead);
            // `name = value` is a named argument.
            self.visit_expr_mut(if let Expr::Assign(named) = &mut argument {
                &mut named.right
            } else {
                &mut argument
            });
            let comma: Option<Token![,]> = input.parse()?;
            tokens.extend(quote!(#argument #comma));
            if is_matches {
                self.visit_pat_mut(&mut Pat::parse_multi_with_leading_vert(&input.fork())?);
                break;
            }
        }
        let rest: TokenStream = input.parse()?;
        self.note_words(rest.clone());
        Ok(quote!(#tokens #rest))
    }

    /// In a macro's own syntax, each word may be a variable, unless it is part of a path or labels something.
    fn note_words(&mut self, tokens: TokenStream) {
        let trees: Vec<_> = tokens.into_iter().collect();
        let is = |nth: usize, marks: &str| matches!(trees.get(nth), Some(TokenTree::Punct(mark)) if marks.contains(mark.as_char()));
        for (nth, tree) in trees.iter().enumerate() {
            let is_within =
                |mark| is(nth.wrapping_sub(1), mark) && is(nth.wrapping_sub(2), mark) == (mark == ":");
            match tree {
                TokenTree::Group(group) => self.note_words(group.stream()),
                TokenTree::Ident(_)
                    if !is_within(".")
                        && !is(nth.wrapping_sub(1), "$'")
                        && !is_within(":")
                        && !is(nth + 1, ":") =>
                {
                    // The rest of the variable may have been moved.
                    let mut end = nth + 1;
                    while is(end, ".")
                        && matches!(trees.get(end + 1), Some(TokenTree::Ident(_) | TokenTree::Literal(_)))
                        && !is(end + 2, ":")
                        && !matches!(trees.get(end + 2), Some(TokenTree::Group(_)))
                    {
                        end += 2;
                    }
                    _ = syn::parse2(trees[nth..end].iter().cloned().collect())
                        .inspect(|place| self.note(place));
                }
                _ => {}
            }
        }
    }
}

impl VisitMut for Walk {
    fn visit_pat_ident_mut(&mut self, pattern: &mut PatIdent) {
        // A capital begins a constant or a variant, such as `None`.
        if !pattern.ident.to_string().starts_with(char::is_uppercase) {
            self.variables.push((pattern.ident.clone(), true));
        }
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        local.init.iter_mut().for_each(|init| self.visit_local_init_mut(init));
        self.visit_pat_mut(&mut local.pat);
    }

    fn visit_item_mut(&mut self, item: &mut syn::Item) {
        if let syn::Item::Macro(syn::ItemMacro { ident: Some(name), mac, .. }) = item {
            self.macros.push((name.clone(), mac.tokens.clone()));
        }
    }

    fn visit_block_mut(&mut self, block: &mut Block) {
        self.scoped(|walk| visit_mut::visit_block_mut(walk, block));
    }

    fn visit_arm_mut(&mut self, arm: &mut syn::Arm) {
        self.scoped(|walk| visit_mut::visit_arm_mut(walk, arm));
    }

    fn visit_expr_closure_mut(&mut self, closure: &mut ExprClosure) {
        self.scoped(|walk| visit_mut::visit_expr_closure_mut(walk, closure));
    }

    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        match expression {
            _ if variable_of(expression).is_some() => self.note(expression),
            Expr::Let(inner) => {
                self.visit_expr_mut(&mut inner.expr);
                self.visit_pat_mut(&mut inner.pat);
            }
            Expr::If(inner) => {
                self.scoped(|walk| {
                    walk.visit_expr_mut(&mut inner.cond);
                    walk.visit_block_mut(&mut inner.then_branch);
                });
                inner.else_branch.iter_mut().for_each(|(_, other)| self.visit_expr_mut(other));
            }
            Expr::While(inner) => self.scoped(|walk| walk.visit_expr_while_mut(inner)),
            Expr::ForLoop(inner) => self.scoped(|walk| {
                walk.visit_expr_mut(&mut inner.expr);
                walk.visit_pat_mut(&mut inner.pat);
                walk.visit_block_mut(&mut inner.body);
            }),
            Expr::MethodCall(call)
                if self.outside.is_none()
                    && (call.method == "read" || call.method == "update")
                    && call.args.len() == 1 =>
            {
                self.visit_expr_mut(&mut call.receiver);
                let Expr::Closure(closure) = &mut call.args[0] else {
                    return self.visit_expr_mut(&mut call.args[0]);
                };
                if let Some(watched) = self.watch(closure) {
                    call.args[0] = watched;
                }
            }
            _ => visit_mut::visit_expr_mut(self, expression),
        }
    }

    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        let (before, is_matches) =
            (self.watched, call.path.to_token_stream().to_string().ends_with("matches"));
        if let Some((_, rules)) = self.macros.iter().rfind(|(name, _)| call.path.is_ident(name)) {
            self.note_words(rules.clone());
        }
        self.scoped(|walk| {
            let visited =
                call.parse_body_with(|input: ParseStream<'_>| walk.visit_arguments(input, is_matches));
            if let Some(tokens) = visited.ok().filter(|_| walk.watched > before) {
                call.tokens = tokens.into_token_stream();
            }
        });
    }
}
