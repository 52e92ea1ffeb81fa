//! Stores that answer wrongly, or have lost something.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use super::*;

/// Streams of which the last needs nothing of the first. Returns each point's rows, and a time just after it.
fn history(site: &mut Site) -> Vec<(Rows, Time)> {
    let (disk, mut points) = (SimDisk::new(1), Vec::<(Rows, Time)>::new());
    (site.tuning.least_log_bytes, site.tuning.rows_bytes) = (0, 1 << 20);
    while points.len() < 4
        || site.archive.find(points[points.len() - 3].1, None).unwrap().base.log.spans[0].0
            == site.streams()[0]
    {
        points.push((site.boot(&disk, 1).work(40).catch_up().work(40).catch_up().stop(), instant()));
    }
    points
}

/// Runs `job` with each run of `width` of its requests that begin with `verb` given that answer, until it makes no more.
fn with_each_fault(
    site: &Site,
    verb: &'static str,
    width: usize,
    answer: Option<s3::Answer>,
    job: impl Fn(&Archive),
) {
    for first in 0.. {
        let (seen, answer) = (Arc::new(AtomicUsize::new(0)), answer.clone());
        let count = seen.clone();
        job(&s3::serve(site, move |request| {
            let is_hit =
                request.starts_with(verb) && (first..first + width).contains(&count.fetch_add(1, Relaxed));
            answer.clone().filter(|_| is_hit)
        }));
        if seen.load(Relaxed) <= first {
            return assert!(first > 0);
        }
    }
}

fn listing(is_truncated: bool) -> Option<s3::Answer> {
    Some((
        200,
        format!("<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated></ListBucketResult>").into(),
    ))
}

#[test]
fn no_failed_or_short_answer_makes_pruning_remove_what_a_kept_point_needs() {
    let mut site = Site::new();
    let points = history(&mut site);
    let kept = &points[points.len() - 3..];
    let files: Vec<_> =
        site.names().into_iter().map(|it| (site.path(it), fs::read(site.path(it)).unwrap())).collect();
    let prune = |archive: &Archive| {
        for (path, bytes) in &files {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
            fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        site.prune(archive, kept[0].1)
    };
    prune(&s3::serve(&site, |_| None)).unwrap();
    let needed = site.names();
    assert!(needed.len() < files.len());
    kept.iter().for_each(|(rows, time)| site.assert_has(*time, None, rows));
    for width in [1, 1000] {
        for (verb, answer) in
            [("LIST", listing(false)), ("GET streams", s3::error(404)), ("GET streams", s3::error(200))]
        {
            with_each_fault(&site, verb, width, answer, |archive| {
                let _may_fail = prune(archive);
                needed.iter().for_each(|&name| assert!(site.path(name).exists(), "{name} went after {verb}"));
            });
        }
    }
}

#[test]
fn no_failed_or_short_listing_makes_a_restore_take_an_earlier_point() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    (0..2).for_each(|_| _ = site.boot(&disk, 1).work(5).catch_up().work(5).stop());
    let latest = site.archive.find(Time::LATEST, None).unwrap().index;
    with_each_fault(&site, "LIST", 1, listing(false), |archive| {
        assert_eq!(archive.find(Time::LATEST, None).map_or(latest, |point| point.index), latest);
    });
}

#[test]
fn a_listing_that_is_an_error_or_is_cut_short_or_has_an_entry_that_cannot_be_read_fails() {
    let site = Site::new();
    site.boot(&SimDisk::new(1), 1).work(5).catch_up().stop();
    for answer in [s3::error(200), listing(true)] {
        assert!(
            s3::serve(&site, move |it| answer.clone().filter(|_| it.starts_with("LIST")))
                .list(STREAMS)
                .is_err()
        );
    }
    let unreadable = site.home.path().join("archive/streams/000002-0000000000000000");
    std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    assert!(site.archive.list(STREAMS).is_err() && site.archive.find(Time::LATEST, None).is_err());
}

