//! Readiness and metrics. The kernel's figures come through its output gate like any reply, so a kernel that cannot
//! sync shows as not ready. No token, tag or argument appears here.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use serde::Serialize;
use tokio::{sync::Mutex, time::timeout};
use vatkeep_api::node::{CopyInfo, LinkInfo, NodeAnswer, NodeCommand};
use vatkeep_kernel::{
    Want,
    admin::{Answer, Command, Mode, Paging, PeerInfo, Status, WAIT_BOUNDS_US, WaitHistogram},
};

use crate::{Metrics, session::Context};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

async fn ask(context: &Context, command: Command) -> Result<Answer, String> {
    match timeout(ANSWER_WITHIN, context.command(command)).await {
        Ok(answer) => answer.map_err(|error| error.message),
        Err(_) => Err(format!("the kernel did not answer within {} s", ANSWER_WITHIN.as_secs())),
    }
}

async fn ask_node(context: &Context, command: NodeCommand) -> Option<NodeAnswer> {
    timeout(ANSWER_WITHIN, context.backend.admin(command)).await.ok()?.ok()
}

/// Whether a call sent here now would be run, or why not.
pub(crate) async fn ready(context: &Context) -> Result<(), String> {
    let hindrance = context.backend.hindrance(true).await;
    let Answer::Status(status) = ask(context, Command::Status).await? else {
        unreachable!("asked for the status")
    };
    match status.mode {
        Mode::Running => hindrance.map_or(Ok(()), Err),
        Mode::Unconfirmed { .. } => Err("its store is a copy that its peers have not all confirmed".into()),
        Mode::Fenced { .. } => Err("it is fenced, because its store has gone back in time".into()),
    }
}

/// Whether this copy does its part, so that another may be restarted.
pub(crate) async fn sound(context: &Context) -> Result<(), String> {
    let Some(NodeAnswer::Info(info)) = ask_node(context, NodeCommand::Info).await else {
        return Err(format!("it did not answer within {} s", ANSWER_WITHIN.as_secs()));
    };
    let Some(copies) = info.copies else { return ready(context).await };
    match copies.copies.into_iter().find(|copy| copy.number == copies.this) {
        Some(CopyInfo { trouble: Some(trouble), .. }) => Err(trouble),
        Some(CopyInfo { sound: true, .. }) => copies.leader.map(drop).ok_or("it knows of no leader".into()),
        _ => Err("it has yet to rejoin the other copies".into()),
    }
}

/// The last scrape, and when it began. Scrapes need no authority, so those that wait together share one.
#[derive(Default)]
pub(crate) struct Scrapes(Mutex<Option<(Instant, Bytes)>>);

pub(crate) async fn scrape(context: &Context) -> Bytes {
    let asked = Instant::now();
    let mut last = context.shared.scrapes.0.lock().await;
    match &*last {
        Some((began, text)) if *began > asked => text.clone(),
        _ => last.insert((Instant::now(), gather(context).await.into())).1.clone(),
    }
}

/// The kernel remembers the settled promises that it has passed, so a search that is cut short is not wasted.
async fn oldest_promise_age_s(context: &Context) -> Option<u64> {
    let mut from = 0;
    loop {
        let command = Command::Promises { paging: Paging { from, limit: 1 } };
        let Ok(Answer::Promises(page)) = context.command(command).await else { return None };
        match (page.rows.first(), page.next) {
            (None, Some(next)) => from = next,
            (oldest, _) => return Some(oldest.map_or(0, |promise| promise.age_s)),
        }
    }
}

