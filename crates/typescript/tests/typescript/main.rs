//! TypeScript vats on real kernels, in the sandbox. The engine is compiled once for all the tests.

mod building;
mod calls;
mod maps;
mod mistakes;
mod node;
mod objects;
mod results;
mod upgrades;
mod values;
mod waits;

use std::path::Path;
use std::sync::LazyLock;

use serde_json::Value;
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::prelude::*;
use vatkeep_sdk::{Arguments, AsWritten};
use vatkeep_testkit::{Kernel, Limits, Remote, World};

static COMPILER: LazyLock<Compiler> = LazyLock::new(|| {
    let compiler = Compiler::new(None).unwrap();
    compiler.prepare(&module(&class(""))).unwrap();
    compiler
});

fn world_with(limits: Limits) -> World {
    World::with_limits(limits).with_vm(|| Box::new(Sandbox::new(COMPILER.clone())))
}

fn world() -> (World, [Kernel; 2]) {
    let world = world_with(Limits::default());
    let kernels = world.kernels();
    (world, kernels)
}

/// One of the vats that `tsc` also checks.
fn example(name: &str) -> Vec<u8> {
    vatkeep_typescript::build(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("package/test/vats/{name}.ts")),
    )
    .unwrap()
}

/// The first file is the entry.
fn build_files(files: &[(&str, &[u8])]) -> Result<Vec<u8>, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        std::fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    vatkeep_typescript::build(&folder.path().join(files[0].0)).map_err(|error| format!("{error:#}"))
}

/// The imports take no line of their own.
fn build(source: &str) -> Result<Vec<u8>, String> {
    let names = "call, check, E, member, moment, notify, openPromise, revoke, sleep, tail, timeout, timeoutAt, rejected, wakeOnRestore, Frozen, OpenCall, Ref, Resolver, Sent, Stored, StoredMap";
    build_files(&[("vat.ts", format!("import {{ {names} }} from '@vatkeep/vat'; {source}").as_bytes())])
}

#[track_caller]
fn module(source: &str) -> Vec<u8> {
    build(source).unwrap()
}

fn class(members: &str) -> String {
    format!("export default class Desk extends Stored {{ {members} }}")
}

#[track_caller]
fn deploy<'w>(world: &'w World, kernel: Kernel, module: &[u8]) -> Remote<'w, Any> {
    world.deploy(kernel, "vat", module, ())
}

trait Ask<'w> {
    fn ask(self, method: &str, arguments: impl Arguments) -> Value;
    fn fails(self, method: &str, arguments: impl Arguments, code: Code, text: &str);
}

impl<'w> Ask<'w> for Remote<'w, Any> {
    #[track_caller]
    fn ask(self, method: &str, arguments: impl Arguments) -> Value {
        self.call(method, arguments).wait().unwrap()
    }

    #[track_caller]
    fn fails(self, method: &str, arguments: impl Arguments, code: Code, text: &str) {
        let error = self.call::<Value>(method, arguments).wait().expect_err(method);
        assert_eq!(error.code(), Some(code), "{method}: {error}");
        assert_says(error.message(), text);
    }
}

/// `…` in `pattern` stands for anything.
#[track_caller]
fn assert_says(text: &str, pattern: &str) {
    assert!(pattern.split('…').all(|part| text.contains(part)), "wanted `{pattern}`, but got: {text}");
}
