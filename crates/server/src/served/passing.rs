//! Answering a writer's step without the sequencer, if it wants no lock and no id.
//!
//! Most steps only want pages, and would otherwise queue behind the commits that are being judged. The sequencer still hears of
//! each, by a [`Passage`] that nobody waits for. journal/commit-pipeline.md has the measurements.
//!
//! A writer that needs pages asks for locks too, since they cost it nothing at an owner. At a relay they cost a trip. So a relay
//! leaves out those that the writer would not have asked for, had it had the pages. Locks are only advice.

use std::sync::Arc;

use pagefold_format::tree::{self, Direction, WorkBudget};
use pagefold_format::{PageNo, Version};
use pagefold_history::{Commit, Stored, Versions};
use pagefold_protocol::Refusal;
use pagefold_protocol::passage::{OpenEntry, Passage};
use pagefold_protocol::rows::{Acquire, GrantedLocks, MOST_NEEDS, Need, Needs};
use pagefold_protocol::transaction::{LockHints, WriterHints};

use super::{Asker, Decider, Decision, Served};
use crate::access::caller::Caller;
use crate::metrics::stages::Stage;
use crate::reader::snapshot_of;
use crate::request::Turn;
use crate::request::reply::Reply;

/// A transaction that is validated by rows has read page 1 as a page, and seldom another.
const MOST_PAGES_READ: u64 = 8;

impl Served {
    /// Answers a turn, or starts to, if `entry` lets it pass. Otherwise it comes back, and is for the sequencer.
    ///
    /// The caller must have no reservation. `note` has to put the passage in line with that caller's requests.
    pub fn pass(
        self: &Arc<Self>,
        (caller, turn, mut reply): (Caller, Turn, Reply),
        entry: &OpenEntry,
        decider: &Arc<impl Decider>,
        note: impl FnOnce(Passage),
    ) -> Option<(Turn, Reply)> {
        let (versions, grant) = (self.reader.versions(), GrantedLocks::default());
        let head = versions.head();
        // A relay that has lost its trunk may have a head that its owner has yet to show.
        if self.reader.authority().confirm().is_err() {
            return Some((turn, reply));
        }
        let cached = |page| versions.cached(page, head.version).flatten();
        let is_spared = |need: &Need| decider.is_far() && is_quiet(need, &entry.lock_hints, cached);
        let (passage, seen, lookups, decision) = match turn {
            Turn::BeginWithRows { seen, writer_hints, lookups, needs }
                if seen <= head.version && is_plain(writer_hints) && wants_only_pages(&needs, is_spared) =>
            {
                let (lock_hints, validation_mode) =
                    (Some(entry.lock_hints.clone()), Some(entry.validation_mode));
                let decision = Decision::FirstStatement { needs, lock_hints, validation_mode, grant };
                (Passage::Begin, Some(seen), lookups, decision)
            }
            Turn::Acquire(acquire)
                if is_unscheduled(&acquire, entry)
                    && wants_only_pages(&acquire.needs, is_spared)
                    && can_move(&acquire, versions, &head) =>
            {
                let (passage, seen) = (Passage::Statement(class_of(&acquire)), acquire.seen);
                let decision = Decision::LaterStatement { acquire, newest: Some(snapshot_of(&head)), grant };
                (passage, seen, Vec::new(), decision)
            }
            turn => return Some((turn, reply)),
        };
        if reply.charge_for_answer() {
            note(passage);
            reply.timer.enter(Stage::Pages);
            self.cache_progress.note(caller, seen);
            self.complete(decision, Asker { caller, seen, lookups }, decider.clone(), reply);
        } else {
            reply.refuse(Refusal::NoRoom);
        }
        None
    }
}

fn is_plain(WriterHints { alone, tentative, losses }: WriterHints) -> bool {
    !alone && !tentative && losses == 0
}

fn wants_only_pages(needs: &Needs, is_spared: impl Fn(&Need) -> bool) -> bool {
    needs.ids.is_empty()
        && needs.keys.iter().take(MOST_NEEDS).all(|need| need.lock.is_none() || is_spared(need))
}

/// Whether a range starts in a leaf that nobody has written for a while, in a tree whose rows seldom cost an attempt.
fn is_quiet(
    Need { tree, range, .. }: &Need,
    hints: &LockHints,
    cached: impl Fn(PageNo) -> Option<Stored>,
) -> bool {
    let mut leaf_written = None;
    let read = |page| {
        let stored = cached(page).ok_or(tree::Error::Missing(page))?;
        leaf_written = Some(stored.written);
        Ok(stored.page)
    };
    !hints.crowded.contains(&tree.root)
        && tree.scan(&range.low, Direction::Forward, &mut WorkBudget::TRANSACTION.on(read)).is_ok()
        && leaf_written.is_some_and(|written| written <= hints.recent)
}

/// The first tree that a transaction has read or changed, or is about to.
fn class_of(Acquire { ranges, changed, needs, .. }: &Acquire) -> Option<PageNo> {
    let later = changed.iter().chain(&needs.keys).map(|it| it.tree.root);
    ranges.iter().map(|it| it.tree.root).chain(later).next()
}

/// Whether the sequencer would neither give a statement anything unasked nor make it wait.
fn is_unscheduled(acquire: &Acquire, entry: &OpenEntry) -> bool {
    let is_first = acquire.ranges.is_empty() && acquire.changed.is_empty();
    acquire.losses == 0
        && !(is_first && class_of(acquire).is_some_and(|class| entry.limited.contains(&class)))
        && !acquire.ranges.iter().any(|it| entry.costly.contains(&it.tree.root))
}

/// Whether a transaction's pages let its snapshot move to `head`. Its ranges are checked there if it does move.
///
/// This is no advice. SQLite keeps the pages that it has read, so not a byte of them may differ. Nor will it follow a link past
/// the end of the file as it was told it.
fn can_move(
    Acquire { snapshot, seen, reads, ceiling, .. }: &Acquire,
    versions: &Versions,
    head: &Commit,
) -> bool {
    let written = |page| Some(versions.cached(PageNo(page), head.version)??.written);
    seen.unwrap_or(Version(0)).max(*snapshot) <= head.version
        && head.shape.page_count <= *ceiling
        && reads.len() <= MOST_PAGES_READ
        && reads.iter().all(|page| written(page).is_some_and(|written| written <= *snapshot))
}

#[cfg(test)]
#[test]
fn a_lock_is_spared_only_on_a_known_leaf_that_has_been_left_alone_in_a_calm_tree() {
    let (root, mut leaf) = (PageNo(2), vec![0; 512]);
    (leaf[0], leaf[5]) = (13, 2);
    let need =
        Need { tree: tree::BTree::table(root), range: tree::KeyRange::rowid(1), lock: None, leads_to: None };
    let is_spared = |written: Option<u64>, crowded| {
        let cached = |_| Some(Stored { written: Version(written?), page: leaf.clone().into() });
        is_quiet(&need, &LockHints { recent: Version(5), crowded, ..LockHints::default() }, cached)
    };
    assert!(is_spared(Some(5), vec![]));
    assert!(!is_spared(Some(6), vec![]) && !is_spared(None, vec![]) && !is_spared(Some(5), vec![root]));
}
