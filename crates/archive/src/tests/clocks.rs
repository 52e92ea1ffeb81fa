//! Leaders whose clocks are wrong.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use super::*;

fn wrong_by(days: i64) -> Time {
    Time(Time::now().0.strict_add_signed(days * 86_400_000))
}

#[test]
fn the_latest_point_is_the_last_of_the_log_whatever_its_date() {
    let (mut site, disk) = (Site::new(), SimDisk::new(1));
    site.boot(&disk, 1).work(20).catch_up().stop();
    // As 0.6 left it.
    let horizons = site.home.path().join("archive/horizons");
    fs::create_dir(&horizons)
        .and_then(|()| fs::write(horizons.join(wrong_by(-7).0.to_string()), ""))
        .unwrap();
    for clock in [|| wrong_by(-30), || wrong_by(365), Time::now] {
        site.tuning.clock = clock;
        site.assert_has(Time::LATEST, None, &site.boot(&disk, 1).work(20).catch_up().stop());
    }
    assert_eq!(site.archive.stretches().unwrap().len(), 4);
}

#[test]
fn a_later_leader_with_a_slow_clock_brings_no_later_work_into_a_point() {
    for is_stopped_then in [false, true] {
        let (mut site, disk) = (Site::new(), SimDisk::new(1));
        let mut kernel = site.boot(&disk, 1);
        let (rows, time) = (kernel.work(20).catch_up().rows.clone(), instant());
        if is_stopped_then {
            kernel.stop();
            kernel = site.boot(&disk, 1);
        }
        kernel.work(20).catch_up().stop();
        site.tuning.clock = || wrong_by(-1);
        site.boot(&disk, 1).catch_up().stop();
        let (asked, first) = (site.restore(time, None).err().unwrap(), site.streams()[0]);
        assert!(asked.contains(&format!("--stream {first}")), "{asked}");
        site.assert_has(time, Some(first), &rows);
    }
}

#[test]
fn points_have_their_true_times_again_once_a_clock_that_leapt_ahead_is_back() {
    static DAYS: AtomicI64 = AtomicI64::new(0);
    let mut site = Site::new();
    site.tuning.clock = || wrong_by(DAYS.load(Relaxed));
    let (mut kernel, mut points) = (site.boot(&SimDisk::new(1), 1), Vec::new());
    for days in [0, 30, 0, 1, 0] {
        DAYS.store(days, Relaxed);
        let point = (kernel.work(10).catch_up().rows.clone(), instant());
        points.extend((days == 0).then_some(point));
        kernel.work(10).catch_up();
    }
    site.assert_has(Time::LATEST, None, &kernel.stop());
    points.iter().for_each(|(rows, time)| site.assert_has(*time, None, rows));
    site.archive.verify(&|_, _| {}).unwrap();
}

#[test]
fn a_rehearsal_with_a_fast_clock_does_not_replace_the_kernel_that_ran_on() {
    let mut site = Site::new();
    let mut original = site.boot(&SimDisk::new(1), 1);
    original.work(20).catch_up();
    site.tuning.clock = || wrong_by(1);
    site.boot(&site.restore(Time::LATEST, None).unwrap(), 2).catch_up().stop();
    original.work(20).stop();
    assert!(site.restore(Time::LATEST, None).err().unwrap().contains("histories that differ"));
}

#[test]
fn a_running_kernel_removes_points_only_once_they_are_old_by_its_steady_clock_too() {
    let mut site = Site::new();
    let (rows, time) = (site.boot(&SimDisk::new(1), 1).work(20).catch_up().stop(), instant());
    let disk = SimDisk::new(2);
    site.boot(&disk, 2).work(20).catch_up().stop();
    (site.tuning.look, site.tuning.looks_per_pruning) = (5 * MOMENT, 1);
    site.tuning.clock = || wrong_by(30);
    let (before, mut kernel) = (site.names(), site.boot(&disk, 2));
    kernel.catch_up();
    // A local file system has the same clock.
    for name in site.names().into_iter().filter(|name| !before.contains(name)) {
        fs::File::open(site.path(name)).unwrap().set_modified(SystemTime::now() + 30 * NEVER).unwrap();
    }
    std::thread::sleep(200 * MOMENT);
    kernel.stop();
    site.assert_has(time, None, &rows);

    (site.tuning.clock, site.tuning.keep, site.tuning.heartbeat) = (Time::now, 100 * MOMENT, 10 * MOMENT);
    site.tuning.least_log_bytes = 0;
    let mut kernel = site.boot(&disk, 2);
    eventually("the old streams went", || {
        kernel.work(5).catch_up().has_sent_rows() && site.streams().len() == 1
    });
    kernel.stop();
}

#[test]
fn a_leader_that_dates_its_last_entries_after_a_pause_contradicts_only_a_clock_that_is_wrong() {
    for is_wrong in [false, true] {
        let (mut site, disk) = (Site::new(), SimDisk::new(1));
        site.boot(&disk, 1).work(20).catch_up().stop();
        let awake = site.tuning;
        (site.tuning.tick, site.tuning.gap) = (NEVER, NEVER);
        let mut paused = site.boot(&disk, 1);
        paused.catch_up().work(5);
        site.tuning = if is_wrong { Tuning { clock: || wrong_by(-1), ..awake } } else { awake };
        let (rows, time) = (site.boot(&disk.image(), 1).work(5).catch_up().stop(), instant());
        std::thread::sleep(200 * MOMENT);
        paused.stop();
        match is_wrong {
            true => assert!(site.restore(time, None).err().unwrap().contains("clock was wrong")),
            false => site.assert_has(time, None, &rows),
        }
    }
}
