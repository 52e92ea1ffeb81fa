//! Operators' connections: who is asking, whether they may, and the requests that the gateway cannot answer.
//!
//! A follower carries a connection to the leader with its caller's key, and the leader judges each request for itself.

mod access;
mod delegate;
pub(crate) mod lists;
mod notes;
mod passes;
mod ports;

use std::{
    collections::HashMap,
    io::{self, ErrorKind},
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::UnixStream,
    sync::watch,
    time::timeout,
};
use vatkeep_api::{
    Code, Error, MAX_REQUEST_BYTES,
    admin::{AdminAnswer, AdminRequest, MAX_FRAME_BYTES, Socket, read_frame, write_frame},
    node::NodeCommand,
    operators::Role,
};
use vatkeep_gateway::{Console, Port};

pub use self::{
    access::{Access, Door},
    delegate::{gather, scatter},
    notes::local_user,
    passes::Passes,
};
use crate::{
    PublicKey,
    backend::Backend,
    relay::Lead,
    shared::{Shared, lock},
};

/// The largest frame of any but an admin. It has room for a module, whose sender is then told of its role.
const SMALL_FRAME_BYTES: usize = 4 * MAX_REQUEST_BYTES;
const IDLE_LIFE: Duration = Duration::from_secs(120);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Caller {
    /// It may do anything, under this name.
    Owner(String),
    Operator(PublicKey),
    /// Another copy, for its own ends.
    Copy,
}

#[derive(Default)]
pub(crate) struct Office {
    port: OnceLock<Port>,
    passes: watch::Sender<Passes>,
    notes: notes::Notes,
    pub stamps: lists::Stamps,
    pub revocations: crate::revocations::Revocations,
    /// The operator that each command is being run for, by its process.
    delegates: Mutex<HashMap<u32, String>>,
    turn: tokio::sync::Mutex<()>,
}

fn refusal(why: impl Into<String>) -> Error {
    Error::refused(Code::AdminRefused, why)
}

impl Shared {
    pub fn console(self: &Arc<Self>) -> Console {
        let port = self.office.port.get().expect("the office opens before any copy is let in");
        Console::new(port.clone(), Arc::new(Backend(self.clone())))
    }

    pub async fn serve_owner(self: Arc<Self>, socket: UnixStream) -> io::Result<()> {
        let user = socket.peer_cred()?;
        let process = user.pid().unwrap_or(0).cast_unsigned();
        let delegated = lock(&self.office.delegates).get(&process).cloned();
        self.attend(Caller::Owner(delegated.unwrap_or_else(|| local_user(user.uid(), process))), socket).await
    }

    /// An operator's connection ends as soon as their pass changes, whatever it is doing.
    pub async fn attend(self: Arc<Self>, caller: Caller, mut socket: impl Socket) -> io::Result<()> {
        let key = match &caller {
            Caller::Owner(name) => return self.serve(&caller, name, Role::Admin, socket).await,
            Caller::Copy => return self.serve(&caller, "a copy", Role::Admin, socket).await,
            Caller::Operator(key) => *key,
        };
        let mut passes = self.office.passes.subscribe();
        let Some(pass) = passes.borrow().in_force(key).cloned() else {
            Console::next_request(&mut socket, SMALL_FRAME_BYTES).await?;
            return write_frame(&mut socket, &AdminAnswer::from(refusal("this key is no operator's"))).await;
        };
        tokio::select! {
            biased;
            () = async { drop(passes.wait_for(|passes| passes.in_force(key) != Some(&pass)).await) } => Ok(()),
            ended = self.serve(&caller, &pass.name, pass.role, socket) => ended,
        }
    }

