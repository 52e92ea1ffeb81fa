//! Dials between two members on loopback, with a name server that is a closure.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;
use crate::{Key, Member, Roster};

const IDS: [KernelId; 2] = [KernelId([1; 8]), KernelId([2; 8])];

struct Pair {
    dialler: Connector,
    address: SocketAddr,
    accepted: UnboundedReceiver<Protocol>,
}

fn loopback() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 0).into()
}

/// An end that is not `new` offers only version 2 in its TLS handshake, like 0.5.
fn pair(new: [bool; 2], names: impl FnOnce(SocketAddr) -> Arc<Names>) -> Pair {
    let keys = [Key::generate(), Key::generate()];
    let member = |nth: usize| Member {
        id: IDS[nth],
        name: format!("k{nth}"),
        keys: vec![keys[nth].public()],
        addresses: Vec::new(),
    };
    let listener = listen(loopback()).unwrap();
    let address = listener.local_addr().unwrap();
    let names = names(address);
    let [dialler, acceptor] = [0, 1].map(|nth| {
        let mut members = Members::new(Roster::new(vec![member(0), member(1)]), &keys[nth]);
        if !new[nth] {
            Arc::make_mut(&mut members.client).alpn_protocols = vec![b"vatkeep/2".into()];
            Arc::make_mut(&mut members.server).alpn_protocols = vec![b"vatkeep/2".into()];
        }
        Connector {
            members: Arc::new(members),
            names: names.clone(),
            dial_from: None,
            silence: Duration::ZERO,
            home: Handle::current(),
        }
    });
    let (sender, accepted) = unbounded_channel();
    let take = move |connection: Connection| _ = sender.send(connection.protocol);
    tokio::spawn(accept_forever(
        listener,
        move |socket| std::future::ready(Some((acceptor.clone(), socket))),
        take,
    ));
    Pair { dialler, address, accepted }
}

impl Pair {
    async fn dial(&self, address: &str) -> Result<Protocol, String> {
        self.dialler.dial(IDS[1], &[address.to_owned()]).await.map(|connection| connection.protocol)
    }

    async fn dial_until_connected(&self, address: &str) {
        let connected = async {
            while self.dial(address).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(60), connected).await.expect("it never connected");
    }
}

#[tokio::test]
async fn a_peer_of_0_5_gets_no_connection_whichever_dials() {
    for new in [[true, false], [false, true]] {
        let mut pair = pair(new, |_| Names::system());
        let refusal = pair.dial(&pair.address.to_string()).await.unwrap_err();
        assert!(refusal.contains("must be upgraded") && pair.accepted.try_recv().is_err(), "{refusal}");
    }
}

#[tokio::test]
async fn a_look_up_that_outlasts_its_dial_is_named_as_the_cause_and_serves_a_later_one() {
    let ((answer, held), asked) = (mpsc::channel::<()>(), Arc::new(AtomicUsize::new(0)));
    let (held, count) = (Mutex::new(held), asked.clone());
    let pair = pair([true; 2], |address| {
        Names::new(move |_| {
            count.fetch_add(1, Relaxed);
            held.lock().unwrap().recv().map(|()| vec![address]).map_err(io::Error::other)
        })
    });
    let (first, second) = tokio::join!(pair.dial("slow.test:1"), pair.dial("slow.test:1"));
    assert_eq!(first, Err("slow.test:1: the name server has not answered".into()));
    assert_eq!((second, asked.load(Relaxed)), (first, 1));

    answer.send(()).unwrap();
    assert_eq!(pair.dial("slow.test:1").await, Ok(Protocol::NEWEST));
}

#[tokio::test]
async fn a_name_keeps_its_address_while_the_name_server_is_down() {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    let pair = pair([true; 2], |address| {
        Names::new(move |_| match count.fetch_add(1, Relaxed) {
            0 => Ok(vec![address]),
            1 => Err(io::Error::other("no server could be reached")),
            _ => loop {
                thread::park();
            },
        })
    });
    while asked.load(Relaxed) < 3 {
        assert_eq!(pair.dial("peer.test:1").await, Ok(Protocol::NEWEST));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(pair.dial("peer.test:1").await, Ok(Protocol::NEWEST));
}

#[tokio::test]
async fn a_name_that_moves_is_followed_past_an_address_that_never_answers() {
    let (mute, closed) = (listen(loopback()).unwrap(), listen(loopback()).unwrap().local_addr().unwrap());
    let (mute_address, asked) = (mute.local_addr().unwrap(), AtomicUsize::new(0));
    let pair = pair([true; 2], |address| {
        Names::new(move |_| match asked.fetch_add(1, Relaxed) {
            0 => Err(io::Error::other("no such name")),
            1 => Ok(vec![closed]),
            _ => Ok(vec![mute_address, address]),
        })
    });
    let failure = "peer.test:1: the name could not be looked up: no such name";
    assert_eq!(pair.dial("peer.test:1").await, Err(failure.into()));
    pair.dial_until_connected("peer.test:1").await;
}

#[tokio::test]
async fn a_handshake_has_as_long_as_the_links_round_trip_needs() {
    let far = Connector { silence: Duration::from_secs(60), ..pair([true; 2], |_| Names::system()).dialler };
    let slow = async {
        tokio::time::sleep(HANDSHAKE_TIMEOUT + Duration::from_millis(100)).await;
        Ok(())
    };
    far.in_time(slow).await.unwrap();
}

#[tokio::test]
async fn a_handshake_takes_one_round_trip_with_the_cheapest_key_exchange() {
    let pair = pair([true; 2], |_| Names::system());
    let connection = pair.dialler.dial(IDS[1], &[pair.address.to_string()]).await.unwrap();
    let session = connection.stream.get_ref().1;
    assert_eq!(
        (session.handshake_kind(), session.negotiated_key_exchange_group().map(|group| group.name())),
        (Some(rustls::HandshakeKind::Full), Some(rustls::NamedGroup::X25519))
    );
}

#[tokio::test]
async fn a_musters_question_is_known_by_its_first_bytes_and_agrees_on_the_usual_protocol() {
    let pair = pair([true; 2], |_| Names::system());
    for is_asking in [true, false] {
        let (manner, follower) = (Manner { is_asking, ..Manner::default() }, listen(loopback()).unwrap());
        let addresses = [follower.local_addr().unwrap().to_string()];
        let read = async {
            let (socket, mut first) = (follower.accept().await.unwrap().0, [0; 1024]);
            let length = socket.peek(&mut first).await.unwrap();
            crate::tls::is_asking(&first[..length])
        };
        assert_eq!(tokio::join!(read, pair.dialler.dial_in(&manner, IDS[1], &addresses)).0, is_asking);

        let connection = pair.dialler.dial_in(&manner, IDS[1], &[pair.address.to_string()]).await.unwrap();
        assert!(connection.protocol == Protocol::NEWEST && !connection.is_offer);
    }
}
