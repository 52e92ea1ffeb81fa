//! Everything about a workload that its types do not say. Each error names its line and key.

use anyhow::{Result, bail};
use toml::{Spanned, de::DeTable};

use super::{Fault, FaultKind, Kernels, Kind, Stream, Which, Workload};

const MAX_KERNELS: usize = 4000;
const MAX_REFERENCE_BYTES: u32 = 140;
const MAX_PAYLOAD_BYTES: u32 = 1 << 20;
/// A year, which keeps every time within what a `Duration` and a vat's clock can hold.
const MAX_TIME_S: f64 = 31_536_000.0;

/// A table of the file, by the offset of its header.
#[derive(Clone, Copy)]
struct Table<'a> {
    workload: &'a Workload,
    offset: usize,
}

impl<'a> Table<'a> {
    fn of<T>(workload: &'a Workload, table: &Spanned<T>) -> Self {
        Self { workload, offset: table.span().start }
    }

    fn named(workload: &'a Workload, name: &str) -> Self {
        let document = DeTable::parse(&workload.text).expect("the file has been parsed once");
        Self { workload, offset: document.get_ref().get(name).map_or(0, |table| table.span().start) }
    }

    fn require(self, holds: bool, key: &str, need: &str) -> Result<()> {
        if holds {
            return Ok(());
        }
        let text = &self.workload.text;
        let header = text[..self.offset].matches('\n').count();
        let is_header =
            |line: &str| line.trim_start().trim_start_matches('[').starts_with(char::is_alphabetic);
        let mut body = text.lines().enumerate().skip(header).take_while(|(number, line)| {
            *number == header || !(line.trim_start().starts_with('[') && is_header(line))
        });
        let found = body.find(|(_, line)| line.split('=').next().is_some_and(|name| name.trim() == key));
        bail!("line {}: `{key}` {need}", found.map_or(header, |(number, _)| number) + 1)
    }

    fn time(self, key: &str, value: f64) -> Result<()> {
        self.require((0.0..=MAX_TIME_S).contains(&value), key, "must be zero or more, and at most 31,536,000")
    }

    fn percent(self, key: &str, value: f64) -> Result<()> {
        self.require((0.0..=100.0).contains(&value), key, "must be from 0 to 100")
    }

    fn site(self, key: &str, site: Option<usize>) -> Result<()> {
        self.require(site.is_none() || self.workload.copies >= 3, key, "needs three copies")?;
        self.require(site < Some(self.workload.copies), key, "must be 0, 1 or 2, or 3 with four copies")
    }

    fn shares(self, key: &str, mut shares: impl Iterator<Item = f64> + Clone) -> Result<()> {
        let adds_up = (shares.clone().sum::<f64>() - 100.0).abs() < 0.5;
        self.require(
            adds_up && shares.all(|share| share >= 0.0),
            key,
            "must have percentages that add up to 100",
        )
    }

    fn kernels(self, key: &str, kernels: &Kernels) -> Result<()> {
        match kernels {
            Kernels::Group(name) => {
                self.require(self.workload.groups.contains_key(name), key, "names no group under [groups]")
            }
            Kernels::List(list) => {
                let count = self.workload.kernels;
                let fine =
                    |(place, kernel): (usize, &usize)| *kernel < count && !list[..place].contains(kernel);
                let need = format!("must list different kernels from 0 to {}", count - 1);
                self.require(!list.is_empty() && list.iter().enumerate().all(fine), key, &need)
            }
        }
    }

    fn range(self, key: &str, range: Option<[u32; 2]>, needed: bool, [least, most]: [u32; 2]) -> Result<()> {
        let fine = range.map_or(!needed, |[min, max]| least <= min && min <= max && max <= most);
        self.require(fine, key, &format!("must be given as [min, max], from {least} to {most}"))
    }
}

