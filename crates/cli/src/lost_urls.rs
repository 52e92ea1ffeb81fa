//! `url lost` and `url dismiss`: the pinned URLs that a restore has lost, whose holders need new ones.

use anyhow::Result;
use serde::Serialize;
use vatkeep_kernel::admin::{Command, LostUrls, Page, UrlId};

use crate::console::Console;
use crate::operator::ask;
use crate::output::{Consent, cells};
use crate::paging::Pages;

pub const MAY_BE_MORE: &str = "No whole urls.revoked says what was pinned after the backup. Any URL that was given since \
    then is lost, even if `vatkeep url lost` does not name it, and its holder needs a new one.";
const NONE: &str = "No pinned URL is known to be lost.";

#[derive(Serialize)]
struct Row {
    id: UrlId,
    /// The first digits of its token, by which to find who was given it.
    token_begins: String,
}

impl From<UrlId> for Row {
    fn from(id: UrlId) -> Self {
        Self { id, token_begins: format!("{:06x}", id.place()) }
    }
}

/// What `check` says.
pub fn warning(lost: LostUrls) -> Option<String> {
    let least = if lost.may_be_more { "at least " } else { "" };
    let advice = "`vatkeep url lost` names them; give each holder a new one, and run `vatkeep url dismiss`";
    (lost.count > 0).then(|| format!("a restore has lost {least}{} of the pinned URLs; {advice}", lost.count))
}

pub async fn list(console: &Console, pages: Pages) -> Result<()> {
    let lost = ask!(console, Command::Status => Status)?.lost_urls;
    let fetch = async |paging| {
        let page = ask!(console, Command::LostUrls { paging } => LostUrls)?;
        let rows = page.rows.into_iter().map(Row::from).collect();
        Ok(Page { rows, next: page.next })
    };
    let row = |row: &Row| cells![row.id, row.token_begins];
    pages.print(console.output, &["ID", "TOKEN BEGINS"], fetch, row).await?;
    if lost.count > 0 {
        eprintln!(
            "Give each holder a new URL, unless you had taken theirs back in another way, such as with revoke_teller.\n\
             Then run `vatkeep url dismiss`."
        );
    }
    if lost.may_be_more {
        eprintln!("{MAY_BE_MORE}");
    }
    Ok(())
}

pub async fn dismiss(console: &Console, consent: Consent) -> Result<()> {
    let lost = ask!(console, Command::Status => Status)?.lost_urls;
    if lost == LostUrls::default() {
        return console.output.done(NONE);
    }
    consent.ask(format_args!(
        "URLs in `vatkeep url lost`: {}. They will not be named again, and will not work even if you restore a later backup.",
        lost.count
    ))?;
    console.admin.kernel(Command::DismissLostUrls { seen: lost.count }).await?;
    console.output.done("Dismissed.")
}
