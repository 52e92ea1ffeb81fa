//! Runs the commands in the manual and the reference, as they are written.
//!
//! A page's `sh` blocks run in order, in one shell in an empty directory. The line before a block may be
//! `<!-- not run: WHY -->`, or `<!-- file: PATH -->` to have a block of any language written there.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{VATKEEP, Workshop, eventually_within};

/// The manual's ports, which are swapped for free ones.
const PORTS: std::ops::Range<u16> = 7400..7440;

/// Stands in for a reader, who opens another terminal for a command that keeps running and waits until it is up.
const READER: &str = r#"
set -euo pipefail
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
trap 'status=$?; kill $(jobs -p) 2>/dev/null || true; wait; exit $status' EXIT
vatkeep() {
    local log
    case $1 in up | run | dashboard | worker) log=$(mktemp -p "$SCRATCH") ;; *) command vatkeep "$@"; return ;; esac
    "$(type -P vatkeep)" "$@" >"$log" 2>&1 &
    until case $1 in
        up) grep -q '^Ready' "$log" ;;
        run) command vatkeep -d "${2:-${VATKEEP_DIR:-.}}" status 2>&1 | grep -E '^(incarnation|copy) ' >/dev/null ;;
        dashboard | worker) grep -q http "$log" ;;
    esac; do
        kill -0 $! || { cat "$log"; return 1; }
        sleep 0.05
    done
}
# In the checkout, building and testing is the job of whatever runs this test.
cargo() {
    if [[ -f Cargo.toml ]]; then command cargo "$@"; elif [[ ${*:1:3} == 'run --release --' ]]; then vatkeep "${@:4}"; fi
}
"#;

fn script(page: &str, first_port: u16) -> String {
    let (mut script, mut before) = (String::new(), "");
    let mut lines = page.lines();
    while let Some(line) = lines.next() {
        if let Some(language) = line.strip_prefix("```") {
            let block: String =
                lines.by_ref().take_while(|line| *line != "```").flat_map(|line| [line, "\n"]).collect();
            if let Some(path) = before.strip_prefix("<!-- file: ").and_then(|rest| rest.strip_suffix(" -->"))
            {
                script += &format!(
                    "mkdir -p \"$(dirname {path})\"\ncat >{path} <<'END_OF_FILE'\n{block}END_OF_FILE\n"
                );
            } else if language == "sh" && !before.starts_with("<!-- not run: ") {
                script += &block.replace(" &\n", "\n");
            }
        }
        before = line;
    }
    assert!(script.contains("vatkeep") || script.contains("cargo run"), "the page has no commands");
    PORTS.fold(script, |script, port| {
        let free = first_port + (port - PORTS.start);
        [":", "port = "]
            .iter()
            .fold(script, |script, lead| script.replace(&format!("{lead}{port}"), &format!("{lead}{free}")))
    })
}

fn checkout() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// Returns what the page's commands printed.
async fn follow(page: &str) -> String {
    follow_text(page, &fs::read_to_string(checkout().join(page)).unwrap()).await
}

