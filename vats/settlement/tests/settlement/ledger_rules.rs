//! A ledger keeps its own rules, whatever an escrow sends.
