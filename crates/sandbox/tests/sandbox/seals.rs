//! Seals that no SDK would ask for.

use vatkeep_abi::End;

use crate::support::Vat;

/// The statics are at 512, the frames at 520, the bits at 544 and what is kept at 552. All are empty until stored to.
const SEAL: &str = "(call $seal (i32.const 512) (i32.const 520) (i32.const 0x40000000) (i32.const 544))";
const UNSEAL: &str = "(drop (call $unseal (i32.const 552)))";

fn extent(at: u32, start: u32, bytes: u32) -> String {
    format!("(i64.store (i32.const {at}) (i64.const {}))", u64::from(bytes) << 32 | u64::from(start))
}

#[test]
fn a_seal_that_is_outside_memory_or_out_of_turn_traps() {
    let whole = |at| format!("(i32.store offset=4 (i32.const {at}) (i32.shl (memory.size) (i32.const 16)))");
    for before in [
        UNSEAL.to_owned(),
        SEAL.repeat(2),
        extent(512, u32::MAX, u32::MAX),
        extent(520, 1, 1 << 30),
        extent(544, 544, 1),
        extent(544, 0, u32::MAX),
        extent(552, 1 << 30, 1),
        whole(520) + &whole(528),
    ] {
        let (end, _) = Vat::new("", &format!("{before} {SEAL} {UNSEAL}")).run(0);
        assert!(matches!(&end, End::Trap(why) if why.contains("outside its memory")), "{before}: {end:?}");
    }
}

#[test]
fn statics_are_put_back_and_no_seal_reaches_the_next_crank() {
    let (statics, kept) = (extent(512, 4096, 8192), extent(552, 4098, 1));
    let mut vat = Vat::new(
        r#"(data (i32.const 4096) "abcd")"#,
        &format!(
            "{statics} {kept} {SEAL} (i32.store8 (i32.const 4096) (i32.const 0x41))
             {SEAL} (i64.store (i32.const 4092) (i64.const 0x2e2e2e2e2e2e2e2e)) {UNSEAL}
             (call $finish (i32.const 4095) (i32.const 5))"
        ),
    );
    assert_eq!([vat.returned(0), vat.returned(0)], [b".Ab.d"; 2]);
}

#[test]
fn only_a_change_within_a_seal_counts_and_the_heap_is_reset() {
    // One word of bits, at 600, owns the first grain of a heap at 8192.
    let bits = extent(544, 600, 1) + "(i64.store (i32.const 600) (i64.const 1))";
    let seal = SEAL.replace("0x40000000", "8192");
    let store = |offset, byte| format!("(i32.store8 offset={offset} (local.get 0) (i32.const {byte}))");
    let step = |nth: u32, offset| {
        let (before, within) = (store(0, nth + 1), store(offset, 9));
        format!(
            "{before} {seal} {within} (i32.store8 offset={nth} (i32.const 701) (call $unseal (i32.const 552)))"
        )
    };
    let steps = step(0, 16) + &step(1, 16) + &step(2, 15) + &seal;
    let mut vat = Vat::new(
        "",
        &format!(
            "{bits} (local.set 0 (i32.const 8192)) (i32.store8 (i32.const 700) (i32.load8_u (local.get 0)))
             {steps} (call $finish (i32.const 700) (i32.const 4))"
        ),
    );
    assert_eq!([vat.returned(0), vat.returned(0)], [[0, 1, 1, 0]; 2]);
}
