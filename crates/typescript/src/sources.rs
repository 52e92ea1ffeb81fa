//! Reading and parsing a vat's files, and the SDK's.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use oxc_allocator::Allocator;
use oxc_ast::ast::*;
use oxc_ast_visit::{Visit, walk};
use oxc_parser::Parser;
use oxc_span::{SourceType, Span};
use vatkeep_sandbox::MAX_MODULE_BYTES;

use crate::names::{Named, declared};

pub const SDK: &str = "@vatkeep/vat";

macro_rules! sdk_files {
    ($($name:literal)*) => { &[$(($name, include_str!(concat!("../package/src/", $name, ".ts")))),*] };
}
const SDK_FILES: &[(&str, &str)] =
    sdk_files!("index" "alarms" "calls" "engine" "errors" "globals" "stored" "waits");

/// A place in [`Sources::files`].
pub type FileId = usize;
pub const ENTRY: FileId = SDK_FILES.len();

#[derive(Clone)]
pub enum Origin {
    File(FileId),
    /// JavaScript for esbuild to find: a package, or a path from the entry's folder.
    Npm(String),
}

pub struct File<'a> {
    /// Its path from the entry's folder.
    pub name: String,
    pub path: PathBuf,
    pub tree: &'a Program<'a>,
    line_ends: Vec<usize>,
    /// By what its imports and exports say.
    pub origins: HashMap<&'a str, Origin>,
    pub words: Words<'a>,
    /// What its top level declares, and whether that statement exports it.
    pub declared: HashMap<&'a str, Vec<(Named<'a>, bool)>>,
}

/// The names in a file's JavaScript, whatever their scope.
#[derive(Default)]
pub struct Words<'a> {
    pub used: HashSet<&'a str>,
    pub bound: HashSet<&'a str>,
    pub assigned: HashSet<&'a str>,
}

impl<'a> Visit<'a> for Words<'a> {
    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        self.used.insert(it.name.as_str());
    }

    fn visit_binding_identifier(&mut self, it: &BindingIdentifier<'a>) {
        self.bound.insert(it.name.as_str());
    }

    fn visit_simple_assignment_target(&mut self, it: &SimpleAssignmentTarget<'a>) {
        if let SimpleAssignmentTarget::AssignmentTargetIdentifier(it) = it {
            self.assigned.insert(it.name.as_str());
        }
        self.assigned.extend(
            it.get_expression().and_then(|it| it.get_identifier_reference()).map(|it| it.name.as_str()),
        );
        walk::walk_simple_assignment_target(self, it);
    }

    fn visit_assignment_target_property_identifier(&mut self, it: &AssignmentTargetPropertyIdentifier<'a>) {
        self.assigned.insert(it.binding.name.as_str());
        walk::walk_assignment_target_property_identifier(self, it);
    }

    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn visit_ts_type_name(&mut self, _: &TSTypeName<'a>) {}

    fn visit_ts_interface_body(&mut self, _: &TSInterfaceBody<'a>) {}
}

impl<'a> File<'a> {
    fn parse(allocator: &'a Allocator, name: String, path: PathBuf, text: &str) -> Result<Self> {
        let parsed =
            Parser::new(allocator, allocator.alloc_str(text), SourceType::ts().with_module(true)).parse();
        let (tree, mut words) = (&*allocator.alloc(parsed.program), Words::default());
        words.visit_program(tree);
        let line_ends = text.match_indices('\n').map(|(at, _)| at).collect();
        let file =
            Self { name, path, tree, line_ends, origins: HashMap::new(), words, declared: HashMap::new() };
        match parsed.diagnostics.first() {
            Some(error) => {
                Err(file.error(error.labels.first().map(|it| it.span()).unwrap_or_default(), &error.message))
            }
            None => Ok(file),
        }
    }

    pub fn place(&self, span: Span) -> String {
        format!("{}:{}", self.name, 1 + self.line_ends.partition_point(|&end| end < span.start as usize))
    }

    pub fn error(&self, span: Span, message: impl Display) -> Error {
        anyhow!("{}: {message}", self.place(span))
    }

    pub fn origin(&self, source: &StringLiteral<'_>) -> &Origin {
        &self.origins[source.value.as_str()]
    }
}

pub struct Sources<'a> {
    /// The SDK's, then the entry, and then what that imports.
    pub files: Vec<File<'a>>,
    pub folder: PathBuf,
}

