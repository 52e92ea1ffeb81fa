//! Puts a command that has changed a kernel's directory in its record of actions, with the user who ran it.

use std::cell::Cell;

use anyhow::Result;
use vatkeep_api::admin::AdminRequest;
use vatkeep_api::operators::Role;
use vatkeep_client::Admin;
use vatkeep_node::{Dir, local_user};

use crate::operator::Global;
use crate::remote::sent_folder;

#[derive(Default)]
pub struct Trail {
    pub has_opened: Cell<bool>,
    pub has_edited: Cell<bool>,
}

pub async fn record(global: &Global, command: &str, has_succeeded: bool) -> Result<()> {
    // An `apply` may change nothing, and the kernel records the rest of what it does.
    let changes = Role::needed_to_run(command) > Role::Auditor && command != "apply";
    let has_acted =
        global.trail.has_edited.get() || global.trail.has_opened.get() && has_succeeded && changes;
    // The kernel has recorded a command that it runs for someone.
    if !has_acted || sent_folder().is_some() {
        return Ok(());
    }
    let words = std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned());
    let (what, dir) = (format!("run {}", Vec::from_iter(words).join(" ")), Dir::new(&global.dir));
    match Admin::new(dir.admin_socket()).exchange(AdminRequest::Note(what.clone())).await {
        Ok(_) => Ok(()),
        Err(_) => dir.leave_note(&local_user(rustix::process::geteuid().as_raw(), std::process::id()), &what),
    }
}
