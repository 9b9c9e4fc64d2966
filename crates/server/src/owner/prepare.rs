//! Turning a commit as it arrives into whole pages that the sequencer can judge. This needs no lock: all of it
//! is about the commit's own snapshot.

use std::sync::Arc;

use pagefold_format::{Page, PageNo, PageSet, PageSize, Shape, Version};
use pagefold_history::{Staged, Stored, offload};
use pagefold_protocol::conditions::{Bases, Conditions};
use pagefold_protocol::protection::{MOST_BYTES_BESIDE_DISCARDED, may_discard};
use pagefold_protocol::rows::{MOST_CHANGED_BYTES, MOST_RANGES, MaxRowid, RowidAllocation, Rows};
use pagefold_protocol::transaction::{AbortReason, Answer, BATCH_BYTES, BATCH_PAGES, Commit};
use pagefold_protocol::{Ids, Refusal};
use pagefold_sequencer::{Past, Precheck, Proposal, Request, Rewrite};

use super::Owner;
use super::activity::Form;
use super::admission::admit_commit;
use super::serial::questions::Stale;
use super::serial::{IsInGrace, in_grace};
use super::turns::{InMemory, log_is_full};
use super::waiter::{Cargo, Waiter};
use crate::access::caller::Caller;
use crate::access::limits::Limits;
use crate::reader::behind;
use crate::request::reply::Reply;

/// A commit with more stale pages than this isn't worth the reading. It will lose.
const MOST_TO_RECONCILE: usize = 64;
/// A commit keeps up to so many pages of `sqlite_sequence` while it waits. That is enough for a thousand tables.
const MOST_SEQUENCE_PAGES: usize = 8;
/// A commit whose pages come to more than this is unpacked and judged on a thread of its own.
const LARGE_BYTES: usize = 2 << 20;
/// By how much a delta that simply spells its page out is longer than the page, and a little more.
const LONGEST_OVERHEAD: usize = 16;

/// What goes with a commit's pages.
#[derive(Default)]
struct Context {
    /// The snapshot's version of each of [`replaced`].
    bases: Vec<Option<Stored>>,
    /// The same for [`sequence_pages`], unless they are cached.
    sequence_pages: Vec<(PageNo, Page)>,
    staged: Option<Staged>,
    conditions: Conditions,
    /// What it will take of the log.
    room: u64,
}

impl Owner {
    pub(super) fn commit(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        commit: Commit,
        conditions: Conditions,
        reply: Reply,
    ) {
        if !self.must_follow_schema_for(&conditions.rows, commit.footprint.snapshot)
            || self.status().has_reservation(caller)
        {
            return self.check_and_propose(caller, limits, commit, conditions, reply);
        }
        // It must not become a version of this owner's while the schema is followed.
        if commit.footprint.snapshot > self.history.head().version {
            return reply.refuse(behind());
        }
        let owner = self.clone();
        tokio::spawn(async move {
            match owner.follow_schema().await {
                Ok(()) => owner.check_and_propose(caller, limits, commit, conditions, reply),
                Err(refusal) => reply.refuse(refusal),
            }
        });
    }

