//! Named grants: objects that any member's vats may call by name, and that are told who calls.
//!
//! A grant is an entry in a map of its vat's root, so it is held, rolled back and terminated with the vat's other state.
//! Nothing is stored for a caller, and nothing names an incarnation. Each call goes to the pair that its member has when
//! it is sent, and is looked up as it runs.

use vatkeep_abi::{Code, Effect, Moment, RESTORE_GRANT, REVIVE_GRANT, Rejection};
use vatkeep_wire::KernelId;

use super::VatStep;
use crate::{
    mail::{GrantCall, ToPairs},
    policy::Queue,
    state::{ByName, Call, Granted, Kind, MapKey, ObjectId, Slot, Tail, Task, VatId},
};

/// A vat's own map may have the same number, but none of its keys is taken for a grant by chance.
const MAP: u32 = u32::MAX;
const PREFIX: &[u8] = b"\xffvatkeep grant ";

pub(crate) fn grant_key(root: ObjectId, name: &str) -> MapKey {
    (root, MAP, ObjectId(0), Tail::from_slice(&[PREFIX, name.as_bytes()].concat()))
}

#[inline]
pub(super) fn may_be_grant(key: &MapKey) -> bool {
    key.1 == MAP && key.3.starts_with(PREFIX)
}

pub(crate) fn address(member: KernelId, vat: &str) -> Box<str> {
    let mut id = [0; 2 * size_of::<KernelId>()];
    hex::encode_to_slice(member.0, &mut id).expect("it has that length");
    [str::from_utf8(&id).expect("it is ASCII"), "/", vat].concat().into()
}

pub(crate) fn no_such_grant(why: &str) -> Rejection {
    Rejection::new(Code::NoSuchObject, Effect::DidNotRun, format!("there is no such grant: {why}"))
}

impl Granted {
    pub(super) fn new(user: VatId, address: &str, name: &str) -> Self {
        let (member, vat) = address.split_once('/').unwrap_or_default();
        Self { user, member: member.parse().ok(), vat: vat.into(), name: name.into() }
    }
}

