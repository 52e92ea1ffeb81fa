//! `copies`: going from one copy to two, three or four, replacing a copy and passing the lead, all while the kernel runs.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vatkeep_client::node::{CopiesInfo, CopyInfo, CopyRole, NodeAnswer, NodeCommand};
use vatkeep_node::{Config, Copies, Dir, PublicKey, Roster};

use crate::members::own;
use crate::operator::Operator;
use crate::output::{Consent, cells, or_dash, with_progress};
use crate::place::Place;

const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum CopiesVerb {
    /// Show each copy as this one sees it
    Status {
        /// First wait until every copy is sound, and any replacement is complete
        #[arg(long)]
        wait: bool,
    },
    /// Say which two, three or four copies there should be. Run it at every copy that stays
    Set {
        /// A copy that stays as it is, or where a new or moved one takes peers. It also takes the next two ports
        #[arg(value_name = "NUMBER[=HOST:PORT]", num_args = 2..=4, required = true)]
        copies: Vec<Wanted>,
    },
    /// Make the directory of a copy that `copies set` named, to be moved to its machine. It holds the private key
    Prepare { number: u64, directory: PathBuf },
    /// Pass the lead to another copy
    HandOver {
        /// Default: the one that would serve best
        number: Option<u64>,
    },
    /// Let this restarted copy vote although another cannot be heard from
    ForceJoin(Consent),
}

#[derive(Clone)]
pub struct Wanted {
    number: u64,
    place: Option<Place>,
}

impl FromStr for Wanted {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, place) =
            text.split_once('=').map_or((text, None), |(number, place)| (number, Some(place)));
        let number =
            number.parse().ok().filter(|number| *number > 0).context("copies are numbered from 1")?;
        Ok(Self { number, place: place.map(str::parse).transpose()? })
    }
}

impl CopiesVerb {
    pub async fn run(self, operator: &Operator) -> Result<()> {
        match self {
            Self::Status { wait } => status(operator, wait).await,
            Self::Set { copies } => set(operator, copies).await,
            Self::Prepare { number, directory } => prepare(operator, number, &directory),
            Self::HandOver { number } => hand_over(operator, number).await,
            Self::ForceJoin(consent) => {
                let CopiesInfo { this, role, waiting_for, copies, .. } = info(operator).await?;
                ensure!(role == CopyRole::Rejoining, "copy {this} is not waiting to rejoin");
                ensure!(
                    copies.len() > 2 || waiting_for.is_empty(),
                    "a pair serves only with both copies; start the other, with an empty store if its own is lost"
                );
                let voters = Vec::from_iter(copies.iter().filter(|copy| copy.voter).map(|copy| copy.number));
                ensure!(
                    voters.len() != 2 || !voters.iter().any(|voter| waiting_for.contains(voter)),
                    "only copies {voters:?} vote, and the kernel needs both; start the one that is away, with an empty \
                     store if its own is lost"
                );
                consent.ask(format_args!(
                    "Copy {this} has not heard from {waiting_for:?}, so it cannot tell whether its own disk is up to date.\n\
                     If that disk was emptied, restored or rolled back, going on can lose work that was confirmed."
                ))?;
                operator.admin.node(NodeCommand::JoinWithoutTheOthers).await?;
                operator.output.done(format_args!("Copy {this} goes on with the copies that answer."))
            }
        }
    }
}

async fn info(operator: &Operator) -> Result<CopiesInfo> {
    operator.admin.info().await?.copies.context("this kernel has one copy; see `vatkeep copies set --help`")
}

/// Copies learn of new keys over links that need those keys, so one that misses a rotation is shut out for good.
pub async fn ensure_none_is_stranded(operator: &Operator, next: PublicKey) -> Result<()> {
    if operator.config.copies.is_none() {
        return Ok(());
    }
    let lacks_it =
        |copy: &CopyInfo| copy.saved_keys.as_ref().is_some_and(|keys| !keys.contains(&next.to_string()));
    let (began, mut copies) = (Instant::now(), info(operator).await?.copies);
    // On a busy machine, a copy may be silent or seem stuck for a moment.
    let is_unready = |copy: &CopyInfo| !copy.reachable || copy.trouble.is_some() || lacks_it(copy);
    while copies.iter().any(is_unready) && began.elapsed() < ANSWER_PATIENCE {
        tokio::time::sleep(Duration::from_millis(10)).await;
        copies = info(operator).await?.copies;
    }
    for copy @ CopyInfo { number, reachable, trouble, .. } in &copies {
        ensure!(
            *reachable,
            "copy {number} is away, and may not know the next key; bring it back or replace it first"
        );
        if let Some(trouble) = trouble {
            bail!("copy {number} may not have saved the next key, since {trouble}; put that right first");
        }
        ensure!(!lacks_it(copy), "copy {number} has not saved the next key; run `vatkeep check` there");
    }
    Ok(())
}