/// Line ends become `\n`, as they do within a template literal, so that a checkout on Windows gives the same module.
fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_MODULE_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() <= MAX_MODULE_BYTES, "{} is over a module's 8 MiB", path.display());
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    let text = text.with_context(|| format!("{} is not UTF-8 text; save it as UTF-8", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n"))
}

/// TypeScript lets an import name a `.ts` file by the `.js` file that it would become, or by no extension.
fn find_file(named: &Path) -> Option<PathBuf> {
    let with = |ending: &str| PathBuf::from(format!("{}{ending}", named.display()));
    let as_source = match named.extension().and_then(|it| it.to_str()) {
        Some("js") => named.with_extension("ts"),
        Some("mjs") => named.with_extension("mts"),
        _ => with(".ts"),
    };
    [as_source, named.into(), with("/index.ts"), with(".js")]
        .iter()
        .find(|it| it.is_file())?
        .canonicalize()
        .ok()
}

impl<'a> Sources<'a> {
    pub fn read(allocator: &'a Allocator, entry: &Path) -> Result<Self> {
        let entry = entry.canonicalize().with_context(|| format!("cannot read {}", entry.display()))?;
        let mut sources = Self { files: Vec::new(), folder: entry.parent().unwrap_or(&entry).into() };
        for (name, text) in SDK_FILES {
            sources.files.push(File::parse(
                allocator,
                format!("{SDK}/{name}"),
                format!("./{name}.js").into(),
                text,
            )?);
        }
        sources.add(allocator, entry)?;
        let mut next = 0;
        while let Some(&File { tree, .. }) = sources.files.get(next) {
            for statement in &tree.body {
                for (name, named) in declared(next, statement) {
                    let is_exported = matches!(statement, Statement::ExportDeclaration(_));
                    sources.files[next].declared.entry(name).or_default().push((named, is_exported));
                }
                let source = match statement {
                    Statement::ImportDeclaration(it) => &it.source,
                    Statement::ExportFromDeclaration(it) => &it.source,
                    Statement::ExportAllDeclaration(it) => &it.source,
                    _ => continue,
                };
                let origin = sources.resolve(allocator, next, source)?;
                sources.files[next].origins.insert(source.value.as_str(), origin);
            }
            next += 1;
        }
        Ok(sources)
    }

    fn name_of(&self, path: &Path) -> String {
        pathdiff::diff_paths(path, &self.folder).expect("both are absolute").display().to_string()
    }

    fn add(&mut self, allocator: &'a Allocator, path: PathBuf) -> Result<FileId> {
        if let Some(known) = self.files.iter().position(|file| file.path == path) {
            return Ok(known);
        }
        let text = read_text(&path)?;
        self.files.push(File::parse(allocator, self.name_of(&path), path, &text)?);
        Ok(self.files.len() - 1)
    }

    fn resolve(
        &mut self,
        allocator: &'a Allocator,
        from: FileId,
        source: &StringLiteral<'_>,
    ) -> Result<Origin> {
        let (file, named) = (&self.files[from], source.value.as_str());
        let path = match named {
            SDK => return Ok(Origin::File(0)),
            _ if from < ENTRY => named.into(),
            "vatkeep" => {
                bail!(file.error(source.span, format!("`vatkeep` is the client; a vat imports `{SDK}`")))
            }
            _ if !named.starts_with(['.', '/']) => return Ok(Origin::Npm(named.into())),
            _ => match find_file(&file.path.with_file_name("").join(named)) {
                Some(path) if crate::is_source(&path) => path,
                Some(path) => return Ok(Origin::Npm(format!("./{}", self.name_of(&path)))),
                None => bail!(file.error(source.span, format!("there is no file `{named}`"))),
            },
        };
        self.add(allocator, path).map(Origin::File)
    }
}