/// The kernels, groups and links.
pub fn network(workload: &Workload) -> Result<()> {
    let top = Table { workload, offset: 0 };
    top.require((2..=MAX_KERNELS).contains(&workload.kernels), "kernels", "must be from 2 to 4,000")?;
    let programs = workload.programs_per_kernel;
    top.require((2..=2000).contains(&programs), "programs_per_kernel", "must be from 2 to 2,000")?;
    let accounts = workload.accounts_per_ledger;
    top.require((1..=10_000_000).contains(&accounts), "accounts_per_ledger", "must be from 1 to 10 million")?;
    top.require(workload.opening_balance >= 0, "opening_balance", "must be zero or more")?;
    top.require(workload.outbox_limit != Some(0), "outbox_limit", "must be 1 or more")?;
    top.require(matches!(workload.copies, 1..=4), "copies", "must be from 1 to 4")?;

    if let Some(sites) = workload.sites {
        let table = Table::named(workload, "sites");
        table.require(workload.copies >= 3, "sites", "needs three copies")?;
        sites.rtt_ms.iter().try_for_each(|&ms| table.time("rtt_ms", ms))?;
        table.site("clients", Some(sites.clients))?;
        table.site("prefer", sites.prefer)?;
    }

    let (table, time) = (Table::named(workload, "time"), workload.time);
    table.time("setup_s", time.setup_s)?;
    table.time("load_s", time.load_s)?;
    table.require(time.load_s > 0.0, "load_s", "must be more than zero")?;
    table.time("drain_s", time.drain_s)?;
    table.time("audit_s", time.audit_s)?;

    for (name, [first, last]) in &workload.groups {
        let need = format!("must be [first, last], from 0 to {}", workload.kernels - 1);
        Table::named(workload, "groups").require(first <= last && *last < workload.kernels, name, &need)?;
    }
    for link in &workload.links {
        let (table, link) = (Table::of(workload, link), link.get_ref());
        table.kernels("a", &link.a)?;
        table.kernels("b", &link.b)?;
        table.require(link.degree != Some(0), "degree", "must be 1 or more")?;
        table.require(link.standing_refs <= 100_000_000, "standing_refs", "must be at most 100 million")?;
        table.time("rtt_ms", link.rtt_ms)?;
        table.time("jitter_ms", link.jitter_ms)?;
    }
    Ok(())
}

/// The rest, once the pairs are known.
pub fn load(workload: &Workload) -> Result<()> {
    for spanned in &workload.streams {
        stream(Table::of(workload, spanned), spanned.get_ref())?;
    }
    scheme(workload)?;
    let (table, client) = (Table::named(workload, "client"), workload.client);
    table.time("retry_after_ms", client.retry_after_ms)?;
    table.require(client.retry_after_ms >= 1.0, "retry_after_ms", "must be 1 or more")?;
    table.percent("duplicate_pct", client.duplicate_pct)?;
    table.require(
        (0.0..=1e6).contains(&client.old_status_per_s),
        "old_status_per_s",
        "must be from 0 to 1e6",
    )?;
    for event in &workload.events {
        let (table, event) = (Table::of(workload, event), event.get_ref());
        table.time("at_s", event.at_s)?;
        table.require(event.at_s <= workload.time.load_s, "at_s", "must be within `load_s`")?;
        table.kernels("target", &event.target)?;
        table.percent("share_pct", event.share_pct)?;
    }
    for spanned in &workload.faults {
        let table = Table::of(workload, spanned);
        table.kernels("target", &spanned.get_ref().target)?;
    }
    for spanned in &workload.faults {
        fault(Table::of(workload, spanned), spanned.get_ref())?;
    }
    let known = workload.pass.max_rss_mib_by_group.keys().all(|name| workload.groups.contains_key(name));
    Table::named(workload, "pass").require(known, "max_rss_mib_by_group", "names no group under [groups]")
}

