//! Describing a type's stored form, as serde will read and write it. Each function gives an expression of type `Type`.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use serde_derive_internals::{
    Ctxt, Derive,
    ast::{Container, Data, Field, Style, Variant},
    attr::{self, TagType},
};
use syn::{
    Attribute, DeriveInput, ExprPath, GenericArgument, PathArguments, Result, Type, WherePredicate,
    parse_quote,
};

use crate::methods::find_word;

/// Each with its number of arguments. They are taken apart here, so that an opaque argument leaves the rest described.
const CONTAINERS: &[(&str, usize)] = &[
    ("BTreeMap", 2),
    ("BTreeSet", 1),
    ("Box", 1),
    ("Map", 2),
    ("Option", 1),
    ("Result", 2),
    ("Vec", 1),
    ("VecDeque", 1),
];

/// The names that these expressions use.
pub fn imports() -> TokenStream {
    quote! {
        use ::vatkeep_sdk::__private::{DescribeHeld as _, Fill as _, Filled as __Filled, Held as __Held, Part as __Part, Shape as __Shape, Usage as __Usage};
    }
}

fn container(of: &Type) -> Option<TokenStream> {
    let last = crate::methods::last_segment(of)?;
    let PathArguments::AngleBracketed(arguments) = &last.arguments else { return None };
    let sized = |argument: &GenericArgument| match argument {
        GenericArgument::Type(Type::Slice(_)) => None,
        GenericArgument::Type(inner) if inner.to_token_stream().to_string() != "str" => Some(of_type(inner)),
        _ => None,
    };
    let inner: Vec<_> = arguments.args.iter().filter_map(sized).collect();
    let (name, _) = CONTAINERS.iter().find(|(name, count)| last.ident == name && *count == inner.len())?;
    Some(quote!(|| __Shape::container(#name, &[#(#inner),*])))
}

pub fn of_type(of: &Type) -> TokenStream {
    match of {
        Type::Group(group) => of_type(&group.elem),
        Type::Tuple(tuple) => of_tuple(tuple.elems.iter().map(of_type)),
        _ => container(of)
            .unwrap_or_else(|| quote!(|| (&&&__Held::<#of>(::core::marker::PhantomData)).shape())),
    }
}

fn of_tuple(items: impl Iterator<Item = TokenStream>) -> TokenStream {
    quote!(|| __Shape::tuple(&[#(#items),*]))
}

/// The function may be generic, so the type that it makes counts too.
fn read_with(function: &ExprPath, made: &TokenStream) -> TokenStream {
    let kind = format!("whatever `{}` reads", function.to_token_stream()).replace(" :: ", "::");
    quote!(|| __Shape::read_with(#kind, #made))
}

fn of_field(field: &Field<'_>) -> TokenStream {
    let own = of_type(field.ty);
    field.attrs.deserialize_with().map(|function| read_with(function, &own)).unwrap_or(own)
}

/// A struct's default is one function, whose name says nothing of any one field. The SDK knows this text.
const OF_THE_WHOLE: &str = "?";

/// A field of a struct or tuple, with any default that it or its struct states.
fn of_defaulted(field: &Field<'_>, whole: &Container<'_>) -> TokenStream {
    let (of, own, member) = (of_field(field), field.ty, &field.member);
    let named = |function: &ExprPath| function.to_token_stream().to_string();
    let (name, default) = match (field.attrs.default(), whole.attrs.default()) {
        _ if field.attrs.flatten() => return of,
        (attr::Default::None, attr::Default::None) => return of,
        (attr::Default::Path(function), _) => (named(function), quote!(#function())),
        (attr::Default::Default, _) => (String::new(), quote!(::core::default::Default::default())),
        (_, attr::Default::Path(function)) => {
            (OF_THE_WHOLE.to_owned(), quote!({ let __whole: Self = #function(); __whole.#member }))
        }
        (_, attr::Default::Default) => {
            (OF_THE_WHOLE.to_owned(), quote!(<Self as ::core::default::Default>::default().#member))
        }
    };
    // The function may need bounds that only serde's code has.
    let filler = match field.attrs.de_bound().or(whole.attrs.de_bound()) {
        Some(_) => quote!(|_| ::vatkeep_sdk::__private::by_name(#name)),
        None => {
            quote!(|__earlier| (&&__Filled::<#own>(::core::marker::PhantomData)).fill(#name, || #default, __earlier))
        }
    };
    quote!(|| __Shape::Default(#filler, #of))
}

/// What a generic item's description needs to make its defaults.
pub fn default_bounds(whole: &Container<'_>) -> Vec<WherePredicate> {
    let fields =
        whole.data.all_fields().filter(|field| !field.attrs.skip_deserializing() && !field.attrs.flatten());
    let types = fields
        .filter(|field| matches!(field.attrs.default(), attr::Default::Default))
        .map(|field| field.ty.to_token_stream());
    let own = matches!(whole.attrs.default(), attr::Default::Default).then(|| quote!(Self));
    types.chain(own).map(|of| parse_quote!(#of: ::core::default::Default)).collect()
}

fn is_renamed(attributes: &[Attribute]) -> bool {
    attributes
        .iter()
        .any(|it| it.path().is_ident("serde") && find_word(it.to_token_stream(), &["rename"]).is_some())
}

/// `whole` is the type that has the fields, for its attributes.
fn of_fields(style: Style, fields: &[Field<'_>], whole: &Container<'_>) -> TokenStream {
    let read: Vec<_> = fields.iter().filter(|field| !field.attrs.skip_deserializing()).collect();
    match (style, &read[..]) {
        (Style::Newtype, [only]) => of_field(only),
        (Style::Struct, _) if whole.attrs.deny_unknown_fields() => {
            of_struct("a struct with no other fields", fields, whole)
        }
        (Style::Struct, _) => of_struct("a struct", fields, whole),
        _ => of_tuple(read.into_iter().map(|field| of_defaulted(field, whole))),
    }
}

fn of_struct(kind: &str, fields: &[Field<'_>], whole: &Container<'_>) -> TokenStream {
    let is_stored = |field: &&Field<'_>| !field.attrs.skip_deserializing() || !field.attrs.skip_serializing();
    let parts = fields.iter().filter(is_stored).map(|field| {
        let attrs = &field.attrs;
        if attrs.skip_deserializing() {
            let name = attrs.name().serialize_name();
            let usage = quote!(__Usage::Field { has_default: true, may_be_skipped: true });
            return quote!(__Part { is_stated: true, ..__Part::new(&[#name], #usage, __Shape::unread) });
        }
        let (names, of, may_be_skipped) =
            (attrs.aliases(), of_defaulted(field, whole), attrs.skip_serializing_if().is_some());
        let (names, is_stated) = (names.iter(), is_renamed(&field.original.attrs));
        let written_as = if attrs.skip_serializing() { "" } else { attrs.name().serialize_name() };
        let has_default = !attrs.default().is_none() || !whole.attrs.default().is_none();
        let usage = match attrs.flatten() {
            true => quote!(Flattened),
            false => quote!(Field { has_default: #has_default, may_be_skipped: #may_be_skipped }),
        };
        quote!(__Part { names: &[#(#names),*], written_as: #written_as, is_stated: #is_stated, usage: __Usage::#usage, of: #of })
    });
    quote!(|| __Shape::Of(#kind, ::std::vec![#(#parts),*]))
}

fn of_variants(variants: &[Variant<'_>], whole: &Container<'_>) -> TokenStream {
    let parts = variants.iter().filter(|variant| !variant.attrs.skip_deserializing()).map(|variant| {
        let (names, written_as) = (variant.attrs.aliases().iter(), variant.attrs.name().serialize_name());
        let own = of_fields(variant.style, &variant.fields, whole);
        let of = variant.attrs.deserialize_with().map(|function| read_with(function, &own)).unwrap_or(own);
        let of = if variant.attrs.untagged() { quote!(|| (#of)().meaning("untagged")) } else { of };
        let of = if variant.attrs.other() { quote!(|| (#of)().meaning("any other variant")) } else { of };
        let is_stated = is_renamed(&variant.original.attrs);
        quote!(__Part { names: &[#(#names),*], written_as: #written_as, is_stated: #is_stated, usage: __Usage::Variant, of: #of })
    });
    let kind = match whole.attrs.tag() {
        TagType::External => "an enum".to_owned(),
        TagType::Internal { tag } => format!("an enum tagged by `{tag}`"),
        TagType::Adjacent { tag, content } => format!("an enum tagged by `{tag}` beside `{content}`"),
        TagType::None => "an untagged enum".to_owned(),
    };
    let meaning =
        variants.iter().any(|variant| variant.attrs.untagged()).then(|| quote!(.meaning("partly untagged")));
    quote!(|| __Shape::Of(#kind, ::std::vec![#(#parts),*]) #meaning)
}

/// Its fields' order is part of what it stores. Serde gives no field of a list a default that it does not declare.
fn of_compact(whole: &Container<'_>) -> Result<TokenStream> {
    let plain = |field: &Field<'_>| {
        let attrs = &field.attrs;
        !attrs.flatten() && !attrs.transparent() && attrs.skip_serializing() == attrs.skip_deserializing()
    };
    let fields = match &whole.data {
        Data::Struct(Style::Struct, fields) if fields.iter().all(plain) => fields,
        _ => {
            let advice =
                "`compact` is for a struct with braces, none of whose fields is flattened or skipped one way";
            return Err(syn::Error::new_spanned(&whole.ident, advice));
        }
    };
    let stored = fields.iter().filter(|field| !field.attrs.skip_deserializing());
    let mut kind = "a compact struct of".to_owned();
    for field in stored {
        let has_default = !field.attrs.default().is_none() || !whole.attrs.default().is_none();
        if field.attrs.skip_serializing_if().is_some() && !has_default {
            return Err(syn::Error::new_spanned(
                field.original,
                "in a compact struct this needs #[serde(default)]",
            ));
        }
        kind += &format!(" `{}`{}", field.attrs.name().serialize_name(), if has_default { "?" } else { "" });
    }
    Ok(of_struct(&kind, fields, whole))
}

/// The item as serde sees it.
pub fn container_of(item: &DeriveInput) -> Result<Container<'_>> {
    let errors = Ctxt::new();
    let whole = Container::from_ast(&errors, item, Derive::Deserialize);
    errors.check()?;
    Ok(whole.expect("serde gives an error for what it cannot take"))
}

pub fn of_item(whole: &Container<'_>, compact: bool) -> Result<TokenStream> {
    if compact {
        return of_compact(whole);
    }
    if let Some(stored) = whole.attrs.type_from().or(whole.attrs.type_try_from()) {
        return Ok(of_type(stored));
    }
    Ok(match &whole.data {
        Data::Struct(_, fields) if let Some(only) = fields.iter().find(|field| field.attrs.transparent()) => {
            of_field(only)
        }
        Data::Struct(Style::Newtype, fields) => {
            let only = of_fields(Style::Newtype, fields, whole);
            quote!(|| __Shape::Newtype(#only))
        }
        Data::Struct(style, fields) => of_fields(*style, fields, whole),
        Data::Enum(variants) => of_variants(variants, whole),
    })
}

/// In an item that still has them, each field and variant that is under `#[cfg]`: its path, and whether that is `test`.
pub fn under_cfg(item: &DeriveInput) -> Vec<TokenStream> {
    let errors = Ctxt::new();
    let whole = Container::from_ast(&errors, item, Derive::Deserialize);
    // Serde's own derivation reports them.
    _ = errors.check();
    let listed = |attributes: &[Attribute], path: String| {
        let lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
        let conditions = lists.filter(|list| list.path.is_ident("cfg"));
        let is_for_tests = conditions.map(|list| list.tokens.to_string() == "test").max()?;
        Some(quote!((#path, #is_for_tests)))
    };
    let among = |fields: &[Field<'_>], within: &str| -> Vec<_> {
        let named =
            fields.iter().flat_map(|field| field.attrs.aliases().iter().map(move |name| (field, name)));
        named.filter_map(|(field, name)| listed(&field.original.attrs, format!("{within}{name}"))).collect()
    };
    let of_variant = |variant: &Variant<'_>, name: &String| {
        among(&variant.fields, &format!("{name}."))
            .into_iter()
            .chain(listed(&variant.original.attrs, name.clone()))
    };
    match whole.map(|whole| whole.data) {
        Some(Data::Struct(_, fields)) => among(&fields, ""),
        Some(Data::Enum(variants)) => variants
            .iter()
            .flat_map(|variant| variant.attrs.aliases().iter().flat_map(|name| of_variant(variant, name)))
            .collect(),
        None => Vec::new(),
    }
}
