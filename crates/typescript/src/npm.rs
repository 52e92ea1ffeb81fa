//! Bundling what a vat imports from npm into one module, with esbuild.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::link::quoted;

pub const MODULE: &str = "node_modules";

/// Packages' builds for browsers are the ones that need no Node.js.
const OPTIONS: [&str; 6] =
    ["--bundle", "--format=esm", "--platform=browser", "--target=es2023", "--minify", "--log-level=error"];

/// The lines of the module that esbuild starts from.
#[derive(Default)]
pub struct Bundle {
    lines: Vec<String>,
    first_package: String,
}

impl Bundle {
    /// Returns a statement that has the package run.
    pub fn run(&mut self, package: &str) -> String {
        if self.lines.is_empty() {
            self.first_package = package.into();
        }
        self.lines.push(format!("import {};", quoted(package)));
        format!("import {};", quoted(MODULE))
    }

    /// Returns the bundle's name for a package's export, or with `*`, for all of them.
    pub fn export(&mut self, package: &str, name: &str) -> String {
        let alias = format!("e{}", self.lines.len());
        let what = if name == "*" { format!("* as {alias}") } else { format!("{{ {name} as {alias} }}") };
        self.lines.push(format!("export {what} from {};", quoted(package)));
        alias
    }

    pub fn build(self, folder: &Path) -> Result<Option<String>> {
        if self.lines.is_empty() {
            return Ok(None);
        }
        let installed =
            folder.ancestors().map(|it| it.join("node_modules/.bin/esbuild")).find(|it| it.is_file());
        let mut command = Command::new(installed.unwrap_or("esbuild".into()));
        command
            .args(OPTIONS)
            .current_dir(folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut child = command.spawn().with_context(|| {
            format!("importing `{}` needs esbuild; run `npm install --save-dev esbuild`", self.first_package)
        })?;
        // It writes nothing until it has read all. If it has ended, its status says why.
        _ = child.stdin.take().expect("it was piped").write_all(self.lines.join("\n").as_bytes());
        let output = child.wait_with_output()?;
        ensure!(
            output.status.success(),
            "esbuild failed:\n{}",
            String::from_utf8_lossy(&output.stderr).trim_end()
        );
        Ok(Some(String::from_utf8(output.stdout)?))
    }
}
