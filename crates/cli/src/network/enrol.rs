//! Enrols an escrow or a ledger at the directory that the file gives it.

use anyhow::Result;
use serde::Deserialize;
use vatkeep_client::{Code, Error, Ref};

use super::part::Part;

/// The part of a vat's `recovery` that matters here.
#[derive(Deserialize)]
struct Recovery {
    open: bool,
    directory: Option<String>,
}

impl Part<'_> {
    pub async fn enrol(&mut self, vat: &str, root: Ref, directory: &str) -> Result<()> {
        let unfinished = format!("the vat {vat} is not yet enrolled at {directory}");
        if self.report.waiting.iter().any(|what| what.starts_with(&unfinished)) {
            return Ok(());
        }
        let enrolled = async {
            let before: Recovery = self.client.read(root, "recovery", &()).await?;
            self.client.call::<()>(root, "enrol", &(directory,)).await?;
            Ok::<_, Error>(before)
        };
        match enrolled.await {
            Ok(before) => {
                if before.directory.as_deref() != Some(directory) {
                    self.report.changed.push(format!("Enrolled {vat} at {directory}."));
                }
                if !before.open {
                    self.wait(format!("the vat {vat} is closed; see `vatkeep status`, then apply again."));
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
