//! A hub's authority follows addresses, never names.
