//! Which bank of the scheme a BIC or a clearing number stands for.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use foldhash::HashMap;

use crate::{
    refusal::Result,
    xml::{Element, Writer},
};

#[derive(Default)]
pub struct Agents {
    banks: HashMap<String, String>,
    /// Each bank's first.
    bics: HashMap<String, String>,
}

fn is_bic(code: &str) -> bool {
    [8, 11].contains(&code.len())
        && code.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit())
        && code[4..6].bytes().all(|it| it.is_ascii_uppercase())
}

/// A head office has two spellings.
fn shortest(code: &str) -> &str {
    code.strip_suffix("XXX").filter(|_| is_bic(code)).filter(|it| it.len() == 8).unwrap_or(code)
}

impl Agents {
    /// From each bank's name at the hub, and its codes.
    pub fn new(table: BTreeMap<String, Vec<String>>) -> anyhow::Result<Self> {
        let mut agents = Self::default();
        for (bank, codes) in table {
            for code in codes {
                ensure!(!code.is_empty() && !code.contains(char::is_whitespace), "`{code}` is no code");
                match agents.banks.insert(shortest(&code).to_owned(), bank.clone()) {
                    Some(other) if other != bank => bail!("{other} and {bank} both have the code {code}"),
                    _ if is_bic(&code) => _ = agents.bics.entry(bank.clone()).or_insert(code),
                    _ => {}
                }
            }
        }
        Ok(agents)
    }

    /// Of an element such as `CdtrAgt`.
    pub(crate) fn bank_of(&self, agent: &Element) -> Result<Option<&str>> {
        let [bic, system, number, other] =
            ["BICFI", "ClrSysMmbId/ClrSysId/Cd", "ClrSysMmbId/MmbId", "Othr/Id"]
                .map(|path| agent.find("FinInstnId")?.map_or(Ok(None), |it| it.text_at(path)));
        let (bic, number) = (bic?, number?);
        let in_system = system?.zip(number).map(|(system, number)| format!("{system}/{number}"));
        let codes = [bic.map(shortest), bic.and_then(|it| it.get(..8)), in_system.as_deref(), number, other?];
        Ok(codes.into_iter().flatten().find_map(|code| self.banks.get(code)).map(|it| &it[..]))
    }

    /// Whether two agents are not known to differ.
    pub(crate) fn may_be_one(&self, one: &Element, other: &Element) -> Result<bool> {
        if let Some((one, other)) = self.bank_of(one)?.zip(self.bank_of(other)?) {
            return Ok(one == other);
        }
        let (bics, numbers) = ("FinInstnId/BICFI", "FinInstnId/ClrSysMmbId/MmbId");
        let bics = one.text_at(bics)?.zip(other.text_at(bics)?);
        let numbers = one.text_at(numbers)?.zip(other.text_at(numbers)?);
        Ok(bics.is_none_or(|(one, other)| one.get(..8) == other.get(..8))
            && numbers.is_none_or(|(one, other)| one == other))
    }

    /// A bank with no BIC goes by its name.
    pub(crate) fn write(&self, out: &mut Writer, path: &str, bank: &str) {
        out.nest(path, |out| match self.bics.get(bank) {
            Some(bic) => out.leaf("FinInstnId/BICFI", bic),
            None => out.prose("FinInstnId/Othr/Id", if bank.is_empty() { "NOTPROVIDED" } else { bank }, 35),
        });
    }
}
