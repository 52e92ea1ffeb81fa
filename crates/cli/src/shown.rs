//! The URLs that an operator was shown, which would outlast their withdrawal. A service may be using one, so none is revoked unasked.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use vatkeep_api::operators::Pass;
use vatkeep_kernel::admin::{Action, Command, Paging, SHOWN, UrlId, UrlInfo};

use crate::console::Console;
use crate::operator::ask;
use crate::output::{Consent, printable};
use crate::paging::Pages;

#[derive(clap::Args)]
pub struct Shown {
    /// Do not revoke this URL, though they were shown it
    #[arg(long, value_name = "URL_ID")]
    keep: Vec<UrlId>,
    #[command(flatten)]
    consent: Consent,
}

impl Shown {
    pub async fn revoke(self, console: &Console, passes: &[Pass]) -> Result<()> {
        let mut urls = live_urls(console, passes).await?;
        urls.retain(|url| !self.keep.contains(&url.id));
        if urls.is_empty() {
            return Ok(());
        }
        let describe = |UrlInfo { id, kind, vat, .. }: &UrlInfo| {
            format!("\n  {id} {kind} {}", printable(vat.as_deref().unwrap_or_default()))
        };
        let list = String::from_iter(urls.iter().map(describe));
        self.consent
            .ask(format_args!(
                "They were shown these URLs. To revoke them also stops any service that uses them.{list}"
            ))
            .map_err(|_| anyhow!("add --yes to revoke them, with --keep ID for any that must stay"))?;
        for UrlInfo { id, .. } in urls {
            console.admin.kernel(Command::RevokeUrl { id }).await?;
        }
        eprintln!("What was made with them stays. `vatkeep action list` shows it, by those IDs.");
        Ok(())
    }
}

async fn live_urls(console: &Console, passes: &[Pass]) -> Result<Vec<UrlInfo>> {
    let mut places = BTreeMap::<u64, Vec<UrlId>>::new();
    let take = |actions: Vec<Action>| {
        let theirs = actions.iter().filter(|action| passes.iter().any(|pass| pass.name == action.by));
        let words =
            theirs.filter_map(|action| action.what.strip_prefix(SHOWN)).flat_map(str::split_whitespace);
        words.flat_map(str::parse).for_each(|id: UrlId| places.entry(id.place()).or_default().push(id));
        Ok(())
    };
    Pages::ALL.walk(async |paging| ask!(console, Command::Actions { paging } => Actions), take).await?;
    let mut live = Vec::new();
    for (from, ids) in places {
        let page = ask!(console, Command::Urls { paging: Paging { from, limit: 1 } } => Urls)?;
        live.extend(page.rows.into_iter().filter(|url| ids.contains(&url.id) && url.kind != "revoked"));
    }
    Ok(live)
}
