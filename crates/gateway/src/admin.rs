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

use tokio::net::UnixListener;
use vatkeep_api::admin::SocketName;

use crate::{Console, session::Context};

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
                drop(context.backend.serve_owner(Console(context.clone()), socket).await);
            }
        })
    }
}
