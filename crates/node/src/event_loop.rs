//! The kernel thread's loop. It sleeps until there is input or a timer is due, and never polls.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use rustix::io::Errno;
use vatkeep_copies::Copies;
use vatkeep_gateway::{Port, Role};
use vatkeep_kernel::admin::AdminError;
use vatkeep_store::{Disk, DueSync, Error, Event, Tenure};
use vatkeep_wire::Incarnation;

use crate::{
    archiving::LastEntries,
    boot::{Standby, boot, unless_unreadable},
    help::{Help, Load},
    home::Home,
    keeper::Keeper,
    logs::VatLogs,
    mailbox::Input,
    queries::View,
    relay::Lead,
    relief::Chore,
    running::Running,
    shared::{Condition, Shared, lock},
};

/// How long a stopping kernel waits for its last records.
const STOP_PATIENCE_US: u64 = 2_000_000;
/// How often a leader that cannot run a vat says so to its copy.
const STEP_ASIDE_GAP_US: u64 = 1_000_000;
/// How long a sync may keep the loop before another thread takes it. With copies, the followers could be committing.
const PATIENCE: Duration = Duration::from_millis(100);
const PATIENCE_WITH_COPIES: Duration = Duration::from_millis(20);

pub(crate) struct EventLoop {
    shared: Arc<Shared>,
    port: Port,
    running: Option<Running>,
    standby: Option<Standby>,
    /// After `running`, which must be dropped first.
    keeper: Option<Keeper>,
    _last_entries: LastEntries,
    disk: Arc<dyn Disk>,
    logs: VatLogs,
    inputs: Vec<Input>,
    stop_by_us: Option<u64>,
    is_handing_over: bool,
    is_supplanted: bool,
    waits_for_archive: bool,
    step_aside_at_us: u64,
    /// The other copy that leads.
    leader: Option<u64>,
    /// As the port was last told.
    refusal: Option<vatkeep_kernel::Refusal>,
    load: Load,
    /// The last chore was to read for the copy.
    was_reading: bool,
    /// Last, so that the gateway outlasts the store.
    home: Home,
}

impl EventLoop {
    pub fn new(shared: Arc<Shared>, home: Home, port: Port, disk: Arc<dyn Disk>) -> Result<Self> {
        let keeper = Some(Keeper::start(&shared, disk.clone(), false)?);
        let this = Self {
            _last_entries: LastEntries(shared.clone()),
            shared,
            port,
            running: None,
            standby: None,
            keeper,
            disk,
            logs: VatLogs::default(),
            inputs: Vec::new(),
            stop_by_us: None,
            is_handing_over: false,
            is_supplanted: false,
            waits_for_archive: false,
            step_aside_at_us: 0,
            leader: None,
            refusal: None,
            load: Load::default(),
            was_reading: false,
            home,
        };
        this.list_copies();
        Ok(this)
    }

    /// Runs until it has stopped, or has a chore for its own thread. After that, call it again.
    pub fn run(&mut self) -> Result<Option<Chore>> {
        let shared = self.shared.clone();
        let _context = shared.home.enter();
        shared.mailbox.set_shelved(false);
        let mut is_turn_due = if std::mem::take(&mut self.was_reading) {
            shared.mailbox.has_mail()
                || self.has_work()
                || self.deadline().is_some_and(|at| at <= Instant::now())
        } else {
            if self.running.as_ref().is_some_and(|running| running.engine.is_watching()) {
                self.home.look();
            }
            self.step(Self::take_inputs)?;
            false
        };
        while !self.has_stopped() {
            if !std::mem::take(&mut is_turn_due) {
                self.pause();
                self.was_reading = self.home.take_news();
            }
            if self.was_reading {
                let reading = self.home.loan.as_ref().expect("only a loan has news").reading();
                return Ok(Some(self.leave_for(reading)));
            }
            self.step(Self::take_inputs)?;
            self.step(Self::turn)?;
            if let Some(mut sync) = self.running.as_mut().and_then(|running| running.log.due_sync.take()) {
                self.home.loan = self.home.loan.take().or_else(|| self.keeper.as_ref()?.lend_reading());
                if let Some(loan) = &mut self.home.loan {
                    sync = loan.after(sync);
                }
                return Ok(Some(self.leave_for(sync)));
            }
        }
        self.home.write_last_replies();
        Ok(None)
    }

