//! Answers operators' requests, once the node has said who is asking and that they may.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use tokio::io::AsyncReadExt;
use vatkeep_api::{
    Code, Error, MAX_REQUEST_BYTES,
    admin::{AdminAnswer, AdminRequest, Socket, read_frame_within, write_frame},
    stream::{Op, RequestLine},
};
use vatkeep_kernel::{
    Reply, Request,
    admin::{Answer, Command, Origin, SHOWN, UrlId},
};
use vatkeep_wire::Token;

use crate::{
    Backend, Port,
    answer::{Asked, Outcome},
    health, proofs,
    requests::{self, bad, too_large},
    session::{Context, Session},
};

const URLS_IN_A_LINE: usize = 32;

fn urls_in(answer: &Answer) -> Vec<Token> {
    let of = |it: &Origin| Vec::from_iter(it.url.into_iter().chain(it.calling.as_ref().map(|call| call.1)));
    match answer {
        Answer::Url(url) | Answer::UrlOf(Some(url)) => vec![*url],
        Answer::Origin(info) => of(&info.origin),
        Answer::Recorded(origin) => of(origin),
        _ => Vec::new(),
    }
}

impl Context {
    /// Operators are served however busy clients keep the gateway.
    pub async fn ask(&self, request: Request) -> Result<Outcome, Error> {
        let mut session = Session::new(self.clone());
        session.stage(0, request, None)?;
        Ok(session.next().await.1)
    }

    pub async fn command(&self, command: Command) -> Result<Answer, Error> {
        self.answer_to(Request::Admin(command.into())).await
    }

    async fn answer_to(&self, command: Request) -> Result<Answer, Error> {
        match self.ask(command).await?.reply.map_err(|error| *error)? {
            Reply::Admin(answer) => answer.map_err(|error| Error::refused(Code::AdminRefused, error.0)),
            Reply::Refused(refusal) => Err(refusal.into()),
            other => unreachable!("the kernel answered an admin command with {other:?}"),
        }
    }
}

/// It may be used on any thread.
#[derive(Clone)]
pub struct Console(pub(crate) Context);

impl Console {
    pub fn new(port: Port, backend: Arc<dyn Backend>) -> Self {
        Self(Context { shared: port.0, backend })
    }

    /// A frame that cannot be understood is explained to its sender, and is an error here.
    pub async fn next_request(socket: &mut impl Socket, most_bytes: usize) -> io::Result<AdminRequest> {
        match read_frame_within(socket, most_bytes).await {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                write_frame(socket, &AdminAnswer::from(bad(error.to_string()))).await.and(Err(error))
            }
            request => request,
        }
    }

    /// One who `is_remote` can be withdrawn, so the record gets each URL before they do.
    pub async fn respond(
        &self,
        by: &str,
        is_remote: bool,
        request: AdminRequest,
        socket: &mut impl Socket,
    ) -> io::Result<()> {
        let answer = tokio::select! {
            biased;
            answer = self.answer(by, is_remote, request) => answer,
            // An audit may wait for days, and should not outlast its operator's Ctrl-C.
            _ = socket.read_u8() => return Err(ErrorKind::ConnectionAborted.into()),
        };
        write_frame(socket, &answer.unwrap_or_else(AdminAnswer::from)).await
    }

    pub fn check_serving(&self) -> Result<(), Error> {
        self.0.shared.check_serving()
    }

    pub async fn command(&self, by: &str, command: Command) -> Result<Answer, Error> {
        self.0.answer_to(Request::By((by.into(), Request::Admin(command.into())).into())).await
    }

    async fn note_shown(&self, by: &str, urls: &[Token]) -> Result<(), Error> {
        for urls in urls.chunks(URLS_IN_A_LINE) {
            let ids = Vec::from_iter(urls.iter().map(|url| UrlId::of(*url).to_string())).join(" ");
            self.command(by, Command::Note { what: format!("{SHOWN}{ids}") })
                .await
                .map_err(Error::in_doubt)?;
        }
        Ok(())
    }

    async fn answer(&self, by: &str, is_remote: bool, request: AdminRequest) -> Result<AdminAnswer, Error> {
        match request {
            AdminRequest::Kernel(command) => {
                let may_show = is_remote && !matches!(command, Command::Root { stand_in: true, .. });
                let answer = self.command(by, command).await?;
                if may_show {
                    self.note_shown(by, &urls_in(&answer)).await?;
                }
                Ok(AdminAnswer::Kernel(answer))
            }
            AdminRequest::Line(line) => self.line(by, is_remote, &line).await.map(AdminAnswer::Line),
            AdminRequest::SignRecord => proofs::of_record(&self.0).await.map(AdminAnswer::Signed),
            AdminRequest::Prove { vat, id, payer } => {
                proofs::at_root(&self.0, vat, &id, payer.as_deref()).await.map(AdminAnswer::Signed)
            }
            AdminRequest::Ready => match health::ready(&self.0).await {
                Ok(()) => Ok(AdminAnswer::DONE),
                Err(why) => Err(Error::refused(Code::Unavailable, why)),
            },
            AdminRequest::Node(command) => match self.0.backend.admin(command).await {
                Ok(answer) => Ok(AdminAnswer::Node(answer)),
                Err(error) => Err(Error::refused(Code::AdminRefused, error.0)),
            },
            other => Err(bad(format!("{} is for a node to answer", other.kind()))),
        }
    }

    async fn line(&self, by: &str, is_remote: bool, text: &str) -> Result<String, Error> {
        self.check_serving()?;
        if text.len() > MAX_REQUEST_BYTES {
            return Err(too_large());
        }
        let line: RequestLine = serde_json::from_str(text).map_err(|_| bad("malformed request"))?;
        let (id, mut answer) = (line.id, Vec::new());
        let outcome = if matches!(line.op, Op::Ping | Op::Cancel) {
            Outcome::of(Ok(Reply::Done), Asked::Change)
        } else {
            let is_old = self
                .0
                .shared
                .restored
                .follows(line.age_ms, crate::restored::AgedTo::Sending(std::time::Instant::now()));
            let request = requests::of_line(requests::target_of(&line)?, &line, is_old)?;
            Outcome {
                asked: Asked::by(&request),
                ..self.0.ask(Request::By((by.into(), request).into())).await?
            }
        };
        if is_remote && let Ok(Reply::Outcome(Ok(value))) = &outcome.reply {
            self.note_shown(by, &value.refs).await?;
        }
        outcome.write(&self.0.shared, Some(id), "", &mut answer);
        Ok(String::from_utf8(answer).expect("JSON is UTF-8"))
    }
}
