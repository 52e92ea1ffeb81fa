//! The WebAssembly side of [`vatkeep_abi`]. Vat authors use the SDK, which is built on this.
//!
//! A module exports its memory as `memory`, and one function, `vatkeep_crank_v1(delivery_bytes: i32)`. The number
//! in that name is the version of the whole interface. It imports only the functions in `imports.rs`, from the
//! module `vatkeep`. Arguments go to the sandbox as pointers into the vat's memory; deliveries and replies come
//! back in the form that [`layout`] describes. The sandbox resets memory and globals after every crank.
//! An export named `vatkeep_alarms_on_restore` says that the code raises its own alarm if a restore stops it.
//! One named `vatkeep_sdk_0_7` says that it was built with that SDK or a later one.

#[cfg(any(target_arch = "wasm32", test))]
mod heap;
#[cfg(target_arch = "wasm32")]
mod host;
#[cfg(target_arch = "wasm32")]
mod imports;
#[cfg(target_arch = "wasm32")]
mod inbox;
mod landing;
pub mod layout;
pub mod seal;

#[cfg(target_arch = "wasm32")]
pub use {heap::Allocator, host::WasmHost, host::run};

pub use landing::Landing;
use vatkeep_abi::{Delivery, End, Host};

/// The host of a crank. A module has only the one, and so calls it directly.
#[cfg(target_arch = "wasm32")]
pub type AnyHost<'a> = WasmHost;
#[cfg(not(target_arch = "wasm32"))]
pub type AnyHost<'a> = dyn Host + 'a;

/// A vat's code: it runs one crank.
pub type Crank = fn(Delivery<'_>, &mut dyn Host) -> End;

/// [`str::from_utf8`], but much quicker for ASCII.
#[inline(never)]
pub fn text(bytes: &[u8]) -> Option<&str> {
    let words = bytes.as_chunks().0.iter();
    let bits = match bytes.last_chunk() {
        Some(last) => words.fold(u64::from_le_bytes(*last), |bits, word| bits | u64::from_le_bytes(*word)),
        None => bytes.iter().fold(0, |bits, &byte| bits | u64::from(byte)),
    };
    if bits & 0x8080_8080_8080_8080 == 0 {
        // SAFETY: ASCII is UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).ok()
}

/// The `memcmp` that Rust would link takes a byte at a time.
///
/// # Safety
/// Each of `a` and `b` points to `len` bytes.
#[doc(hidden)]
#[inline(always)]
pub unsafe fn compare(a: *const u8, b: *const u8, len: usize) -> i32 {
    let mut at = 0;
    // SAFETY: every read is within the first `len` bytes. Volatile ones cannot be made into a call of `memcmp`.
    unsafe {
        let word = |side: *const u8, at| side.add(at).cast::<u64>().read_unaligned();
        while len.unchecked_sub(at) >= 8 {
            let difference = word(a, at) ^ word(b, at);
            if difference != 0 {
                at = at.unchecked_add(difference.trailing_zeros() as usize / 8);
                break;
            }
            at = at.unchecked_add(8);
        }
        while at < len {
            let difference = i32::from(a.add(at).read_volatile()) - i32::from(b.add(at).read_volatile());
            if difference != 0 {
                return difference;
            }
            at = at.unchecked_add(1);
        }
    }
    0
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
            static ALLOCATOR: $crate::seal::Tracking<$crate::Allocator> =
                $crate::seal::Tracking($crate::Allocator);

            #[unsafe(no_mangle)]
            unsafe extern "C" fn memcmp(a: *const u8, b: *const u8, len: usize) -> i32 {
                // SAFETY: that is what a caller of `memcmp` promises.
                unsafe { $crate::compare(a, b, len) }
            }

            /// Only its name matters.
            #[unsafe(no_mangle)]
            extern "C" fn vatkeep_alarms_on_restore() {}

            #[unsafe(no_mangle)]
            extern "C" fn vatkeep_sdk_0_7() {}

            #[unsafe(no_mangle)]
            extern "C" fn vatkeep_crank_v1(delivery_bytes: usize) {
                ALLOCATOR.0.start();
                $crate::run(delivery_bytes, |delivery, host| $crank(delivery, host))
            }
        };
    };
}

#[cfg(test)]
mod tests {
    #[test]
    fn text_is_checked_at_every_place() {
        for (len, place) in (0..26).flat_map(|len| (0..26).map(move |place| (len, place))) {
            for other in [&b"\x80"[..], "é".as_bytes()] {
                let bytes = [&[b'a'; 26][..place], other, &[b'a'; 26]].concat();
                assert_eq!(super::text(&bytes[..len]), str::from_utf8(&bytes[..len]).ok());
            }
        }
    }

    #[test]
    fn bytes_compare_by_their_first_difference() {
        for (len, place) in (0..20).flat_map(|len| (0..20).map(move |place| (len, place))) {
            let (mut a, mut b) = ([7; 21], [7; 21]);
            (a[place], b[place + 1]) = (200, 200);
            for (a, b) in [(a, b), (b, a)] {
                // SAFETY: both are longer than `len`.
                let order = unsafe { super::compare(a.as_ptr(), b.as_ptr(), len) }.cmp(&0);
                assert_eq!(order, a[..len].cmp(&b[..len]));
            }
        }
    }
}
