//! Who keeps the log: this process alone, or this process and the other copies. Both send the loop the same events.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::{runtime::Handle, sync::mpsc};
use vatkeep_api::node::{CopiesInfo, CopyInfo, CopyRole};
use vatkeep_copies::{Copies, InHand, Inlet, Packets, Role};
use vatkeep_store::{Clocks, Disk, Events, Options, Solo, Store};
use vatkeep_wire::KernelId;

use crate::{
    boot::MachineClock,
    carrier::{Carrier, Loan, Readers},
    connect::listen,
    mailbox::Input,
    shared::{Shared, lock},
    stop_note::{self, StopNote},
};

/// Dropping one that is alone waits for the disk work in progress. One with copies is dropped only as the process ends.
pub(crate) enum Keeper {
    Alone { _solo: Solo },
    WithCopies { carrier: Carrier, copies: Arc<Copies>, stop_note: Option<StopNote> },
}

struct Post {
    shared: Arc<Shared>,
    readers: Arc<Readers>,
    /// Each replaces what its sender said before, and is not sent again.
    notices: mpsc::UnboundedSender<Bytes>,
    clock: Option<MachineClock>,
}

/// Whatever is sent is heard on that runtime, in order.
fn in_turn<T: Send + 'static>(
    runtime: &Handle,
    hear: impl Fn(T) + Send + 'static,
) -> mpsc::UnboundedSender<T> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    runtime.spawn(async move {
        while let Some(next) = receiver.recv().await {
            hear(next);
        }
    });
    sender
}

impl vatkeep_copies::Post for Post {
    fn queue(&self, to: u64, message: Bytes) {
        self.shared.outlets.queue(to, message);
    }

    fn flush(&self, to: u64) {
        self.shared.outlets.flush(to);
    }

    fn redial(&self, to: u64) {
        self.shared.outlets.doubt(to);
    }

    fn take_packets(&self) -> Vec<(u64, Packets)> {
        self.shared.outlets.take_packets()
    }

    fn note(&self, text: String) {
        tracing::info!("{text}");
    }

    fn notice(&self, bytes: Bytes) {
        let _stopping = self.notices.send(bytes);
    }

    fn errand(&self, bytes: Bytes) {
        if let Ok(peer) = bytes[..].try_into() {
            self.shared.side.spawn(self.shared.clone().fetch(KernelId(peer)));
        } else if let Some(note) = bytes.strip_prefix(crate::archiving::END_ERRAND) {
            self.shared.hear_the_archives_end(note.into());
        } else {
            self.shared.save_revocations(&bytes);
        }
    }

    fn stand_by(&self, log: Option<(Store, u64)>) {
        self.shared.mailbox.send(Input::StandBy(log));
    }

    fn work_in_hand(&self) -> InHand {
        self.shared.mailbox.work_in_hand()
    }

    fn has_certificate_expired(&self) -> bool {
        self.shared.certificate_fault().is_some()
    }

    fn read_clocks(&self) -> Option<Clocks> {
        self.clock?.read(self.shared.now().wall)
    }

    fn before_tick(&self, inlet: &Inlet) {
        self.readers.before_tick(inlet);
    }

    fn relieve_reader(&self) {
        self.readers.relieve();
    }
}

