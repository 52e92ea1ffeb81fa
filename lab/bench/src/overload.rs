//! Overload from clients that repeat, and how soon it ends once they stop causing it.
//!
//! Kernel 0 has an escrow and few cores, and two others have its ledgers. Each trial measures saturation,
//! offers a calm load, a multiple of saturation and the calm load again, and measures saturation once more.

mod book;
mod http;
mod streams;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use vatkeep_kernel::Limits;
use vatkeep_proxy::Shape;

use self::book::Book;
use self::http::Callers;
use self::streams::Streams;
use crate::apart;
use crate::bank::Bank;
use crate::report::{MIB, Report};
use crate::rig::{self, Plan, Rig};
use crate::waits::{Waits, s_since, seconds, until};

const TICK: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// The calm load, as a share of saturation, and how long it lasts before an overload.
const CALM_SHARE: f64 = 0.6;
const LEAD_IN: Duration = Duration::from_secs(2);
/// A second is calm if the p99 of its payments is under this, or under twice that of the lead-in.
const CALM_MS: f64 = 250.0;
/// The overload has ended once so many seconds in a row are calm, or all that are left.
const CALM_SECONDS: usize = 3;
/// The kernel's memory budget.
const BUDGET_BYTES: u64 = 512 << 20;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How many cores each copy of the escrow's kernel may use.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The multiples of saturation to offer.
    #[arg(long, value_delimiter = ',', default_value = "2,5", value_parser = clap::value_parser!(u16).range(1..))]
    times: Vec<u16>,
    #[arg(long, value_delimiter = ',', default_value = "streams,http")]
    clients: Vec<Kind>,
    /// Between the escrow and its ledgers.
    #[arg(long, value_delimiter = ',', default_value = "near,far")]
    links: Vec<Link>,
    /// Saturation is the best rate with any of these numbers of payments in flight.
    #[arg(long, value_delimiter = ',', default_value = "1000,3000")]
    windows: Vec<u64>,
    /// How many connections the HTTP clients may have at once.
    #[arg(long, default_value_t = 3500)]
    connections: usize,
    /// How long to time each window.
    #[arg(long, default_value = "2", value_parser = seconds)]
    saturate_s: Duration,
    #[arg(long, default_value = "8", value_parser = seconds)]
    overload_s: Duration,
    /// How long the calm load lasts afterwards.
    #[arg(long, default_value = "8", value_parser = seconds)]
    calm_s: Duration,
    /// On each ledger.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// Print each second's payments and waits.
    #[arg(long)]
    timeline: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Kind {
    /// They send a payment three more times, 250 ms apart, unless it has an outcome.
    Streams,
    /// They repeat a refused payment at once, and hang up and repeat it after a second's silence.
    Http,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Link {
    Near,
    /// A round trip of 80 ms.
    Far,
}

enum Clients {
    Streams(Streams),
    Http(Arc<Callers>),
}

impl Clients {
    fn pay(&mut self, payments: Range<u64>) -> Result<()> {
        match self {
            Self::Streams(streams) => streams.pay(payments)?,
            Self::Http(callers) => callers.pay(payments),
        }
        Ok(())
    }
}

struct Trial<'a> {
    args: &'a Args,
    rig: &'a Rig,
    book: Arc<Book>,
    clients: Clients,
}

/// Payments that committed in time: for each second, and for each second of the kernel's CPU.
#[derive(Clone, Copy, Default)]
struct Goodput {
    per_s: f64,
    per_cpu_s: f64,
}

impl Goodput {
    fn mean(self, other: Self) -> Self {
        Self { per_s: self.per_s.midpoint(other.per_s), per_cpu_s: self.per_cpu_s.midpoint(other.per_cpu_s) }
    }
}

