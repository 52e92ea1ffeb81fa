//! Real stores on simulated disks, sent to a directory, beside a model of their rows.

mod clocks;
mod faults;
mod s3;

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use fastrand::Rng;
use tempfile::TempDir;
use vatkeep_store::{Entry, Kind, Lineage, Options, Position, SimDisk, Store};
use vatkeep_wire::{
    KernelId,
    record::{self, Change},
};

use crate::{
    Archive, Key, Place, Shipper, Shipping, StreamId, Time, Tuning,
    layout::{Name, STREAMS},
};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

const KERNEL: KernelId = KernelId([7; 8]);
const MOMENT: Duration = Duration::from_millis(2);
const NEVER: Duration = Duration::from_secs(86_400);

fn options() -> Options {
    Options {
        cache_bytes: 1 << 20,
        kept_log_bytes: 256 << 10,
        archive_log_bytes: 64 << 10,
        ..Options::tiny()
    }
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never came to be that {what}");
        std::thread::sleep(MOMENT);
    }
}

/// A time after all that has happened, and before all that will.
fn instant() -> Time {
    std::thread::sleep(MOMENT);
    (Time::now(), std::thread::sleep(MOMENT)).0
}

fn rows_of(store: &Store) -> Rows {
    let ((reader, tail), mut rows) = (store.recover(), Rows::new());
    reader.scan(&[], &mut |key, value| rows.insert(key.into(), value.into()).is_none()).unwrap();
    for record in tail {
        for change in record::changes(&record.unwrap()) {
            change.unwrap().apply_to(&mut rows);
        }
    }
    rows
}

struct Site {
    home: TempDir,
    key: Key,
    archive: Archive,
    tuning: Tuning,
    /// The one that knows of none before it.
    first_incarnation: u64,
}

fn place(home: &TempDir) -> Place {
    Place::Directory { path: home.path().join("archive"), kernel_store: home.path().join("none") }
}

impl Site {
    fn new() -> Self {
        let (home, key) = (tempfile::tempdir_in("/dev/shm").unwrap(), Key::generate());
        fs::create_dir(home.path().join("archive")).unwrap();
        let tuning = Tuning {
            tick: MOMENT,
            gap: 2 * MOMENT,
            piece_bytes: 16 << 10,
            rows_bytes: 2048,
            least_log_bytes: u64::MAX,
            look: NEVER,
            ..Tuning::keeping(NEVER)
        };
        let archive = Archive::create(place(&home), key.clone(), KERNEL).unwrap();
        Self {
            archive: archive.noting_its_end_in(home.path().join("end")),
            home,
            key,
            tuning,
            first_incarnation: 1,
        }
    }

    fn path(&self, name: Name) -> PathBuf {
        self.home.path().join("archive").join(name.to_string())
    }

    fn names(&self) -> Vec<Name> {
        self.archive.list(STREAMS).unwrap().into_iter().map(|(name, _)| name).collect()
    }

    fn while_away<T>(&self, meanwhile: impl FnOnce() -> T) -> T {
        fs::rename(self.path(Name::Label), self.home.path().join("away")).unwrap();
        let result = meanwhile();
        fs::rename(self.home.path().join("away"), self.path(Name::Label)).unwrap();
        result
    }

    fn boot(&self, disk: &SimDisk, incarnation: u64) -> Kernel {
        let (place, key, end) = (place(&self.home), self.key.clone(), self.home.path().join("end"));
        let open =
            move || Ok(Archive::open(place.clone(), key.clone(), KERNEL)?.noting_its_end_in(end.clone()));
        self.boot_with(disk, incarnation, open)
    }

    fn boot_with(
        &self,
        disk: &SimDisk,
        incarnation: u64,
        open: impl Fn() -> anyhow::Result<Archive> + Send + Sync + 'static,
    ) -> Kernel {
        self.boot_on(Store::open(Arc::new(disk.clone()), options()).unwrap(), incarnation, open)
    }

