use std::sync::Arc;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Handle,
};
use vatkeep_link::{Frame, Greeting, PREFACE, Serial};
use vatkeep_node::{Key, Members, Names, connect::Connector};
use vatkeep_wire::{Batch, Hello, Incarnation, Mark, Tag};

use crate::support::{Bank, until};

/// Connects to kernel 0 with `key` and sends `bytes`. Gives what came back before it hung up, or the error.
async fn say(bank: &Bank, key: &Key, bytes: &[u8]) -> std::io::Result<String> {
    let members = Arc::new(Members::new(bank.dir(0).roster().unwrap(), key));
    let connector = Connector {
        members,
        names: Names::system(),
        dial_from: None,
        silence: std::time::Duration::ZERO,
        home: Handle::current(),
    };
    let address = bank.network.addresses(0).peer.to_string();
    let mut stream = connector.dial(bank.network.id(0), &[address]).await.unwrap().stream;
    stream.write_all(bytes).await?;
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await?;
    Ok(String::from_utf8_lossy(&answer).into_owned())
}

#[tokio::test]
async fn a_strangers_key_gets_no_byte_of_the_protocol() {
    let bank = Bank::open().await;
    assert!(say(&bank, &Key::generate(), &PREFACE).await.is_err());
    until(
        async || std::fs::read_to_string(bank.network.log(0)).unwrap(),
        |log| log.contains("its key is not on our roster"),
    )
    .await;
    bank.pay().await;
}

#[tokio::test]
async fn connections_that_never_speak_tls_hold_up_no_one() {
    let bank = Bank::open().await;
    let mut sockets = Vec::new();
    for number in 0..200 {
        let mut socket = TcpStream::connect(bank.network.addresses(0).peer).await.unwrap();
        if number % 2 == 0 {
            socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        }
        sockets.push(socket);
    }
    bank.network.kill(1);
    bank.network.start_all().await.unwrap();
    bank.pay().await;
    for mut socket in sockets {
        let mut answer = Vec::new();
        drop(socket.read_to_end(&mut answer).await);
        assert!(answer.len() < 10, "at most a TLS alert");
    }
}

#[tokio::test]
async fn a_member_that_sends_nonsense_is_told_so_and_changes_nothing() {
    let bank = Bank::open().await;
    bank.pay().await;
    bank.network.stop(1).await.unwrap();
    let key = bank.dir(1).key().unwrap();
    let admin = bank.network.admin(0);
    let before = admin.peers().await.unwrap().remove(0);

    let hello = Hello {
        incarnation: before.incarnation,
        knows: admin.status().await.unwrap().incarnation,
        received: before.acknowledged,
        acknowledged: before.received,
        mark: None,
        probe: false,
    };
    let mut bad_entry = PREFACE.to_vec();
    let serial = Serial { boot: 1, number: 1 };
    Frame::Greeting(Greeting { hello, serial, window_bytes: 0 }).encode(&mut bad_entry);
    let mark = Mark { branch: 1, position: 1, proof: Tag::default() };
    let batch =
        Batch { first: before.received + 1, count: 1, mark, entries: vec![3, 0xff, 0xff, 0xff].into() };
    Frame::Batch { batch, backlog: 0 }.encode(&mut bad_entry);
    for (bytes, reason) in [
        (b"hello there".to_vec(), "does not speak"),
        (b"vatkp\n\x63\x00".to_vec(), "protocol version 99"),
        ([&PREFACE[..], &[0xff; 4]].concat(), "more than its credit"),
        ([&PREFACE[..], &[1, 0, 0, 0, 0x7f]].concat(), "malformed"),
        (bad_entry, "broke the protocol"),
    ] {
        let answer = say(&bank, &key, &bytes).await.unwrap();
        assert!(answer.contains(reason), "{answer:?} does not say {reason:?}");
    }

    let after = admin.peers().await.unwrap().remove(0);
    assert_eq!((after.received, after.export_digest), (before.received, before.export_digest));
    bank.network.start_all().await.unwrap();
    bank.pay().await;
    bank.check_balances().await;
}

#[tokio::test]
async fn an_unproved_word_of_a_later_incarnation_raises_an_alarm_and_leaves_the_kernel_ready() {
    let bank = Bank::open().await;
    bank.network.kill(1);
    let (ours, theirs) = (bank.network.status(0).await.unwrap().incarnation, Incarnation(u64::MAX));
    let knows = Incarnation(ours.0 + 1);
    let hello = Hello { incarnation: theirs, knows, received: 0, acknowledged: 0, mark: None, probe: false };
    let mut bytes = PREFACE.to_vec();
    Frame::Greeting(Greeting { hello, serial: Serial { boot: 1, number: 1 }, window_bytes: 0 })
        .encode(&mut bytes);
    let is_disputed = async || {
        let alarms = bank.network.admin(0).info().await.unwrap().alarms;
        alarms.iter().any(|alarm| alarm.contains("with no proof"))
    };

    drop(say(&bank, &bank.dir(1).key().unwrap(), &bytes).await);
    until(is_disputed, |it| *it).await;

    assert_eq!(bank.network.admin(0).hindrance().await.unwrap(), None);

    bank.network.start_all().await.unwrap();
    bank.pay().await;
    assert!(!is_disputed().await);
}
