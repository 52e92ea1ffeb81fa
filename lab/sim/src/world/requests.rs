//! Clients and operators: their requests, their retries, and what the oracle learns from the replies.

use std::collections::BTreeMap;

use vatkeep_abi::REF_BODY;
use vatkeep_kernel::{
    Busy, ClientOutcome, ClientValue, Refusal, Reply, Request, RequestId, Shortage, StreamId,
    admin::{AdminError, Answer, Command},
};
use vatkeep_wire::Token;

use super::World;
use crate::{
    oracle::{Id, Kind, Label, Seen},
    vat::{Payload, Task},
};

/// A reference that a client holds.
#[derive(Clone, Copy, Debug)]
pub struct Url {
    pub kernel: usize,
    pub token: Token,
    pub label: Label,
}

/// It is also told whether the request had to be sent more than once.
type OnReply = Box<dyn FnOnce(&mut World, Reply, bool)>;

struct Open {
    stream: StreamId,
    kernel: usize,
    /// The machine that has it.
    machine: Option<usize>,
    tries: u32,
    request: Request,
    on_reply: OnReply,
}

#[derive(Default)]
pub struct Requests {
    open: BTreeMap<RequestId, Open>,
    last: u64,
}

impl World {
    /// Sends a request, and sends it again whenever the kernel restarts, unless it is a call with no key.
    pub fn submit(
        &mut self,
        kernel: usize,
        request: Request,
        on_reply: impl FnOnce(&mut World, Reply, bool) + 'static,
    ) -> RequestId {
        self.submit_on(StreamId::default(), kernel, request, on_reply)
    }

    pub fn submit_on(
        &mut self,
        stream: StreamId,
        kernel: usize,
        request: Request,
        on_reply: impl FnOnce(&mut World, Reply, bool) + 'static,
    ) -> RequestId {
        self.requests.last += 1;
        let id = RequestId(self.requests.last);
        let open = Open { stream, kernel, machine: None, tries: 0, request, on_reply: Box::new(on_reply) };
        self.requests.open.insert(id, open);
        self.send_request(id);
        id
    }

    fn send_request(&mut self, id: RequestId) {
        let Some(machine) = self.leader_of(self.requests.open[&id].kernel) else { return };
        if self.machines[machine].is_paused {
            return;
        }
        let open = self.requests.open.get_mut(&id).expect("read above");
        (open.machine, open.tries) = (Some(machine), open.tries + 1);
        let (stream, request) = (open.stream, open.request.clone());
        if let Request::Call { key: Some(_), method, args, .. } = &request
            && method != crate::till::TAKE
        {
            self.stage.borrow_mut().oracle.present_key(Id(Payload::decode(&args.body).number));
        }
        self.with_engine(machine, |engine| engine.request_on(stream, id, request));
    }

    /// Sends the requests that were waiting for this kernel to run.
    pub(super) fn send_waiting_requests(&mut self, kernel: usize) {
        let waiting =
            self.requests.open.iter().filter(|(_, open)| open.kernel == kernel && open.machine.is_none());
        for id in waiting.map(|(id, _)| *id).collect::<Vec<_>>() {
            if self.requests.open.contains_key(&id) {
                self.send_request(id);
            }
        }
    }

    /// The clients of this machine give up on it.
    pub(super) fn lose_requests(&mut self, machine: usize) {
        let lost = self.requests.open.extract_if(.., |_, open| {
            let was_here = open.machine.take_if(|holder| *holder == machine).is_some();
            was_here && matches!(open.request, Request::Call { key: None, .. })
        });
        for (_, open) in lost.collect::<Vec<_>>() {
            (open.on_reply)(self, Reply::Refused(Refusal::InDoubt("the connection was lost".into())), true);
        }
    }

    pub fn hang_up(&mut self, id: RequestId) {
        if let Some(Open { machine: Some(machine), .. }) = self.requests.open.remove(&id) {
            self.with_engine(machine, |engine| engine.cancel_request(id));
        }
    }

    pub(super) fn take_reply(&mut self, id: RequestId, reply: Reply) {
        if let Some(open) = self.requests.open.remove(&id) {
            if matches!(&open.request, Request::Admin(command) if matches!(**command, Command::Import { .. }))
            {
                self.operator.lost_imports[open.kernel] += u64::from(open.tries - 1);
            }
            (open.on_reply)(self, reply, open.tries > 1);
        }
    }

    pub(super) fn requests_made(&self) -> u64 {
        self.requests.last
    }

    pub fn first_open_request(&self) -> Option<String> {
        let open = self.requests.open.values().next()?;
        Some(format!("settling: k{} never answered {:?}", open.kernel, open.request))
    }

