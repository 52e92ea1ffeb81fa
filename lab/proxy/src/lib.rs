//! A TCP proxy that misbehaves on request.
//!
//! Traffic runs between numbered [`End`]s. A route's listener stands in for one end. The dialling end is either
//! fixed by the route or told by its source address (see [`source_ip`]), so a network needs one listener for each
//! member and not for each pair.
//!
//! The proxy never corrupts or reorders a stream. A silent cut holds bytes, closes and new connections back, and a
//! connection that outlives the cut carries on, as TCP's does. A change is in force when its call returns.

mod connection;
mod files;
mod pipe;
mod poller;
mod rules;
mod shard;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use poller::{Poller, WAKE};
use rules::Outage;
pub use rules::{Ends, Shape};
use shard::{Order, Route, Shard, Shared};
use socket2::{Domain, Socket, Type};

/// One party to connections, such as a kernel or one copy of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub struct End(pub u32);

impl End {
    /// A dialler that neither the route nor its address identifies.
    pub const UNKNOWN: Self = Self(u32::MAX);

    fn dialling_from(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(ip) if ip.is_loopback() && ip >= FIRST_SOURCE => {
                Self(ip.to_bits() - FIRST_SOURCE.to_bits())
            }
            _ => Self::UNKNOWN,
        }
    }
}

const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

/// The loopback address that `end` must dial from for a shared route to know it. Linux has them all by default.
pub fn source_ip(end: End) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + end.0).into()
}

/// Dropping it closes every listener and connection.
pub struct Proxy {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

/// A fault that lasts until this is dropped. Faults may overlap.
#[must_use = "the fault ends when this is dropped"]
pub struct Fault {
    shared: Arc<Shared>,
    key: usize,
    concerned: Ends,
}

impl Proxy {
    pub fn start(threads: usize) -> io::Result<Self> {
        let (mut inlets, mut outlets) = (Vec::new(), Vec::new());
        for _ in 0..threads.max(1) {
            let (poller, (sender, orders)) = (Poller::new()?, mpsc::channel());
            inlets.push((mio::Waker::new(poller.registry(), WAKE)?, sender));
            outlets.push((poller, orders));
        }
        let mut proxy = Self { shared: Arc::new(Shared::new(inlets)), threads: Vec::new() };
        for (poller, orders) in outlets {
            let shard = Shard::new(proxy.shared.clone(), poller, orders);
            proxy.threads.push(thread::Builder::new().name("proxy".into()).spawn(move || shard.run())?);
        }
        Ok(proxy)
    }

    /// Forwards connections made to `listen` to the end `to` at `upstream`, and returns the address that it bound.
    /// With no `from`, each dialler is known by its source address.
    pub fn route(
        &self,
        listen: SocketAddr,
        upstream: SocketAddr,
        from: Option<End>,
        to: End,
    ) -> io::Result<SocketAddr> {
        let socket = Socket::new(Domain::for_address(listen), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&listen.into())?;
        socket.listen(4096)?;
        let listener = mio::net::TcpListener::from_std(socket.into());
        let bound = listener.local_addr()?;
        self.shared.order_any(Order::Listen(Route { listener, upstream, from, to }));
        Ok(bound)
    }

    /// Shapes each direction that has no shape of its own.
    pub fn shape_all(&self, shape: Shape) {
        self.shared.change(&Ends::All, |rules| rules.default_shape = shape);
    }

    /// Shapes what each `from` sends to its `to`.
    pub fn shape(&self, directions: impl IntoIterator<Item = (End, End, Shape)>) {
        let shapes = directions.into_iter().map(|(from, to, shape)| ((from, to), shape));
        self.shared.change(&Ends::All, |rules| rules.shapes.extend(shapes));
    }

    /// Silences both directions between `a` and `b`.
    pub fn cut(&self, a: impl Into<Ends>, b: impl Into<Ends>) -> Fault {
        self.begin(Outage::Cut(a.into(), b.into()))
    }

    /// Silences only what `from` sends to `to`.
    pub fn cut_one_way(&self, from: impl Into<Ends>, to: impl Into<Ends>) -> Fault {
        self.begin(Outage::OneWayCut(from.into(), to.into()))
    }

    /// Resets the connections between `a` and `b`, and each new one while the fault lasts.
    pub fn refuse(&self, a: impl Into<Ends>, b: impl Into<Ends>) -> Fault {
        self.begin(Outage::Down(a.into(), b.into()))
    }

    /// Resets the present connections between `a` and `b`.
    pub fn reset(&self, a: impl Into<Ends>, b: impl Into<Ends>) {
        drop(self.refuse(a, b));
    }

    /// Silences the present connections between `a` and `b` for good, as a firewall does that has lost its table.
    pub fn strand(&self, a: impl Into<Ends>, b: impl Into<Ends>) {
        drop(self.begin(Outage::Stranding(a.into(), b.into())));
    }

    /// Holds up bytes between `a` and `b` as TCP would if each packet had this chance of being lost. It does not narrow
    /// the sender's window, as TCP would too. Of several such faults the worst counts.
    pub fn lose_packets(&self, a: impl Into<Ends>, b: impl Into<Ends>, chance: f64) -> Fault {
        self.begin(Outage::Loss(a.into(), b.into(), chance))
    }

    /// Takes `end` away as a power cut does: no one is told. Once it is back, whoever sends on one of its old
    /// connections gets a reset.
    pub fn power_off(&self, end: End) -> Fault {
        self.begin(Outage::Off(end))
    }

    /// Bytes that the ends in `from` have sent towards those in `to`, delivered or not.
    pub fn bytes(&self, from: impl Into<Ends>, to: impl Into<Ends>) -> u64 {
        let (from, to) = (from.into(), to.into());
        self.bytes_where(|sender, receiver| from.has(sender) && to.has(receiver))
    }

    /// Like [`Proxy::bytes`], over the directions that `wanted` picks.
    pub fn bytes_where(&self, wanted: impl Fn(End, End) -> bool) -> u64 {
        self.shared.rules().bytes(wanted)
    }

    fn begin(&self, outage: Outage) -> Fault {
        let concerned = outage.concerns();
        let key = self.shared.change(&concerned, |rules| rules.outages.insert(outage));
        Fault { shared: self.shared.clone(), key, concerned }
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        self.shared.change(&self.concerned, |rules| rules.outages.remove(self.key));
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.shared.order_all(|| Order::Stop);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}
