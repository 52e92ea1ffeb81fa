//! The admin socket. Its file has mode 0600, and each connection's user is checked too, because the file exists for a
//! moment before its mode is set.

use std::{
    fs::{self, Permissions},
    io::{self, ErrorKind},
    os::unix::{
        self,
        fs::{FileTypeExt, MetadataExt, PermissionsExt},
    },
    path::Path,
};

use tokio::{
    io::AsyncReadExt,
    net::{UnixListener, UnixStream},
};
use vatkeep_api::{
    Code, Error,
    admin::{AdminAnswer, AdminRequest, SocketName, read_frame, write_frame},
    node::NodeAnswer,
};

use crate::{health, session::Context};

pub(crate) struct AdminSocket<L = unix::net::UnixListener> {
    listener: L,
    owner: u32,
}

impl AdminSocket {
    pub fn bind(path: &Path) -> io::Result<Self> {
        let name = SocketName::of(path)?;
        if fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket()) {
            if unix::net::UnixStream::connect(&name.path).is_ok() {
                return Err(io::Error::new(ErrorKind::AddrInUse, "another process is serving it"));
            }
            fs::remove_file(path)?;
        }
        let listener = unix::net::UnixListener::bind(&name.path)?;
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, owner: fs::metadata(path)?.uid() })
    }

    pub fn listen(self) -> AdminSocket<UnixListener> {
        let listener = UnixListener::from_std(self.listener).expect("the runtime has I/O enabled");
        AdminSocket { listener, owner: self.owner }
    }
}

impl AdminSocket<UnixListener> {
    /// Returns the task that serves the next connection.
    pub async fn accept(&self, context: &Context) -> io::Result<impl Future<Output = ()> + use<>> {
        let (socket, _) = self.listener.accept().await?;
        let allowed = socket.peer_cred().is_ok_and(|peer| [self.owner, 0].contains(&peer.uid()));
        let context = context.clone();
        Ok(async move {
            if allowed {
                drop(serve(&context, socket).await);
            }
        })
    }
}

async fn serve(context: &Context, mut socket: UnixStream) -> io::Result<()> {
    loop {
        let request = match read_frame(&mut socket).await {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                let refusal = AdminAnswer::from(Error::refused(Code::BadRequest, error.to_string()));
                return write_frame(&mut socket, &refusal).await;
            }
            request => request?,
        };
        let answer = match request {
            AdminRequest::Kernel(command) => tokio::select! {
                answer = context.command(command) => answer.map(AdminAnswer::Kernel),
                // An audit may wait for days, and should not outlast its operator's Ctrl-C.
                _ = socket.read_u8() => return Ok(()),
            },
            AdminRequest::Ready => match health::ready(context).await {
                Ok(()) => Ok(AdminAnswer::Node(NodeAnswer::Done)),
                Err(why) => Err(Error::refused(Code::Unavailable, why)),
            },
            // The node's commands run to their end, so that a backup is never left half made.
            AdminRequest::Node(command) => match context.backend.admin(command).await {
                Ok(answer) => Ok(AdminAnswer::Node(answer)),
                Err(error) => Err(Error::refused(Code::AdminRefused, error.0)),
            },
        };
        write_frame(&mut socket, &answer.unwrap_or_else(AdminAnswer::from)).await?;
    }
}
