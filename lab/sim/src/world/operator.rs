//! What people do for the kernels: deploy vats, pass on first references, and answer alarms.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_kernel::{
    ClientValue, Request, Start,
    admin::{Answer, Command, Mode, Status},
};
use vatkeep_wire::{Incarnation, KernelId, Name};

use super::{Url, World, kernel_id, requests::admin_answer};
use crate::{
    oracle::{Kind, Label, Vat},
    vat::{Payload, Task},
};

pub struct Operator {
    /// The latest incarnation that each kernel has begun.
    incarnations: Vec<Incarnation>,
    /// Kernels that are to begin a new incarnation when they next start.
    starting: BTreeSet<usize>,
    /// Kernels that have begun one, or lost their vats, since anyone asked.
    pub renewed: BTreeSet<usize>,
    /// The root of each vat that is thought to be alive.
    pub roots: Vec<(Vat, Url)>,
    /// Every URL that was pinned, but for those of live vats' roots.
    pub pinned: Vec<Url>,
    /// For each kernel, how often the answer to an import was lost. If its incarnation then ended, so did the chance to
    /// learn that URL, which stays pinned.
    pub lost_imports: Vec<u64>,
    /// Imports whose answer was lost and whose repeat was refused. Asking again is the way to learn their URLs.
    pub unanswered_imports: Vec<(usize, Name)>,
    pub retired: BTreeSet<(usize, usize)>,
    pub has_heard_rogue: bool,
    /// The member that each kernel's roster leaves out.
    pub unlisted: BTreeMap<usize, Option<usize>>,
    /// Which of its keys a kernel starts with.
    pub key: u8,
    pub alarms: Vec<(usize, String)>,
}

impl Operator {
    pub fn new(kernels: usize) -> Self {
        Self {
            incarnations: vec![Incarnation(0); kernels],
            starting: (0..kernels).collect(),
            renewed: BTreeSet::new(),
            roots: vec![],
            pinned: vec![],
            lost_imports: vec![0; kernels],
            unanswered_imports: vec![],
            retired: BTreeSet::new(),
            has_heard_rogue: false,
            unlisted: BTreeMap::new(),
            key: 0,
            alarms: vec![],
        }
    }

    pub fn has_run(&self, kernel: usize) -> bool {
        self.incarnations[kernel] > Incarnation(0)
    }

    pub fn has_begun(&mut self, kernel: usize, incarnation: Incarnation) {
        self.starting.remove(&kernel);
        self.incarnations[kernel] = incarnation;
        self.renewed.insert(kernel);
    }

    pub fn has_ended(&self, kernel: usize, incarnation: Incarnation) -> bool {
        incarnation < self.incarnations[kernel]
    }

    pub fn is_starting(&self, kernel: usize) -> bool {
        self.starting.contains(&kernel)
    }
}

pub fn vat_name(vat: Vat) -> String {
    format!("v{}", vat.number)
}

impl Vat {
    pub fn address(self) -> String {
        format!("{}/{}", kernel_id(self.kernel), vat_name(self))
    }
}

impl World {
    pub(super) fn roster(&self, kernel: usize) -> Vec<KernelId> {
        let absent = self.operator.unlisted.get(&kernel).copied().flatten();
        (0..=self.rogue()).filter(|&other| other != kernel && Some(other) != absent).map(kernel_id).collect()
    }

    /// Gives a running kernel a roster of everyone but `absent`.
    pub fn leave_off_roster(&mut self, kernel: usize, absent: Option<usize>) {
        self.operator.unlisted.insert(kernel, absent);
        let roster = self.roster(kernel);
        self.with_engine(self.machine_of(kernel), |engine| engine.set_roster(&roster));
    }

    pub(super) fn way_to_start(&self, kernel: usize, is_copied: bool) -> Start {
        match () {
            _ if self.operator.is_starting(kernel) => {
                Start::NewIncarnation { after: self.operator.incarnations[kernel] }
            }
            _ if is_copied => Start::Copied,
            _ => Start::Resume,
        }
    }

    /// It takes effect when the kernel next starts.
    pub fn order_new_incarnation(&mut self, kernel: usize) {
        self.operator.starting.insert(kernel);
    }

    /// Kernels that start from now on use another of their keys.
    pub fn use_key(&mut self, number: u8) {
        self.operator.key = number;
    }

