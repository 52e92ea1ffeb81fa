//! Files named on the command line.

use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use vatkeep_node::files;

/// `-` is stdin.
pub fn input(path: &Path) -> &Path {
    if path == "-" { "/dev/stdin".as_ref() } else { path }
}

pub fn read_text(path: &Path) -> Result<String> {
    files::read_text(input(path))
}

/// No TOML document begins so.
pub fn is_json(text: &str) -> bool {
    text.trim_start().starts_with('{')
}

/// What another command printed, with or without `--json`.
pub fn read_toml_or_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    match read_text(path)? {
        text if is_json(&text) => serde_json::from_str(&text).with_context(|| path.display().to_string()),
        text => files::parse_toml(path, &text),
    }
}

/// A URL or reference: `argument`, or stdin if that is `-`. It may be in the `{"$ref": …}` that `call` prints.
pub fn secret(argument: &str) -> Result<String> {
    let text = if argument == "-" { read_text(argument.as_ref())? } else { argument.into() };
    let json: Option<serde_json::Value> = serde_json::from_str(&text).ok();
    Ok(json.as_ref().and_then(|json| json[vatkeep_abi::REF_KEY].as_str()).unwrap_or(&text).trim().into())
}

pub fn write_secret(path: &Path, text: &str) -> Result<()> {
    files::Replacement::of_shared(path, text.as_bytes(), 0o600)?.commit()
}
