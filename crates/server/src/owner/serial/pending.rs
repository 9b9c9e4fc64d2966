//! The commits that are ordered and not yet durable, and the log writer's questions about them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pagefold_format::{CommitId, Epoch, Page, PageNo, PageSet, Version};
use pagefold_history::{Change, Commit, Record};
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::Snapshot;
use pagefold_sequencer::{Effects, Request, Rewrite};
use pagefold_store::MAX_WRITE_BYTES;

use super::{Phase, Question, State, Visit};
use crate::access::caller::PeerId;
use crate::commit_store::log::Urgency;
use crate::metrics::counters;
use crate::metrics::stages::Stage;
use crate::owner::Owner;
use crate::owner::mailbox::Mailbox;
use crate::owner::waiter::{Cargo, Waiter};
use crate::reader::{behind, snapshot_of};
use crate::request::reply::Reply;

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
pub struct Receipt {
    id: CommitId,
    pub snapshot: Snapshot,
    /// `None` if its pages were only zeroed. The client then caches none of them, and an open cursor can still go on.
    pub altered: Option<PageSet>,
    pub read_no_stale_page: bool,
    /// The reactor that the commit has come through.
    pub home: Option<Mailbox>,
    /// Whom to tell, and how far their caches are right. The first sent the commit.
    pub askers: Vec<(Reply, Option<Version>)>,
}

impl Receipt {
    /// Says how far the commit had come at some moment.
    fn enter(&mut self, stage: Stage, at: Instant) {
        self.askers[0].0.timer.enter_at(stage, at);
    }
}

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

    /// Refuses those who sent the commits. To one who asks after a commit, a refusal says nothing.
    pub fn refuse(&mut self, refusal: &Refusal) {
        let senders = self.receipts.drain(..).filter_map(|it| it.askers.into_iter().next());
        senders.for_each(|(reply, _)| reply.refuse(refusal.clone()));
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
        owner: &Owner,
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
            Some(staged) => owner.uploads.note_saved(staged, shape.page_size),
            None => changes.extend(freed.range(..=shape.page_count).map(|page| (PageNo(page), Change::Free))),
        }
        let commit = Commit { version, time: owner.history.times().stamp(version), id, shape, checksum };
        crate::clocks::witnesses::hear(&owner.history, &commit, &waiter.reply);
        let author = waiter.reply.author.clone();
        let receipt = Receipt {
            id,
            snapshot: snapshot_of(&commit),
            read_no_stale_page: repairs.passed == 0,
            altered: (zeroed.is_empty() || !repairs.altered.is_empty()).then(|| repairs.altered | zeroed),
            home: waiter.home,
            askers: vec![(waiter.reply, waiter.seen)],
        };
        self.unsaved.records.push_back((Record { commit, changes, staged, author }, images));
        self.unsaved.receipts.push_back(receipt);
    }
}

/// Takes all that has been ordered since the last batch, within reason. Each record comes with the new content of its pages.
pub struct TakeBatch;

impl Question for TakeBatch {
    type Answer = (Vec<Record>, Vec<Vec<(PageNo, Page)>>);

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let (mut records, mut images, mut bytes) = (Vec::new(), Vec::new(), 0);
        if visit.awaits_lapses() {
            return (records, images);
        }
        let unsaved = &mut visit.state.unsaved;
        while bytes < MAX_WRITE_BYTES / 8
            && let Some((record, its_images)) = unsaved.records.pop_front()
        {
            bytes += RECORD_BYTES + record.changes.iter().map(|(_, change)| change.weight()).sum::<usize>();
            records.push(record);
            images.push(its_images);
        }
        let (left, taken_at) = (unsaved.records.len(), Instant::now());
        let taken = unsaved.receipts.iter_mut().rev().skip(left).take(records.len());
        taken.for_each(|receipt| receipt.enter(Stage::Write, taken_at));
        unsaved.note_taken();
        visit.proceed();
        (records, images)
    }
}

/// The oldest commits that were taken are now in the history. Who is to hear of them?
pub struct Saved {
    pub count: usize,
    pub durable_at: Instant,
    /// Whether another thread is about to bring [`HistoryMoved`], and pass their locks on.
    pub is_followed: bool,
}

impl Question for Saved {
    type Answer = Vec<Receipt>;

    fn answer(self, visit: &mut Visit) -> Vec<Receipt> {
        let receipts = &mut visit.state.unsaved.receipts;
        // An owner that has stopped meanwhile has none.
        let mut saved: Vec<_> = receipts.drain(..self.count.min(receipts.len())).collect();
        saved.iter_mut().for_each(|receipt| receipt.enter(Stage::Apply, self.durable_at));
        visit.owner.first_expiry.set(receipts.iter().map(|it| it.askers[0].0.expiry));
        if !self.is_followed {
            HistoryMoved.answer(visit);
        }
        saved
    }
}

/// More commits are durable, so their locks pass on.
pub struct HistoryMoved;

impl Question for HistoryMoved {
    type Answer = ();

    fn answer(self, visit: &mut Visit) {
        visit.state.follow_history(&visit.owner.history, visit.now);
        visit.proceed();
    }
}

/// Sees to it that a commit's fate is final. The reply comes back if only the history can tell what that is.
pub struct Resolve {
    pub id: CommitId,
    /// The one that the commit was meant for.
    pub epoch: Epoch,
    pub reply: Reply,
}

impl Question for Resolve {
    type Answer = Option<Reply>;

    fn answer(self, visit: &mut Visit) -> Option<Reply> {
        let (Self { id, epoch, reply }, own_epoch) = (self, visit.owner.history.epoch());
        let state = &mut *visit.state;
        if state.phase != Phase::Serving || epoch > own_epoch {
            reply.refuse(if state.phase == Phase::Serving { behind() } else { Refusal::NotOwner });
            return None;
        }
        if let Some(receipt) = state.unsaved.receipts.iter_mut().find(|receipt| receipt.id == id) {
            receipt.askers.push((reply, None));
            return None;
        }
        state.kept.note_writer(reply.charge.as_ref());
        if epoch == own_epoch && state.barred.insert(id) && state.barred.len() > MAX_BARRED {
            visit.stop();
            return None;
        }
        state
            .sequencer
            .turn_away(|request| matches!(request, Request::Commit(_, cargo) if cargo.id == id), visit.now);
        visit.proceed();
        Some(reply)
    }
}