    fn check_and_propose(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        commit: Commit,
        conditions: Conditions,
        reply: Reply,
    ) {
        let (epoch, snapshot) = (self.history.epoch(), commit.footprint.snapshot);
        if commit.epoch > epoch || snapshot > self.history.head().version {
            return reply.refuse(behind());
        }
        if commit.epoch < epoch {
            return reply.answer(Answer::NotSaved(epoch));
        }
        if let Err(complaint) =
            check_size(&commit, &conditions).and(check_page_size(self.history.head(), &commit))
        {
            return reply.refuse(Refusal::Invalid(complaint.into()));
        }
        // A reservation outlasts a change of the settings, since its holder could not report a loss.
        if let Some(root) = self.first_lapsed(&conditions.rows)
            && !self.status().has_reservation(caller)
        {
            // It may be about to reclaim one.
            if self.ask(IsInGrace) || self.status().has_reservation(caller) {
                return reply.refuse(in_grace());
            }
            return reply.answer(Answer::Lost(AbortReason::ModeLapsed(root)));
        }
        let pause = match admit_commit(&self.history, self.limits_for(caller, limits)) {
            Ok(pause) => pause,
            Err(refusal) => return reply.refuse(refusal),
        };
        let bytes = self.sizes().unpacked_size(&commit) + self.sizes().edited_size(&conditions.rows);
        let growth = self
            .sizes()
            .growth(&commit.footprint)
            .saturating_add(self.sizes().edited_pages(&conditions.rows));
        // The room is taken when the commit is ordered. This only spares the work for one that would find none.
        let Some(room) = self.history.reserve(bytes as u64, growth, commit.batches > 0).map(|it| it.bytes())
        else {
            return reply.refuse(log_is_full());
        };
        let context = Context { conditions, room, ..Context::default() };
        let is_large = bytes > LARGE_BYTES;
        if (commit.batches, pause, is_large) == (0, None, false)
            && self.forgotten_since(snapshot).is_none()
            && sequence_pages(&context.conditions)
                .all(|page| self.history.versions().cached(page, snapshot).is_some())
            && let Some(bases) =
                replaced(&commit).map(|page| self.history.versions().cached(page, snapshot)).collect()
        {
            return self.propose(caller, limits, commit, Context { bases, ..context }, reply);
        }
        let owner = self.clone();
        tokio::spawn(async move {
            if let Some(pause) = pause {
                tokio::time::sleep(pause).await;
            }
            match owner.load(caller, &commit, context).await {
                // If it panics, dropping the reply tells the client.
                Ok(Some(context)) if is_large => {
                    _ = offload(move || owner.propose(caller, limits, commit, context, reply)).await;
                }
                Ok(Some(context)) => owner.propose(caller, limits, commit, context, reply),
                Ok(None) => reply.answer(Answer::NotSaved(epoch)),
                Err(refusal) => reply.refuse(refusal),
            }
        });
    }

    /// A tree in which a commit counts on a validation mode that no longer holds: on rows being validated at all, on its ids
    /// having gaps, or on a loose allocation that was not handed over, whose ids this owner may have given out again.
    pub(super) fn first_lapsed(&self, rows: &Rows) -> Option<PageNo> {
        let Some(validation_mode) = self.validation_mode() else {
            let trees = rows.ranges.iter().map(|it| &it.tree).chain(rows.changes.iter().map(|it| &it.tree));
            return trees.map(|tree| tree.root).next().or(rows.max_rowids.first().map(|_| PageNo::FIRST));
        };
        let may_be_loose = |table| match validation_mode.ids {
            Ids::Exact | Ids::Ordered => false,
            Ids::Declared => rows.max_rowids.contains(&MaxRowid::Hidden(table)),
            Ids::Loose => !self.settings.keeps_exact(table),
        };
        let is_good = |table, allocation: &RowidAllocation| {
            may_be_loose(table)
                && (allocation.loose == Some(self.history.epoch())
                    || self.inheritance.includes(table, allocation))
        };
        rows.max_rowids.iter().find_map(|max_rowid| match max_rowid {
            MaxRowid::Loose(counter, allocation) if !is_good(counter.table, allocation) => {
                Some(counter.table)
            }
            MaxRowid::AtMost(counter, _)
                if !matches!(validation_mode.ids, Ids::Ordered | Ids::Loose)
                    || self.settings.keeps_exact(counter.table) =>
            {
                Some(counter.table)
            }
            _ => None,
        })
    }

    /// Does the I/O that a commit needs. `None` if its staged pages are not here.
    async fn load(
        &self,
        caller: Caller,
        commit: &Commit,
        mut context: Context,
    ) -> Result<Option<Context>, Refusal> {
        if commit.batches > 0 {
            let Some(staged) =
                self.finish_upload(caller, commit, context.conditions.discarded.as_deref()).await?
            else {
                return Ok(None);
            };
            context.staged = Some(staged);
        }
        let (snapshot, reads) = (commit.footprint.snapshot, &commit.footprint.reads);
        let read = async |pages: Vec<PageNo>, version| {
            self.history.versions().read_many(&pages, version).await.map_err(|error| self.failed(error))
        };
        context.bases = read(replaced(commit).collect(), snapshot).await?;
        // Validation does no I/O, so what it will compare is brought into memory first.
        self.load_older_changes(snapshot).await;
        let stored = read(sequence_pages(&context.conditions).collect(), snapshot).await?;
        context.sequence_pages = sequence_pages(&context.conditions)
            .zip(stored)
            .filter_map(|(number, it)| Some((number, it?.page)))
            .collect();
        let stale = self.ask(Stale(snapshot, reads));
        if stale.len() <= MOST_TO_RECONCILE {
            for version in [snapshot, self.history.head().version] {
                read(stale.clone(), version).await?;
            }
        }
        Ok(Some(context))
    }