fn scheme(workload: &Workload) -> Result<()> {
    let by_name = workload.scheme.is_some();
    for spanned in &workload.streams {
        let fits = spanned.get_ref().mix.keys().all(|kind| kind.is_by_name() == by_name);
        let need = "must have only calls to banks if there is a [scheme], and otherwise none";
        Table::of(workload, spanned).require(fits, "mix", need)?;
    }
    let Some(scheme) = &workload.scheme else { return Ok(()) };
    let (top, table) = (Table { workload, offset: 0 }, Table::named(workload, "scheme"));
    top.require(workload.programs_per_kernel == 2, "programs_per_kernel", "must be 2 in a scheme")?;
    top.require(workload.accounts_per_ledger >= 2, "accounts_per_ledger", "must be 2 or more in a scheme")?;
    top.require(workload.opening_balance < 1 << 40, "opening_balance", "must be under 2^40 in a scheme")?;
    table.kernels("hubs", &scheme.hubs)?;
    table.kernels("banks", &scheme.banks)?;
    table.require((0.1..=MAX_TIME_S).contains(&scheme.window_s), "window_s", "must be from 0.1 to a year")?;
    let (hubs, banks) = (workload.members(&scheme.hubs), workload.members(&scheme.banks));
    let are_linked = |hub: &usize| banks.iter().all(|bank| workload.peers[*hub].contains_key(bank));
    table.require(hubs.iter().all(are_linked), "hubs", "must each be linked to every bank, and be none")?;
    for spanned in &workload.streams {
        let (table, stream) = (Table::of(workload, spanned), spanned.get_ref());
        for (key, kernels) in [("origin", &stream.origin), ("targets", &stream.targets)] {
            table.require(
                workload.members(kernels).iter().all(|it| banks.contains(it)),
                key,
                "must be banks",
            )?;
        }
        let fits = stream.payload.iter().flatten().all(|(bytes, _)| *bytes <= MAX_REFERENCE_BYTES);
        table.require(fits, "payload", "sizes must be at most 140, which a reference can hold")?;
        table.require(stream.deadline_s.is_none(), "deadline_s", "is the hub's to choose")?;
    }
    Ok(())
}

fn stream(table: Table<'_>, stream: &Stream) -> Result<()> {
    table.kernels("origin", &stream.origin)?;
    table.kernels("targets", &stream.targets)?;
    let sane = |[time, rate]: &[f64; 2]| (0.0..=MAX_TIME_S).contains(time) && (0.0..=1e8).contains(rate);
    let fine =
        stream.rate.len() >= 2 && stream.rate.iter().all(sane) && stream.rate.is_sorted_by_key(|at| at[0]);
    table.require(
        fine,
        "rate",
        "must be two or more [time, operations per second] points, in order of time",
    )?;
    table.require(stream.batch >= 1, "batch", "must be 1 or more")?;
    let exponents = [stream.zipf.origin, stream.zipf.target, stream.zipf.account];
    table.require(
        exponents.iter().all(|s| (0.0..=50.0).contains(s)),
        "zipf",
        "exponents must be from 0 to 50",
    )?;
    table.percent("hot_account_pct", stream.hot_account_pct)?;
    table.shares("mix", stream.mix.values().copied())?;
    if let Some(payload) = &stream.payload {
        table.shares("payload", payload.iter().map(|(_, share)| *share))?;
        let fits = payload.iter().all(|(bytes, _)| *bytes <= MAX_PAYLOAD_BYTES);
        table.require(fits, "payload", "sizes must be at most 1 MiB")?;
    }
    table.range("legs", stream.legs, stream.uses(Kind::MultiParty), [2, 1000])?;
    table.range("depth", stream.depth, stream.uses(Kind::Pipelined), [0, 1000])?;
    table.range("churn_refs", stream.churn_refs, stream.uses(Kind::Churn), [0, 10_000])?;
    match (stream.hold_s, stream.release_at_s) {
        (Some(_), Some(_)) => {
            table.require(false, "release_at_s", "takes the place of `hold_s`; give one")?
        }
        (Some([min, max]), None) => {
            table.time("hold_s", max)?;
            table.require((0.0..=max).contains(&min), "hold_s", "must be [min, max]")?;
        }
        (None, Some(at)) => table.time("release_at_s", at)?,
        (None, None) => {
            let holds = stream.uses(Kind::LongHold) || stream.uses(Kind::OpenPromise);
            table.require(
                !holds,
                "hold_s",
                "or `release_at_s` is needed for `long_hold` and `open_promise`",
            )?;
        }
    }
    table.time("deadline_s", stream.deadline_s())?;

    let legs = |kind: &Kind| match kind {
        Kind::MultiParty => stream.legs.map_or(2, |[min, _]| min as usize),
        kind if kind.is_by_name() => 1,
        _ => 1 + usize::from(kind.is_settlement()),
    };
    let needed = stream.mix.keys().filter(|kind| stream.uses(**kind)).map(legs).max().unwrap_or(1);
    let targets = table.workload.members(&stream.targets);
    for origin in table.workload.members(&stream.origin) {
        let linked = table.workload.candidates(origin, &targets).len();
        let need =
            format!("must hold {needed} of kernel {origin}'s linked peers for this mix, and holds {linked}");
        table.require(linked >= needed, "targets", &need)?;
    }
    Ok(())
}