    pub(super) fn forget_vats(&mut self, kernel: usize) {
        self.operator.roots.retain(|(vat, _)| vat.kernel != kernel);
        let stage = &mut *self.stage.borrow_mut();
        stage
            .vats
            .iter()
            .filter(|(vat, _)| vat.kernel == kernel)
            .for_each(|(vat, _)| stage.oracle.doom(*vat));
    }

    pub(super) fn hear_alarm(&mut self, kernel: usize, text: String) {
        self.say(format_args!("k{kernel} raises an alarm: {text}"));
        self.operator.alarms.push((kernel, text));
    }

    pub fn alarms(&self, kernel: usize) -> Vec<&str> {
        self.operator.alarms.iter().filter(|(from, _)| *from == kernel).map(|(_, text)| &text[..]).collect()
    }

    /// The kernel's state as it is in memory, if it is running.
    pub fn status(&mut self, kernel: usize) -> Option<Status> {
        let machine = self.leader_of(kernel)?;
        self.without_counting_waits(machine, |world| world.peek(machine, |engine| engine.status()))
    }

    /// Whether naming this URL makes a connection a client's.
    pub fn knows_url(&mut self, url: Url) -> bool {
        let machine = self.machine_of(url.kernel);
        self.with_engine(machine, |engine| engine.knows_any_url(&[url.token])) == Some(Some(true))
    }

    pub fn is_fenced(&mut self, kernel: usize) -> bool {
        self.status(kernel).is_some_and(|status| matches!(status.mode, Mode::Fenced { .. }))
    }

    /// A member that says, with no proof, that the kernel's incarnation has ended.
    pub fn disputer(&mut self, kernel: usize) -> Option<usize> {
        let dispute = self.peek(self.leader_of(kernel)?, |engine| engine.kernel().history().dispute())??;
        Some(super::kernel_of(dispute.0))
    }

