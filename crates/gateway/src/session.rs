//! One client's open requests. Dropping a session cancels them all; their calls carry on.

use std::{
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use foldhash::HashMap;
use vatkeep_api::Error;
use vatkeep_kernel::{Request, RequestId};

use crate::{
    Backend, Batch, Input, Order,
    admission::Ask,
    answer::{Asked, Outcome},
    port::{Charge, Mailbox, Shared},
    traces::Trace,
};

/// What a waiting request is taken to cost, besides its arguments.
const REQUEST_OVERHEAD_BYTES: usize = 1024;

/// Everything that a connection's task needs.
#[derive(Clone)]
pub(crate) struct Context {
    pub shared: Arc<Shared>,
    pub backend: Arc<dyn Backend>,
}

struct Open {
    id: RequestId,
    asked: Asked,
    trace: Option<Box<Trace>>,
    _place: Charge,
}

/// What a batch counts for until the kernel takes it.
pub(crate) struct Untaken {
    requests: Charge,
    bytes: Charge,
}

impl Untaken {
    fn none(shared: &Shared) -> Self {
        Self { requests: shared.admission.untaken.charge(0), bytes: shared.untaken_bytes.charge(0) }
    }
}

/// Requests are named by tags, which the client chooses.
pub(crate) struct Session {
    context: Context,
    order: Order,
    mailbox: Arc<Mailbox>,
    open: HashMap<u64, Open>,
    staged: Vec<Input>,
    staged_charge: Untaken,
}

impl Session {
    pub fn new(context: Context) -> Self {
        let staged_charge = Untaken::none(&context.shared);
        Self {
            context,
            order: Order::default(),
            mailbox: Arc::default(),
            open: HashMap::default(),
            staged: Vec::new(),
            staged_charge,
        }
    }

    /// Its requests take turns with those of other streams.
    pub fn for_stream(context: Context, spans_methods: bool) -> Self {
        let mut session = Self::new(context);
        session.order =
            Order { stream: session.context.shared.streams.fetch_add(1, Relaxed) + 1, spans_methods };
        session
    }

    /// Whether the kernel has room for this, which must then be staged.
    pub fn admits(&self, ask: Ask<'_>) -> bool {
        self.context.shared.admission.admits(self.order.stream, ask)
    }

    pub fn is_open(&self, tag: u64) -> bool {
        self.open.contains_key(&tag)
    }

    pub fn open_requests(&self) -> usize {
        self.open.len()
    }

    /// Adds a request to the next batch. `tag` must not be open.
    pub fn stage(&mut self, tag: u64, request: Request, traceparent: Option<&str>) -> Result<(), Error> {
        let shared = &self.context.shared;
        let id = shared.open(&self.mailbox, tag)?;
        let trace = traceparent.and_then(|header| Trace::begin(&self.context, header, &request));
        self.open.insert(
            tag,
            Open { id, trace, asked: Asked::by(&request), _place: shared.open_requests.charge(1) },
        );
        let argument_bytes = match &request {
            Request::Call { args, .. } => args.body.capacity() + size_of_val(&args.refs[..]),
            _ => 0,
        };
        self.staged_charge.requests.add(1);
        self.staged_charge.bytes.add(REQUEST_OVERHEAD_BYTES + argument_bytes);
        self.staged.push(Input::Request(id, request));
        Ok(())
    }

    pub fn cancel(&mut self, tag: u64) {
        if let Some(Open { id, .. }) = self.open.remove(&tag)
            && self.context.shared.forget(id)
        {
            self.staged.push(Input::Cancel(id));
        }
    }

    pub fn submit(&mut self) {
        if !self.staged.is_empty() {
            let charge = mem::replace(&mut self.staged_charge, Untaken::none(&self.context.shared));
            self.context.backend.submit(Batch {
                order: self.order,
                inputs: mem::take(&mut self.staged),
                _charges: charge,
            });
        }
    }

    /// A reply that has already come, with its tag.
    pub fn take(&mut self) -> Option<(u64, Outcome)> {
        loop {
            let delivery = self.mailbox.deliveries.lock().pop_front()?;
            // The tag may have been cancelled, and even used again, since the reply was delivered.
            if let Some(open) = self.open.get(&delivery.tag).filter(|open| open.id == delivery.id) {
                let outcome = Outcome { reply: delivery.reply, asked: open.asked, charge: delivery.charge };
                if let Some(Open { trace: Some(mut trace), .. }) = self.open.remove(&delivery.tag) {
                    trace.end(&outcome);
                }
                return Some((delivery.tag, outcome));
            }
        }
    }

    /// Submits what is staged, and waits for a reply. Safe to cancel.
    pub async fn next(&mut self) -> (u64, Outcome) {
        self.submit();
        loop {
            match self.take() {
                Some(reply) => return reply,
                None => self.mailbox.filled.notified().await,
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        for tag in self.open.keys().copied().collect::<Vec<_>>() {
            self.cancel(tag);
        }
        self.submit();
    }
}
