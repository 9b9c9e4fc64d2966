//! A commit's way from being ordered to being durable. Only then is it answered.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::{CommitId, Epoch, Page, PageNo, PageSet, Version};
use pagefold_history::{Change, Commit, History, Record};
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Answer, Changes, Snapshot};
use pagefold_sequencer::{Effects, Request, Rewrite};
use pagefold_store::{MAX_WRITE_BYTES, StoreError, Write};

use super::turns::now;
use super::waiter::{Cargo, Waiter};
use super::{Owner, State};
use crate::caller::PeerId;
use crate::counters;
use crate::log::{Fate, Urgency};
use crate::reader::{behind, snapshot_of};
use crate::reply::Reply;
use crate::stages::Stage;

/// Rather than remember more barred ids than this, an owner stops. The next epoch bars them all.
const MAX_BARRED: usize = 10_000;

/// What a commit takes in the log apart from its changes: its own fields, its author and its note.
const RECORD_BYTES: usize = 1024;

/// A process that commits again this soon is probably waiting for each commit in order to make the next.
const BACK_TO_BACK: Duration = Duration::from_millis(25);

/// The commits that are ordered and not yet in the history.
#[derive(Default)]
pub struct PendingCommits {
    /// Those that the log writer has yet to take, each with the new content of its pages.
    records: VecDeque<(Record, Vec<(PageNo, Page)>)>,
    /// One for each, taken or not.
    receipts: VecDeque<Receipt>,
    /// Whether the log writer knows that there are records to take.
    is_submitted: bool,
    /// What it has been told of them.
    urgency: Urgency,
    /// The processes that have committed in the last [`BACK_TO_BACK`], oldest first.
    lately: VecDeque<(Instant, PeerId)>,
}

/// What is needed to answer for a commit.
struct Receipt {
    id: CommitId,
    snapshot: Snapshot,
    /// `None` if its pages were only zeroed. The client then caches none of them, and an open cursor can still go on.
    altered: Option<PageSet>,
    read_no_stale_page: bool,
    /// Whom to tell, and how far their caches are right. The first sent the commit.
    askers: Vec<(Reply, Option<Version>)>,
}

impl Receipt {
    /// Says how far the commit had come at some moment.
    fn enter(&mut self, stage: Stage, at: Instant) {
        self.askers[0].0.timer.enter_at(stage, at);
    }
}

/// Consecutive commits of one database, in the log writer's hands. It settles batches in order.
pub struct Batch {
    /// What makes them durable.
    pub write: Write,
    /// Whose they are.
    pub owner: Arc<Owner>,
    records: Vec<Record>,
    images: Vec<Vec<(PageNo, Page)>>,
}

/// The news that a commit is durable.
pub struct Acknowledgement(Arc<Owner>, Receipt);

impl PendingCommits {
    pub fn is_empty(&self) -> bool {
        self.receipts.is_empty()
    }

    /// Whether the log writer should now be told that the records have become this urgent.
    pub fn needs_hurrying(&mut self, urgency: Urgency) -> bool {
        let is_news = !self.records.is_empty() && urgency > self.urgency;
        if is_news {
            self.urgency = urgency;
        }
        is_news
    }

    /// Notes a process's commit, and says whether it has only just made another.
    pub fn is_back_to_back(&mut self, peer: PeerId, now: Instant) -> bool {
        self.lately.drain(..self.lately.partition_point(|(at, _)| *at + BACK_TO_BACK < now));
        let is_again = self.lately.iter().any(|(_, other)| *other == peer);
        self.lately.push_back((now, peer));
        is_again
    }

    /// The log writer has taken what it could, and has to be told of the rest.
    pub fn note_taken(&mut self) {
        (self.is_submitted, self.urgency) = (false, Urgency::Low);
    }

    /// Whether the log writer should now be told of records.
    pub fn needs_submitting(&mut self) -> bool {
        !self.records.is_empty() && !std::mem::replace(&mut self.is_submitted, true)
    }
}

impl State {
    /// Puts a commit that has just been ordered in line for the log.
    pub(super) fn enqueue(
        &mut self,
        history: &History,
        effects: Effects,
        Cargo { id, staged, form, zeroed }: Cargo,
        mut waiter: Waiter,
    ) {
        waiter.reply.timer.enter(Stage::Batch);
        let Effects { version, shape, checksum, writes, freed, discarded, repairs } = effects;
        counters::count(&repairs);
        form.count_in(&mut self.validation);
        let (mut changes, mut images) = (Vec::with_capacity(writes.len()), Vec::with_capacity(writes.len()));
        for Rewrite { number, before, after, delta } in writes {
            changes
                .push((number, if before.is_some() { Change::Delta(delta) } else { Change::Image(delta) }));
            images.push((number, after));
        }
        changes.extend(discarded.iter().map(|page| (PageNo(page), Change::Free)));
        match &staged {
            Some(staged) => self.unsaved_uploads.note_saved(staged, shape.page_size),
            None => changes.extend(freed.range(..=shape.page_count).map(|page| (PageNo(page), Change::Free))),
        }
        let commit = Commit { version, time: history.stamp(version), id, shape, checksum };
        crate::witnesses::hear(history, &commit, &waiter.reply);
        let author = waiter.reply.author.clone();
        let receipt = Receipt {
            id,
            snapshot: snapshot_of(&commit),
            read_no_stale_page: repairs.passed == 0,
            altered: (zeroed.is_empty() || !repairs.altered.is_empty()).then(|| repairs.altered | zeroed),
            askers: vec![(waiter.reply, waiter.seen)],
        };
        self.unsaved.records.push_back((Record { commit, changes, staged, author }, images));
        self.unsaved.receipts.push_back(receipt);
    }
}

