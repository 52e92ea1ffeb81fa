//! What the page shows, for the whole network or one kernel. Lists are sorted worst first and truncated here, so the
//! page's size grows with the number of kernels and not with the number of links.

use std::cmp::Reverse;

use serde::Serialize;
use vatkeep_client::node::{CopiesInfo, CopyInfo};
use vatkeep_kernel::admin::{Mode, PeerInfo};

use crate::sample::{Kernel, Network, OLDEST_PROMISES, Sample, is_cut};

const NETWORK_ROWS: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Down,
    Fenced,
    Unconfirmed,
    Critical,
    Attention,
    Running,
}

#[derive(Serialize)]
struct KernelRow<'a> {
    name: &'a str,
    state: State,
    /// The worst first.
    notes: Vec<String>,
    /// How many are sound, of how many.
    copies: Option<(usize, usize)>,
    outbox: Option<u64>,
    open_promises: Option<u64>,
    oldest_s: Option<u64>,
}

/// The worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum CopyState {
    Away,
    Sick,
    Rejoining,
    Leader,
    Follower,
}

#[derive(Serialize)]
struct CopyRow<'a> {
    kernel: usize,
    number: u64,
    state: CopyState,
    behind: Option<u64>,
    trouble: Option<&'a str>,
}

#[derive(Serialize)]
struct LinkRow<'a> {
    kernel: usize,
    peer: String,
    state: &'static str,
    outbox: u64,
    outbox_bytes: u64,
    awaited: u64,
    references: u64,
    error: Option<&'a str>,
}

#[derive(Serialize)]
struct PromiseRow<'a> {
    kernel: usize,
    id: String,
    age_s: u64,
    vat: Option<&'a str>,
    peer: Option<String>,
    waits_for: &'a str,
}

#[derive(Serialize)]
struct View<'a> {
    selected: Option<usize>,
    kernels: Vec<KernelRow<'a>>,
    /// Times, and the entries in the outboxes of the kernels that answered.
    history: Vec<(u64, Option<u64>)>,
    /// Times, and the p99 wait in milliseconds.
    p99_history: Vec<(u64, Option<f64>)>,
    /// Each link counts once for each of its ends that is watched.
    link_count: usize,
    cut_link_count: usize,
    links: Vec<LinkRow<'a>>,
    copy_count: usize,
    copies: Vec<CopyRow<'a>>,
    promises: Vec<PromiseRow<'a>>,
}

pub(crate) fn render(network: &Network, selected: Option<usize>) -> Vec<u8> {
    let selected = selected.filter(|&index| index < network.kernels.len());
    let shown =
        || network.kernels.iter().enumerate().filter(|(index, _)| selected.is_none_or(|one| one == *index));
    let samples = || shown().filter_map(|(index, kernel)| Some((index, kernel.sample.as_ref().ok()?)));
    let name = |id| network.names.get(&id).cloned().unwrap_or_else(|| id.to_string());

    let history = network.times.iter().enumerate().map(|(point, &time)| {
        (time, shown().filter_map(|(_, kernel)| kernel.outbox_history[point]).reduce(u64::saturating_add))
    });

    let p99s_us = selected.map_or(&network.p99_history, |index| &network.kernels[index].p99_history);
    let p99_history =
        network.times.iter().zip(p99s_us).map(|(&time, us)| (time, us.map(|us| us as f64 / 1e3)));

    let mut links: Vec<_> = samples()
        .flat_map(|(index, sample)| sample.peers.iter().map(move |peer| (index, sample, peer)))
        .collect();
    links.sort_by_key(|(_, _, peer)| Reverse((is_cut(peer), peer.outbox_entries, peer.awaited)));
    let most_rows = if shown().count() == 1 { usize::MAX } else { NETWORK_ROWS };

    let mut copies: Vec<_> = shown()
        .filter_map(|(index, kernel)| Some((index, kernel.copies.as_ref()?)))
        .flat_map(|(index, all)| all.copies.iter().map(move |copy| copy_row(index, all, copy)))
        .collect();
    copies.sort_by_key(|copy| copy.state.min(CopyState::Leader));

    let mut promises: Vec<_> = samples()
        .flat_map(|(index, sample)| sample.promises.iter().map(move |promise| (index, promise)))
        .collect();
    promises.sort_by_key(|(_, promise)| Reverse(promise.age_s));

    let view = View {
        selected,
        kernels: network.kernels.iter().map(kernel_row).collect(),
        history: history.collect(),
        p99_history: p99_history.collect(),
        link_count: links.len(),
        cut_link_count: links.iter().filter(|(_, _, peer)| is_cut(peer)).count(),
        links: (links.iter().take(most_rows))
            .map(|&(kernel, sample, peer)| link_row(kernel, sample, peer, name(peer.id)))
            .collect(),
        copy_count: copies.len(),
        copies: copies.into_iter().take(most_rows).collect(),
        promises: (promises.iter().take(OLDEST_PROMISES))
            .map(|&(kernel, promise)| PromiseRow {
                kernel,
                id: promise.id.to_string(),
                age_s: promise.age_s,
                vat: promise.vat.as_deref(),
                peer: promise.peer.map(name),
                waits_for: &promise.waits_for,
            })
            .collect(),
    };
    serde_json::to_vec(&view).expect("the view serialises")
}

