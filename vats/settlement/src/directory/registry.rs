//! What parties ask of the directory. Any member's vat may call it, and can read or change only the entry of its own address.

use vatkeep_sdk::prelude::*;

use super::{Directory, Entry};
use crate::{SLICE_ROWS, party::next_epoch};

const MOST_BRANCHES: usize = 4096;
/// So many pages give way to a rewritten one in a crank.
const MOST_REPLACED: usize = 5 * SLICE_ROWS;
const MOST_NEIGHBOURS: usize = 8;

/// An epoch, and how far its store had come in the one before.
#[record(compact)]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Branch {
    pub epoch: u64,
    pub from: u64,
}

impl Branch {
    pub(crate) fn last_epoch(branches: &[Self]) -> u64 {
        branches.last().map_or(0, |branch| branch.epoch)
    }
}

/// Which store a party has come back on.
#[record]
#[derive(Clone, Default)]
pub struct Claim {
    pub branches: Vec<Branch>,
    /// Rises with every change to a try or to the log.
    pub progress: u64,
    /// It will call `confirm` before it acts on that store. Version 0.6 does not.
    #[serde(default)]
    pub is_tentative: bool,
}

#[record]
pub struct Begun {
    pub branches: Vec<Branch>,
    pub acts: u64,
    /// Whether those are all the acts that the party had recorded.
    pub is_whole: bool,
    /// The epoch gives up no newer store until `confirm`.
    #[serde(default)]
    pub is_tentative: bool,
    #[serde(default)]
    pub now: Option<Time>,
}

#[record(compact)]
#[derive(Clone)]
pub struct LogPage {
    pub first: u64,
    pub count: u32,
    pub sealed: Bytes,
}

impl LogPage {
    pub(crate) fn end(&self) -> u64 {
        self.first.saturating_add(self.count.into())
    }
}

#[record]
pub struct Upload {
    pub identity: u64,
    pub branches: Vec<Branch>,
    pub page: LogPage,
    /// Whether the page ends the log.
    pub is_last: bool,
    /// Its operator has opened it without the directory, so its log replaces any other.
    pub insists: bool,
}

#[record]
pub enum Rewritten {
    Done,
    /// It has changed nothing, and would take a page that ends there.
    TooMany {
        until: u64,
    },
}

#[object]
pub struct Registry {
    pub(super) directory: Ref<Directory>,
}

#[methods]
impl Registry {
    /// The caller. One that a restore has made the directory forget joins the roll call.
    fn party(&self) -> Result<String> {
        let party = vatkeep_sdk::caller().ok_or("call the directory by its address")?;
        if vatkeep_sdk::kernel_may_have_lost_state() {
            self.directory.update(|directory| directory.summon(self.directory, &party, 0));
        }
        Ok(party)
    }

    /// Adds a page to the caller's log if it leaves no gap. Returns how many acts that then has, and an object whose
    /// reference breaks if the directory loses its state.
    pub fn record(&self, this: Ref<Self>, upload: Upload) -> Result<(u64, Ref<Self>)> {
        let party = self.party()?;
        Ok((self.directory.update(|directory| directory.record(&party, &upload))?, this))
    }

    /// Puts a page in place of that part of the caller's log. It must begin where one begins now.
    pub fn rewrite(&self, identity: u64, branches: Vec<Branch>, page: LogPage) -> Result<Rewritten> {
        let party = self.party()?;
        self.directory.update(|directory| {
            let entry = directory.entries.get(&party).unwrap_or_default();
            let is_its = (entry.identity, &entry.branches) == (Some(identity), &branches) && entry.is_whole();
            ensure!(
                is_its && (page.first.saturating_add(1)..=entry.acts).contains(&page.end()),
                "it has another log"
            );
            directory.rewrite(&party, &page)
        })
    }

    /// Gives a restored caller an epoch after any that the directory knows, and after its own `latest`.
    pub async fn begin(this: Ref<Self>, identity: u64, claim: Claim, latest: u64) -> Result<Begun> {
        let (directory, party) = this.read(|registry| (registry.directory, registry.party()));
        let address = party.clone().unwrap_or_default();
        let epoch = || directory.read(|it| it.entries.get(&address).map(|entry| entry.epoch));
        let before = epoch();
        // A refusal must not take back the caller's place in the roll call.
        sleep(Duration::ZERO).await;
        // A party that has opened without this answer may have sent its log meanwhile. A later epoch would shut it out.
        ensure!(epoch() == before, "it has changed epoch meanwhile");
        let party = party?;
        directory.update(|directory| directory.begin(&party, identity, claim.clone(), latest))
    }