    fn leave_for(&self, work: DueSync) -> Chore {
        self.shared.mailbox.set_shelved(true);
        Chore { work, patience: if self.copies().is_some() { PATIENCE_WITH_COPIES } else { PATIENCE } }
    }

    fn has_work(&self) -> bool {
        !self.inputs.is_empty()
            || self.stop_by_us.is_none() && self.running.as_ref().is_some_and(Running::is_ready)
    }

    fn deadline(&self) -> Option<Instant> {
        let wake_at_us = self.stop_by_us.or_else(|| self.running.as_ref()?.wake_at())?;
        self.shared.started.checked_add(Duration::from_micros(wake_at_us))
    }

    /// Takes in what the sockets have, after sleeping if there is nothing to do.
    fn pause(&mut self) {
        if let Some(percent) = self.load.review(self.shared.started.elapsed().as_micros() as u64) {
            self.running.iter_mut().for_each(|running| running.engine.note_load(percent));
        }
        let is_apart = self.home.set_apart(self.load.help == Help::SyncsAndSockets);
        self.running.iter_mut().for_each(|running| running.set_help(self.load.help, is_apart));
        let mailbox = &self.shared.mailbox;
        if self.has_work() {
            self.home.look();
        } else if let Some(until) = self.running.as_ref().and_then(Running::rests_until) {
            self.home.rest(mailbox, until);
        } else {
            if self.running.as_ref().is_some_and(|it| !it.engine.has_batch() && !it.engine.is_watching()) {
                mailbox.ignore_free_log();
            }
            self.home.wait(mailbox, self.deadline());
        }
    }

    fn step(&mut self, step: fn(&mut Self) -> Result<()>) -> Result<()> {
        // Clients first: what goes to peers along with a reply mostly tidies their tables.
        if self.guarded(step)? {
            self.home.run_tasks();
        }
        self.running.iter_mut().for_each(Running::flush);
        self.review_refusal();
        let waits = self.running.as_ref().is_some_and(Running::waits_for_archive);
        if std::mem::replace(&mut self.waits_for_archive, waits) != waits && self.running.is_some() {
            self.review_role(true);
        }
        Ok(())
    }

    fn review_refusal(&mut self) {
        self.running.iter().for_each(|it| self.port.set_restored(it.engine.kernel().restored()));
        let refusal = self.running.as_ref().and_then(|it| it.engine.kernel().refusal_of_clients());
        if refusal != self.refusal {
            self.port.set_refusal(refusal.clone());
            self.refusal = refusal;
        }
    }

    fn list_copies(&self) {
        let members = lock(&self.shared.copies).clone().map(|copies| copies.members).unwrap_or_default();
        let urls = members.into_iter().map(|member| self.shared.roster.client_url(member));
        self.port.set_copies(self.shared.config.id, urls.collect());
    }

    fn has_stopped(&self) -> bool {
        self.stop_by_us.is_some_and(|by_us| {
            self.running.as_ref().is_none_or(|running| running.is_settled() && !self.is_handing_over)
                || self.shared.now().steady_us >= by_us
        })
    }

    /// Runs a step, then the engine's actions. Returns whether any client has a reply to write.
    fn guarded(&mut self, step: fn(&mut Self) -> Result<()>) -> Result<bool> {
        let stepped = unless_unreadable(|| {
            step(self)?;
            Ok(self.running.as_mut().is_some_and(|running| running.act(&mut self.logs)))
        });
        stepped.unwrap_or_else(|error| {
            if let Some(running) = &mut self.running {
                running.log.fail(error.clone());
            }
            self.drop_kernel(Role::Unavailable(error.to_string()));
            Ok(false)
        })
    }

