//! The gateway and the Rust client over real sockets, with the test in the kernel's place so that it can choose the
//! moment of each reply. `crates/cli/tests/clients` has the tests on real kernels.

mod admin;
mod http;
mod overload;
mod places;
mod retries;
mod stage;
mod stream;
