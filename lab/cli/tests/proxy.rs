//! `vatkeep-lab proxy`, as its user drives it.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
    time::Duration,
};

#[test]
fn typed_words_cut_and_heal_a_split_stream() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_vatkeep-lab"));
    command.args([
        "proxy",
        "--split-bytes",
        "2",
        "--rtt-ms",
        "1",
        "--to",
        &server.local_addr().unwrap().to_string(),
    ]);
    let mut proxy = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut words, mut answers) =
        (proxy.stdin.take().unwrap(), BufReader::new(proxy.stdout.take().unwrap()).lines());
    let address = answers.next().unwrap().unwrap().replace("listening on ", "");
    let mut say = |word: &str| writeln!(words, "{word}").and_then(|()| answers.next().unwrap()).unwrap();
    let (mut client, (mut served, _)) = (TcpStream::connect(address).unwrap(), server.accept().unwrap());

    say("cut-in");
    client.write_all(b"hello").unwrap();
    let mut bytes = [0; 5];
    served.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let during_the_cut = served.read(&mut bytes).ok();
    say("heal");
    served.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let after = served.read_exact(&mut bytes).ok().map(|()| bytes);
    let counts = say("bytes");
    proxy.kill().unwrap();
    proxy.wait().unwrap();

    assert_eq!((during_the_cut, after, counts.as_str()), (None, Some(*b"hello"), "in 5 out 0"));
}