    fn take_inputs(&mut self) -> Result<()> {
        // Inputs are left over only if a read failed half-way through them.
        if self.inputs.is_empty() {
            self.shared.mailbox.take(&mut self.inputs);
            self.inputs.reverse();
        }
        if let Some(running) = &mut self.running {
            running.engine.set_time(self.shared.now());
        }
        while let Some(input) = self.inputs.pop() {
            match (input, &mut self.running) {
                (Input::Kernel(input), Some(running)) if self.stop_by_us.is_none() => running.take(input),
                (Input::Kernel(_), _) => {}
                (Input::Reloaded, _) => self.reload()?,
                (Input::Store { event, has_copies }, _) => self.take_event(event, has_copies)?,
                (Input::StandBy(log), _) => {
                    let last = self.standby.take();
                    self.standby =
                        log.and_then(|(store, through)| Standby::follow(last, &self.shared, &store, through));
                }
                (Input::Admin(command, answerer), _) => {
                    let view = View {
                        shared: &self.shared,
                        running: self.running.as_ref(),
                        copies: self.copies(),
                        logs: &self.logs,
                    };
                    drop(answerer.send(view.answer(command).map_err(AdminError)));
                }
                (Input::Stop, _) => {
                    self.is_handing_over = self.copies().is_some_and(|copies| copies.hand_over(None).is_ok());
                    self.stop_by_us.get_or_insert(self.shared.now().steady_us + STOP_PATIENCE_US);
                }
            }
        }
        Ok(())
    }

    fn turn(&mut self) -> Result<()> {
        let is_failing =
            self.running.as_ref().is_some_and(|running| running.engine.kernel().is_host_failing());
        if is_failing && self.step_aside_at_us <= self.shared.now().steady_us {
            self.step_aside_at_us = self.shared.now().steady_us + STEP_ASIDE_GAP_US;
            self.copies().inspect(|copies| copies.step_aside());
        }
        self.running.as_mut().map_or(Ok(()), |running| running.turn(self.stop_by_us.is_none()))
    }

    fn take_event(&mut self, event: Event, has_copies: bool) -> Result<()> {
        if has_copies != self.copies().is_some() {
            return Ok(());
        }
        match (event, &mut self.running) {
            (Event::Written { ticket }, Some(running)) => running.written(ticket),
            (Event::Durable { ticket, sync_time }, Some(running)) => running.synced(ticket, sync_time)?,
            (Event::Checkpointed, Some(running)) => running.checkpointed(),
            (Event::Written { .. } | Event::Durable { .. } | Event::Checkpointed, None) => {}
            (Event::SpaceLow(is_low), _) => self.set_space_low(is_low),
            (Event::Damage(error), _) => {
                let text = |error| {
                    let next = match error {
                        Error::Removed(_) => "Take a backup now: the next start will not find it",
                        _ => "The kernel will stop when it needs that page",
                    };
                    format!("a check in the background found that {error}. {next}")
                };
                self.shared.alarm(Condition::Damage, error.map(text));
            }
            (Event::Lead(tenure), _) => self.lead(tenure)?,
            (Event::Stopped { why, fatal: true }, _) => {
                bail!("{}: {why}", self.shared.dir.store_path().display())
            }
            (Event::Follow { leader }, _) => self.follow(leader),
            (Event::Incarnation(number), _) => self.note_incarnation(Incarnation(number))?,
            (Event::Stopped { why, .. }, _) if has_copies => {
                tracing::info!("this copy no longer leads: {why}");
                self.drop_kernel(Role::Unavailable(why));
            }
            (Event::Stopped { why, .. }, _) => {
                lock(&self.shared.figures).disk_errors += 1;
                self.shared
                    .alarm(Condition::Store, Some(format!("the kernel is waiting for its store: {why}")));
                self.drop_kernel(Role::Unavailable(why));
            }
        }
        Ok(())
    }

