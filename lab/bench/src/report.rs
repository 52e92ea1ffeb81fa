//! Figures, printed as they are measured. One that was not measured is `null` in JSON, never a guess.

use anyhow::Result;
use serde_json::{Map, Value};

pub const MIB: f64 = (1 << 20) as f64;

#[derive(Default)]
pub struct Report {
    figures: Map<String, Value>,
    missed: Vec<String>,
}

impl Report {
    pub fn figure(&mut self, key: &str, value: f64) {
        self.add(key, value, "");
    }

    pub fn count(&mut self, key: &str, value: u64) {
        self.add(key, value as f64, "");
    }

    pub fn at_most(&mut self, key: &str, value: f64, limit: f64) {
        self.judged(key, value, value <= limit, &format!("at most {limit}"));
    }

    pub fn at_least(&mut self, key: &str, value: f64, limit: f64) {
        self.judged(key, value, value >= limit, &format!("at least {limit}"));
    }

    pub fn judged(&mut self, key: &str, value: f64, met: bool, target: &str) {
        if !met {
            self.missed.push(key.into());
        }
        self.add(key, value, &format!("{} {target}", if met { "meets" } else { "MISSES" }));
    }

    fn add(&mut self, key: &str, value: f64, verdict: &str) {
        let json = match value {
            value if !value.is_finite() => Value::Null,
            value if value.fract() == 0.0 || value.abs() >= 1000.0 => (value.round() as i64).into(),
            value => ((value * 1000.0).round() / 1000.0).into(),
        };
        println!("{}", format!("{key:<36}{:>12}  {verdict}", json.to_string()).trim_end());
        self.figures.insert(key.into(), json);
    }

    pub fn finish(mut self, outcome: Result<()>, json: bool) {
        let error = outcome.err().map(|error| format!("{error:#}"));
        match &error {
            None => println!("Every answer was right."),
            Some(error) => eprintln!("The benchmark failed: {error}"),
        }
        if json {
            self.figures.insert("correct".into(), error.is_none().into());
            self.figures.insert("error".into(), error.into());
            self.figures.insert("missed".into(), self.missed.into());
            println!("{}", Value::Object(self.figures));
        }
    }
}
