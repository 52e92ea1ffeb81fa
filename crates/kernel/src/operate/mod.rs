//! Operators' commands. Each is a step like any other input, and those that change something are recorded.
//!
//! One that meets a cold row or a module that is not loaded has changed nothing, and is tried again from the start.

mod audit;
mod closing;
mod deploy;
mod listings;
mod lost_urls;

mod old_code;
mod rebuild;
mod record;
mod references;
mod revival;
mod routine;

mod status;
mod survey;
mod suspension;
mod urls;
mod walk;

pub(crate) use audit::{AuditStep, Audits};
pub use closing::{Closing, ReferenceId};
pub(crate) use old_code::STOPPED_ADVICE;
pub(crate) use record::{Deed, describe_arguments, describe_call};
pub(crate) use revival::Questions;
pub(crate) use routine::Routines;
use std::rc::Rc;
pub use suspension::URLS_SUSPENDED;
pub use urls::UrlNews;

use vatkeep_abi::{Code, Effect};

use self::{
    deploy::{ADOPTED, DEPLOYED, OLD_CODE, UPGRADED},
    survey::{Survey, survey},
};
use crate::{
    Kernel, Lookup, Output, Reply, RequestId,
    admin::{AdminError, Answer, Command, PeerInfo, Status},
    clients::ClientStep,
    history::Past,
    peers::PairStep,
    state::{Backing, CallId, Group, ObjectId, OperatorTables, Slot, Stage, VatId},
    vats::{Cause, Obstacle, VatStep, sent_method},
    waits::{Probing, Waiter},
};

/// What operators have recorded, and their commands that have yet to run.
pub(crate) struct Operator {
    db: OperatorTables,
    commands: Commands,
    pub routines: Routines,
    /// Who gave the command that is running, if they said.
    acting: Option<String>,
    /// Of the last module that was installed since the boot.
    last_traits: Option<Rc<deploy::Traits>>,
    to_rebuild: Vec<crate::state::VatId>,
    /// Those whose pinned objects are [sketched](crate::clients::sketches).
    pub shipped_by_0_7: Vec<crate::state::VatId>,
    /// See [`crate::Recovery::running_0_6_modules`].
    pub runs_0_6_modules: bool,
}

impl Operator {
    pub fn new(backing: &Rc<Backing>) -> Self {
        Self {
            db: OperatorTables::new(backing),
            commands: Commands::default(),
            routines: Routines::default(),
            acting: None,
            last_traits: None,
            to_rebuild: Vec::new(),
            shipped_by_0_7: Vec::new(),
            runs_0_6_modules: false,
        }
    }

    /// For logging, replaying and evicting rows.
    pub fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    pub fn load(&mut self) {
        self.db.roster.keep_resident(&0);
        self.db.installs.keep_resident(&Default::default());
        self.db.routines.keep_resident(&Default::default());
        self.load_record();
    }
}

/// Commands that have been put off.
#[derive(Default)]
struct Commands {
    /// For rows or a module.
    cold: Lookup<RequestId, (Option<String>, Command)>,
    /// For what a full step has left to later ones.
    behind_consequences: Vec<(RequestId, Option<String>, Command)>,
}

type Answered = Result<Answer, AdminError>;

fn reply(id: RequestId, answered: Answered) -> Output {
    Output::Reply(id, Reply::Admin(Box::new(answered)))
}

fn refuse<T>(text: impl Into<String>) -> Result<T, AdminError> {
    Err(AdminError(text.into()))
}

impl From<Obstacle> for AdminError {
    fn from(obstacle: Obstacle) -> Self {
        Self(obstacle.to_string())
    }
}

/// Like any other crank, such a command must see all that earlier cranks did.
fn runs_a_vat(command: &Command) -> bool {
    use Command::{CancelCall, Deploy, DeployAgain, RetryCall, Upgrade};
    matches!(
        command,
        Deploy { .. } | DeployAgain { .. } | Upgrade { .. } | RetryCall { .. } | CancelCall { .. }
    )
}

