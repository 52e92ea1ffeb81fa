//! The URLs that an operator was shown, what was made with them, and the references that they shared, which would outlast their withdrawal or a lower role. A service may be using one, so none is revoked unasked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail};
use vatkeep_api::operators::{Pass, Role};
use vatkeep_kernel::admin::{
    Action, CLOSED, CLOSED_LOST, Command, ENDED, ENDED_SOURCES, KEPT, LOWERED, Paging, REOPENED, RESTORED,
    SETTLED, SHARED, SHARED_LOST, SHOWN, UNLISTED, UrlId, UrlInfo,
};

use crate::console::Console;
use crate::operator::ask;
use crate::output::{Consent, printable};
use crate::paging::Pages;

const IDS_IN_A_NOTE: usize = 32;
const MOST_ROUNDS: usize = 16;
/// Comes before an operator's key, once the URLs that 0.6 may have shown them have been taken back or kept.
const SETTLED_OF_0_6: &str = "settle what 0.6 may have shown to ";

#[derive(clap::Args)]
pub struct Shown {
    /// Do not revoke this URL, or what was made with it
    #[arg(long, value_name = "URL_ID")]
    keep: Vec<UrlId>,
    /// Revoke this URL, but not what was made with it
    #[arg(long, value_name = "URL_ID")]
    keep_made_with: Vec<UrlId>,
    /// Do not close the reference to this object, though they shared it
    #[arg(long, value_name = "OBJECT")]
    keep_shared: Vec<u64>,
    /// Do not revoke a URL only because release 0.6, which kept no record of that, may have shown it to them
    #[arg(long)]
    keep_unrecorded: bool,
    #[command(flatten)]
    consent: Consent,
    /// By this command. The record says whether an earlier one left its URLs.
    #[arg(skip)]
    pub is_lowered: bool,
}

/// What the record says that they have had.
struct Had {
    urls: BTreeSet<UrlId>,
    /// Those that are not closed.
    shared: BTreeSet<u64>,
    /// What follows each [`SHARED_LOST`].
    lost: BTreeSet<String>,
    /// If they acted under 0.6, every URL that they could have had from it.
    unrecorded: Option<BTreeSet<UrlId>>,
}

/// Finds whether an operator acted under 0.6. Every later release records an operator's key before it serves them.
#[derive(Default)]
struct Unrecorded {
    is_key_recorded: bool,
    has_acted: bool,
    /// Those that were deployed once their key was recorded.
    later_vats: BTreeSet<String>,
}

impl Unrecorded {
    fn take(&mut self, Action { by, what, .. }: &Action, passes: &[Pass]) {
        let has_their_key = passes.iter().any(|pass| what.contains(&pass.key));
        self.is_key_recorded |= has_their_key && what.starts_with("operators.toml: ");
        let is_request =
            ["ask for ", "make calls", "call ", "run "].iter().any(|verb| what.starts_with(verb));
        self.has_acted |= !self.is_key_recorded && is_request && *by == passes[0].name;
        self.has_acted &= !(has_their_key && what.starts_with(SETTLED_OF_0_6));
        let deployed = what.strip_prefix("deploy vat ").and_then(|rest| rest.split(' ').next());
        self.later_vats.extend(deployed.filter(|_| self.is_key_recorded).map(String::from));
    }

    /// Nothing says when a URL was made, or with which other, so only a later vat's root is beyond doubt.
    async fn urls(self, console: &Console) -> Result<Option<BTreeSet<UrlId>>> {
        if !self.has_acted {
            return Ok(None);
        }
        let is_later = |url: &UrlInfo| {
            url.kind == "root" && url.vat.as_ref().is_some_and(|vat| self.later_vats.contains(vat))
        };
        let all = all_urls(console).await?;
        Ok(Some(all.iter().filter(|url| !is_later(url)).map(|url| url.id).collect()))
    }
}

pub async fn all_urls(console: &Console) -> Result<Vec<UrlInfo>> {
    Pages::ALL.collect(async |paging| ask!(console, Command::Urls { paging } => Urls)).await
}

/// URLs, each with the one that it was made with, unless they were shown it.
type Reach = BTreeMap<UrlId, Option<UrlId>>;

