//! Each fault, seen from the two sockets of a proxied connection. Times are checked only from below.

use std::{
    io::{ErrorKind, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use socket2::{Domain, Socket, Type};
use vatkeep_proxy::{End, Ends, Proxy, Shape, source_ip};

const A: End = End(0);
const B: End = End(1);
const C: End = End(2);

struct Bench {
    proxy: Proxy,
    server: TcpListener,
    address: SocketAddr,
}

impl Bench {
    fn new() -> Self {
        let (proxy, server) = (Proxy::start(2).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address =
            proxy.route("127.0.0.1:0".parse().unwrap(), server.local_addr().unwrap(), None, B).unwrap();
        Self { proxy, server, address }
    }

    fn dial(&self, from: End) -> std::io::Result<TcpStream> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::new(source_ip(from), 0).into())?;
        socket.connect(&self.address.into())?;
        Ok(socket.into())
    }

    fn connect(&self, from: End) -> (TcpStream, TcpStream) {
        (self.dial(from).unwrap(), self.server.accept().unwrap().0)
    }
}

fn carries(from: &mut TcpStream, to: &mut TcpStream) {
    from.write_all(b"x").unwrap();
    assert_eq!(next_byte(to), Ok(Some(b'x')));
}

fn read_within(stream: &mut TcpStream, limit: Duration) -> Result<Option<u8>, ErrorKind> {
    stream.set_read_timeout(Some(limit)).unwrap();
    let mut byte = [0];
    stream.read(&mut byte).map(|length| (length == 1).then_some(byte[0])).map_err(|error| error.kind())
}

fn next_byte(stream: &mut TcpStream) -> Result<Option<u8>, ErrorKind> {
    read_within(stream, Duration::from_secs(20))
}

fn is_silent(stream: &mut TcpStream) -> bool {
    read_within(stream, Duration::from_millis(100)) == Err(ErrorKind::WouldBlock)
}

/// Sends `length` bytes and closes. Returns the number of reads that it took to get them all, intact.
fn transfer(bench: &Bench, length: usize) -> usize {
    let (mut a, mut b) = bench.connect(A);
    let sent: Vec<u8> = (0..length).map(|_| fastrand::u8(..)).collect();
    let (mut got, mut reads, mut buffer) = (Vec::new(), 0, vec![0; 1 << 16]);
    thread::scope(|scope| {
        let sent = &sent;
        scope.spawn(move || a.write_all(sent).unwrap());
        while let length @ 1.. = b.read(&mut buffer).unwrap() {
            got.extend_from_slice(&buffer[..length]);
            reads += 1;
        }
    });
    assert!(got == sent);
    reads
}

#[test]
fn a_large_jittered_stream_arrives_intact_and_is_counted() {
    let bench = Bench::new();
    bench.proxy.shape_all(Shape::half_of(Duration::from_millis(4), Duration::from_millis(4)));
    transfer(&bench, 20 << 20);
    assert_eq!((bench.proxy.bytes(A, B), bench.proxy.bytes(B, Ends::All)), (20 << 20, 0));
}

#[test]
fn a_delay_applies_to_its_own_direction() {
    let bench = Bench::new();
    bench.proxy.shape([(A, B, Shape { delay: Duration::from_secs(3600), ..Shape::default() })]);
    let (mut a, mut b) = bench.connect(A);
    a.write_all(b"x").unwrap();
    carries(&mut b, &mut a);
    assert!(is_silent(&mut b));
}

#[test]
fn a_rate_cap_slows_a_stream() {
    let bench = Bench::new();
    bench.proxy.shape_all(Shape { bytes_per_s: Some(1_000_000), ..Shape::default() });
    let start = Instant::now();
    transfer(&bench, 300_000);
    assert!(start.elapsed() > Duration::from_millis(290));
}

#[test]
fn a_split_stream_arrives_in_pieces() {
    let bench = Bench::new();
    bench.proxy.shape_all(Shape { split_bytes: Some(3), ..Shape::default() });
    assert!(transfer(&bench, 8000) > 10);
}

#[test]
fn a_cut_hides_bytes_and_closes_from_one_pair_until_it_heals() {
    let bench = Bench::new();
    let ((mut a, mut b), (mut c, mut b_for_c)) = (bench.connect(A), bench.connect(C));
    let (cut, overlapping) = (bench.proxy.cut(A, B), bench.proxy.cut(Ends::All, A));
    a.write_all(b"y").unwrap();
    drop((a, cut));
    carries(&mut c, &mut b_for_c);
    assert!(is_silent(&mut b));
    drop(overlapping);
    assert_eq!((next_byte(&mut b), next_byte(&mut b)), (Ok(Some(b'y')), Ok(None)));
}

#[test]
fn a_one_way_cut_leaves_the_other_way_open() {
    let bench = Bench::new();
    let (mut a, mut b) = bench.connect(A);
    let _cut = bench.proxy.cut_one_way(B, A);
    b.write_all(b"y").unwrap();
    carries(&mut a, &mut b);
    assert!(is_silent(&mut a));
}

#[test]
fn a_refused_pair_is_reset_and_connects_again_afterwards() {
    let bench = Bench::new();
    let (mut a, mut b) = bench.connect(A);
    carries(&mut a, &mut b);
    let down = bench.proxy.refuse(A, B);
    assert_eq!([next_byte(&mut a), next_byte(&mut b)], [Err(ErrorKind::ConnectionReset); 2]);
    let again = bench.dial(A).map_err(|error| error.kind()).and_then(|mut stream| next_byte(&mut stream));
    assert_eq!(again, Err(ErrorKind::ConnectionReset));
    drop(down);
    let (mut a, mut b) = bench.connect(A);
    carries(&mut a, &mut b);
}

#[test]
fn a_power_cut_shows_only_when_the_survivor_sends() {
    let bench = Bench::new();
    let (mut a, mut b) = bench.connect(A);
    carries(&mut a, &mut b);
    let off = bench.proxy.power_off(B);
    drop((b, off));
    assert!(is_silent(&mut a));
    a.write_all(b"x").unwrap();
    assert_eq!(next_byte(&mut a), Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_dead_upstream_ends_the_dialler_s_connection() {
    let Bench { proxy: _proxy, server, address } = Bench::new();
    drop(server);
    let seen = TcpStream::connect(address).map_err(|error| error.kind()).and_then(|mut a| next_byte(&mut a));
    assert_eq!(seen, Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_stranded_connection_stays_silent_and_a_new_one_works() {
    let bench = Bench::new();
    let (mut a, mut b) = bench.connect(A);
    bench.proxy.strand(A, B);
    a.write_all(b"x").unwrap();
    let (mut new_a, mut new_b) = bench.connect(A);
    carries(&mut new_a, &mut new_b);
    assert!(is_silent(&mut b));
}

#[test]
fn a_lost_packet_that_nothing_follows_arrives_after_a_timeout_and_the_stream_is_whole() {
    let bench = Bench::new();
    let ((mut a, mut b), began) = (bench.connect(A), Instant::now());
    let loss = bench.proxy.lose_packets(A, B, 1.0);
    carries(&mut a, &mut b);
    assert!(began.elapsed() >= Duration::from_millis(200));
    drop(loss);
    let _loss = bench.proxy.lose_packets(A, B, 0.3);
    transfer(&bench, 1 << 20);
}