async fn follow_text(page: &str, text: &str) -> String {
    let mut shop = Workshop::new();
    let script = script(text, shop.ports(PORTS.len() as u16));
    let (home, log) = (shop.dir.path().join("home"), shop.dir.path().join("log"));
    fs::create_dir(&home).unwrap();
    let path =
        format!("{}:{}", Path::new(VATKEEP).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.arg("-Ec")
        .arg(READER.to_owned() + &script)
        .current_dir(home)
        .env_remove("VATKEEP_DIR")
        .env_remove("CARGO_TARGET_DIR");
    bash.env("PATH", path).env("SCRATCH", shop.dir.path()).env("VATKEEP_CHECKOUT", checkout());

    let shell = std::cell::RefCell::new(shop.spawn(&mut bash, &log));
    let ended = eventually_within(600, async || shell.borrow_mut().exit_status().is_some()).await;
    let printed = fs::read_to_string(log).unwrap();
    assert!(ended && shell.borrow_mut().exit_status().unwrap().success(), "{page}:\n{printed}");
    printed
}

/// Its chapters run as one page. The section that compiles a vat runs only where the WebAssembly target is installed.
#[tokio::test]
async fn the_manual_works_as_typed_from_start_to_recovery_and_prints_what_it_shows() {
    let files = fs::read_dir(checkout().join("docs/manual")).unwrap().map(|file| file.unwrap().path());
    let mut text: String =
        BTreeSet::from_iter(files).into_iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let asked = Command::new("rustc")
        .args(["--print", "target-libdir", "--target", "wasm32-unknown-unknown"])
        .output();
    if !asked.is_ok_and(|it| Path::new(String::from_utf8_lossy(&it.stdout).trim()).exists()) {
        text.replace_range(text.find("## In Rust").unwrap()..text.find("## Going further").unwrap(), "");
    }

    let printed = follow_text("docs/manual", &text).await;
    let mut rest = &*printed;
    for line in shown(&text) {
        rest = rest.split_once(line).unwrap_or_else(|| panic!("{line} is not in its place:\n{printed}")).1;
    }
}

/// The lines that a page shows as its commands' output.
fn shown(page: &str) -> Vec<&str> {
    let blocks = page.split("```text\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let lines: Vec<_> = blocks.flat_map(str::lines).collect();
    assert!(!lines.is_empty());
    lines
}

#[tokio::test]
async fn the_operations_page_works_as_typed_and_a_reference_outlasts_its_key_rotation() {
    assert!(follow("docs/reference/operations.md").await.contains(r#""balance":1000"#));
}

#[tokio::test]
async fn the_archive_page_works_as_typed() {
    assert!(follow("docs/reference/archive.md").await.contains("Restored."));
}

#[tokio::test]
async fn the_command_reference_works_as_typed() {
    assert!(follow("docs/reference/cli.md").await.contains(r#""balance":1000000"#));
}

#[tokio::test]
async fn the_readme_works_as_typed_and_prints_what_it_shows() {
    let printed = follow("README.md").await;
    let shown: Vec<_> =
        include_str!("../../../../README.md").lines().filter(|line| line.starts_with("{\"")).collect();
    assert!(!shown.is_empty() && shown.iter().all(|line| printed.contains(line)), "{printed}");
}

#[tokio::test]
async fn the_clients_page_works_as_typed() {
    assert!(follow("docs/reference/clients.md").await.contains(r#""outcome":"committed""#));
}

#[tokio::test]
async fn the_back_office_page_works_as_typed_and_prints_what_it_shows() {
    let printed = follow("docs/reference/back-office.md").await;
    let page = include_str!("../../../../docs/reference/back-office.md");
    assert!(shown(page).iter().all(|line| printed.contains(line)), "{printed}");
}

#[tokio::test]
async fn the_payments_page_works_as_typed_and_its_tour_nets_what_it_shows() {
    let printed = follow("docs/reference/payments.md").await;
    let shown = include_str!("../../../../docs/reference/payments.md")
        .lines()
        .filter(|line| line.starts_with("{\"ledger\""));
    assert_eq!(shown.filter(|position| printed.contains(position)).count(), 3, "{printed}");
}

#[tokio::test]
async fn the_cores_page_works_as_typed_and_its_tour_prints_what_it_shows() {
    let printed = follow("docs/reference/cores.md").await;
    let page = include_str!("../../../../docs/reference/cores.md");
    assert!(shown(page).iter().all(|line| printed.contains(line)), "{printed}");
}

#[tokio::test]
async fn the_typescript_page_works_as_typed() {
    assert!(follow("docs/reference/typescript.md").await.contains(r#"{"$ref":"http"#));
}

#[test]
fn the_command_reference_names_every_command() {
    let page = include_str!("../../../../docs/reference/cli.md");
    let subcommands = |words: &[&str]| -> Vec<String> {
        let help =
            String::from_utf8(Command::new(VATKEEP).args(words).arg("-h").output().unwrap().stdout).unwrap();
        let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
        listed
            .map_while(|line| line.split_whitespace().next())
            .filter(|it| *it != "help")
            .map(Into::into)
            .collect()
    };
    let nouns = subcommands(&[]);
    assert!(nouns.len() > 20);
    for noun in nouns {
        let rows: String = page
            .lines()
            .filter(|line| line.starts_with("| `") && line.contains(&format!("`{noun}")))
            .collect();
        assert!(!rows.is_empty(), "`{noun}` is not in docs/reference/cli.md");
        for verb in subcommands(&[&noun]) {
            assert!(rows.contains(&verb), "`{noun} {verb}` is not in docs/reference/cli.md");
        }
    }
}

#[tokio::test]
async fn the_operators_page_works_as_typed() {
    assert!(follow("docs/reference/operators.md").await.contains("Withdrew otto."));
}

#[tokio::test]
async fn the_audit_page_works_as_typed() {
    assert!(follow("docs/reference/audit.md").await.contains("invoice-17 was committed"));
}
