//! Modules on their way to another copy. They go one at a time, since heartbeats and records wait behind each.

use std::{collections::VecDeque, sync::Mutex, time::Duration};

use bytes::Bytes;
use tokio::sync::Notify;

use crate::shared::lock;

/// The newest modules that the leader has run are sent on each new connection, up to this much.
const KEPT_BYTES: usize = 16 << 20;
const BYTES_PER_S: f64 = 500_000.0;

pub(super) fn keep_newest(modules: &mut VecDeque<Bytes>, module: Bytes) {
    modules.push_back(module);
    while modules.len() > 1 && modules.iter().map(Bytes::len).sum::<usize>() > KEPT_BYTES {
        modules.pop_front();
    }
}

pub(crate) struct Backlog {
    modules: Mutex<VecDeque<Bytes>>,
    has_grown: Notify,
}

impl Backlog {
    pub fn new(modules: VecDeque<Bytes>) -> Self {
        Self { modules: Mutex::new(modules), has_grown: Notify::new() }
    }

    pub fn push(&self, module: Bytes) {
        keep_newest(&mut lock(&self.modules), module);
        self.has_grown.notify_one();
    }

    /// It never ends.
    pub async fn drain(&self, send: impl Fn(Bytes)) {
        loop {
            let Some(module) = lock(&self.modules).pop_front() else {
                self.has_grown.notified().await;
                continue;
            };
            let pause = Duration::from_secs_f64(module.len() as f64 / BYTES_PER_S);
            send(module);
            tokio::time::sleep(pause).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[tokio::test]
    async fn modules_go_in_order_and_leave_the_link_free_between_them() {
        let backlog = Backlog::new([vec![1; 50_000].into()].into());
        let (sender, mut sent) = tokio::sync::mpsc::unbounded_channel();
        let watch = async {
            let (first, began) = sent.recv().await.unwrap();
            backlog.push(vec![2; 10].into());
            let (second, then): (u8, Instant) = sent.recv().await.unwrap();
            assert!((first, second) == (1, 2) && then - began >= Duration::from_millis(100));
        };
        tokio::select! {
            () = backlog.drain(|module| sender.send((module[0], Instant::now())).unwrap()) => unreachable!(),
            () = watch => {}
        }
    }
}
