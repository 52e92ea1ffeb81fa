//! One copy, from the start of its process to the end: it opens the store, and opens it again after each failure.
//!
//! The store is never opened while a job on the last one is still out. A damaged store is erased only once the
//! others are known to hold all that was confirmed, so a fault that strikes all three destroys nothing.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use fastrand::Rng;
use vatkeep_store::{Clocks, Disk, Entries, Entry, Error, Options, Result, SimDisk, Store, Throttle};

use crate::{
    Config, Output, Packets, Status, Trouble,
    leaving::Leaving,
    measures::Times,
    message::{Envelope, Pledge},
    refusal::Refusal,
    running::{Held, Running},
    transfer::Reading,
};

pub(crate) const BEATS_PER_TICK: u64 = 4;
pub(crate) const NAP_BEATS: u64 = 2;
const RETRY_TICKS: u64 = 5;
/// A copy that is so late has stalled.
const STALL_TICKS: u64 = 4;
/// For how long a copy that has stepped aside is passed over the first time. It doubles each time, up to a limit.
const UNFIT_TICKS: u64 = 600;
const MOST_UNFIT_DOUBLINGS: u32 = 6;

/// The step that the kernel's thread is in, and the oldest read that a call waits for. Each is any number that changes
/// when that ends, or `None` if there is none.
pub type InHand = [Option<u64>; 2];

/// When a copy next needs its clock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rest {
    /// At the next beat: it leads under steady traffic, or may soon have to act on a leader's silence.
    Alert,
    /// At this beat or the next tick, and it counts the beats meanwhile: it leads under steady traffic, and nothing
    /// holds it up. Each record puts that beat off.
    Napping(u64),
    /// At the next tick, but it counts the beats meanwhile, so that it knows in which one its leader fell silent.
    Dozing,
    /// At the next tick. Whatever it hears meanwhile counts as heard in the last beat, so no silence is overstated.
    Asleep,
}

impl Rest {
    fn beats_after(self, beat: u64) -> u64 {
        let to_tick = BEATS_PER_TICK - beat % BEATS_PER_TICK;
        match self {
            Self::Alert => 1,
            Self::Napping(until) => until.saturating_sub(beat).clamp(1, to_tick),
            Self::Dozing | Self::Asleep => to_tick,
        }
    }
}

/// What outlasts one opening of the store.
pub(crate) struct Context {
    pub config: Config,
    pub rng: Rng,
    pub outputs: VecDeque<Output>,
    pub now_us: u64,
    pub beat: u64,
    pub tick: u64,
    pub tenures: u64,
    pub elections_won: u64,
    pub checkpoints_received: u64,
    pub disk_errors: u64,
    /// The tick at which the store last failed, and how.
    pub failure: Option<(u64, Trouble)>,
    /// As the operator was last told.
    noted_trouble: Option<Trouble>,
    /// How many notices there have been, and the last.
    pub notice: (u64, Bytes),
    pub syncs: Times,
    /// `None` in a tick that is being made up.
    pub in_hand: Option<InHand>,
    /// When the job that is out in [`Lane::Maintain`] began.
    pub maintaining_since_us: Option<u64>,
    pub has_certificate_expired: bool,
    pub clocks: Option<(Clocks, RangeInclusive<u64>)>,
    /// A leader has said which incarnation runs. From then on this process heeds and passes on no request to end one.
    pub is_incarnation_settled: bool,
    /// This process began as the kernel's only copy.
    pub was_alone: bool,
    /// This copy, or one that it has joined, has been up ever since a kernel [mustered](Core::note_mustered).
    pub has_stayed_up: bool,
    pub unfit_until_tick: u64,
    /// The last term that this process led before it found that it had gone back in time.
    pub lost_term: Option<u64>,
    /// What this copy had promised when its store failed, until it promises more.
    pub pledge: Option<Pledge>,
    /// What its store held then.
    pub held: Option<Held>,
    /// A write has found the disk full, so this copy takes nothing from a leader until its log has this much room.
    pub awaited_bytes: Option<u64>,
    pub refusal: Refusal,
    /// The one that this process leaves.
    pub stop_token: Option<u64>,
}

impl Context {
    pub fn beat_us(&self) -> u64 {
        self.config.tick_us / BEATS_PER_TICK
    }

    pub fn beats_to_tick(&self) -> u64 {
        BEATS_PER_TICK - self.beat % BEATS_PER_TICK
    }

