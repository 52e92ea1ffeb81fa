//! Enrols an escrow or a ledger at the directory that the file gives it, or else its network's governors.

use anyhow::Result;
use serde::Deserialize;
use vatkeep_client::{Code, Error, Ref};

use super::file::{NetworkFile, Vat};
use super::part::Part;

/// The part of a vat's `recovery` that matters here.
#[derive(Deserialize)]
pub struct Recovery {
    directory: Option<String>,
}

impl Part<'_> {
    pub async fn recovery(&self, root: Ref) -> Result<Recovery, Error> {
        self.client.read(root, "recovery", &()).await
    }

    /// The governors' directory does not displace one at which the vat is enrolled.
    pub async fn directory_of(&self, file: &NetworkFile, vat: &Vat, root: Ref) -> Result<Option<String>> {
        let listed = file.directory_of(vat);
        if listed.is_some() || !vat.is_party() {
            return Ok(listed);
        }
        let Some(provided) = self.operator.history()?.charter.and_then(|it| it.governors().directory.clone())
        else {
            return Ok(None);
        };
        // A failure shows when it is enrolled.
        let own = self.recovery(root).await.ok().and_then(|it| it.directory);
        Ok(own.or(Some(provided)))
    }

    pub async fn enrol(&mut self, vat: &str, root: Ref, directory: &str) -> Result<()> {
        let unfinished = format!("the vat {vat} is not yet enrolled at {directory}");
        if self.report.waiting.iter().any(|what| what.starts_with(&unfinished)) {
            return Ok(());
        }
        let enrolled = async {
            let before = self.recovery(root).await?;
            self.client.call::<()>(root, "enrol", &(directory,)).await?;
            Ok::<_, Error>(before)
        };
        match enrolled.await {
            Ok(before) => {
                if before.directory.as_deref() != Some(directory) {
                    self.report.changed.push(format!("Enrolled {vat} at {directory}."));
                }
            }
            Err(error) if matches!(error.code, Code::Threw | Code::TimedOut | Code::NoSuchMethod) => {
                self.wait(format!("{unfinished} ({}); apply again.", error.message));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}
