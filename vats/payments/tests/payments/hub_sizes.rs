//! No size or history traps a hub.