    /// The members that a copied store waits for.
    pub fn awaited_by(&mut self, kernel: usize) -> Vec<usize> {
        match self.status(kernel).map(|status| status.mode) {
            Some(Mode::Unconfirmed { waiting_for }) => {
                waiting_for.into_iter().map(super::kernel_of).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether a copied store waits for a member that it has retired, or whose incarnation has ended.
    pub(crate) fn waits_in_vain(&mut self, kernel: usize) -> bool {
        self.awaited_by(kernel).into_iter().any(|peer| {
            self.peer(kernel, peer).is_some_and(|it| {
                let was_met = peer != self.rogue() && it.incarnation > Incarnation(0);
                it.retired || was_met && self.operator.has_ended(peer, it.incarnation)
            })
        })
    }

    pub(crate) fn is_superseded(&self, kernel: usize) -> bool {
        self.copies_of(kernel)
            .any(|machine| self.machines[machine].leader.as_ref().is_some_and(|leader| leader.is_superseded))
    }

    /// Deploys a vat. Once that is done, it is in [`World::roots`].
    pub fn order_vat(&mut self, kernel: usize) -> Vat {
        let mut stage = self.stage.borrow_mut();
        let vat = Vat { kernel, number: stage.vats.len() as u32 };
        stage.vats.push((vat, None));
        drop(stage);
        let body =
            Payload { number: vat.number, task: Task::Nothing, labels: [][..].into(), padding: 0 }.encode();
        let args = ClientValue { body, refs: vec![] };
        self.command(
            kernel,
            Command::Deploy { vat: vat_name(vat), module: b"0".to_vec(), args },
            move |world, answer| {
                let root = world.stage.borrow().vats[vat.number as usize].1;
                if let (Ok(Answer::Url(token)), Some(root)) = (answer, root) {
                    world
                        .operator
                        .roots
                        .push((vat, Url { kernel, token, label: Label::new(root, Kind::Object) }));
                }
            },
        );
        vat
    }

    pub fn roots(&self) -> &[(Vat, Url)] {
        &self.operator.roots
    }

    pub fn take_renewed(&mut self) -> BTreeSet<usize> {
        std::mem::take(&mut self.operator.renewed)
    }

    /// Asks for the name of the object behind `url`. `then` is not called if the kernel refuses.
    pub fn order_name(&mut self, url: Url, then: impl FnOnce(&mut World, Name) + 'static) {
        self.command(url.kernel, Command::Share { url: url.token }, |world, answer| {
            if let Ok(Answer::Name(name)) = answer {
                then(world, name);
            }
        });
    }

    /// Makes a pinned URL in `kernel` for the object behind `url`. `then` is not called if either side refuses.
    pub fn order_import(&mut self, url: Url, kernel: usize, then: impl FnOnce(&mut World, Url) + 'static) {
        self.stage.borrow_mut().oracle.import(url.label.id, kernel);
        self.order_name(url, move |world, name| {
            let request = Request::Admin(Box::new(Command::Import { name }));
            world.submit(kernel, request, move |world, reply, was_repeated| {
                let Ok(Answer::Url(token)) = admin_answer(reply) else {
                    return world.operator.unanswered_imports.extend(was_repeated.then_some((kernel, name)));
                };
                let imported = Url { kernel, token, ..url };
                world.note_pin(imported);
                then(world, imported);
            });
        });
    }

    /// Repeats an import whose answer was lost, and revokes the URL that the kernel gives or names.
    pub fn undo_import(&mut self, kernel: usize, name: Name) {
        match self.try_admin(kernel, Command::Import { name }) {
            Ok(Answer::Url(token)) => _ = self.ask(kernel, Request::Revoke(token)),
            Ok(other) => panic!("an import was answered with {other:?}"),
            Err(refusal) => {
                let Some((_, id)) = refusal.0.split_once("`vatkeep url revoke ") else { return };
                let id = id.trim_end_matches('`').parse().expect("the advice ends with a URL's ID");
                self.admin(kernel, Command::RevokeUrl { id });
            }
        }
    }

    pub(crate) fn note_pin(&mut self, url: Url) {
        self.operator.pinned.push(url);
    }

    pub fn order_termination(&mut self, vat: Vat) {
        self.stage.borrow_mut().oracle.doom(vat);
        let Operator { roots, pinned, .. } = &mut self.operator;
        pinned.extend(roots.extract_if(.., |(other, _)| *other == vat).map(|(_, url)| url));
        self.command(vat.kernel, Command::Terminate { vat: vat_name(vat) }, |_, _| {});
    }

    pub fn order_upgrade(&mut self, vat: Vat) {
        let module = vec![self.rng.u8(..4)];
        let args = ClientValue { body: vec![0x80], refs: vec![] };
        self.command(vat.kernel, Command::Upgrade { vat: vat_name(vat), module, args }, |_, _| {});
    }

    pub fn order_retirement(&mut self, kernel: usize, peer: usize) {
        self.stage.borrow_mut().oracle.retire(kernel, peer);
        self.operator.retired.insert((kernel, peer));
        self.command(kernel, Command::RetirePeer { peer: kernel_id(peer) }, |_, _| {});
    }

    pub fn order_release(&mut self, kernel: usize, peer: usize) {
        self.command(kernel, Command::ReleasePeer { peer: kernel_id(peer) }, |_, _| {});
    }

    pub(crate) fn has_heard_rogue(&self) -> bool {
        self.operator.has_heard_rogue
    }

    /// Has each side of a retirement retire the other, also if a lost disk has made it forget.
    pub(crate) fn complete_retirements(&mut self) {
        for (a, b) in self.operator.retired.clone() {
            for (kernel, peer) in [(a, b), (b, a)] {
                let is_running = kernel != self.rogue() && self.leader_of(kernel).is_some();
                if is_running && !self.peer(kernel, peer).is_some_and(|info| info.retired) {
                    self.order_retirement(kernel, peer);
                }
            }
        }
    }

    /// Retries or cancels each suspended call that has trapped.
    pub fn order_retries(&mut self, kernel: usize) {
        let paging = vatkeep_kernel::admin::Paging { from: 0, limit: 1000 };
        self.list_stuck_calls(kernel, paging);
    }

    fn list_stuck_calls(&mut self, kernel: usize, paging: vatkeep_kernel::admin::Paging) {
        self.command(kernel, Command::Calls { vat: None, stuck: true, paging }, move |world, answer| {
            let Ok(Answer::Calls(page)) = answer else { return };
            for id in page.rows.iter().filter(|call| call.trapped.is_some()).map(|call| call.id) {
                let command =
                    if world.rng.bool() { Command::RetryCall { id } } else { Command::CancelCall { id } };
                world.command(kernel, command, |_, _| {});
            }
            if let Some(from) = page.next {
                world.list_stuck_calls(kernel, vatkeep_kernel::admin::Paging { from, ..paging });
            }
        });
    }
}