    pub fn awaits_room(&self) -> bool {
        self.awaited_bytes.is_some() || self.refusal.is_pausing()
    }

    pub fn post(&mut self, envelope: &Envelope) {
        self.outputs.push_back(Output::Send { to: envelope.to, bytes: envelope.encode() });
    }

    pub fn note(&mut self, text: String) {
        self.outputs.push_back(Output::Note(text));
    }

    /// Returns whether it is news.
    pub fn set_trouble(&mut self, trouble: Option<Trouble>) -> bool {
        let is_news = std::mem::replace(&mut self.noted_trouble, trouble) != trouble;
        if is_news {
            self.note(trouble.map_or("this copy's trouble has passed".into(), |it| {
                format!("this copy is not sound: {it}")
            }));
        }
        is_news
    }
}

pub struct Core {
    disk: Arc<dyn Disk>,
    options: Options,
    context: Context,
    running: Option<Running>,
    leaving: Option<Leaving>,
    /// Why the store is closed. While it is damaged, `running` only listens, on an empty stand-in.
    trouble: Option<Error>,
    openings: u64,
    busy: [bool; 3],
    retry_tick: u64,
    room_tick: u64,
    times_unfit: u32,
    wake_at: u64,
    rest: Rest,
    sleep_beats: u64,
    /// So many ticks from `wake_at` on can wait for the next step. See `idling`.
    spare_ticks: u64,
}

/// Slow disk work, done outside the core. Each lane has at most one job out.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Lane {
    Sync,
    /// Checkpoints and merges.
    Maintain,
    /// A checkpoint's rows, or old entries, for another copy.
    Read,
}

/// Run it, at once or later, and give the result to [`Core::finish`].
#[must_use]
pub struct Job {
    lane: Lane,
    opening: u64,
    began_us: u64,
    store: Store,
    mark: u64,
    may_confirm_alone: bool,
    reading: Option<Read>,
}

/// For another copy.
enum Read {
    Piece(Box<Reading>),
    Entries(Entries, Vec<Entry>),
}

#[must_use]
pub struct Done {
    job: Job,
    result: Result<bool>,
}

impl Job {
    /// If it reads a piece of a checkpoint beside records that someone awaits. Its lane should then rest as this says.
    pub fn throttle(&self) -> Option<Throttle> {
        if let Some(Read::Piece(reading)) = &self.reading { reading.throttle } else { None }
    }

    /// Lets it use other threads, unless that would take from traffic.
    pub(crate) fn hurried(mut self) -> Self {
        if let Some(Read::Piece(reading)) = &mut self.reading {
            reading.is_hurried = reading.throttle.is_none_or(|it| it.is_open());
        }
        self
    }

    pub fn run(mut self) -> Done {
        let result = match (self.lane, &mut self.reading) {
            (Lane::Sync, _) => self.store.sync_as(self.may_confirm_alone).map(|_| false),
            (_, None) => self.store.maintain(),
            (_, Some(Read::Piece(reading))) => reading.run().map(|()| false),
            (_, Some(Read::Entries(unread, read))) => {
                unread.try_for_each(|entry| entry.map(|entry| read.push(entry))).map(|()| false)
            }
        };
        Done { job: self, result }
    }
}

impl Core {
    /// `seed` must differ at each start.
    pub fn new(disk: Arc<dyn Disk>, options: Options, config: Config, seed: u64, now_us: u64) -> Self {
        let context = Context {
            was_alone: config.trusted,
            has_stayed_up: false,
            config,
            rng: Rng::with_seed(seed),
            outputs: VecDeque::new(),
            now_us,
            beat: BEATS_PER_TICK - 1,
            tick: 0,
            tenures: 0,
            elections_won: 0,
            checkpoints_received: 0,
            disk_errors: 0,
            failure: None,
            noted_trouble: None,
            notice: Default::default(),
            syncs: Times::default(),
            in_hand: None,
            maintaining_since_us: None,
            has_certificate_expired: false,
            clocks: None,
            is_incarnation_settled: false,
            unfit_until_tick: 0,
            lost_term: None,
            pledge: None,
            held: None,
            awaited_bytes: None,
            refusal: Refusal::default(),
            stop_token: None,
        };
        let mut core = Self {
            disk,
            options: Options { may_raise_format: || false, ..options },
            context,
            running: None,
            leaving: None,
            trouble: None,
            openings: 0,
            busy: [false; 3],
            retry_tick: 0,
            room_tick: 0,
            times_unfit: 0,
            wake_at: now_us,
            rest: Rest::Asleep,
            sleep_beats: BEATS_PER_TICK,
            spare_ticks: 0,
        };
        core.tick(now_us);
        core
    }

