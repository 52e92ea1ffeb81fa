//! Taking back what `apply` gave, and the file no longer does.
//!
//! Only a vat knows what revoking one of its objects means, so its root's `revoke_given` does that. What cannot be
//! taken back keeps `apply` from succeeding, until the operator has ended it or chosen to keep it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::join_all;
use serde::de::IgnoredAny;
use serde_json::json;
use vatkeep_client::{Code, Effect, Error, Ref};
use vatkeep_kernel::admin::{Origin, VatInfo};
use vatkeep_wire::KernelId;

use super::file::{NetworkFile, Reference, Vat};
use super::given::{self, Gift};
use super::part::Part;
use super::scheme::MANDATE_REFERENCE;
use crate::paging::vat_rows;

/// What the file gives at one kernel.
pub struct Wanted<'a> {
    pub vats: BTreeMap<&'a String, &'a Vat>,
    /// With their takers.
    pub references: BTreeMap<&'a String, (&'a Reference, BTreeSet<KernelId>)>,
    /// At a hub, the address of each bank, by its name.
    pub banks: BTreeMap<String, String>,
    /// At a bank, its mandate's name and the hubs that it is for.
    hubs: Option<(&'a str, Vec<KernelId>)>,
}

impl<'a> Wanted<'a> {
    pub fn new(file: &'a NetworkFile, kernel: &str) -> Self {
        let takers =
            |to: &[String]| to.iter().filter(|it| *it != kernel).map(|name| file.members[name]).collect();
        let references = file.references.iter().filter(|it| it.kernel == kernel);
        let banks = file.banks.iter().filter(|_| file.has_hub_at(kernel));
        Self {
            vats: file.vats.iter().filter(|it| it.kernel == kernel).map(|it| (&it.name, it)).collect(),
            references: references.map(|it| (&it.name, (it, takers(&it.to)))).collect(),
            banks: banks
                .map(|it| (it.name().clone(), format!("{}/bank", file.members[&it.kernel])))
                .collect(),
            hubs: file.bank_at(kernel).map(|it| (it.mandate(), file.hub_kernels())),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    /// Nothing has been given yet, nor the roster changed.
    First,
    Later,
}

/// One that the operator has agreed to.
struct Revocation {
    object: u64,
    gift: Gift,
    root: Ref,
    /// It is the teller of a connection that a bank needs, which `revoke_given` would end too.
    keeps_connection: bool,
    what: String,
    /// What to say if the vat leaves it in force.
    declined: String,
    was_broken: bool,
    /// As they were, by reference.
    origins: Vec<(String, Origin)>,
}

/// The references whose origin has each object at present.
type Names = BTreeMap<u64, Vec<String>>;

impl Part<'_> {
    /// Lists what the file is about to give.
    pub async fn announce(&mut self) -> Result<()> {
        let wanted = self.wanted;
        self.given.renew_urls(self.operator).await?;
        for name in wanted.references.keys() {
            self.given.references.entry((*name).clone()).or_default();
        }
        self.survey().await?;
        self.given.vats.extend(wanted.vats.keys().copied().cloned());
        self.given
            .references
            .extend(wanted.references.iter().map(|(name, (_, to))| ((*name).clone(), to.clone())));
        self.given.save(self.operator).await
    }

    /// Notes each reference's object. It also returns those whose call has not ended.
    async fn survey(&mut self) -> Result<(Names, BTreeSet<String>)> {
        let (mut names, mut open) = (Names::new(), BTreeSet::new());
        for name in Vec::from_iter(self.given.references.keys().cloned()) {
            let Origin { url, calling, .. } = given::origin(self.operator, &name).await?;
            if let Some((_, at, key)) = calling {
                match self.client.outcome::<Ref>(Ref(at), &key).await {
                    Ok(Some(late)) => self.note_late(&name, late).await?,
                    Ok(None) => _ = open.insert(name.clone()),
                    Err(error) if error.code == Code::UrlRevoked => _ = open.insert(name.clone()),
                    Err(error) if error.retry && error.effect == Effect::InDoubt => return Err(error.into()),
                    Err(_) => {}
                }
            }
            if let Some(url) = url
                && let Some(object) = self.given.note(self.operator, &name, Ref(url)).await?
            {
                names.entry(object).or_default().push(name);
            }
        }
        Ok((names, open))
    }

    /// For the result of a call that ended after its apply had stopped waiting.
    pub async fn note_late(&mut self, reference: &str, url: Ref) -> Result<()> {
        if self.given.note(self.operator, reference, url).await?.is_some() {
            self.client.pin(url).await?;
        }
        self.given.save(self.operator).await
    }

    pub async fn take_back(&mut self, pass: Pass) -> Result<()> {
        let (wanted, mut revocations, mut needed) = (self.wanted, Vec::new(), None);
        let ((names, open), vats) = (self.survey().await?, self.operator.admin.vats().await?);
        let untraced = self.note_successors(&names, &vats).await?;
        self.given.save(self.operator).await?;
        for (object, gift) in self.given.gifts.clone() {
            let names = names.get(&object).map_or(&[][..], Vec::as_slice);
            let takers = Vec::from_iter(names.iter().filter_map(|name| wanted.references.get(name)));
            let hubs = wanted.hubs.as_ref().filter(|_| names.iter().any(|it| it == MANDATE_REFERENCE));
            let is_dropped = |id: &&KernelId| {
                !takers.iter().any(|(_, to)| to.contains(id))
                    && hubs.is_none_or(|(_, hubs)| !hubs.contains(id))
            };
            let dropped = Vec::from_iter(gift.to.iter().filter(is_dropped).map(|id| self.operator.name(*id)));
            let label = &gift.reference;
            let what = match (takers.is_empty(), wanted.references.contains_key(label)) {
                (true, _)
                    if pass == Pass::First
                        && (self.may_be_renamed(&gift) || self.may_be_hubs_mandate(&gift)) =>
                {
                    continue;
                }
                (true, true) if pass == Pass::First && self.is_being_made(label).await? => continue,
                (true, false) => format!("{label} has left the file"),
                (true, true) => format!("the file no longer gives what {label} was before"),
                (false, _) if dropped.is_empty() || self.is_broken(&gift).await? => continue,
                (false, _) => format!(
                    "the file no longer gives {label} to {}, so it must be made anew",
                    dropped.join(", ")
                ),
            };
            if self.apply.keep.contains(label) {
                self.report.changed.push(format!("Left {label} in force, though {what}."));
                self.given.gifts.remove(&object);
            } else if let Some(why) = untraced.get(&object) {
                self.wait(format!("{what}, and {why}. Revoke that by hand, and apply with --keep {label}."));
            } else if !self.failed.contains(&revoking(label)) {
                if needed.is_none() {
                    needed = Some(self.needed_connections(&vats).await?);
                }
                let is_needed = self.connects_one_of(needed.iter().flatten(), &gift).await?;
                let planned = self.plan_revocation(object, gift, names, &vats, what).await?;
                revocations.extend(planned.map(|it| Revocation { keeps_connection: is_needed, ..it }));
            }
        }
        // Each takes effect before its answer comes, which may wait for a directory.
        let client = self.client.clone();
        let revoke = async |it: &Revocation| {
            let method = if it.keeps_connection { "revoke_teller" } else { "revoke_given" };
            client.call::<IgnoredAny>(it.root, method, &(it.gift.url,)).await
        };
        let answers = join_all(revocations.iter().map(revoke)).await;
        for (revocation, answer) in revocations.into_iter().zip(answers) {
            self.end_revocation(revocation, answer.err()).await?;
        }
        for name in std::mem::take(&mut self.given.vats) {
            if !wanted.vats.contains_key(&name) {
                if self.apply.keep.contains(&name) || vats.iter().all(|vat| vat.name != name) {
                    continue;
                }
                self.wait(format!(
                    "the vat {name} has left the file; see `vatkeep vat terminate`, or apply with --keep {name}."
                ));
            }
            self.given.vats.insert(name);
        }
        for (name, to) in std::mem::take(&mut self.given.references) {
            if !wanted.references.contains_key(&name) {
                if self.apply.keep.contains(&name) {
                    continue;
                } else if open.contains(&name) {
                    self.wait(format!(
                        "{name} has left the file, but its call may still be open; apply again, or with --keep {name}."
                    ));
                } else if !names
                    .iter()
                    .any(|(object, of)| of.contains(&name) && self.given.gifts.contains_key(object))
                {
                    continue;
                }
            }
            self.given.references.insert(name, to);
        }
        self.given.calls.retain(|name, _| self.given.references.contains_key(name));
        self.given.save(self.operator).await
    }

    async fn is_being_made(&self, reference: &str) -> Result<bool> {
        Ok(given::origin(self.operator, reference).await?.calling.is_some())
    }

    /// Whether the file may give it to the same kernels, by the same call, under another name.
    fn may_be_renamed(&self, gift: &Gift) -> bool {
        self.wanted.references.values().any(|(reference, to)| {
            gift.to.is_subset(to)
                && match self.given.calls.get(&gift.reference) {
                    Some(last) => last.has_method_of(reference) && last.written == json!(reference.args),
                    None => gift.vat.as_ref() == Some(&reference.vat),
                }
        })
    }

    /// Whether it is the mandate that the file's `[[bank]]` goes on giving, to the same hubs.
    fn may_be_hubs_mandate(&self, gift: &Gift) -> bool {
        let (Some((mandate, hubs)), Some(call)) = (&self.wanted.hubs, self.given.calls.get(&gift.reference))
        else {
            return false;
        };
        (&call.vat[..], call.method.as_deref()) == ("ledger", Some("mandate"))
            && call.args[0] == *mandate
            && gift.to.iter().all(|it| hubs.contains(it))
    }

    /// The names of the file's banks, both in the file and at this kernel's hub.
    async fn needed_connections(&self, vats: &[VatInfo]) -> Result<BTreeSet<String>> {
        let (mut names, banks): (BTreeSet<_>, BTreeSet<_>) = self.wanted.banks.clone().into_iter().unzip();
        if !banks.is_empty() && vats.iter().any(|it| it.name == "hub") {
            for member in vat_rows(&self.client, self.operator.admin.root("hub").await?, "members").await? {
                let (name, bank): (String, String) = serde_json::from_value(member)?;
                names.extend(banks.contains(&bank).then_some(name));
            }
        }
        Ok(names)
    }

    /// Whether it is the teller that `connect` gave for one of these.
    async fn connects_one_of(&self, names: impl Iterator<Item = &String>, gift: &Gift) -> Result<bool> {
        // The last call is this one's, unless the file has gone on to another.
        let call = self
            .given
            .calls
            .get(&gift.reference)
            .filter(|_| !self.wanted.references.contains_key(&gift.reference));
        let is_escrows = gift.vat.as_deref() == Some("escrow");
        for name in names.filter(|name| is_escrows && call.is_none_or(|it| it.args[0] == **name)) {
            let escrow = self.operator.admin.root("escrow").await?;
            if self.client.read(escrow, "outlasts_connect", &json!([gift.url, name, null])).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What is in force in the place of a broken object, with a pinned URL.
    async fn successor(&self, root: Ref, broken: Ref) -> Result<Option<(u64, Ref)>> {
        let url = match self.client.call::<Option<Ref>>(root, "successor_of", &(broken,)).await {
            Err(error) if error.code == Code::NoSuchMethod => None,
            url => url?,
        };
        let Some(url) = url else { return Ok(None) };
        self.client.pin(url).await?;
        Ok(given::identify(self.operator, url).await?.map(|object| (object.id, url)))
    }

    /// Has a revoked reference stand for what its vat has in force in its place. Returns whether there is any.
    pub async fn follow_successor(&mut self, label: &str, root: Ref) -> Result<bool> {
        let origin = given::origin(self.operator, label).await?;
        let Some(broken) = origin.url.map(Ref) else { return Ok(false) };
        let Ok(Some((object, url))) = self.successor(root, broken).await else { return Ok(false) };
        if let Some((_, gift)) =
            Vec::from_iter(self.given.gifts.extract_if(.., |_, it| it.url == broken)).pop()
        {
            self.given.gifts.entry(object).or_insert(Gift { url, ..gift });
        }
        self.given.save(self.operator).await?;
        given::set_origin(self.operator, label, Origin { url: Some(url.0), ..origin }).await?;
        self.report
            .changed
            .push(format!("Took what is in force in the place of {label}, which had been revoked."));
        Ok(true)
    }

    /// What was made by hand in a broken gift's place is a gift too. Returns why a vat cannot say, for each such gift.
    async fn note_successors(&mut self, names: &Names, vats: &[VatInfo]) -> Result<BTreeMap<u64, String>> {
        let mut untraced = BTreeMap::new();
        for (object, gift) in self.given.gifts.clone() {
            let is_wanted = names
                .get(&object)
                .is_some_and(|names| names.iter().any(|it| self.wanted.references.contains_key(it)));
            let Some(vat) = vats.iter().find(|vat| Some(&vat.name) == gift.vat.as_ref()) else { continue };
            if is_wanted || !self.is_broken(&gift).await? {
                continue;
            }
            let root = self.operator.admin.root(&vat.name).await?;
            match self.successor(root, gift.url).await {
                Ok(Some((successor, url))) => {
                    _ = self.given.gifts.entry(successor).or_insert(Gift { url, ..gift })
                }
                Ok(None) => {}
                Err(error) => {
                    _ = untraced.insert(object, format!("something may have taken its place ({error:#})"))
                }
            }
        }
        Ok(untraced)
    }

    async fn is_broken(&self, gift: &Gift) -> Result<bool> {
        Ok(given::identify(self.operator, gift.url).await?.is_some_and(|object| object.is_broken))
    }

    /// Once it is revoked its `names` are made anew, if a file gives them.
    async fn plan_revocation(
        &mut self,
        object: u64,
        gift: Gift,
        names: &[String],
        vats: &[VatInfo],
        what: String,
    ) -> Result<Option<Revocation>> {
        let (label, was_broken) = (&gift.reference, self.is_broken(&gift).await?);
        let by_hand = |why: &str| {
            format!("{what}, but it still works, and {why}. To leave it so, apply with --keep {label}.")
        };
        let Some(vat) = vats.iter().find(|vat| Some(&vat.name) == gift.vat.as_ref()) else {
            if was_broken || gift.vat.is_some() {
                self.given.gifts.remove(&object);
            } else {
                self.wait(by_hand("only the kernel that it belongs to can revoke it"));
            }
            return Ok(None);
        };
        let name = &vat.name;
        if vat.root == object {
            self.wait(by_hand(&format!("is the root of {name}, which lasts until `vatkeep vat terminate`")));
            return Ok(None);
        }
        let declined = by_hand(&format!(
            "{name} has no `revoke_given` that ends it; upgrade the vat, or revoke it by hand"
        ));
        if self.report.waiting.contains(&declined)
            || !self.confirm(&format!("{what}. Revoking it breaks it for all who hold it"))
        {
            return Ok(None);
        }
        // First, since an origin whose object has been revoked is never renewed.
        let mut origins = Vec::new();
        for name in names.iter().filter(|_| !was_broken) {
            let origin = given::origin(self.operator, name).await?;
            let cleared = Origin { url: None, made_by: Some([0; 32]), ..origin.clone() };
            given::set_origin(self.operator, name, cleared).await?;
            origins.push((name.clone(), origin));
        }
        let root = self.operator.admin.root(name).await?;
        Ok(Some(Revocation {
            object,
            gift,
            root,
            keeps_connection: false,
            what,
            declined,
            was_broken,
            origins,
        }))
    }

    async fn end_revocation(&mut self, revocation: Revocation, error: Option<Error>) -> Result<()> {
        let Revocation { object, gift, what, declined, was_broken, origins, .. } = revocation;
        let is_broken = self.is_broken(&gift).await?;
        if !is_broken && error.as_ref().is_none_or(Error::is_outcome) {
            for (name, origin) in origins {
                given::set_origin(self.operator, &name, origin).await?;
            }
        }
        match error.filter(|error| error.code != Code::NoSuchMethod) {
            Some(error) => self.fail(revoking(&gift.reference), &error.into()),
            None if is_broken => {
                self.given.gifts.remove(&object);
                if gift.reference == MANDATE_REFERENCE {
                    self.given.enlisted.clear();
                }
                self.report.changed.push(if was_broken {
                    format!("Forgot an object that had already ended: {what}.")
                } else {
                    format!("Revoked an object: {what}.")
                });
            }
            None => self.wait(declined),
        }
        Ok(())
    }
}

fn revoking(label: &str) -> String {
    format!("revoking {label}")
}
