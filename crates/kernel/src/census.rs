//! Damage, for simulators and benchmarks that hold a [`crate::Kernel`] in their own process. No command or
//! request reaches anything here.

/// A difference between a peer table and its opposite. A reconnect finds each.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Plant {
    /// Loses an export's row.
    MissingExport,
    /// Exports an object that the peer was never sent.
    ExtraExport,
    /// Loses an import's row.
    MissingImport,
    /// Imports a name that the peer never made.
    ExtraImport,
    /// Leaves the rows alone, and takes the count of imports below zero.
    WrappedCount,
}