    pub(crate) fn leads(&self) -> bool {
        self.running.as_ref().is_some_and(Running::leads)
    }

    /// When to call `tick`. Any step may bring it forward.
    pub fn wake_at(&self) -> u64 {
        let overdue_at = self.running.as_ref().and_then(Running::overdue_at_us);
        (self.wake_at + self.spare_ticks * self.context.config.tick_us).min(overdue_at.unwrap_or(u64::MAX))
    }

    /// Call it before each step. It times syncs and round trips.
    pub fn set_time(&mut self, now_us: u64) {
        let then_us = std::mem::replace(&mut self.context.now_us, now_us);
        if now_us >= self.wake_at() + STALL_TICKS * self.context.config.tick_us {
            let beats = now_us.saturating_sub(then_us) / self.context.beat_us();
            self.running.iter_mut().for_each(|running| running.note_stall(beats));
        }
        while self.spare_ticks > 0 && self.wake_at <= now_us {
            let in_hand = self.context.in_hand.take();
            self.running.iter_mut().for_each(Running::excuse_lateness);
            let (due_us, beat_us) = (self.wake_at, self.context.beat_us());
            self.wake_at += self.beat();
            self.running.iter_mut().for_each(|running| running.backdate_waking(due_us, beat_us));
            self.context.in_hand = in_hand;
        }
        if matches!(self.rest, Rest::Napping(_) | Rest::Dozing) {
            let beats_left = self.wake_at.saturating_sub(now_us).div_ceil(self.context.beat_us()).max(1);
            let context = &mut self.context;
            context.beat += self.rest.beats_after(context.beat).saturating_sub(beats_left);
        }
    }

    /// Call it before each tick.
    pub fn watch_kernel(&mut self, in_hand: InHand) {
        self.context.in_hand = Some(in_hand);
    }

    /// What has been sent to a copy since the last call.
    pub fn count_packets(&mut self, to: u64, packets: Packets) {
        self.running.iter_mut().for_each(|running| running.count_packets(&self.context, to, packets));
    }

    /// No client could use this copy then, so it leaves the lead to another.
    pub fn watch_certificate(&mut self, has_expired: bool) {
        self.context.has_certificate_expired = has_expired;
    }

    /// This machine's clocks, as read at some time in that range. The next leader may measure its outage by them.
    pub fn watch_clocks(&mut self, clocks: Clocks, read_us: RangeInclusive<u64>) {
        self.context.clocks = Some((clocks, read_us));
    }

    /// However late it is called, it counts as on time: a copy that was paused must not blame the others.
    pub fn tick(&mut self, now_us: u64) {
        if now_us < self.wake_at() {
            return;
        }
        self.set_time(now_us);
        if now_us >= self.wake_at {
            if self.rest == Rest::Dozing
                && now_us >= self.wake_at + self.context.beat_us()
                && let Some(running) = &mut self.running
            {
                running.excuse_silence(self.sleep_beats - 1, &self.context);
            }
            let sleep_us = self.beat();
            self.wake_at = (self.wake_at + sleep_us).max(now_us + sleep_us * 3 / 4);
        } else {
            self.step(|_, _| Ok(()));
        }
    }

    /// Returns the time until the next.
    fn beat(&mut self) -> u64 {
        let now_us = self.context.now_us;
        self.context.beat += self.rest.beats_after(self.context.beat);
        self.rest = Rest::Asleep;
        self.context.tick = self.context.beat / BEATS_PER_TICK;
        self.leaving.iter_mut().for_each(|leaving| leaving.tick(&mut self.context));
        if self.running.is_none()
            && self.busy == [false; 3]
            && self.context.tick >= self.retry_tick
            && let Err(error) = self.open()
        {
            self.close(error);
        }
        self.running.iter().for_each(|running| running.store().set_time(now_us));
        self.look_for_room();
        let beats = self.sleep_beats;
        self.step(|running, context| running.beat(context, beats));
        self.rest = self.running.as_ref().map_or(Rest::Asleep, |running| running.rest(&self.context));
        self.sleep_beats = self.rest.beats_after(self.context.beat);
        if self.rest == Rest::Asleep {
            self.context.beat += self.sleep_beats - 1;
        }
        if self.running.as_ref().is_some_and(Running::may_erase) && self.busy == [false; 3] {
            self.context.note("erasing the damaged store, which the other copies will refill".into());
            self.running = None;
            match Store::erase(&*self.disk) {
                Ok(()) => (self.trouble, self.context.failure) = (None, None),
                Err(error) => self.close(error),
            }
        }
        self.count_spare_ticks();
        self.sleep_beats * self.context.beat_us()
    }

