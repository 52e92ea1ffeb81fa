//! Taking back what `apply` gave, and the file no longer does.
//!
//! Only a vat knows what revoking one of its objects means, so its root's `revoke_given` does that. What cannot be
//! taken back keeps `apply` from succeeding, until the operator has ended it or chosen to keep it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::de::IgnoredAny;
use vatkeep_client::{Code, Ref};
use vatkeep_kernel::admin::{Command, Origin, VatInfo};
use vatkeep_wire::KernelId;

use super::file::NetworkFile;
use super::given::{self, Gift};
use super::part::Part;

/// What the file gives at one kernel.
pub struct Wanted<'a> {
    vats: BTreeSet<&'a String>,
    /// With their takers.
    references: BTreeMap<&'a String, BTreeSet<KernelId>>,
    members: BTreeSet<KernelId>,
}

impl<'a> Wanted<'a> {
    pub fn new(file: &'a NetworkFile, kernel: &str) -> Self {
        let ids: BTreeMap<_, _> = file.kernels.iter().map(|it| (&it.name, it.id)).collect();
        let takers = |to: &[String]| to.iter().filter(|it| *it != kernel).map(|name| ids[name]).collect();
        let references = file.references.iter().filter(|it| it.kernel == kernel);
        Self {
            vats: file.vats.iter().filter(|it| it.kernel == kernel).map(|it| &it.name).collect(),
            references: references.map(|it| (&it.name, takers(&it.to))).collect(),
            members: ids.values().copied().collect(),
        }
    }
}

/// The references whose origin has each object at present.
type Names = BTreeMap<u64, Vec<String>>;

