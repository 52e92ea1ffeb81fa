//! Whatever decodes as a stream entry or a name encodes to something that decodes the same.
#![no_main]

use vatkeep_wire::{Entry, Name};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(entry) = Entry::decode(input) {
        let again = postcard::to_stdvec(&entry).unwrap();
        assert!(again.len() <= input.len());
        assert_eq!(Entry::decode(&again), Some(entry));
    }
    if let Some(name) = str::from_utf8(input).ok().and_then(|text| text.parse::<Name>().ok()) {
        assert_eq!(name.to_string().parse(), Ok(name));
    }
});
