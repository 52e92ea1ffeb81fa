//! Beginning a call of the escrow's own. A message to itself could be refused or shed, but a wake-up cannot.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Status,
    files::Step,
    flight::Flight,
    links::LONGEST_PAUSE_MS,
    migrate::left_inside,
    recovery::{self, Session, Vigil},
    witnesses::{Search, await_log},
};

#[record]
#[derive(Clone)]
pub(super) enum Task {
    Carry(Flight),
    /// Sends more of what has been gathered.
    Flush,
    /// After this pause, finds out whether the ledger takes messages again.
    Probe(String, u64),
    Drain(String),
    Meet(String),
    Resync(Session),
    EndStrays,
    AwaitRepeat(Vigil),
    /// Waits for a deal's `when` in its client's place. The last is its ID.
    Watch(u64, Promise<Status>, Promise, String),
    Pay(Step),
    /// Notes that this file is done.
    Shelve(String),
    /// As `SweepThrough`, up to the last try that there is now. Earlier versions began it.
    #[serde(rename = "Sweep")]
    Sweep(String, u64),
    /// Takes up the `when` of a deal whose restored ledgers have confirmed their holds.
    #[serde(rename = "GoOnFunded")]
    GoOnFunded(u64),
    #[serde(rename = "Search")]
    Search(Search),
    #[serde(rename = "Survey")]
    Survey,
    /// Tells this ledger of refunds from before version 0.6, from this one on.
    #[serde(rename = "SendRefunds")]
    SendRefunds(String, u64),
    #[serde(rename = "Release")]
    Release(super::release::Release),
    /// Logs the funded deals of version 0.6, from this one on.
    #[serde(rename = "LogFunded")]
    LogFunded(u64),
    /// Waits until this one is funded, and the directory has it.
    #[serde(rename = "SayFunded")]
    SayFunded(u64, u64),
    /// After a pause, asks this part's ledger again to confirm a deal's hold. The last is the history.
    #[serde(rename = "AskAgain")]
    AskAgain(u64, usize, u64),
    /// Version 0.7 began it, and `LogInside` has taken its place.
    #[serde(rename = "SeekInside")]
    SeekInside(u64),
    /// Asks the directory at this address for a ledger that could be a witness.
    #[serde(rename = "Recruit")]
    Recruit(String, Resolver<()>),
    /// Logs what version 0.6 ended within this kernel.
    #[serde(rename = "LogInside")]
    LogInside(Option<left_inside::Walk>),
    /// The same, for what only this ledger has, after this try.
    #[serde(rename = "LogPruned")]
    LogPruned(String, u64),
    /// Frees this ledger's unbacked holds, after one try and up to another.
    #[serde(rename = "SweepThrough")]
    SweepThrough(String, u64, u64),
    /// As `AskAgain`, for anything that the part owes. The last is the pause.
    #[serde(rename = "AskAfter")]
    AskAfter(u64, usize, u64, u64),
    /// Waits, in this history, until the directory has these repeats.
    #[serde(rename = "AwaitLog")]
    AwaitLog(u64, Bytes),
}

/// Only the kernel ever holds it.
#[object(name = "Courier", compact)]
pub struct Courier {
    escrow: Ref<Escrow>,
    task: Task,
}

#[methods]
impl Courier {
    pub(super) fn spawn(escrow: Ref<Escrow>, task: Task) {
        Ref::new(Self { escrow, task }).wake_at_group_end();
    }

    #[on_group_end]
    async fn begin(this: Ref<Self>) {
        let (escrow, task) = this.read(|courier| (courier.escrow, courier.task.clone()));
        tail!(Escrow::run_errand(escrow, task))
    }
}

