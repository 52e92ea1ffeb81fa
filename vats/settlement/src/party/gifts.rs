//! The desks, readers, tellers and mandates that a party gives out.
//!
//! A restore brings back an object that was revoked since its backup, and nothing leads from the log to that object. It
//! also loses objects, which are made again from their *deeds* if their URLs were pinned. So several objects may be one
//! gift. Each has the gift's ID, the log has those that were revoked, and every use is checked against them.
//!
//! That is sound only while the log is whole. So a deed names its *era*, and all eras end when a recovery skips the log.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{Object, prelude::*};

use super::{Party, Role};
use crate::{Accounts, Cause, Sketch};

pub(crate) const LACKS_LOG: &str =
    "the vat cannot tell whether this was revoked, since it lacks the log of that time";

#[derive(Serialize, Deserialize)]
pub(crate) enum Gift {
    Revoked(u64),
    /// Before version 0.8, a new object may have had the fingerprint of one that was lost.
    Made(u64),
    EraBegun(u64),
    ErasEnded,
}

#[record]
#[derive(Clone)]
pub struct Deed {
    pub(crate) id: u64,
    era: u64,
    pub(crate) kind: Kind,
    /// A second ID, of an object from before version 0.8. Its first is its fingerprint, which that version may use again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mark: Option<u64>,
}

#[record]
#[derive(Clone)]
pub(crate) enum Kind {
    Desk,
    EscrowReader,
    LedgerReader,
    Teller { ledger: String, debit: Option<Accounts>, rank: Rank },
    Mandate { name: String, generation: u32 },
}

#[record]
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rank {
    Plain,
    /// It debits no split-off account.
    Home,
    /// A desk gave it, so it ends when paying by name does.
    Payee,
}

pub(crate) fn new_deed(role: &impl Role, kind: Kind) -> Deed {
    Deed { id: random(), era: era(role), kind, mark: None }
}

/// Answers the kernel's `draw_deed`, if that is a `T` from before version 0.8. It keeps its ID, which a backup knows it by.
pub(crate) fn draw_deed<T: Object>(role: &impl Role, given: Ref, kind: impl FnOnce(Ref<T>) -> Option<Kind>) {
    let given = Some(given.cast::<T>()).filter(|it| it.is_own() && Ref::deed::<Deed>(*it).is_none());
    if let Some((given, kind)) = given.and_then(|it| Some((it, kind(it)?))) {
        let deed = Deed { id: given.fingerprint(), era: era(role), kind, mark: Some(random()) };
        Ref::give_deed(given, &deed);
    }
}

pub(crate) fn give<T: Object>(role: &impl Role, object: T, kind: Kind) -> Ref<T> {
    Ref::with_deed(object, &new_deed(role, kind))
}

/// It begins one if there is none. What a party gives before it is sure has an era of its own, which begins when it is.
pub(crate) fn era(role: &impl Role) -> u64 {
    if !role.is_sure() {
        return role.party().update(Party::coming_era);
    }
    role.party().read(|party| party.eras.last().copied()).unwrap_or_else(|| {
        let era = random();
        act(role, Gift::EraBegun(era));
        era
    })
}

/// Once the party is sure, so after any end of eras, and after all that was revoked meanwhile.
pub(super) fn begin_coming_era(role: &impl Role) {
    if role.party().read(|party| party.coming_era.is_some() && party.is_sure()) {
        let coming = role.party().update(|party| party.coming_era.take());
        coming.filter(|it| it.0 == incarnation()).inspect(|it| act(role, Gift::EraBegun(it.1)));
    }
}

/// For a recovery that goes on without a part of the log. This one's log will replace that.
pub(super) fn end_eras(role: &impl Role) {
    if role.party().read(|party| !party.eras.is_empty() || party.counts.done < party.counts.acts) {
        act(role, Gift::ErasEnded);
    }
}

fn act(role: &impl Role, gift: Gift) {
    role.party().update(|party| party.replay_gift(&gift));
    role.log(&gift.into());
}

/// One from before version 0.8 has no deed, and goes by its fingerprint.
pub(crate) fn id_of<T: Object>(given: Ref<T>) -> u64 {
    Ref::deed::<Deed>(given).map_or_else(|| given.fingerprint(), |deed| deed.id)
}

