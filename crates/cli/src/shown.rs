//! The URLs that an operator was shown, which would outlast their withdrawal or a lower role. A service may be using one, so none is revoked unasked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use vatkeep_api::operators::{Pass, Role};
use vatkeep_kernel::admin::{Action, Command, ENDED, Paging, RESTORED, SHOWN, UrlId, UrlInfo};

use crate::console::Console;
use crate::operator::ask;
use crate::output::{Consent, printable};
use crate::paging::Pages;

/// Comes before an operator's key, once all that a restore may have hidden has been revoked or kept.
const SETTLED: &str = "settle the URLs of ";
const IDS_IN_A_NOTE: usize = 32;

#[derive(clap::Args)]
pub struct Shown {
    /// Do not revoke this URL, though they were shown it
    #[arg(long, value_name = "URL_ID")]
    keep: Vec<UrlId>,
    #[command(flatten)]
    consent: Consent,
    /// By this command. The record says whether an earlier one left its URLs.
    #[arg(skip)]
    pub is_lowered: bool,
}

impl Shown {
    pub async fn revoke(self, console: &Console, passes: &[Pass]) -> Result<()> {
        let mut urls = live_urls(console, passes, self.is_lowered || passes[0].withdrawn, &self.keep).await?;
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
                "They were shown these URLs, or a restore may have hidden that. To revoke them also stops any service that uses them.{list}"
            ))
            .map_err(|_| anyhow!("add --yes to revoke them, with --keep ID for any that must stay"))?;
        for UrlInfo { id, .. } in urls {
            console.admin.kernel(Command::RevokeUrl { id }).await?;
        }
        for Pass { key, .. } in passes {
            console.admin.kernel(Command::Note { what: format!("{SETTLED}{key}") }).await?;
        }
        eprintln!("What was made with them stays. `vatkeep action list` shows it, by those IDs.");
        Ok(())
    }
}

/// Notes those that have ended, unless they are `kept`, since a restore would give them back.
async fn live_urls(console: &Console, passes: &[Pass], is_due: bool, kept: &[UrlId]) -> Result<Vec<UrlInfo>> {
    let mut places = BTreeMap::<u64, Vec<UrlId>>::new();
    // Those that may have lost lines in a restore, though the URLs were in its backup.
    let mut in_doubt = Vec::new();
    let mut shared = BTreeSet::new();
    let (mut role, mut is_lowered) = (None, false);
    let take = |actions: Vec<Action>| {
        for Action { what, .. } in &actions {
            if what.contains(&passes[0].key) {
                let given = what.rsplit_once(" the role ").and_then(|it| it.1.parse::<Role>().ok());
                is_lowered = given.is_some() && given < role || is_lowered && !what.starts_with(SETTLED);
                role = given.or(role);
            }
            if what == RESTORED {
                in_doubt = Vec::from_iter(passes);
            }
            in_doubt.retain(|pass| {
                let is_new = pass.changes == 0 && what.starts_with("give operator ");
                !((is_new || what.starts_with(SETTLED)) && what.contains(&pass.key))
            });
        }
        let theirs = actions.iter().filter(|action| passes.iter().any(|pass| pass.name == action.by));
        shared.extend(theirs.clone().filter_map(|it| Some(it.what.strip_prefix("share ")?.to_owned())));
        let words =
            theirs.filter_map(|action| action.what.strip_prefix(SHOWN)).flat_map(str::split_whitespace);
        words.flat_map(str::parse).for_each(|id: UrlId| places.entry(id.place()).or_default().push(id));
        Ok(())
    };
    Pages::ALL.walk(async |paging| ask!(console, Command::Actions { paging } => Actions), take).await?;
    let mut live = Vec::new();
    if !is_due && !is_lowered {
        return Ok(live);
    }
    for object in shared {
        eprintln!("They shared {}. Any member can import that until its vat revokes it.", printable(&object));
    }
    let mut ended = BTreeSet::<UrlId>::new();
    for (from, ids) in places {
        let page = ask!(console, Command::Urls { paging: Paging { from, limit: 1 } } => Urls)?;
        ended
            .extend(ids.iter().filter(|id| !kept.contains(id) && page.rows.iter().all(|url| url.id != **id)));
        live.extend(page.rows.into_iter().filter(|url| ids.contains(&url.id) && url.kind != "revoked"));
    }
    for ids in Vec::from_iter(ended.iter().map(UrlId::to_string)).chunks(IDS_IN_A_NOTE) {
        console.admin.kernel(Command::Note { what: format!("{ENDED}{}", ids.join(" ")) }).await?;
    }
    if !in_doubt.is_empty() {
        eprintln!(
            "A restore that lacked urls.revoked has hidden any other URL that they were shown; see `vatkeep url list`."
        );
    }
    if in_doubt.iter().any(|pass| pass.role == Role::Admin || pass.changes > 0) {
        let take = |urls: Vec<UrlInfo>| {
            live.extend(urls.into_iter().filter(|url| url.kind == "root"));
            Ok(())
        };
        Pages::ALL.walk(async |paging| ask!(console, Command::Urls { paging } => Urls), take).await?;
    }
    live.sort_by_key(|url| url.id);
    live.dedup_by_key(|url| url.id);
    Ok(live)
}