#[test]
fn a_conflict_is_tried_again_and_is_no_loss() {
    let (site, name) = (Site::new(), Name::Start("1-1".parse().unwrap()));
    let archive = s3::serve(&site, |request| s3::error(409).filter(|_| request.starts_with("PUT")));
    assert!(!archive.put(name, "sealed".into(), 0).unwrap_err().is::<crate::bucket::Fault>());
}

#[test]
fn a_kernel_that_takes_itself_for_new_does_not_replace_the_history_that_it_finds() {
    let mut site = Site::new();
    let rows = site.boot(&SimDisk::new(1), 1).work(20).catch_up().stop();
    let (empty, _) = (SimDisk::new(2), instant());
    site.first_incarnation = 2;
    for _ in 0..2 {
        site.boot(&empty, 2).catch_up().stop();
        assert!(site.restore(Time::LATEST, None).err().unwrap().contains("histories that differ"));
    }
    site.assert_has(Time::LATEST, Some(site.streams()[0]), &rows);
    let rows = site.boot(&site.restore(Time::LATEST, Some(site.streams()[0])).unwrap(), 3).catch_up().stop();
    site.assert_has(Time::LATEST, None, &rows);
}

#[test]
fn an_archive_that_has_lost_its_end_neither_verifies_nor_restores_unasked() {
    for is_whole_stream in [false, true] {
        let (site, disk) = (Site::new(), SimDisk::new(1));
        let mut kernel = site.boot(&disk, 1);
        let (rows, before) = (kernel.work(20).catch_up().rows.clone(), site.names());
        if is_whole_stream {
            kernel.stop();
            kernel = site.boot(&disk, 1);
        }
        kernel.work(5).catch_up().stop();
        let newest = site.names().into_iter().filter(|name| !before.contains(name));
        newest.for_each(|name| fs::remove_file(site.path(name)).unwrap());
        assert!(site.archive.verify(&|_, _| {}).unwrap_err().to_string().contains("is missing"));
        let advice = site.restore(Time::LATEST, None).err().unwrap();
        site.assert_has(Time::LATEST, advice.split_once("--stream ").unwrap().1.parse().ok(), &rows);
    }
}

#[test]
fn with_no_note_of_its_end_an_archive_is_not_taken_for_whole_and_is_restored_only_to_a_stated_time() {
    for note in [None, Some(&[][..]), Some(&[0; 7][..])] {
        let site = Site::new();
        let mut kernel = site.boot(&SimDisk::new(1), 1);
        let (early_rows, early) = (kernel.work(10).catch_up().rows.clone(), instant());
        let rows = kernel.work(10).catch_up().rows.clone();
        let whole = site.names();
        kernel.work(5).stop();
        let lost = site.names().into_iter().filter(|name| !whole.contains(name));
        lost.for_each(|name| fs::remove_file(site.path(name)).unwrap());
        let end = site.home.path().join("end");
        note.map_or_else(|| fs::remove_file(&end), |note| fs::write(&end, note)).unwrap();

        let error = site.archive.verify(&|_, _| {}).unwrap_err().to_string();
        assert!(error.contains("may have lost its newest objects"), "{error}");
        for (time, stream) in
            [(Time::LATEST, None), (instant(), None), (Time::LATEST, Some(site.streams()[0]))]
        {
            let advice = site.restore(time, stream).err().unwrap();
            site.assert_has(advice.rsplit_once("--at ").unwrap().1.parse().unwrap(), stream, &rows);
        }
        site.assert_has(early, None, &early_rows);
    }
}

#[test]
fn a_point_says_when_work_from_before_its_time_may_have_been_dated_later() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let mut kernel = site.boot(&disk, 1);
    let exact = (kernel.work(10).catch_up(), instant()).1;
    kernel.work(10).catch_up().stop();
    // Confirmed, and left for the next leader to send.
    let doubtful = (kernel.work(5), instant()).1;
    drop(kernel);
    let rows = site.boot(&disk, 1).catch_up().stop();
    assert_eq!(site.archive.find(exact, None).unwrap().may_lack_until, None);
    site.assert_has(site.archive.find(doubtful, None).unwrap().may_lack_until.unwrap(), None, &rows);
}