    /// Does what can be done for a commit's rows before its turn, on the last version that has been ordered if that is at hand.
    fn precheck(&self, rows: &Rows) -> Precheck {
        let head = self.history.head();
        let size = head.shape.page_size;
        match self.serial.ordered.version() {
            Some(version) => Precheck::new(rows, version, size, &Newest(self, size)),
            None => Precheck::new(rows, head.version, size, &InMemory(self)),
        }
    }

    fn propose(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        commit: Commit,
        context: Context,
        mut reply: Reply,
    ) {
        let (id, seen) = (commit.id, commit.seen);
        let Context { bases, sequence_pages, staged, conditions, room } = context;
        if let Err(refusal) = check_bases(&conditions.bases, replaced(&commit), &bases) {
            return reply.refuse(refusal);
        }
        let form = Form::of(&conditions.rows);
        match proposal(commit, bases, staged.as_ref(), conditions, limits.database_size) {
            Ok(mut proposal) => {
                let zeroed = match self.zero_commit(&mut proposal, staged.as_ref()) {
                    Ok(zeroed) => zeroed,
                    Err(refusal) => return reply.refuse(refusal),
                };
                proposal.precheck = match reply.precheck.take() {
                    Some(sent) => Precheck::from_sent(*sent, &InMemory(self)),
                    None => self.precheck(&proposal.rows),
                };
                proposal.precheck.sequence_pages = sequence_pages;
                let waiter = Waiter { room, ..Waiter::new(caller, reply, seen) };
                self.submit(Request::Commit(proposal.into(), Cargo { id, staged, form, zeroed }), waiter);
            }
            Err(complaint) => reply.refuse(Refusal::Invalid(format!("the commit is malformed: {complaint}"))),
        }
    }
}

/// The newest content of each page, durable or not, whatever version is asked for. It leaves out pages of another size.
struct Newest<'a>(&'a Owner, PageSize);

impl Past for Newest<'_> {
    fn page(&self, number: PageNo, _: Version) -> Option<Page> {
        let Self(owner, size) = self;
        let durable = || InMemory(owner).page(number, owner.history.head().version);
        owner.serial.ordered.page(number, durable).filter(|page| page.len() == size.bytes())
    }

    fn changed(&self, _: Version, _: Version) -> Option<PageSet> {
        None
    }
}

/// A new page size drops every page, and only staging takes those out of the checksum. A commit whose snapshot is not
/// the newest can't change the page size at all.
fn check_page_size(
    head: pagefold_history::Commit,
    Commit { footprint, batches, .. }: &Commit,
) -> Result<(), &'static str> {
    let Shape { page_size, page_count, free_count, .. } = head.shape;
    let has_pages = page_count - free_count > u32::from(page_count >= page_size.lock_page().0);
    if *batches == 0
        && footprint.snapshot == head.version
        && footprint.reshapes
        && footprint.page_size != page_size
        && has_pages
    {
        return Err("the commit changes the page size, and is not staged");
    }
    Ok(())
}

fn check_size(
    Commit { footprint, writes, batches, .. }: &Commit,
    Conditions { rows, discarded, .. }: &Conditions,
) -> Result<(), &'static str> {
    let pages = writes.len() as u64 + if *batches == 0 { footprint.freed.len() } else { 0 };
    let bytes: usize = writes.iter().map(|(_, delta)| delta.as_bytes().len()).sum();
    let items = rows.ranges.len().max(rows.changes.len()).max(rows.max_rowids.len());
    if pages > BATCH_PAGES
        || bytes > BATCH_BYTES
        || items > MOST_RANGES
        || rows.changed_bytes() > MOST_CHANGED_BYTES
    {
        Err("the commit is too large to be sent whole")
    } else if discarded.as_ref().is_some_and(|it| {
        !may_discard(it) || *batches == 0 && !it.is_empty() || bytes > MOST_BYTES_BESIDE_DISCARDED
    }) {
        Err("the commit discards too many pages")
    } else if *batches > 0 && !rows.changes.is_empty() {
        // The log takes the pages that such a commit frees from its batches, and would miss those that its changes do.
        Err("the commit has both staged pages and changes to rows")
    } else {
        Ok(())
    }
}