    /// Has the caller's epoch give up every newer store.
    pub fn confirm(&self, epoch: u64) -> Result<()> {
        let party = self.party()?;
        self.directory.update(|directory| {
            ensure!(directory.entries.get(&party).is_none_or(|entry| epoch >= entry.epoch), "{REPLACED}");
            directory.confirmed.remove(&party);
            Ok(())
        })
    }

    /// The page of the caller's log that begins at an act, or else its first.
    pub fn log(&self, first: u64) -> Result<LogPage> {
        let party = self.party()?;
        self.directory.read(|directory| {
            let page = |first: u64| directory.logs.get(&(party.clone(), first));
            let has_it = directory.entries.get(&party).is_some_and(|entry| first < entry.acts);
            page(first).or_else(|| page(0)).filter(|_| has_it).ok_or_else(|| "it has lost the log".into())
        })
    }

    /// A few other kernels that have enrolled a vat `ledger`. Each caller gets those that follow it, so none is everyone's witness.
    pub fn neighbours(&self) -> Result<Vec<String>> {
        let party = self.party()?;
        let own = party.split('/').next();
        self.directory.read(|directory| {
            let earlier = directory.entries.iter().take_while(|(address, _)| *address < party);
            let entries = directory.entries.iter_after(Some(&party)).chain(earlier).take(SLICE_ROWS);
            let kernels =
                entries.filter_map(|(address, _)| address.strip_suffix("/ledger").map(str::to_owned));
            Ok(kernels.filter(|kernel| Some(kernel.as_str()) != own).take(MOST_NEIGHBOURS).collect())
        })
    }

    /// A page of those that said in a roll call that they had met the caller, with each connection's name.
    pub fn ties(&self, after: (String, String)) -> Result<Vec<(String, String)>> {
        let after = (self.party()?, after.0, after.1);
        self.directory.read(|directory| {
            directory.check_open()?;
            let ties =
                directory.ties.iter_after(Some(&after)).take_while(|((party, ..), ())| *party == after.0);
            Ok(ties.take(SLICE_ROWS).map(|((_, other, name), ())| (other, name)).collect())
        })
    }

    /// A process of one of these parties in an earlier epoch has been replaced.
    pub fn epochs(&self, parties: Vec<String>) -> Result<Vec<u64>> {
        ensure!(parties.len() <= SLICE_ROWS, "ask for at most {SLICE_ROWS} epochs");
        self.directory.read(|directory| {
            directory.check_open_to(&vatkeep_sdk::caller().unwrap_or_default(), &parties)?;
            Ok(parties.iter().map(|party| directory.entries.get(party).map_or(0, |it| it.epoch)).collect())
        })
    }
}

const REPLACED: &str = "it knows of a later restore, which has replaced this party";
const ANOTHER: &str =
    "it has another party at this address; to rebuild that one, `enrol` with its recovery key";

impl Directory {
    fn record(&mut self, party: &str, upload: &Upload) -> Result<u64> {
        let Upload { identity, branches, page, is_last, insists } = upload;
        ensure!(branches.len() <= MOST_BRANCHES, "a party has at most {MOST_BRANCHES} epochs");
        let (mut entry, epoch) = (self.entries.get(party).unwrap_or_default(), Branch::last_epoch(branches));
        ensure!(*insists || entry.identity.is_none_or(|it| it == *identity), "{ANOTHER}");
        ensure!(*insists || epoch >= entry.epoch, "{REPLACED}");
        // A newer store may have other acts in the place of new ones.
        if *insists || page.end() > entry.acts || entry.branches != *branches {
            self.confirmed.remove(party);
        }
        if (entry.identity, &entry.branches) != (Some(*identity), branches) || page.first == 0 {
            (entry.acts, entry.whole_in) = (0, 0);
        }
        (entry.identity, entry.branches, entry.epoch) = (Some(*identity), branches.clone(), epoch);
        let key = (party.to_owned(), page.first);
        if page.first < entry.acts && !self.logs.contains(&key) {
            (entry.acts, entry.whole_in) = (0, 0);
        } else if page.first <= entry.acts {
            // Acts may have been struck, so that a page takes the place of any number.
            let most = page_of(10 * MOST_REPLACED);
            if self.logs.remove_range(&key, &(party.to_owned(), page.end()), most) == most {
                (entry.acts, entry.whole_in) = (page.first, 0);
                self.entries.insert(party, &entry);
                return Ok(entry.acts);
            }
            if page.count > 0 {
                self.logs.insert(&key, page);
            }
            entry.acts = page.end();
            if *is_last {
                entry.whole_in = incarnation();
            }
        }
        self.entries.insert(party, &entry);
        Ok(entry.acts)
    }

