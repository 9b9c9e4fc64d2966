//! The pages that go to a writer along with its turn. Whoever orders the writers has granted that already.

use pagefold_format::btree::Node;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::{Acquire, AllocationKind, GrantedLocks, Needs, ValidationMode};
use pagefold_protocol::transaction::{AbortReason, Answer, LockHints, Lookup, Snapshot, Want};

use super::lookup::Found;
use super::walk::Walk;
use super::{Reader, snapshot_of};

/// A turn, with the snapshot before it, and the one after if that has moved.
pub struct GrantedTurn {
    pub want: Want,
    pub from: Version,
    pub to: Option<Snapshot>,
    pub piggybacked_pages: Vec<PageNo>,
    pub escalated_locks: Vec<PageNo>,
}

/// A transaction with so few changes moves whenever its pages have changed: what it reads next is then fresher.
const CHEAPLY_MOVED: usize = 8;

impl Reader {
    /// The answer to a writer that has passed the entry queue, and has the locks and rowid allocations of its first
    /// statement.
    pub async fn begun_writing(
        &self,
        seen: Option<Version>,
        lock_hints: Option<LockHints>,
        validation_mode: Option<ValidationMode>,
        lookups: Vec<Lookup>,
        needs: &Needs,
        grant: GrantedLocks,
    ) -> Result<Answer, Refusal> {
        let snapshot = snapshot_of(&self.pin_head()?);
        let mut changes = self.changes(seen, snapshot.version);
        if changes.from.is_none() {
            changes = Box::pin(self.look_up_changes(seen, snapshot.version)).await;
        }
        let mut walk = Walk::new(&self.versions, snapshot.version);
        walk.supply(needs).await;
        walk.visit_neighbours(snapshot.version);
        let (found, _) = walk.finish(&needs.cached, changes.from.unwrap_or_default(), Some(&changes));
        let mut pages: Vec<_> =
            found.into_iter().map(|(page, it)| (page, self.fetched(page, snapshot.version, it))).collect();
        pages.extend(
            self.look_up(lookups, snapshot.version, Some(&changes)).await.into_iter().map(Into::into),
        );
        // The snapshot is already chosen, so a pause before this point cannot make it stale unnoticed.
        self.authority.confirm()?;
        let epoch = self.authority.epoch();
        Ok(Answer::BegunWriting { snapshot, epoch, changes, lock_hints, validation_mode, pages, grant })
    }

    /// The answer to a later statement. Its snapshot moves only if a page that it needs has changed, or if it has waited
    /// before its first read, so that its later ones would be stale. The error says why it has lost instead.
    pub async fn acquired(
        &self,
        acquire: &Acquire,
        seen: Option<Version>,
        newest: Option<Snapshot>,
        mut grant: GrantedLocks,
    ) -> Result<Answer, AbortReason> {
        let mut walk = Walk::new(&self.versions, newest.map_or(acquire.snapshot, |newest| newest.version));
        let rows = match acquire.changed.len() <= CHEAPLY_MOVED {
            true => {
                walk.visit(&acquire.needs.keys).await;
                None
            }
            false => Some(walk.visit_and_hash(&acquire.needs).await),
        };
        // Loose ids suit any snapshot, so they are no reason to move.
        walk.visit_counters(&acquire.needs, |kind| kind != AllocationKind::Loose).await;
        let starts_late =
            grant.waited_in.is_some() && acquire.ranges.is_empty() && acquire.changed.is_empty();
        let mut to = newest.filter(|_| starts_late || walk.has_changed_since(acquire.snapshot));
        if let Some(rows) = rows.filter(|_| to.is_some())
            && let Some(same) = Box::pin(self.same_rows_in_snapshot(acquire, &grant, rows)).await
        {
            (walk, to) = (same, None);
        }
        if to.is_some() {
            if let Some(reason) = walk.first_stale(&acquire.ranges).await {
                return Err(reason);
            }
            walk.visit_counters(&acquire.needs, |kind| kind == AllocationKind::Loose).await;
            walk.visit(&acquire.changed).await;
        }
        let moved = to.map(|to| (to, self.changes(seen, to.version)));
        let version = to.map_or(acquire.snapshot, |to| to.version);
        walk.visit_neighbours(version);
        let found;
        (found, grant.kept) =
            walk.finish(&acquire.needs.cached, acquire.snapshot, moved.as_ref().map(|(_, changes)| changes));
        let pages =
            found.into_iter().map(|(page, stored)| (page, self.fetched(page, version, stored))).collect();
        Ok(Answer::Acquired { moved, pages, grant })
    }

    /// A statement's pages in its own snapshot, if its `rows` are the same there as in the newest.
    ///
    /// A transaction that moves has to make all of its changes anew, and the last leaves of a busy table differ in every
    /// version. But it must move for ids that SQLite is to pick unaided.
    async fn same_rows_in_snapshot(
        &self,
        acquire: &Acquire,
        grant: &GrantedLocks,
        rows: u64,
    ) -> Option<Walk<'_>> {
        let requests = &acquire.needs.ids;
        if requests.len() > grant.allocations.len()
            || requests.iter().any(|it| it.kind == AllocationKind::Certain)
        {
            return None;
        }
        let mut walk = Walk::new(&self.versions, acquire.snapshot);
        (walk.visit_and_hash(&acquire.needs).await == rows).then_some(())?;
        walk.visit_counters(&acquire.needs, |_| true).await;
        Some(walk)
    }

    /// The answer to a writer whose turn has come. `take_leaves` gives it its turn on more leaves, each with its tree, and
    /// says whether all were free in that version.
    pub async fn grant(
        &self,
        grant: GrantedTurn,
        seen: Option<Version>,
        lookups: Vec<Lookup>,
        take_leaves: impl FnOnce(&[(PageNo, PageNo)], Version) -> bool,
    ) -> Result<Answer, Refusal> {
        let GrantedTurn { want, from, to, piggybacked_pages, escalated_locks } = grant;
        let version = to.map_or(from, |to| to.version);
        let at_hand = |page| Some((page, self.fetched(page, version, self.versions.cached(page, version)??)));
        let mut piggybacked_pages: Vec<_> = piggybacked_pages.into_iter().filter_map(at_hand).collect();
        let moved = to.map(|to| (to, self.changes(seen, to.version)));
        let (wanted, page) = match want {
            Want::Page { route, is_cached } => {
                let page = self.page(route.page, version).await?;
                (Some(route.page), page.filter(|page| !is_cached || page.written > from))
            }
            Want::Admission | Want::Protection => (None, None),
        };
        let mut found = self.look_up(lookups, version, moved.as_ref().map(|(_, changes)| changes)).await;
        found.retain(|it| {
            Some(it.number) != wanted && piggybacked_pages.iter().all(|(other, _)| *other != it.number)
        });
        let is_interior = |it: &Found| Node::guess(it.number, &it.page.content).is_interior();
        let leaves: Vec<_> =
            found.iter().filter(|it| !is_interior(it)).map(|it| (it.number, it.tree)).collect();
        // To hold one while it waited for another would invite a cycle.
        if !leaves.is_empty() && !take_leaves(&leaves, version) {
            found.retain(is_interior);
        }
        piggybacked_pages.extend(found.into_iter().map(Into::into));
        Ok(Answer::Granted { moved, page, piggybacked_pages, escalated_locks })
    }
}
