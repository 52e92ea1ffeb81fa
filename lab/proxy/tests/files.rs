//! A test of its own, since it lowers the limit of the whole process.

use std::{
    fs::File,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    time::Duration,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use vatkeep_proxy::{End, Proxy};

const LIMIT: u64 = 256;
const CONNECTIONS: usize = 150;

#[test]
fn connections_wait_while_files_are_short_and_none_is_lost() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: Some(LIMIT), maximum }).unwrap();
    let (proxy, server) = (Proxy::start(2).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = proxy.route("127.0.0.1:0".parse().unwrap(), server.local_addr().unwrap(), None, End(0));
    let address = address.unwrap();

    // Each holds two files of the proxy's until the server has closed it.
    for _ in 0..CONNECTIONS {
        TcpStream::connect(address).unwrap().write_all(b"x").unwrap();
    }

    for _ in 0..CONNECTIONS {
        File::open("/dev/null").expect("the proxy leaves some files");
        let (mut accepted, mut bytes) = (server.accept().unwrap().0, Vec::new());
        accepted.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        accepted.read_to_end(&mut bytes).unwrap();
        assert_eq!(bytes, b"x");
    }
}
