//! What `take` and the imports with a reply write in a vat's memory.

use crate::support::Vat;

/// A length, the 3,000 bytes of object 0, and a count of references.
const REPLY_BYTES: usize = 3008;

/// Runs `body`, and gives the memory from address 1024 on.
fn written(body: &str, choice: u32) -> Vec<u8> {
    Vat::new("", &format!("{body} (call $finish (i32.const 1024) (i32.const 4000))")).returned(choice)
}

fn reply() -> Vec<u8> {
    [&3000_u32.to_le_bytes()[..], &[7; 3000], &[0; 996]].concat()
}

#[test]
fn a_reply_is_written_only_if_all_of_it_fits() {
    let read = "(drop (call $read (i32.const 0) (i32.const 1024) (local.get $choice)))";
    assert_eq!(written(read, REPLY_BYTES as u32), reply());
    assert_eq!(written(read, REPLY_BYTES as u32 - 1), [0; 4000]);
}

#[test]
fn take_gives_a_reply_that_did_not_fit_and_gives_nothing_twice() {
    let read = "(drop (call $read (i32.const 0) (i32.const 8192) (local.get $choice)))";
    let (take, take_elsewhere) = ("(call $take (i32.const 1024))", "(call $take (i32.const 8192))");
    assert_eq!(written(&format!("{read} {take}"), 0), reply());
    assert_eq!(written(&format!("{read} {take_elsewhere} {take}"), 0), [0; 4000]);
    assert_eq!(written(&format!("{read} {take}"), REPLY_BYTES as u32), [0; 4000]);
    assert_eq!(written(take, 1), [0; 4000], "the delivery has been taken");
}

#[test]
fn a_reply_that_was_never_taken_does_not_reach_the_next_crank() {
    let mut vat = Vat::new(
        "",
        "(call $take (i32.const 1024))
         (drop (call $read (i32.const 0) (i32.const 0) (i32.const 0)))
         (call $finish (i32.const 1024) (i32.const 4000))",
    );
    assert_eq!([vat.returned(1), vat.returned(1)], [[0; 4000]; 2]);
}