fn fault(table: Table<'_>, fault: &Fault) -> Result<()> {
    let workload = table.workload;
    table.time("at_s", fault.at_s)?;
    table.time("stagger_s", fault.stagger_s)?;
    let only_for = |key: &str, value: Option<f64>, needed: bool| match value {
        Some(_) if !needed => table.require(false, key, "does not go with this kind of fault"),
        Some(value) => table.time(key, value),
        None => table.require(!needed, key, "is needed for this kind of fault"),
    };
    only_for("for_s", fault.for_s, fault.kind != FaultKind::Backup)?;
    only_for("down_ms", fault.down_ms, fault.kind == FaultKind::Flap)?;
    only_for("up_ms", fault.up_ms, fault.kind == FaultKind::Flap)?;
    only_for("sync_ms", fault.sync_ms, fault.kind == FaultKind::SlowDisk)?;
    only_for("loss_pct", fault.loss_pct, fault.kind == FaultKind::PacketLoss)?;
    table.percent("loss_pct", fault.loss_pct.unwrap_or(0.0))?;
    table.site("site", fault.site)?;
    table.require(
        fault.site.is_none() || fault.copy == Which::Leader,
        "site",
        "takes the place of `copy`; give one",
    )?;
    let period_ms = fault.down_ms.zip(fault.up_ms).map(|(down, up)| down + up);
    table.require(period_ms.is_none_or(|ms| ms >= 1.0), "up_ms", "and `down_ms` must add up to 1 or more")?;
    if let Some(peers) = &fault.peers {
        let hits_peers = fault.kind.hits_links() && fault.kind != FaultKind::ClientCut;
        table.require(
            hits_peers,
            "peers",
            "goes only with `cut`, `one_way_cut`, `flap` and `packet_loss`",
        )?;
        table.kernels("peers", peers)?;
    }
    table.require(workload.copies >= 3 || fault.copy != Which::Follower, "copy", "needs three copies")?;
    let restarts = workload.faults.iter().any(|other| other.get_ref().kind.restarts());
    table.require(
        !(fault.kind.amends_rosters() && restarts),
        "kind",
        "does not go with a fault that restarts a kernel",
    )?;
    if fault.kind == FaultKind::Move {
        let banks = workload.scheme.as_ref().map_or(Vec::new(), |scheme| workload.members(&scheme.banks));
        let are_banks = workload.members(&fault.target).iter().all(|kernel| banks.contains(kernel));
        table.require(are_banks, "target", "must be banks of a [scheme], for a `move`")?;
    }
    let wipes = fault.kind == FaultKind::WipeDisk && workload.loses_state(fault);
    table.require(!wipes || workload.scheme.is_none(), "kind", "cannot wipe every copy in a scheme")?;
    let end_s = workload.time.load_s + workload.time.drain_s;
    for (place, kernel) in workload.members(&fault.target).into_iter().enumerate() {
        let at_s = fault.at_s + fault.stagger_s * place as f64;
        table.require(
            at_s + fault.for_s.unwrap_or(0.0) <= end_s,
            "at_s",
            "puts the fault's end after the drain",
        )?;
        let backs_it_up = |other: &Fault| {
            let place = workload.members(&other.target).iter().position(|member| *member == kernel);
            other.kind == FaultKind::Backup
                && place.is_some_and(|place| other.at_s + other.stagger_s * place as f64 <= at_s)
        };
        let has_backup = workload.faults.iter().any(|other| backs_it_up(other.get_ref()));
        let need = format!("needs an earlier `backup` of kernel {kernel}");
        table.require(fault.kind != FaultKind::RestoreOldDisk || has_backup, "kind", &need)?;
    }
    Ok(())
}