/// Fails if a client has worked from another content of one of these pages than is `stored` for its snapshot.
///
/// Validation says that a page is the same in the snapshot and in the newest version. Only this says that the client had that.
pub(super) fn check_bases(
    bases: &Bases,
    numbers: impl IntoIterator<Item = PageNo>,
    stored: &[Option<Stored>],
) -> Result<(), Refusal> {
    let mut pages = numbers.into_iter().zip(stored);
    let Some((number, _)) = pages.find(|(number, it)| !bases.allows(*number, it.as_ref().map(|it| &it.page)))
    else {
        return Ok(());
    };
    tracing::warn!(page = number.0, "refused a commit that was made from another content of a page");
    Err(Refusal::Invalid(format!(
        "the commit was made from another content of page {number} than the database has; nothing was saved, and this is a bug in Pagefold"
    )))
}

/// The pages of `sqlite_sequence` that a merge would read as of the commit's snapshot, within reason.
fn sequence_pages(conditions: &Conditions) -> impl Iterator<Item = PageNo> {
    conditions.sequences.iter().flat_map(|used| &used.pages).take(MOST_SEQUENCE_PAGES).map(PageNo)
}

/// The pages that a commit rewrites and then those that it frees, apart from what it has staged.
fn replaced(Commit { footprint, writes, batches, .. }: &Commit) -> impl Iterator<Item = PageNo> {
    let rewritten = writes.iter().map(|(page, _)| *page).filter(|page| !footprint.allocated.contains(page.0));
    rewritten.chain((*batches == 0).then_some(&footprint.freed).into_iter().flatten().map(PageNo))
}

fn proposal(
    commit: Commit,
    bases: Vec<Option<Stored>>,
    staged: Option<&Staged>,
    conditions: Conditions,
    size_limit: u64,
) -> Result<Proposal, &'static str> {
    let Commit { footprint, writes: deltas, .. } = commit;
    let mut bases = bases.into_iter().map(|base| base.map(|stored| stored.page));
    let mut next_base = || bases.next().flatten().ok_or("it changes a page that has no content");
    let mut writes = Vec::with_capacity(deltas.len());
    for (number, delta) in deltas {
        let before = (!footprint.allocated.contains(number.0)).then(&mut next_base).transpose()?;
        let after =
            before.as_ref().map_or_else(|| delta.expand(footprint.page_size), |before| delta.apply(before));
        let after = after.map_err(|_| "a delta doesn't fit its page")?;
        // Empty steps can pad a delta to any length, and the log keeps it as it is.
        let is_padded = delta.as_bytes().len() > after.len() + LONGEST_OVERHEAD;
        writes.push(if is_padded {
            Rewrite::new(number, before, after)
        } else {
            Rewrite { number, before, after, delta }
        });
    }
    let Conditions { rows, sequences, discarded, is_exclusive, .. } = conditions;
    let mut checksum_change = staged.map(Staged::checksum_change).unwrap_or_default();
    let mut staged = match staged {
        None => {
            for page in &footprint.freed {
                checksum_change.toggle(PageNo(page), &next_base()?);
            }
            PageSet::new()
        }
        // Pages that are cut off the end are not staged as freed. The new length says so.
        Some(staged) if !staged.freed().iter().eq(footprint.freed.range(..=footprint.page_count)) => {
            return Err("it frees other pages than it has staged");
        }
        Some(staged) => staged.pages() - staged.freed(),
    };
    if let Some(discarded) = discarded.as_deref() {
        staged -= discarded;
        // Its staging has taken nothing out of the checksum.
        if footprint.reshapes || !footprint.freed.is_empty() || !staged.is_subset(&footprint.allocated) {
            return Err("it replaces pages with those that it has staged as new");
        }
    }
    let (discarded, precheck) = (discarded.map(|it| *it).unwrap_or_default(), Precheck::default());
    Ok(Proposal {
        footprint,
        writes,
        staged,
        discarded,
        checksum_change,
        rows,
        sequences,
        precheck,
        size_limit,
        is_exclusive,
    })
}
