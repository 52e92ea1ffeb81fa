//! `#[record]` and `#[object]`. Class and map numbers are hashes of names, and are stored: the hash must not change.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{Data, DeriveInput, Error, Field, LitInt, LitStr, Result, Type, parse::Parser, parse_quote};

use crate::{packed, shape};

#[derive(Default)]
struct Options {
    name: Option<LitStr>,
    version: Option<LitInt>,
    from: Option<Type>,
    compact: bool,
    packed: bool,
    /// All of them, as they were written.
    tokens: TokenStream,
}

impl Options {
    fn parse(tokens: TokenStream) -> Result<Self> {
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
fn hash(name: &str) -> u32 {
    name.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// The item with serde's codec and its description. Both are derived, and so see it after `cfg` and `cfg_attr`.
fn derived(options: &Options, item: &DeriveInput) -> TokenStream {
    let compact = options.compact.then(|| {
        let expecting = format!("struct {}", item.ident);
        quote!(#[serde(rename = "$compact", expecting = #expecting)])
    });
    let tokens = &options.tokens;
    quote! {
        #[derive(::vatkeep_sdk::serde::Serialize, ::vatkeep_sdk::serde::Deserialize, ::vatkeep_sdk::__private::Describe)]
        #[serde(crate = "::vatkeep_sdk::serde")]
        #[described(#tokens)]
        #compact
        #item
    }
}

pub fn describe(item: &DeriveInput) -> Result<TokenStream> {
    let ours = item.attrs.iter().find(|attribute| attribute.path().is_ident("described"));
    let options = Options::parse(ours.expect("`derived` wrote it").meta.require_list()?.tokens.clone())?;
    described(&options, item, &shape::of_item(item, options.compact)?)
}

/// `shape` is an expression of type `Type`.
fn described(options: &Options, item: &DeriveInput, shape: &TokenStream) -> Result<TokenStream> {
    let (name, version, imports) = (&item.ident, options.version()?, shape::imports());
    let from = options.from.as_ref().map(shape::of_type).map_or(quote!(None), |from| quote!(Some(#from)));
    let mut generics = item.generics.clone();
    generics
        .type_params_mut()
        .for_each(|param| param.bounds.push(parse_quote!(::vatkeep_sdk::__private::Described)));
    let (generics, arguments, bounds) = generics.split_for_impl();
    Ok(quote! {
        impl #generics ::vatkeep_sdk::__private::Described for #name #arguments #bounds {
            #[allow(unused)]
            fn shape() -> ::vatkeep_sdk::__private::Shape {
                #imports
                let type_name = ::core::any::type_name::<Self>();
                __Shape::Record { type_name, version: #version, from: ::core::option::Option::#from, shape: #shape }
            }
        }
    })
}

fn stored(options: &Options, item: &DeriveInput) -> Result<TokenStream> {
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
                <#old as ::vatkeep_sdk::Stored>::load(version, record).into()
            }
        }
    });
    let codec = if options.packed {
        let (codec, shape) = packed::expand(item)?;
        let described = described(options, item, &shape)?;
        quote!(#codec #described)
    } else {
        derived(options, item)
    };
    let (generics, arguments, _) = item.generics.split_for_impl();
    Ok(quote! {
        #codec

        impl #generics ::vatkeep_sdk::Stored for #name #arguments where Self: ::vatkeep_sdk::Data {
            const VERSION: u8 = #version;
            #migrate
        }
    })
}

pub fn record(options: TokenStream, item: DeriveInput) -> Result<TokenStream> {
    let options = Options::parse(options)?;
    match &options.name {
        Some(name) => Err(Error::new_spanned(name, "a record's name is not stored")),
        None => stored(&options, &item),
    }
}

/// The stored name of a field that is a map.
fn map_name(field: &mut Field) -> Result<Option<String>> {
    let marked = field.attrs.iter().position(|attribute| attribute.path().is_ident("map"));
    let named = match marked.map(|place| field.attrs.remove(place).meta) {
        Some(syn::Meta::List(list)) => Options::parse(list.tokens)?.name,
        _ => None,
    };
    let is_map =
        marked.is_some() || crate::methods::last_segment(&field.ty).is_some_and(|last| last.ident == "Map");
    let own = field.ident.as_ref().map(ToString::to_string);
    Ok(named.map(|name| name.value()).or(own).filter(|_| is_map))
}

pub fn object(options: TokenStream, mut item: DeriveInput) -> Result<TokenStream> {
    let options = Options::parse(options)?;
    let name = item.ident.clone();
    let fields = match &mut item.data {
        Data::Struct(syn::DataStruct { fields: syn::Fields::Named(fields), .. })
            if item.generics.params.is_empty() =>
        {
            &mut fields.named
        }
        _ => {
            return Err(Error::new_spanned(name, "an object is a struct with braces and no type parameters"));
        }
    };
    let (mut maps, mut numbers, mut names, mut shapes) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for field in fields {
        let Some(stored_name) = map_name(field)? else { continue };
        let number = hash(&stored_name);
        if stored_name.is_empty() {
            return Err(Error::new_spanned(field, "a map's name cannot be empty"));
        }
        if numbers.contains(&number) {
            return Err(Error::new_spanned(field, "this map has the same number as another; rename it"));
        }
        field.attrs.push(parse_quote!(#[serde(skip)]));
        maps.push(field.ident.clone());
        numbers.push(number);
        names.push(stored_name);
        shapes.push(shape::of_type(&field.ty));
    }
    let text = options.name.as_ref().map_or_else(|| name.to_string(), LitStr::value);
    let class = hash(&text);
    let (stored, imports) = (stored(&options, &item)?, shape::imports());
    Ok(quote! {
        #stored

        impl ::vatkeep_sdk::Object for #name {
            const NAME: &'static str = #text;
            const CLASS: u32 = #class;
            #[allow(unused)]
            const MAPS: &'static [(&'static str, ::vatkeep_sdk::__private::Type)] = {
                #imports
                &[#((#names, #shapes)),*]
            };

            fn bind(&mut self, _owner: ::vatkeep_sdk::abi::Handle) {
                #(self.#maps.bind(_owner, #numbers);)*
            }

            fn assert_bound(&self, _owner: ::core::option::Option<::vatkeep_sdk::abi::Handle>) {
                #(self.#maps.assert_bound(_owner, #numbers, #names);)*
            }

            fn sample_maps(&self, _is_wanted: fn(&str) -> bool) {
                #(if _is_wanted(#names) { self.#maps.sample(#names) })*
            }
        }
    })
}
