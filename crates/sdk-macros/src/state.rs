//! `#[record]` and `#[object]`. Class and map numbers are hashes of names, and are stored: the hash must not change.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{Data, DeriveInput, Error, Field, LitInt, LitStr, Result, Type, parse::Parser, parse_quote};

use crate::{data, packed, shape};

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

/// The stored name of a field that is a map, and whether that is stated.
fn map_name(field: &mut Field) -> Result<Option<(String, bool)>> {
    let marked = field.attrs.iter().position(|attribute| attribute.path().is_ident("map"));
    let named = match marked.map(|place| field.attrs.remove(place).meta) {
        Some(syn::Meta::List(list)) => Options::parse(list.tokens)?.name,
        _ => None,
    };
    let is_map =
        marked.is_some() || crate::methods::last_segment(&field.ty).is_some_and(|last| last.ident == "Map");
    let own = field.ident.as_ref().map(ToString::to_string);
    Ok(named.map(|name| (name.value(), true)).or(own.zip(Some(false))).filter(|_| is_map))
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
        let Some((stored_name, is_stated)) = map_name(field)? else { continue };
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
        let of = shape::of_type(&field.ty);
        shapes.push(
            quote!(::vatkeep_sdk::__private::MapField { name: #stored_name, is_stated: #is_stated, of: #of }),
        );
        names.push(stored_name);
    }
    let text = options.name.as_ref().map_or_else(|| name.to_string(), LitStr::value);
    let (class, is_stated) = (hash(&text), options.name.is_some());
    let binding = quote! {
        fn bind(&mut self, _owner: ::vatkeep_sdk::abi::Handle) {
            #(self.#maps.bind(_owner, #numbers);)*
        }

        #[inline(always)]
        fn assert_bound(&self, _owner: ::vatkeep_sdk::__private::Owner) {
            #(self.#maps.assert_bound(_owner, #numbers, #names);)*
        }
    };
    let (stored, imports) = (stored(&options, &item, &binding)?, shape::imports());
    Ok(quote! {
        #stored

        impl ::vatkeep_sdk::Object for #name {
            const NAME: &'static str = #text;
            const IS_STATED: bool = #is_stated;
            const CLASS: u32 = #class;
            #[allow(unused)]
            const MAPS: &'static [::vatkeep_sdk::__private::MapField] = {
                #imports
                &[#(#shapes),*]
            };

            fn sample_maps(&self, _is_wanted: fn(&str) -> bool) {
                #(if _is_wanted(#names) { self.#maps.sample(#names) })*
            }
        }
    })
}
