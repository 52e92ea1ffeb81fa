//! Connecting: showing a ledger its mandate, and waiting until both directories know of that.
//!
//! A ledger goes by the last mandate that it was shown under a name, whatever became of that `connect`. So only the latest may
//! succeed, and if it fails, the name's tellers must not lead to its mandate.
//!
//! A silent ledger may only have a long queue. So a repeat waits for what was asked before, which keeps its place there.

use vatkeep_sdk::{granted, prelude::*};

use super::{Asked, Asker, MOST_AT_ONCE, Unconnected, fingerprint};
use crate::{
    Mandate, check_name,
    escrow::{
        Act, Escrow, Teller,
        courier::{Courier, Task},
        links::{Flow, Link},
    },
    ledger::{Door, DoorCalls, Welcome},
    party::{Party, Role, check_address, recorded},
    wire,
};

const NO_ROOM: &str = "the way to the ledger has no room; repeat it later";
/// With their pauses, these take about half a minute.
const MOST_RETRIES: u32 = 14;
/// With their pauses, these take about 13 s.
const BOOK_LOOKS: u32 = 9;
const DISCONNECTED: &str = "it has been disconnected";
const RESTORED: &str = "the escrow was restored; `connect` again once it has heard from its directory";

/// A ledger's address, and the `join` that is on its way there, with its mark.
type Joining = Result<(String, (u64, Promise<Welcome>)), String>;
/// A ledger's address, and its answer there.
type Met = Result<(String, Welcome), String>;

async fn wait<T: vatkeep_sdk::Data>(answers: &[Promise<T>], patience: Option<Duration>) {
    match patience {
        Some(patience) => _ = timeout(patience, join_all(answers)).await,
        None => _ = join_all(answers).await,
    }
}

fn heard<T: vatkeep_sdk::Data>(answer: Promise<T>) -> Result<T, String> {
    answer.settled().ok_or("the ledger has not answered")?.map_err(|error| match error.code() {
        Some(Code::NoSuchMethod | Code::BadArguments) => {
            format!("that is no mandate, or its ledger is older than 0.6 and must be upgraded first: {error}")
        }
        _ if error.is_backpressure() => NO_ROOM.to_owned(),
        _ => format!("the ledger did not accept this escrow: {error}"),
    })
}

/// Asks each mandate for its ledger's address, and shows it there. With `patience`, a silent one does not hold up the rest.
async fn join_ledgers(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
    asker: Asker,
) -> Vec<Met> {
    let asked: Vec<Asked> = this.update(|escrow| {
        ledgers.iter().map(|(name, mandate)| escrow.connections.ask(name, *mandate)).collect()
    });
    wait(&Vec::from_iter(asked.iter().map(|it| it.address)), patience).await;
    let joins: Vec<Joining> = this.update(|escrow| {
        let identity = escrow.party().read(Party::identity);
        let join = |((name, mandate), asked): (&(String, _), &Asked)| {
            if asked.address.settled().is_none() {
                escrow.connections.note_unanswered(name, *mandate, asked);
            }
            let address = heard(asked.address)?;
            check_address(&address).map_err(|_| "that is no mandate")?;
            let has_met = escrow.links.check_address(name, &address)?;
            if !has_met {
                escrow.check_former_name(name, fingerprint(*mandate))?;
            }
            let earlier =
                asked.join.filter(|(mark, _)| escrow.connections.is_latest_join(name, *mandate, *mark));
            escrow.note_shown(name, *mandate, asker)?;
            let join = || {
                granted::<Door>(&address, wire::GRANT).join(mandate, name, &escrow.name, identity, has_met)
            };
            let welcome = earlier.map_or_else(join, |(_, welcome)| welcome);
            Ok((address, (escrow.connections.mark(name), welcome)))
        };
        ledgers.iter().zip(&asked).map(join).collect()
    });
    wait(&Vec::from_iter(joins.iter().flatten().map(|(_, (_, welcome))| *welcome)), patience).await;
    let met: Vec<Met> = this.update(|escrow| {
        let meet = |(((name, mandate), asked), joining): ((&(String, _), &Asked), &Joining)| -> Met {
            let (address, join @ (_, welcome)) = joining.clone()?;
            if welcome.settled().is_none() {
                escrow.connections.note_unanswered(name, *mandate, &Asked { join: Some(join), ..*asked });
            }
            Ok((address, heard(welcome)?.checked()?))
        };
        ledgers.iter().zip(&asked).zip(&joins).map(meet).collect()
    });
    wait(
        &Vec::from_iter(met.iter().flatten().filter_map(|(_, welcome)| welcome.receipt)),
        patience.map(|it| it + crate::PATIENCE),
    )
    .await;
    let check = |met: Met| match met.as_ref().ok().and_then(|(_, welcome)| welcome.receipt?.settled()?.err())
    {
        Some(error) => Err(format!("the ledger's directory has not recorded this escrow: {error}")),
        None => met,
    };
    this.read(|_| met.iter().cloned().map(check).collect())
}

