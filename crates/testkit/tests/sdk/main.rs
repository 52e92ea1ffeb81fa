//! The SDK's behaviour, on real kernels.

mod alarms;
mod batches;
mod clocks;
mod expiry;
mod fingerprints;
mod grants;
mod group_end;
mod histories;
mod kept;
mod maps;
mod messages;
mod mistakes;
mod native;
mod new_fields;
mod notices;
mod objects;
mod plain;
mod renames;
mod replay;
mod schemas;
mod sections;
mod slices;
mod upgrades;
mod values;
mod variants;
mod waiting;
