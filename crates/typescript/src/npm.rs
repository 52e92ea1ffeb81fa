//! Bundling what a vat imports from npm into one module, with esbuild.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use oxc_allocator::Allocator;
use oxc_parser::Parser;
use oxc_span::SourceType;

use crate::link::quoted;
use crate::sources::Sources;

pub const MODULE: &str = "node_modules";

/// Packages' builds for browsers are the ones that need no Node.js.
const OPTIONS: [&str; 7] = [
    "--bundle",
    "--format=esm",
    "--platform=browser",
    "--target=es2023",
    "--minify",
    "--keep-names",
    "--log-level=error",
];

/// A bundle calls this for a file that was left out of it.
const REQUIRE: &str = "function require(name) { \
    if ($required.has(name)) return $required.get(name); \
    throw Error(`Dynamic require of \"${name}\" is not supported`) }";

/// The lines of the module that esbuild starts from.
#[derive(Default)]
pub struct Bundle {
    lines: Vec<String>,
    first_package: String,
    /// The packages that an `export *` names.
    whole: BTreeSet<String>,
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

    /// Returns the name of a module that has the package's exports.
    pub fn export_all(&mut self, package: &str) -> String {
        self.whole.insert(package.into());
        format!("{MODULE}:{package}")
    }

    /// Each module's name and code.
    pub fn build(mut self, sources: &Sources<'_>) -> Result<Vec<(String, String)>> {
        if self.lines.is_empty() {
            return Ok(Vec::new());
        }
        let mut modules = Vec::new();
        for package in self.whole.clone() {
            let names = self.exports_of(&package, sources)?;
            let names: Vec<_> =
                names.iter().map(|it| format!("{} as {it}", self.export(&package, it))).collect();
            modules.push((
                self.export_all(&package),
                format!("export {{ {} }} from {};", names.join(", "), quoted(MODULE)),
            ));
        }
        let code = self.esbuild(&self.lines.join("\n"), sources)?;
        let (mut head, mut required) = (String::new(), String::new());
        for id in sources.running() {
            let name = &sources.files[id].name;
            let path = quoted(&if name.starts_with("../") { name.clone() } else { format!("./{name}") });
            let is_required = code.contains(&format!("({path})"));
            let is_shared =
                is_required || ["from", "import"].iter().any(|word| code.contains(&format!("{word}{path}")));
            ensure!(
                !(is_shared && sources.needs_bundle(id)),
                "a `.js` file imports {name}, which itself needs a package or a `.js` file; make the importer a `.ts` file"
            );
            if is_required {
                head += &format!("import * as $file{id} from {path};");
                required += &format!(
                    "[{path}, Object.defineProperty({{ ...$file{id} }}, '__esModule', {{ value: true }})],"
                );
            }
        }
        if !required.is_empty() {
            head += &format!("const $required = new Map([{required}]);{REQUIRE}");
        }
        modules.push((MODULE.into(), format!("{head}$packages(true);{code}\n$packages(false);")));
        Ok(modules)
    }

    /// Their names, quoted.
    fn exports_of(&self, package: &str, sources: &Sources<'_>) -> Result<BTreeSet<String>> {
        let (code, allocator) =
            (self.esbuild(&format!("export * from {};", quoted(package)), sources)?, Allocator::default());
        let parsed = Parser::new(&allocator, &code, SourceType::mjs()).parse();
        let names: BTreeSet<_> = parsed.module_record.exported_bindings.keys().map(|it| quoted(it)).collect();
        ensure!(
            !names.is_empty(),
            "`{package}` does not list its exports, so `export *` finds none; name them"
        );
        Ok(names)
    }

    /// The vat's own files are left out, so that each runs once.
    fn esbuild(&self, start: &str, sources: &Sources<'_>) -> Result<String> {
        let folder: &Path = &sources.folder;
        // A relative path would also match an import with the same text in any other folder.
        let own = sources
            .running()
            .into_iter()
            .map(|id| format!("--external:{}", sources.files[id].path.display()));
        let installed =
            folder.ancestors().map(|it| it.join("node_modules/.bin/esbuild")).find(|it| it.is_file());
        let mut command = Command::new(installed.unwrap_or("esbuild".into()));
        command
            .args(OPTIONS)
            .args(own)
            .current_dir(folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut child = command.spawn().with_context(|| {
            format!("importing `{}` needs esbuild; run `npm install --save-dev esbuild`", self.first_package)
        })?;
        // It writes nothing until it has read all. If it has ended, its status says why.
        _ = child.stdin.take().expect("it was piped").write_all(start.as_bytes());
        let output = child.wait_with_output()?;
        ensure!(
            output.status.success(),
            "esbuild failed:\n{}",
            String::from_utf8_lossy(&output.stderr).trim_end()
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}