async fn gather(context: &Context) -> String {
    let (hindrance, status, peers, promises, waits, info, links) = tokio::join!(
        context.backend.hindrance(false),
        ask(context, Command::Status),
        ask(context, Command::Peers),
        timeout(ANSWER_WITHIN, oldest_promise_age_s(context)),
        ask(context, Command::Waits),
        ask_node(context, NodeCommand::Info),
        ask_node(context, NodeCommand::Links),
    );
    let mut metrics = Metrics::default();
    let shared = &context.shared;
    if let Some(NodeAnswer::Info(info)) = info {
        let labels =
            [("kernel", &*info.name), ("id", &info.id.to_string()), ("version", env!("CARGO_PKG_VERSION"))];
        metrics.gauges("info", "Names this process's kernel.").sample(&labels, 1);
        metrics.gauge(
            "alarms",
            "Conditions that need an operator; `vatkeep check` lists them.",
            info.alarms.len(),
        );
    }
    metrics.gauge("serving", "1 if this copy runs the kernel.", u8::from(shared.check_serving().is_ok()));
    let ready =
        matches!(&status, Ok(Answer::Status(status)) if status.mode == Mode::Running) && hindrance.is_none();
    metrics.gauge("ready", "1 if a call sent to this copy would be run.", u8::from(ready));
    metrics.gauge("client_connections", "Open connections to the client port.", shared.places.taken());
    let evictions = shared.places.evictions.load(Relaxed);
    metrics.counter("client_connections_evicted", "Connections closed to make room for new ones.", evictions);
    metrics.gauge("client_open_requests", "Requests that have no answer yet.", shared.open_requests.used());
    metrics.counter("client_answers", "Answers sent to clients.", shared.answered.load(Relaxed));
    metrics.counter(
        "client_busy_answers",
        "Answers that were backpressure.",
        shared.refused_busy.load(Relaxed),
    );
    let mut refusals = metrics.counters("client_refusals", "Requests that got no outcome, by cause.");
    for (cause, count) in shared.refusals.lock().iter() {
        refusals.sample(&[("cause", cause)], count);
    }
    if let Ok(Answer::Waits(histograms)) = waits {
        wait_metrics(&mut metrics, &histograms);
    }
    if let Ok(Answer::Status(status)) = status {
        kernel_metrics(&mut metrics, &status);
    }
    if let Ok(Some(age)) = promises {
        metrics.gauge("oldest_promise_age_seconds", "The age of the oldest unsettled promise.", age);
    }
    if let (Ok(Answer::Peers(peers)), Some(NodeAnswer::Links(links))) = (peers, links) {
        peer_metrics(&mut metrics, &peers, &links);
    }
    context.backend.metrics(&mut metrics);
    metrics.into_text()
}

/// A struct of numbers, by field name, so that the kernel's new figures appear with no change here.
fn fields(numbers: &impl Serialize) -> serde_json::Map<String, serde_json::Value> {
    serde_json::to_value(numbers).and_then(serde_json::from_value).expect("a struct is a JSON object")
}

fn kernel_metrics(metrics: &mut Metrics, status: &Status) {
    let fenced = u8::from(matches!(status.mode, Mode::Fenced { .. }));
    metrics.gauge("fenced", "1 if a peer has seen history that this store lacks.", fenced);
    let disputed = u8::from(status.disputed_by.is_some());
    metrics.gauge("disputed", "1 if a member says that this kernel has been replaced.", disputed);
    let suspended = u8::from(status.are_urls_suspended);
    metrics.gauge("urls_suspended", "1 while clients are refused until `vatkeep url keep`.", suspended);
    metrics.gauge("vats", "Running vats.", status.vats);
    metrics.gauge("queued_deliveries", "Deliveries waiting for a vat.", status.queued);
    metrics.gauge("outbox_entries", "Entries in all outboxes.", status.outbox_entries);
    metrics.gauge("outbox_bytes", "Bytes in all outboxes.", status.outbox_bytes);
    metrics.gauge(
        "outbox_percent",
        "How full all outboxes are together, with waiting calls counted at what they will cost.",
        status.outbox_percent.unwrap_or(0),
    );
    metrics.gauge(
        "inbound_entries",
        "Entries that connected peers still have for this kernel.",
        status.inbound_entries,
    );
    metrics.gauge(
        "drain_seconds",
        "How long the backlog will take at the present rate.",
        status.drain_s.unwrap_or(0.0),
    );
    metrics.gauge("jobs", "Background jobs in progress.", status.jobs.len());
    let mut alarms = metrics.gauges("vat_alarms", "Alarms that a vat has raised and not cleared.");
    if status.alarms.is_empty() {
        alarms.sample(&[], 0);
    }
    for of_vat in status.alarms.chunk_by(|one, next| one.vat == next.vat) {
        alarms.sample(&[("vat", &of_vat[0].vat)], of_vat.iter().map(|alarm| alarm.count).sum::<u64>());
    }
    let mut rows = metrics.gauges("rows", "What the kernel stores, by kind.");
    for (kind, count) in fields(&status.rows) {
        rows.sample(&[("kind", &kind)], count);
    }
    let help = "The kernel thread's time in each kind of turn. The rest goes on sockets, sealing and sleep.";
    let mut turns = metrics.counters("turn_seconds", help);
    for (kind, ns) in fields(&status.time) {
        turns.sample(&[("kind", kind.trim_end_matches("_ns"))], ns.as_f64().unwrap_or(0.0) / 1e9);
    }
    let thread = status.thread.clone().unwrap_or_default();
    let help = "The share of its time for which the kernel's thread has lately had work.";
    metrics.gauge("thread_full_percent", help, thread.full_percent());
    let help = "The share of its time for which the kernel's thread has lately waited for a core.";
    metrics.gauge("thread_starved_percent", help, thread.starved_percent);
    let mut busiest =
        metrics.gauges("busiest_vat_percent", "The share of a core that the busiest vat has lately used.");
    match &thread.busiest_vat {
        Some(vat) => busiest.sample(&[("vat", &vat.name)], vat.percent),
        None => busiest.sample(&[], 0),
    };
    let help = "1 while clients' requests are refused, because more come than the kernel can run.";
    metrics.gauge("overloaded", help, u8::from(status.is_overloaded));
    metrics.gauge(
        "backlog_late",
        "1 while a backlog has most of the thread, to settle in time.",
        u8::from(status.late),
    );
    for (name, count) in fields(&status.counters) {
        metrics.counter(
            &name,
            &format!("The kernel's count of {} since it booted.", name.replace('_', " ")),
            count,
        );
    }
}

