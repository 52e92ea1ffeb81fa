//! The modules that earlier versions shipped.

pub const ARBITER_0_7: &[u8] = include_bytes!("../../../arbiter/tests/0.7.0/arbiter.wasm");
pub const ESCROW_0_7: &[u8] = include_bytes!("../../../../lab/comparison/0.7.0/escrow.wasm");
pub const LEDGER_0_7: &[u8] = include_bytes!("../../../../lab/comparison/0.7.0/ledger.wasm");
pub const ESCROW_0_6: &[u8] = include_bytes!("../0.6.0/escrow.wasm");
pub const LEDGER_0_6: &[u8] = include_bytes!("../0.6.0/ledger.wasm");

/// No kernel installs these any more.
pub const WITHDRAWN: [&[u8]; 8] = [
    include_bytes!("../0.3.0/escrow.wasm"),
    include_bytes!("../0.3.0/ledger.wasm"),
    include_bytes!("../0.4.0/escrow.wasm"),
    include_bytes!("../0.4.0/ledger.wasm"),
    include_bytes!("../0.4.0/arbiter.wasm"),
    include_bytes!("../0.5.0/escrow.wasm"),
    include_bytes!("../0.5.0/ledger.wasm"),
    include_bytes!("../0.5.0/arbiter.wasm"),
];

/// Stands for one that an earlier kernel installed. Only the names of its source files differ.
fn installed(module: &[u8]) -> &'static [u8] {
    let mut renamed = module.to_vec();
    for (place, _) in module.windows(9).enumerate().filter(|(_, text)| text == b"examples/") {
        renamed[place] = b'E';
    }
    renamed.leak()
}

pub fn escrow_0_3() -> &'static [u8] {
    installed(WITHDRAWN[0])
}

pub fn ledger_0_3() -> &'static [u8] {
    installed(WITHDRAWN[1])
}

pub fn escrow_0_4() -> &'static [u8] {
    installed(WITHDRAWN[2])
}

pub fn ledger_0_4() -> &'static [u8] {
    installed(WITHDRAWN[3])
}

pub fn arbiter_0_4() -> &'static [u8] {
    installed(WITHDRAWN[4])
}

pub fn escrow_0_5() -> &'static [u8] {
    installed(WITHDRAWN[5])
}

pub fn ledger_0_5() -> &'static [u8] {
    installed(WITHDRAWN[6])
}

pub fn arbiter_0_5() -> &'static [u8] {
    installed(WITHDRAWN[7])
}
