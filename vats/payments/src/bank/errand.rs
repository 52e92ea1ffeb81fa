//! Work that no caller waits for. It is begun by a wake-up, which backpressure cannot refuse, and each step is a new call, so
//! an upgrade's code takes over at the next.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, log, requests,
    service::{self, Service},
};
use crate::{RequestState, SLICE_ROWS, messages::Status};

const FIRST_CHASE: Duration = Duration::from_secs(60);
const RAREST_CHASE: Duration = Duration::from_secs(3600);

#[record]
#[derive(Clone)]
pub(super) enum Task {
    Serve(Service),
    /// Presents a request again, since its payer's bank may have lost it. It has done that so often.
    Chase(String, u32),
}

impl Task {
    fn subject(&self) -> log::Subject {
        match self {
            Self::Serve(service) => log::of_order(&(service.account, String::new())),
            Self::Chase(id, _) => log::of_request(id),
        }
    }
}

impl Bank {
    /// It takes the place of any that has the same subject.
    pub(super) fn begin_errand(&mut self, this: Ref<Self>, task: Task) {
        let (subject, errand) = (task.subject(), Ref::new(Errand { bank: this, task }));
        self.errands.insert(&subject, &errand);
        errand.wake_at_group_end();
    }

    pub(super) fn is_errand_of(&self, account: u64, errand: Ref<Errand>) -> bool {
        self.errands.get(&Task::Serve(Service::of(account)).subject()).is_none_or(|it| it == errand)
    }

    /// Begins a slice of the errands that the bank's state calls for. Returns whether none was left.
    pub(super) fn revive_errands(&mut self, this: Ref<Self>) -> bool {
        let Some((account, request)) = self.reviving.take() else { return true };
        let most = page_of(SLICE_ROWS);
        let accounts = Vec::from_iter(self.watched.iter_after(account.as_ref()).take(most).map(|it| it.0));
        let requests = Vec::from_iter(self.sent.iter_after(request.as_ref()).take(most - accounts.len()));
        for account in &accounts {
            // The one that it replaces ends when it is woken.
            self.nudge(*account);
            self.offered(*account).inspect(|(kept, _)| self.turn_back(kept));
            self.offers.remove(account);
            self.begin_errand(this, Task::Serve(Service::of(*account)));
        }
        for (id, _) in requests.iter().filter(|(_, it)| it.state == RequestState::Open) {
            self.begin_errand(this, Task::Chase(id.clone(), 0));
        }
        self.reviving = (accounts.len() + requests.len() == most).then(|| {
            (accounts.last().copied().or(account), requests.last().map(|it| it.0.clone()).or(request))
        });
        false
    }
}

#[object]
pub struct Errand {
    bank: Ref<Bank>,
    task: Task,
}

#[methods]
impl Errand {
    /// It is a call of its own, so that the errand can go on while it is slow.
    pub async fn offer(this: Ref<Self>, kept: Kept) -> Result<()> {
        service::offer(this.read(|errand| errand.bank), &kept).await
    }

    /// The same, for one that has left with others.
    pub async fn hear(this: Ref<Self>, kept: Kept, answer: (Promise<Status>,)) -> Result<()> {
        super::runs::hear(this.read(|errand| errand.bank), &kept, answer.0).await
    }

    #[on_group_end]
    async fn step(this: Ref<Self>) {
        let (bank, task) = this.read(|errand| (errand.bank, errand.task.clone()));
        let subject = &task.subject();
        if bank.read(|bank| bank.errands.get(subject).is_some_and(|it| it != this)) {
            return;
        }
        let next = match task {
            Task::Serve(service) => service.step(bank, this).await.map(Task::Serve),
            Task::Chase(id, count) => {
                sleep((FIRST_CHASE * (1 << count.min(6))).min(RAREST_CHASE)).await;
                requests::chase(bank, &id).await.then(|| Task::Chase(id, count + 1))
            }
        };
        if let Some(task) = next {
            this.update(|errand| errand.task = task.clone());
            this.wake_at_group_end();
        } else if bank.read(|bank| bank.errands.get(subject) == Some(this)) {
            bank.update(|bank| _ = bank.errands.remove(subject));
        }
    }
}

/// After a trap it begins all the bank's work anew, since the kernel does not say which call that was.
#[object(name = "Reviver")]
pub struct Reviver {
    pub(super) bank: Ref<Bank>,
    pub(super) at: Moment,
}

#[methods]
impl Reviver {
    #[on_group_end]
    async fn revive(this: Ref<Self>) {
        let (bank, at) = this.read(|it| (it.bank, it.at));
        sleep_until(at).await;
        bank.update(|bank| bank.reviving = Some((None, None)));
        bank.wake_at_group_end();
    }
}
