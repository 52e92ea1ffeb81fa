//! A storm of dials can make the proxy take every file that this process may open. The run must outlast that.

use std::{io, time::Duration};

use anyhow::Result;
use rustix::io::Errno;
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(20);

fn is_lack_of_files(error: &anyhow::Error) -> bool {
    let mut causes =
        error.chain().filter_map(|cause| Errno::from_io_error(cause.downcast_ref::<io::Error>()?));
    causes.any(|errno| errno == Errno::MFILE || errno == Errno::NFILE)
}

/// Repeats `act` for as long as it fails for that reason.
pub async fn despite_lack_of_files<T>(mut act: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match act() {
            Err(error) if is_lack_of_files(&error) => sleep(PAUSE).await,
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::Context;

    use super::*;

    #[tokio::test]
    async fn only_a_lack_of_files_is_waited_out() {
        let mut errors = [Errno::MFILE, Errno::NFILE, Errno::NOSPC, Errno::MFILE].into_iter();
        let act = || Err::<(), _>(io::Error::from(errors.next().unwrap())).context("cannot start");
        let error = despite_lack_of_files(act).await.unwrap_err();
        assert_eq!(Errno::from_io_error(error.downcast_ref().unwrap()), Some(Errno::NOSPC));
    }
}