    fn rewrite(&mut self, party: &str, page: &LogPage) -> Result<Rewritten> {
        let key = |first: u64| (party.to_owned(), first);
        let old = self.logs.iter_from(&key(page.first));
        let old =
            old.map_while(|((its, first), old)| (its == party && first < page.end()).then_some((first, old)));
        let (mut firsts, mut last, mut bytes) = (Vec::new(), None, 0);
        for (first, old) in old {
            if firsts.len() == MOST_REPLACED || bytes > MOST_REPLACED << 10 || firsts.len() > 1 && is_spent()
            {
                return Ok(Rewritten::TooMany { until: first });
            }
            bytes += old.sealed.len();
            firsts.push(first);
            last = Some(old);
        }
        ensure!(firsts.first() == Some(&page.first), "no page of its log begins there");
        self.logs.set_many(firsts.into_iter().map(|first| (key(first), None::<LogPage>)));
        // Its party skips what it has of a page already.
        last.filter(|it| it.end() > page.end()).inspect(|it| self.logs.insert(&key(page.end()), it));
        self.logs.insert(&key(page.first), page);
        Ok(Rewritten::Done)
    }

    fn begin(&mut self, party: &str, identity: u64, claim: Claim, latest: u64) -> Result<Begun> {
        self.check_open_to(party, &[])?;
        let mut entry = self.entries.get(party).unwrap_or_default();
        ensure!(entry.identity.is_none_or(|it| it == identity) || entry.acts == 0, "{ANOTHER}");
        let is_whole = entry.is_whole() && entry.identity == Some(identity);
        let shared_with = |branches: &[Branch]| match Branch::last_epoch(&claim.branches) {
            0 => Some(0),
            epoch => branches.iter().position(|branch| branch.epoch == epoch).map(|place| place + 1),
        };
        let confirmed = self.confirmed.get(party).filter(|(history, _)| *history == incarnation());
        let confirmed = confirmed.map_or_else(|| entry.branches.clone(), |(_, branches)| branches);
        if shared_with(&confirmed).is_some() {
            entry.branches.clone_from(&confirmed);
        }
        let shared = shared_with(&entry.branches);
        let is_abandoned = match shared {
            Some(shared) => entry.branches.get(shared).is_some_and(|next| claim.progress > next.from),
            None => Branch::last_epoch(&claim.branches) < Branch::last_epoch(&entry.branches),
        };
        ensure!(
            !is_abandoned,
            "it refuses this store, which has work that an earlier restore gave up; restore that backup again, or one \
             that was taken since"
        );
        match shared {
            Some(shared) => entry.branches.truncate(shared),
            // The party has been through a restore that the directory has not heard of, and may have another log.
            None => entry = Entry { branches: claim.branches, acts: 0, ..entry },
        }
        let is_whole = is_whole && shared.is_some();
        (entry.identity, entry.epoch) = (
            Some(identity),
            next_epoch(entry.epoch.max(latest).max(self.rumours.get(party).unwrap_or(0)), 1),
        );
        entry.whole_in = if is_whole { entry.whole_in } else { 0 };
        entry.branches.push(Branch { epoch: entry.epoch, from: claim.progress });
        self.entries.insert(party, &entry);
        let is_tentative = claim.is_tentative && is_whole;
        match is_tentative {
            true => self.confirmed.insert(party, &(incarnation(), confirmed)),
            false => _ = self.confirmed.remove(party),
        }
        Ok(Begun { branches: entry.branches, acts: entry.acts, is_whole, is_tentative, now: Some(now()) })
    }
}