impl Owner {
    /// All that has been ordered since the last batch, within reason.
    pub fn next_batch(self: Arc<Self>) -> Option<Batch> {
        let mut state = self.state.lock();
        if self.awaits_lapses(&mut state) {
            return None;
        }
        let (mut records, mut images, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < MAX_WRITE_BYTES / 8
            && let Some((record, its_images)) = state.unsaved.records.pop_front()
        {
            bytes += RECORD_BYTES + record.changes.iter().map(|(_, change)| change.weight()).sum::<usize>();
            records.push(record);
            images.push(its_images);
        }
        let (left, taken_at) = (state.unsaved.records.len(), Instant::now());
        let taken = state.unsaved.receipts.iter_mut().rev().skip(left).take(records.len());
        taken.for_each(|receipt| receipt.enter(Stage::Write, taken_at));
        state.unsaved.note_taken();
        self.proceed(state);
        (!records.is_empty()).then(|| Batch {
            write: self.history.log_write(&records),
            owner: self,
            records,
            images,
        })
    }

    /// Tells a client what became of its commit. This needs no lease: earlier epochs are fenced, and
    /// nobody else can write under this one.
    pub(super) fn resolve(self: &Arc<Self>, id: CommitId, snapshot: Version, epoch: Epoch, reply: Reply) {
        let mut state = match self.serving() {
            Ok(_) if epoch > self.history.epoch() => return reply.refuse(behind()),
            Ok(state) => state,
            Err(refusal) => return reply.refuse(refusal),
        };
        if let Some(receipt) = state.unsaved.receipts.iter_mut().find(|receipt| receipt.id == id) {
            return receipt.askers.push((reply, None));
        }
        state.kept.note_writer(reply.charge.as_ref());
        if epoch == self.history.epoch() && state.barred.insert(id) && state.barred.len() > MAX_BARRED {
            return self.stop_locked(&mut state);
        }
        state
            .sequencer
            .turn_away(|request| matches!(request, Request::Commit(_, cargo) if cargo.id == id), now());
        self.proceed(state);
        self.later(reply, async move |owner| match owner.history.versions().find(id, snapshot).await {
            Ok(Some(commit)) => Ok(found(snapshot_of(&commit))),
            Ok(None) => Ok(Answer::NotSaved(owner.history.epoch())),
            Err(error) => Err(owner.failed(error)),
        });
    }
}

impl Batch {
    /// For a batch whose guard failed: whether an earlier try had made it. Otherwise its owner is fenced.
    pub async fn has_landed(&self) -> bool {
        let last = self.records.last().map(|record| record.commit.version);
        self.owner.history.logged().await.is_ok_and(|logged| Some(logged) >= last)
    }

    /// Takes the batch's fate. Anything but durability is the end of the owner.
    pub fn settle(self, fate: Fate) -> Vec<Acknowledgement> {
        let Self { owner, records, images, .. } = self;
        if !matches!(fate, Fate::Durable) || owner.is_stopped() {
            let mut state = owner.state.lock();
            if let Fate::Refused(reason) = fate {
                // Only to those who sent the commits. To one who asks after a commit, a refusal says nothing.
                let senders = state.unsaved.receipts.drain(..).filter_map(|it| it.askers.into_iter().next());
                let refuse =
                    if let StoreError::Unreached(_) = reason { Refusal::Later } else { Refusal::Unavailable };
                let refusal = refuse(format!("nothing was saved: {reason}"));
                senders.for_each(|(reply, _)| reply.refuse(refusal.clone()));
            }
            owner.stop_locked(&mut state);
            return Vec::new();
        }
        let durable_at = Instant::now();
        // First, since whoever is given a new head is told what has changed up to it.
        owner.reader.invalidations.extend(records.iter().zip(&images));
        // The receipts stay until this is done, so that each commit can be found in one place or the other.
        let count = records.len();
        records.into_iter().zip(images).for_each(|(record, images)| owner.history.append(record, images));

        let mut state = owner.state.lock();
        let receipts = std::iter::from_fn(|| state.unsaved.receipts.pop_front()).take(count);
        let acknowledge = |mut receipt: Receipt| {
            receipt.enter(Stage::Apply, durable_at);
            Acknowledgement(owner.clone(), receipt)
        };
        let acknowledgements = receipts.map(acknowledge).collect();
        owner.first_expiry.set(state.unsaved.receipts.iter().map(|it| it.askers[0].0.expiry));
        owner.follow_history(&mut state);
        // Those who wait for these commits' pages come first: everyone behind them waits too.
        owner.proceed(state);
        owner.settled.notify_waiters();
        acknowledgements
    }
}

impl Acknowledgement {
    pub fn send(self) {
        let Self(owner, Receipt { snapshot, altered, read_no_stale_page, askers, .. }) = self;
        for (reply, seen) in askers {
            owner.contain(|| {
                let changes = owner.reader.changes(seen, snapshot.version);
                reply.answer(Answer::Saved {
                    snapshot,
                    changes,
                    altered: altered.clone(),
                    read_no_stale_page,
                });
            });
        }
    }
}

/// The answer for a commit of which only the log knows.
fn found(snapshot: Snapshot) -> Answer {
    Answer::Saved {
        snapshot,
        changes: Changes { to: snapshot.version, ..Changes::default() },
        altered: None,
        read_no_stale_page: false,
    }
}
