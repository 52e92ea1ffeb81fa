//! The proxy's threads. Each owns some listeners and connections, and sleeps until an event, an order or a timer.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io::ErrorKind,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    time::{Duration, Instant},
};

use mio::{
    Events, Interest, Token, Waker,
    net::{TcpListener, TcpStream},
};
use slab::Slab;
use socket2::Socket;

use crate::{
    End,
    connection::{Connection, Next},
    files::Files,
    poller::{Poller, WAKE},
    rules::{Ends, Rules},
};

/// Poller keys from here up are listeners; those below are twice a connection's slot, plus its side.
const FIRST_LISTENER: usize = 1 << 30;
/// How many reads a connection gets before the others have a turn.
const READS_IN_A_ROW: usize = 4;
/// How soon a listener that was short of files is tried again.
const FILES_GAP: Duration = Duration::from_millis(2);

pub(crate) struct Route {
    pub listener: TcpListener,
    pub upstream: SocketAddr,
    pub from: Option<End>,
    pub to: End,
}

pub(crate) enum Order {
    Listen(Route),
    Serve(TcpStream, [End; 2], (Socket, SocketAddr)),
    /// The rules have changed for these ends. Drop the sender once they are in force.
    Obey(Ends, Sender<()>),
    Stop,
}

pub(crate) struct Shared {
    rules: Mutex<Rules>,
    shards: Vec<(Waker, Sender<Order>)>,
    turn: AtomicUsize,
}

impl Shared {
    pub fn new(shards: Vec<(Waker, Sender<Order>)>) -> Self {
        Self { rules: Mutex::default(), shards, turn: AtomicUsize::new(0) }
    }

    pub fn rules(&self) -> MutexGuard<'_, Rules> {
        self.rules.lock().expect("no one panics while holding the rules")
    }

    /// Edits the rules, and waits until every connection of the ends `concerned` follows them.
    pub fn change<T>(&self, concerned: &Ends, edit: impl FnOnce(&mut Rules) -> T) -> T {
        let result = edit(&mut self.rules());
        let (done, all_done) = mpsc::channel();
        self.order_all(|| Order::Obey(concerned.clone(), done.clone()));
        drop(done);
        let _ = all_done.recv();
        result
    }

    pub fn order_any(&self, order: Order) {
        self.order(self.turn.fetch_add(1, Ordering::Relaxed) % self.shards.len(), order);
    }

    pub fn order_all(&self, order: impl Fn() -> Order) {
        (0..self.shards.len()).for_each(|shard| self.order(shard, order()));
    }

    fn order(&self, shard: usize, order: Order) {
        let (waker, orders) = &self.shards[shard];
        if orders.send(order).is_ok() {
            waker.wake().expect("a poller can be woken");
        }
    }
}

pub(crate) struct Shard {
    shared: Arc<Shared>,
    poller: Poller,
    orders: Receiver<Order>,
    routes: Vec<Route>,
    /// The routes whose listeners may have connections waiting, in their turns.
    calling: VecDeque<usize>,
    files: Files,
    connections: Slab<Connection>,
    /// May hold stale entries; the one that counts is [`Connection::timer`].
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    buffer: Vec<u8>,
}

impl Shard {
    pub fn new(shared: Arc<Shared>, poller: Poller, orders: Receiver<Order>) -> Self {
        let (connections, timers) = (Slab::new(), BinaryHeap::new());
        let (calling, files) = Default::default();
        Self {
            shared,
            poller,
            orders,
            routes: Vec::new(),
            calling,
            files,
            connections,
            timers,
            buffer: vec![0; 256 << 10],
        }
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        while self.take_orders() {
            let deadline = self.timers.peek().map(|Reverse((due, _))| *due);
            let retry = self.calling.front().map(|_| Instant::now() + FILES_GAP);
            let deadline = deadline.into_iter().chain(retry).min();
            self.poller.wait(&mut events, deadline).expect("a poller can wait");
            for event in events.iter().filter(|event| event.token() != WAKE) {
                let Token(key) = event.token();
                if key >= FIRST_LISTENER {
                    let route = key - FIRST_LISTENER;
                    if !self.calling.contains(&route) {
                        self.calling.push_back(route);
                    }
                } else if let Some(connection) = self.connections.get_mut(key / 2) {
                    connection.notice(event);
                    self.advance(key / 2);
                }
            }
            self.accept();
            self.fire_timers();
        }
    }

    /// Returns false when told to stop.
    fn take_orders(&mut self) -> bool {
        while let Ok(order) = self.orders.try_recv() {
            match order {
                Order::Listen(mut route) => {
                    let token = Token(FIRST_LISTENER + self.routes.len());
                    let registered =
                        self.poller.registry().register(&mut route.listener, token, Interest::READABLE);
                    registered.expect("a poller takes a listener");
                    self.routes.push(route);
                }
                Order::Serve(stream, ends, upstream) => {
                    let slot = self.connections.vacant_key();
                    let mut connection = Connection::new(ends, upstream, 2 * slot, &mut self.shared.rules());
                    if connection.attach(stream, self.poller.registry()).is_ok() {
                        self.connections.insert(connection);
                        self.advance(slot);
                    }
                }
                Order::Obey(concerned, _done) => {
                    let connections = self.connections.iter().filter(|(_, it)| it.has_any(&concerned));
                    let slots: Vec<usize> = connections.map(|(slot, _)| slot).collect();
                    for slot in slots {
                        self.connections[slot].obey(&self.shared.rules());
                        self.advance(slot);
                    }
                }
                Order::Stop => return false,
            }
        }
        true
    }

    /// A listener tells of its connections only once, so it keeps its turn until it has none.
    fn accept(&mut self) {
        while let Some(route) = self.calling.front().map(|number| &self.routes[*number])
            && let Some(socket) = self.files.socket_for(route.upstream)
        {
            match route.listener.accept() {
                Ok((stream, source)) => {
                    let from = route.from.unwrap_or_else(|| End::dialling_from(source.ip()));
                    self.shared.order_any(Order::Serve(stream, [from, route.to], (socket.0, route.upstream)));
                    self.calling.rotate_left(1);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.files.unused = Some(socket);
                    self.calling.pop_front();
                }
                Err(_) => return self.calling.rotate_left(1),
            }
        }
    }

    fn fire_timers(&mut self) {
        let now = Instant::now();
        while let Some(&Reverse((due, slot))) = self.timers.peek().filter(|Reverse((due, _))| *due < now) {
            self.timers.pop();
            if let Some(connection) = self.connections.get_mut(slot).filter(|found| found.timer == Some(due))
            {
                connection.timer = None;
                self.advance(slot);
            }
        }
    }

    fn advance(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        for reads in 1.. {
            let now = Instant::now();
            match connection.advance(self.poller.registry(), &mut self.buffer, now) {
                Next::At(due) if due <= now && reads < READS_IN_A_ROW => {}
                Next::At(due) if connection.timer.is_none_or(|set| due < set) => {
                    connection.timer = Some(due);
                    return self.timers.push(Reverse((due, slot)));
                }
                Next::At(_) | Next::Event => return,
                Next::Close => return drop(self.connections.remove(slot)),
            }
        }
    }
}
