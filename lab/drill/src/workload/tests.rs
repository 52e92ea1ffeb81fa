use super::*;

const FAULTS: &str = include_str!("../../../../workloads/faults.toml");

fn error_with(old: &str, new: &str) -> (usize, String) {
    let line = FAULTS.lines().position(|line| line.contains(old)).unwrap() + 1;
    (line, Workload::parse(&FAULTS.replacen(old, new, 1), None, None).unwrap_err().to_string())
}

#[test]
fn every_shipped_workload_parses_also_when_saved_on_windows() {
    let files: Vec<_> =
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap().collect();
    assert!(files.len() >= 4);
    for file in files {
        let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
        let plain = Workload::parse(&text, None, None).unwrap();
        let windows =
            Workload::parse(&format!("\u{feff}{}", text.replace('\n', "\r\n")), None, None).unwrap();
        assert_eq!(plain.peers, windows.peers);
    }
}

#[test]
fn a_degree_links_each_member_to_the_next_few_and_wraps() {
    let peak = Workload::parse(include_str!("../../../../workloads/peak.toml"), None, None).unwrap();
    let peers = |kernel: usize| peak.peers[kernel].keys().copied().collect::<Vec<_>>();
    assert_eq!(peers(20), [0, 1, 2]);
    assert_eq!(peers(39), [0, 1, 19]);
    assert_eq!(peers(0).len(), 19 + 87);
    assert_eq!((peak.peers[0][&1].refs_each_way, peak.peers[0][&20].refs_each_way), (20_000, 1000));
}

#[test]
fn a_mistake_names_its_line_and_key() {
    for (old, new, key) in [
        ("jitter_ms = 1", "jiter_ms = 1", "jiter_ms"),
        ("mix = { swap = 47", "mix = { swap = 7", "mix"),
        ("mix = { swap", "mix = { swop", "swop"),
        ("target = [5]", "target = [16]", "target"),
        ("targets = \"all\"", "targets = \"most\"", "targets"),
        ("targets = \"all\"", "targets = [0, 1]", "targets"),
        ("legs = [3, 5]", "legs = [5, 3]", "legs"),
        ("load_s = 30", "load_s = nan", "load_s"),
        ("all = [0, 15]", "all = [0, 16]", "all"),
        ("kind = \"crash\"", "kind = \"restore_old_disk\"", "kind"),
        ("duplicate_pct = 1", "duplicate_pct = 101", "duplicate_pct"),
    ] {
        let (line, error) = error_with(old, new);
        assert!(error.contains(&format!("line {line}")) && error.contains(key), "{new}: {error}");
    }
}
