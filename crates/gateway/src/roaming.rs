//! Which thread serves a connection.
//!
//! All are served on the gateway's own runtime, until the node offers others. A connection then moves when it next has something to
//! do. Its socket stays where it is watched, since that is the least of its cost.

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, task::JoinSet};

use crate::BoxFuture;

#[derive(Default)]
pub(crate) struct Roaming {
    runtimes: Mutex<Vec<Handle>>,
    /// Of `runtimes`, under their lock.
    changes: AtomicU64,
    /// Only connections that are in use move, so they share the runtimes evenly.
    moves: AtomicUsize,
}

impl Roaming {
    pub fn spread_over(&self, runtimes: Vec<Handle>) {
        let mut offered = self.runtimes.lock();
        *offered = runtimes;
        self.changes.fetch_add(1, Relaxed);
    }

    /// Dropping this ends the connection, wherever it is.
    pub async fn serve(self: Arc<Self>, connection: BoxFuture<()>) {
        let mut unfinished = Some(connection);
        while let Some(connection) = unfinished {
            let (changes, runtime) = self.next_place();
            let stay = self.clone().stay(changes, connection);
            unfinished = match runtime {
                None => stay.await,
                Some(runtime) => {
                    let mut away = JoinSet::new();
                    away.spawn_on(stay, &runtime);
                    away.join_next().await.and_then(Result::ok).flatten()
                }
            };
        }
    }

    fn next_place(&self) -> (u64, Option<Handle>) {
        let runtimes = self.runtimes.lock();
        let nth = self.moves.fetch_add(1, Relaxed).checked_rem(runtimes.len());
        (self.changes.load(Relaxed), nth.map(|nth| runtimes[nth].clone()))
    }

    /// Gives the connection back if it is to move.
    async fn stay(self: Arc<Self>, changes: u64, mut connection: BoxFuture<()>) -> Option<BoxFuture<()>> {
        let must_move = poll_fn(|context| match self.changes.load(Relaxed) == changes {
            true => connection.as_mut().poll(context).map(|()| false),
            false => Poll::Ready(true),
        });
        must_move.await.then_some(connection)
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::{runtime::Builder, sync::mpsc::unbounded_channel};

    use super::*;

    #[test]
    fn a_connection_moves_out_and_back_and_is_ended_while_away() {
        let [home, other] =
            [Builder::new_current_thread().build(), Builder::new_multi_thread().worker_threads(1).build()]
                .map(Result::unwrap);
        let ((asker, mut questions), (answerer, mut answers)) = (unbounded_channel(), unbounded_channel());
        let roaming = Arc::<Roaming>::default();
        let task = home.spawn(roaming.clone().serve(Box::pin(async move {
            while let Some(()) = questions.recv().await {
                answerer.send(thread::current().id()).unwrap();
            }
        })));
        for is_offered in [false, true, false, true] {
            roaming.spread_over(Vec::from_iter(is_offered.then(|| other.handle().clone())));
            // Any poll that is under way there ends first.
            home.block_on(other.spawn(async {})).unwrap();
            asker.send(()).unwrap();
            let served_on = home.block_on(answers.recv()).unwrap();
            assert_eq!(served_on != thread::current().id(), is_offered);
        }
        task.abort();
        assert_eq!(home.block_on(answers.recv()), None);
    }
}