    async fn serve(
        self: &Arc<Self>,
        caller: &Caller,
        by: &str,
        role: Role,
        mut socket: impl Socket,
    ) -> io::Result<()> {
        let (console, is_remote) = (self.console(), matches!(caller, Caller::Operator(_)));
        let most_bytes = if role == Role::Admin { MAX_FRAME_BYTES } else { SMALL_FRAME_BYTES };
        loop {
            let request = timeout(IDLE_LIFE, Console::next_request(&mut socket, most_bytes)).await??;
            let verdict = if is_remote { self.judge(by, role, &request).await } else { Ok(()) };
            let answer = match request {
                _ if let Err(error) = verdict => Err(error),
                AdminRequest::ToLeader if self.is_serving() => Ok(AdminAnswer::DONE),
                AdminRequest::ToLeader => match self.reach_leader_as(caller.clone()).await {
                    Ok(mut leader) => {
                        write_frame(&mut socket, &AdminAnswer::DONE).await?;
                        return copy_bidirectional(&mut socket, &mut leader).await.map(drop);
                    }
                    Err(error) => Err(error),
                },
                AdminRequest::TakeTurn if let Err(error) = console.check_serving() => Err(error),
                AdminRequest::TakeTurn => {
                    let _turn = self.office.turn.lock().await;
                    write_frame(&mut socket, &AdminAnswer::DONE).await?;
                    return socket.read_u8().await.map(drop);
                }
                AdminRequest::Note(what) => {
                    self.note(by, &what).await;
                    Ok(AdminAnswer::DONE)
                }
                AdminRequest::Operators(changes) => self.change_passes(caller, by, changes).await,
                AdminRequest::Backup => self.send_backup(by, &mut socket).await?,
                AdminRequest::BackupRecipient => Ok(AdminAnswer::Line(self.backup_recipient())),
                AdminRequest::Revocations(offset) => self
                    .revocations_from(offset)
                    .await
                    .map(AdminAnswer::Line)
                    .map_err(|error| refusal(format!("{error:#}"))),
                AdminRequest::StoreFormat => Ok(AdminAnswer::Line(vatkeep_store::FORMAT_VERSION.to_string())),
                AdminRequest::RevocationsId => self
                    .revocations_id()
                    .await
                    .map(AdminAnswer::Line)
                    .map_err(|error| refusal(format!("{error:#}"))),
                AdminRequest::Run(invocation) => self
                    .delegate(by, invocation, &mut socket)
                    .await
                    .map_err(|error| refusal(format!("{error:#}"))),
                request => {
                    if matches!(request, AdminRequest::Node(NodeCommand::Stop)) && !is_remote {
                        self.note(by, "ask for Stop").await;
                    }
                    console.respond(by, is_remote, request, &mut socket).await?;
                    continue;
                }
            };
            write_frame(&mut socket, &answer.unwrap_or_else(AdminAnswer::from)).await?;
        }
    }

    /// Decides whether an operator may ask this, and records what the kernel will not.
    async fn judge(self: &Arc<Self>, by: &str, role: Role, request: &AdminRequest) -> Result<(), Error> {
        let (needed, kind) = (Role::needed_for(request), request.kind());
        if role < needed {
            self.note_seldom(by, format!("was refused {kind}"));
            return Err(refusal(format!("{by} has the role {role}, and this needs {needed}")));
        }
        self.confirm_passes().await?;
        if needed <= Role::Auditor {
            self.note_seldom(by, format!("read {kind}"));
            return Ok(());
        }
        match request {
            AdminRequest::Run(it) => {
                self.note(by, &format!("run {} {}", it.command, it.arguments.join(" "))).await
            }
            AdminRequest::Node(_) => self.note(by, &format!("ask for {kind}")).await,
            AdminRequest::Kernel(_) if needed == Role::Admin => {
                self.note_seldom(by, format!("ask for {kind}"))
            }
            AdminRequest::Line(_) => self.note_seldom(by, "make calls".into()),
            _ => {}
        }
        Ok(())
    }

    pub fn other_copies(&self) -> Vec<u64> {
        lock(&self.copies)
            .iter()
            .flat_map(|it| it.numbers().into_iter().filter(|number| *number != it.this))
            .collect()
    }

    pub async fn ask_copy(
        self: Arc<Self>,
        copy: u64,
        request: AdminRequest,
        patience: Duration,
    ) -> Option<AdminAnswer> {
        timeout(patience, async { ask(self.reach_copy_as(copy, Caller::Copy).await?, &request).await })
            .await
            .ok()?
    }

    async fn reach_leader_as(self: &Arc<Self>, caller: Caller) -> Result<impl Socket + use<>, Error> {
        let unavailable = |why: String| Error::refused(Code::Unavailable, why);
        let Lead::At(leader) = self.relays.lead() else {
            return Err(unavailable("this copy knows of no leader at the moment".into()));
        };
        self.clone().reach_copy_as(leader, caller).await.ok_or_else(|| {
            unavailable(format!(
                "copy {leader} leads, and is out of reach or runs an earlier release; run this there"
            ))
        })
    }
}

/// Puts one request to another copy.
async fn ask(mut socket: impl Socket, request: &AdminRequest) -> Option<AdminAnswer> {
    write_frame(&mut socket, request).await.ok()?;
    read_frame::<AdminAnswer>(&mut socket).await.ok()?.unless_failed().ok()
}

/// Whoever has stopped reading must not hold a checkpoint or a process for ever.
pub(crate) async fn send_part(
    socket: &mut (impl tokio::io::AsyncWrite + Unpin),
    part: &AdminAnswer,
) -> io::Result<()> {
    timeout(IDLE_LIFE, write_frame(socket, part)).await.unwrap_or(Err(ErrorKind::TimedOut.into()))
}
