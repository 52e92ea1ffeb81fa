//! `#[record(packed)]`, which takes the place of serde's own derivation.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Attribute, Data, DataStruct, DeriveInput, Error, Fields, Result};

/// The struct with its codec, and an expression of type `Type`.
pub fn expand(item: &DeriveInput) -> Result<(TokenStream, TokenStream)> {
    let has_serde = |attributes: &[Attribute]| attributes.iter().any(|it| it.path().is_ident("serde"));
    let fields = match &item.data {
        Data::Struct(DataStruct { fields: Fields::Named(fields), .. })
            if item.generics.params.is_empty()
                && !has_serde(&item.attrs)
                && !fields.named.iter().any(|field| has_serde(&field.attrs)) =>
        {
            &fields.named
        }
        _ => {
            let advice = "`packed` is for a struct with braces, and with no type parameters or #[serde(..)]";
            return Err(Error::new_spanned(&item.ident, advice));
        }
    };
    let name = &item.ident;
    let names: Vec<_> = fields.iter().flat_map(|field| &field.ident).collect();
    let types: Vec<_> = fields
        .iter()
        .map(|field| &field.ty)
        .map(|of| quote!(<#of as ::vatkeep_sdk::__private::Packed>))
        .collect();
    let texts: Vec<_> = names.iter().map(ToString::to_string).collect();
    let kind = format!("a packed struct of `{}`", texts.join("` `"));
    let bytes = quote!(0 #(+ #types::BYTES)*);
    let codec = quote! {
        #item

        impl ::vatkeep_sdk::serde::Serialize for #name {
            #[inline]
            fn serialize<S: ::vatkeep_sdk::serde::Serializer>(&self, to: S) -> ::core::result::Result<S::Ok, S::Error> {
                let mut bytes = [0; #bytes];
                let mut rest = &mut bytes[..];
                #(#types::put(self.#names, &mut rest);)*
                to.serialize_bytes(&bytes)
            }
        }

        impl ::vatkeep_sdk::Data for #name {
            fn is_same(&self, copy: &Self) -> bool {
                true #(&& self.#names == copy.#names)*
            }

            #[inline(always)]
            fn proves(&self, _: ::vatkeep_sdk::__private::Claim) -> bool {
                true
            }
        }

        impl<'de> ::vatkeep_sdk::serde::Deserialize<'de> for #name {
            #[inline(always)]
            fn deserialize<D: ::vatkeep_sdk::serde::Deserializer<'de>>(from: D) -> ::core::result::Result<Self, D::Error> {
                ::vatkeep_sdk::__private::read_packed(from, #bytes, |mut rest| Self { #(#names: #types::take(&mut rest)),* })
            }
        }
    };
    let parts = quote!(#(__Part::new(&[#texts], __Usage::Item, || __Shape::leaf(#types::KIND).meaning(#types::MEANING))),*);
    Ok((codec, quote!(|| __Shape::Of(#kind, ::std::vec![#parts]))))
}
