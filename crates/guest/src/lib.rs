//! The WebAssembly side of [`vatkeep_abi`]. Vat authors use the SDK, which is built on this.
//!
//! A module exports its memory as `memory`, and one function, `vatkeep_crank_v1(delivery_bytes: i32)`. The number
//! in that name is the version of the whole interface. It imports only the functions in `imports.rs`, from the
//! module `vatkeep`. Arguments go to the sandbox as pointers into the vat's memory; deliveries and replies come
//! back in the form that [`layout`] describes. The sandbox resets memory and globals after every crank.

#[cfg(any(target_arch = "wasm32", test))]
mod heap;
#[cfg(target_arch = "wasm32")]
mod host;
#[cfg(target_arch = "wasm32")]
mod imports;
pub mod layout;

#[cfg(target_arch = "wasm32")]
pub use {heap::Allocator, host::WasmHost, host::run};

use vatkeep_abi::{Delivery, End, Host};

/// A vat's code: it runs one crank.
pub type Crank = fn(Delivery<'_>, &mut dyn Host) -> End;

/// [`str::from_utf8`], but much quicker for ASCII.
#[inline(never)]
pub fn text(bytes: &[u8]) -> Option<&str> {
    let (words, rest) = bytes.as_chunks();
    let bits = words.iter().fold(0, |bits, word| bits | u32::from_le_bytes(*word));
    if rest.iter().fold(bits, |bits, &byte| bits | u32::from(byte)) & 0x8080_8080 == 0 {
        // SAFETY: ASCII is UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).ok()
}

/// Makes a [`Crank`] the module's entry point, and installs the allocator and panic hook that go with it.
/// On targets other than `wasm32` it only checks the function's type.
///
/// ```
/// use vatkeep_abi::{Delivery, End, Host};
///
/// fn crank(_: Delivery<'_>, _: &mut dyn Host) -> End {
///     End::NoSuchMethod("this vat does nothing".into())
/// }
///
/// vatkeep_guest::entry!(crank);
/// ```
#[macro_export]
macro_rules! entry {
    ($crank:expr) => {
        #[cfg(not(target_arch = "wasm32"))]
        const _: $crate::Crank = $crank;

        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[global_allocator]
            static ALLOCATOR: $crate::Allocator = $crate::Allocator::new();

            #[unsafe(no_mangle)]
            extern "C" fn vatkeep_crank_v1(delivery_bytes: usize) {
                $crate::run(delivery_bytes, $crank)
            }
        };
    };
}
