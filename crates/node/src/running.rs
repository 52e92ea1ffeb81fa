//! One kernel's life in this process, from a boot until its store fails, it is deposed or the process stops.
//! Dropping it closes its connections and discards every output that was not yet durable.

use std::{
    collections::VecDeque,
    mem::take,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use tokio::sync::oneshot;
use vatkeep_engine::{Action, Engine, Handover, Record, Side};
use vatkeep_gateway::{Input as ClientInput, Port};
use vatkeep_kernel::{
    Reply, Request, RequestId, StreamId,
    admin::{AdminError, Command},
};
use vatkeep_store::{Append, Reader};
use vatkeep_wire::Token;

use crate::{
    appender::Appender,
    archiving::Archiving,
    boot::{Booted, Unnoted},
    errands::Errands,
    help::Help,
    logs::VatLogs,
    mailbox::KernelInput,
    roster,
    shared::{Shared, lock},
    sockets::Sockets,
};

/// The port is locked while it is given replies.
const REPLIES_AT_ONCE: usize = 128;

/// How long cranks run between two looks at the sockets.
const WORK_SLICE_US: u64 = 200;
/// While clients are queueing, a slice is several times as long as the last look, within these bounds. So those who
/// send without pause, and are refused, cannot take the thread from the cranks.
const SLICE_PER_LOOK: u64 = 3;
const QUEUEING_SLICE_US: (u64, u64) = (200, 4000);
/// Beside a longer sync, waking another thread for it costs little.
const QUICK_SYNC: Duration = Duration::from_millis(5);
const ARCHIVE_LOOK_US: u64 = 5_000;

pub(crate) struct Running {
    shared: Arc<Shared>,
    port: Port,
    tenure: u64,
    pub engine: Engine,
    pub log: Appender,
    reader: Reader,
    errands: Errands,
    /// New connections whose URLs are being fetched.
    shown: Vec<(Vec<Token>, oneshot::Sender<bool>)>,
    sockets: Sockets,
    unnoted: Option<Unnoted>,
    roster: roster::Row,
    archiving: Archiving,
    /// The last durable record, while the gate waits for the archive.
    withheld: Option<u64>,
    /// Records that wait for `urls.revoked`, each with the lines that had been asked for by then. If the store had what the
    /// list lacks, a repeat after a crash would be confirmed and never listed.
    unlisted: VecDeque<(Record, Handover, u64)>,
    /// When the last turn ended, if it left work.
    busy_since_us: Option<u64>,
    /// Until it is over.
    muster_began_us: Option<u64>,
    /// Input that just misses a batch waits for a whole sync more. So a busy kernel that has run out of work looks at its
    /// sockets again before it seals. It does so only once, since at the busiest every look finds more.
    is_at_last_look: bool,
    /// Cranks have run, or the gate has opened, since the last turn ended.
    is_look_due: bool,
    help: Help,
    open_errands: usize,
}

impl Running {
    pub fn new(
        shared: Arc<Shared>,
        port: Port,
        Booted { engine, reader, unnoted }: Booted,
        log: Box<dyn Append>,
    ) -> Self {
        let tenure = lock(&shared.figures).boots;
        let sockets = Sockets::new(shared.clone());
        Self {
            errands: Errands::new(shared.clone(), tenure),
            muster_began_us: engine.is_mustering().then(|| shared.now().steady_us),
            shown: Vec::new(),
            archiving: Archiving::new(&shared),
            shared,
            port,
            tenure,
            engine,
            log: Appender::new(log),
            reader,
            sockets,
            unnoted: Some(unnoted),
            roster: Default::default(),
            withheld: None,
            unlisted: VecDeque::new(),
            busy_since_us: None,
            is_at_last_look: false,
            is_look_due: false,
            help: Help::None,
            open_errands: 0,
        }
    }

    pub fn take(&mut self, input: KernelInput) {
        let engine = &mut self.engine;
        match input {
            KernelInput::Clients(batch) => {
                let order = batch.order;
                for input in batch {
                    match input {
                        ClientInput::Request(id, request) => {
                            self.request(order.stream_of(&request), id, request)
                        }
                        ClientInput::Cancel(id) => self.engine.cancel_request(id),
                    }
                }
            }
            KernelInput::Shown(tokens, answerer) => self.judge_urls(tokens, answerer),
            KernelInput::Hindrance { probe, answerer } => {
                if probe {
                    engine.probe_store();
                }
                drop(answerer.send(engine.kernel().hindrance().map(str::to_owned)));
            }
            KernelInput::Recall(memory, done) => {
                memory.tell(engine.kernel_mut());
                let _stopping = done.send(());
            }
            KernelInput::Deeds(deeds) => deeds.offer(engine.kernel_mut(), None),
            KernelInput::Listed => {}
            KernelInput::Ready(conn) => self.sockets.poll(engine, conn),
            KernelInput::Pumped(conn) => self.sockets.take(engine, conn),
            KernelInput::Accepted(offer) if offer.is_offer => self.sockets.consider(engine, offer),
            KernelInput::Accepted(connection) | KernelInput::OfferTaken(connection) => {
                self.sockets.adopt(engine, connection, Side::Accepted)
            }
            KernelInput::OfferDue(peer) => self.sockets.offer(engine, peer),
            KernelInput::ProbeDue(peer) => self.sockets.probe(engine, peer),
            KernelInput::DialIsUntaken(peer) => engine.dial_is_untaken(peer),
            KernelInput::Dialled(_, Ok(connection)) => self.sockets.adopt(engine, connection, Side::Dialled),
            KernelInput::Dialled(peer, Err(why)) => self.sockets.dial_failed(engine, peer, why),
            KernelInput::Compiled { tenure, .. } | KernelInput::ErrandDone { tenure, .. }
                if tenure != self.tenure => {}
            KernelInput::ErrandDone { id, .. } => {
                self.open_errands -= 1;
                engine.errand_done(id);
                for (tokens, answerer) in take(&mut self.shown) {
                    self.judge_urls(tokens, answerer);
                }
            }
            KernelInput::Compiled { id, request: Ok(request), .. } => engine.request(id, request),
            KernelInput::Compiled { id, request: Err(why), .. } => {
                self.port.reply([(id, Reply::Admin(Box::new(Err(AdminError(why)))))]);
            }
            KernelInput::Acted(what) => {
                engine.record_action(what);
                self.engine.keep_nothing_back();
            }
        }
    }

    fn judge_urls(&mut self, tokens: Vec<Token>, answerer: oneshot::Sender<bool>) {
        match self.engine.knows_any_url(&tokens) {
            Some(is_known) => _ = answerer.send(is_known),
            None => self.shown.push((tokens, answerer)),
        }
    }

    fn request(&mut self, stream: StreamId, id: RequestId, request: Request) {
        if module_of(&request).is_some() {
            let (shared, tenure) = (self.shared.clone(), self.tenure);
            self.shared.side.spawn_blocking(move || {
                let compiled = shared.compiler.prepare(module_of(&request).expect("checked above"));
                shared.mailbox.tell(KernelInput::Compiled { tenure, id, request: compiled.map(|_| request) });
            });
        } else {
            self.engine.request_on(stream, id, request);
        }
    }

    /// Call it after the boot's record too, and before any peer is let in.
    pub fn reload(&mut self) {
        self.roster.exchange(&self.shared, &mut self.engine);
        self.engine.set_roster(&self.shared.members().others(self.shared.config.id));
        self.engine.set_hidden(crate::offers::is_hidden(&self.shared));
        self.sockets.close_withdrawn(&mut self.engine);
    }

    /// Whether it has for so long that requests had better be refused.
    pub fn waits_for_archive(&self) -> bool {
        self.withheld.is_some() && self.archiving.is_long_awaited()
    }

    pub fn checkpointed(&mut self) {
        if self.reader.advance() {
            self.engine.checkpointed();
        }
    }

    pub fn written(&mut self, ticket: u64) {
        if let Some(number) = self.log.record_of(ticket) {
            self.engine.written(number);
        }
    }

    pub fn synced(&mut self, ticket: u64, time: Duration) -> Result<()> {
        lock(&self.shared.figures).synced(time);
        self.engine.note_sync_time(time);
        self.log.synced(ticket);
        self.open_gate()
    }

    /// Gives the log the records that are due, once no restore could take back their revocations and pins.
    fn append_listed(&mut self, may_block: bool) {
        if let Some(news) = self.engine.kernel().take_url_news() {
            self.shared.spread_revocations(news);
        }
        let (revocations, may_block) =
            (&self.shared.office.revocations, may_block && self.unlisted.is_empty());
        self.engine
            .append_due(|record, handover| self.unlisted.push_back((record, handover, revocations.asked())));
        let mut next = || self.unlisted.pop_front_if(|(.., asked)| revocations.has_saved(*asked));
        while let Some((mut record, handover, _)) = next() {
            self.archiving.mark(&self.shared, &mut record.bytes);
            self.log.append(record, handover, may_block);
        }
    }

    fn open_gate(&mut self) -> Result<()> {
        let Some(number) = self.log.take_durable().or(self.withheld.take()) else { return Ok(()) };
        if let Some(Unnoted { incarnation, was_pending }) = self.unnoted.take() {
            self.log.set_incarnation(incarnation.0);
            if was_pending {
                self.shared.dir.note_incarnation(incarnation).context("cannot note the new incarnation")?;
            }
        }
        self.roster.durable(&self.shared, number);
        self.archiving.durable(&self.shared, &self.engine);
        if self.archiving.is_awaited() {
            self.withheld = Some(number);
            return Ok(());
        }
        self.engine.durable(number);
        self.is_look_due = true;
        Ok(())
    }

    /// Runs a slice of cranks if any may be ready, and seals if the batch has ended.
    pub fn turn(&mut self, may_work: bool) -> Result<()> {
        let now = self.shared.now();
        self.engine.set_time(now);
        if may_work && (self.engine.is_ready() || self.engine.work_at().is_some_and(|at| at <= now.steady_us))
        {
            self.engine.work(self.slice_us(now.steady_us));
            self.is_look_due = true;
        }
        let expects_more = may_work && self.engine.expects_more();
        self.is_at_last_look = take(&mut self.is_look_due) && expects_more && !self.is_at_last_look;
        if !self.is_at_last_look && self.engine.ends_batch() {
            self.engine.seal();
        }
        if !may_work {
            self.engine.keep_nothing_back();
        }
        if self.port.set_level(self.engine.kernel().door_level()) {
            self.engine.kernel_mut().note_refusals();
        }
        self.append_listed(may_work && self.may_block());
        self.archiving.review(&self.shared, &self.engine);
        if self.engine.has_mustered() {
            self.log.note_mustered();
            if let Some(began_us) = self.muster_began_us.take() {
                tracing::info!("greeted the members in {} ms", (now.steady_us - began_us) / 1000);
            }
        }
        let ended_us = self.shared.now().steady_us;
        self.port.note_turn(Duration::from_micros(ended_us - now.steady_us));
        self.busy_since_us = self.engine.is_ready().then_some(ended_us);
        self.open_gate()?;
        // A batch may have waited for a record that only now counts as durable, and no input need come to seal it.
        self.is_at_last_look |= self.is_look_due && self.engine.has_batch();
        Ok(())
    }

    /// Whether the thread has nothing better to do than to sync.
    fn may_block(&self) -> bool {
        self.help == Help::None
            && !self.engine.is_ready()
            && self.open_errands == 0
            && self.log.waiting_since.is_none()
            && self.engine.recent_sync_time() < QUICK_SYNC
    }

    pub fn set_help(&mut self, help: Help, is_home_apart: bool) {
        self.help = help;
        self.sockets.set_apart(is_home_apart);
    }

    fn slice_us(&self, now_us: u64) -> u64 {
        match self.busy_since_us.filter(|_| self.engine.kernel().clients_are_queueing()) {
            Some(since_us) => {
                (SLICE_PER_LOOK * (now_us - since_us)).clamp(QUEUEING_SLICE_US.0, QUEUEING_SLICE_US.1)
            }
            None => WORK_SLICE_US,
        }
    }

    /// Whether a turn would get something done now. Work that is only waiting to be sealed waits for the log.
    pub fn is_ready(&self) -> bool {
        let is_due = || self.engine.work_at().is_some_and(|at_us| at_us <= self.shared.now().steady_us);
        self.is_at_last_look || self.engine.is_ready() || (!self.engine.has_batch() && is_due())
    }

    pub fn wake_at(&self) -> Option<u64> {
        let look_at = self.withheld.map(|_| self.shared.now().steady_us + ARCHIVE_LOOK_US);
        self.engine.wake_at().into_iter().chain(look_at).min()
    }

    pub fn rests_until(&self) -> Option<Instant> {
        let until = self.shared.started + Duration::from_micros(self.engine.rests_until()?);
        (until > Instant::now()).then_some(until)
    }

    /// Everything that has run is durable.
    pub fn is_settled(&self) -> bool {
        !self.engine.has_batch() && self.engine.is_synced()
    }

    fn start_errands(&mut self) {
        while let Some(errand) = self.engine.kernel().next_errand() {
            self.open_errands += 1;
            self.errands.start(errand);
        }
    }

    /// Carries out the engine's actions. Returns whether any client has a reply to write.
    pub fn act(&mut self, logs: &mut VatLogs) -> bool {
        self.start_errands();
        let (mut has_replied, mut replies) = (false, Vec::new());
        while let Some(action) = self.engine.next_action() {
            match action {
                Action::Reply(id, reply) => {
                    replies.push((id, reply));
                    has_replied = true;
                    if replies.len() == REPLIES_AT_ONCE {
                        self.port.reply(replies.drain(..));
                    }
                }
                Action::Write(conn) => self.sockets.queue(&mut self.engine, conn),
                Action::Doubt(conn) => self.sockets.doubt(&mut self.engine, conn),
                Action::Dial(peer) => self.sockets.dial(&self.engine, peer),
                Action::Connected(conn, peer) => self.sockets.connected(conn, peer),
                Action::Close { conn, peer, why, last_bytes } => {
                    self.sockets.close(&self.engine, conn, peer, &why, last_bytes)
                }
                Action::Log { vat, level, text } => logs.push(self.shared.now().wall, vat, level, text),
                Action::Alarm(text) => {
                    let text = self.shared.roster.with_names(&text);
                    lock(&self.shared.alarms).raise(text)
                }
                Action::GaveUp(peer) => {
                    tracing::error!("{}", given_up(&self.shared.members().describe(peer)))
                }
            }
        }
        if !replies.is_empty() {
            self.port.reply(replies);
        }
        let figures = &mut *lock(&self.shared.figures);
        figures.note_wait(self.log.waiting_since);
        figures.links = self.engine.counters();
        let is_behind = self.engine.kernel().is_stalled();
        figures.stalls.note(|| self.shared.now().steady_us, is_behind, self.reader.waited_us());
        has_replied
    }

    /// Writes what `act` has queued for peers.
    pub fn flush(&mut self) {
        self.sockets.flush();
    }
}

pub(crate) fn given_up(peer: &str) -> String {
    format!("{peer} has long been unreachable; it is dialled less often, and nothing is discarded")
}

fn module_of(request: &Request) -> Option<&[u8]> {
    match request {
        Request::By(by) => module_of(&by.1),
        Request::Admin(command) => match &**command {
            Command::Deploy { module, .. } | Command::Upgrade { module, .. } => Some(module),
            _ => None,
        },
        _ => None,
    }
}
