//! An untagged enum writes nothing of its variant, so the SDK is told of that on the side, to see that it reads back.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use serde_derive_internals::{
    ast::{Container, Data},
    attr,
};
use syn::{
    DeriveInput, Generics, TypePath, WherePredicate, parse_quote,
    visit_mut::{self, VisitMut},
};

use crate::methods::find_word;

/// Attributes that have serde derive plain functions, and ask for a [`codec`] that calls them. The item has not been
/// through `cfg_attr` yet, so this goes by its words, and does no harm to an enum that is tagged after all.
pub fn attributes(item: &DeriveInput) -> Option<TokenStream> {
    let is_untagged =
        matches!(item.data, syn::Data::Enum(_)) && find_word(item.to_token_stream(), &["untagged"]).is_some();
    is_untagged.then(|| quote!(#[serde(remote = "Self")] #[notes_variant]))
}

pub fn codec(whole: &Container<'_>) -> TokenStream {
    let (name, serde) = (&whole.ident, quote!(::vatkeep_sdk::serde));
    let (writing, mut reading) = (bounded(whole, false), bounded(whole, true));
    reading.params.insert(0, parse_quote!('de));
    let (writing, arguments, writing_bounds) = writing.split_for_impl();
    let (reading, _, reading_bounds) = reading.split_for_impl();
    quote! {
        impl #writing #serde::Serialize for #name #arguments #writing_bounds {
            fn serialize<__S: #serde::Serializer>(&self, to: __S) -> ::core::result::Result<__S::Ok, __S::Error> {
                ::vatkeep_sdk::__private::note_variant(self);
                Self::serialize(self, to)
            }
        }

        impl #reading #serde::Deserialize<'de> for #name #arguments #reading_bounds {
            fn deserialize<__D: #serde::Deserializer<'de>>(from: __D) -> ::core::result::Result<Self, __D::Error> {
                if ::vatkeep_sdk::__private::is_probe::<__D>() {
                    return ::core::result::Result::Err(#serde::de::Error::custom(""));
                }
                Self::deserialize(from)
            }
        }
    }
}

/// Bounds each type parameter, or type associated with one, in the types that it visits.
struct Bounder<'a> {
    generics: &'a mut Generics,
    bound: TokenStream,
}

impl VisitMut for Bounder<'_> {
    fn visit_type_path_mut(&mut self, of: &mut TypePath) {
        let (segments, bound) = (&of.path.segments, &self.bound);
        if of.qself.is_none() && self.generics.type_params().any(|param| param.ident == segments[0].ident) {
            self.generics.make_where_clause().predicates.push(parse_quote!(#of: #bound));
        } else if segments.last().is_some_and(|last| last.ident != "PhantomData") {
            visit_mut::visit_type_path_mut(self, of);
        }
    }
}

/// The enum's generics, with the bounds that serde gives its function for reading or for writing.
fn bounded(whole: &Container<'_>, is_reading: bool) -> Generics {
    // For one direction: the bounds that are stated, and whether serde has no need of its trait.
    macro_rules! said {
        ($attrs:expr) => {
            match is_reading {
                true => {
                    ($attrs.de_bound(), $attrs.skip_deserializing() || $attrs.deserialize_with().is_some())
                }
                false => ($attrs.ser_bound(), $attrs.skip_serializing() || $attrs.serialize_with().is_some()),
            }
        };
    }
    let (of_whole, needed) = match is_reading {
        true => (whole.attrs.de_bound(), quote!(::vatkeep_sdk::serde::Deserialize<'de>)),
        false => (whole.attrs.ser_bound(), quote!(::vatkeep_sdk::serde::Serialize)),
    };
    let mut generics = whole.generics.clone();
    let mut stated: Vec<WherePredicate> = of_whole.unwrap_or_default().to_vec();
    for variant in if let Data::Enum(variants) = &whole.data { &variants[..] } else { &[] } {
        let (of_variant, is_variant_spared) = said!(variant.attrs);
        stated.extend_from_slice(of_variant.unwrap_or_default());
        for field in &variant.fields {
            let (of_field, is_spared) = said!(field.attrs);
            stated.extend_from_slice(of_field.unwrap_or_default());
            let mut add =
                |bound| Bounder { generics: &mut generics, bound }.visit_type_mut(&mut field.ty.clone());
            if of_whole.or(of_variant).or(of_field).is_none() && !is_variant_spared && !is_spared {
                add(needed.clone());
            }
            if is_reading && of_whole.is_none() && matches!(field.attrs.default(), attr::Default::Default) {
                add(quote!(::core::default::Default));
            }
            if is_reading && !field.attrs.skip_deserializing() {
                stated.extend(
                    field
                        .attrs
                        .borrowed_lifetimes()
                        .iter()
                        .map(|life| -> WherePredicate { parse_quote!('de: #life) }),
                );
            }
        }
    }
    generics.make_where_clause().predicates.extend(stated);
    generics
}
