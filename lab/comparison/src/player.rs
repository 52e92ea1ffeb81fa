//! Plays a script on one network, and notes what is seen.

use std::{collections::BTreeMap, time::Duration};

use serde_json::{Value as Json, json};
use vatkeep_testkit::{Backup, Kernel, Pending};

use crate::{
    Code, Seen, books,
    network::{self, Network},
    script::*,
};

/// Longer than the 60 s in which a call must be answered.
const PATIENCE: Duration = Duration::from_secs(70);
const TICK: Duration = Duration::from_millis(250);
const MOST_REPEATS: u32 = 30;

struct Player<'w> {
    network: Network<'w>,
    open: Vec<(Call, Pending<'w, Json>)>,
    /// Each with how many vats had been upgraded by then.
    backups: BTreeMap<Kernel, (Backup, usize)>,
    upgrades: Vec<Vat>,
    upgraded: usize,
    story: u32,
    seen: Vec<Seen>,
}

pub fn play(script: &[Step], code: Code) -> Vec<Seen> {
    let world = network::world();
    let mut player = Player {
        network: Network::new(&world, code),
        open: Vec::new(),
        backups: BTreeMap::new(),
        upgrades: Vat::shipped().filter(|_| code == Code::Upgraded).collect(),
        upgraded: 0,
        story: 0,
        seen: Vec::new(),
    };
    script.iter().for_each(|step| player.take(step));
    player.seen
}

/// An error's message is for people, and may change.
fn shown(pending: &Pending<'_, Json>) -> Json {
    match pending.poll() {
        None => "no answer".into(),
        Some(Ok(result)) => json!({"result": result}),
        Some(Err(error)) => {
            let (code, effect) = (error.code(), error.effect());
            json!({"error": format!("{code:?} {effect:?}"), "data": error.data::<Json>()})
        }
    }
}

impl Network<'_> {
    fn answer(&self, pending: &Pending<'_, Json>) -> Json {
        let deadline = self.world.now() + PATIENCE;
        self.world.run();
        while pending.poll().is_none() && self.world.now() < deadline {
            self.world.advance(TICK);
        }
        shown(pending)
    }

    pub fn ask(&self, to: Vat, method: &'static str, args: Json) -> Json {
        self.answer(&self.send(&Call { to, method, args }))
    }
}

impl Player<'_> {
    fn take(&mut self, step: &Step) {
        let (network, world) = (&self.network, self.network.world);
        match *step {
            Step::Ask(ref call) => self.note(call, network.answer(&network.send(call))),
            Step::Send(ref call) => self.open.push((call.clone(), network.send(call))),
            Step::Peek => {
                let answers = self.open.iter().map(|(call, pending)| (call.clone(), shown(pending)));
                Vec::from_iter(answers).into_iter().for_each(|(call, answer)| self.note(&call, answer));
            }
            Step::Collect => self.collect(0),
            Step::Insist => self.collect(MOST_REPEATS),
            Step::Turns(count) => (0..count).for_each(|_| _ = world.step()),
            Step::Pass(span) => world.advance(span),
            Step::Cut(one, other) => world.cut(network.kernel(one), network.kernel(other)),
            Step::Heal => world.heal(),
            Step::Crash(vat) => world.crash_and_restart(network.kernel(vat)),
            Step::BackUp(vat) => {
                let kernel = network.kernel(vat);
                self.backups.insert(kernel, (world.backup(kernel), self.upgraded));
            }
            Step::Restore(vat) => self.restore(network.kernel(vat)),
            Step::Prune(vat) => books::prune(network, vat),
            Step::UpgradeNext => self.upgrade_next(),
            Step::End => self.end_story(),
        }
    }

    fn note(&mut self, Call { to, method, args }: &Call, value: Json) {
        self.seen.push(Seen { what: format!("story {}: {to:?} {method} {args}", self.story), value });
    }

    fn collect(&mut self, repeats: u32) {
        for (call, pending) in std::mem::take(&mut self.open) {
            let mut answer = self.network.answer(&pending);
            for _ in 0..repeats {
                let is_open =
                    answer["result"]["applied"] == false || answer["result"]["outcome"] == "pending";
                if answer.get("result").is_some() && !is_open {
                    break;
                }
                self.network.world.advance(4 * TICK);
                answer = self.network.answer(&self.network.send(&call));
            }
            self.note(&call, answer);
        }
    }

    /// As the changelog says, vats that a backup takes back to 0.7.0 are upgraded again.
    fn restore(&mut self, kernel: Kernel) {
        for vat in [Vat::Escrow, Vat::Spare].into_iter().filter(|it| self.network.kernel(*it) == kernel) {
            self.seen
                .push(Seen { what: format!("story {}: {vat:?} is restored", self.story), value: Json::Null });
        }
        let (backup, upgraded_then) = &self.backups[&kernel];
        self.network.world.restore(kernel, backup);
        for &vat in &self.upgrades[*upgraded_then..self.upgraded] {
            if self.network.kernel(vat) == kernel {
                self.network.upgrade(vat);
            }
        }
    }

    fn upgrade_next(&mut self) {
        if let Some(&vat) = self.upgrades.get(self.upgraded) {
            self.network.upgrade(vat);
            self.upgraded += 1;
            // A bank of 0.7.0 stops at a line that its upgraded ledger has recovered.
            if matches!(vat, Vat::Ledger(_)) {
                self.upgrade_next();
            }
        }
    }

    fn end_story(&mut self) {
        let world = self.network.world;
        let end_ms = EPOCH_MS + u64::from(self.story + 1) * STORY.as_millis() as u64;
        world.advance(Duration::from_millis(end_ms.saturating_sub(world.now().0)));
        for (what, value) in books::read(&self.network) {
            self.seen.push(Seen { what: format!("after story {}: {what}", self.story), value });
        }
        self.story += 1;
    }
}
