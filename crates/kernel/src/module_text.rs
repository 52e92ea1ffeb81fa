//! Finding the names and strings that a module has: those of its imports, exports, sections and data.
//!
//! Each deploy looks for a dozen, on the kernel's thread. Nine tenths of a module are instructions, so those are left out.

use std::ops::Range;

use memchr::memmem;

/// The magic number and the version.
const HEADER: &[u8] = b"\0asm\x01\0\0\0";
const CODE_SECTION: u8 = 10;

pub(crate) fn has(module: &[u8], text: &[u8]) -> bool {
    find(module, text).is_some()
}

/// Where the text first is.
pub(crate) fn find(module: &[u8], text: &[u8]) -> Option<usize> {
    let code = code_of(module).unwrap_or(0..0);
    let after_code = || Some(code.end + memmem::find(&module[code.end..], text)?);
    memmem::find(&module[..code.start], text).or_else(after_code)
}

/// The bytes may be anything, such as the name of a native vat in a test, or the first part of a module.
fn code_of(module: &[u8]) -> Option<Range<usize>> {
    let mut rest = module.strip_prefix(HEADER)?;
    loop {
        // Postcard writes a number as WebAssembly does.
        let ((id, bytes), body): ((u8, u32), _) = postcard::take_from_bytes(rest).ok()?;
        rest = body.get(bytes as usize..)?;
        if id == CODE_SECTION {
            return Some(module.len() - body.len()..module.len() - rest.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn module() -> Vec<u8> {
        // The code's length is padded, as a linker may leave it.
        [HEADER, b"\x07\x06export", b"\x0a\x88\x80\x00codedata", b"\x0b\x04data"].concat()
    }

    #[test]
    fn text_is_found_on_both_sides_of_the_code_but_not_in_it() {
        let module = module();
        assert_eq!(find(&module, b"export"), Some(HEADER.len() + 2));
        assert_eq!(find(&module, b"data"), Some(module.len() - 4));
        assert!(!has(&module, b"code"));
    }

    #[test]
    fn all_of_anything_else_is_searched() {
        let module = module();
        assert!(has(&module[1..], b"code"));
        assert!(has(&module[..module.len() - 7], b"code"));
        (0..module.len()).for_each(|bytes| assert!(!has(&module[..bytes], b"absent")));
    }
}