impl Shown {
    pub async fn revoke(self, console: &Console, passes: &[Pass]) -> Result<()> {
        let Some(mut had) = had(console, passes, self.is_lowered || passes[0].withdrawn).await? else {
            return Ok(());
        };
        if let Some(urls) = had.unrecorded.as_ref().filter(|_| !self.keep_unrecorded) {
            eprintln!(
                "They acted under 0.6, which did not record the URLs that it showed, so each counts as shown. To spare \
                 all those, add --keep-unrecorded."
            );
            had.urls.extend(urls);
        }
        had.urls.retain(|id| !self.keep.contains(id));
        had.shared.retain(|object| !self.keep_shared.contains(object));
        let mut reach = self.reach(console, &had.urls).await?;
        let urls = live_urls(console, reach.keys()).await?;
        if !urls.is_empty() || !had.shared.is_empty() {
            self.ask(&urls, &reach, &had.shared)?;
        }
        self.revoke_urls(console, &had.urls, &mut reach, urls).await?;
        let sources =
            reach.values().flatten().chain(&had.urls).filter(|id| !self.keep_made_with.contains(id));
        note(console, KEPT, self.keep.iter().chain(&self.keep_made_with).copied().collect()).await?;
        note(console, ENDED_SOURCES, sources.copied().collect()).await?;
        for lost in had.lost {
            if !number_after("", &lost).is_some_and(|object| self.keep_shared.contains(&object)) {
                console.admin.kernel(Command::Note { what: format!("{CLOSED_LOST}{lost}") }).await?;
            }
        }
        let mut closed = Ok(());
        for object in had.shared {
            let answer = console.admin.kernel(Command::SetClosed { object, is_closed: true }).await;
            closed = closed
                .and(answer.map(drop).with_context(|| format!("to leave it, add --keep-shared {object}")));
            name_holders(console, object).await?;
        }
        closed?;
        if had.unrecorded.is_some() {
            console
                .admin
                .kernel(Command::Note { what: format!("{SETTLED_OF_0_6}{}", passes[0].key) })
                .await?;
        }
        for Pass { key, changes, .. } in passes {
            console.admin.kernel(Command::Note { what: format!("{SETTLED}{key} {changes}") }).await?;
        }
        Ok(())
    }

    fn ask(&self, urls: &[UrlInfo], reach: &Reach, shared: &BTreeSet<u64>) -> Result<()> {
        let mut lines = Vec::new();
        if !urls.is_empty() {
            lines.push("They were shown these URLs or could have made them, or a restore may have hidden that. To revoke them also stops any service or customer that uses them.".into());
        }
        for UrlInfo { id, kind, vat, .. } in urls {
            let source = reach[id].map(|source| format!(", made with {source}")).unwrap_or_default();
            lines.push(format!("  {id} {kind} {}{source}", printable(vat.as_deref().unwrap_or_default())));
        }
        if !shared.is_empty() {
            lines.push("They shared these. Once one is closed, the members that hold it keep it, but no other can import it or take it from them.".into());
        }
        lines.extend(shared.iter().map(|object| format!("  object {object}")));
        self.consent.ask(format_args!("{}", lines.join("\n"))).map_err(|_| {
            anyhow!("add --yes to revoke them, with --keep ID, --keep-made-with ID or --keep-shared OBJECT for any that must stay")
        })
    }

    async fn reach(&self, console: &Console, shown: &BTreeSet<UrlId>) -> Result<Reach> {
        let mut made = BTreeMap::<UrlId, Vec<UrlId>>::new();
        let take = |rows: Vec<(UrlId, UrlId)>| {
            for (id, source) in rows {
                if !self.keep.contains(&id) && !self.keep_made_with.contains(&source) {
                    made.entry(source).or_default().push(id);
                }
            }
            Ok(())
        };
        if !shown.is_empty() {
            Pages::ALL
                .walk(async |paging| ask!(console, Command::Sources { paging } => Sources), take)
                .await?;
        }
        let mut reach = Reach::from_iter(shown.iter().map(|&id| (id, None)));
        let mut sources = Vec::from_iter(shown.iter().copied());
        while let Some(source) = sources.pop() {
            for id in made.remove(&source).unwrap_or_default() {
                reach.entry(id).or_insert(Some(source));
                sources.push(id);
            }
        }
        Ok(reach)
    }

    /// It ends with a round that finds nothing new, since they may make more meanwhile.
    async fn revoke_urls(
        &self,
        console: &Console,
        shown: &BTreeSet<UrlId>,
        reach: &mut Reach,
        mut urls: Vec<UrlInfo>,
    ) -> Result<()> {
        for _ in 0..MOST_ROUNDS {
            // Those that they were shown go first.
            urls.sort_by_key(|url| reach[&url.id].is_some());
            for UrlInfo { id, .. } in urls {
                console.admin.kernel(Command::RevokeUrl { id }).await?;
            }
            let mut new = self.reach(console, shown).await?;
            new.retain(|id, _| !reach.contains_key(id));
            if new.is_empty() {
                return Ok(());
            }
            urls = live_urls(console, new.keys()).await?;
            reach.append(&mut new);
        }
        bail!("more are still being made with them")
    }
}

/// Closing a reference takes it from no member, since each may have been meant to have it.
async fn name_holders(console: &Console, object: u64) -> Result<()> {
    let holders = ask!(console, Command::Holders { object } => Holders)?;
    if holders.is_empty() {
        return Ok(());
    }
    let names = printable(&Vec::from_iter(holders.into_iter().map(|id| console.name(id))).join(", "));
    eprintln!("Object {object} is still held by {names}. To take it from them, have its vat revoke it.");
    console.admin.kernel(Command::Note { what: format!("leave object {object} with {names}") }).await?;
    Ok(())
}

