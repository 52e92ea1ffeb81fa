use std::{collections::BTreeMap, process::ExitCode};

use clap::Parser;
use vatkeep_comparison::{Code, differences, play, play_unevenly};

/// Compares the vats of 0.7.0 with today's. Exits with 1 if a difference is not accounted for.
#[derive(Parser)]
struct Options {
    first_seed: u64,
    #[arg(default_value_t = 1)]
    seeds: u64,
    #[arg(long, value_enum, default_value_t = Code::Source)]
    with: Code,
    /// Give the second run its calls at another pace
    #[arg(long)]
    uneven: bool,
    /// Print all that today's vats answered
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let Options { first_seed, seeds, with, uneven, trace } = Options::parse();
    let (mut compared, mut failed, mut accounted) = (0, 0, BTreeMap::<_, u64>::new());
    for seed in (first_seed..).take(seeds as usize) {
        let old = play(seed, Code::Released);
        let new = if uneven { play_unevenly(seed, with) } else { play(seed, with) };
        new.iter().filter(|_| trace).for_each(|seen| println!("{}\n  {}", seen.what, seen.value));
        let found = differences::between(&old, &new);
        for reason in found.iter().filter_map(differences::Difference::reason) {
            *accounted.entry(reason).or_default() += 1;
        }
        if let Some(first) = found.iter().find(|difference| difference.reason().is_none()) {
            println!("seed {seed}, {first}");
            failed += 1;
        }
        compared += old.len();
    }
    accounted.iter().for_each(|(reason, count)| println!("{count} fields differ since {reason}"));
    println!("{failed} of {seeds} seeds differ otherwise, in {compared} answers and pages");
    ExitCode::from(u8::from(failed > 0))
}