    /// Sends a request, and runs the world until it is answered.
    pub fn ask(&mut self, kernel: usize, request: Request) -> Reply {
        let slot = std::rc::Rc::new(std::cell::RefCell::new(None));
        let (filler, what) = (slot.clone(), format!("settling: k{kernel} never answered {request:?}"));
        self.submit(kernel, request, move |_, reply, _| *filler.borrow_mut() = Some(reply));
        assert!(self.run_until(60_000, |_| slot.borrow().is_some()), "{what}");
        slot.take().expect("filled above")
    }

    pub fn try_admin(&mut self, kernel: usize, command: Command) -> Result<Answer, AdminError> {
        admin_answer(self.ask(kernel, Request::Admin(Box::new(command))))
    }

    pub fn admin(&mut self, kernel: usize, command: Command) -> Answer {
        let what = format!("{command:?}");
        self.try_admin(kernel, command).unwrap_or_else(|error| panic!("k{kernel} refused {what}: {error}"))
    }

    /// Sends a command without waiting. A refusal is an error like any other.
    pub fn command(
        &mut self,
        kernel: usize,
        command: Command,
        then: impl FnOnce(&mut World, Result<Answer, AdminError>) + 'static,
    ) {
        self.say(format_args!("an operator gives k{kernel} {command:?}"));
        self.submit(kernel, Request::Admin(Box::new(command)), |world, reply, _| {
            then(world, admin_answer(reply))
        });
    }

    /// Makes a client's call, known to the oracle. Its key, if any, is its ID.
    pub fn prepare_call(&mut self, target: Url, args: &[Url], task: Task, keyed: bool) -> (Id, Request) {
        let id = self.stage.borrow_mut().oracle.send(None, target.label, "client", false);
        self.say(format_args!("a client of k{} calls {:?} as {id:?}", target.kernel, target.label.id));
        let route = |label| Label { route: self.stage.borrow_mut().oracle.new_version(), ..label };
        let labels =
            args.iter().map(|url| if url.label.kind == Kind::Promise { route(url.label) } else { url.label });
        let body = Payload { number: id.0, task, labels: labels.collect(), padding: 0 }.encode();
        let args = ClientValue { body, refs: args.iter().map(|url| url.token).collect() };
        let key = keyed.then(|| format!("{id:?}"));
        (
            id,
            Request::Call {
                target: target.token,
                method: "client".into(),
                args,
                key,
                predates_restore: false,
            },
        )
    }

    /// Checks the reply to a call, and returns the references in its result.
    pub fn read_reply(
        &mut self,
        kernel: usize,
        id: Id,
        reply: Reply,
        was_repeated: bool,
    ) -> Option<Vec<Url>> {
        self.say(format_args!("a client of k{kernel} is told of {id:?}: {reply:?}"));
        match reply {
            Reply::Outcome(outcome) => self.read_outcome(kernel, id, outcome),
            Reply::Refused(refusal @ (Refusal::KeyReused | Refusal::Invalid(_))) => {
                panic!("clients: the proper request about {id:?} was refused: {refusal}")
            }
            Reply::Refused(Refusal::InDoubt(_) | Refusal::Evicted) => None,
            Reply::Refused(refusal) => {
                if matches!(refusal, Refusal::Busy(Busy { cause: Shortage::Overload, .. })) {
                    self.count("calls refused as overload");
                }
                self.count("requests refused");
                if !was_repeated {
                    self.stage.borrow_mut().oracle.refuse(id);
                }
                None
            }
            Reply::Pending => None,
            Reply::Done | Reply::Admin(_) => panic!("clients: {id:?} was answered with {reply:?}"),
        }
    }

    fn read_outcome(&mut self, kernel: usize, id: Id, outcome: ClientOutcome) -> Option<Vec<Url>> {
        let mut stage = self.stage.borrow_mut();
        let (seen, labels) = match &outcome {
            Err(rejection) => (Seen::Rejected(rejection.code, rejection.effect), vec![]),
            Ok(value) if value.body == REF_BODY => {
                let object = stage.oracle.object_of(id, None);
                (Seen::Object, Vec::from_iter(object.map(|object| Label::new(object, Kind::Object))))
            }
            Ok(value) => {
                let payload = Payload::decode(&value.body);
                (Seen::Value(payload.number), payload.labels.to_vec())
            }
        };
        stage.oracle.observe(None, id, seen);
        stage.count_outcome(seen);
        Some(
            outcome
                .ok()?
                .refs
                .into_iter()
                .zip(labels)
                .map(|(token, label)| Url { kernel, token, label })
                .collect(),
        )
    }
}

pub(super) fn admin_answer(reply: Reply) -> Result<Answer, AdminError> {
    match reply {
        Reply::Admin(answer) => *answer,
        Reply::Refused(refusal) => Err(AdminError(refusal.to_string())),
        _ => panic!("clients: a command was answered with {reply:?}"),
    }
}
