//! Leaves each field that is written and never read out of the comparison of a value with its copy.
//!
//! Serde takes one `skip_serializing_if`, so the field gets a function that asks both the SDK and the field's own rule.
//! The item has not been through `cfg_attr` yet, so each attribute comes with its condition.

use proc_macro2::TokenStream;
use quote::{ToTokens, format_ident, quote};
use syn::{
    Attribute, Data, DeriveInput, ExprPath, Field, LitStr, Meta, MetaList, Result, Token, parse_quote,
    punctuated::Punctuated,
};

use crate::methods::find_word;

fn items(list: &MetaList) -> Result<impl Iterator<Item = Meta> + use<>> {
    Ok(list.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated)?.into_iter())
}

/// Adds each attribute in `meta` with its condition, and serde's as one for each word.
fn spread(meta: Meta, condition: &TokenStream, to: &mut Vec<(TokenStream, Meta)>) -> Result<()> {
    match &meta {
        Meta::List(list) if list.path.is_ident("cfg_attr") => {
            let mut items = items(list)?;
            let own = items.next();
            items.try_for_each(|item| spread(item, &quote!(all(#condition, #own)), to))?;
        }
        Meta::List(list) if list.path.is_ident("serde") => {
            to.extend(items(list)?.map(|word| (condition.clone(), parse_quote!(serde(#word)))));
        }
        _ => to.push((condition.clone(), meta)),
    }
    Ok(())
}

fn serde_word(meta: &Meta, word: &str) -> Option<Meta> {
    let list = meta.require_list().ok().filter(|list| list.path.is_ident("serde"))?;
    list.parse_args::<Meta>().ok().filter(|own| own.path().is_ident(word))
}

/// Gives `field` the rule at `path`, and returns that function's body and the condition on which it is needed.
fn excuse(field: &mut Field, path: &str) -> Result<(TokenStream, TokenStream)> {
    let mut attributes = Vec::new();
    field.attrs.drain(..).try_for_each(|it| spread(it.meta, &quote!(all()), &mut attributes))?;
    let unread = attributes.iter().filter(|(_, meta)| serde_word(meta, "skip_deserializing").is_some());
    let unread = unread.map(|(condition, _)| condition);
    let (is_unread, mut body) = (quote!(any(#(#unread),*)), quote!());
    for (mut condition, meta) in attributes.clone() {
        if let Some(rule) = serde_word(&meta, "skip_serializing_if") {
            let rule: LitStr = syn::parse2(rule.require_name_value()?.value.to_token_stream())?;
            let rule: ExprPath = rule.parse()?;
            body.extend(quote!(#[cfg(#condition)] if #rule(_value) { return true; }));
            condition = quote!(all(#condition, not(#is_unread)));
        }
        field.attrs.push(parse_quote!(#[cfg_attr(#condition, #meta)]));
    }
    field.attrs.push(parse_quote!(#[cfg_attr(#is_unread, serde(skip_serializing_if = #path))]));
    Ok((quote!(#body ::vatkeep_sdk::__private::is_comparing()), is_unread))
}

/// Changes the item, and returns the functions that it now needs.
pub fn excuse_all(item: &mut DeriveInput) -> Result<TokenStream> {
    let fields: Vec<(&[Attribute], &mut Field)> = match &mut item.data {
        Data::Struct(whole) => whole.fields.iter_mut().map(|field| (&[][..], field)).collect(),
        Data::Enum(whole) => (whole.variants.iter_mut())
            .flat_map(|syn::Variant { attrs, fields, .. }| fields.iter_mut().map(|field| (&attrs[..], field)))
            .collect(),
        Data::Union(_) => Vec::new(),
    };
    let (name, (generics, arguments, bounds)) = (&item.ident, item.generics.split_for_impl());
    let (turbofish, mut functions) = (arguments.as_turbofish(), quote!());
    for (nth, (of_variant, field)) in fields.into_iter().enumerate() {
        if field.ident.is_none() || find_word(field.to_token_stream(), &["skip_deserializing"]).is_none() {
            continue;
        }
        let cfgs: Vec<_> =
            of_variant.iter().chain(&field.attrs).filter(|it| it.path().is_ident("cfg")).cloned().collect();
        let function = format_ident!("__skips_{nth}");
        let (body, is_unread) = excuse(field, &quote!(#name #turbofish::#function).to_string())?;
        let of = &field.ty;
        functions.extend(quote! {
            #(#cfgs)*
            #[cfg(#is_unread)]
            impl #generics #name #arguments #bounds {
                #[allow(dead_code)]
                fn #function(_value: &#of) -> bool { #body }
            }
        });
    }
    Ok(functions)
}
