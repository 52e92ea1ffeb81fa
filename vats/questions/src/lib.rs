//! Questions that an outside system answers.
//!
//! A vat has no sockets, so the outside system calls in: it waits for questions, and answers each. A
//! question stays listed until it is answered or its time is up, so a worker that crashes sees it again.

use vatkeep_sdk::prelude::*;

vat!(Questions, Asker, Worker, Timekeeper);
export!(run);
vatkeep_sdk::routine! { payments: [ask], reads: [] }

const PAGE_ROWS: usize = 1000;
const PAGE_BYTES: usize = 512 << 10;
/// Enough for a proposal of 1,000 legs.
const MAX_TEXT_BYTES: usize = 128 << 10;

/// The root, for the vat's operator. Whoever has it can answer too, so those who ask get an [`Asker`].
#[object]
#[derive(Default)]
pub struct Questions {
    open: Map<u64, (Question, Resolver<String>)>,
    asked: u64,
    /// Every waiting worker waits on this one promise.
    news: Option<(Promise<()>, Resolver<()>)>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Question {
    pub number: u64,
    /// Unique even across a restore, for an outside system's own idempotency key.
    pub key: String,
    pub text: String,
}

#[record]
pub struct Asked {
    pub answer: Promise<String>,
}

impl Vat for Questions {
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish().map(|()| Ref::new(Self::default()))
    }
}

#[methods]
impl Questions {
    /// The answer is rejected if the worker refuses, and as `Overdue` once the time is up.
    pub fn ask(&mut self, this: Ref<Self>, text: String, timeout_ms: u64) -> Result<Asked> {
        ensure!(text.len() <= MAX_TEXT_BYTES, "a question is at most {MAX_TEXT_BYTES} bytes");
        let (answer, resolver) = Promise::open_for(Duration::from_millis(timeout_ms));
        self.asked += 1;
        let question =
            Question { number: self.asked, key: format!("{:016x}{:016x}", random(), random()), text };
        self.open.insert(&self.asked, &(question, resolver));
        Ref::new(Timekeeper { questions: this }).notify().forget_after(self.asked, answer)?;
        if let Some((_, news)) = self.news.take() {
            news.fulfil(());
        }
        Ok(Asked { answer })
    }

    pub fn asker(&self, this: Ref<Self>) -> Ref<Asker> {
        Ref::new(Asker { questions: this })
    }

    pub fn worker(&self, this: Ref<Self>) -> Ref<Worker> {
        Ref::new(Worker { questions: this })
    }

    fn news(&mut self) -> Option<Promise<()>> {
        self.news.take_if(|(news, _)| news.settled().is_some());
        self.open.iter().next().is_none().then(|| self.news.get_or_insert_with(Promise::open).0)
    }
}

/// What vats and clients that ask hold. It can do nothing else.
#[object(name = "Asker")]
pub struct Asker {
    questions: Ref<Questions>,
}

#[methods]
impl Asker {
    /// As [`Questions::ask`].
    pub fn ask(&self, text: String, timeout_ms: u64) -> Result<Asked> {
        self.questions.update(|questions| questions.ask(self.questions, text.clone(), timeout_ms))
    }
}

/// Takes a question off the list when its time is up. Only this vat ever holds it.
#[object(name = "Timekeeper")]
pub struct Timekeeper {
    questions: Ref<Questions>,
}

#[methods]
impl Timekeeper {
    pub async fn forget_after(this: Ref<Self>, number: u64, answer: Promise<String>) -> Result<()> {
        _ = answer.await;
        this.read(|keeper| keeper.questions).update(|questions| _ = questions.open.remove(&number));
        Ok(())
    }
}

/// What the outside system holds. It cannot ask.
#[object]
pub struct Worker {
    questions: Ref<Questions>,
}

#[methods]
impl Worker {
    /// The oldest open questions: up to 1,000, or 512 KiB of text. If there are none, it waits up to 30 s for one.
    pub async fn next(this: Ref<Self>) -> Result<Vec<Question>> {
        Self::after(this, 0).await
    }

    /// The page after a full one, which ended with this number.
    pub async fn after(this: Ref<Self>, number: u64) -> Result<Vec<Question>> {
        let questions = this.read(|worker| worker.questions);
        if let Some(news) = questions.update(Questions::news) {
            _ = news.await;
        }
        Ok(questions.read(|all| {
            let mut bytes = 0;
            let open = all.open.iter_after(Some(&number)).take(PAGE_ROWS).map(|(_, (question, _))| question);
            let has_room = |it: &Question| {
                let has_room = bytes < PAGE_BYTES;
                bytes += it.text.len();
                has_room
            };
            open.take_while(has_room).collect()
        }))
    }

    /// Returns false if it is too late: the question has been answered, or its time is up.
    pub fn answer(&self, question: Question, answer: String) -> bool {
        self.take(&question).is_some_and(|resolver| resolver.fulfil(answer))
    }

    /// As `answer`, but the asker gets an error.
    pub fn refuse(&self, question: Question, reason: String) -> bool {
        self.take(&question).is_some_and(|resolver| resolver.reject(reason))
    }

    /// After a restore, the number alone could be another question's.
    fn take(&self, question: &Question) -> Option<Resolver<String>> {
        self.questions.update(|all| {
            all.open.get(&question.number).filter(|(open, _)| open == question)?;
            all.open.remove(&question.number).map(|(_, resolver)| resolver)
        })
    }
}
