//! The call that a reference comes from. It is made once, and again whenever its vat, method or arguments change.
//!
//! The kernel records each call before it is made, so an apply that is cut short goes on under the same key.

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_abi::Code;
use vatkeep_client::{
    Admin,
    Code::{TimedOut, UrlRevoked},
    Effect, Ref, new_key,
};
use vatkeep_kernel::admin::{Command, Origin, OriginInfo};
use vatkeep_wire::Name;

use super::file::Reference;
use super::part::Part;
use crate::operator::{Operator, ask};

pub enum Standing {
    /// By the call that the file gives.
    Made(Name),
    /// Another call made it, or its object has broken, or the call has yet to succeed.
    Stale,
    Revoked,
    /// The kernel has no record.
    Unknown,
}

pub struct Source<'a> {
    admin: &'a Admin,
    reference: &'a Reference,
    pub root: Ref,
    pub args: Value,
    info: OriginInfo,
}

impl<'a> Source<'a> {
    pub async fn find(
        operator: &'a Operator,
        reference: &'a Reference,
        root: Ref,
        args: Value,
    ) -> Result<Self> {
        let call = Admin::arguments(&json!([root, reference.method, args]))?;
        let command = Command::Origin { reference: reference.name.clone(), vat: reference.vat.clone(), call };
        let info = ask!(operator, command => Origin)?;
        Ok(Self { admin: &operator.admin, reference, root, args, info: *info })
    }

    pub fn standing(&self) -> Standing {
        let OriginInfo { origin, call, object, .. } = &self.info;
        match object {
            Some(Err(Code::Revoked)) => Standing::Revoked,
            Some(Ok(name)) if origin.made_by == Some(*call) && origin.calling.is_none() => {
                Standing::Made(*name)
            }
            _ if *origin == Origin::default() => Standing::Unknown,
            _ => Standing::Stale,
        }
    }

    pub fn url(&self) -> Option<Ref> {
        self.info.origin.url.map(Ref)
    }

    /// Its URL was revoked, and nothing else held its object.
    pub fn has_vanished(&self) -> bool {
        self.url().is_some() && self.info.object.is_none()
    }

    pub fn is_vat_older(&self) -> bool {
        self.info.is_vat_older
    }

    /// Gives `None` if the last call's URL has been revoked, so that its end cannot be seen, unless the operator insists.
    pub async fn make(&mut self, part: &mut Part<'_>, insists: bool) -> Result<Option<Name>> {
        let target = match &self.reference.method {
            Some(method) => match self.call(method, part, insists).await? {
                Some(target) => target,
                None => return Ok(None),
            },
            None => self.root,
        };
        let name = self.admin.share(target).await;
        match name {
            Ok(_) => self.adopt(target).await?,
            // The same key would only give the same object again.
            Err(_) => self.save(Origin { made_by: None, calling: None, ..self.info.origin }).await?,
        }
        Ok(Some(name?))
    }

    /// `target` must be pinned.
    pub async fn adopt(&mut self, target: Ref) -> Result<()> {
        self.save(Origin { url: Some(target.0), made_by: Some(self.info.call), calling: None }).await
    }

    async fn call(&mut self, method: &str, part: &mut Part<'_>, insists: bool) -> Result<Option<Ref>> {
        let Origin { url, made_by, calling } = self.info.origin.clone();
        let client = part.client.clone();
        let (key, made_by) = match calling {
            Some((call, at, key)) if call == self.info.call && at == self.root.0 => (key, made_by),
            Some((call, ..)) if call == self.info.call && !insists => return Ok(None),
            // If it ended after the new one, it would undo that.
            Some((_, at, key)) => match client.await_outcome(Ref(at), &key).await {
                Ok(late) => part.note_late(&self.reference.name, late).await.map(|()| (new_key(), None))?,
                Err(error) if error.code == UrlRevoked && !insists => return Ok(None),
                Err(error) if error.code == TimedOut || error.retry && error.effect == Effect::InDoubt => {
                    return Err(error.into());
                }
                _ => (new_key(), None),
            },
            None => (new_key(), made_by),
        };
        self.save(Origin { url, made_by, calling: Some((self.info.call, self.root.0, key.clone())) }).await?;
        let outcome = client.call_with_unused_key(self.root, method, &self.args, &key).await;
        if let Some(error) = outcome.as_ref().err().filter(|error| error.is_outcome()) {
            let made_by = made_by.filter(|_| error.effect == Effect::DidNotRun);
            self.save(Origin { url, made_by, calling: None }).await?;
        }
        Ok(Some(outcome?))
    }

    async fn save(&mut self, origin: Origin) -> Result<()> {
        let reference = self.reference.name.clone();
        self.admin.kernel(Command::SetOrigin { reference, origin: origin.clone() }).await?;
        self.info.origin = origin;
        Ok(())
    }
}