struct Mark {
    at: Instant,
    good: u64,
    cpu_s: f64,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let mut rig = rig.clone();
    rig.programs.first_kernels_cores = apart::set_aside(args.cores.into(), rig.copies)?;
    let seed = rig.seed;
    let plan = Plan::new(&rig, 3, Limits::default())?.proxy(0, 1..3)?;
    for slot in plan.network.slots() {
        plan.network.configure(slot, |config| config.memory_bytes = Some(BUDGET_BYTES))?;
    }
    let rig = plan.start().await?;
    let bank = Bank::open(&rig, 0..1, 1..3, args.accounts, 0).await?;
    let book = Arc::new(Book::new(bank, seed));

    let (mut least_ratio, mut longest_s) = (f64::INFINITY, 0.0_f64);
    for &link in &args.links {
        let round_trip = Duration::from_millis(if matches!(link, Link::Far) { 80 } else { 0 });
        rig.proxy.shape_all(Shape::half_of(round_trip, Duration::ZERO));
        for &kind in &args.clients {
            for &times in &args.times {
                let name = format!("{link:?}_{kind:?}_{times}x").to_lowercase();
                let trial = Trial::begin(args, &rig, book.clone(), kind).await?;
                let (ratio, calm_after_s) = trial.run(&name, times.into(), report).await?;
                (least_ratio, longest_s) = (least_ratio.min(ratio), longest_s.max(calm_after_s));
            }
        }
    }
    report.at_least("goodput_ratio", least_ratio, 0.9);
    report.at_most("calm_after_s", longest_s, 5.0);
    report.at_most("max_rss_mib", rig.peak_rss_mib(0..1), BUDGET_BYTES as f64 / MIB);
    book.check().await?;
    rig.check_tables().await?;
    rig.stop().await
}

impl<'a> Trial<'a> {
    async fn begin(args: &'a Args, rig: &'a Rig, book: Arc<Book>, kind: Kind) -> Result<Self> {
        let address = rig.network.addresses(rig.network.ready(0).await?).client;
        let clients = match kind {
            Kind::Streams => Clients::Streams(Streams::open(book.clone(), address).await?),
            Kind::Http => Clients::Http(Callers::new(book.clone(), address, args.connections)),
        };
        Ok(Self { args, rig, book, clients })
    }

    /// Returns the ratio of goodput to saturation, and the seconds until it was calm.
    async fn run(mut self, name: &str, times: f64, report: &mut Report) -> Result<(f64, f64)> {
        let (mut saturated, mut best_window) = (Goodput::default(), 0);
        for &window in &self.args.windows {
            let held = self.hold(window).await?;
            if held.per_s > saturated.per_s {
                (saturated, best_window) = (held, window);
            }
        }
        ensure!(saturated.per_s > 0.0, "no payment committed in time, even with no overload");
        self.drain().await?;

        let calm_per_s = CALM_SHARE * saturated.per_s;
        let before = self.offer(calm_per_s, LEAD_IN).await?;
        let mark = self.mark();
        let onset = self.offer(times * saturated.per_s, self.args.overload_s / 4).await?;
        let steady_mark = self.mark();
        let during = self.offer(times * saturated.per_s, self.args.overload_s * 3 / 4).await?;
        let (kept, steady) = (self.since(&mark), self.since(&steady_mark));
        let after = self.offer(calm_per_s, self.args.calm_s).await?;
        self.drain().await?;

        // The store has grown meanwhile, and the machine's speed may have changed.
        let saturated = saturated.mean(self.hold(best_window).await?);
        self.drain().await?;

        if self.args.timeline {
            self.print_timeline([&before[..], &onset, &during, &after].concat());
        }
        let (ratio, calm_after_s) = (kept.per_s / saturated.per_s, self.calm_after_s(&before, &after));
        report.figure(&format!("{name}_saturation"), saturated.per_s);
        report.figure(&format!("{name}_goodput_ratio"), ratio);
        // Without the first quarter, in which the kernel takes the overload for a burst.
        report.figure(&format!("{name}_steady_ratio"), steady.per_s / saturated.per_s);
        // On a busy machine the kernel's share of its cores varies, and this varies less.
        report.figure(&format!("{name}_cpu_ratio"), kept.per_cpu_s / saturated.per_cpu_s);
        report.figure(&format!("{name}_calm_after_s"), calm_after_s);
        Ok((ratio, calm_after_s))
    }

