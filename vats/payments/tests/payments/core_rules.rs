//! A payment between cores has one identity.
