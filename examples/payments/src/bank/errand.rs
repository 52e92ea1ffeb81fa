//! Work that no caller waits for. It is begun by a wake-up, which backpressure cannot refuse, and each step is a new call, so
//! an upgrade's code takes over at the next.

use vatkeep_sdk::prelude::*;

use super::{Bank, queue::Service, requests};

const FIRST_CHASE: Duration = Duration::from_secs(60);
const RAREST_CHASE: Duration = Duration::from_secs(3600);

#[record]
#[derive(Clone)]
pub(super) enum Task {
    Serve(Service),
    /// Presents a request again, since its payer's bank may have lost it. It has done that so often.
    Chase(String, u32),
}

#[object]
pub struct Errand {
    bank: Ref<Bank>,
    task: Task,
}

#[methods]
impl Errand {
    pub(super) fn begin(bank: Ref<Bank>, task: Task) {
        Ref::new(Self { bank, task }).wake_at_group_end();
    }

    #[on_group_end]
    async fn step(this: Ref<Self>) {
        let (bank, task) = this.read(|errand| (errand.bank, errand.task.clone()));
        let next = match task {
            Task::Serve(service) => service.step(bank).await.map(Task::Serve),
            Task::Chase(id, count) => {
                sleep((FIRST_CHASE * (1 << count.min(6))).min(RAREST_CHASE)).await;
                requests::chase(bank, &id).await.then(|| Task::Chase(id, count + 1))
            }
        };
        if let Some(task) = next {
            this.update(|errand| errand.task = task.clone());
            this.wake_at_group_end();
        }
    }
}
