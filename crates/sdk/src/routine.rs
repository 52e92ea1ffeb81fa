//! Tells the kernel which calls to leave out of its record of actions.

/// Lists the root's methods that are everyday traffic. The kernel records every other call on the root, with who made it,
/// and an operator's `payments` too. A name that ends in `*` stands for all that begin so. Write it once, beside `export!`.
///
/// `repeatable` may follow. It names the methods, of any of the vat's objects, that find their own first try, as by an ID. A
/// repeat of one runs even if a restore has lost its idempotency key, where another fails as `KeyLost`.
///
/// `private` may come last. It names the methods, of any of the vat's objects, whose arguments are about people. The record has
/// who called one, but neither its arguments nor the text of its error.
///
/// ```
/// vatkeep_sdk::routine! { payments: [pay], reads: [balance, drift_of_*], repeatable: [pay], private: [rename] }
/// ```
#[macro_export]
macro_rules! routine {
    (
        payments: [$($payments:tt)*], reads: [$($reads:tt)*] $(, repeatable: [$($repeatable:ident),* $(,)?])?
        $(, private: [$($private:ident),* $(,)?])? $(,)?
    ) => {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            /// Only its name matters.
            #[unsafe(export_name = concat!(
                "vatkeep_routine:", $($("-", stringify!($private), " ",)*)?
                $($crate::routine!(@text $payments),)* "|", $($crate::routine!(@text $reads),)*
                $($(" +", stringify!($repeatable),)*)? ";"
            ))]
            extern "C" fn routine() {}
        };
    };
    (@text ,) => { " " };
    (@text $part:tt) => { stringify!($part) };
}
