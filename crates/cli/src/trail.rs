//! Puts a command that changes a kernel's directory in its record of actions, with the user who ran it.

use std::cell::Cell;

use anyhow::Result;
use vatkeep_api::admin::AdminRequest;
use vatkeep_api::operators::Role;
use vatkeep_client::Admin;
use vatkeep_node::{Dir, local_user};

use crate::remote::sent_folder;

#[derive(Default)]
pub struct Trail {
    /// The command is one that changes the directory that it opens.
    changes: Cell<bool>,
    has_line: Cell<bool>,
}

impl Trail {
    pub fn follow(&self, command: &str) {
        // An `apply` may change nothing, and the kernel records the rest of what it does.
        self.changes.set(Role::needed_to_run(command) > Role::Auditor && command != "apply");
    }

    pub fn note_opening(&self, dir: &Dir) {
        if self.changes.get() {
            self.note_change(dir);
        }
    }

    /// Call it before the change, since the command may not get any further.
    pub fn note_change(&self, dir: &Dir) {
        // The kernel has recorded a command that it runs for someone.
        if sent_folder().is_none() && !self.has_line.replace(true) {
            record(dir, "run");
        }
    }

    pub fn note_failure(&self, dir: &Dir) {
        if self.has_line.get() || self.changes.get() && sent_folder().is_some() {
            record(dir, "did not finish");
        }
    }
}

/// A full disk must not keep a key from being withdrawn, so the command goes on in any case.
fn record(dir: &Dir, verb: &str) {
    let words = std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned());
    let what = format!("{verb} {}", Vec::from_iter(words).join(" "));
    let write = async || -> Result<()> {
        match Admin::new(dir.admin_socket()).exchange(AdminRequest::Note(what.clone())).await {
            Ok(_) => Ok(()),
            Err(_) => {
                dir.leave_note(&local_user(rustix::process::geteuid().as_raw(), std::process::id()), &what)
            }
        }
    };
    // Its caller may be inside a runtime.
    let written = std::thread::scope(|scope| scope.spawn(|| crate::block_on(write())).join());
    if let Ok(Err(error)) = written {
        eprintln!("Note: this command is not in the record of actions: {error:#}");
    }
}
