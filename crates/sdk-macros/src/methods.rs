//! `#[methods]`: a dispatcher for the receiving side, and a trait of stubs for the sending side.

use proc_macro2::{Ident, Span, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use syn::{
    Error, FnArg, ImplItem, ImplItemFn, ItemImpl, Pat, PathSegment, Result, ReturnType, Type, Visibility,
    ext::IdentExt, parse_quote, spanned::Spanned,
};

use crate::{data::judge, tails::tail_name};

/// Methods of references and promises, which would hide a stub of the same name.
const TAKEN: &[&str] = &[
    "call",
    "cast",
    "fingerprint",
    "grant_as",
    "is_own",
    "notify",
    "notify_as",
    "object",
    "pipeline",
    "read",
    "revoke",
    "settled",
    "update",
    "wake_at_group_end",
    "wake_on_restore",
    "watch",
];

pub fn last_segment(of: &Type) -> Option<&PathSegment> {
    if let Type::Path(path) = of { path.path.segments.last() } else { None }
}

/// An argument of this type is sent from a `&str`.
fn is_text(of: &Type) -> bool {
    last_segment(of).is_some_and(|last| last.ident == "String")
}

/// In the trait of stubs, `Self` is the reference and not the object.
fn replace_self(tokens: TokenStream, object: &Type) -> TokenStream {
    let replace = |tree| match tree {
        TokenTree::Ident(word) if word == "Self" => object.to_token_stream(),
        TokenTree::Group(group) => {
            proc_macro2::Group::new(group.delimiter(), replace_self(group.stream(), object))
                .into_token_stream()
        }
        other => other.into(),
    };
    tokens.into_iter().map(replace).collect()
}

/// A hash table's order would differ on replay. The SDK traps when that changes a call's steps, but the compiler
/// can say so much sooner.
pub fn refuse_hashing(tokens: TokenStream) -> Result<()> {
    let advice = "its order changes when a call is replayed; use `BTreeMap` or `BTreeSet`";
    find_word(tokens, &["HashMap", "HashSet"]).map_or(Ok(()), |word| Err(Error::new(word.span(), advice)))
}

pub fn find_word(tokens: TokenStream, words: &[&str]) -> Option<Ident> {
    tokens.into_iter().find_map(|tree| match tree {
        TokenTree::Ident(word) if words.iter().any(|wanted| word == wanted) => Some(word),
        TokenTree::Group(group) => find_word(group.stream(), words),
        _ => None,
    })
}

/// The path of the `Returns` that is right for a type.
fn returns(output: TokenStream) -> TokenStream {
    let ask = |question: TokenStream| {
        quote!({
            #[allow(unused_imports)]
            use ::vatkeep_sdk::__private::OtherKind as _;
            ::vatkeep_sdk::__private::Kind::<#output>::#question
        })
    };
    let (fails, follows) = (ask(quote!(FAILS)), ask(quote!(FOLLOWS)));
    quote!(<#output as ::vatkeep_sdk::__private::Returns<#fails, #follows>>)
}

#[derive(Clone)]
enum Kind {
    Read,
    Update,
    Async,
}

#[derive(Clone)]
struct Method<'a> {
    item: &'a ImplItemFn,
    kind: Kind,
    takes_this: bool,
    names: Vec<Ident>,
    types: Vec<&'a Type>,
    output: Type,
    /// If this is a batch method, the ordinary one.
    batch_of: Option<Box<Method<'a>>>,
    /// The argument of its batch method, if it has one.
    batch: Option<&'a Type>,
}

impl<'a> Method<'a> {
    /// `None` for a function that is not a method, and for a helper.
    fn parse(item: &'a ImplItemFn, hook: bool) -> Result<Option<Self>> {
        let signature = &item.sig;
        let mut typed = signature
            .inputs
            .iter()
            .filter_map(|input| if let FnArg::Typed(typed) = input { Some(typed) } else { None })
            .peekable();
        let takes_this =
            typed.next_if(|first| matches!(&*first.pat, Pat::Ident(name) if name.ident == "this" || name.ident == "_this")).is_some();
        let public = matches!(item.vis, Visibility::Public(_));
        let kind = match (signature.receiver(), signature.asyncness) {
            (None, Some(_)) if takes_this => Kind::Async,
            (None, asyncness) if public && (takes_this || asyncness.is_some()) => {
                let advice = "a plain method starts with `&self` or `&mut self`, and an `async` one with `this: Ref<Self>`";
                return Err(Error::new_spanned(signature, advice));
            }
            (Some(receiver), Some(_)) if public => {
                let advice =
                    "no borrow can cross an await: take `this: Ref<Self>`, and use `read` and `update`";
                return Err(Error::new_spanned(receiver, advice));
            }
            (Some(receiver), None) if public || hook => match (&receiver.reference, receiver.mutability) {
                (None, _) => return Err(Error::new_spanned(receiver, "take `&self` or `&mut self`")),
                (_, None) => Kind::Read,
                (_, Some(_)) => Kind::Update,
            },
            _ => return Ok(None),
        };
        if matches!(kind, Kind::Async) {
            refuse_hashing(item.to_token_stream())?;
        }
        let (mut names, mut types) = (Vec::new(), Vec::new());
        for (place, input) in typed.enumerate() {
            if matches!(*input.ty, Type::Reference(_) | Type::ImplTrait(_))
                || !signature.generics.params.is_empty()
            {
                let advice = "a callable method's arguments are owned and of fixed types";
                return if public { Err(Error::new_spanned(input, advice)) } else { Ok(None) };
            }
            names.push(match &*input.pat {
                Pat::Ident(name) => name.ident.clone(),
                _ => format_ident!("argument_{place}"),
            });
            types.push(&*input.ty);
        }
        if public && TAKEN.iter().any(|taken| signature.ident == taken) {
            return Err(Error::new_spanned(
                &signature.ident,
                "references already have a method of this name",
            ));
        }
        let output = match &signature.output {
            ReturnType::Default => parse_quote!(()),
            ReturnType::Type(_, output) => (**output).clone(),
        };
        Ok(Some(Self { item, kind, takes_this, names, types, output, batch_of: None, batch: None }))
    }

    fn text(&self) -> String {
        self.item.sig.ident.unraw().to_string()
    }

    fn is_public(&self) -> bool {
        matches!(self.item.vis, Visibility::Public(_))
    }

    /// The call, as a `Result`.
    fn invoke(&self, object: TokenStream, this: TokenStream, arguments: TokenStream) -> TokenStream {
        let name = &self.item.sig.ident;
        let this = self.takes_this.then(|| quote!(#this,));
        let call = match self.kind {
            Kind::Async => {
                quote!(::vatkeep_sdk::__private::Last::METHOD.pass(Self::#name(#this #arguments)).await)
            }
            _ => quote!(Self::#name(#object, #this #arguments)),
        };
        let returns = returns(self.output.to_token_stream());
        quote!(#returns::into_result(#call))
    }

    /// A function of its own keeps one method's stack frame and code out of the way of the others.
    fn entry(&self) -> TokenStream {
        let names = &self.names;
        let [call, args, object] =
            ["call", "args", "object"].map(|name| Ident::new(name, Span::mixed_site()));
        let invoked = self.invoke(quote!(#object), quote!(#call.this()), quote!(#(#names),*));
        let (returns, value) =
            (returns(self.output.to_token_stream()), Ident::new("value", Span::mixed_site()));
        let judge = judge(&quote!(#returns::Reply));
        let check = quote_spanned!(self.output.span()=> #judge.assert_arrives(#value));
        let invoked = quote!(#invoked.inspect(|#value| #check));
        let reply = |lend: TokenStream| quote!(Ok(::vatkeep_sdk::__private::reply::<{ #returns::IS_FOLLOWED }, _>(&#call.#lend(|#object| #invoked)?)));
        let body = match self.kind {
            Kind::Read => reply(quote!(read)),
            Kind::Update => reply(quote!(update)),
            Kind::Async => {
                quote!(::vatkeep_sdk::__private::drive::<{ #returns::IS_FOLLOWED }, _>(async move { #invoked }))
            }
        };
        let read_args = if matches!(self.kind, Kind::Async) { quote!(begin) } else { quote!(args) };
        let entry = format_ident!("__enter_{}", self.text());
        let take = match &self.batch_of {
            None => {
                let take = self.take(&args);
                quote!(#take #args.finish()?;)
            }
            Some(single) => {
                let (take, each, returns) =
                    (single.take(&args), &single.names, self::returns(single.output.to_token_stream()));
                let (batch, of) = (&names[0], self.types[0]);
                quote! {
                    let _ = #args;
                    let #batch: #of = #call.batch::<Self, _, #returns::Value, _>(|#args| { #take Ok((#(#each,)*)) });
                }
            }
        };
        let offer = self.batch.map(
            |batch| quote!(if #call.is_message() { ::vatkeep_sdk::__private::offer::<Self, #batch>(); }),
        );
        quote! {
            #[inline(never)]
            #[allow(clippy::unit_arg, clippy::used_underscore_binding)]
            fn #entry(#call: &::vatkeep_sdk::__private::Call<'_>) -> ::vatkeep_sdk::Result<::vatkeep_sdk::__private::Flow> {
                #offer
                #[allow(unused_mut)]
                let mut #args = #call.#read_args()?;
                #take
                #body
            }
        }
    }

    /// Statements that read its arguments.
    fn take(&self, args: &Ident) -> TokenStream {
        let (names, types) = (&self.names, &self.types);
        let labels = names.iter().map(|name| name.unraw().to_string().trim_start_matches('_').to_owned());
        quote!(#(let #names: #types = #args.take(#labels)?;)*)
    }

    fn arm(&self) -> TokenStream {
        let (text, entry) = (self.text(), format_ident!("__enter_{}", self.text()));
        if let Some(single) = &self.batch_of {
            let text = format!("*{}", single.text());
            return quote!(#text => Self::#entry(call),);
        }
        let guard = (!self.is_public()).then(|| quote!(if !call.is_message()));
        quote!(#text #guard => Self::#entry(call),)
    }

    /// Parameters that take a value or a borrow of one, and the tuple that sends them, which leaves them to their judges.
    fn sending(&self, object: &Type) -> (TokenStream, TokenStream) {
        let (mut parameters, mut values) = (Vec::new(), Vec::new());
        for (name, of) in self.names.iter().zip(&self.types) {
            let (bound, method) = if is_text(of) {
                (quote!(::core::convert::AsRef<str>), quote!(as_ref))
            } else {
                let of = replace_self(of.to_token_stream(), object);
                (quote!(::core::borrow::Borrow<#of>), quote!(borrow))
            };
            parameters.push(quote!(#name: impl #bound));
            values.push(quote!(::vatkeep_sdk::AsWritten(<_ as #bound>::#method(&#name))));
        }
        (quote!(#(#parameters),*), quote!((#(#values,)*)))
    }

    /// The place in that tuple of each argument that is not text, and its judge.
    fn judges(&self, object: &Type) -> (Vec<syn::Index>, Vec<TokenStream>) {
        let types = self.types.iter().enumerate().filter(|(_, of)| !is_text(of));
        types.map(|(nth, of)| (nth.into(), judge(&replace_self(of.to_token_stream(), object)))).unzip()
    }

    fn stub(&self, object: &Type) -> TokenStream {
        let (name, text) = (&self.item.sig.ident, self.text());
        let docs = self.item.attrs.iter().filter(|attribute| attribute.path().is_ident("doc"));
        let (parameters, values) = self.sending(object);
        let returns = returns(replace_self(self.output.to_token_stream(), object));
        let value = quote!(#returns::Value);
        let (args, (places, judges)) = (Ident::new("args", Span::mixed_site()), self.judges(object));
        quote! {
            #(#docs)*
            fn #name(self, #parameters) -> Self::Sent<#value> {
                let #args = #values;
                #(#judges.assert_arrives(#args.#places.0);)*
                ::vatkeep_sdk::Target::call::<#value>(self, #text, #args)
            }
        }
    }

    fn tail(&self, object: &Type) -> TokenStream {
        let (text, name, visibility) = (self.text(), tail_name(&self.item.sig.ident), &self.item.vis);
        let (parameters, values) = self.sending(object);
        let (types, output) = (&self.types, &self.output);
        let [args, copy] = ["args", "copy"].map(|name| Ident::new(name, Span::mixed_site()));
        let (places, judges) = self.judges(object);
        let are_plain =
            quote!(true #(&& #judges.proves(#args.#places.0, ::vatkeep_sdk::__private::Claim::Plain))*);
        let are_same = quote!(|#copy: &_| true #(&& #judges.is_same(#args.#places.0, &#copy.#places))*);
        let read_as = if types.is_empty() { quote!([(); 0]) } else { quote!((#(#types,)*)) };
        quote! {
            #[doc(hidden)]
            #visibility fn #name(this: ::vatkeep_sdk::Ref<Self>, #parameters) -> ::core::future::Pending<#output> {
                let #args = #values;
                ::vatkeep_sdk::__private::tail::<Self, #read_as, _>(this, #text, #are_plain, #are_same, #args)
            }
        }
    }

    fn broken(&self) -> TokenStream {
        let invoked = self.invoke(quote!(object), quote!(this), quote!(target.cast(), error.clone()));
        quote! {
            fn broken(
                this: ::vatkeep_sdk::Ref<Self>,
                target: ::vatkeep_sdk::Ref,
                error: ::vatkeep_sdk::Error,
            ) -> ::vatkeep_sdk::Result<()> {
                this.update(|object| #invoked)
            }
        }
    }
}

/// Adds a method that is marked `#[batch(name)]`.
fn add_batch_method<'a>(methods: &mut Vec<Method<'a>>, function: &'a ImplItemFn, name: &Ident) -> Result<()> {
    let Some(batch) = Method::parse(function, true)?.filter(|it| it.types.len() == 1 && !it.is_public())
    else {
        return Err(Error::new_spanned(
            &function.sig,
            "#[batch] marks a private method, whose one argument is a `Batch`",
        ));
    };
    let Some(single) =
        methods.iter_mut().find(|it| it.item.sig.ident == *name && it.is_public() && it.batch.is_none())
    else {
        return Err(Error::new_spanned(
            name,
            "expected a `pub` method of this block, with no other batch method",
        ));
    };
    single.batch = Some(batch.types[0]);
    let batch_of = Some(Box::new(single.clone()));
    methods.push(Method { batch_of, ..batch });
    Ok(())
}

pub fn methods(mut block: ItemImpl) -> Result<TokenStream> {
    let object = (*block.self_ty).clone();
    let Some(last) = last_segment(&object).filter(|_| block.trait_.is_none()) else {
        return Err(Error::new_spanned(&block.self_ty, "expected `impl` of an #[object] struct"));
    };
    let (mut functions, mut batches) = (Vec::new(), Vec::new());
    for item in &mut block.items {
        let ImplItem::Fn(function) = item else { continue };
        let [hook, ends_group] = ["on_broken", "on_group_end"].map(|mark| {
            function.attrs.extract_if(.., |attribute| attribute.path().is_ident(mark)).count() > 0
        });
        let mark = function.attrs.extract_if(.., |attribute| attribute.path().is_ident("batch")).last();
        match mark {
            Some(mark) => batches.push((function.clone(), mark.parse_args::<Ident>()?)),
            None => functions.push((function.clone(), hook, ends_group)),
        }
        if function.sig.asyncness.is_some() {
            crate::captures::trace(&mut function.sig, &mut function.block);
            crate::tails::mark(&mut function.block);
        }
    }
    let (mut methods, mut broken, mut group_end) = (Vec::new(), Vec::new(), Vec::new());
    for (function, hook, ends_group) in &functions {
        match Method::parse(function, *hook || *ends_group)? {
            Some(method) if *ends_group && !hook && method.names.is_empty() && group_end.is_empty() => {
                group_end.push(method.text());
                methods.push(method);
            }
            _ if *ends_group => {
                return Err(Error::new_spanned(
                    &function.sig,
                    "#[on_group_end] marks one method, which has no arguments",
                ));
            }
            Some(method) if !hook => methods.push(method),
            Some(method) if !matches!(method.kind, Kind::Async) => broken.push(method.broken()),
            _ if *hook => return Err(Error::new_spanned(&function.sig, "#[on_broken] marks a plain method")),
            _ => {}
        }
    }
    batches.iter().try_for_each(|(function, name)| add_batch_method(&mut methods, function, name))?;
    let public: Vec<_> = methods.iter().filter(|method| method.is_public()).collect();
    let names = public.iter().map(|method| method.text()).collect::<Vec<_>>().join(", ");
    let names = if names.is_empty() { "none" } else { &names };
    let (entries, arms) = (methods.iter().map(Method::entry), methods.iter().map(Method::arm));
    let tails = methods
        .iter()
        .filter(|method| matches!(method.kind, Kind::Async) && method.batch_of.is_none())
        .map(|method| method.tail(&object));
    let stubs = public.iter().map(|method| method.stub(&object));
    let calls = format_ident!("{}Calls", last.ident);
    let doc = format!("Sends calls to a [`{}`], through a reference, a promise or `notify()`.", last.ident);
    Ok(quote! {
        #block

        #[allow(dead_code, clippy::too_many_arguments)]
        impl #object {
            #(#entries)*
            #(#tails)*
        }

        impl ::vatkeep_sdk::__private::Methods for #object {
            const NAMES: &'static str = #names;
            #(const GROUP_END: ::core::option::Option<&'static str> = ::core::option::Option::Some(#group_end);)*

            fn dispatch(call: &::vatkeep_sdk::__private::Call<'_>) -> ::vatkeep_sdk::Result<::vatkeep_sdk::__private::Flow> {
                match call.method() {
                    #(#arms)*
                    _ => Ok(::vatkeep_sdk::__private::Flow::NoSuchMethod),
                }
            }

            #(#broken)*
        }

        #[doc = #doc]
        #[allow(dead_code, private_interfaces, private_bounds, clippy::too_many_arguments, clippy::wrong_self_convention)]
        pub trait #calls: ::vatkeep_sdk::Target<#object> {
            #(#stubs)*
        }

        impl<T: ::vatkeep_sdk::Target<#object>> #calls for T {}
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_method_of_a_reference_or_a_promise_is_taken() {
        let mut names = Vec::new();
        for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../sdk/src")).unwrap() {
            let Ok(source) = std::fs::read_to_string(entry.unwrap().path()) else { continue };
            for item in syn::parse_file(&source).unwrap().items {
                if let syn::Item::Impl(block @ syn::ItemImpl { trait_: None, .. }) = item
                    && last_segment(&block.self_ty)
                        .is_some_and(|it| it.ident == "Ref" || it.ident == "Promise")
                {
                    names.extend(block.items.iter().filter_map(|item| match item {
                        syn::ImplItem::Fn(syn::ImplItemFn {
                            vis: syn::Visibility::Public(_), sig, ..
                        }) => sig.receiver().map(|_| sig.ident.to_string()),
                        _ => None,
                    }));
                }
            }
        }
        assert!(names.len() > 10);
        names.retain(|name| !TAKEN.contains(&&**name));
        assert!(names.is_empty(), "{names:?} would hide stubs");
    }
}
