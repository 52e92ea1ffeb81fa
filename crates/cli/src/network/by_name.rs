//! Opens a ledger or an escrow to payments by name, and closes it when the file no longer says so.

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_client::{Code, Ref};

use super::file::Vat;
use super::part::Part;

impl Part<'_> {
    pub async fn open_by_name(&mut self, vat: &Vat, root: Ref) -> Result<()> {
        let acceptance = json!(vat.accept.map(|limit| json!({ "limit": limit, "credit": null })));
        let settings = [
            ("accept_members", "acceptance", vat.accept.is_some(), json!(vat.accept), acceptance),
            ("pay_by_name", "pays_by_name", vat.pay_by_name, json!(vat.pay_by_name), json!(vat.pay_by_name)),
        ];
        for (setter, getter, is_open, argument, wanted) in settings {
            let label = format!("{}.{setter}", vat.name);
            let was_given = self.given.settings.contains(&label);
            if !is_open && !was_given {
                continue;
            }
            let present = match self.client.read::<Value>(root, getter, &()).await {
                Err(error) if error.code == Code::NoSuchMethod => {
                    self.wait(format!("the vat {} has no `{setter}`; see `vatkeep vat upgrade`.", vat.name));
                    continue;
                }
                present => present?,
            };
            self.given.settings.insert(label.clone());
            self.given.save(self.operator).await?;
            if present != wanted {
                let was_open = !matches!(present, Value::Null | Value::Bool(false));
                if was_open
                    && !self
                        .confirm(&format!("{label} was given {present}, and the file makes that {argument}"))
                {
                    continue;
                }
                self.client.call::<()>(root, setter, &(&argument,)).await?;
                self.report.changed.push(format!("Called {label} with {argument}."));
            }
            if !is_open {
                self.given.settings.remove(&label);
            }
        }
        Ok(())
    }
}
