//! A model of the protocol in this crate's README.
//!
//!     cargo run --release -- exhaust [SCENARIO...]      visits every state
//!     cargo run --release -- walk WALKS [SCENARIO...]   samples larger bounds
//!     cargo run --release -- remove [RULE...]           takes out each rule, and tells how it then fails
//!     cargo run --release -- limits                     shows what no rule prevents

mod at_escrow;
mod at_ledger;
mod beside;
mod checks;
mod directory;
mod faults;
mod protocol;
mod scenarios;
mod search;
mod state;

use std::{process::ExitCode, time::Instant};

use protocol::Model;
use search::Violation;

/// Returns whether it found no violation.
fn report(
    title: &str,
    unit: &str,
    model: &Model,
    search: impl Fn(&Model) -> Result<usize, Violation>,
) -> bool {
    let began = Instant::now();
    match search(model) {
        Ok(count) => {
            println!("{title}: no violation in {count} {unit}, {:.0?}", began.elapsed());
            true
        }
        Err(violation) => {
            println!("{title}: {}", violation.what);
            model.story(violation).iter().for_each(|line| println!("    {line}"));
            false
        }
    }
}

fn main() -> ExitCode {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let args: Vec<&str> = args.iter().map(String::as_str).collect();
    let all = [scenarios::exhaustive(), scenarios::sampled()].concat();
    let named = |name: &str| all.iter().find(|it| it.name == name).expect("no such scenario").clone();
    let chosen = |names: &[&str], usual| {
        if names.is_empty() { usual } else { Vec::from_iter(names.iter().map(|it| named(it))) }
    };
    let mut is_as_expected = true;
    match args[..] {
        ["exhaust", ref names @ ..] => {
            for scenario in &chosen(names, scenarios::exhaustive()) {
                is_as_expected &=
                    report(scenario.name, "states", &Model { scenario, without: None }, |it| it.exhaust());
            }
        }
        ["walk", walks, ref names @ ..] => {
            let walks = walks.parse().expect("a number of walks");
            for scenario in &chosen(names, scenarios::sampled()) {
                is_as_expected &=
                    report(scenario.name, "walks", &Model { scenario, without: None }, |it| it.walk(walks));
            }
        }
        ["remove", ref names @ ..] => {
            for &(rule, number, name) in scenarios::REMOVALS {
                if names.is_empty() || names.contains(&format!("{rule:?}").as_str()) {
                    let model = Model { scenario: &named(name), without: Some(rule) };
                    let title = format!("{number} without {rule:?}, in {name}");
                    // Walks find most faults sooner, but may miss a rare one.
                    is_as_expected &= !match scenarios::exhaustive().iter().any(|it| it.name == name) {
                        true => {
                            report(&title, "states", &model, |it| it.walk(100_000).and_then(|_| it.exhaust()))
                        }
                        false => report(&title, "walks", &model, |it| it.walk(1_000_000)),
                    };
                }
            }
        }
        ["limits"] => {
            for scenario in &scenarios::limits() {
                is_as_expected &= !report(scenario.name, "walks", &Model { scenario, without: None }, |it| {
                    it.walk(1_000_000)
                });
            }
        }
        _ => {
            eprintln!(
                "give one of: exhaust [SCENARIO...], walk WALKS [SCENARIO...], remove [RULE...], limits"
            );
            is_as_expected = false;
        }
    }
    if is_as_expected { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