    fn mark(&self) -> Mark {
        Mark { at: Instant::now(), good: self.book.good(), cpu_s: self.rig.cpu_s(0..1) }
    }

    fn since(&self, mark: &Mark) -> Goodput {
        let good = (self.book.good() - mark.good) as f64;
        Goodput { per_s: good / s_since(mark.at), per_cpu_s: good / (self.rig.cpu_s(0..1) - mark.cpu_s) }
    }

    /// Keeps `window` payments in flight, each tried once.
    async fn hold(&mut self, window: u64) -> Result<Goodput> {
        self.fill(window, self.args.saturate_s / 2).await?;
        let mark = self.mark();
        self.fill(window, self.args.saturate_s).await?;
        Ok(self.since(&mark))
    }

    async fn fill(&mut self, window: u64, time: Duration) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < time {
            let room = window.saturating_sub(self.book.open_tries());
            self.clients.pay(self.book.add(room, false))?;
            sleep(TICK).await;
        }
        Ok(())
    }

    /// Begins payments at a steady rate, whatever became of earlier ones. Returns those of each second.
    async fn offer(&mut self, per_s: f64, time: Duration) -> Result<Vec<Range<u64>>> {
        let (began, mut offered) = (Instant::now(), 0);
        let mut by_second: Vec<Range<u64>> = Vec::new();
        while let Some(elapsed) = Some(began.elapsed()).filter(|elapsed| *elapsed < time) {
            let due = (per_s * elapsed.as_secs_f64()) as u64;
            let payments = self.book.add(due - std::mem::replace(&mut offered, due), true);
            let second = elapsed.div_duration_f64(SECOND) as usize;
            by_second.resize(second + 1, payments.start..payments.start);
            by_second[second].end = payments.end;
            self.clients.pay(payments)?;
            sleep(TICK).await;
        }
        Ok(by_second)
    }

    async fn drain(&mut self) -> Result<()> {
        let all_are_answered = async || {
            self.clients.pay(0..0)?;
            self.book.check_answers()?;
            Ok(self.book.open_tries() == 0)
        };
        until("every try is answered", all_are_answered).await?;
        self.rig.quiet(0..3).await
    }

    fn p99_ms(&self, payments: &Range<u64>) -> f64 {
        Waits::from_iter(self.book.waits_ms(payments.clone())).percentile(99.0)
    }

    fn calm_after_s(&self, before: &[Range<u64>], after: &[Range<u64>]) -> f64 {
        let usual_ms = before.last().map(|second| self.p99_ms(second)).filter(|ms| ms.is_finite());
        let calm_ms = CALM_MS.max(2.0 * usual_ms.unwrap_or(0.0));
        let are_calm = Vec::from_iter(after.iter().map(|second| self.p99_ms(second) <= calm_ms));
        let stays_calm = |from: &usize| are_calm[*from..].iter().take(CALM_SECONDS).all(|is_calm| *is_calm);
        (0..are_calm.len()).find(stays_calm).map_or(f64::INFINITY, |second| second as f64)
    }

    fn print_timeline(&self, seconds: Vec<Range<u64>>) {
        println!("second    begun  in time   p50 ms   p99 ms  (the waits of those in time)");
        for (second, payments) in seconds.into_iter().enumerate() {
            let begun = payments.end - payments.start;
            let good = Vec::from_iter(self.book.waits_ms(payments).into_iter().filter(|ms| ms.is_finite()));
            let (count, waits) = (good.len(), Waits::from_iter(good));
            let [p50, p99] = [50.0, 99.0].map(|percent| waits.percentile(percent));
            println!("{second:>6} {begun:>8} {count:>8} {p50:>8.0} {p99:>8.0}");
        }
    }
}
