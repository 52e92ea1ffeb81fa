//! A site's directory as a bucket on loopback, whose answers a test may replace.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    path::Path,
};

use super::*;
use crate::{Credentials, S3};

pub type Answer = (u16, Vec<u8>);

pub fn error(status: u16) -> Option<Answer> {
    Some((status, b"<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code></Error>".into()))
}

/// `fault` is given each request, as its verb and key, or as `LIST`, its prefix and any delimiter.
pub fn serve(site: &Site, fault: impl Fn(&str) -> Option<Answer> + Send + Sync + 'static) -> Archive {
    let (listener, root) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.home.path().join("archive"));
    let (endpoint, fault) = (format!("http://{}", listener.local_addr().unwrap()), Arc::new(fault));
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let (root, fault) = (root.clone(), fault.clone());
            std::thread::spawn(move || answer(socket, &root, &*fault));
        }
    });
    let credentials = Credentials {
        access_key_id: "made-up".into(),
        secret_access_key: "made-up".into(),
        session_token: None,
    };
    let (region, bucket, prefix) = ("here".into(), "vault".into(), String::new());
    let place = Place::S3(S3 { endpoint, region, bucket, prefix, credentials, authorities: None });
    Archive::open(place, site.key.clone(), KERNEL).unwrap()
}

fn answer(mut socket: TcpStream, root: &Path, fault: &dyn Fn(&str) -> Option<Answer>) -> Option<()> {
    let mut reader = BufReader::new(&socket);
    let head: Vec<_> =
        reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    let mut words = head.first()?.split(' ');
    let (verb, url) = (words.next()?, reqwest::Url::parse(&format!("s3:{}", words.next()?)).unwrap());
    let (key, query) =
        (url.path().get("/vault/".len()..).unwrap_or(""), BTreeMap::from_iter(url.query_pairs()));
    let request = match query.get("prefix") {
        Some(prefix) => format!("LIST {prefix} {}", query.get("delimiter").map_or("", |it| it)),
        None => format!("{verb} {key}"),
    };
    let path = root.join(key);
    let (status, body) = fault(&request).unwrap_or_else(|| match (verb, query.get("prefix")) {
        (_, Some(prefix)) => (200, listing(root, prefix, query.contains_key("delimiter")).into()),
        ("PUT", _) if path.exists() && head.contains(&"if-none-match: *".into()) => (412, Vec::new()),
        ("PUT", _) => {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path.with_extension("new"), body).unwrap();
            fs::rename(path.with_extension("new"), path).unwrap();
            (200, Vec::new())
        }
        ("POST", _) => {
            let text = String::from_utf8(body).unwrap();
            let keys = text.split("<Key>").filter_map(|it| Some(it.split_once("</Key>")?.0));
            let keys = keys.inspect(|key| drop(fs::remove_file(root.join(key))));
            let rows: String = keys.map(|key| format!("<Deleted><Key>{key}</Key></Deleted>")).collect();
            (200, format!("<DeleteResult>{rows}</DeleteResult>").into())
        }
        _ => fs::read(path).map_or((404, Vec::new()), |bytes| (200, bytes)),
    });
    let headers = "ETag: \"1\"\r\nLast-Modified: Tue, 05 Jan 2027 15:02:11 GMT\r\nConnection: close";
    write!(socket, "HTTP/1.1 {status} -\r\n{headers}\r\nContent-Length: {}\r\n\r\n", body.len()).ok()?;
    socket.write_all(if verb == "HEAD" { &[] } else { &body }).ok()
}

fn listing(root: &Path, prefix: &str, has_delimiter: bool) -> String {
    let files = walkdir::WalkDir::new(root.join(prefix)).into_iter().flatten();
    let rows = files.filter(|it| it.file_type().is_file()).filter_map(|file| {
        let key = file.path().strip_prefix(root).unwrap().to_str().unwrap();
        let at = jiff::Timestamp::try_from(file.metadata().ok()?.modified().unwrap()).unwrap();
        Some(match key[prefix.len()..].split_once('/').filter(|_| has_delimiter) {
            Some((folder, _)) => {
                format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            }
            None => format!(
                "<Contents><Key>{key}</Key><LastModified>{at}</LastModified><Size>1</Size></Contents>"
            ),
        })
    });
    let rows: String = BTreeSet::from_iter(rows).into_iter().collect();
    format!("<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>")
}
