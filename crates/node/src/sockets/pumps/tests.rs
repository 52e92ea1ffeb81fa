use std::{future::poll_fn, net::Ipv4Addr, task::Poll, time::Duration};

use vatkeep_engine::ConnId;
use vatkeep_wire::KernelId;

use super::*;
use crate::{
    Key, Member, Members, Roster,
    connect::{Connection, Connector, listen},
    mailbox::Input,
};

/// Far more than the buffers of a line, TLS and a socket hold.
const TOTAL_BYTES: usize = 32 << 20;

pub(crate) async fn connected_pair() -> [Connection; 2] {
    let keys = [Key::generate(), Key::generate()];
    let members = [0, 1].map(|nth| Member {
        id: KernelId([nth as u8; 8]),
        name: format!("k{nth}"),
        keys: vec![keys[nth].public()],
        addresses: Vec::new(),
    });
    let [dialler, acceptor] = keys.each_ref().map(|key| Connector {
        members: Arc::new(Members::new(Roster::new(members.to_vec()), key)),
        names: crate::Names::system(),
        dial_from: None,
        silence: Duration::ZERO,
        home: Handle::current(),
    });
    let listener = listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = [listener.local_addr().unwrap().to_string()];
    let accepted = async { acceptor.accept(listener.accept().await.unwrap().0).await };
    let (dialled, accepted) = tokio::join!(dialler.dial(members[1].id, &address), accepted);
    [dialled.unwrap(), accepted.unwrap()]
}

/// Nothing here polls, so a wake-up that is lost leaves it waiting. The line at home keeps changing hands.
#[tokio::test]
async fn lines_that_threads_watch_carry_floods_both_ways_in_order_and_report_their_end() {
    let mailbox = Mailbox::default();
    let mut pumps = Pumps::new(mailbox.clone(), &Handle::current(), Annexes::for_cores(4));
    let mut conns = (0..).map(ConnId);
    let mut lines = Vec::from_iter(
        connected_pair()
            .await
            .map(|connection| Arc::new(Line::new(conns.next().unwrap(), connection.stream))),
    );
    let threads = Vec::from_iter(lines.iter().map(|line| pumps.adopt(line, line.conn.0 > 0)));
    assert_eq!(threads, [0, 1]);
    let flood = Vec::from_iter((0..TOTAL_BYTES).map(|place| (place % 251) as u8));
    let (mut given, mut taken) = ([0; 2], [0; 2]);
    let mut give = |pumps: &mut Pumps, line: &Arc<Line>, end: usize| {
        given[end] += line.give(&flood[given[end]..]);
        pumps.add(end, line);
        pumps.flush();
    };
    (0..2).for_each(|end| give(&mut pumps, &lines[end], end));

    let failure = 'carrying: loop {
        let mail =
            poll_fn(|context| if mailbox.poll(context.waker()) { Poll::Ready(()) } else { Poll::Pending });
        tokio::time::timeout(Duration::from_secs(60), mail).await.expect("a wake-up was lost");
        let mut inputs = Vec::new();
        mailbox.take(&mut inputs);
        for input in inputs {
            let Input::Kernel(KernelInput::Ready(ConnId(end)) | KernelInput::Pumped(ConnId(end))) = input
            else {
                unreachable!()
            };
            let (end, mut bytes) = (end as usize, Vec::new());
            let Some(line) = lines.get(end) else { continue };
            if matches!(input, Input::Kernel(KernelInput::Ready(_))) {
                line.pump();
            }
            pumps.set_apart(taken[0] % 3 == 0);
            let news = line.take(&mut bytes);
            assert!(bytes.len() < 1 << 20 && flood[taken[end]..].starts_with(&bytes));
            taken[end] += bytes.len();
            match news.failure {
                Some(failure) => break 'carrying failure,
                None if news.wants_more => give(&mut pumps, line, end),
                None => {}
            }
        }
        if taken == [TOTAL_BYTES; 2] {
            lines.truncate(1);
        }
    };

    assert_eq!((taken, &*failure), ([TOTAL_BYTES; 2], "it closed the connection"));
}

#[tokio::test]
async fn a_line_reports_part_of_a_tls_record() {
    let [mut near, far] = connected_pair().await;
    let line = Line::new(ConnId(0), far.stream);
    let start_of_4_kib = [23, 3, 3, 16, 0, 1, 2, 3];
    tokio::io::AsyncWriteExt::write_all(near.stream.get_mut().0, &start_of_4_kib).await.unwrap();

    let pumped = async {
        while !line.pump() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(10), pumped).await.expect("nothing was heard");

    let mut bytes = Vec::new();
    let news = line.take(&mut bytes);
    assert!(news.is_stirred && news.failure.is_none() && bytes.is_empty());
}