    fn count_spare_ticks(&mut self) {
        self.spare_ticks = match (&self.running, self.rest) {
            (Some(running), Rest::Asleep) => running.spare_ticks(&self.context),
            (Some(running), Rest::Dozing) => running.may_doze_through_tick(&self.context).into(),
            _ => 0,
        };
    }

    fn open(&mut self) -> Result<()> {
        let damaged = matches!(self.trouble, Some(Error::Damaged(_)));
        let store = match damaged {
            true => Store::open(
                Arc::new(SimDisk::new(0)),
                Options { may_raise_format: || false, ..Options::tiny() },
            )?,
            false => Store::open(self.disk.clone(), self.options)?,
        };
        self.openings += 1;
        self.running = Some(Running::new(store, damaged, &mut self.context)?);
        self.trouble.take_if(|_| !damaged);
        Ok(())
    }

    /// The store stays open meanwhile, so that checkpoints can free space, and a copy that restarts can hear from this one.
    fn look_for_room(&mut self) {
        let is_due = self.busy == [false; 3] && self.context.tick >= self.room_tick;
        let Some(bytes) = self.context.awaited_bytes.filter(|_| is_due) else { return };
        self.room_tick = self.context.tick + RETRY_TICKS;
        self.step(|running, context| match running.store().take_room(bytes) {
            Err(error) if error.is_disk_full() => Ok(()),
            taken => taken.map(|()| context.awaited_bytes = None),
        });
    }

    fn close(&mut self, error: Error) {
        self.context.disk_errors += 1;
        self.context.failure = Some((self.context.tick, Trouble::from(&error)));
        if let Some(mut running) = self.running.take() {
            self.context.config.trusted = running.has_joined();
            self.context.config.may_found &= running.store().durable().index == 0;
            self.context.held = Some(running.held());
            self.context.pledge = running.pledge().or(self.context.pledge);
            let refused_bytes = running.store().refused_bytes().min(self.context.config.message_bytes as u64);
            self.context.awaited_bytes = error.is_disk_full().then_some(refused_bytes);
            running.stop(&mut self.context, error.to_string());
            running.store().close(error.clone());
        }
        self.context.config.trusted &= !error.is_lasting();
        self.retry_tick = self.context.tick + RETRY_TICKS;
        if self.trouble.as_ref() != Some(&error) {
            self.context.note(error.to_string());
        }
        if !matches!(self.trouble, Some(Error::Damaged(_))) {
            self.trouble = Some(error);
        }
    }

    /// This process was resumed from a snapshot, so it trusts its store no more than a new one would.
    fn start_over(&mut self) {
        const WHY: &str =
            "this copy has gone back in time, as from a snapshot of its machine, and must rejoin";
        let Some(mut running) = self.running.take_if(|running| running.has_gone_back()) else { return };
        (self.spare_ticks, self.context.lost_term) = (0, running.last_term_led().or(self.context.lost_term));
        self.context.note(WHY.into());
        running.stop(&mut self.context, WHY.into());
        running.store().close(std::io::Error::other(WHY).into());
        (self.context.config.trusted, self.context.config.may_found) = (false, false);
        // The lost future may have drawn the next session too.
        self.context.rng = Rng::with_seed(self.context.rng.u64(..) ^ self.context.now_us);
    }

    /// Runs one step, then everything that follows from it.
    fn step<T>(&mut self, step: impl FnOnce(&mut Running, &mut Context) -> Result<T>) -> Option<T> {
        let (running, context) = (self.running.as_mut()?, &mut self.context);
        let result = step(running, context).and_then(|value| running.flush(context).map(|()| value));
        if self.rest != Rest::Asleep
            && let rest @ (Rest::Alert | Rest::Napping(_)) = running.rest(context)
        {
            let [was, is] = [self.rest, rest].map(|rest| rest.beats_after(context.beat));
            self.wake_at = self.wake_at + is * context.beat_us() - was * context.beat_us();
            (self.rest, self.sleep_beats) = (rest, self.sleep_beats + is - was);
        }
        let value = result.map_err(|error| self.close(error)).ok();
        self.count_spare_ticks();
        value
    }

