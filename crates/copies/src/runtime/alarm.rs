//! What a thread that keeps time sleeps on. Another thread can move it either way without waking that one.

use std::{
    os::fd::OwnedFd,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, eventfd, poll},
    time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime},
};

pub struct Alarm {
    timer: OwnedFd,
    bell: OwnedFd,
    is_rung: AtomicBool,
}

impl Alarm {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self {
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            bell: eventfd(0, EventfdFlags::CLOEXEC)?,
            is_rung: false.into(),
        })
    }

    /// It goes off after this long, or never, in place of any earlier setting. It then stays on until it is set again.
    pub fn set(&self, span: Option<Duration>) {
        // Zero stops the timer.
        let it_value =
            span.and_then(|span| span.max(Duration::from_nanos(1)).try_into().ok()).unwrap_or_default();
        let setting = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("the setting is valid");
    }

    /// Ends the present wait, or the next, whatever the setting.
    pub fn ring(&self) {
        if !self.is_rung.swap(true, SeqCst) {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("its count is at most one");
        }
    }

    /// For one thread only. It may end for no reason.
    pub fn wait(&self) {
        let mut watched = [&self.bell, &self.timer].map(|it| PollFd::new(it, PollFlags::IN));
        if poll(&mut watched, None).is_ok() && !watched[0].revents().is_empty() {
            rustix::io::read(&self.bell, &mut [0; 8]).expect("it is readable");
            self.is_rung.store(false, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_on(alarm: &Alarm) -> bool {
        let mut watched = [&alarm.bell, &alarm.timer].map(|it| PollFd::new(it, PollFlags::IN));
        poll(&mut watched, Some(&Default::default())).unwrap() > 0
    }

    #[test]
    fn a_new_setting_replaces_the_last_but_takes_back_no_ring() {
        let alarm = Alarm::new().unwrap();
        for later in [None, Some(Duration::from_micros(u64::MAX))] {
            alarm.set(Some(Duration::ZERO));
            alarm.wait();
            assert!(is_on(&alarm));
            alarm.set(later);
            assert!(!is_on(&alarm));

            alarm.ring();
            alarm.ring();
            alarm.set(later);
            assert!(is_on(&alarm));
            alarm.wait();
            assert!(!is_on(&alarm));
        }
    }
}
