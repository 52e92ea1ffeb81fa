//! One client's open requests. Dropping a session cancels them all; their calls carry on.

use std::{
    collections::{VecDeque, hash_map::Entry},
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
    port::{Charge, Delivery, Mailbox, Shared},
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
}

/// What a batch counts for until the kernel takes it.
pub(crate) struct Untaken {
    _requests: Charge,
    _bytes: Charge,
}

/// Requests are named by tags, which the client chooses.
pub(crate) struct Session {
    context: Context,
    order: Order,
    mailbox: Arc<Mailbox>,
    open: HashMap<u64, Open>,
    /// One for each of those, as of the last batch or reply.
    places: Charge,
    /// Taken from the mailbox, and not yet given out.
    delivered: VecDeque<Delivery>,
    staged: Vec<Input>,
    /// How many of those are requests, and what they cost.
    staged_load: (usize, usize),
}

impl Session {
    pub fn new(context: Context) -> Self {
        Self {
            places: context.shared.open_requests.charge(0),
            delivered: VecDeque::new(),
            context,
            order: Order::default(),
            mailbox: Arc::default(),
            open: HashMap::default(),
            staged: Vec::new(),
            staged_load: (0, 0),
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
        self.open.insert(tag, Open { id, trace, asked: Asked::by(&request) });
        let argument_bytes = match &request {
            Request::Call { args, .. } => args.body.capacity() + size_of_val(&args.refs[..]),
            _ => 0,
        };
        self.staged_load.0 += 1;
        self.staged_load.1 += REQUEST_OVERHEAD_BYTES + argument_bytes;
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
        self.places.set(self.open.len());
        if !self.staged.is_empty() {
            let (shared, (requests, bytes)) = (&self.context.shared, mem::take(&mut self.staged_load));
            let charge = Untaken {
                _requests: shared.admission.untaken.charge(requests),
                _bytes: shared.untaken_bytes.charge(bytes),
            };
            let room = Vec::with_capacity(if requests > 1 { requests } else { 0 });
            self.context.backend.submit(Batch {
                order: self.order,
                inputs: mem::replace(&mut self.staged, room),
                _charges: charge,
            });
        }
    }

    /// A reply that has already come, with its tag.
    pub fn take(&mut self) -> Option<(u64, Outcome)> {
        loop {
            if self.delivered.is_empty() {
                self.places.set(self.open.len());
                mem::swap(&mut self.delivered, &mut self.mailbox.deliveries.lock());
            }
            let delivery = self.delivered.pop_front()?;
            // The tag may have been cancelled, and even used again, since the reply was delivered.
            if let Entry::Occupied(open) = self.open.entry(delivery.tag)
                && open.get().id == delivery.id
            {
                let Open { asked, trace, .. } = open.remove();
                let outcome = Outcome { reply: delivery.reply, asked, charge: delivery.charge };
                if let Some(mut trace) = trace {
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