    fn boot_on(
        &self,
        store: Store,
        incarnation: u64,
        open: impl Fn() -> anyhow::Result<Archive> + Send + Sync + 'static,
    ) -> Kernel {
        let mut first = vec![0];
        Lineage::mark(&mut first, store.last().index + 1, u128::from(crate::random()).to_le_bytes());
        let rng = Rng::with_seed(store.append_record(first) ^ incarnation << 32);
        store.commit(store.sync().unwrap());
        let (shipper, is_first) = (Shipper::start(self.tuning, open), incarnation == self.first_incarnation);
        let shipping = Some(shipper.ship(store.clone(), store.last().term, incarnation, is_first));
        Kernel { rows: rows_of(&store), store, rng, shipper, shipping }
    }

    fn restore(&self, time: Time, stream: Option<StreamId>) -> Result<SimDisk, String> {
        let disk = SimDisk::new(9);
        let restore = |point| self.archive.restore(&point, Arc::new(disk.clone()), options(), &drop);
        let restored = self.archive.find(time, stream).and_then(restore);
        let store = Store::open(Arc::new(disk.clone()), options()).unwrap();
        assert!(if restored.is_ok() { store.is_copied() } else { store.is_empty() });
        restored.map(|()| disk).map_err(|error| format!("{error:#}"))
    }

    #[track_caller]
    fn assert_has(&self, time: Time, stream: Option<StreamId>, rows: &Rows) {
        let store = Store::open(Arc::new(self.restore(time, stream).unwrap()), options()).unwrap();
        assert!(rows_of(&store) == *rows, "the restored rows differ");
    }

    /// As the last stream's writer would, if it kept the points since `time`.
    fn prune(&self, archive: &Archive, time: Time) -> anyhow::Result<()> {
        let (_, own) = self.archive.search(self.streams().pop().unwrap(), Time::LATEST)?.found.unwrap();
        let (_, then) = self.archive.search(self.archive.find(time, None)?.stream, time)?.found.unwrap();
        archive.prune(then.age + 1, time..=Time::LATEST, &own)
    }

    fn streams(&self) -> Vec<StreamId> {
        self.archive.children(STREAMS).unwrap()
    }
}

struct Kernel {
    store: Store,
    rows: Rows,
    rng: Rng,
    shipper: Shipper,
    shipping: Option<Shipping>,
}

impl Kernel {
    fn work(&mut self, records: usize) -> &mut Self {
        for _ in 0..records {
            let (mut writer, rng) = (record::Writer::with_capacity(0), &mut self.rng);
            for table in 1..5 {
                let (key, value) = (&[table, rng.u8(..100)][..], &vec![rng.u8(..); rng.usize(..100)]);
                match (self.rows.insert(key.into(), value.clone()), rng.u8(..3)) {
                    (None, _) => writer.push(Change::Create { key, value }),
                    (Some(_), 0) => _ = (self.rows.remove(key), writer.push(Change::Delete { key })),
                    (Some(_), _) => writer.push(Change::Put { key, value }),
                }
            }
            let record = writer.finish(rng.u8(..5) == 0);
            self.log(record);
        }
        self
    }

    fn delete_a_range(&mut self) -> &mut Self {
        let (mut writer, table, first) =
            (record::Writer::with_capacity(0), self.rng.u8(1..5), self.rng.u8(..100));
        let range = Change::DeleteRange { from: &[table, first], to: &[table, first + 30] };
        range.apply_to(&mut self.rows);
        writer.push(range);
        self.log(writer.finish(false))
    }

    fn log(&mut self, record: Vec<u8>) -> &mut Self {
        self.store.append_record(record);
        self.store.commit(self.store.sync().unwrap());
        while self.store.maintain().unwrap() {}
        self
    }

    fn catch_up(&mut self) -> &mut Self {
        eventually("the archive caught up", || self.shipper.report().lag == Some(Duration::ZERO));
        self
    }

    fn stop(&mut self) -> Rows {
        self.shipping = None;
        self.shipper.drain(NEVER);
        self.rows.clone()
    }

    fn is_awaited(&self) -> bool {
        self.shipping.as_ref().unwrap().is_awaited()
    }

    fn has_sent_rows(&self) -> bool {
        self.shipper.report().rows_bytes > 0
    }

