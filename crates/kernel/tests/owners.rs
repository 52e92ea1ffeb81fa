//! The kernel's state belongs to its owners, and no new code may take the whole of it.

use std::{fs, path::Path};

/// Lower it with each file that gives up `impl Kernel`. Never raise it: add to an owner's step instead.
const FILES_WITH_THE_WHOLE_KERNEL: usize = 10;

fn files_with(text: &str, path: &Path) -> usize {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| files_with(text, &entry.unwrap().path())).sum(),
        Err(_) => fs::read_to_string(path).unwrap().contains(text).into(),
    }
}

#[test]
fn no_more_files_add_methods_to_the_kernel() {
    let files = files_with("impl Kernel {", &Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));

    assert!((1..=FILES_WITH_THE_WHOLE_KERNEL).contains(&files), "{files} files have `impl Kernel`");
}