impl VatStep<'_> {
    fn granting_vat(&self, vat: &str, name: &str) -> Result<VatId, Rejection> {
        let id =
            *self.vats.by_name.get(vat).ok_or_else(|| no_such_grant("its kernel has no vat of that name"))?;
        if name == RESTORE_GRANT || name == REVIVE_GRANT {
            return Err(no_such_grant("its vat grants nothing by that name"));
        }
        Ok(id)
    }

    /// It serves as its own probe.
    pub(crate) fn find_grant(&mut self, vat: &str, name: &str) -> Result<ObjectId, Rejection> {
        self.grant_of(self.granting_vat(vat, name)?, name)
    }

    /// The target to queue a call with. A task that is ahead of it may yet make the grant.
    pub(super) fn expect_grant(&mut self, vat: &str, name: &str) -> Result<(VatId, ObjectId), Rejection> {
        let id = self.granting_vat(vat, name)?;
        match self.grant_of(id, name) {
            Err(error) if self.vats[id].queue().entries > 0 => {
                Ok((id, self.new_object(Kind::Broken(error.code))))
            }
            found => Ok((id, found?)),
        }
    }

    /// The object that the vat of this name has for [`REVIVE_GRANT`].
    pub(crate) fn reviver(&mut self, vat: &str) -> Option<(VatId, ObjectId)> {
        let id = *self.vats.by_name.get(vat)?;
        Some((id, self.grant_of(id, REVIVE_GRANT).ok()?))
    }

    /// The mark of the history has changed.
    pub(crate) fn wake_after_a_restore(&mut self) {
        for vat in Vec::from_iter(self.vats.by_name.values().copied()) {
            if let Ok(object) = self.grant_of(vat, RESTORE_GRANT) {
                self.enqueue(vat, Task::GroupEnd(object));
            }
        }
    }

    /// It serves as its own probe.
    pub(super) fn grant_of(&mut self, id: VatId, name: &str) -> Result<ObjectId, Rejection> {
        let object = match &self.vats[id].last_grant {
            Some((last, object)) if last == name => *object,
            _ => {
                let held = self
                    .db
                    .maps
                    .get(&grant_key(self.vats[id].row.root, name))
                    .and_then(|it| it.slots.first());
                let Some(&Slot::Object(object)) = held else {
                    return Err(no_such_grant("its vat grants nothing by that name"));
                };
                self.vats[id].last_grant.insert((name.into(), object)).1
            }
        };
        match self.graph.objects().get(&object).map(|it| &it.kind) {
            Some(Kind::Local(local)) if local.vat == id => Ok(object),
            _ => Err(crate::graph::broken(Code::Revoked)),
        }
    }

    /// The bounded queue that a call to it would join. The first call to a member makes its outbox.
    pub(super) fn queue_of_grant(&self, granted: &Granted) -> Option<Queue> {
        match granted.member? {
            member if member == self.past.party().id => {
                self.vats.by_name.get(&*granted.vat).copied().map(Queue::Vat)
            }
            member => self.peers.present(member).map(Queue::Outbox),
        }
    }

    /// The grant that a reference stands for, or that a promise is fulfilled with.
    pub(super) fn stored_grant(&mut self, mut target: Slot) -> Option<Granted> {
        if let Slot::Promise(id) = target {
            let end = self.graph.last_leader(id);
            target = self.graph.value(end)?.1.as_ref().as_ref().ok()?.as_reference()?;
        }
        let Slot::Object(id) = target else { return None };
        if let Kind::Granted(it) = &self.graph.objects().get(&id)?.kind { Some((**it).clone()) } else { None }
    }

    /// The grant that a call's promise is fulfilled with, if its sender made that reference.
    pub(super) fn senders_grant(&mut self, target: Slot, call: &Call) -> Option<Granted> {
        self.stored_grant(target).filter(|granted| Some(granted.user) == call.sender)
    }

    /// For a call to something that is no object, and so can only be a grant.
    pub(super) fn route_by_name(&mut self, target: Slot, mut call: Call, expiry: Option<Moment>) {
        let Some(granted) = self.senders_grant(target, &call) else {
            return self.refuse_target(target, &call);
        };
        let here = self.past.party().id;
        call.caller =
            Some(Box::new(ByName { address: address(here, &self.vats[granted.user].row.name), grant: None }));
        self.route_to_grant(target, call, expiry);
    }

    pub(super) fn route_to_grant(&mut self, target: Slot, mut call: Call, expiry: Option<Moment>) {
        let granted = self.stored_grant(target).expect("only a call to a grant is sent with a caller");
        let Some(member) = granted.member else {
            return self.fail(call.reply, &call.method, no_such_grant("an address is KERNEL-ID/VAT"));
        };
        if member == self.past.party().id {
            call.caller.iter_mut().for_each(|caller| caller.grant = Some((*granted.name).into()));
            return match self.expect_grant(&granted.vat, &granted.name) {
                Ok((vat, target)) => self.enqueue(vat, Task::Call { target, call }),
                Err(error) => self.fail(call.reply, &call.method, error),
            };
        }
        let result = self.result_of(&call);
        let expires_in_ms = expiry.map(|expiry| expiry.0.saturating_sub(self.clock.moment().0));
        let (from, Call { method, args, .. }) = (self.vats[granted.user].row.name.as_str().into(), call);
        let call = GrantCall { member, from, granted, method, args, result, expires_in_ms };
        self.mail.post(ToPairs::CallGrant(Box::new(call)));
    }

    pub(super) fn need_to_call_grant(&mut self, granted: &Granted, args: &[Slot]) {
        match self.queue_of_grant(granted) {
            Some(Queue::Outbox(pair)) => return self.need_to_pass(pair, args),
            Some(_) if let Ok(object) = self.find_grant(&granted.vat, &granted.name) => {
                self.graph.need(object)
            }
            _ => {}
        }
        self.graph.need_all(args);
    }
}