impl Kernel {
    /// Records what the command that is running has done, or else something that the node did, such as a backup.
    pub fn record_action(&mut self, what: String) {
        let by = self.operator.acting.clone().unwrap_or_else(|| record::OWNER.into());
        self.record(Deed { by, what });
    }

    pub(crate) fn record(&mut self, deed: Deed) {
        let at = self.wall();
        self.log.count_written(deed.what.len() as u64);
        self.operator.record(at, deed);
    }

    pub(crate) fn command(&mut self, id: RequestId, by: Option<String>, command: Command) {
        if runs_a_vat(&command) && self.vats.has_put_off() && self.is_running() {
            if self.is_stalled() && self.is_space_low() {
                return self
                    .answer(id, refuse("the disk is too full to finish earlier work; make room first"));
            }
            return self.operator.commands.behind_consequences.push((id, by, command));
        }
        if matches!(command, Command::Outbox { .. }) {
            PairStep::of(self).close_chunks();
        }
        self.waits.begin_try(Waiter::Command(id));
        let listing = self.probe(|kernel| {
            kernel.need_command(&command);
            kernel.list(&command).transpose()
        });
        let answered = if listing.is_some() || self.waits.misses().any() {
            listing
        } else {
            VatStep::of(self).bar_asides(true);
            self.operator.acting.clone_from(&by);
            let obeyed = self.obey(id, &command);
            self.operator.acting = None;
            VatStep::of(self).bar_asides(false);
            assert!(obeyed.is_err() || !self.waits.misses().any(), "a command that has run is not put off");
            obeyed.transpose()
        };
        if self.waits.end_try(Waiter::Command(id)) {
            if let (Some(Err(_)), Command::Deploy { module, .. } | Command::Upgrade { module, .. }) =
                (&answered, &command)
            {
                VatStep::of(self).unload_refused(deploy::code_id(module));
            }
            self.finish_step();
            answered.into_iter().for_each(|answered| self.answer(id, answered));
        } else {
            self.operator.commands.cold.insert(id, (by, command));
        }
    }

    pub(crate) fn resume_command(&mut self, id: RequestId) {
        let (by, command) = self.operator.commands.cold.remove(&id).expect("it was put off");
        self.command(id, by, command);
    }

    /// Those that still cannot go on wait again, in the same order.
    pub(crate) fn resume_commands_behind_consequences(&mut self) {
        for (id, by, command) in std::mem::take(&mut self.operator.commands.behind_consequences) {
            self.command(id, by, command);
        }
    }

    fn answer(&mut self, id: RequestId, answered: Answered) {
        self.outputs.push(reply(id, answered));
    }

    /// Answers a command that only reads.
    fn list(&mut self, command: &Command) -> Result<Option<Answer>, AdminError> {
        Ok(Some(match *command {
            Command::Status => Answer::Status(Box::new(self.status())),
            Command::Vats => Answer::Vats(status::list_vats(&self.vats, &self.operator.routines)),
            Command::Peers => Answer::Peers(self.peers()),
            Command::Calls { ref vat, stuck, paging } => {
                let vat = vat.as_ref().map(|name| self.vat_named(name)).transpose()?;
                Answer::Calls(self.survey().list_calls(vat, stuck, paging))
            }
            Command::Outbox { peer, paging } => Answer::Outbox(self.survey().list_outbox(peer, paging)?),
            Command::Promises { paging } => Answer::Promises(self.survey().list_promises(paging)),
            Command::Promise { id } => Answer::Promises(self.survey().promise_chain(id)?),
            Command::Find { ref text, paging } => Answer::Promises(self.survey().find_calls(text, paging)),
            Command::FindUnawaited { ref text, paging } => {
                Answer::Calls(self.survey().find_unawaited(text, paging))
            }
            Command::Waits => Answer::Waits(ClientStep::of(self).list_waits()),
            Command::DeadLetters { export, paging } => {
                Answer::DeadLetters(self.survey().list_dead_letters(export, paging))
            }
            Command::Breaks { paging } => Answer::Breaks(self.survey().list_breaks_page(paging)),
            Command::Actions { paging } => Answer::Actions(self.survey().list_actions(paging)),
            Command::Head => Answer::Head(self.operator.db.head.get(&0).cloned().unwrap_or_default()),
            Command::Urls { paging } => {
                let mut page = self.survey().list_urls(paging);
                page.rows.iter_mut().for_each(|url| url.is_recalled = self.operator.was_url_lost(url.id));
                Answer::Urls(page)
            }
            Command::KeyedUrls { paging } => Answer::KeyedUrls(self.survey().list_keyed_urls(paging)),
            Command::LostUrls { paging } => Answer::LostUrls(self.operator.list_lost_urls(paging)),
            Command::Sources { paging } => {
                let limit = (paging.limit as usize).clamp(1, listings::MAX_PAGE_ROWS);
                Answer::Sources(self.clients.sources(paging.from, limit))
            }
            Command::Holders { object } => Answer::Holders(self.survey().holders(ObjectId(object))),
            _ => return Ok(None),
        }))
    }

