//! Opens a ledger or an escrow to payments by name, or a hub to members, and closes it when the file no longer says so.

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_client::Code;

use super::dropped::Pass;
use super::file::Vat;
use super::part::Part;

pub struct Setting {
    pub setter: &'static str,
    pub getter: &'static str,
    argument: Value,
    /// What the getter gives after that.
    pub wanted: Value,
}

pub fn settings(vat: &Vat) -> [Setting; 3] {
    let acceptance = json!(vat.accept.map(|limit| json!({ "limit": limit, "credit": null })));
    let (pays, admits) = (json!(vat.pay_by_name), json!(vat.admit_members));
    [
        Setting {
            setter: "accept_members",
            getter: "acceptance",
            argument: json!(vat.accept),
            wanted: acceptance,
        },
        Setting { setter: "pay_by_name", getter: "pays_by_name", argument: pays.clone(), wanted: pays },
        Setting {
            setter: "admit_members",
            getter: "admits_members",
            argument: admits.clone(),
            wanted: admits,
        },
    ]
}

pub fn is_open(value: &Value) -> bool {
    !matches!(value, Value::Null | Value::Bool(false))
}

impl Part<'_> {
    pub async fn open_by_name(&mut self, vat: &Vat, pass: Pass) {
        for setting in settings(vat) {
            let label = format!("{}.{}", vat.name, setting.setter);
            // A hub that is alone cannot know whom the others have expelled.
            if setting.setter == "admit_members" && is_open(&setting.wanted) && !self.is_linked {
                continue;
            }
            if is_open(&setting.wanted) || self.given.settings.contains(&label) {
                self.attempt(label.clone(), async |part| part.set(&vat.name, label, setting, pass).await)
                    .await;
            }
        }
    }

    async fn set(&mut self, vat: &str, label: String, setting: Setting, pass: Pass) -> Result<()> {
        let Setting { setter, getter, argument, wanted } = setting;
        let root = self.operator.admin.root(vat).await?;
        if is_open(&wanted) && self.awaits_its_log(vat, root).await? {
            return Ok(());
        }
        let present = match self.client.read::<Value>(root, getter, &()).await {
            Err(error) if error.code == Code::NoSuchMethod => {
                self.wait(format!("the vat {vat} has no `{setter}`; see `vatkeep vat upgrade`."));
                return Ok(());
            }
            present => present?,
        };
        let narrows = !is_open(&wanted) || wanted["limit"].as_u64() < present["limit"].as_u64();
        if pass == Pass::First && !narrows {
            return Ok(());
        }
        if self.given.settings.insert(label.clone()) || self.has_deployed(vat) {
            self.given.values.insert(label.clone(), present.clone());
            self.given.save(self.operator).await?;
        }
        let last = self.given.values.get(&label).cloned();
        if present != wanted
            && (is_open(&present) || last.as_ref() != Some(&present))
            && !self.confirm(&format!("{label} was given {present}, and the file makes that {argument}"))
        {
            return Ok(());
        }
        // A call that failed may be in force, and yet not outlast a restore.
        if present != wanted || last.is_some_and(|last| last != wanted) {
            self.client.call::<()>(root, setter, &(&argument,)).await?;
            self.report.changed.push(format!("Called {label} with {argument}."));
        }
        if is_open(&wanted) {
            self.given.values.insert(label, wanted);
        } else {
            self.given.settings.remove(&label);
            self.given.values.remove(&label);
        }
        self.given.save(self.operator).await
    }
}