/// The other copies that do or may still use a key that `after` takes from this kernel. It fails if they are too many to do without.
pub async fn stranded_by(operator: &Operator, before: &Roster, after: &Roster) -> Result<Vec<u64>> {
    let [had, kept] =
        [before, after].map(|it| it.member(operator.config.id).map_or(&[][..], |own| &own.keys));
    let gone = Vec::from_iter(had.iter().filter(|key| !kept.contains(key)).map(ToString::to_string));
    let Some(copies) = operator.config.copies.as_ref().filter(|_| !gone.is_empty()) else {
        return Ok(Vec::new());
    };
    if !operator.is_running().await {
        return Ok(copies.members.iter().map(|it| it.number).filter(|it| *it != copies.this).collect());
    }
    let uses = |copy: &&CopyInfo| copy.key.as_ref().is_some_and(|key| gone.contains(key));
    let (began, mut all) = (Instant::now(), info(operator).await?.copies);
    // One that has just switched may have yet to say so.
    while all.iter().filter(uses).any(|copy| copy.reachable) && began.elapsed() < ANSWER_PATIENCE {
        tokio::time::sleep(Duration::from_millis(10)).await;
        all = info(operator).await?.copies;
    }
    let users = Vec::from_iter(all.iter().filter(uses).map(|copy| copy.number));
    ensure!(
        2 * users.len() < all.len(),
        "copies {users:?} still use that key, and the kernel would stop without them; rotate their keys or replace them first"
    );
    let unknown = all.iter().filter(|it| it.number != copies.this && !it.reachable && it.key.is_none());
    Ok(users.into_iter().chain(unknown.map(|copy| copy.number)).collect())
}

/// What this copy is doing, in words.
pub fn role(info: &CopiesInfo) -> String {
    let doing = match (info.role, info.leader) {
        (CopyRole::Leader, _) => "leading".into(),
        (CopyRole::Follower, Some(leader)) => format!("following copy {leader}"),
        (CopyRole::Follower, None) => "with no leader".into(),
        (CopyRole::Rejoining, _) if info.waiting_for.is_empty() => "catching up".into(),
        (CopyRole::Rejoining, _) => format!("rejoining, and waiting to hear from {:?}", info.waiting_for),
        (CopyRole::Down, _) => "unable to use its store".into(),
    };
    format!("{}, {doing}; {} of {} are sound", info.this, sound(info), size(info))
}

/// A copy that is being replaced counts until it has been removed.
fn size(info: &CopiesInfo) -> usize {
    info.copies.len().max(2)
}

fn sound(info: &CopiesInfo) -> usize {
    info.copies.iter().filter(|copy| copy.sound && copy.voter).count()
}

async fn status(operator: &Operator, wait: bool) -> Result<()> {
    let caught_up = async {
        let is_complete = |info: CopiesInfo| sound(&info) >= size(&info);
        while wait && !is_complete(info(operator).await?) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(())
    };
    let describe = async || {
        let copies = info(operator)
            .await
            .into_iter()
            .flat_map(|info| info.copies)
            .filter(|it| !(it.sound && it.voter));
        copies
            .map(|it| match it.filling {
                Some(progress) => format!("copy {} is being filled: {progress}", it.number),
                None => format!("copy {} is {} entries behind", it.number, or_dash(it.behind)),
            })
            .collect::<Vec<_>>()
            .join("; ")
    };
    with_progress(caught_up, describe).await?;
    let info = info(operator).await?;
    if operator.output.json {
        return operator.output.either(&info, "");
    }
    eprintln!("This is copy {}.", role(&info));
    operator.output.rows(&["COPY", "STATE", "VOTES", "BEHIND"], &info.copies, |copy: &CopyInfo| {
        let state = match copy {
            CopyInfo { reachable: false, .. } => "out of reach",
            CopyInfo { trouble: Some(trouble), .. } => trouble,
            CopyInfo { filling: Some(progress), .. } => &format!("being filled: {progress}"),
            CopyInfo { sound: false, .. } => "rejoining",
            _ if info.leader == Some(copy.number) => "leader",
            _ => "follower",
        };
        cells![copy.number, state, if copy.voter { "yes" } else { "no" }, or_dash(copy.behind)]
    })
}

