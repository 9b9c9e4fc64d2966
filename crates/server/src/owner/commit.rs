//! A commit's way from being ordered to being durable. Only then is it answered.

use std::collections::VecDeque;
use std::sync::Arc;

use pagefold_format::{CommitId, Epoch, Page, PageNo, PageSet, Version};
use pagefold_history::{Change, Commit, Record, Staged};
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Answer, Changes, Snapshot};
use pagefold_sequencer::{Effects, Rewrite};
use pagefold_store::{MAX_WRITE_BYTES, Write};

use super::turns::{Errand, now};
use super::{Owner, State, behind, snapshot_of};
use crate::log::Fate;
use crate::monitor;
use crate::reply::Reply;

/// Rather than remember more barred ids than this, an owner stops. The next epoch bars them all.
const MAX_BARRED: usize = 10_000;

/// The commits that are ordered and not yet durable. The log writer has been told if there are any.
#[derive(Default)]
pub struct Unsaved {
    records: VecDeque<Record>,
    /// One for each record.
    receipts: VecDeque<Receipt>,
    /// How many of them the log writer has taken.
    taken: usize,
    appending: bool,
    pub nudge: bool,
    flights: VecDeque<usize>,
}

/// What is needed once a commit is durable.
struct Receipt {
    images: Vec<(PageNo, Page)>,
    altered: PageSet,
    /// Whom to tell, and how far their caches are right.
    askers: Vec<(Reply, Option<Version>)>,
}

impl Unsaved {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }
}

impl Owner {
    /// Puts a commit that has just been ordered in line for the log.
    pub(super) fn enqueue(
        self: &Arc<Self>,
        state: &mut State,
        id: CommitId,
        effects: Effects,
        staged: Option<Staged>,
        asker: (Reply, Option<Version>),
    ) {
        let Effects { version, shape, checksum, writes, freed, repairs } = effects;
        monitor::count(&repairs);
        let (mut changes, mut images) = (Vec::with_capacity(writes.len()), Vec::with_capacity(writes.len()));
        for Rewrite { number, before, after, delta } in writes {
            changes
                .push((number, if before.is_some() { Change::Delta(delta) } else { Change::Image(delta) }));
            images.push((number, after));
        }
        if staged.is_none() {
            changes.extend(freed.range(..=shape.page_count).map(|page| (PageNo(page), Change::Free)));
        }
        let commit = Commit { version, time: self.history.stamp(version), id, shape, checksum };
        if state.unsaved.is_empty()
            || (std::mem::take(&mut state.sequencer.urgent)
                && state.unsaved.flights.len() < pagefold_format::knob!("DEPTH", 1) as usize
                && !state.unsaved.flights.is_empty())
        {
            state.unsaved.nudge = true;
        }
        state.unsaved.records.push_back(Record { commit, changes, staged });
        state.unsaved.receipts.push_back(Receipt { images, altered: repairs.altered, askers: vec![asker] });
    }

    /// The write for the log to make: all that has been ordered since the last, within reason.
    pub fn next_write(&self) -> Option<Write> {
        let unsaved = &mut self.state.lock().unsaved;
        let _m = crate::Meter::new(7);
        let (records, mut bytes) = (&unsaved.records.make_contiguous()[unsaved.taken..], 0);
        let has_room = |record: &&Record| {
            let before = bytes;
            bytes += record.changes.iter().map(|(_, change)| change.weight()).sum::<usize>();
            before < MAX_WRITE_BYTES / 8
        };
        let count = records.iter().take_while(has_room).count();
        (count > 0).then(|| {
            unsaved.taken += count;
            unsaved.flights.push_back(count);
            self.history.log_write(&records[..count])
        })
    }

    /// Takes the fate of the last [`Owner::next_write`].
    pub fn settle(self: &Arc<Self>, fate: Fate) {
        let mut state = self.state.lock();
        let Unsaved { records, receipts, taken, flights, .. } = &mut state.unsaved;
        if let Fate::Refused(reason) = &fate {
            let refusal = Refusal::Unavailable(format!("nothing was saved: {reason}"));
            // Only to those who sent the commits. To one who asks after a commit, a refusal says nothing.
            receipts
                .drain(..)
                .filter_map(|receipt| receipt.askers.into_iter().next())
                .for_each(|(reply, _)| reply.refuse(refusal.clone()));
        }
        if !matches!(fate, Fate::Durable) || *taken == 0 {
            return self.stop_locked(&mut state);
        }
        let m = crate::Meter::new(3);
        let count = flights.pop_front().unwrap();
        *taken -= count;
        let durable: Vec<_> = records.drain(..count).zip(receipts.drain(..count)).collect();
        state.unsaved.appending = true;
        drop(state);
        let mut answers = Vec::new();
        for (record, Receipt { images, altered, askers }) in durable {
            answers.push((snapshot_of(&record.commit), altered, askers));
            self.history.append(record, images);
        }
        let mut state = self.state.lock();
        state.unsaved.appending = false;
        if !state.unsaved.is_empty() && state.unsaved.flights.is_empty() {
            self.log.submit(self.clone());
        }
        self.follow_history(&mut state);
        drop(m);
        // Those who wait for these commits' pages come first: everyone behind them waits too.
        self.proceed(state);
        let (owner, is_lone) = (self.clone(), answers.len() <= 2);
        let tell = move || {
            for (snapshot, altered, askers) in answers {
                for (reply, seen) in askers {
                    let changes = owner.changes(seen, snapshot.version);
                    reply.answer(Answer::Saved { snapshot, changes, altered: Some(altered.clone()) });
                }
            }
            owner.settled.notify_waiters();
        };
        if pagefold_format::knob!("ACKS", 1) == 2 && self.heirs.load(std::sync::atomic::Ordering::Relaxed) {
            let start = std::time::Instant::now();
            while self.heirs.load(std::sync::atomic::Ordering::Relaxed)
                && start.elapsed().as_micros() < pagefold_format::knob!("LINGER", 800).into()
            {
                std::thread::yield_now();
            }
            self.runtime.spawn(async { tell() });
            return;
        }
        if is_lone || pagefold_format::knob!("ACKS", 1) == 0 {
            tell()
        } else {
            self.runtime.spawn(async { tell() });
        }
    }

    /// Settles a write whose guard failed: either an earlier try had made it, or this owner is fenced.
    pub async fn investigate(self: Arc<Self>) {
        let wanted = self.history.head().version.0 + self.state.lock().unsaved.taken as u64;
        let landed = self.history.logged().await.is_ok_and(|logged| logged.0 >= wanted);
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
        if let Some(place) = state.unsaved.records.iter().position(|record| record.commit.id == id) {
            return state.unsaved.receipts[place].askers.push((reply, None));
        }
        if epoch == self.history.epoch() && state.barred.insert(id) && state.barred.len() > MAX_BARRED {
            return self.stop_locked(&mut state);
        }
        state
            .sequencer
            .turn_away(|waiter| matches!(waiter.errand, Errand::Commit { id: its, .. } if its == id), now());
        self.proceed(state);
        self.later(reply, async move |owner| match owner.history.find(id, snapshot).await {
            Ok(Some(commit)) => Ok(found(snapshot_of(&commit))),
            Ok(None) => Ok(Answer::NotSaved(owner.history.epoch())),
            Err(error) => Err(owner.failed(error)),
        });
    }
}

/// The answer for a commit of which only the log knows.
fn found(snapshot: Snapshot) -> Answer {
    Answer::Saved { snapshot, changes: Changes { to: snapshot.version, ..Changes::default() }, altered: None }
}
