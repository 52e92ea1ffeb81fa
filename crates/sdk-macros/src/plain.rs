//! A record's proof that it is `Plain`. Any attribute that is not known here leaves it without one.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use serde_derive_internals::{
    ast::{Container, Data, Field, Style, Variant},
    attr::{self, Name},
};
use syn::{Attribute, DeriveInput, Meta, Token, punctuated::Punctuated};

/// An expression of type `bool`: whether `value`, a reference, proves the `claim`.
pub fn ask(value: &TokenStream, claim: &TokenStream) -> TokenStream {
    quote!(({
        use ::vatkeep_sdk::__private::Answer as _;
        (&&&::vatkeep_sdk::__private::Asked(#value)).answer(#claim)
    }))
}

/// `proof` is an expression of `self` and `__claim`.
pub fn implement(item: &DeriveInput, proof: &TokenStream) -> TokenStream {
    let (name, (generics, arguments, bounds)) = (&item.ident, item.generics.split_for_impl());
    quote! {
        impl #generics ::vatkeep_sdk::__private::Whole for #name #arguments #bounds {}

        impl #generics ::vatkeep_sdk::__private::Plain for #name #arguments #bounds {
            #[inline]
            #[allow(unused)]
            fn proves(&self, __claim: ::vatkeep_sdk::__private::Claim) -> bool {
                #proof
            }
        }
    }
}

fn says_only(attributes: &[Attribute], known: &[&str]) -> bool {
    attributes.iter().filter(|attribute| attribute.path().is_ident("serde")).all(|attribute| {
        let words = attribute.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated);
        words.is_ok_and(|words| words.iter().all(|word| known.iter().any(|it| word.path().is_ident(it))))
    })
}

/// The codec gives names that begin with `$` meanings of its own.
fn are_distinct<'a>(names: impl Iterator<Item = &'a Name>) -> bool {
    let mut seen = std::collections::BTreeSet::new();
    names.into_iter().all(|name| {
        let written = name.serialize_name();
        written == name.deserialize_name() && !written.starts_with('$') && seen.insert(written)
    })
}

/// An arm of a `match`, for a struct or a variant.
fn arm(path: &TokenStream, style: Style, fields: &[Field<'_>]) -> Option<TokenStream> {
    let known: &[_] =
        if let Style::Struct = style { &["default", "rename", "skip", "skip_serializing_if"] } else { &[] };
    let (mut bindings, mut proofs) = (Vec::new(), Vec::new());
    let written = fields.iter().filter(|field| !field.attrs.skip_serializing());
    for (nth, field) in written.clone().enumerate() {
        let (member, of, value) = (&field.member, field.ty, format_ident!("__field_{nth}"));
        bindings.push(quote!(#member: ref #value));
        let proof = ask(&quote!(#value), &quote!(__claim));
        proofs.push(match (field.attrs.skip_serializing_if(), field.attrs.default()) {
            (None, _) => proof,
            // Its copy is then written alike.
            (Some(is_skipped), attr::Default::Default) => {
                quote!((!#is_skipped(#value) || #is_skipped(&<#of as ::core::default::Default>::default())) && #proof)
            }
            (Some(is_skipped), _) => quote!(!#is_skipped(#value) && #proof),
        });
    }
    let is_known = fields.iter().all(|field| says_only(&field.original.attrs, known))
        && are_distinct(written.map(|field| field.attrs.name()));
    is_known.then(|| quote!(#path { #(#bindings,)* .. } => true #(&& #proofs)*))
}

pub fn proof(whole: &Container<'_>, compact: bool) -> Option<TokenStream> {
    // `compact` renames its struct.
    let known =
        ["rename", "crate", "default", "deny_unknown_fields", "expecting", "rename_all", "transparent"];
    if !whole.generics.params.is_empty() || !says_only(&whole.original.attrs, &known[usize::from(!compact)..])
    {
        return None;
    }
    // Its fields could not be borrowed.
    if whole.attrs.is_packed() {
        return None;
    }
    let arms = match &whole.data {
        Data::Struct(style, fields) => vec![arm(&quote!(Self), *style, fields)?],
        Data::Enum(variants) => {
            let of_variant = |variant: &Variant<'_>| {
                let name = &variant.ident;
                arm(&quote!(Self::#name), variant.style, &variant.fields)
                    .filter(|_| says_only(&variant.original.attrs, &["rename", "rename_all"]))
            };
            let arms = variants.iter().map(of_variant).collect::<Option<_>>()?;
            are_distinct(variants.iter().map(|variant| variant.attrs.name())).then_some(arms)?
        }
    };
    Some(quote!(match *self { #(#arms,)* }))
}