    fn await_alarm(&self, text: &str) {
        eventually(text, || self.shipper.report().alarm.is_some_and(|alarm| alarm.contains(text)));
    }
}

#[test]
fn every_point_is_restored_exactly_though_rows_were_sent_while_they_changed() {
    let mut site = Site::new();
    site.tuning.least_log_bytes = 0;
    let (before, mut kernel, mut points) = (instant(), site.boot(&SimDisk::new(1), 1), Vec::new());
    while points.len() < 10 || kernel.shipper.report().rows_bytes < 150_000 {
        (0..10).for_each(|_| _ = (kernel.work(8).delete_a_range(), std::thread::sleep(MOMENT / 2)));
        points.push((kernel.catch_up().rows.clone(), instant()));
    }
    kernel.work(30).store.append_record(vec![0, 0, 1, 9, 0]);
    site.assert_has(Time::LATEST, None, &kernel.stop());
    points.iter().rev().take(20).for_each(|(rows, time)| site.assert_has(*time, None, rows));
    assert!(site.restore(before, None).err().unwrap().contains("nothing whole from as early as"));
    site.archive.verify(&|_, _| {}).unwrap();
}

#[test]
fn rows_are_not_sent_again_after_an_outage_a_crash_or_a_restore() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let mut kernel = site.boot(&disk, 1);
    kernel.work(200).catch_up();
    site.while_away(|| {
        kernel.work(60).await_alarm("cannot be written");
        kernel.stop();
    });
    disk.power_loss();
    let mut restarted = site.boot(&disk, 1);
    site.assert_has(Time::LATEST, None, &restarted.work(20).catch_up().stop());

    let mut restored = site.boot(&site.restore(Time::LATEST, None).unwrap(), 2);
    site.assert_has(Time::LATEST, None, &restored.work(20).catch_up().stop());
    assert!(!restarted.has_sent_rows() && !restored.has_sent_rows());
}

#[test]
fn a_pass_over_the_rows_goes_on_through_restarts() {
    let (mut site, disk) = (Site::new(), SimDisk::new(1));
    site.tuning.rows_bytes = 1;
    site.while_away(|| site.boot(&disk, 1).work(300).stop());
    let (mut rows, mut sent) = (Rows::new(), 0);
    while site.archive.find(Time::LATEST, None).is_err() {
        let mut kernel = site.boot(&disk, 1);
        let has_got_on = |it: crate::Report| it.rows_bytes > 50_000 || it.lag == Some(Duration::ZERO);
        eventually("some rows were sent", || has_got_on(kernel.shipper.report()));
        rows = kernel.work(10).stop();
        sent += 1;
        assert!(sent < 200, "each tenure begins again");
    }
    site.assert_has(Time::LATEST, None, &rows);
}

#[test]
fn an_archive_that_stays_away_holds_back_only_so_much_log_and_is_then_made_whole() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let mut kernel = site.boot(&disk, 1);
    let (early, time) = (kernel.work(50).catch_up().rows.clone(), instant());
    site.while_away(|| kernel.work(4000).await_alarm("cannot be written"));
    assert!(disk.used_bytes() < 2 * options().kept_log_bytes, "{} bytes", disk.used_bytes());
    site.assert_has(Time::LATEST, None, &kernel.catch_up().stop());
    site.assert_has(time, None, &early);
}

#[test]
fn log_that_is_kept_for_an_archive_never_fills_the_disk() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let mut kernel = site.boot(&disk, 1);
    (0..20).for_each(|_| _ = kernel.work(20).catch_up());
    disk.set_capacity(Some(disk.used_bytes() + options().kept_log_bytes / 2));
    site.while_away(|| assert!((0..2000).all(|_| !kernel.work(1).store.is_space_low())));
    site.assert_has(Time::LATEST, None, &kernel.catch_up().stop());
}

