//! The project that `vatkeep new` makes. Nothing is written unless the whole project can be.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

const FILES: &[(&str, &str)] = &[
    ("Cargo.toml", include_str!("../template/Cargo.toml.in")),
    (".gitignore", "/target\n"),
    ("README.md", include_str!("../template/README.md")),
    ("src/lib.rs", include_str!("../template/src/lib.rs")),
    ("tests/counter.rs", include_str!("../template/tests/counter.rs")),
];

const TYPESCRIPT_FILES: &[(&str, &str)] = &[
    ("package.json", include_str!("../template/typescript/package.json.in")),
    ("tsconfig.json", include_str!("../template/typescript/tsconfig.json")),
    (".gitignore", "/build\n/node_modules\n"),
    ("README.md", include_str!("../template/typescript/README.md")),
    ("VAT-NAME.ts", include_str!("../template/typescript/VAT-NAME.ts")),
    ("VAT-NAME.test.ts", include_str!("../template/typescript/VAT-NAME.test.ts")),
];

/// Keywords, and names that Cargo or the standard library has taken.
const RESERVED: &str = "abstract alloc as async await become box break build const continue core crate deps do dyn \
    else enum examples extern false final fn for gen if impl in incremental let loop macro match mod move mut \
    override priv pub ref return self static std struct super test trait true try type typeof unsafe unsized use \
    virtual where while yield";

fn refusal(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, message)
}

/// The `crates` folder of `checkout`, or else of the source that this program was built from, if that is still there.
fn sources(checkout: Option<&Path>) -> io::Result<Option<PathBuf>> {
    let crates =
        checkout.map_or_else(|| Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), |root| root.join("crates"));
    match (crates.join("sdk/Cargo.toml").is_file(), checkout) {
        (true, _) => crates.canonicalize().map(Some),
        (false, None) => Ok(None),
        (false, Some(root)) => Err(refusal(format!("{} is not a checkout of Vatkeep", root.display()))),
    }
}

/// The name of the project that is to be made in `dir`.
fn name_for(dir: &Path) -> io::Result<String> {
    let whole = std::path::absolute(dir)?;
    let name = whole.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let allowed =
        |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit() || "-_".contains(letter);
    if !name.starts_with(|first: char| first.is_ascii_lowercase()) || !name.chars().all(allowed) {
        return Err(refusal(format!("`{name}` cannot name a vat: use a-z, then a-z, 0-9, - and _")));
    }
    if fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(refusal(format!("{} is not empty", dir.display())));
    }
    Ok(name.into())
}

/// Returns the commands of its README.
fn write(dir: &Path, files: &[(&str, &str)], fill: impl Fn(&str) -> String) -> io::Result<String> {
    for (file, text) in files {
        let path = dir.join(fill(file));
        fs::create_dir_all(path.parent().unwrap_or(dir))?;
        fs::write(path, fill(text))?;
    }
    let steps = fs::read_to_string(dir.join("README.md"))?;
    let commands = steps.split("```").nth(1).unwrap_or_default().trim_start_matches("sh");
    Ok(format!("Made {0}. Next:\n\n  cd {0}{1}", dir.display(), commands.trim_end().replace('\n', "\n  ")))
}

/// Makes a vat project in `dir`, which must be new or empty, and returns what to do next. The project takes the SDK
/// from `checkout`; by default from the source that this program was built from, or failing that from the registry.
pub fn create(dir: &Path, checkout: Option<&Path>) -> io::Result<String> {
    let name = name_for(dir)?;
    if name.starts_with("vatkeep") || RESERVED.split_whitespace().any(|word| word == name) {
        return Err(refusal(format!("`{name}` cannot name a vat: Rust, Cargo or Vatkeep already uses it")));
    }
    let crates = sources(checkout)?;
    let dependency = |folder: &str| match &crates {
        Some(crates) => {
            format!("{{ path = {} }}", toml::Value::from(crates.join(folder).to_string_lossy().as_ref()))
        }
        None => format!("\"{}\"", env!("CARGO_PKG_VERSION")),
    };
    write(dir, FILES, |text| {
        text.replace("VAT-NAME", &name)
            .replace("vat_name", &name.replace('-', "_"))
            .replace("TESTKIT-SOURCE", &dependency("testkit"))
            .replace("SDK-SOURCE", &dependency("sdk"))
    })
}

/// The same, in TypeScript. npm links the packages of a checkout, which must therefore be built there.
pub fn create_typescript(dir: &Path, checkout: Option<&Path>) -> io::Result<String> {
    let (name, crates) = (name_for(dir)?, sources(checkout)?);
    let folders = ["clients/typescript", "crates/typescript/package"]
        .map(|folder| crates.as_ref().map(|crates| crates.with_file_name(folder).display().to_string()));
    let build = |folder: &String| format!("npm ci --prefix '{}'\n", folder.replace('\'', r"'\''"));
    let builds: String = folders.iter().flatten().map(build).collect();
    let [client, sdk] = folders.map(|folder| {
        let source = folder.map_or(env!("CARGO_PKG_VERSION").into(), |folder| format!("file:{folder}"));
        serde_json::Value::String(source).to_string()
    });
    write(dir, TYPESCRIPT_FILES, |text| {
        text.replace("VAT-NAME", &name)
            .replace("BUILD-PACKAGES", &builds)
            .replace("CLIENT-SOURCE", &client)
            .replace("SDK-SOURCE", &sdk)
    })
}