    /// `None` means that the answer comes later.
    fn obey(&mut self, id: RequestId, command: &Command) -> Result<Option<Answer>, AdminError> {
        let answer = match *command {
            // A retirement is never refused, and may be what ends a false fence.
            Command::RetirePeer { peer } if peer != self.history.id() => {
                self.retire(peer);
                self.record_action(format!("retire peer {peer}"));
                Answer::Done
            }
            Command::RetirePeer { .. } => return refuse("a kernel cannot retire itself"),
            _ if !self.is_running() => {
                return Err(self.past().unavailable().expect("it is not running").into());
            }
            // The engine has done it.
            Command::ReleasePeer { peer } => {
                self.record_action(format!("release peer {peer} from a copy of the store"));
                Answer::Done
            }
            Command::Note { .. } if self.is_space_low() => return refuse("the disk is full"),
            Command::Note { ref what } => {
                self.record_action(crate::clipped(what).into());
                self.note_any_urls(what);
                Answer::Done
            }
            Command::Audit { peer, recount } => {
                return AuditStep::of(self).begin_audit(id, peer, recount).map(|()| None);
            }
            Command::Why { object } => return AuditStep::of(self).begin_why(id, object).map(|()| None),
            Command::Deploy { ref vat, ref module, ref args } => Answer::Url(self.deploy(vat, module, args)?),
            Command::DeployAgain { ref vat, code, ref args } => {
                Answer::Url(self.deploy_again(vat, code, args)?)
            }
            Command::Upgrade { ref vat, ref module, ref args } => self.upgrade(vat, module, args)?,
            Command::Terminate { ref vat } => {
                let named = self.vat_named(vat)?;
                self.operator.forget_routine(self.vats[named].row.root);
                self.with_vats(|vats| vats.terminate(named));
                self.record_action(format!("terminate vat {vat}"));
                Answer::Done
            }
            Command::DeleteDeadLetters { through } => {
                // A number that was guessed or mistyped could take in letters that no one has seen.
                if self.survey().pair_db.rows().dead_letters.get(&through).is_none() {
                    return refuse(format!("no dead letter has ID {through}"));
                }
                self.add_job(crate::state::Work::DeadLetters { through });
                self.record_action(format!("delete dead letters through {through}"));
                Answer::Done
            }
            Command::Root { ref vat, for_key, stand_in } => {
                let vat = self.vat_named(vat)?;
                let url = self.root_url(vat);
                let url = if stand_in { crate::admin::UrlId::of(url).stand_in() } else { url };
                Answer::Url(self.revoked_root_url(vat).filter(|_| for_key).unwrap_or(url))
            }
            Command::RevokeUrl { id } => {
                let token = self.url_with_id(id)?;
                // It fails only if that has been done.
                if self.with_clients(|clients| clients.revoke_url(token)).is_ok() {
                    self.record_action(format!("revoke {id}"));
                }
                Answer::Done
            }
            Command::PinUrl { id } => {
                let token = self.url_with_id(id)?;
                self.with_clients(|clients| clients.pin(token))?;
                self.record_action(format!("pin {id}"));
                Answer::Done
            }
            Command::KeepUrls => {
                self.keep_urls();
                Answer::Done
            }
            Command::DismissLostUrls { seen } => self.dismiss_lost_urls(seen).map(|()| Answer::Done)?,
            Command::RetryCall { id } => self.retry_call(CallId(id))?,
            Command::CancelCall { id } => self.cancel_call(CallId(id))?,
            Command::Share { url } => Answer::Name(self.share(url)?),
            Command::SetClosed { object, is_closed } => {
                self.set_closed(ObjectId(object), is_closed).map(|()| Answer::Done)?
            }
            Command::Import { name } => Answer::Url(self.introduce(name)?),
            Command::AdoptArguments { ref vat, ref args } => self.adopt_arguments(vat, args)?,
            Command::Origin { ref reference, ref vat, ref call } => {
                Answer::Origin(Box::new(self.origin(reference, vat, call)?))
            }
            Command::SetOrigin { ref reference, ref origin } => {
                self.set_origin(reference, origin.clone());
                Answer::Done
            }
            Command::Recorded { ref reference } => Answer::Recorded(self.recorded(reference).into()),
            Command::Given => Answer::Given(self.given()),
            Command::SetGiven { ref text } => {
                self.set_given(text);
                Answer::Done
            }
            Command::Identify { url } => Answer::Object(self.identify(url)),
            Command::UrlOf { object } => Answer::UrlOf(self.url_of(ObjectId(object))),
            _ => unreachable!("the rest only read"),
        };
        Ok(Some(answer))
    }

