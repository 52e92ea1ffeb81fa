//! The maps of an object, or of one of its sections.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Data, DataStruct, DeriveInput, Error, Field, Fields, Meta, Result, Type, parse_quote};

use crate::{
    shape,
    state::{Options, hash},
};

pub struct Code {
    /// The methods `bind` and `assert_bound`.
    pub binding: TokenStream,
    /// The method `sample_maps`.
    pub sampling: TokenStream,
    /// A slice that describes the struct's own maps.
    pub own: TokenStream,
    pub sections: Vec<Type>,
}

fn take_attribute(field: &mut Field, name: &str) -> Option<Meta> {
    let place = field.attrs.iter().position(|attribute| attribute.path().is_ident(name))?;
    Some(field.attrs.remove(place).meta)
}

/// The stored name of a field that is a map, and whether that is stated.
fn map_name(field: &mut Field) -> Result<Option<(String, bool)>> {
    let marked = take_attribute(field, "map");
    let is_map =
        marked.is_some() || crate::methods::last_segment(&field.ty).is_some_and(|last| last.ident == "Map");
    let named = match marked {
        Some(Meta::List(list)) => Options::parse(list.tokens)?.name,
        _ => None,
    };
    let own = field.ident.as_ref().map(ToString::to_string);
    Ok(named.map(|name| (name.value(), true)).or(own.zip(Some(false))).filter(|_| is_map))
}

/// Leaves the maps out of the item's record. `what` names the item in an error.
pub fn take(item: &mut DeriveInput, what: &str) -> Result<Code> {
    let fields = match &mut item.data {
        Data::Struct(DataStruct { fields: Fields::Named(fields), .. }) if item.generics.params.is_empty() => {
            &mut fields.named
        }
        _ => {
            let advice = format!("{what} is a struct with braces and no type parameters");
            return Err(Error::new_spanned(&item.ident, advice));
        }
    };
    let (mut maps, mut numbers, mut names, mut shapes) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let (mut section_fields, mut sections) = (Vec::new(), Vec::new());
    for field in fields {
        if let Some(marked) = take_attribute(field, "section") {
            marked.require_path_only()?;
            section_fields.push(field.ident.clone());
            sections.push(field.ty.clone());
            continue;
        }
        let Some((name, is_stated)) = map_name(field)? else { continue };
        let (number, of) = (hash(&name), shape::of_type(&field.ty));
        if name.is_empty() {
            return Err(Error::new_spanned(field, "a map's name cannot be empty"));
        }
        if numbers.contains(&number) {
            return Err(Error::new_spanned(field, "this map has the same number as another; rename it"));
        }
        field.attrs.push(parse_quote!(#[serde(skip)]));
        shapes.push(quote! {
            ::vatkeep_sdk::__private::MapField { name: #name, number: #number, is_stated: #is_stated, of: #of }
        });
        maps.push(field.ident.clone());
        numbers.push(number);
        names.push(name);
    }
    let (section, imports) = (quote!(::vatkeep_sdk::__private::Section), shape::imports());
    let binding = quote! {
        fn bind(&mut self, _owner: ::vatkeep_sdk::abi::Handle) {
            #(self.#maps.bind(_owner, #numbers);)*
            #(#section::bind(&mut self.#section_fields, _owner);)*
        }

        #[inline(always)]
        fn assert_bound(&self, _owner: ::vatkeep_sdk::__private::Owner) {
            #(self.#maps.assert_bound(_owner, #numbers, #names);)*
            #(#section::assert_bound(&self.#section_fields, _owner);)*
        }
    };
    let sampling = quote! {
        fn sample_maps(&self, _is_wanted: fn(&str) -> bool) {
            #(if _is_wanted(#names) { self.#maps.sample(#names) })*
            #(#section::sample_maps(&self.#section_fields, _is_wanted);)*
        }
    };
    let own = quote!({
        #[allow(unused)]
        #imports
        &[#(#shapes),*]
    });
    Ok(Code { binding, sampling, own, sections })
}
