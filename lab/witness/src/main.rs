//! `vatkeep-witness`: checks the guarantees from outside, and exits with 1 if any is broken.

use std::{
    fs::File,
    io::{BufReader, BufWriter},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand, ValueEnum, builder::TypedValueParser};
use vatkeep_witness::{
    Promise, Verdict, aged,
    judge::judge,
    stories,
    storm::{self, Upgrade, Weather},
    trade::{self, Plot},
};

/// Checks Vatkeep's guarantees on real kernels. With no command, it runs every story, one storm and one trade of each kind, and `aged`.
#[derive(Parser)]
#[command(name = "vatkeep-witness", version)]
struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Fixes the requests and faults of storms and trades.
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// Faults in each storm.
    #[arg(long, global = true, default_value_t = 40)]
    strikes: usize,
    /// Requests a second in each storm.
    #[arg(long, global = true, default_value_t = 400, value_parser = clap::value_parser!(u64).range(1..=1000))]
    rate: u64,
    /// Restores in each trade, or times through all its chores.
    #[arg(long, global = true, default_value_t = 3)]
    rounds: usize,
    /// Run only the storms, trades and aged stores that have this many copies.
    #[arg(long, global = true, value_parser = clap::builder::PossibleValuesParser::new(["1", "3", "4"]).try_map(|it| it.parse::<usize>()))]
    copies: Option<usize>,
    /// A directory for the records of storms and trades.
    #[arg(long, global = true)]
    save: Option<PathBuf>,
    /// List the claims that held too.
    #[arg(long, global = true)]
    all: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run one storm of random load and faults.
    Storm { weather: Weather },
    /// Settle through restores or an operator's chores, and check the books.
    Trade { plot: Plot },
    /// Run the stories whose names contain this text.
    Stories {
        name: Option<String>,
        /// Leave out those that take a minute, need a quiet machine or run three copies.
        #[arg(long)]
        short: bool,
    },
    /// Settle with random IDs on stores that outgrow their memory, first with one copy and then with three.
    Aged,
    /// Replace an earlier program with a later one under load, first with one copy and then with three.
    Upgrade(Upgrade),
    /// Judge a saved record again.
    Judge { record: PathBuf },
    #[command(hide = true)]
    Kernel(vatkeep_faulty::Args),
}

fn main() -> Result<ExitCode> {
    let mut args = Args::parse();
    let mut upgrade = None;
    let ages = matches!(args.command, None | Some(Command::Aged | Command::Upgrade(_)));
    let plots = match args.command {
        None => Plot::value_variants().to_vec(),
        Some(Command::Trade { plot }) => vec![plot],
        Some(Command::Upgrade(_)) => vec![Plot::Restores],
        Some(_) => Vec::new(),
    };
    let (weathers, stories) = match args.command.take() {
        Some(Command::Kernel(kernel)) => {
            tracing_subscriber::fmt().with_writer(std::io::stderr).init();
            return vatkeep_faulty::run(kernel).map(|()| ExitCode::SUCCESS);
        }
        Some(Command::Judge { record }) => {
            let file = File::open(&record).with_context(|| record.display().to_string())?;
            let verdict = judge(&serde_json::from_reader(BufReader::new(file))?);
            return Ok(ExitCode::from(u8::from(!args.report("the record", Ok(verdict)))));
        }
        Some(Command::Aged | Command::Trade { .. }) => (Vec::new(), None),
        Some(Command::Storm { weather }) => (vec![weather], None),
        Some(Command::Upgrade(programs)) => {
            upgrade = Some(programs);
            (vec![Weather::Crashes, Weather::Copies], None)
        }
        Some(Command::Stories { name, short }) => (Vec::new(), Some((name.unwrap_or_default(), short))),
        None => (Weather::value_variants().to_vec(), Some((String::new(), false))),
    };
    let (program, mut held) = (std::env::current_exe()?, true);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    if let Some((name, short)) = stories {
        for (story, verdict) in runtime.block_on(stories::run(&program, &name, short))? {
            held &= args.report(story, verdict);
        }
    }
    if let Some(upgrade) = upgrade.as_ref().filter(|_| args.copies != Some(3)) {
        held &=
            args.report("ids_through_an_upgrade", runtime.block_on(stories::run_upgrade(&program, upgrade)));
    }
    let during = if upgrade.is_some() { " during an upgrade," } else { "" };
    let is_chosen = |copies| args.copies.is_none_or(|chosen| chosen == copies);
    for plot in plots {
        for &copies in plot.copies().iter().filter(|copies| is_chosen(**copies)) {
            let verdict = runtime.block_on(args.trade(&program, plot, copies, upgrade.as_ref()));
            let whose = if copies == 1 { "one copy" } else { "three copies" };
            held &= args.report(&format!("{plot:?} of {whose}{during} with seed {}", args.seed), verdict);
        }
    }
    for weather in weathers.into_iter().filter(|weather| is_chosen(weather.copies())) {
        let verdict = runtime.block_on(args.storm(&program, weather, upgrade.as_ref()));
        held &= args.report(&format!("{weather:?}{during} with seed {}", args.seed), verdict);
    }
    for (copies, name) in
        [(1, "Aged stores"), (3, "Aged copies")].into_iter().filter(|it| ages && is_chosen(it.0))
    {
        let verdict = runtime.block_on(aged::run(&program, copies, args.seed, upgrade.as_ref()));
        held &= args.report(&format!("{name}{during} with seed {}", args.seed), verdict);
    }
    Ok(ExitCode::from(u8::from(!held)))
}

impl Args {
    async fn storm(&self, program: &Path, weather: Weather, upgrade: Option<&Upgrade>) -> Result<Verdict> {
        let Self { seed, strikes: faults, rate: requests_per_s, .. } = *self;
        let record =
            storm::run(program, storm::Options { weather, seed, faults, requests_per_s }, upgrade).await?;
        self.keep(&format!("{weather:?}"), &record)?;
        let lines: usize = record.lives.iter().map(|life| life.diary.len()).sum();
        eprintln!("{} faults, {} requests, {lines} diary lines", record.faults.len(), record.requests.len());
        Ok(judge(&record))
    }

    async fn trade(
        &self,
        program: &Path,
        plot: Plot,
        copies: usize,
        upgrade: Option<&Upgrade>,
    ) -> Result<Verdict> {
        let Self { seed, rounds, .. } = *self;
        let books = trade::run(program, trade::Options { plot, copies, seed, rounds }, upgrade).await?;
        self.keep(&format!("{plot:?}-of-{copies}"), &books)?;
        eprintln!("{} losses, {} payments", books.losses.len(), books.payments.len());
        Ok(trade::judge(&books))
    }

    fn keep(&self, name: &str, record: &impl serde::Serialize) -> Result<()> {
        let Some(dir) = &self.save else { return Ok(()) };
        std::fs::create_dir_all(dir)?;
        let file = File::create(dir.join(format!("{name}-{}.json", self.seed).to_lowercase()))?;
        Ok(serde_json::to_writer(BufWriter::new(file), record)?)
    }

    /// Returns whether everything held.
    fn report(&self, name: &str, verdict: Result<Verdict>) -> bool {
        let verdict = verdict.unwrap_or_else(|error| {
            let mut verdict = Verdict::default();
            verdict.require(Promise::Complete, "it runs to its end", false, || format!("{error:#}"));
            verdict
        });
        let held = verdict.broken().is_empty();
        println!("{}  {name}: {} checks", if held { "ok    " } else { "BROKEN" }, verdict.tested());
        print!("{}", verdict.lines(self.all));
        held
    }
}