fn wait_metrics(metrics: &mut Metrics, histograms: &[WaitHistogram]) {
    let help = "How long a client's call took, from its arrival until its outcome was durable.";
    let mut family = metrics.histograms("call_wait_seconds", help);
    for WaitHistogram { vat, method, waits } in histograms {
        let bounds = WAIT_BOUNDS_US.iter().map(|&us| us as f64 / 1e6).chain([f64::INFINITY]);
        family.buckets(
            &[("vat", vat), ("method", method)],
            bounds.zip(waits.counts),
            waits.sum_us as f64 / 1e6,
        );
    }
}

fn peer_metrics(metrics: &mut Metrics, peers: &[PeerInfo], links: &[LinkInfo]) {
    type Figure = fn(&PeerInfo, Option<&LinkInfo>) -> u64;
    let figures: [(&str, &str, Figure); 9] = [
        ("peer_connected", "1 if the link is up. An idle link is closed.", |peer, _| peer.connected.into()),
        ("peer_owed", "1 if anything is owed to or by the peer.", |peer, _| (peer.want == Want::Owed).into()),
        ("peer_given_up", "1 if redialling has slowed.", |_, link| {
            link.is_some_and(|link| link.given_up).into()
        }),
        ("peer_outbox_entries", "Entries that the peer has not acknowledged.", |peer, _| peer.outbox_entries),
        ("peer_outbox_bytes", "Bytes that the peer has not acknowledged.", |peer, _| peer.outbox_bytes),
        ("peer_outbox_percent", "How full the outbox to the peer is.", |peer, _| peer.outbox_percent),
        ("peer_awaited_promises", "Promises that wait for the peer's decision.", |peer, _| peer.awaited),
        ("peer_imports", "References held to the peer's objects.", |peer, _| peer.imports),
        ("peer_exports", "References that the peer holds to this kernel's objects.", |peer, _| peer.exports),
    ];
    type Seconds = fn(&PeerInfo, Option<&LinkInfo>) -> Option<f64>;
    let spans: [(&str, &str, Seconds); 2] = [
        ("peer_oldest_entry_seconds", "How long the oldest unacknowledged entry has waited.", |peer, _| {
            Some(peer.oldest_entry_ms.unwrap_or(0) as f64 / 1e3)
        }),
        ("peer_round_trip_seconds", "The link's round trip, as last timed.", |_, link| {
            Some(link?.round_trip_us? as f64 / 1e6)
        }),
    ];
    let links: HashMap<_, _> = links.iter().map(|link| (link.id, link)).collect();
    let mut write = |name, help, figure: &dyn Fn(&PeerInfo, Option<&LinkInfo>) -> Option<f64>| {
        let mut family = metrics.gauges(name, help);
        for peer in peers.iter().filter(|peer| !peer.retired) {
            let link = links.get(&peer.id).copied();
            let name = link.map_or_else(|| peer.id.to_string(), |link| link.name.clone());
            if let Some(value) = figure(peer, link) {
                family.sample(&[("peer", &name)], value);
            }
        }
    };
    for (name, help, figure) in figures {
        write(name, help, &|peer, link| Some(figure(peer, link) as f64));
    }
    for (name, help, seconds) in spans {
        write(name, help, &seconds);
    }
}