async fn note(console: &Console, prefix: &str, ids: BTreeSet<UrlId>) -> Result<()> {
    for ids in Vec::from_iter(ids.iter().map(UrlId::to_string)).chunks(IDS_IN_A_NOTE) {
        console.admin.kernel(Command::Note { what: format!("{prefix}{}", ids.join(" ")) }).await?;
    }
    Ok(())
}

/// Notes those that have ended, since a restore would give them back.
async fn live_urls(console: &Console, ids: impl Iterator<Item = &UrlId>) -> Result<Vec<UrlInfo>> {
    let mut places = BTreeMap::<u64, Vec<UrlId>>::new();
    ids.for_each(|id| places.entry(id.place()).or_default().push(*id));
    let (mut live, mut ended) = (Vec::new(), BTreeSet::new());
    for (from, ids) in places {
        let page = ask!(console, Command::Urls { paging: Paging { from, limit: 1 } } => Urls)?;
        ended.extend(ids.iter().filter(|id| page.rows.iter().all(|url| url.id != **id)));
        live.extend(page.rows.into_iter().filter(|url| ids.contains(&url.id) && url.kind != "revoked"));
    }
    note(console, ENDED, ended).await.map(|()| live)
}

fn number_after(prefix: &str, what: &str) -> Option<u64> {
    what.strip_prefix(prefix)?.split(' ').next()?.parse().ok()
}

fn unlisted(what: &str) -> Option<(u64, Role)> {
    let mut words = what.strip_prefix(UNLISTED)?.split(' ').skip(1);
    Some((words.next()?.parse::<u32>().ok()?.into(), words.next()?.parse().ok()?))
}

/// Gives nothing unless it `is_due`, or the record shows a lower role that has not been settled.
async fn had(console: &Console, passes: &[Pass], is_due: bool) -> Result<Option<Had>> {
    let (mut urls, mut closed) = (BTreeSet::new(), BTreeSet::new());
    // Those that may have lost lines in a restore, though the URLs were in its backup.
    let mut in_doubt = Vec::new();
    let (mut shared, mut lost) = (BTreeSet::new(), BTreeSet::new());
    let (mut role, mut roles_known, mut is_lowered) = (None, 0, false);
    let mut unrecorded = Unrecorded::default();
    let take = |actions: Vec<Action>| {
        actions.iter().for_each(|action| unrecorded.take(action, passes));
        for Action { what, .. } in &actions {
            if what.contains(&passes[0].key) {
                let given = what.rsplit_once(" the role ").and_then(|it| it.1.parse::<Role>().ok());
                is_lowered = given.is_some() && given < role || is_lowered && !what.starts_with(SETTLED);
                is_lowered |= what.starts_with(LOWERED);
                role = given.or(role);
                roles_known += u64::from(what.starts_with("give operator "));
                if let Some((changes, now)) = unlisted(what) {
                    // If it lacks one change, and the role is higher now, then that is the one.
                    is_lowered |= roles_known + u64::from(Some(now) > role) <= changes;
                    roles_known = changes + 1;
                }
            }
            closed.extend(number_after(CLOSED, what));
            number_after(REOPENED, what).inspect(|object| _ = closed.remove(object));
            if what == RESTORED {
                in_doubt = Vec::from_iter(passes);
            }
            in_doubt.retain(|pass| {
                let is_new = pass.changes == 0 && what.starts_with("give operator ");
                !((is_new || what.starts_with(SETTLED)) && what.contains(&pass.key))
            });
        }
        let theirs = actions.iter().filter(|action| passes.iter().any(|pass| pass.name == action.by));
        shared.extend(theirs.clone().filter_map(|it| number_after(SHARED, &it.what)));
        lost.extend(theirs.clone().filter_map(|it| it.what.strip_prefix(SHARED_LOST)).map(String::from));
        let words =
            theirs.filter_map(|action| action.what.strip_prefix(SHOWN)).flat_map(str::split_whitespace);
        urls.extend(words.flat_map(str::parse::<UrlId>));
        Ok(())
    };
    Pages::ALL.walk(async |paging| ask!(console, Command::Actions { paging } => Actions), take).await?;
    if !is_due && !is_lowered {
        return Ok(None);
    }
    if !in_doubt.is_empty() {
        eprintln!("A restore may have hidden other URLs that they were shown; see `vatkeep url list`.");
    }
    if in_doubt.iter().any(|pass| pass.role == Role::Admin || pass.changes > 0) {
        urls.extend(all_urls(console).await?.into_iter().filter(|url| url.kind == "root").map(|url| url.id));
    }
    Ok(Some(Had { urls, shared: &shared - &closed, lost, unrecorded: unrecorded.urls(console).await? }))
}