#[test]
fn a_start_that_must_send_its_rows_again_is_awaited_for_as_long_as_that_takes() {
    let (mut site, disk) = (Site::new(), SimDisk::new(1));
    site.boot(&disk, 1).work(10).catch_up().stop();
    // More than the log keeps, so the next start sends the rows again.
    site.while_away(|| site.boot(&disk, 1).work(3000).stop());
    (site.tuning.quick, site.tuning.rows_bytes) = (Duration::ZERO, 1024);
    let (began, is_refusing) = (Instant::now(), Arc::new(AtomicBool::new(true)));
    let refuses = is_refusing.clone();
    let bucket = s3::serve(&site, move |request| {
        (request.starts_with("PUT") && request.contains("/rows/")).then_some(())?;
        // In all, longer than any one step is waited for.
        if !refuses.load(Relaxed) && began.elapsed() < Duration::from_secs(7) {
            std::thread::sleep(Duration::from_millis(900));
        }
        s3::error(403).filter(|_| refuses.load(Relaxed))
    });
    let bucket = bucket.noting_its_end_in(site.home.path().join("end"));
    let mut kernel = site.boot_with(&disk, 1, move || Ok(bucket.clone()));
    kernel.work(5).await_alarm("cannot be written");
    assert!(kernel.is_awaited());
    is_refusing.store(false, Relaxed);
    kernel.await_alarm("Nothing is confirmed");
    eventually("it confirmed", || !kernel.is_awaited());
    site.assert_has(Time::LATEST, None, &kernel.rows);
}

/// Restores work that is over 2 s old, and was confirmed after a `mishap` had made a running kernel begin another pass.
fn lose_the_store_after(mishap: impl FnOnce(&Site, &mut Kernel, &AtomicBool)) {
    let mut site = Site::new();
    (site.tuning.quick, site.tuning.rows_bytes, site.tuning.look) = (Duration::ZERO, 1024, 50 * MOMENT);
    let is_away = Arc::new(AtomicBool::new(false));
    let refuses = is_away.clone();
    let bucket = s3::serve(&site, move |request| {
        if request.starts_with("PUT") && request.contains("/rows/") && !request.contains("/000001-") {
            std::thread::sleep(Duration::from_millis(500));
        }
        s3::error(403).filter(|_| refuses.load(Relaxed))
    });
    let bucket = bucket.noting_its_end_in(site.home.path().join("end"));
    let mut kernel = site.boot_with(&SimDisk::new(1), 1, move || Ok(bucket.clone()));
    site.assert_has(Time::LATEST, None, &kernel.work(200).catch_up().work(5).catch_up().rows);
    mishap(&site, &mut kernel, &is_away);
    eventually("another stream began", || site.streams().len() > 1);
    eventually("it confirmed", || !kernel.is_awaited());
    kernel.work(5);
    std::thread::sleep(Duration::from_millis(2100));
    site.assert_has(Time::LATEST, None, &kernel.rows);
}

#[test]
#[should_panic = "the restored rows differ"]
fn known_issue_a_running_kernel_confirms_while_it_sends_its_rows_again_after_an_outage() {
    lose_the_store_after(|_, kernel, is_away| {
        is_away.store(true, Relaxed);
        // More than the log keeps.
        kernel.work(3000);
        is_away.store(false, Relaxed);
    });
}

#[test]
#[should_panic = "the restored rows differ"]
fn known_issue_a_running_kernel_confirms_while_it_sends_its_rows_again_after_a_lost_object() {
    lose_the_store_after(|site, _, _| {
        let (_, end) = site.archive.noted_end().unwrap().unwrap();
        fs::remove_file(site.path(Name::Log(end.stream, end.number))).unwrap();
    });
}

