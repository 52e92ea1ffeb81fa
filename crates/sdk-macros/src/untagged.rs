//! An untagged enum writes nothing of its variant, so the SDK is told of that on the side, to see that it reads back.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{Data, DeriveInput, parse_quote};

use crate::methods::find_word;

/// An attribute that has serde derive plain functions, and the codec that calls them. The attributes have not been
/// through `cfg_attr` yet, so this goes by their words, and does no harm to an enum that is tagged after all.
pub fn codec(item: &DeriveInput) -> Option<(TokenStream, TokenStream)> {
    let has = |words| find_word(item.to_token_stream(), words).is_some();
    // With these, serde bounds a generic type in ways of its own.
    let has_other_bounds = item.generics.lifetimes().next().is_some()
        || !item.generics.params.is_empty() && has(&["bound", "default", "skip", "with", "PhantomData"]);
    if !matches!(item.data, Data::Enum(_)) || !has(&["untagged"]) || has_other_bounds {
        return None;
    }
    let (name, serde) = (&item.ident, quote!(::vatkeep_sdk::serde));
    let (mut writing, mut reading) = (item.generics.clone(), item.generics.clone());
    writing.type_params_mut().for_each(|param| param.bounds.push(parse_quote!(#serde::Serialize)));
    reading.type_params_mut().for_each(|param| param.bounds.push(parse_quote!(#serde::Deserialize<'de>)));
    reading.params.insert(0, parse_quote!('de));
    let ((writing, arguments, bounds), (reading, ..)) = (writing.split_for_impl(), reading.split_for_impl());
    let codec = quote! {
        impl #writing #serde::Serialize for #name #arguments #bounds {
            fn serialize<__S: #serde::Serializer>(&self, to: __S) -> ::core::result::Result<__S::Ok, __S::Error> {
                ::vatkeep_sdk::__private::note_variant(self);
                Self::serialize(self, to)
            }
        }

        impl #reading #serde::Deserialize<'de> for #name #arguments #bounds {
            fn deserialize<__D: #serde::Deserializer<'de>>(from: __D) -> ::core::result::Result<Self, __D::Error> {
                Self::deserialize(from)
            }
        }
    };
    Some((quote!(#[serde(remote = "Self")]), codec))
}
