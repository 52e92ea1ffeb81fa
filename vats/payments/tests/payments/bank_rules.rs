//! A bank's answers about a payment agree.
