//! The attribute macros of `vatkeep-sdk`. Import them from there.

mod captures;
mod data;
mod maps;
mod methods;
mod packed;
mod shape;
mod state;
mod tails;

use proc_macro::TokenStream;
use syn::parse_macro_input;

fn expand(result: syn::Result<proc_macro2::TokenStream>) -> TokenStream {
    result.unwrap_or_else(syn::Error::into_compile_error).into()
}

/// Makes a struct or enum usable as an argument, a result, a field and a map's value. `#[serde(..)]` attributes
/// apply. A field that is no record or standard type, and is not skipped, needs `PartialEq`.
///
/// `#[record(version = 2, from = Old)]` reads stored records of earlier versions as `Old`, and converts them with
/// `From<Old>`. A version belongs to what is stored directly: a map's value or an object.
///
/// `#[record(compact)]` stores a struct without its fields' names. Messages keep them. Later code may add fields at
/// its end, with `#[serde(default)]`.
///
/// `#[record(packed)]` makes a struct of integers, `bool`s, `Time`s and `Moment`s one byte string, in messages too. It is
/// for counters that nearly every crank reads and writes. Later code can change nothing in it.
#[proc_macro_attribute]
pub fn record(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(state::record(options.into(), parse_macro_input!(item)))
}

/// Makes a struct the state of an object. Its `Map` fields are stored entry by entry, and the rest as one record.
///
/// It takes `version`, `from` and `compact` like [`macro@record`]. Stored objects know their type by its name, and maps by
/// their field's, so after a rename give the old one: `#[object(name = "Old")]`, `#[map(name = "old")]`. A map that
/// is added beside one of the same types needs its own name there, or it may be that one renamed.
#[proc_macro_attribute]
pub fn object(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(state::object(options.into(), parse_macro_input!(item)))
}

/// Makes a struct a part of an object, with `Map`s of its own, so that its methods see nothing else. The object's field
/// needs `#[section]` too.
///
/// Its maps are the object's, under their own names, so one can move into a section or out of it with no migration. Its other
/// fields are stored as a record's would be. With none, give the object's field `#[serde(skip)]`. With one,
/// `#[serde(transparent)]` on the section stores just that.
#[proc_macro_attribute]
pub fn section(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as syn::parse::Nothing);
    expand(state::section(parse_macro_input!(item)))
}

/// Makes an object's `pub` methods callable, and defines the trait `<Type>Calls`, through which they are called.
///
/// A plain method takes `&self` or `&mut self`, then optionally `this: Ref<Self>`, and is one crank. An `async`
/// method takes `this: Ref<Self>` instead of `self`. One plain method may be marked `#[on_broken]`; it takes the
/// broken `Ref` and an `Error`. One method of either kind may be marked `#[on_group_end]`; it takes no arguments.
/// Functions that take neither `self` nor `this` are left alone.
///
/// `HashMap` and `HashSet` are refused in an `async` method, since their order would differ on replay.
#[proc_macro_attribute]
pub fn methods(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as syn::parse::Nothing);
    expand(methods::methods(parse_macro_input!(item)))
}

/// `tail!(Self::method(this, arguments))` ends an `async` method by becoming a call of another, or of itself, in the same
/// crank and with the same caller. The history starts again, and only the new arguments are kept.
///
/// The target is an object of this vat, and the method is `async`, returns the same type, and is visible here. Outside
/// a method it needs [`macro@tails`].
#[proc_macro]
pub fn tail(call: TokenStream) -> TokenStream {
    expand(tails::tail(parse_macro_input!(call)))
}

/// Lets an `async` helper, or each one in an `impl` block, end its method with [`tail!`], itself or through another helper.
///
/// Every function from the method down must await the next one last: as its final expression, or in `return x.await`.
/// If one has more to do, `tail!` traps.
#[proc_macro_attribute]
pub fn tails(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as syn::parse::Nothing);
    expand(tails::tails(parse_macro_input!(item)))
}

#[doc(hidden)]
#[proc_macro_derive(Describe, attributes(described, under_cfg, serde))]
pub fn describe(item: TokenStream) -> TokenStream {
    expand(state::describe(&parse_macro_input!(item)))
}
