//! Describing the names under which a type's fields are stored, as serde will read them.

use proc_macro2::TokenStream;
use quote::quote;
use serde_derive_internals::{
    Ctxt, Derive,
    ast::{Container, Data, Field, Style},
};
use syn::{DeriveInput, GenericArgument, PathArguments, Result, Type};

/// What they hold is stored in their place. What a `Ref` or a `Promise` refers to is not.
const CONTAINERS: &[&str] = &["BTreeMap", "BTreeSet", "Box", "Map", "Option", "Result", "Vec", "VecDeque"];

/// Statements that add the fields of every record in this type to `names`.
pub fn of_type(of: &Type) -> TokenStream {
    match of {
        Type::Array(array) => of_type(&array.elem),
        Type::Group(group) => of_type(&group.elem),
        Type::Tuple(tuple) => tuple.elems.iter().map(of_type).collect(),
        _ => match crate::methods::last_segment(of) {
            Some(last)
                if CONTAINERS.iter().any(|name| last.ident == name)
                    && let PathArguments::AngleBracketed(arguments) = &last.arguments =>
            {
                let inner = |argument: &GenericArgument| match argument {
                    GenericArgument::Type(inner) => of_type(inner),
                    _ => TokenStream::new(),
                };
                arguments.args.iter().map(inner).collect()
            }
            _ => {
                quote!((&&::vatkeep_sdk::__private::Held::<#of>(::core::marker::PhantomData)).describe(names);)
            }
        },
    }
}

fn of_fields(style: Style, fields: &[Field<'_>]) -> TokenStream {
    let stored = fields.iter().filter(|field| !field.attrs.skip_deserializing());
    let describe = |field: &Field<'_>| {
        let inner = of_type(field.ty);
        if !matches!(style, Style::Struct) || field.attrs.flatten() || field.attrs.transparent() {
            return inner;
        }
        let aliases = field.attrs.aliases().iter();
        quote!(#(names.field(#aliases, |names| { #inner });)*)
    };
    stored.map(describe).collect()
}

pub fn of_item(item: &DeriveInput) -> Result<TokenStream> {
    let errors = Ctxt::new();
    let container = Container::from_ast(&errors, item, Derive::Deserialize);
    errors.check()?;
    Ok(match container.map(|container| container.data) {
        Some(Data::Struct(style, fields)) => of_fields(style, &fields),
        Some(Data::Enum(variants)) => (variants.iter())
            .map(|variant| {
                let (aliases, inner) =
                    (variant.attrs.aliases().iter(), of_fields(variant.style, &variant.fields));
                if inner.is_empty() { inner } else { quote!(#(names.within(#aliases, |names| { #inner });)*) }
            })
            .collect(),
        None => TokenStream::new(),
    })
}
