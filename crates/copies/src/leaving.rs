//! The last moments of a process that stops cleanly: it finds a copy that is alive, and leaves its pledge there.
//!
//! Only one copy is given the pledge. The next process need not meet a second, which would then keep a stale one.

use std::collections::BTreeMap;

use crate::{
    Output,
    core::Context,
    link::{Link, Verdict},
    message::{Body, Envelope, Lineage, Pledge, Report},
};

/// However much is ahead of the pledge on its link.
const PATIENCE_TICKS: u64 = 200;
const REPEAT_TICKS: u64 = 4;

pub(crate) struct Leaving {
    pledge: Pledge,
    lineage: Option<Lineage>,
    /// The copies that may yet keep it. Once one has been chosen, there is no other.
    links: BTreeMap<u64, Link>,
    is_given: bool,
    began_us: u64,
    began_tick: u64,
}

impl Leaving {
    pub fn new(
        pledge: Pledge,
        lineage: Option<Lineage>,
        links: BTreeMap<u64, Link>,
        context: &mut Context,
    ) -> Self {
        let (began_us, began_tick) = (context.now_us, context.tick);
        let leaving = Self { pledge, lineage, links, is_given: false, began_us, began_tick };
        leaving.ask(context);
        if leaving.is_over() {
            Self::warn(context);
        }
        leaving
    }

    pub fn is_over(&self) -> bool {
        self.links.is_empty()
    }

    /// A knock is answered with a report.
    fn ask(&self, context: &mut Context) {
        for (&to, link) in &self.links {
            for body in [if self.is_given { Body::Parting(self.pledge) } else { Body::Leaving }, Body::Knock]
            {
                let bytes = link.envelope(&context.config, to, self.lineage, body).encode();
                context.outputs.push_back(Output::Send { to, bytes });
            }
        }
    }

    fn give(&mut self, context: &mut Context, keeper: u64) {
        self.links.retain(|&copy, _| copy == keeper);
        self.is_given = true;
        self.ask(context);
    }

    pub fn receive(&mut self, context: &mut Context, bytes: &[u8]) {
        let Some(envelope) = Envelope::decode(bytes) else { return };
        let Some(link) = self.links.get_mut(&envelope.from) else { return };
        match (link.admit(&envelope, context.beat), envelope.body) {
            (Verdict::NewSession, _) | (Verdict::Current, Body::Leaving) => self.lose(context, envelope.from),
            (Verdict::Current, Body::Report(report)) => self.hear_report(context, envelope.from, &report),
            _ => {}
        }
    }

    fn hear_report(&mut self, context: &mut Context, from: u64, report: &Report) {
        // One that was already on its way may be from a copy that has died since.
        let is_fresh = report.vitals.echo_us >= Some(self.began_us);
        if self.is_given && report.standing.keeps_pledge {
            self.links.clear();
        } else if !self.is_given && is_fresh {
            self.give(context, from);
        }
    }

    pub fn lose(&mut self, context: &mut Context, copy: u64) {
        if self.links.remove(&copy).is_some() && self.is_over() {
            Self::warn(context);
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let ticks = context.tick - self.began_tick;
        if ticks < PATIENCE_TICKS && self.links.values().any(|link| link.is_reachable(context.tick)) {
            if ticks.is_multiple_of(REPEAT_TICKS) {
                self.ask(context);
            }
        } else if let Some((&last_heard, _)) = self.links.iter().max_by_key(|(_, link)| link.heard_at_beat) {
            // It may hear, though it is not heard.
            self.give(context, last_heard);
            self.links.clear();
            Self::warn(context);
        }
    }

    fn warn(context: &mut Context) {
        context
            .note("no other copy has noted this stop, so the next start may have to hear from both".into());
    }
}
