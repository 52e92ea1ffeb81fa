//! Files named on the command line.

use std::path::Path;

use anyhow::Result;
use vatkeep_node::files;

/// `-` is stdin.
pub fn input(path: &Path) -> &Path {
    if path == "-" { "/dev/stdin".as_ref() } else { path }
}

pub fn read_text(path: &Path) -> Result<String> {
    files::read_text(input(path))
}

pub fn write_secret(path: &Path, text: &str) -> Result<()> {
    files::write_file(path, text.as_bytes(), 0o600)
}
