//! An escrow keeps its own rules, whatever a caller sends.