    fn vat_named(&self, name: &str) -> Result<VatId, AdminError> {
        self.vats.by_name.get(name).copied().ok_or_else(|| AdminError(format!("no vat is named {name:?}")))
    }

    fn retry_call(&mut self, id: CallId) -> Answered {
        let Some(call) =
            self.vats.rows().suspended.get(&id).filter(|call| matches!(call.stage, Stage::Trapped { .. }))
        else {
            return refuse(format!("no trapped call has ID {}", id.0));
        };
        let vat = call.vat;
        self.with_vats(|vats| vats.try_task(vat, &crate::state::Task::Resume(id)))?;
        self.record_action(format!("retry call {}", id.0));
        match self.vats.rows().suspended.get(&id).map(|call| &call.stage) {
            Some(Stage::Trapped { error, .. }) => {
                refuse(format!("the call failed again, and is kept: {error}"))
            }
            _ => Ok(Answer::Done),
        }
    }

    fn cancel_call(&mut self, id: CallId) -> Answered {
        let Some(call) =
            self.vats.rows().suspended.get(&id).cloned().filter(|call| !self.vats[call.vat].row.terminated)
        else {
            return refuse(format!("no suspended call has ID {}", id.0));
        };
        let code = self.vats[call.vat].row.code;
        match self.with_vats(|vats| {
            vats.crank(call.vat, code, Cause::Cancel { state: &call.state, label: &call.label }, call.reply)
        })? {
            Ok(()) => {}
            // The handler's own error is a choice of outcome. Any other failure leaves the call as it was.
            Err(error) if error.code == vatkeep_abi::Code::Threw => {
                let error = vatkeep_abi::Rejection { effect: Effect::Ran, ..error };
                self.with_vats(|vats| vats.fail(call.reply, sent_method(&call.label), error));
            }
            Err(error) => {
                return refuse(format!("the cancel handler failed, and the call still waits: {error}"));
            }
        }
        self.with_vats(|vats| vats.take_suspended(id));
        self.record_action(format!("cancel call {}", id.0));
        Ok(Answer::Done)
    }

