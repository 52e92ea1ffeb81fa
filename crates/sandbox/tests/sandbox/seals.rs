//! Seals that no SDK would ask for.

use vatkeep_abi::End;

use crate::support::Vat;

/// The statics are at 512, the frames at 520, the bits at 536 and what is kept at 544. All are empty until stored to.
const SEAL: &str = "(call $seal (i32.const 512) (i32.const 520) (i32.const 0x40000000) (i32.const 536))";
const UNSEAL: &str = "(drop (call $unseal (i32.const 544)))";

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
        extent(536, 536, 1),
        extent(536, 0, u32::MAX),
        extent(544, 1 << 30, 1),
        whole(520) + &whole(528),
    ] {
        let (end, _) = Vat::new("", &format!("{before} {SEAL} {UNSEAL}")).run(0);
        assert!(matches!(&end, End::Trap(why) if why.contains("outside its memory")), "{before}: {end:?}");
    }
}

#[test]
fn statics_are_put_back_and_no_seal_reaches_the_next_crank() {
    let (statics, kept) = (extent(512, 4096, 8192), extent(544, 4098, 1));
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