#[test]
fn a_start_is_awaited_until_the_archive_has_the_backlog_but_not_by_one_that_is_new_or_away() {
    let (mut site, disk) = (Site::new(), SimDisk::new(1));
    site.tuning.piece_bytes = 256;
    let bucket = s3::serve(&site, |request| s3::error(403).filter(|_| request.contains("/rows/")));
    let kernel = &mut site.boot_with(&disk, 1, move || Ok(bucket.clone()));
    kernel.work(5).await_alarm("cannot be written");
    assert!(!kernel.is_awaited());
    kernel.stop();
    site.boot(&disk, 1).catch_up().stop();
    site.while_away(|| {
        let mut kernel = site.boot(&disk, 1);
        kernel.work(100).await_alarm("cannot be written");
        assert!(!kernel.is_awaited());
        kernel.stop();
    });
    let kernel = site.boot(&disk, 1);
    eventually("it confirmed", || !kernel.is_awaited());
    site.assert_has(Time::LATEST, None, &kernel.rows);
    assert!(!kernel.has_sent_rows());
}

#[test]
fn upkeep_asks_for_many_new_pieces_at_once() {
    static OPEN: AtomicUsize = AtomicUsize::new(0);
    static MOST: AtomicUsize = AtomicUsize::new(0);
    let mut site = Site::new();
    site.tuning.look = 50 * MOMENT;
    let bucket = s3::serve(&site, |request| {
        if request.starts_with("HEAD") && request.contains("/log/") {
            MOST.fetch_max(OPEN.fetch_add(1, Relaxed) + 1, Relaxed);
            std::thread::sleep(50 * MOMENT);
            OPEN.fetch_sub(1, Relaxed);
        }
        None
    });
    let mut kernel = site.boot_with(&SimDisk::new(1), 1, move || Ok(bucket.clone()));
    eventually("it asked for several", || (kernel.work(1), MOST.load(Relaxed) > 3).1);
}

#[test]
fn pieces_grow_while_there_is_a_backlog_and_the_store_takes_each_in_good_time() {
    let mut site = Site::new();
    (site.tuning.piece_bytes, site.tuning.quick) = (1024, NEVER);
    let mut kernel = site.boot(&SimDisk::new(1), 1);
    let before = (kernel.catch_up(), site.names().len()).1;
    // About 50 KiB.
    site.while_away(|| _ = kernel.work(250));
    site.assert_has(Time::LATEST, None, &kernel.catch_up().stop());
    assert!(site.names().len() < before + 20, "{}", site.names().len() - before);
}

#[test]
fn rows_do_not_share_a_link_that_is_slow() {
    let (mut site, disk) = (Site::new(), SimDisk::new(1));
    site.while_away(|| site.boot(&disk, 1).work(300).stop());
    site.tuning.quick = Duration::ZERO;
    static OPEN: AtomicUsize = AtomicUsize::new(0);
    static MOST: AtomicUsize = AtomicUsize::new(0);
    let bucket = s3::serve(&site, |request| {
        if request.starts_with("PUT") && request.contains("/rows/") {
            MOST.fetch_max(OPEN.fetch_add(1, Relaxed) + 1, Relaxed);
            std::thread::sleep(10 * MOMENT);
            OPEN.fetch_sub(1, Relaxed);
        }
        None
    });
    let bucket = bucket.noting_its_end_in(site.home.path().join("end"));
    site.assert_has(
        Time::LATEST,
        None,
        &site.boot_with(&disk, 1, move || Ok(bucket.clone())).catch_up().stop(),
    );
    assert_eq!(MOST.load(Relaxed), 1);
}

