//! A commit's way from being ordered to being durable. Only then is it answered.

use std::sync::Arc;
use std::time::Instant;

use pagefold_format::{CommitId, Epoch, Page, PageNo, Version};
use pagefold_history::Record;
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Answer, Changes, Snapshot};
use pagefold_store::{StoreError, Write};

use super::Owner;
use super::relayed::acknowledge_relayed;
use super::serial::{HistoryMoved, Input, Receipt, Resolve, Saved, TakeBatch};
use crate::commit_store::log::Fate;
use crate::owner::mailbox::Mailbox;
use crate::reader::snapshot_of;
use crate::request::reply::Reply;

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

impl Owner {
    /// All that has been ordered since the last batch, within reason.
    pub fn next_batch(self: Arc<Self>) -> Option<Batch> {
        let (records, images) = self.ask(TakeBatch);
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
        let Some(reply) = self.ask(Resolve { id, epoch, reply }) else { return };
        self.later(reply, async move |owner| match owner.history.versions().find(id, snapshot).await {
            Ok(Some(commit)) => Ok(found(snapshot_of(&commit))),
            Ok(None) => Ok(Answer::NotSaved(owner.history.epoch())),
            Err(error) => Err(owner.failed(error)),
        });
    }
}

impl Batch {
    /// How many commits it has.
    pub fn commits(&self) -> usize {
        self.records.len()
    }

    /// Does what can be done for it while it is being written. No reader can tell. Call it once, before it is settled.
    pub fn prepare(&self) {
        if !self.owner.is_stopped() {
            self.owner.contain(|| {
                // A client is told what has changed up to its snapshot, and no further.
                self.owner.served.reader.invalidations.extend(self.records.iter().zip(&self.images));
                self.owner.history.prepare(&self.records, &self.images);
            });
        }
    }

    /// For a batch whose guard failed: whether an earlier try had made it. Otherwise its owner is fenced.
    pub async fn has_landed(&self) -> bool {
        let last = self.records.last().map(|record| record.commit.version);
        self.owner.history.logged().await.is_ok_and(|logged| Some(logged) >= last)
    }

    /// Takes the batch's fate. Anything but durability is the end of the owner.
    pub fn settle(self, fate: Fate) -> impl Iterator<Item = Acknowledgement> {
        let owner = self.owner.clone();
        let receipts = owner.contain(|| self.append(fate));
        receipts.into_iter().map(move |receipt| Acknowledgement(owner.clone(), receipt))
    }

    fn append(self, fate: Fate) -> Vec<Receipt> {
        let Self { owner, records, images, write } = self;
        if let Fate::Refused(reason) = fate {
            let refuse =
                if let StoreError::Unreached(_) = reason { Refusal::Later } else { Refusal::Unavailable };
            owner.tell(Input::Refused(refuse(format!("nothing was saved: {reason}"))));
            return Vec::new();
        }
        if !matches!(fate, Fate::Durable) || owner.is_stopped() {
            owner.stop();
            return Vec::new();
        }
        let durable_at = Instant::now();
        records.iter().filter_map(|it| it.staged.as_ref()).for_each(|staged| owner.trunks.push_root(staged));
        let pushed = owner.trunks.push(&write, records[records.len() - 1].commit);
        // The receipts stay until this is done, so that each commit can be found in one place or the other.
        let count = records.len();
        owner.history.append_all(records.into_iter().zip(images));

        // Those who wait for these commits' pages are answered first: everyone behind them waits too.
        let is_followed = owner.sequencer_thread.is_running();
        let mut receipts = owner.ask(Saved { count, durable_at, is_followed });
        if is_followed && !owner.sequencer_thread.call_for_history() {
            owner.ask(HistoryMoved);
        }
        receipts.iter_mut().for_each(acknowledge_relayed);
        receipts.retain(|receipt| !receipt.askers.is_empty());
        drop(pushed);
        owner.settled.notify_waiters();
        receipts
    }
}

impl Acknowledgement {
    /// Has each sent by the reactor that its commit has come through.
    pub fn post_all(all: Vec<Self>) {
        let all = all.into_iter().map(|mut it| (it.1.home.take(), it));
        Mailbox::post_all(all, |own| own.into_iter().for_each(Self::send));
    }

    pub fn send(self) {
        let Self(owner, Receipt { snapshot, altered, read_no_stale_page, askers, .. }) = self;
        for (reply, seen) in askers {
            owner.contain(|| {
                let changes = owner.served.reader.changes(seen, snapshot.version);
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
