//! A commit's way: validated and ordered in memory, written by the log, and only then answered.

use std::sync::Arc;

use pagefold_format::{Checksum, CommitId, Epoch, Page, PageNo, PageSet, Shape, Version};
use pagefold_history::{self as history, Change, Pressure, Record, Staged, Stored};
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Answer, BATCH_BYTES, Commit, Edit, Writes};
use pagefold_store::Write;

use super::{Owner, State, behind, snapshot_of};
use crate::log::Fate;
use crate::reply::{Caller, Reply};

/// Rather than remember more barred ids than this, an owner stops. The next epoch bars them all.
const MAX_BARRED: usize = 10_000;

/// A commit that is ordered, and waits to be durable.
pub struct Pending {
    record: Record,
    images: Vec<(PageNo, Page)>,
    replies: Vec<Reply>,
}

/// A commit's writes, in the form that the history takes.
#[derive(Default)]
struct Prepared {
    changes: Vec<(PageNo, Change)>,
    images: Vec<(PageNo, Page)>,
    staged: Option<Staged>,
    pages: PageSet,
    checksum_change: Checksum,
}

impl Owner {
    pub(super) fn commit(self: &Arc<Self>, caller: Caller, commit: Commit, reply: Reply) {
        if let Err(verdict) = self.serving().map_err(Err).and_then(|state| self.admit(&state, &commit)) {
            return reply.send(verdict);
        }
        let pause = match self.history.pressure() {
            Pressure::None => None,
            Pressure::Slow(pause) => Some(pause),
            Pressure::Refuse => {
                let reason = "commits are refused until the pack store takes the log; see `pagefold status`";
                return reply.refuse(Refusal::Unavailable(reason.into()));
            }
        };
        if let (Writes::Inline(edits), None) = (&commit.writes, pause)
            && let Some(bases) =
                edits.iter().map(|(page, _)| self.history.cached(*page, commit.snapshot)).collect()
        {
            return self.order(&commit, apply(&commit, edits, bases), reply);
        }
        let owner = self.clone();
        tokio::spawn(async move {
            if let Some(pause) = pause {
                tokio::time::sleep(pause).await;
            }
            match owner.prepare(caller, &commit).await.transpose() {
                Some(prepared) => owner.order(&commit, prepared, reply),
                None => reply.answer(Answer::NotSaved(owner.history.epoch())),
            }
        });
    }

    /// Checks all that could keep a commit from being the next one. The error is the verdict on it.
    fn admit(&self, state: &State, commit: &Commit) -> Result<(), Result<Answer, Refusal>> {
        let epoch = self.history.epoch();
        if commit.epoch > epoch || commit.snapshot > self.history.head().version {
            return Err(Err(behind()));
        }
        state
            .sequencer
            .validate(commit.snapshot, &commit.reads)
            .map_err(|page| Ok(Answer::Conflict(page)))?;
        if commit.epoch < epoch || state.barred.contains(&commit.id) {
            return Err(Ok(Answer::NotSaved(epoch)));
        }
        let (before, Writes::Inline(edits)) = (state.last.shape, &commit.writes) else { return Ok(()) };
        let keeps_pages = commit.page_count >= before.page_count
            && (commit.page_size == before.page_size || before.page_count == 0);
        let well_formed = edits.len() * commit.page_size.bytes() <= BATCH_BYTES
            && edits.is_sorted_by(|a, b| a.0 < b.0)
            && edits.iter().all(|(page, _)| (1..=commit.page_count).contains(&page.0));
        if keeps_pages && well_formed {
            return Ok(());
        }
        Err(Err(Refusal::Invalid("the commit's pages do not fit the database".into())))
    }

    /// Does the I/O that a commit needs. `None` if its staged pages are not here.
    async fn prepare(&self, caller: Caller, commit: &Commit) -> Result<Option<Prepared>, Refusal> {
        match &commit.writes {
            Writes::Inline(edits) => {
                let pages: Vec<_> = edits.iter().map(|(page, _)| *page).collect();
                let bases = self.history.read_many(&pages, commit.snapshot).await;
                apply(commit, edits, bases.map_err(|error| self.failed(error))?).map(Some)
            }
            Writes::Staged(batches) => {
                Ok(self.finish_upload(caller, commit, *batches).await?.map(|staged| Prepared {
                    pages: staged.pages().clone(),
                    checksum_change: staged.checksum_change(),
                    staged: Some(staged),
                    ..Prepared::default()
                }))
            }
        }
    }

