//! Writes Prometheus's text format. Every name gets the prefix `vatkeep_`, and a counter's the suffix `_total`.

use std::fmt::{Display, Write};

#[derive(Default)]
pub struct Metrics(String);

/// The samples of one metric.
pub struct Family<'a> {
    text: &'a mut String,
    name: String,
}

impl Metrics {
    fn family(&mut self, kind: &str, name: String, help: &str) -> Family<'_> {
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
        Family { text: &mut self.0, name }
    }

    pub fn gauges(&mut self, name: &str, help: &str) -> Family<'_> {
        self.family("gauge", format!("vatkeep_{name}"), help)
    }

    pub fn counters(&mut self, name: &str, help: &str) -> Family<'_> {
        self.family("counter", format!("vatkeep_{name}_total"), help)
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.gauges(name, help).sample(&[], value);
    }

    pub fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.counters(name, help).sample(&[], value);
    }

    pub fn histograms(&mut self, name: &str, help: &str) -> Family<'_> {
        self.family("histogram", format!("vatkeep_{name}"), help)
    }

    pub fn histogram(
        &mut self,
        name: &str,
        help: &str,
        buckets: impl IntoIterator<Item = (f64, u64)>,
        sum: f64,
    ) {
        self.histograms(name, help).buckets(&[], buckets, sum);
    }

    pub fn into_text(self) -> String {
        self.0
    }
}

impl Family<'_> {
    pub fn sample(&mut self, labels: &[(&str, &str)], value: impl Display) -> &mut Self {
        self.line("", labels, value)
    }

    /// Each bucket is its upper bound and its own count, in rising order. The last bound may be infinite.
    pub fn buckets(
        &mut self,
        labels: &[(&str, &str)],
        buckets: impl IntoIterator<Item = (f64, u64)>,
        sum: f64,
    ) {
        let mut count = 0;
        for (bound, own) in buckets {
            count += own;
            if bound.is_finite() {
                self.line("_bucket", &[labels, &[("le", &bound.to_string())]].concat(), count);
            }
        }
        self.line("_bucket", &[labels, &[("le", "+Inf")]].concat(), count);
        self.line("_sum", labels, sum).line("_count", labels, count);
    }

    fn line(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) -> &mut Self {
        self.text.extend([&self.name, suffix]);
        for (index, (label, text)) in labels.iter().enumerate() {
            let text = text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
            let _ = write!(self.text, "{}{label}=\"{text}\"", if index == 0 { '{' } else { ',' });
        }
        let _ = writeln!(self.text, "{} {value}", if labels.is_empty() { "" } else { "}" });
        self
    }
}
