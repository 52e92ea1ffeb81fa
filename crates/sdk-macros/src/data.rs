//! A record's `Data`: how it compares with its copy, and what its fields prove of it.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use serde_derive_internals::{
    ast::{Container, Data, Field, Style, Variant},
    attr::{self, Name},
};
use syn::{
    Attribute, Generics, Meta, Token, TypePath, parse_quote,
    punctuated::Punctuated,
    spanned::Spanned,
    visit_mut::{self, VisitMut},
};

fn borrows(of: TokenStream) -> bool {
    of.into_iter().any(|tree| match tree {
        TokenTree::Punct(mark) => mark.as_char() == '&',
        TokenTree::Group(group) => borrows(group.stream()),
        _ => false,
    })
}

/// An expression with the methods `is_same`, `may_differ`, `proves` and `assert_arrives`, for values of this type.
pub fn judge(of: &impl ToTokens) -> TokenStream {
    // Method lookup ignores lifetimes, and would take a `&str` for something that can be read back.
    if borrows(of.to_token_stream()) {
        return quote!(::vatkeep_sdk::__private::Unread);
    }
    quote!(({
        use ::vatkeep_sdk::__private::Judge as _;
        (&&&&::vatkeep_sdk::__private::Judged::<#of>(::core::marker::PhantomData)).judge()
    }))
}

pub fn derive(whole: &Container<'_>, compact: bool) -> TokenStream {
    let mut bounder = Bounder(whole.generics.clone());
    whole
        .data
        .all_fields()
        .filter(is_compared)
        .for_each(|field| bounder.visit_type_mut(&mut field.ty.clone()));
    bounder.0.make_where_clause().predicates.push(parse_quote!(Self: ::vatkeep_sdk::__private::Codec));
    let (name, (generics, arguments, bounds)) = (&whole.ident, bounder.0.split_for_impl());
    let is_converted = whole.attrs.type_from().or(whole.attrs.type_try_from()).is_some();
    let arms = match &whole.data {
        Data::Struct(_, fields) => {
            vec![comparison(&quote!(Self), fields, whole.attrs.is_packed(), is_converted)]
        }
        Data::Enum(variants) => (variants.iter())
            .filter(|variant| !variant.attrs.skip_serializing() && !variant.attrs.skip_deserializing())
            .map(|Variant { ident, fields, attrs, .. }| {
                comparison(
                    &quote!(Self::#ident),
                    fields,
                    false,
                    is_converted || attrs.deserialize_with().is_some(),
                )
            })
            .collect(),
    };
    let proof = proof(whole, compact).into_iter();
    quote! {
        #[allow(unused, private_bounds)]
        #[automatically_derived]
        impl #generics ::vatkeep_sdk::Data for #name #arguments #bounds {
            fn is_same(&self, __copy: &Self) -> bool {
                match (self, __copy) { #(#arms,)* _ => false }
            }

            #(#[inline]
            fn proves(&self, __claim: ::vatkeep_sdk::__private::Claim) -> bool {
                #proof
            })*
        }
    }
}

/// Its author has not said that it need not come back.
fn is_compared(field: &&Field<'_>) -> bool {
    !field.attrs.skip_serializing() && !field.attrs.skip_deserializing()
}

/// Bounds each type parameter, or type associated with one, in the types that it visits.
struct Bounder(Generics);

impl VisitMut for Bounder {
    fn visit_type_path_mut(&mut self, of: &mut TypePath) {
        let segments = &of.path.segments;
        if of.qself.is_some() || self.0.type_params().any(|param| param.ident == segments[0].ident) {
            if self.0.type_params().next().is_some() {
                self.0.make_where_clause().predicates.push(parse_quote!(#of: ::vatkeep_sdk::Data));
            }
        } else if segments.last().is_some_and(|last| last.ident != "PhantomData") {
            visit_mut::visit_type_path_mut(self, of);
        }
    }
}

/// An arm of a `match` on a value and its copy. The fields of a `repr(packed)` struct cannot be borrowed.
fn comparison(path: &TokenStream, fields: &[Field<'_>], is_packed: bool, is_converted: bool) -> TokenStream {
    let (bind, borrow) = if is_packed { (quote!(), quote!(&)) } else { (quote!(ref), quote!()) };
    let (mut ours, mut theirs, mut tests) = (Vec::new(), Vec::new(), Vec::new());
    for (nth, Field { member, ty, attrs, .. }) in fields.iter().filter(is_compared).enumerate() {
        let [value, copy] = ["value", "copy"].map(|side| format_ident!("__{side}_{nth}", span = ty.span()));
        let judge = judge(ty);
        ours.push(quote!(#member: #bind #value));
        theirs.push(quote!(#member: #bind #copy));
        let is_same = quote_spanned!(ty.span()=> #judge.is_same(#borrow #value, #borrow #copy));
        // A field's type cannot speak for a conversion, nor for the fields that are flattened beside it.
        let is_read_by_type = !is_converted && !attrs.flatten() && attrs.deserialize_with().is_none();
        let may_differ =
            is_read_by_type.then(|| quote_spanned!(ty.span()=> || #judge.may_differ(#borrow #value)));
        tests.push(quote!((#is_same #may_differ)));
    }
    quote!((&#path { #(#ours,)* .. }, &#path { #(#theirs,)* .. }) => true #(&& #tests)*)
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
        let judge = judge(of);
        let proof = quote!(#judge.proves(#value, __claim));
        proofs.push(match (field.attrs.skip_serializing_if(), field.attrs.default()) {
            (None, _) => proof,
            (Some(is_skipped), attr::Default::Default) => {
                quote!((!#is_skipped(#value) || #judge.is_same(#value, &<#of as ::core::default::Default>::default())) && #proof)
            }
            (Some(is_skipped), _) => quote!(!#is_skipped(#value) && #proof),
        });
    }
    let is_known = fields.iter().all(|field| says_only(&field.original.attrs, known))
        && are_distinct(written.map(|field| field.attrs.name()));
    is_known.then(|| quote!(#path { #(#bindings,)* .. } => true #(&& #proofs)*))
}

/// It proves a claim if its fields do. Any attribute that is not known here leaves it without a proof.
fn proof(whole: &Container<'_>, compact: bool) -> Option<TokenStream> {
    // `compact` renames its struct.
    let known =
        ["rename", "crate", "default", "deny_unknown_fields", "expecting", "rename_all", "transparent"];
    if !says_only(&whole.original.attrs, &known[usize::from(!compact)..]) {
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