#[tails]
impl Task {
    pub async fn run(self, this: Ref<Escrow>) {
        let flight = match self {
            Self::Carry(flight) => Some(flight),
            Self::Flush => this.update(|escrow| escrow.flush(this)),
            Self::Drain(ledger) => this.update(|escrow| escrow.drain(this, &ledger)),
            Self::Meet(ledger) => return super::connections::meet(this, &ledger).await,
            Self::Pay(step) => return step.take(this).await,
            Self::Shelve(id) => return this.update(|escrow| escrow.note_file_done(&id)),
            Self::Sweep(ledger, from) => {
                return this.update(|it| it.sweep(this, &ledger, from.saturating_sub(1), it.counts.admitted));
            }
            Self::SweepThrough(ledger, after, last) => {
                return this.update(|it| it.sweep(this, &ledger, after, last));
            }
            Self::GoOnFunded(number) => return this.update(|escrow| escrow.go_on_funded(number)),
            Self::Survey => return this.update(Escrow::survey_slice),
            Self::SendRefunds(ledger, from) => {
                match super::migrate::send_refunds(this, &ledger, from).await {
                    Some(from) => tail!(Escrow::run_errand(this, Self::SendRefunds(ledger, from))),
                    None => return,
                }
            }
            Self::Probe(ledger, pause_ms) => {
                sleep(Duration::from_millis(pause_ms)).await;
                let refusal =
                    this.read(|escrow| Escrow::probe(&escrow.links.get(&ledger), &ledger, None)).await.err();
                if this.update(|escrow| escrow.note_probe(this, &ledger, refusal.as_ref())) {
                    tail!(Escrow::run_errand(this, Self::Probe(ledger, LONGEST_PAUSE_MS.min(2 * pause_ms))));
                }
                return;
            }
            Self::Resync(session) => match session.step(this).await {
                Some(session) => tail!(Escrow::run_errand(this, Self::Resync(session))),
                None => return,
            },
            Self::Search(search) => match search.step(this).await {
                Some(search) => tail!(Escrow::run_errand(this, Self::Search(search))),
                None => return,
            },
            Self::Release(release) => match release.step(this).await {
                Some(release) => tail!(Escrow::run_errand(this, Self::Release(release))),
                None => return,
            },
            Self::EndStrays if recovery::end_a_stray(this).await => {
                tail!(Escrow::run_errand(this, Self::EndStrays))
            }
            Self::EndStrays => return,
            Self::AwaitLog(history, facts) => match await_log(this, history, &facts).await {
                true => tail!(Escrow::run_errand(this, Self::AwaitLog(history, facts))),
                false => return,
            },
            Self::SayFunded(number, logged_in) => {
                match super::migrate::unmarked::say_funded(this, number, logged_in).await {
                    Some(logged_in) => tail!(Escrow::run_errand(this, Self::SayFunded(number, logged_in))),
                    None => return,
                }
            }
            Self::LogFunded(from) => return this.update(|escrow| escrow.log_funded_slice(from)),
            Self::SeekInside(_) => return,
            Self::LogInside(walk) => match left_inside::log_inside(this, walk).await {
                Some(task) => tail!(Escrow::run_errand(this, task)),
                None => return,
            },
            Self::LogPruned(ledger, after) => match left_inside::log_pruned(this, ledger, after).await {
                Some(task) => tail!(Escrow::run_errand(this, task)),
                None => return,
            },
            Self::Recruit(directory, done) => {
                return super::recruiting::recruit(this, &directory, done).await;
            }
            Self::AskAgain(number, part, history) => {
                tail!(Escrow::run_errand(this, Self::AskAfter(number, part, history, 2000)))
            }
            Self::AskAfter(number, part, history, pause_ms) => {
                sleep(Duration::from_millis(pause_ms)).await;
                return this.update(|escrow| escrow.ask_again(number, part, history));
            }
            Self::AwaitRepeat(vigil) => match vigil.step(this).await {
                Some(task) => tail!(Escrow::run_errand(this, task)),
                None => return,
            },
            Self::Watch(number, answer, when, _) => {
                return super::when::watch(this, number, answer, when).await;
            }
        };
        if let Some(flight) = flight {
            tail!(Escrow::carry(this, flight));
        }
    }
}