/// Keeps those that accept, and returns the rest. Each takes tries once the directories of both sides know of it.
pub(in crate::escrow) async fn connect(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
    asker: Asker,
) -> Result<Vec<Unconnected>> {
    ensure!(ledgers.len() <= MOST_AT_ONCE, "connect at most {MOST_AT_ONCE} ledgers in one call");
    this.read(|escrow| -> Result<()> {
        ensure!(escrow.party().read(Party::has_log), "{RESTORED}");
        ledgers.iter().try_for_each(|(name, mandate)| {
            ensure!(!mandate.cast::<Teller>().is_own(), "that is a teller; give the mandate of `{name}`");
            check_name(name, "a ledger's")
        })
    })?;
    let history = incarnation();
    let mut met = join_ledgers(this, ledgers, patience, asker).await;
    // Many escrows that connect at once fill their kernel's outbox.
    for failures in 0..patience.map_or(0, |_| MOST_RETRIES) {
        let refused =
            Vec::from_iter((0..met.len()).filter(|&it| met[it].as_ref().is_err_and(|it| it == NO_ROOM)));
        if refused.is_empty() {
            break;
        }
        crate::party::pause(failures).await;
        let again = join_ledgers(
            this,
            &Vec::from_iter(refused.iter().map(|&it| ledgers[it].clone())),
            patience,
            asker,
        )
        .await;
        refused.into_iter().zip(again).for_each(|(place, again)| met[place] = again);
    }
    ensure!(incarnation() == history, "{RESTORED}");
    let (added, failures, words) = this.update(|escrow| {
        let (mut added, mut acts, mut failures, mut words) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for ((name, mandate), met) in ledgers.iter().zip(&met) {
            let is_latest = escrow.connections.end_showing(name, *mandate);
            match met.clone().and_then(|met| escrow.links.check_address(name, &met.0).map(|_| met)) {
                Ok((address, welcome)) if is_latest => {
                    let tie = (address, name.clone());
                    escrow.add_ledger(&tie, *mandate, &welcome);
                    added.push(name.clone());
if welcome.has_late_currency { words.push(escrow.links.get(name).door().knows_currency(name, escrow.counts.admitted)); }
                    acts.push((tie, welcome.currency, welcome.predates_keys));
                }
                met => {
let mut error = met.err().unwrap_or("it has been disconnected, or connected anew, meanwhile".into());
if is_latest && escrow.connections.find(name).is_some_and(|it| fingerprint(it.mandate) != fingerprint(*mandate)) && asker == Asker::Operator {
escrow.end_connection(name);
error += "; the ledger may have the new mandate, so it is disconnected until this is repeated";
}
failures.push(Unconnected { ledger: name.clone(), error });
}
            }
        }
        if !acts.is_empty() {
            escrow.log(&Act::Connect(escrow.name.clone(), acts));
        }
        (added, failures, words)
    });
    if !added.is_empty() {
        open_links(this, &added).await?;
    }
    if !words.is_empty() {
        wait(&words, patience).await;
        words.into_iter().try_for_each(heard)?;
    }
    let is_awaited = |met: &Met| asker == Asker::Operator && met.as_ref().is_ok_and(|it| it.1.awaits_book);
    let awaited = ledgers.iter().zip(&met).filter(|((name, _), met)| is_awaited(met) && added.contains(name));
    await_books(this, awaited.map(|((name, _), _)| name.clone()).collect()).await;
    Ok(failures)
}

/// Waits until these ledgers have their books, and take tries. A book may need an absent ledger or an operator, so it does not wait long.
async fn await_books(this: Ref<Escrow>, mut names: Vec<String>) {
    for failures in 0..BOOK_LOOKS {
        if names.is_empty() {
            break;
        }
        crate::party::pause(failures).await;
        let probe = |name: &String| this.read(|escrow| Escrow::probe(&escrow.links.get(name), name, None));
        let probes = Vec::from_iter(names.iter().map(probe));
        wait(&probes, Some(crate::PATIENCE)).await;
        names = this.read(|escrow| {
            let waits = |(name, probe): &(&String, &Promise<_>)| {
                probe
                    .settled()
                    .is_some_and(|answer| answer.is_err() || !escrow.is_ready(&escrow.links.get(name)))
            };
            names.iter().zip(&probes).filter(waits).map(|(name, _)| name.clone()).collect()
        });
    }
}

pub(in crate::escrow) async fn open_links(this: Ref<Escrow>, names: &[String]) -> Result<()> {
    let history = incarnation();
    recorded(this)
        .await
        .map_err(|_| "the escrow's directory has not recorded this, so it takes no settlement; repeat it")?;
    ensure!(incarnation() == history, "{RESTORED}");
    this.update(|escrow| names.iter().for_each(|name| escrow.open_link(this, name)));
    Ok(())
}

/// Joins a ledger that a version before 0.6 connected, for the settlements that wait for that.
pub(in crate::escrow) async fn meet(this: Ref<Escrow>, ledger: &str) {
    let error = match this.read(|escrow| escrow.connections.find(ledger).map(|it| it.mandate)) {
        Some(mandate) => match connect(this, &[(ledger.to_owned(), mandate)], None, Asker::Upgrade).await {
            Ok(mut failures) => failures.pop().map(|failure| failure.error),
            Err(error) => Some(error.to_string()),
        },
        None => Some(DISCONNECTED.to_owned()),
    };
    this.update(|escrow| {
        if let (link @ Link { flow: Flow::Meeting, .. }, Some(error)) = (escrow.links.get(ledger), &error) {
            warn!("the ledger `{ledger}` takes no settlement: {error}");
            escrow.links.keep(ledger, &Link { flow: Flow::Unmet, ..link });
            Courier::spawn(this, Task::Drain(ledger.to_owned()));
        }
    });
}