/// Does nothing unless it is a live `T`.
pub(crate) fn take_back<T: Object>(role: &impl Role, given: Ref<T>) {
    if given.is_own() {
        revoke_id(role, id_of(given));
        Ref::deed::<Deed>(given).and_then(|it| it.mark).inspect(|mark| revoke_id(role, *mark));
        given.revoke();
    }
}

/// For an object that the log ends as it is replayed. The log does not name one that is younger than the restore.
pub(crate) fn revoke_if_late<T: Object>(role: &impl Role, given: Ref<T>) {
    let coming = role.party().read(|party| party.coming_era);
    if let Some(deed) = Ref::deed::<Deed>(given).filter(|it| Some((incarnation(), it.era)) == coming) {
        revoke_id(role, deed.id);
    }
}

pub(crate) fn revoke_id(role: &impl Role, id: u64) {
    act(role, Gift::Revoked(id));
}

/// Answers the kernel's `revive`, once the party has its log.
pub(crate) async fn revive<R: Role>(
    this: Ref<R>,
    deed: &Deed,
    make: impl Fn(&mut R) -> Result<Option<Ref>> + Sync,
) -> Result<Option<Ref>> {
    let party = sure_party(this).await?;
    if party.read(|party| [Some(deed.id), deed.mark].iter().flatten().any(|id| party.revoked.contains(id))) {
        return Ok(None);
    }
    ensure!(party.read(|party| party.eras.contains(&deed.era)), "{LACKS_LOG}");
    this.update(make)
}

/// Answers the kernel's `revive_sketch`. `make` gets a deed such as [`draw_deed`] would have given.
pub(crate) async fn revive_sketch<R: Role>(
    this: Ref<R>,
    sketch: &Sketch,
    kind: Option<Kind>,
    make: impl Fn(&mut R, &Deed) -> Result<Option<Ref>> + Sync,
) -> Result<Option<Ref>> {
    let (party, id) = (sure_party(this).await?, sketch.fingerprint);
    let kind = kind.ok_or("the vat cannot make such an object again")?;
    // Version 0.7 takes a fingerprint out of `revoked` if another object gets it.
    if party.read(|party| party.revocations_of(id)) > 0 {
        return Ok(None);
    }
    sketch.check_log()?;
    this.update(|role| make(role, &Deed { id, era: era(role), kind: kind.clone(), mark: Some(random()) }))
}

async fn sure_party<R: Role>(this: Ref<R>) -> Result<Ref<Party>> {
    vatkeep_sdk::check_is_kernel()?;
    let party = this.read(R::party);
    while let Some(sure) = party.update(Party::when_sure) {
        sure.await?;
    }
    Ok(party)
}

impl Party {
    pub(crate) fn replay_gift(&mut self, gift: &Gift) {
        match gift {
            Gift::Revoked(id) => {
                self.revoked.insert(id, &());
                self.revocations.insert(id, &(self.revocations_of(*id) + 1));
            }
            Gift::Made(print) => _ = self.revoked.remove(print),
            Gift::EraBegun(era) if self.eras.contains(era) => {}
            Gift::EraBegun(era) => self.eras.push(*era),
            Gift::ErasEnded => self.eras.clear(),
        }
    }

    /// That of another history may have begun there, before revocations that this one skips.
    fn coming_era(&mut self) -> u64 {
        self.coming_era.take_if(|(history, _)| *history != incarnation());
        self.coming_era.get_or_insert_with(|| (incarnation(), random())).1
    }

    fn when_sure(&mut self) -> Option<Promise<()>> {
        (!self.is_sure()).then(|| self.sureness.get_or_insert_with(|| Promise::open_until(Time::NEVER)).0)
    }

    pub(crate) fn revocations_of(&self, id: u64) -> u32 {
        self.revocations.get(&id).unwrap_or(0)
    }

    pub(crate) fn has_revoked<T: Object>(&self, given: Ref<T>) -> bool {
        !given.is_own() || self.revoked.contains(&id_of(given))
    }

    pub(crate) fn check_gift<T: Object>(&self, given: Ref<T>) -> Result<()> {
        if !self.is_sure() {
            let why = "the vat was restored, and has yet to hear from its directory or its operator what was revoked";
            return Err(Cause::LedgerUnavailable.refusal(why));
        }
        if self.has_revoked(given) {
            Err(Cause::NotAllowed.refusal("this reference has been revoked"))
        } else {
            Ok(())
        }
    }
}