#[test]
fn a_leader_that_has_not_heard_of_its_successor_adds_nothing_wrong() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let mut old = site.boot(&disk, 1);
    old.work(50).catch_up().work(20).catch_up();
    let next = Position { index: old.store.last().index + 1, term: 2 };
    old.store.append(Entry { position: next, kind: Kind::Record, data: Default::default() });
    old.store.sync().unwrap();
    let mut new = site.boot(&disk.copy(), 1);
    new.store.keep_log_from(0);
    new.work(3);
    new.store
        .entries(next.index + 1, u64::MAX - 1, u64::MAX)
        .unwrap()
        .for_each(|it| old.store.append(it.unwrap()));
    old.store.commit(old.store.sync().unwrap());
    old.stop();
    site.assert_has(Time::LATEST, None, &new.work(20).catch_up().stop());
    assert!(!new.has_sent_rows());
}

#[test]
fn a_restored_kernel_beside_its_original_leaves_both_histories_whole_and_the_choice_to_the_operator() {
    for incarnation in [1, 2] {
        let site = Site::new();
        let mut original = site.boot(&SimDisk::new(1), 1);
        original.work(50).catch_up();
        let mut twin = site.boot(&site.restore(Time::LATEST, None).unwrap(), incarnation);
        twin.work(20).catch_up();
        instant();
        let rows = [original.work(30).stop(), twin.work(30).stop()];
        assert!(site.restore(Time::LATEST, None).err().unwrap().contains("histories that differ"));
        site.streams()
            .into_iter()
            .zip(&rows)
            .for_each(|(it, rows)| site.assert_has(Time::LATEST, Some(it), rows));
    }
}

#[test]
fn a_disk_that_went_back_in_time_does_not_build_on_the_future_that_it_lost() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let mut kernel = site.boot(&disk, 1);
    kernel.work(50);
    let image = disk.copy();
    kernel.work(10).catch_up().log(vec![1]).catch_up().stop();
    // It ends with the same record, at the same index and term.
    site.while_away(|| site.boot(&image, 1).work(9).log(vec![1]).stop());
    let rows = site.boot(&image, 1).catch_up().stop();
    site.assert_has(Time::LATEST, site.streams().pop(), &rows);
}

#[test]
fn any_object_that_is_damaged_cut_short_swapped_or_missing_is_named_and_restores_nothing() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    site.while_away(|| site.boot(&disk, 1).work(40).stop());
    site.boot(&disk, 1).catch_up().work(10).stop();
    let rows = site.boot(&disk, 1).catch_up().work(10).stop();
    let (names, label) = (site.names(), fs::read(site.path(Name::Label)).unwrap());
    for name in names {
        let (path, good) = (site.path(name), fs::read(site.path(name)).unwrap());
        let mut flipped = good.clone();
        flipped[good.len() - 20] ^= 1;
        for bad in [Some(&flipped[..]), Some(&good[..good.len() - 1]), Some(&label), None] {
            bad.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            let verified = site.archive.verify(&|_, _| {}).expect_err(&name.to_string()).to_string();
            let restored = site.restore(Time::LATEST, None).err().unwrap();
            assert!(
                verified.contains(&name.to_string()) && restored.contains(&name.to_string()),
                "{restored}"
            );
        }
        fs::write(path, good).unwrap();
    }
    site.assert_has(Time::LATEST, None, &rows);
}

#[test]
fn the_point_that_is_advised_after_damage_can_be_restored() {
    let site = Site::new();
    let mut kernel = site.boot(&SimDisk::new(1), 1);
    let rows = kernel.work(20).catch_up().rows.clone();
    let (stream, _) = (site.streams()[0], instant());
    let next = site.archive.last_number(stream).unwrap().unwrap() + 1;
    kernel.work(5).catch_up().work(5).stop();
    fs::write(site.path(Name::Log(stream, next)), "rot").unwrap();
    let advice = site.restore(Time::LATEST, None).err().unwrap();
    site.assert_has(advice.split_once("--at ").unwrap().1.parse().unwrap(), None, &rows);
}

#[test]
fn a_running_kernel_finds_that_an_object_has_gone_and_sends_its_rows_again() {
    let mut site = Site::new();
    (site.tuning.look, site.tuning.looks_per_pruning) = (5 * MOMENT, 1);
    let mut kernel = site.boot(&SimDisk::new(1), 1);
    kernel.work(50).catch_up();
    fs::remove_file(site.path(Name::Rows(site.streams()[0], 0))).unwrap();
    kernel.await_alarm("is missing");
    eventually("it is whole", || site.restore(Time::LATEST, None).is_ok());
    site.assert_has(Time::LATEST, None, &kernel.stop());
}