    pub fn next_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.leaving.iter_mut().for_each(|leaving| leaving.receive(&mut self.context, bytes));
        self.step(|running, context| running.receive(context, bytes));
        self.start_over();
    }

    /// Part of a long message from this copy has arrived, which shows that it is alive.
    pub fn arriving(&mut self, copy: u64) {
        self.step(|running, context| {
            running.arriving(context, copy);
            Ok(())
        });
    }

    /// The connection to a copy has closed. If that copy led, an election need not wait out the whole timeout.
    pub fn lost(&mut self, copy: u64) {
        self.leaving.iter_mut().for_each(|leaving| leaving.lose(&mut self.context, copy));
        self.step(|running, context| {
            running.suspect(context, copy);
            Ok(())
        });
    }

    /// Returns the record's ticket. Once the tenure has ended, that ticket is never durable.
    pub fn append(&mut self, tenure: u64, record: Vec<u8>) -> u64 {
        self.append_all(tenure, [record])
    }

    /// Sends one or more records in one message. Each takes a ticket, and the last is returned.
    pub fn append_all(&mut self, tenure: u64, records: impl IntoIterator<Item = Vec<u8>>) -> u64 {
        self.step(|running, context| Ok(running.append(context, tenure, records)))
            .flatten()
            .unwrap_or(u64::MAX)
    }

    /// See [`vatkeep_store::Append::barrier`].
    pub fn barrier(&mut self, tenure: u64) -> u64 {
        self.step(|running, context| Ok(running.barrier(context, tenure))).flatten().unwrap_or(u64::MAX)
    }

    /// The tenure's kernel could not read the store.
    pub fn fail(&mut self, tenure: u64, error: Error) {
        self.step(|running, _| if running.is_in(tenure) { Err(error) } else { Ok(()) });
    }

    pub fn has_job(&self, lane: Lane) -> bool {
        let Some(running) = self.running.as_ref().filter(|_| !self.busy[lane as usize]) else { return false };
        match lane {
            Lane::Sync => running.wants_sync(),
            Lane::Maintain => self.context.tick >= self.retry_tick && running.store().needs_maintenance(),
            Lane::Read => running.wants_entries() || running.wants_piece(),
        }
    }

    pub fn take_job(&mut self, lane: Lane) -> Option<Job> {
        let running = self.running.as_ref().filter(|_| self.has_job(lane))?;
        let (store, mark, mut reading) = (running.store().clone(), running.sync_mark(), None);
        let may_confirm_alone = running.may_confirm_alone(&self.context);
        if lane == Lane::Maintain {
            self.context.maintaining_since_us = Some(self.context.now_us);
        } else if lane == Lane::Read {
            let (running, context) = (self.running.as_mut()?, &self.context);
            let entries = running.next_entries(context).map(|unread| Read::Entries(unread, Vec::new()));
            reading = Some(entries.or_else(|| running.next_reading(context).map(Box::new).map(Read::Piece))?);
        }
        self.busy[lane as usize] = true;
        Some(Job {
            lane,
            opening: self.openings,
            began_us: self.context.now_us,
            store,
            mark,
            may_confirm_alone,
            reading,
        })
    }

    pub fn finish(&mut self, Done { job, result }: Done) {
        self.busy[job.lane as usize] = false;
        self.context.maintaining_since_us.take_if(|_| job.lane == Lane::Maintain);
        if job.opening != self.openings {
            return;
        }
        if job.lane == Lane::Maintain && job.store.is_space_low() && result == Ok(false) {
            self.retry_tick = self.context.tick + RETRY_TICKS;
        }
        self.step(|running, context| {
            match (job.lane, job.reading, result?) {
                (Lane::Sync, ..) => {
                    context.syncs.add(context.now_us - job.began_us);
                    running.synced(context, job.mark);
                    running.stand_by(context);
                }
                (_, None, moved) => running.maintained(context, moved),
                (_, Some(Read::Piece(reading)), _) => running.send_piece(context, *reading),
                (_, Some(Read::Entries(_, read)), _) => running.send_entries(read),
            }
            Ok(())
        });
        self.look_for_room();
    }

    /// See [`Config::wanted`].
    pub fn set_wanted(&mut self, wanted: Vec<u64>) {
        self.context.config.wanted = wanted;
    }

    /// See [`Config::is_preferred`].
    pub fn set_preferred(&mut self, is_preferred: bool) {
        if !std::mem::replace(&mut self.context.config.is_preferred, is_preferred) && is_preferred {
            self.running.iter_mut().for_each(Running::note_preference);
        }
    }

    /// Each copy that follows this one gets an [`Output::Errand`], unless the message is lost.
    pub fn send_errand(&mut self, bytes: &Bytes) {
        self.step(|running, context| {
            running.send_errand(context, bytes);
            Ok(())
        });
    }

    /// Every other copy gets the latest notice as an [`Output::Notice`], once it is in touch with this one.
    pub fn set_notice(&mut self, bytes: Bytes) {
        self.context.notice = (self.context.notice.0 + 1, bytes);
        self.step(|running, context| {
            running.spread_notice(context);
            Ok(())
        });
    }

    /// The tenure's kernel runs as this incarnation, and its boot's record is durable. Every copy is told.
    pub fn set_incarnation(&mut self, tenure: u64, incarnation: u64) {
        self.step(|running, context| {
            running.set_incarnation(context, tenure, incarnation);
            Ok(())
        });
    }

    /// The tenure's kernel has found no member that knows of a later history. See [`Status::has_stayed_up`].
    pub fn note_mustered(&mut self, tenure: u64) {
        self.step(|running, context| {
            running.note_mustered(context, tenure);
            Ok(())
        });
    }

    /// Asks the given copy, or the best, to lead. Returns which was asked.
    pub fn hand_over(&mut self, to: Option<u64>) -> Result<u64, String> {
        let asked = self.step(|running, context| Ok(running.hand_over(context, to)));
        asked.unwrap_or_else(|| Err("this copy's store is not open".into()))
    }

    /// This machine cannot run the kernel as another might. It hands over if it can, and is passed over for a while.
    pub fn step_aside(&mut self) {
        if self.context.tick >= self.context.unfit_until_tick {
            self.context.unfit_until_tick = self.context.tick + (UNFIT_TICKS << self.times_unfit);
            self.times_unfit = MOST_UNFIT_DOUBLINGS.min(self.times_unfit + 1);
        }
        self.step(|running, context| {
            running.check_health(context);
            running.choose_leader(context, false);
            Ok(())
        });
    }

    /// The process is about to end. It does nothing more but tell another copy what it has promised, so that its
    /// successor need hear from only that one. Carry its messages until [`Core::has_left`].
    pub fn leave(&mut self) {
        (self.retry_tick, self.spare_ticks) = (u64::MAX, 0);
        self.openings += 1;
        if let Some(running) = self.running.take() {
            self.leaving = running.leave(&mut self.context);
        }
    }

    /// One of two voters that stops cleanly leaves this in its store. An image of that disk has it too, so it proves
    /// something only if it is kept in the machine's memory, for the next process alone, and only for a moment.
    pub fn stop_token(&self) -> Option<u64> {
        self.context.stop_token
    }

    pub fn has_left(&self) -> bool {
        self.running.is_none() && self.leaving.as_ref().is_none_or(Leaving::is_over)
    }

    /// The operator's override: rejoin on the word of the copies that answer. If this copy's disk is empty or old,
    /// whatever only the silent copy holds is lost.
    pub fn join_without_the_others(&mut self) {
        self.step(|running, context| running.join_without_the_others(context));
    }

    pub fn status(&self) -> Status {
        let Context { config, elections_won, checkpoints_received, .. } = &self.context;
        let mut status =
            self.running.as_ref().map(|running| running.status(&self.context)).unwrap_or_default();
        (status.this, status.elections_won) = (config.this, *elections_won);
        status.checkpoints_received = *checkpoints_received;
        status.disk_errors = self.context.disk_errors;
        match (&self.trouble, &self.running) {
            (Some(error), None) => status.go_down(&config.wanted, error.into(), error.to_string()),
            (Some(Error::Damaged(what)), Some(_)) => {
                status.alarm =
                    status.alarm.map(|next| format!("this copy's store is damaged ({what}); {next}"))
            }
            _ => {}
        }
        status
    }
}
