//! An onlooker asks about some requests while they are under way, and again just after their outcome.

use std::{pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{Storm, load::Asked};
use crate::{
    record::{Answer, Ask, Form, Try, now_ms},
    site::LIMIT,
};

const GAP: Duration = Duration::from_millis(2);
const LONGEST_GAP: Duration = Duration::from_secs(1);

impl Asked {
    /// By the key, so that a seed's requests stay as they were. Only an onlooker learns when an early answer is applied.
    fn is_watched(&self) -> bool {
        match self.request.ask {
            Ask::Peek => false,
            Ask::Settle { early: true, .. } => true,
            _ => self.key.ends_with(['5', '6', '7']),
        }
    }

    pub async fn watch<T>(&self, storm: &Storm, call: impl Future<Output = T>) -> (T, Vec<Try>) {
        let end = Notify::new();
        let watch = async {
            let (mut glances, mut gap, mut end) = (Vec::new(), GAP, pin!(end.notified()));
            while self.is_watched() && timeout(gap, &mut end).await.is_err() {
                glances.extend(self.glance(storm).await);
                gap = LONGEST_GAP.min(gap * 8);
            }
            glances
        };
        join(async { (call.await, end.notify_one()).0 }, watch).await
    }

    /// Repeats the call, and watches a settlement until it is applied or dropped.
    pub async fn look_back(&self, storm: &Storm) -> Vec<Try> {
        let Some(outcome) = self.request.outcome().filter(|_| self.is_watched()) else { return Vec::new() };
        sleep(GAP).await;
        let mut glances = self.glance(storm).await;
        glances.push(storm.site.door(self.target.kernel).send(0, Form::Call, &self.call).await);
        let is_applied = |tried: &Try| tried.answer.result().and_then(|status| status["applied"].as_bool());
        while is_applied(outcome) == Some(false)
            && !glances
                .iter()
                .any(|it| is_applied(it) == Some(true) || it.answer == Answer::Result(Value::Null))
            && !self.home.lost.load(Relaxed)
            && now_ms() < outcome.answered_ms + LIMIT.as_millis() as u64
        {
            sleep(LONGEST_GAP).await;
            glances.extend(self.glance(storm).await);
        }
        glances
    }

    async fn glance(&self, storm: &Storm) -> Vec<Try> {
        let mut lines = vec![(Form::LookUp, self.target.kernel, self.target.look_up(&self.key))];
        if let Ask::Settle { id, legs, .. } = &self.request.ask {
            let ledger = storm.homes.lock()[legs[0].kernel()].ledger.clone();
            lines.extend([
                (Form::Status, self.target.kernel, self.target.call("status", json!([id]), None)),
                (Form::Balance, ledger.kernel, ledger.call("balance", json!([legs[0].account]), None)),
                (Form::Summary, ledger.kernel, ledger.call("summary", json!([]), None)),
            ]);
        }
        // Now and then it tries a copy that should not answer, such as a leader that has been deposed.
        let skip = fastrand::usize(..6).saturating_sub(3);
        join_all(lines.iter().map(|(form, kernel, line)| storm.site.door(*kernel).send(skip, *form, line)))
            .await
    }
}
