//! Whether a try is kept in its batch's rows, or *apart* in rows of its own. No answer may depend on that, so tests can choose.
//!
//! `VATKEEP_LAYOUT` is `apart`, `batched` or `random`. A module reads it as it is built, and a native vat as it runs.

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Layout {
    /// Whichever is cheaper.
    Usual,
    Apart,
    /// Every try that can be, even one that is alone.
    Batched,
    Random,
}

impl Layout {
    const fn named(name: Option<&str>) -> Self {
        let Some(name) = name else { return Self::Usual };
        match name.as_bytes() {
            b"apart" => Self::Apart,
            b"batched" => Self::Batched,
            b"random" => Self::Random,
            _ => panic!("`VATKEEP_LAYOUT` is `apart`, `batched` or `random`"),
        }
    }

    /// For the native vats of this thread.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn choose(self) {
        CHOSEN.set(self);
    }
}

#[cfg(not(target_arch = "wasm32"))]
thread_local! {
    static CHOSEN: std::cell::Cell<Layout> = Layout::named(std::env::var("VATKEEP_LAYOUT").ok().as_deref()).into();
}

/// For a try, or a row of a feed, that could be kept either way.
#[inline(always)]
pub(crate) fn is_apart(is_cheaper: bool, number: u64) -> bool {
    #[cfg(not(target_arch = "wasm32"))]
    let chosen = CHOSEN.get();
    #[cfg(target_arch = "wasm32")]
    let chosen = const { Layout::named(option_env!("VATKEEP_LAYOUT")) };
    match chosen {
        Layout::Usual => is_cheaper,
        Layout::Apart => true,
        Layout::Batched => false,
        Layout::Random => siphasher::sip::SipHasher13::new().hash(&number.to_le_bytes()).is_multiple_of(3),
    }
}
