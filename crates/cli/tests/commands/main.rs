//! The `vatkeep` program, used as an operator would use it, on real processes.

#[path = "../../src/example.rs"]
mod example;
mod harness;
mod hubs;

mod alarms;
mod archive;
mod audit;
mod bad_input;
mod banks;
mod by_hand;
mod copies;
mod deployments;
mod disks;
mod docs;
mod dropped;
mod fixtures;
mod governors;
mod iso20022;
mod lives;
mod local;
mod lost_urls;
mod money;
mod network_file;
mod operators;
mod reapply;
mod record;
mod recovery;
mod remote;
mod revived_urls;
mod revocations;
mod roster;
mod roster_files;
mod seaweed;
mod slow;
mod stuck;
mod thefts;
mod under_load;
mod upgrade;
mod verdicts;
mod worker;