impl Keeper {
    /// `was_alone` says that this process has served from the store until now, so it cannot have gone back in time.
    pub fn start(shared: &Arc<Shared>, disk: Arc<dyn Disk>, was_alone: bool) -> Result<Self> {
        let config = lock(&shared.copies).clone();
        let (mailbox, has_copies) = (shared.mailbox.clone(), config.is_some());
        let events: Events = Arc::new(move |event| mailbox.send(Input::Store { event, has_copies }));
        let options = Options {
            cache_bytes: shared.config.memory().block_cache_bytes(),
            archive_log_bytes: crate::archiving::kept_log_bytes(&shared.dir, &shared.config),
            ..Options::default()
        };
        let Some(config) = config else {
            let solo = Solo::start(disk, options, events);
            return Ok(Self::Alone {
                _solo: solo.with_context(|| shared.dir.store_path().display().to_string())?,
            });
        };
        let numbers = config.numbers();
        let asked = shared.dir.incarnation_to_end()?;
        // `init` leaves a request in every new directory, even one that is to be filled by the others.
        let may_found = (asked.is_some() || numbers.iter().min() == Some(&config.this))
            && shared.dir.may_start_empty()?;
        let stop_note = StopNote::of(shared.config.id, config.this);
        let settings = vatkeep_copies::Config {
            is_preferred: config.prefer.contains(&config.this),
            has_archive: shared.config.archive.is_some(),
            may_found,
            is_first_run: asked.is_none() && shared.dir.last_incarnation()?.0 == 0,
            // A request that names no incarnation would also end the one that it had begun.
            incarnation_to_end: asked.map(|ended| ended.0).filter(|&ended| ended < u64::MAX),
            trusted: was_alone,
            stop_token: stop_note.as_ref().and_then(StopNote::take),
            ..vatkeep_copies::Config::new(config.this, numbers)
        };
        let _side = shared.side.enter();
        let listener = listen(config.listen)
            .with_context(|| format!("cannot listen for copies on {}", config.listen))?;
        let readers = Readers::new(shared.clone())?;
        let hearer = shared.clone();
        let notices = in_turn(&shared.side, move |bytes: Bytes| hearer.hear_roster_notice(&bytes));
        let post = Arc::new(Post {
            shared: shared.clone(),
            readers: readers.clone(),
            notices,
            clock: MachineClock::of(shared)?,
        });
        let copies = Arc::new(Copies::start(disk, options, settings, events, post)?);
        lock(&shared.figures).copies = Arc::downgrade(&copies);
        shared.announce_roster();
        Ok(Self::WithCopies {
            carrier: Carrier::start(shared.clone(), &config, copies.inlet(), readers, listener),
            copies,
            stop_note,
        })
    }

    pub fn copies(&self) -> Option<&Copies> {
        match self {
            Self::Alone { .. } => None,
            Self::WithCopies { copies, .. } => Some(copies),
        }
    }

    pub fn lend_reading(&self) -> Option<Loan> {
        let Self::WithCopies { carrier, .. } = self else { return None };
        carrier.lend_reading().ok()
    }

    pub fn set_members(&self, config: &crate::Copies) {
        if let Self::WithCopies { carrier, copies, .. } = self {
            carrier.set_members(&config.members);
            copies.set_wanted(config.numbers());
            copies.set_preferred(config.prefer.contains(&config.this));
        }
    }
}

impl Drop for Keeper {
    /// While the carrier is still there.
    fn drop(&mut self) {
        if let Self::WithCopies { copies, stop_note, .. } = self {
            let began_us = stop_note::now_us();
            if let Some((token, note)) = copies.leave().zip(stop_note.as_ref()) {
                note.leave(token, began_us);
            }
            // A disk that hangs must not keep the process.
            std::mem::forget(copies.clone());
        }
    }
}

pub(crate) fn describe(shared: &Shared, status: vatkeep_copies::Status) -> CopiesInfo {
    let role = match status.role {
        Role::Leader => CopyRole::Leader,
        Role::Follower => CopyRole::Follower,
        Role::Rejoining => CopyRole::Rejoining,
        Role::Down => CopyRole::Down,
    };
    let copy = |copy: vatkeep_copies::CopyStatus| CopyInfo {
        number: copy.number,
        voter: copy.voter,
        reachable: copy.reachable,
        sound: copy.sound,
        trouble: copy.trouble.map(|trouble| trouble.to_string()),
        behind: copy.behind,
        filling: copy.filling.map(|it| it.to_string()),
        saved_keys: shared
            .roster
            .saved_keys(copy.number)
            .map(|keys| keys.iter().map(ToString::to_string).collect()),
        key: shared.outlets.keys.borrow().get(&copy.number).map(ToString::to_string),
    };
    CopiesInfo {
        this: status.this,
        role,
        leader: status.leader,
        term: status.term,
        waiting_for: status.waiting_for,
        copies: status.copies.into_iter().map(copy).collect(),
        roster_unsaved: !shared.roster.is_logged(),
    }
}

#[cfg(test)]
mod tests {
    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn notices_are_heard_in_the_order_that_they_came() {
        let (told, heard) = std::sync::mpsc::channel();
        let notices =
            super::in_turn(&tokio::runtime::Handle::current(), move |number| told.send(number).unwrap());
        (0..10_000).for_each(|number| notices.send(number).unwrap());
        drop(notices);
        assert!(heard.iter().eq(0..10_000));
    }
}
