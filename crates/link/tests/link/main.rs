mod credit;
mod frames;
mod gate;
mod heartbeats;
mod released;
mod support;
mod versions;
