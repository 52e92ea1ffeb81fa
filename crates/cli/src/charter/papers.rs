//! The files that governors and newcomers pass around. A proposal has one statement, and an invitation a whole charter.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_charter::Signed;

use crate::files;
use crate::output::Output;

#[derive(Serialize, Deserialize)]
struct Papers {
    #[serde(default)]
    signed: Vec<Signed>,
}

pub fn print(output: Output, signed: Vec<Signed>) -> Result<()> {
    let papers = Papers { signed };
    output.either(&papers, toml::to_string(&papers)?.trim_end())
}

pub fn write(path: &Path, signed: Signed) -> Result<()> {
    let text = toml::to_string(&Papers { signed: vec![signed] })?;
    vatkeep_node::files::Replacement::of_shared(path, text.as_bytes(), 0o644)?.commit()
}

/// The statements of all the files, each once, with every signature that any of them has.
pub fn read(paths: &[PathBuf]) -> Result<Vec<Signed>> {
    let (mut all, mut places) = (Vec::<Signed>::new(), std::collections::BTreeMap::new());
    for path in paths {
        let Papers { signed } = files::read_toml_or_json(path)?;
        ensure!(!signed.is_empty(), "{} is not a proposal or an invitation", path.display());
        for signed in signed {
            let place = *places.entry(signed.statement.digest()).or_insert(all.len());
            match all.get_mut(place) {
                Some(first) => first.signatures.extend(signed.signatures),
                None => all.push(signed),
            }
        }
    }
    Ok(all)
}

pub fn read_proposal(paths: &[PathBuf]) -> Result<Signed> {
    let [signed] = read(paths)?
        .try_into()
        .ok()
        .context("this is not one proposal; for an invitation, see `vatkeep join`")?;
    Ok(signed)
}
