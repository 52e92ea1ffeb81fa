//! Asking vats for the deeds of pinned URLs, and for the objects of lost ones: see [`crate::clients::revival`].
//!
//! There may be more of either than fit in a vat's queue, so they wait here. That is not stored. A boot finds them again,
//! since a URL counts as lost until its vat is asked, and a vat as undrawn until its last question.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vatkeep_wire::Token;

use crate::{
    admin::UrlId,
    clients::{
        ClientStep,
        revival::{Pinned, Prospects, Standing, Verdict},
    },
    state::VatId,
    vats::VatStep,
    waits::Probing,
};

/// By the name of their vat. None is empty.
pub(crate) type Questions = BTreeMap<String, VecDeque<Question>>;

pub(crate) enum Question {
    Revive(Pinned),
    Draw(Token),
    /// Those before it were all of this vat's.
    Drawn {
        vat: VatId,
        only_sketches: bool,
    },
}

impl crate::Kernel {
    pub(crate) fn offer_lost_urls(&mut self) {
        self.clients.url_news.borrow_mut().wants_deeds |= self.operator.lost_urls().count > 0;
    }

    /// Asks each vat, once it can give URLs again, for the deeds of those that were pinned before. Until then,
    /// it sketches those of a shipped vat. It waits for the disk only if there is such a vat.
    #[cold]
    pub(crate) fn draw_earlier_deeds(&mut self) {
        let mut due = BTreeMap::new();
        let find_due = |kernel: &mut Self| {
            for (name, vat) in kernel.vats.by_name.clone() {
                let only_sketches = kernel.operator.shipped_by_0_7.contains(&vat);
                if (only_sketches || VatStep::of(kernel).reviver(&name).is_some())
                    && !ClientStep::of(kernel).has_drawn(vat, only_sketches)
                {
                    due.insert(vat, (name, only_sketches));
                }
            }
        };
        if !ClientStep::of(self).can_draw_deeds() || !self.prefetch(find_due) {
            return;
        }
        self.clients.has_drawn_deeds.set(true);
        if due.is_empty() {
            return;
        }
        let mut pinned = Vec::new();
        self.survey().scan_urls(false, Token::default(), |token, url| {
            pinned.extend((url.target.is_some() && url.lease.is_none()).then_some(token));
            true
        });
        for token in pinned {
            if let Some((name, _)) = ClientStep::of(self).vat_of(token).and_then(|vat| due.get(&vat)) {
                self.add_question(name.clone(), Question::Draw(token));
            }
        }
        for (vat, (name, only_sketches)) in due {
            self.add_question(name, Question::Drawn { vat, only_sketches });
        }
        self.ask_revivers();
    }

    /// Asks the vats for the objects of those that the store lacks, unless they are `taken_back`. With `None` it only asks again
    /// for those that it has been told of. `standing` is given the boot that a deed names. It may wait for the disk.
    pub fn recall_deeds(
        &mut self,
        deeds: &[Vec<u8>],
        taken_back: Option<&BTreeSet<UrlId>>,
        standing: impl Fn(Option<u64>) -> Standing,
    ) {
        let mut all = Vec::from_iter(deeds.iter().filter_map(|sealed| ClientStep::of(self).unseal(sealed)));
        // A URL's deed replaces its sketch, and one that names its boot replaces one that does not.
        all.sort_by_key(Pinned::is_sketch);
        let dated = all.iter().filter(|it| it.boot().is_some() && !it.is_sketch());
        let dated = BTreeSet::from_iter(dated.map(|it| it.token));
        all.retain(|it| it.boot().is_some() || !dated.contains(&it.token));
        self.clients.questions.borrow_mut().retain(|_, questions| {
            questions.retain(|it| !matches!(it, Question::Revive(_)));
            !questions.is_empty()
        });

        let (mut standings, mut may_return, mut asked) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for pinned in all {
            let token = pinned.token;
            let standing = &*standings.entry(pinned.boot()).or_insert_with_key(|boot| standing(*boot));
            if standing.is_void || standing.are_sketches_void && pinned.is_sketch() {
                continue;
            }
            let is_taken_back = taken_back.is_some_and(|ids| ids.contains(&UrlId::of(token)));
            if taken_back.is_some() {
                self.with_clients(|clients| clients.recall_deed(&pinned, is_taken_back));
            }
            let verdict = ClientStep::of(self).judge_deed(&pinned, standing);
            if is_taken_back || verdict == Verdict::No || !ClientStep::of(self).is_to_be_revived(token) {
                continue;
            }
            may_return.insert(token, true);
            if verdict == Verdict::Yes
                && VatStep::of(self).reviver(&pinned.vat).is_some()
                && asked.insert(token)
            {
                self.add_question(pinned.vat.clone(), Question::Revive(pinned));
            }
        }
        self.clients.set_prospects(Prospects { may_return, is_whole: true });
        self.ask_revivers();
        if let count @ 1.. = asked.len() {
            self.record_action(format!("ask vats for the pinned URLs that a restore has lost: {count}"));
        }
    }

    fn add_question(&mut self, vat: String, question: Question) {
        self.clients.questions.borrow_mut().entry(vat).or_default().push_back(question);
    }

    /// Asks each vat as many as leave half of its queue free. It may wait for the disk.
    #[cold]
    pub(crate) fn ask_revivers(&mut self) {
        let (most_entries, most_bytes) = (self.limits.vat_queue_entries / 2, self.limits.vat_queue_bytes / 2);
        let mut all = self.clients.questions.take();
        all.retain(|name, questions| {
            let Some(&vat) = self.vats.by_name.get(name) else { return false };
            while self.vats[vat].queue().fits(most_entries, most_bytes) {
                match questions.pop_front() {
                    None => return false,
                    Some(Question::Revive(pinned)) => {
                        if let Some((vat, reviver)) = VatStep::of(self).reviver(name) {
                            self.with_clients(|clients| clients.begin_revival(&pinned, vat, reviver));
                        }
                    }
                    Some(Question::Draw(token)) => self.with_clients(|clients| clients.draw_deed(token)),
                    Some(Question::Drawn { vat: drawn, only_sketches }) if drawn == vat => {
                        ClientStep::of(self).note_drawn(vat, only_sketches)
                    }
                    Some(Question::Drawn { .. }) => {}
                }
                self.finish_step();
            }
            !questions.is_empty()
        });
        self.clients.questions.replace(all);
    }
}