/// Each copy's address for peers. A member's addresses are in the order of its copies.
fn peer_address(operator: &Operator, addresses: &[String], number: u64) -> Option<String> {
    let members = &operator.config.copies.as_ref()?.members;
    addresses.get(members.iter().position(|member| member.number == number)?).cloned()
}

async fn set(operator: &Operator, mut wanted: Vec<Wanted>) -> Result<()> {
    wanted.sort_by_key(|copy| copy.number);
    let seen = operator.history()?;
    let (mut config, mut roster) = (operator.config.clone(), seen.in_force());
    let before = config.copies.take();
    let this = before.as_ref().map_or(1, |copies| copies.this);
    ensure!(
        wanted.iter().map(|copy| copy.number).collect::<BTreeSet<_>>().len() == wanted.len(),
        "each copy needs its own number"
    );
    let own_place = &wanted
        .iter()
        .find(|copy| copy.number == this)
        .with_context(|| format!("this is copy {this}; to replace it, stop it and run this at the others"))?
        .place;
    let was = before.iter().flat_map(|copies| &copies.members);
    let is_fewer = wanted.len() < was.clone().count();
    let leaving =
        was.clone().map(|member| member.number).find(|old| wanted.iter().all(|it| it.number != *old));

    let member = own(operator, &mut roster)?;
    let (mut members, mut addresses) = (Vec::new(), Vec::new());
    // The roster is shared, so it is in the new order already if this has been run at another copy.
    let is_listed =
        |(copy, listed): (&Wanted, &String)| copy.place.as_ref().is_none_or(|it| it.to_string() == *listed);
    // The newcomer's address may have been mistyped there, so where the copies that stay are counts first.
    let likeness = |order: Vec<u64>| -> usize {
        let alike = |(number, listed): (&u64, &String)| {
            let known = was.clone().find(|it| it.number == *number && Some(it.number) != leaving)?;
            let place: Place = listed.parse().ok()?;
            let has_host = known.address.rsplit_once(':')?.0 == place.host;
            Some(usize::from(has_host) + usize::from(known.address == place.copy(*number, false).address))
        };
        order.iter().zip(&member.addresses).filter_map(alike).sum()
    };
    let by_new_order = likeness(wanted.iter().map(|it| it.number).collect());
    let is_reordered = match by_new_order.cmp(&likeness(was.clone().map(|it| it.number).collect())) {
        _ if before.is_some() && was.clone().count() != wanted.len() => {
            member.addresses.len() == wanted.len()
        }
        Ordering::Equal => wanted.iter().zip(&member.addresses).all(is_listed),
        unequal => unequal.is_gt(),
    };
    for (index, Wanted { number, place }) in wanted.iter().enumerate() {
        let listed = match is_reordered {
            true => member.addresses.get(index).cloned(),
            false => peer_address(operator, &member.addresses, *number),
        };
        let (copy, address) = match place {
            Some(place) => (place.copy(*number, config.client_tls.is_some()), place.to_string()),
            None => (was.clone().find(|member| member.number == *number).cloned())
                .zip(listed)
                .with_context(|| format!("say where copy {number} is, as {number}=HOST:PORT"))?,
        };
        members.push(copy);
        addresses.push(address);
    }
    ensure!(
        addresses.iter().collect::<BTreeSet<_>>().len() == wanted.len(),
        "each copy needs its own address"
    );
    let listen = match (own_place, before) {
        (Some(place), _) => {
            let listening = config.peer_listen.port();
            ensure!(place.port == listening, "this copy takes peers on port {listening}, not {}", place.port);
            let own = members.iter_mut().find(|member| member.number == this);
            own.expect("it was among the wanted").client_url = config.client_url();
            place.listen_for_copies()
        }
        (None, before) => before.expect("a copy that stays as it is was there before").listen,
    };
    let old_addresses = std::mem::replace(&mut member.addresses, addresses);
    config.copies = Some(Copies::new(this, listen, members, operator.config.copies.as_ref()));
    Copies::check_change(operator.config.copies.as_ref(), config.copies.as_ref())?;
    if let Err(refusal) = operator.save(Some(&seen), Some(&roster), Some(&config)).await {
        if operator.dir.config()? != operator.config {
            let seen = operator.history()?;
            let mut roster = seen.in_force();
            own(operator, &mut roster)?.addresses = old_addresses;
            operator.save(Some(&seen), Some(&roster), Some(&operator.config)).await?;
        }
        return Err(refusal.context("the copies are as they were"));
    }
    eprintln!(
        "Run this at every other copy that stays, make each new one with `vatkeep copies prepare`,\n\
         and, unless the network has governors, send the other members `vatkeep member card`."
    );
    match leaving {
        Some(number) if is_fewer => eprintln!("Stop copy {number} if it is still running."),
        Some(number) => {
            eprintln!("Stop copy {number} if it is still running: its replacement cannot join until then.")
        }
        None => {}
    }
    operator.output.done("The copies are set.")
}