    /// Inlined, its large stack frame would be probed page by page at every turn of the loop.
    #[inline(never)]
    fn lead(&mut self, Tenure { store, copied, is_space_low, dating, mut log }: Tenure) -> Result<()> {
        let (copies, standby) = (self.copies().map(Copies::status), self.standby.take());
        let booted = match unless_unreadable(|| boot(&self.shared, &store, copied, copies, standby, dating)) {
            Ok(Ok(booted)) => booted,
            Ok(Err(error)) => return as_passing(error).map(|error| log.fail(error)),
            Err(error) => {
                log.fail(error);
                return Ok(());
            }
        };
        let mut figures = lock(&self.shared.figures);
        figures.boots += 1;
        figures.store = Some(store);
        drop(figures);
        let running = Running::new(self.shared.clone(), self.port.clone(), booted, log);
        // The boot's own record comes before any input.
        self.running.insert(running).turn(false)?;
        self.running.iter_mut().for_each(Running::reload);
        self.shared.alarm(Condition::Store, None);
        self.set_space_low(is_space_low);
        self.port.set_term(self.copies().map_or(0, |copies| copies.status().term));
        self.review_refusal();
        self.review_role(true);
        self.shared.relays.set_lead(Lead::Here);
        Ok(())
    }

    /// Another machine may have this kernel's place, and then no peer would ever take what this one confirmed.
    fn review_role(&mut self, has_changed: bool) {
        let why = "the governors have admitted another key for this kernel; unless another machine has taken its place, run \
            `vatkeep key rotate`, and have them admit `vatkeep member card`";
        let is_supplanted = self.shared.roster.is_supplanted();
        if std::mem::replace(&mut self.is_supplanted, is_supplanted) != is_supplanted || has_changed {
            let wait = "the kernel is waiting until its archive could restore this start";
            let why = is_supplanted.then_some(why).or(self.waits_for_archive.then_some(wait));
            self.port.set_role(why.map_or(Role::Serving, |why| Role::Unavailable(why.into())));
        }
    }

    fn set_space_low(&mut self, is_low: bool) {
        if let Some(running) = &mut self.running {
            running.engine.set_space_low(is_low);
            let text = "the disk is full; new calls are refused until there is space";
            self.shared.alarm(Condition::Space, is_low.then(|| text.into()));
        }
    }

    fn follow(&mut self, leader: Option<u64>) {
        let members = lock(&self.shared.copies).clone().map(|copies| copies.members).unwrap_or_default();
        let leading = members.into_iter().find(|member| Some(member.number) == leader);
        self.leader = leader;
        self.drop_kernel(Role::Follower {
            leader: leading.map(|member| self.shared.roster.client_url(member)),
        });
    }

    /// The leader has settled which incarnation this is. A request kept until this copy led would end that one.
    fn note_incarnation(&self, incarnation: Incarnation) -> Result<()> {
        let dir = &self.shared.dir;
        // A full disk must not stop the process.
        dir.note_incarnation(incarnation).or_else(|error| {
            tracing::warn!("cannot note the incarnation: {error:#}");
            dir.cancel_new_incarnation()
        })
    }

    fn reload(&mut self) -> Result<()> {
        // It was begun with the old key.
        self.standby = None;
        self.list_copies();
        if let Some(running) = &mut self.running {
            running.reload();
            self.review_role(false);
        } else if self.leader.is_some() {
            self.follow(self.leader);
        }
        let Some(config) = lock(&self.shared.copies).clone() else { return Ok(()) };
        match &self.keeper {
            Some(keeper) if keeper.copies().is_some() => keeper.set_members(&config),
            _ => {
                let was_serving = self.running.is_some();
                self.drop_kernel(Role::Unavailable("the kernel is adding copies".into()));
                self.keeper = None;
                self.keeper = Some(Keeper::start(&self.shared, self.disk.clone(), was_serving)?);
            }
        }
        Ok(())
    }

    fn copies(&self) -> Option<&Copies> {
        self.keeper.as_ref()?.copies()
    }

    fn drop_kernel(&mut self, role: Role) {
        self.shared.relays.set_lead(self.leader.map_or(Lead::Unknown, Lead::At));
        self.port.set_role(role);
        (self.running, self.home.loan) = (None, None);
        self.shared.alarm(Condition::Space, None);
        lock(&self.shared.figures).store = None;
    }
}

/// A boot also reads the directory's own files. If the machine failed at that, it is tried again like a failed read of the store.
fn as_passing(error: anyhow::Error) -> Result<Error> {
    let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
    match cause.and_then(Errno::from_io_error) {
        Some(errno @ (Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::IO)) => {
            Ok(Error::Io { kind: errno.kind(), message: format!("{error:#}") })
        }
        _ => Err(error),
    }
}