#[test]
fn pruning_removes_what_is_old_and_leaves_every_point_since_the_horizon() {
    let (mut site, disk, mut points) = (Site::new(), SimDisk::new(1), Vec::new());
    site.tuning.least_log_bytes = 0;
    while points.len() < 12
        || site.archive.find(Time::LATEST, None).unwrap().base.log.spans[0].0 == site.streams()[0]
    {
        let mut kernel = site.boot(&disk, 1);
        points.extend((0..4).map(|_| (kernel.work(40).catch_up().rows.clone(), instant())));
        points.push((kernel.stop(), instant()));
    }
    let streams = site.streams();
    for first in [2, 4, 7, points.len() - 1] {
        site.prune(&site.archive, points[first].1).unwrap();
        points[first..].iter().for_each(|(rows, time)| site.assert_has(*time, None, rows));
        site.archive.verify(&|_, _| {}).unwrap();
    }
    assert!(!site.streams().contains(&streams[0]));
    assert!(site.restore(points[0].1, None).err().unwrap().contains("keeps nothing from before"));
}

/// Two streams, of which the second needs nothing of the first. Returns the first's last piece, and the second's rows.
fn two_separate_streams(site: &Site) -> (Name, Rows) {
    site.boot(&SimDisk::new(1), 1).work(20).catch_up().work(5).stop();
    let (first, _) = (site.streams()[0], instant());
    let last = Name::Log(first, site.archive.last_number(first).unwrap().unwrap());
    (last, site.boot(&SimDisk::new(2), 2).work(20).catch_up().stop())
}

#[test]
fn damage_at_the_end_of_a_replaced_stream_does_not_hide_the_latest_point() {
    let site = Site::new();
    let (last, rows) = two_separate_streams(&site);
    fs::write(site.path(last), "rot").unwrap();
    site.assert_has(Time::LATEST, None, &rows);
    assert!(site.archive.verify(&|_, _| {}).unwrap_err().to_string().contains(&last.to_string()));
}

#[test]
fn pruning_keeps_the_start_of_a_stream_whose_last_piece_arrived_after_the_horizon() {
    let site = Site::new();
    let ((last, rows), horizon) = (two_separate_streams(&site), instant());
    for (arrived, streams) in [(SystemTime::now() + NEVER, 2), (SystemTime::UNIX_EPOCH, 1)] {
        fs::File::open(site.path(last)).unwrap().set_modified(arrived).unwrap();
        site.prune(&site.archive, horizon).unwrap();
        site.assert_has(Time::LATEST, None, &rows);
        assert_eq!(site.streams().len(), streams);
    }
}

#[test]
fn each_point_keeps_out_the_programs_that_its_store_did() {
    let (site, disk) = (Site::new(), SimDisk::new(1));
    let (tools, mut points) = (Options { may_raise_format: || false, ..options() }, Vec::new());
    for (format, of_objects) in [(4, 1), (vatkeep_store::FORMAT_VERSION, 2)] {
        let (store, earlier) = (Store::open(Arc::new(disk.clone()), tools).unwrap(), site.names());
        store.raise_format(format).unwrap();
        let archive = site.archive.clone();
        site.boot_on(store, 1, move || Ok(archive.clone())).work(20).catch_up().stop();
        points.push((instant(), format));
        let own = |name| age::decrypt(&site.key.0.0, &fs::read(site.path(name)).unwrap()).unwrap()[0];
        let added = Vec::from_iter(site.names().into_iter().filter(|it| !earlier.contains(it)).map(own));
        assert!(added.len() > 1 && added.iter().all(|it| *it == of_objects), "{added:?}");
    }
    for (time, format) in points.into_iter().rev() {
        let disk = Arc::new(SimDisk::new(2));
        site.archive.restore(&site.archive.find(time, None).unwrap(), disk.clone(), tools, &drop).unwrap();
        assert_eq!(Store::open(disk, tools).unwrap().format(), format);
    }
}
