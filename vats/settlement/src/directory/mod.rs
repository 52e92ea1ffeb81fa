//! The directory vat: what an escrow or a ledger must not lose with its own disk.
//!
//! For each party it keeps the epoch, where each epoch branched, and a sealed log that it can neither read nor forge.
//! No payment passes through it. It vouches for a log only if its party has confirmed it since the directory's own last
//! restore, and after one it gives no epoch until its [roll call](roll_call) has ended.

mod registry;
mod roll_call;

pub use registry::{Begun, Branch, Claim, LogPage, Registry, RegistryCalls, Rewritten, Upload};
use vatkeep_sdk::prelude::*;

use crate::{
    Page,
    party::{Awaited, Recovery},
};

vat!(Directory, Registry);

pub(crate) const GRANT: &str = "directory";

/// The root, for the directory's operator. Parties call its [`Registry`].
#[object]
#[derive(Default)]
pub struct Directory {
    /// By address.
    entries: Map<String, Entry>,
    /// By address and first act. Below an entry's `acts`, each is filed where the last ends, though it may begin earlier.
    logs: Map<(String, u64), LogPage>,
    /// What roll calls have found: a party, one that has met it, and their connection's name.
    ties: Map<(String, String, String), ()>,
    /// The epoch that a party has had, by the word of one that says it has met it.
    #[map(name = "hearsay")]
    hearsay: Map<(String, String), u64>,
    /// The highest of those for each party.
    #[map(name = "rumours")]
    rumours: Map<String, u64>,
    /// A party's epochs before its tentative ones. They count only in the history that wrote them, since a restored directory
    /// may have forgotten a `confirm`.
    #[map(name = "confirmed")]
    confirmed: Map<String, (u64, Vec<Branch>)>,
    /// Who has yet to answer the roll call and why, and who has yet to be asked.
    unheard: Map<String, String>,
    uncalled: Map<String, ()>,
    /// One row: the history in which someone has joined the roll call after its end.
    #[map(name = "reopened_in")]
    reopened_in: Map<u8, u64>,
    /// The history whose roll call has begun, and the last entry that it has listed, until it has listed all.
    history: u64,
    listing: Option<String>,
}

#[record(compact)]
#[derive(Default)]
struct Entry {
    /// Tells a party from an earlier one at its address. One that has only been named by another has none.
    identity: Option<u64>,
    branches: Vec<Branch>,
    /// The highest that it, or a counterparty that it names, has told of.
    epoch: u64,
    acts: u64,
    /// The directory's histories in which the log was last known to be whole, and in which the party was last called.
    whole_in: u64,
    called_in: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Listed {
    pub party: String,
    pub restores: u64,
    pub acts: u64,
    /// Whether it could recover without its operator's word.
    pub whole: bool,
}

impl Entry {
    fn is_whole(&self) -> bool {
        self.whole_in == incarnation() && self.epoch == Branch::last_epoch(&self.branches)
    }
}

impl Vat for Directory {
    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish()?;
        let directory = Ref::new(Self { history: incarnation(), ..Self::default() });
        Ref::new(Registry { directory }).grant_as(GRANT);
        directory.wake_on_restore();
        Ok(directory)
    }

    /// Version 0.6 never called a party again once that call had been cancelled.
    fn upgrade(this: Ref<Self>, args: Args) -> Result<()> {
        args.finish().map(|()| this.update(|directory| directory.call_anew(this)))
    }

    fn cancel(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        ensure!(call.method == "call_roll", "an operator cancelled `{}`", call.method);
        let roll_call::Call { party, .. } = call.args.take("call")?;
        this.update(|directory| directory.uncalled.insert(&party, &()));
        this.wake_at_group_end();
        Ok(Reply::new(&()))
    }
}

#[methods]
impl Directory {
    /// What parties give to `enrol`.
    pub fn address(&self) -> String {
        vatkeep_sdk::address()
    }

    pub fn parties(&self, after: Option<String>, limit: Option<usize>) -> Page<Listed, String> {
        Page::of(self.entries.iter_after(after.as_ref()), limit, |party, entry| {
            let (restores, acts, whole) = (entry.branches.len() as u64, entry.acts, entry.is_whole());
            entry.identity.map(|_| Listed { party: party.clone(), restores, acts, whole })
        })
    }

    pub fn recovery(&self) -> Recovery {
        let waits_for = self.unheard.iter().take(Recovery::NAMED).sliced().map(|(party, why)| Awaited {
            party,
            name: None,
            why,
        });
        Recovery { open: self.is_open(), waits_for: waits_for.collect(), ..Recovery::default() }
    }

    /// Ends the roll call's wait for a party that is gone for good. Its log stays.
    pub fn gone(&mut self, party: String) -> Result<()> {
        ensure!(self.entries.contains(&party), "the directory knows no party `{party}`");
        self.hear(&party);
        Ok(())
    }

    #[on_group_end]
    async fn wake(this: Ref<Self>) -> Result<()> {
        let Some(party) = this.update(|directory| directory.next_to_call(this)) else { return Ok(()) };
        tail!(Self::call_roll(this, roll_call::Call::of(party)))
    }

    async fn call_roll(this: Ref<Self>, call: roll_call::Call) -> Result<()> {
        let Some(call) = call.step(this).await else { return Ok(()) };
        tail!(Self::call_roll(this, call))
    }
}