impl Part<'_> {
    /// Lists what the file is about to give.
    pub async fn announce(&mut self, wanted: &Wanted<'_>) -> Result<()> {
        for name in wanted.references.keys() {
            self.given.references.entry((*name).clone()).or_default();
        }
        self.survey().await?;
        self.given.vats.extend(wanted.vats.iter().copied().cloned());
        self.given
            .references
            .extend(wanted.references.iter().map(|(name, to)| ((*name).clone(), to.clone())));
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
                    Err(error) if error.retry && !error.is_backpressure() => return Err(error.into()),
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

    pub async fn take_back(&mut self, wanted: &Wanted<'_>) -> Result<()> {
        let ((names, open), vats) = (self.survey().await?, self.operator.admin.vats().await?);
        let untraced = self.note_successors(wanted, &names, &vats).await?;
        self.given.save(self.operator).await?;
        for (object, gift) in self.given.gifts.clone() {
            let names = names.get(&object).map_or(&[][..], Vec::as_slice);
            let takers = Vec::from_iter(names.iter().filter_map(|name| wanted.references.get(name)));
            // One that is off the roster can use nothing, and is thought of again if it returns.
            let is_dropped =
                |id: &&KernelId| wanted.members.contains(id) && !takers.iter().any(|to| to.contains(id));
            let dropped = Vec::from_iter(gift.to.iter().filter(is_dropped).map(|id| self.operator.name(*id)));
            let label = &gift.reference;
            let what = match (takers.is_empty(), wanted.references.contains_key(label)) {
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
            } else if let Some(why) = untraced.get(&object) {
                self.wait(format!("{what}, and {why}. Revoke that by hand, and apply with --keep {label}."));
                continue;
            } else if !self.revoke(object, &gift, names, &vats, &what).await? {
                continue;
            }
            self.given.gifts.remove(&object);
        }
        for name in std::mem::take(&mut self.given.vats) {
            if !wanted.vats.contains(&name) {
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
        self.given.save(self.operator).await
    }

    /// What was made by hand in a broken gift's place is a gift too. Returns why a vat cannot say, for each such gift.
    async fn note_successors(
        &mut self,
        wanted: &Wanted<'_>,
        names: &Names,
        vats: &[VatInfo],
    ) -> Result<BTreeMap<u64, String>> {
        let mut untraced = BTreeMap::new();
        for (object, gift) in self.given.gifts.clone() {
            let is_wanted = names
                .get(&object)
                .is_some_and(|names| names.iter().any(|it| wanted.references.contains_key(it)));
            let Some(vat) = vats.iter().find(|vat| Some(&vat.name) == gift.vat.as_ref()) else { continue };
            if is_wanted || !self.is_broken(&gift).await? {
                continue;
            }
            let root = self.operator.admin.root(&vat.name).await?;
            match self.client.call::<Option<Ref>>(root, "successor_of", &(gift.url,)).await {
                Ok(Some(url)) => {
                    self.client.pin(url).await?;
                    if let Some(successor) = given::identify(self.operator, url).await? {
                        self.given.gifts.entry(successor.id).or_insert(Gift { url, ..gift });
                    }
                }
                Err(error) if error.code == Code::Threw => _ = untraced.insert(object, error.message),
                Err(error) if error.code != Code::NoSuchMethod => return Err(error.into()),
                _ => {}
            }
        }
        Ok(untraced)
    }

    async fn is_broken(&self, gift: &Gift) -> Result<bool> {
        Ok(given::identify(self.operator, gift.url).await?.is_some_and(|object| object.is_broken))
    }

    /// Returns whether nothing is left of it. Its `names` are then made anew, if a file gives them.
    async fn revoke(
        &mut self,
        object: u64,
        gift: &Gift,
        names: &[String],
        vats: &[VatInfo],
        what: &str,
    ) -> Result<bool> {
        let (label, was_broken) = (&gift.reference, self.is_broken(gift).await?);
        let by_hand = |why: &str| {
            format!("{what}, but it still works, and {why}. To leave it so, apply with --keep {label}.")
        };
        let Some(vat) = vats.iter().find(|vat| Some(&vat.name) == gift.vat.as_ref()) else {
            let is_gone = was_broken || gift.vat.is_some();
            if !is_gone {
                self.wait(by_hand("only the kernel that it belongs to can revoke it"));
            }
            return Ok(is_gone);
        };
        let name = &vat.name;
        if vat.root == object {
            self.wait(by_hand(&format!("is the root of {name}, which lasts until `vatkeep vat terminate`")));
            return Ok(false);
        }
        let declined = by_hand(&format!(
            "{name} has no `revoke_given` that ends it; upgrade the vat, or revoke it by hand"
        ));
        if self.report.waiting.contains(&declined)
            || !self.confirm(&format!("{what}. Revoking it breaks it for all who hold it"))
        {
            return Ok(false);
        }
        // First, since an origin whose object has been revoked is never renewed.
        let mut origins = Vec::new();
        for name in names.iter().filter(|_| !was_broken) {
            let origin = given::origin(self.operator, name).await?;
            self.set_origin(name, Origin { url: None, made_by: Some([0; 32]), ..origin.clone() }).await?;
            origins.push((name, origin));
        }
        let root = self.operator.admin.root(name).await?;
        match self.client.call::<IgnoredAny>(root, "revoke_given", &(gift.url,)).await {
            Err(error) if error.code != Code::NoSuchMethod => {
                return Err(anyhow::Error::new(error).context(format!("cannot revoke {label}")));
            }
            _ => {}
        }
        if self.is_broken(gift).await? {
            self.report.changed.push(if was_broken {
                format!("Forgot an object that had already ended: {what}.")
            } else {
                format!("Revoked an object: {what}.")
            });
            return Ok(true);
        }
        for (name, origin) in origins {
            self.set_origin(name, origin).await?;
        }
        self.wait(declined);
        Ok(false)
    }

    async fn set_origin(&self, reference: &str, origin: Origin) -> Result<()> {
        Ok(self
            .operator
            .admin
            .kernel(Command::SetOrigin { reference: reference.into(), origin })
            .await
            .map(drop)?)
    }
}