#[test]
fn a_first_piece_follows_one_round_of_requests_and_needs_no_start_beside_it() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    site.boot(&disk, 1).work(20).catch_up().stop();
    let (reads, is_watched) =
        (parking_lot::Mutex::new(std::collections::BTreeSet::new()), Arc::new(std::sync::OnceLock::new()));
    let watched = is_watched.clone();
    // The label, the streams, a start and four pieces.
    const READS: usize = 7;
    let bucket = s3::serve(&site, move |request| {
        watched.get()?;
        if !request.starts_with("PUT") {
            reads.lock().insert(request.to_owned());
            eventually("every read was made before any was answered", || reads.lock().len() >= READS);
        }
        s3::error(403).filter(|_| request.starts_with("PUT") && request.ends_with("start"))
    });
    is_watched.set(()).unwrap();
    let bucket = bucket.noting_its_end_in(site.home.path().join("end"));
    let mut kernel = site.boot_with(&disk, 1, move || Ok(bucket.clone()));
    let has_piece = || site.streams().get(1).is_some_and(|&it| site.path(Name::Log(it, 0)).exists());
    eventually("the piece came", has_piece);
    site.assert_has(Time::LATEST, None, &kernel.stop());
    assert_eq!(site.archive.find(Time::LATEST, None).unwrap().stream, site.streams()[1]);
    site.archive.verify(&|_, _| {}).unwrap();
}

#[test]
fn a_search_for_a_stream_to_go_on_from_reads_them_all_at_once() {
    const STREAMS: usize = 5;
    let (site, disk) = (Site::new(), SimDisk::new(1));
    for _ in 0..STREAMS {
        site.boot(&disk, 1).work(5).catch_up().stop();
    }
    let starts = parking_lot::Mutex::new(std::collections::BTreeSet::new());
    let bucket = s3::serve(&site, move |request| {
        if request.starts_with("GET") && request.ends_with("start") {
            starts.lock().insert(request.to_owned());
            eventually("every start was asked for before any was given", || starts.lock().len() >= STREAMS);
        }
        None
    });
    let bucket = bucket.noting_its_end_in(site.home.path().join("another end"));
    let rows = site.boot_with(&disk, 1, move || Ok(bucket.clone())).work(5).catch_up().stop();
    site.assert_has(Time::LATEST, None, &rows);
}

#[test]
fn a_search_ends_at_a_bucket_that_takes_few_requests_at_once() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    for _ in 0..20 {
        site.boot(&disk, 1).work(5).catch_up().stop();
    }
    let open = parking_lot::Mutex::new(0);
    let bucket = s3::serve(&site, move |request| {
        if !(request.starts_with("GET") && request.ends_with("start")) {
            return None;
        }
        *open.lock() += 1;
        std::thread::sleep(Duration::from_millis(200));
        let is_throttled = *open.lock() > 1;
        *open.lock() -= 1;
        s3::error(503).filter(|_| is_throttled)
    });
    let bucket = bucket.noting_its_end_in(site.home.path().join("another end"));
    let rows = site.boot_with(&disk, 2, move || Ok(bucket.clone())).work(5).catch_up().stop();
    site.assert_has(Time::LATEST, None, &rows);
}

#[test]
fn a_noted_piece_that_has_gone_is_not_built_on() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    site.boot(&disk, 1).work(20).catch_up().work(5).catch_up().stop();
    let (_, end) = site.archive.noted_end().unwrap().unwrap();
    fs::remove_file(site.path(Name::Log(end.stream, end.number))).unwrap();
    site.assert_has(Time::LATEST, None, &site.boot(&disk, 1).work(5).catch_up().stop());
}

#[test]
fn log_that_waits_for_its_checkpoint_is_not_sent_beside_the_rows_that_it_becomes() {
    let site = Site::new();
    let (mut kernel, ended) = site.while_away(|| {
        let kernel = site.boot(&SimDisk::new(1), 1);
        let ended = kernel.store.append_record(record::Writer::with_capacity(0).finish(true));
        kernel.store.commit(kernel.store.sync().unwrap());
        (kernel, ended)
    });
    eventually("a piece came", || kernel.shipper.report().log_bytes > 0);
    while kernel.store.maintain().unwrap() {}
    site.assert_has(Time::LATEST, None, &kernel.work(5).catch_up().stop());
    assert_eq!(site.archive.find(Time::LATEST, None).unwrap().base.after, ended);
}
