//! `#[record]`, `#[object]` and `#[section]`. Class and map numbers are hashes of names, and are stored: the hash must not change.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{DeriveInput, Error, LitInt, LitStr, Result, Type, parse::Parser, parse_quote};

use crate::{data, maps, packed, shape};

#[derive(Default)]
pub struct Options {
    pub name: Option<LitStr>,
    version: Option<LitInt>,
    from: Option<Type>,
    compact: bool,
    packed: bool,
    /// All of them, as they were written.
    tokens: TokenStream,
}

impl Options {
    pub fn parse(tokens: TokenStream) -> Result<Self> {
        let mut options = Self { tokens: tokens.clone(), ..Self::default() };
        syn::meta::parser(|meta| {
            match meta.path.require_ident()?.to_string().as_str() {
                "name" => options.name = Some(meta.value()?.parse()?),
                "version" => options.version = Some(meta.value()?.parse()?),
                "from" => options.from = Some(meta.value()?.parse()?),
                "compact" if !options.packed => options.compact = true,
                "packed" if !options.compact => options.packed = true,
                _ => {
                    return Err(
                        meta.error("expected `name`, `version`, `from`, or one of `compact` and `packed`")
                    );
                }
            }
            Ok(())
        })
        .parse2(tokens)?;
        Ok(options)
    }

    fn version(&self) -> Result<u8> {
        match self.version.as_ref().map_or(Ok(1), LitInt::base10_parse)? {
            0 => Err(Error::new_spanned(&self.version, "versions run from 1 to 255")),
            version => Ok(version),
        }
    }
}