    /// A probe for a command that changes something. The crank that it may run probes for itself.
    fn need_command(&mut self, command: &Command) {
        match *command {
            Command::Deploy { ref vat, ref args, .. }
            | Command::DeployAgain { ref vat, ref args, .. }
            | Command::Upgrade { ref vat, ref args, .. }
            | Command::AdoptArguments { ref vat, ref args } => {
                self.need_vat(vat);
                args.refs.iter().for_each(|token| _ = ClientStep::of(self).need_url(*token));
            }
            Command::Terminate { ref vat } | Command::Root { ref vat, .. } => self.need_vat(vat),
            Command::RetryCall { id } | Command::CancelCall { id } => {
                VatStep::of(self).need_to_wake(CallId(id));
                VatStep::of(self).need_suspended(CallId(id));
            }
            Command::DeleteDeadLetters { through } => {
                _ = self.survey().pair_db.rows().dead_letters.get(&through)
            }
            Command::Share { url } => ClientStep::of(self).need_to_pin(url),
            Command::RevokeUrl { id } | Command::PinUrl { id } => {
                self.survey().find_url(id).inspect(|token| ClientStep::of(self).need_to_pin(*token));
            }
            Command::Import { name } => {
                if let Some(Slot::Object(id)) = PairStep::of(self).need_name(name) {
                    self.clients.rows().introductions.get(&id);
                }
            }
            Command::Why { object } | Command::SetClosed { object, .. } => self.graph.need(ObjectId(object)),
            Command::UrlOf { object } => {
                self.graph.need(ObjectId(object));
                self.clients.rows().introductions.get(&ObjectId(object));
            }
            _ => {}
        }
    }

    fn need_vat(&mut self, name: &str) {
        let Some(&vat) = self.vats.by_name.get(name) else { return };
        let (root, url) = (self.vats[vat].row.root, self.vats[vat].row.url);
        for which in [DEPLOYED, UPGRADED, ADOPTED, OLD_CODE] {
            self.operator.db.installs.get(&(vat, which));
        }
        let schema = VatStep::of(self).hidden_key(vat, vatkeep_abi::SCHEMA_KEY);
        self.vats.rows().maps.get(&schema);
        VatStep::of(self).takes_over(vat);
        self.graph.need(root);
        ClientStep::of(self).need_url(url);
        self.revoked_root_url(vat);
    }

    /// What [`Kernel::set_roster_amendments`] last stored.
    pub fn roster_amendments(&mut self) -> Option<&[u8]> {
        self.operator.db.roster.get(&0).map(|bytes| &bytes[..])
    }

    pub fn set_roster_amendments(&mut self, bytes: Vec<u8>) {
        self.operator.db.roster.put(0, bytes.into());
    }

    /// What [`Kernel::set_recorded_files`] last stored.
    pub fn recorded_files(&mut self) -> Option<&[u8]> {
        self.operator.db.roster.get(&2).map(|bytes| &bytes[..])
    }

    pub fn set_recorded_files(&mut self, bytes: Vec<u8>) {
        self.operator.db.roster.put(2, bytes.into());
    }

    pub fn status(&mut self) -> Status {
        let drained_per_s = PairStep::of(self).sample_drain_rate();
        let mut alarms = VatStep::of(self).describe_alarms();
        alarms.extend(self.operator.alarms_for_old_code(Past::new(&self.history), &self.vats));
        let (audit, is_stalled) = (AuditStep::of(self).describe_audit(), self.is_stalled());
        let to_rebuild = self.operator.vats_to_rebuild(&self.vats);
        self.read_gauge();
        let are_urls_suspended = self.are_urls_suspended();
        Status {
            to_rebuild,
            are_urls_suspended,
            lost_urls: self.operator.lost_urls(),
            is_overloaded: self.door_level().is_some(),
            ..self.survey().status(drained_per_s, alarms, audit, is_stalled)
        }
    }

    pub fn peers(&mut self) -> Vec<PeerInfo> {
        self.survey().peers()
    }

    fn survey(&mut self) -> Survey<'_> {
        survey!(self)
    }

    fn breakage(&mut self, id: ObjectId) -> Option<Code> {
        self.graph.breakage(id, &self.vats, &self.peers)
    }
}
