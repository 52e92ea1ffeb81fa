//! Closures that reach for what their methods will see again on replay.

use std::sync::{
    Arc, LazyLock, Mutex,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer},
};

static COUNT: AtomicU64 = AtomicU64::new(7);
static TABLE: LazyLock<Vec<u64>> = LazyLock::new(|| (0..100).collect());
static NOTES: Mutex<Vec<u64>> = Mutex::new(Vec::new());

#[object]
pub struct Replays {
    pub sum: u64,
}

/// Reading one leaves its items in a static.
#[object]
pub struct Noted {
    #[serde(deserialize_with = "note")]
    items: Vec<u64>,
}

fn note<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u64>, D::Error> {
    Vec::deserialize(from).inspect(|items| NOTES.lock().unwrap().clone_from(items))
}

#[methods]
impl Noted {}

fn in_a_step(this: Ref<Replays>, act: impl Fn() + Sync) {
    this.update(|_| act());
}

#[methods]
impl Replays {
    pub fn hear(&mut self, list: Vec<u64>) {
        self.sum += list.len() as u64;
    }

    pub async fn tell_many(this: Ref<Self>, rounds: u32) -> u64 {
        let list = Vec::from_iter(0..20_000);
        for _ in 0..rounds {
            (0..200).for_each(|_| _ = this.hear(&list));
            sleep(Duration::from_secs(60)).await;
        }
        this.read(|it| it.sum)
    }

    pub async fn change(this: Ref<Self>, what: String) {
        let (count, shared) = (AtomicU64::new(0), Arc::new(Mutex::new(0_u64)));
        let counts: Vec<_> = this.read(|_| vec![0; 5000]).into_iter().map(AtomicU64::new).collect();
        NOTES.lock().unwrap().push(0);
        let failed = this.call::<()>("no such method", ());
        _ = failed.await;
        in_a_step(this, || assert!(failed.settled().is_some_and(|outcome| outcome.is_err())));
        match what.as_str() {
            "variable" => in_a_step(this, || count.store(1, Relaxed)),
            "lock" => in_a_step(this, || *shared.lock().unwrap() += 1),
            "last item" => in_a_step(this, || counts[4999].store(1, Relaxed)),
            "static's list" => in_a_step(this, || *NOTES.lock().unwrap() = Vec::new()),
            _ => in_a_step(this, || assert_eq!(*shared.clone().lock().unwrap(), count.load(Relaxed))),
        }
        sleep(Duration::ZERO).await;
        std::hint::black_box((&count, &shared, &counts));
    }

    /// What the first run and the replay each saw of the statics, after a tail call.
    pub async fn statics(this: Ref<Self>, is_tail_call: bool) -> (u64, u64) {
        COUNT.fetch_add(1, Relaxed);
        if !is_tail_call {
            tail!(Self::statics(this, true));
        }
        in_a_step(this, || _ = COUNT.fetch_add(TABLE[50], Relaxed));
        let seen = COUNT.load(Relaxed) + TABLE[10];
        let first_seen = this.read(|_| seen + TABLE[0]);
        sleep(Duration::ZERO).await;
        (first_seen, seen)
    }

    /// What the method finds in a static, once making and changing an object have used it.
    pub async fn after_making(_this: Ref<Self>) -> Vec<u64> {
        let noted = Ref::new(Noted { items: vec![500, 1] });
        noted.update(|noted| noted.items.resize(50, 0));
        NOTES.lock().unwrap().clone()
    }

    /// The method and its closures share two caches, as they would those of regular expressions.
    pub async fn share_caches(this: Ref<Self>) -> (Vec<u64>, Vec<u64>) {
        sleep(Duration::ZERO).await;
        let own = Mutex::new(Vec::new());
        let note = |number| [&own, &NOTES].iter().for_each(|notes| notes.lock().unwrap().push(number));
        for number in (0..40).step_by(2) {
            note(number);
            in_a_step(this, || note(number + 1));
        }
        (own.into_inner().unwrap(), NOTES.lock().unwrap().clone())
    }

    /// Each step names a whole argument and a whole variable, and the method changes its heap between them.
    pub async fn add_first(this: Ref<Self>, payments: Vec<(String, u64)>, count: usize) -> u64 {
        let (copy, mut sum) = (payments.clone(), std::hint::black_box(Box::new(0)));
        for nth in 0..count {
            *sum += this.read(|_| payments[nth].1 + copy[nth].1);
        }
        *sum
    }

    pub async fn add_each(this: Ref<Self>, payments: Vec<(String, u64)>) -> u64 {
        for (_, amount) in &payments {
            this.update(|replays| replays.sum += amount);
        }
        this.read(|replays| replays.sum)
    }
}
