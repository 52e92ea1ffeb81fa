//! The runtime that has the gateway's connections and the first of the peers' sockets.
//!
//! The kernel's thread drives it between turns, so a call crosses no thread on its way in or out. While that thread
//! [needs help](crate::help), one named `sockets` drives it instead. No socket or task has to move. If that one fills too, clients'
//! connections are served in the [annexes](crate::annexes) until the help ends.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use tokio::{
    runtime::Runtime,
    sync::oneshot,
    task::JoinHandle,
    time::{Sleep, sleep},
};
use vatkeep_gateway::Port;

use crate::{annexes::Annexes, carrier::Loan, help::Load, mailbox::Mailbox};

/// How long a stopping kernel's last replies have to be written.
const LAST_REPLIES: Duration = Duration::from_millis(10);
/// With fewer, a second thread would only take time from the first.
const LEAST_CORES: usize = 3;

pub(crate) struct Home {
    runtime: Arc<Runtime>,
    annexes: Annexes,
    port: Port,
    gateway: JoinHandle<()>,
    timer: Pin<Box<Sleep>>,
    has_cores: bool,
    /// The other thread ends when this is dropped.
    apart: Option<oneshot::Sender<()>>,
    pub loan: Option<Loan>,
    /// The other copies have sent something that the loop is to read.
    has_news: bool,
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn park(mailbox: &Mailbox, is_resting: bool, deadline: Option<Instant>) {
    if !mailbox.poll_while(is_resting, &Waker::from(Arc::new(Unpark(thread::current())))) {
        deadline.map_or_else(thread::park, |at| thread::park_timeout(at - Instant::now()));
    }
}

async fn help(annexes: Annexes, port: Port, mut recalled: oneshot::Receiver<()>) {
    tokio::select! {
        _ = &mut recalled => return,
        () = Load::until_busy() => port.spread_over(annexes.all()),
    }
    _ = recalled.await;
    port.spread_over(Vec::new());
}

impl Home {
    pub fn new(
        runtime: Runtime,
        annexes: Annexes,
        port: Port,
        gateway: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        Self {
            annexes,
            port,
            gateway: runtime.spawn(gateway),
            timer: {
                let _context = runtime.enter();
                Box::pin(sleep(Duration::ZERO))
            },
            runtime: Arc::new(runtime),
            has_cores: thread::available_parallelism().is_ok_and(|cores| cores.get() >= LEAST_CORES),
            apart: None,
            loan: None,
            has_news: false,
        }
    }

    /// Returns whether another thread now drives it.
    pub fn set_apart(&mut self, is_wanted: bool) -> bool {
        self.loan.take_if(|loan| is_wanted || loan.has_ended());
        if !is_wanted {
            self.apart = None;
        } else if self.apart.is_none() && self.has_cores {
            let (runtime, (apart, recalled)) = (self.runtime.clone(), oneshot::channel());
            let helping = help(self.annexes.clone(), self.port.clone(), recalled);
            let started =
                thread::Builder::new().name("sockets".into()).spawn(move || runtime.block_on(helping));
            self.apart = started.is_ok().then_some(apart);
        }
        self.apart.is_some()
    }

    /// Whether the loop should [read](Loan::reading) for its copy.
    pub fn take_news(&mut self) -> bool {
        let has_more = |loan: &Loan| loan.take_news(&mut Context::from_waker(Waker::noop()));
        std::mem::take(&mut self.has_news) || self.loan.as_ref().is_some_and(has_more)
    }

    /// Takes in what the sockets have, without waiting.
    pub fn look(&self) {
        self.run_tasks();
        self.run_tasks();
    }

    /// Runs the tasks that have been woken, and then wakes those whose sockets are ready.
    pub fn run_tasks(&self) {
        if self.apart.is_some() {
            return;
        }
        let mut has_waited = false;
        self.runtime.block_on(poll_fn(|context| {
            if std::mem::replace(&mut has_waited, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        }));
    }

    /// Like `look`, after sleeping until there is mail or the deadline has come. It may end sooner.
    pub fn wait(&mut self, mailbox: &Mailbox, deadline: Option<Instant>) {
        if self.apart.is_some() {
            return park(mailbox, false, deadline);
        }
        let timer = &mut self.timer;
        // A timer that is set too early costs one wake-up; moving it at every turn would cost more.
        if let Some(deadline) = deadline
            && (timer.is_elapsed() || deadline < timer.deadline().into_std())
        {
            timer.as_mut().reset(deadline.max(Instant::now()).into());
        }
        let mut has_slept = false;
        self.runtime.block_on(poll_fn(|context| {
            self.has_news = self.loan.as_ref().is_some_and(|loan| loan.take_news(context));
            if self.has_news
                || mailbox.poll(context.waker())
                || deadline.is_some() && timer.as_mut().poll(context).is_ready()
            {
                return Poll::Ready(());
            }
            has_slept = true;
            Poll::Pending
        }));
        // Mail that never stops must not keep the gateway and the sockets from being polled.
        if !has_slept {
            self.look()
        }
    }

    /// Like `wait`, but no socket or client ends it, so all that they bring meanwhile costs one wake-up.
    pub fn rest(&mut self, mailbox: &Mailbox, until: Instant) {
        match &self.loan {
            Some(loan) => self.has_news = loan.rest(mailbox, until),
            None => park(mailbox, true, Some(until)),
        }
        if until <= Instant::now() {
            self.look();
        }
    }

    pub fn write_last_replies(&mut self) {
        (self.apart, self.loan) = (None, None);
        self.runtime.block_on(async { sleep(LAST_REPLIES).await });
    }
}

impl Drop for Home {
    /// The gateway removes its admin socket, which must not be left to a thread that the process does not wait for.
    fn drop(&mut self) {
        self.gateway.abort();
        drop(self.runtime.block_on(&mut self.gateway));
    }
}