/// FNV-1a.
pub fn hash(name: &str) -> u32 {
    name.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// The item with serde's codec and its description. Both are derived, and so see it after `cfg` and `cfg_attr`.
fn derived(options: &Options, item: &DeriveInput) -> TokenStream {
    let compact = options.compact.then(|| {
        let expecting = format!("struct {}", item.ident);
        quote!(#[serde(rename = "$compact", expecting = #expecting)])
    });
    let (tokens, under_cfg) = (&options.tokens, shape::under_cfg(item));
    quote! {
        #[derive(::vatkeep_sdk::serde::Serialize, ::vatkeep_sdk::serde::Deserialize, ::vatkeep_sdk::__private::Describe)]
        #[serde(crate = "::vatkeep_sdk::serde")]
        #[described(#tokens)]
        #[under_cfg(#(#under_cfg),*)]
        #compact
        #item
    }
}

pub fn describe(item: &DeriveInput) -> Result<TokenStream> {
    let ours = |name| {
        let attribute = item.attrs.iter().find(|attribute| attribute.path().is_ident(name));
        attribute.expect("`derived` wrote it").meta.require_list().map(|list| &list.tokens)
    };
    let options = Options::parse(ours("described")?.clone())?;
    let whole = shape::container_of(item)?;
    let mut bounded = item.clone();
    if !item.generics.params.is_empty() {
        bounded.generics.make_where_clause().predicates.extend(shape::default_bounds(&whole));
    }
    let described =
        described(&options, &bounded, &shape::of_item(&whole, options.compact)?, ours("under_cfg")?)?;
    let data = data::derive(&whole, options.compact);
    Ok(quote!(#described #data))
}

/// `shape` is an expression of type `Type`.
fn described(
    options: &Options,
    item: &DeriveInput,
    shape: &TokenStream,
    under_cfg: &TokenStream,
) -> Result<TokenStream> {
    let (name, version, imports) = (&item.ident, options.version()?, shape::imports());
    let from = options.from.as_ref().map(shape::of_type).map_or(quote!(None), |from| quote!(Some(#from)));
    let mut generics = item.generics.clone();
    for param in generics.type_params_mut() {
        param.bounds.extend::<[syn::TypeParamBound; 2]>([
            parse_quote!(::vatkeep_sdk::__private::Described),
            parse_quote!(::vatkeep_sdk::Data),
        ]);
    }
    let (generics, arguments, bounds) = generics.split_for_impl();
    Ok(quote! {
        impl #generics ::vatkeep_sdk::__private::Described for #name #arguments #bounds {
            #[allow(unused)]
            fn shape() -> ::vatkeep_sdk::__private::Shape {
                #imports
                let __name = ::core::any::type_name::<Self>();
                let __from: ::core::option::Option<::vatkeep_sdk::__private::Type> = ::core::option::Option::#from;
                __Shape::Record { type_name: __name, version: #version, from: __from, shape: #shape, under_cfg: &[#under_cfg] }
            }
        }
    })
}

/// `maps` is the part of `Stored` that only an object has.
fn stored(options: &Options, item: &DeriveInput, maps: &TokenStream) -> Result<TokenStream> {
    crate::methods::refuse_hashing(item.to_token_stream())?;
    let (name, version) = (&item.ident, options.version()?);
    let migrate = options.from.as_ref().map(|old| {
        let text = name.to_string();
        quote! {
            fn migrate(version: u8, record: ::vatkeep_sdk::abi::Value<'_>) -> Self {
                const { assert!(<#old as ::vatkeep_sdk::Stored>::VERSION < #version, "`from` needs a later `version`") };
                if version > #version {
                    ::vatkeep_sdk::__private::unknown_version(#text, version);
                }
                ::vatkeep_sdk::__private::migrate::<#old, Self>(version, record)
            }
        }
    });
    let codec = if options.packed {
        let (codec, shape) = packed::expand(item)?;
        let described = described(options, item, &shape, &quote!())?;
        quote!(#codec #described)
    } else {
        derived(options, item)
    };
    let mut generics = item.generics.clone();
    generics.make_where_clause().predicates.push(parse_quote!(Self: ::vatkeep_sdk::Data));
    let (generics, arguments, bounds) = generics.split_for_impl();
    Ok(quote! {
        #codec

        impl #generics ::vatkeep_sdk::Sendable for #name #arguments #bounds {
            #[inline(always)]
            fn assert_claim(&self, claim: ::vatkeep_sdk::__private::Claim) {
                ::vatkeep_sdk::__private::assert_claim(self, claim);
            }
        }

        impl #generics ::vatkeep_sdk::Stored for #name #arguments #bounds {
            const VERSION: u8 = #version;

            #migrate
            #maps
        }
    })
}

pub fn record(options: TokenStream, item: DeriveInput) -> Result<TokenStream> {
    let options = Options::parse(options)?;
    match &options.name {
        Some(name) => Err(Error::new_spanned(name, "a record's name is not stored")),
        None => stored(&options, &item, &quote!()),
    }
}

pub fn object(options: TokenStream, mut item: DeriveInput) -> Result<TokenStream> {
    let options = Options::parse(options)?;
    let maps::Code { binding, sampling, own, sections } = maps::take(&mut item, "an object")?;
    let name = &item.ident;
    let text = options.name.as_ref().map_or_else(|| name.to_string(), LitStr::value);
    let (class, is_stated) = (hash(&text), options.name.is_some());
    let stored = stored(&options, &item, &binding)?;
    Ok(quote! {
        #stored

        impl ::vatkeep_sdk::Object for #name {
            const NAME: &'static str = #text;
            const IS_STATED: bool = #is_stated;
            const CLASS: u32 = #class;
            const MAPS: &'static [&'static [::vatkeep_sdk::__private::MapField]] =
                &[#own #(, <#sections as ::vatkeep_sdk::__private::Section>::MAPS)*];

            #sampling
        }

        const _: () = assert!(
            ::vatkeep_sdk::__private::distinct_maps(<#name as ::vatkeep_sdk::Object>::MAPS),
            "two maps of this object and its sections have the same number; rename one"
        );
    })
}

pub fn section(mut item: DeriveInput) -> Result<TokenStream> {
    let maps::Code { binding, sampling, own, sections } = maps::take(&mut item, "a section")?;
    if let Some(inner) = sections.first() {
        return Err(Error::new_spanned(inner, "a section cannot have sections"));
    }
    crate::methods::refuse_hashing(item.to_token_stream())?;
    let (name, derived) = (&item.ident, derived(&Options::default(), &item));
    Ok(quote! {
        #derived

        impl ::vatkeep_sdk::__private::Section for #name {
            const MAPS: &'static [::vatkeep_sdk::__private::MapField] = #own;

            #[inline(always)]
            #binding
            #sampling
        }
    })
}
