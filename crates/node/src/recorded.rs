//! Gives a line in the record of actions to each change of the charter, the operators and the settings, however it came.
//!
//! The store has what has been recorded so far, in the same commit as the lines. So none is missed while no kernel runs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatkeep_api::operators::Pass;
use vatkeep_charter::{Charter, Digest};
use vatkeep_engine::Engine;

use crate::{Config, shared::Shared};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Recorded {
    statements: BTreeSet<Digest>,
    operators: Vec<Pass>,
    /// By copy, a hash of each setting or table that it last led with. A value may hold a password.
    settings: BTreeMap<String, BTreeMap<String, String>>,
}

impl Recorded {
    pub fn read(engine: &mut Engine) -> Self {
        engine.recorded_files().and_then(|bytes| serde_json::from_slice(bytes).ok()).unwrap_or_default()
    }

    pub fn catch_up(&mut self, shared: &Shared, engine: &mut Engine) {
        let before = self.clone();
        let mut lines = Vec::from_iter(self.take_settings(&shared.config));
        lines.extend(self.take_operators(shared.operators()));
        lines.extend(shared.roster.charter().into_iter().flat_map(|charter| self.take_charter(&charter)));
        if *self != before {
            lines.into_iter().for_each(|what| engine.record_action(what));
            engine.set_recorded_files(serde_json::to_vec(self).expect("its keys are all text"));
            engine.keep_nothing_back();
        }
    }

    fn take_settings(&mut self, config: &Config) -> Option<String> {
        let hash = |(name, value): (String, toml::Value)| {
            (name, blake3::hash(value.to_string().as_bytes()).to_string())
        };
        let now = BTreeMap::from_iter(toml::Table::try_from(config).ok()?.into_iter().map(hash));
        let copy = config.copies.as_ref().map_or(1, |copies| copies.this);
        let was = self.settings.insert(copy.to_string(), now.clone())?;
        let changed =
            BTreeSet::from_iter(was.keys().chain(now.keys()).filter(|it| was.get(*it) != now.get(*it)));
        (!changed.is_empty())
            .then(|| format!("start with a change to the settings {:?}", Vec::from_iter(changed)))
    }

    fn take_operators(&mut self, now: Vec<Pass>) -> Vec<String> {
        let was = std::mem::replace(&mut self.operators, now);
        let line =
            |it: &Pass, state: &str| format!("operators.toml: {} with key {} {state}", it.name, it.key);
        let changed = self.operators.iter().filter(|it| !was.contains(it)).map(|it| match it.withdrawn {
            true => line(it, "is withdrawn"),
            false => line(it, &format!("has the role {}", it.role)),
        });
        let gone = was.iter().filter(|was| self.operators.iter().all(|it| it.key != was.key));
        changed.chain(gone.map(|it| line(it, "is no longer listed"))).collect()
    }

    fn take_charter(&mut self, charter: &Charter) -> Vec<String> {
        let is_new = !self.statements.contains(&charter.network());
        let joined = is_new.then(|| format!("joined the network {}", charter.network()));
        let new = charter.statements().filter(|(digest, _)| self.statements.insert(*digest));
        joined.into_iter().chain(new.map(|(_, signed)| describe(charter, signed))).collect()
    }
}

pub(crate) fn describe(charter: &Charter, signed: &vatkeep_charter::Signed) -> String {
    let signers = charter.signers(signed).join(", ");
    let signers = if signed.change().author().is_some() { "the member" } else { &signers };
    format!("charter: {}; signed by {signers}", signed.change()).escape_debug().to_string()
}
