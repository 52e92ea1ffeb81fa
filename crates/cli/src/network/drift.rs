//! Changes that were made by hand to what a file gave. A call that would undo one is made only once the operator agrees.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use vatkeep_client::{Code, Error, Ref};

use super::file::Reference;
use super::given;
use super::origin::Source;
use super::part::Part;

/// How a vat says that a reference is no longer what its call gave.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Drift {
    /// By someone's choice, which to call again would undo.
    Changed(String),
    /// By no one's, as in a restore.
    Lapsed(String),
    /// To call again would not help.
    Blocked(String),
}

impl<'a> Part<'a> {
    async fn drift(&self, root: Ref, method: &str, url: Ref, args: &Value) -> Result<Option<Drift>, Error> {
        let given = json!(url);
        let args = Vec::from_iter([&given].into_iter().chain(args.as_array().into_iter().flatten()));
        self.client.read(root, &format!("drift_of_{method}"), &args).await
    }

    /// For one that was made by the call that the file gives.
    pub async fn is_to_be_mended(&mut self, reference: &'a Reference, source: &Source<'_>) -> Result<bool> {
        let Reference { name, vat, .. } = reference;
        let silent = format!("the vat {vat} does not answer; see `vatkeep status`, then apply again.");
        let (Some(method), Some(url), false) =
            (&reference.method, source.url(), self.report.waiting.contains(&silent))
        else {
            return Ok(false);
        };
        let is_due = match self.drift(source.root, method, url, &source.args).await {
            Ok(None) => false,
            Ok(Some(Drift::Changed(how) | Drift::Lapsed(how))) if self.mended.contains(&**name) => {
                self.wait(format!("{name} differs from the file again ({how}); another entry may undo it."));
                false
            }
            Ok(Some(Drift::Blocked(why))) => {
                self.wait(format!("{name} does not work, since {why}."));
                false
            }
            Ok(Some(Drift::Lapsed(_))) => true,
            Ok(Some(Drift::Changed(how))) => self.may_undo(name, &how),
            Err(error) if error.code == Code::NoSuchMethod => {
                if !self.wanted.vats[vat].is_shipped() {
                    self.report.unchecked.insert(format!(
                        "{name} cannot be checked for changes that were made by hand, since {vat} has no `drift_of_{method}`."
                    ));
                }
                false
            }
            Err(error) if error.code == Code::TimedOut => {
                self.wait(silent);
                false
            }
            Err(error) => return Err(error.into()),
        };
        Ok(is_due && self.mended.insert(name))
    }

    /// For a call that is not the last that was made. The last may have been made under a name that has left the file.
    pub async fn may_call(&mut self, reference: &Reference, source: &Source<'_>) -> Result<bool> {
        let (name, Some(method)) = (&reference.name, &reference.method) else { return Ok(true) };
        if source.has_vanished() {
            return Ok(self.may_undo(name, "it ended when its URLs were revoked"));
        }
        let is_earlier = |label: &&String| *label == name || !self.wanted.references.contains_key(label);
        for label in Vec::from_iter(self.given.references.keys().filter(is_earlier).cloned()) {
            let last = self.given.calls.get(&label);
            let url = given::origin(self.operator, &label).await?.url.map(Ref);
            let Some(url) = url.filter(|_| last.is_none_or(|last| last.has_method_of(reference))) else {
                continue;
            };
            let drift = match (self.drift(source.root, method, url, &source.args).await, last) {
                (Ok(Some(Drift::Changed(how))), Some(last)) => self
                    .drift(source.root, method, url, &last.args)
                    .await
                    .unwrap_or(Some(Drift::Changed(how))),
                // The vat has nothing that these arguments name.
                (Err(error), _) if error.is_outcome() || error.code == Code::UrlRevoked => None,
                (drift, _) => drift?,
            };
            if let Some(Drift::Changed(how)) = drift {
                return Ok(self.may_undo(name, &how));
            }
        }
        Ok(true)
    }

    /// A ledger knows a mandate by its name, so a call would also replace the terms of one that no file has made.
    pub async fn may_replace(&mut self, reference: &Reference, source: &Source<'_>) -> Result<bool> {
        let Reference { name, vat, method, .. } = reference;
        let is_named = |it: &given::Call| it.has_method_of(reference) && it.args[0] == source.args[0];
        let is_mandate = method.as_deref() == Some("mandate") && self.wanted.vats[vat].is_shipped();
        if !is_mandate || self.apply.make.contains(name) || self.given.calls.values().any(is_named) {
            return Ok(true);
        }
        match self.drift(source.root, "mandate", source.root, &source.args).await {
            Ok(Some(Drift::Changed(how))) => Ok(self.may_undo(name, &how)),
            Err(error) if !error.is_outcome() => Err(error.into()),
            _ => Ok(true),
        }
    }

    fn may_undo(&mut self, name: &str, how: &str) -> bool {
        self.confirm(&format!("{name} differs from the file: {how}. Making it again undoes that"))
    }
}