    fn order(self: &Arc<Self>, commit: &Commit, prepared: Result<Prepared, Refusal>, reply: Reply) {
        let (prepared, mut state) = match prepared.and_then(|prepared| Ok((prepared, self.serving()?))) {
            Ok(both) => both,
            Err(refusal) => return reply.refuse(refusal),
        };
        if let Err(verdict) = self.admit(&state, commit) {
            return reply.send(verdict);
        }
        let Prepared { changes, images, staged, pages, checksum_change } = prepared;
        let version = state.sequencer.order(pages);
        state.last = history::Commit {
            version,
            time: self.history.stamp(version),
            id: commit.id,
            shape: Shape { page_size: commit.page_size, page_count: commit.page_count, ..Shape::default() },
            checksum: Checksum(state.last.checksum.0 ^ checksum_change.0),
        };
        let record = Record { commit: state.last, changes, staged };
        state.pending.push_back(Pending { record, images, replies: vec![reply] });
        if state.pending.len() == 1 {
            self.log.submit(self.clone());
        }
    }

    /// The write for the log to make. Plain page checks never let a second commit be pending.
    pub fn next_write(&self) -> Option<Write> {
        let state = self.state.lock();
        state.pending.front().map(|pending| self.history.log_write(std::slice::from_ref(&pending.record)))
    }

    /// Takes the fate of the last [`Owner::next_write`].
    pub fn settle(self: &Arc<Self>, fate: Fate) {
        let mut state = self.state.lock();
        let Some(Pending { record, images, replies }) = state.pending.pop_front() else { return };
        let verdict = match fate {
            Fate::Durable => {
                let saved = snapshot_of(&record.commit);
                self.history.append(record, images);
                Ok(Answer::Saved(saved))
            }
            Fate::Refused(reason) => Err(Refusal::Unavailable(format!("nothing was saved: {reason}"))),
            Fate::Unknown => Err(Refusal::Abandoned),
        };
        if verdict.is_err() {
            self.stop_locked(&mut state);
        }
        drop(state);
        replies.into_iter().for_each(|reply| reply.send(verdict.clone()));
        self.settled.notify_waiters();
    }

    /// Settles a write whose guard failed: either an earlier try had made it, or this owner is fenced.
    pub async fn investigate(self: Arc<Self>) {
        let ordered = self.state.lock().last.version;
        let landed = self.history.logged().await.is_ok_and(|logged| logged >= ordered);
        self.settle(if landed { Fate::Durable } else { Fate::Unknown });
    }

    /// Tells a client what became of its commit. This needs no lease: earlier epochs are fenced, and
    /// nobody else can write under this one.
    pub(super) fn resolve(self: &Arc<Self>, id: CommitId, snapshot: Version, epoch: Epoch, reply: Reply) {
        let mut state = match self.serving() {
            Ok(_) if epoch > self.history.epoch() => return reply.refuse(behind()),
            Ok(state) => state,
            Err(refusal) => return reply.refuse(refusal),
        };
        if let Some(pending) = state.pending.iter_mut().find(|pending| pending.record.commit.id == id) {
            return pending.replies.push(reply);
        }
        if epoch == self.history.epoch() && state.barred.insert(id) && state.barred.len() > MAX_BARRED {
            return self.stop_locked(&mut state);
        }
        drop(state);
        self.later(reply, async move |owner| match owner.history.find(id, snapshot).await {
            Ok(Some(commit)) => Ok(Answer::Saved(snapshot_of(&commit))),
            Ok(None) => Ok(Answer::NotSaved(owner.history.epoch())),
            Err(error) => Err(owner.failed(error)),
        });
    }
}

/// Applies a commit's edits to the snapshot's pages.
fn apply(commit: &Commit, edits: &[(PageNo, Edit)], bases: Vec<Option<Stored>>) -> Result<Prepared, Refusal> {
    let mut prepared = Prepared::default();
    for ((number, edit), base) in edits.iter().zip(bases) {
        let (image, change) = match (edit, &base) {
            (Edit::Image(delta), _) => (delta.expand(commit.page_size), Change::Image(delta.clone())),
            (Edit::Delta(delta), Some(base)) => (delta.apply(&base.page), Change::Delta(delta.clone())),
            (Edit::Delta(_), None) => {
                return Err(Refusal::Invalid(format!("page {number} has no content to edit")));
            }
        };
        let image = image.map_err(|error| Refusal::Invalid(error.to_string()))?;
        base.iter().for_each(|base| prepared.checksum_change.toggle(*number, &base.page));
        prepared.checksum_change.toggle(*number, &image);
        prepared.pages.insert(number.0);
        prepared.changes.push((*number, change));
        prepared.images.push((*number, image));
    }
    if prepared.changes.iter().map(|(_, change)| change.weight()).sum::<usize>() > history::MAX_INLINE_BYTES {
        return Err(Refusal::Invalid("the commit's edits are larger than its pages".into()));
    }
    Ok(prepared)
}