fn prepare(operator: &Operator, number: u64, directory: &Path) -> Result<()> {
    let history = operator.history()?;
    let mut roster = history.in_force();
    let address = peer_address(operator, &own(operator, &mut roster)?.addresses, number);
    let place: Place =
        address.with_context(|| format!("name copy {number} in `vatkeep copies set` first"))?.parse()?;
    let Copies { this, members, .. } = operator.config.copies.clone().expect("it has the copy's address");
    ensure!(number != this, "this directory is copy {this}");
    let member = members.iter().find(|member| member.number == number).expect("it has the copy's address");
    let port =
        |address: &str| address.rsplit(':').next().and_then(|port| port.parse().ok()).context("no port");
    let tls = operator.config.client_tls.is_some();
    let client_ip = place.listen_for_clients(tls).ip();
    let listen = SocketAddr::new(place.listen_ip(), port(&member.address)?);
    let is_portable = |port: &SocketAddr| port.ip().is_unspecified() && listen.ip().is_unspecified();
    let config = Config {
        peer_listen: place.listen_for_peers(),
        client_listen: (client_ip, port(&member.client_url)?).into(),
        client_url: tls.then(|| member.client_url.clone()),
        dial_from: None,
        // Those of a copy that shares this machine, or that name one of its addresses, could not be opened.
        admin_listen: operator.config.admin_listen.filter(is_portable),
        monitor_listen: operator.config.monitor_listen.filter(is_portable),
        roster: "roster.toml".into(),
        code_cache: "cache".into(),
        copies: Some(Copies::new(number, listen, members, operator.config.copies.as_ref())),
        ..operator.config.clone()
    };
    let dir = Dir::init(directory, &config, &operator.dir.key()?)?;
    // It must take its history from the others, never begin one.
    dir.cancel_new_incarnation()?;
    history.copy_to(&dir, &config)?;
    operator.dir.share_archive_secrets(&dir)?;
    operator.dir.pass_on_backup_keys(&dir)?;
    operator.dir.pass_on_revocations(&dir)?;
    vatkeep_node::Passes::load(&operator.dir)?.save(&dir)?;
    if tls {
        eprintln!("It needs its own certificate and key for clients, where kernel.toml says.");
    }
    operator.output.done(format_args!(
        "Made {}. Move it privately to {}, and run it.",
        directory.display(),
        place.host
    ))
}

async fn hand_over(operator: &Operator, to: Option<u64>) -> Result<()> {
    let ask = async {
        anyhow::Ok((info(operator).await?.leader, operator.admin.node(NodeCommand::HandOver { to }).await))
    };
    let stuck = "this copy does not answer; run `vatkeep copies status` at another to see which leads";
    let (before, answer) = tokio::time::timeout(ANSWER_PATIENCE, ask).await.ok().context(stuck)??;
    let to = match answer {
        Ok(NodeAnswer::HandingOver { to }) => Some(to),
        Ok(_) => bail!("the node gave the wrong kind of answer"),
        // The way to the leader closes as the lead passes.
        Err(error) if error.code == vatkeep_client::Code::Interrupted => to,
        Err(error) => return Err(error.into()),
    };
    let passed = async {
        loop {
            match info(operator).await?.leader {
                Some(leader) if to.map_or(Some(leader) != before, |to| to == leader) => {
                    return anyhow::Ok(leader);
                }
                _ => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let passed = tokio::time::timeout(HAND_OVER_PATIENCE, passed).await;
    let who = to.map_or("no other copy has".into(), |to| format!("copy {to} has not"));
    let to = passed.ok().with_context(|| format!("{who} taken the lead; see `vatkeep copies status`"))??;
    operator.output.either(&json!({ "leader": to }), format_args!("Copy {to} leads."))
}