fn copy_row<'a>(kernel: usize, all: &CopiesInfo, copy: &'a CopyInfo) -> CopyRow<'a> {
    let state = match copy {
        CopyInfo { reachable: false, .. } => CopyState::Away,
        CopyInfo { trouble: Some(_), .. } => CopyState::Sick,
        CopyInfo { sound: false, .. } | CopyInfo { voter: false, .. } => CopyState::Rejoining,
        _ if all.leader == Some(copy.number) => CopyState::Leader,
        _ => CopyState::Follower,
    };
    CopyRow { kernel, number: copy.number, state, behind: copy.behind, trouble: copy.trouble.as_deref() }
}

fn counted<const N: usize>(counts: [(u64, &str); N]) -> impl Iterator<Item = String> {
    let some = counts.into_iter().filter(|(count, _)| *count > 0);
    some.map(|(count, what)| format!("{count} {what}{}", if count == 1 { "" } else { "s" }))
}

fn kernel_row(kernel: &Kernel) -> KernelRow<'_> {
    let name = &kernel.source.name;
    let sound = |all: &CopiesInfo| all.copies.iter().filter(|copy| copy.sound && copy.voter).count();
    let copies = kernel.copies.as_ref().map(|all| (sound(all), all.copies.len()));
    let sample = match &kernel.sample {
        Ok(sample) => sample,
        Err(why) => {
            let notes = vec![why.clone()];
            return KernelRow {
                name,
                state: State::Down,
                notes,
                copies,
                outbox: None,
                open_promises: None,
                oldest_s: None,
            };
        }
    };
    let status = &sample.status;
    let counts = [
        (sample.peers.iter().filter(|peer| is_cut(peer)).count() as u64, "cut link"),
        (status.rows.trapped_calls, "trapped call"),
        (status.rows.dead_letters, "dead letter"),
    ];
    let full = sample.peers.iter().filter(|peer| peer.outbox_percent >= 100).count();
    let given_up = sample.links.iter().filter(|link| link.given_up).count();
    let mut notes = Vec::from_iter(status.alarms.iter().map(ToString::to_string));
    notes.extend((status.outbox_percent >= Some(100)).then(|| "its outboxes are full".into()));
    notes.extend(counted([(full as u64, "full link"), (given_up as u64, "long-unreachable peer")]));
    notes.extend(sample.hindrance.iter().map(|why| format!("new calls are not run: {why}")));
    let is_critical = !notes.is_empty() || copies.is_some_and(|(sound, _)| sound < 2);
    notes.extend(
        copies
            .filter(|(sound, all)| sound < all)
            .map(|(sound, all)| format!("{sound} of {all} copies are sound")),
    );
    notes.extend(counted(counts).chain(sample.alarms.iter().cloned()));
    let state = match status.mode {
        Mode::Fenced { .. } => State::Fenced,
        Mode::Unconfirmed { .. } => State::Unconfirmed,
        Mode::Running if is_critical => State::Critical,
        Mode::Running if notes.is_empty() => State::Running,
        Mode::Running => State::Attention,
    };
    KernelRow {
        name,
        state,
        notes,
        copies,
        outbox: Some(status.outbox_entries),
        open_promises: Some(status.rows.open_promises),
        oldest_s: sample.promises.first().map(|promise| promise.age_s),
    }
}

fn link_row<'a>(kernel: usize, sample: &'a Sample, peer: &PeerInfo, name: String) -> LinkRow<'a> {
    let link = sample.links.iter().find(|link| link.id == peer.id).filter(|_| is_cut(peer));
    let state = match peer {
        _ if link.is_some_and(|link| link.given_up) => "given up",
        peer if is_cut(peer) => "cut",
        PeerInfo { retired: true, .. } => "retired",
        PeerInfo { connected: true, .. } => "up",
        _ => "idle",
    };
    LinkRow {
        kernel,
        peer: name,
        state,
        outbox: peer.outbox_entries,
        outbox_bytes: peer.outbox_bytes,
        awaited: peer.awaited,
        references: peer.imports + peer.exports,
        error: link.and_then(|link| link.last_error.as_deref()),
    }
}
