//! The steps of a transaction, as the server knows them, and the one place that says what each request is.

use pagefold_access::Access;
use pagefold_format::row::Chain;
use pagefold_format::{CommitId, Epoch, PageNo, PageSet, Version};
use pagefold_history::witness::WriterDate;
use pagefold_protocol::conditions::{Bases, Conditions};
use pagefold_protocol::fallbacks::StatementCounts;
use pagefold_protocol::protection::{PagesWanted, Protection};
use pagefold_protocol::rows::{Acquire, Needs, PredicateLock};
use pagefold_protocol::transaction::{
    AdvisoryLock, Batch, Commit, CourseNo, Footprint, HeldLock, Lookup, PREFETCH_BYTES, Position, Request,
    WriterHints,
};
use pagefold_protocol::{At, Handle};

use super::cost::{
    BROWSING_BYTES, NEWEST, Prices, opening, size_in_log, size_of_batch, size_of_needs, size_of_rows,
    size_of_set,
};
use super::{Owed, Profile, Wait};
use crate::access::overload::{Size, Work};
use crate::request::expiry::Expiry;
use crate::served::Served;

/// One step of a transaction.
#[expect(clippy::large_enum_variant, reason = "a box would cost each commit an allocation")]
pub enum Step {
    Read(Read),
    Turn(Turn),
    Commit(CommitStep),
    Notice(Notice),
}

/// It needs only the database's reader, and never waits for a writer.
pub enum Read {
    Begin { at: At, seen: Option<Version>, lookups: Vec<Lookup> },
    Fetch { snapshot: Version, page: PageNo },
    Prefetch { snapshot: Version, chains: Vec<Chain> },
    LookUp { snapshot: Version, lookups: Vec<Lookup> },
    FreePages(Version),
}

/// It asks for a turn, a lock or ids, or about those that the writer has.
pub enum Turn {
    Begin { seen: Option<Version>, writer_hints: WriterHints, lookups: Vec<Lookup> },
    BeginWithRows { seen: Version, writer_hints: WriterHints, lookups: Vec<Lookup>, needs: Box<Needs> },
    AdvisoryLock(AdvisoryLock, Vec<Lookup>),
    Acquire(Box<Acquire>),
    PredicateLock(Box<PredicateLock>),
    Lock { seen: Option<Version>, position: Option<Position>, is_reclaimable: bool },
    ConvertLock { seen: Option<Version> },
    LockFor { seen: Option<Version>, roots: PageSet },
    Protect(Box<Protection>),
    Confirm,
    Reclaim(HeldLock, Option<CourseNo>),
}

/// It prepares a commit, makes it, or asks what became of it.
#[expect(clippy::large_enum_variant, reason = "nearly every one is the large variant")]
pub enum CommitStep {
    SetAside(PagesWanted),
    Changed(Version, Version),
    Stage(Batch, Staging),
    Save { commit: Commit, conditions: Conditions, expiry: Expiry, writer_date: Option<WriterDate> },
    Resolve { id: CommitId, snapshot: Version, epoch: Epoch },
}

/// What an upload's batches do.
pub enum Staging {
    /// They replace pages of one snapshot, which had these contents.
    Replacing(Bases),
    /// They have only new pages.
    Adding,
    /// They have none, and the last says which pages are freed.
    Freeing(PageSet),
}

/// It tells the owner something, and gets no answer.
pub enum Notice {
    Renew,
    Heartbeat,
    GiveUp,
    PassLock(Handle),
    End { blamed: Option<PageNo> },
    LetGo { is_ended: bool },
    Report(StatementCounts),
    Costs(pagefold_protocol::usage::Costs),
}

const READ: Profile =
    Profile { wait: Wait::ForData, work: Some((Work::Reads, Size::Small)), ..Profile::AT_ONCE };
/// Whatever takes a turn counts as writing, so that a reader cannot keep writers waiting.
const TURN: Profile =
    Profile { access: Access::Write, wait: Wait::ForWriters, needs_the_present: true, ..Profile::AT_ONCE };
const ABOUT_A_TURN: Profile = Profile { access: Access::Write, needs_the_present: true, ..READ };
const CLAIM: Profile = Profile { may_reclaim: true, reserves: true, ..ABOUT_A_TURN };
const ABOUT_A_COMMIT: Profile =
    Profile { access: Access::Write, work: Some((Work::Commits, Size::Small)), ..READ };
const NOTICE: Profile = Profile { access: Access::Write, ..Profile::AT_ONCE };

impl Step {
    /// What a request is, and its profile in a database. There is no catch-all, so a new request has to be added here.
    ///
    /// A writer's snapshot counts as read too, since its deltas are applied to that version's pages.
    pub fn of(request: Request, served: &Served) -> (Self, Profile) {
        let prices = Prices(served.reader.versions());
        match request {
            Request::Begin { at: At::Latest, seen, writer_hints, lookups } => {
                let (bytes, answer_bytes) =
                    (size_of_val(&lookups[..]), opening(seen) + prices.found_by(&lookups, NEWEST));
                let (step, profile) = match writer_hints {
                    Some(writer_hints) => (Self::Turn(Turn::Begin { seen, writer_hints, lookups }), TURN),
                    None => (Self::Read(Read::Begin { at: At::Latest, seen, lookups }), READ),
                };
                (step, Profile { begins: true, needs_the_present: true, bytes, answer_bytes, ..profile })
            }
            Request::Begin { at, seen, writer_hints, lookups } => {
                let profile = Profile {
                    access: if writer_hints.is_some() { Access::Write } else { Access::Read },
                    reads: at,
                    bytes: size_of_val(&lookups[..]),
                    answer_bytes: BROWSING_BYTES + prices.found_by(&lookups, Version(0)),
                    ..READ
                };
                (Self::Read(Read::Begin { at, seen, lookups }), profile)
            }
            Request::Fetch { snapshot, page } => (
                Self::Read(Read::Fetch { snapshot, page }),
                Profile { owed: Owed::ToAnyHolder, ..READ.at(snapshot) },
            ),
            Request::Prefetch { snapshot, chains } => {
                let work = Some((Work::Reads, prices.size_of_scan(&chains)));
                let profile =
                    Profile { work, answer_bytes: PREFETCH_BYTES, is_timed: false, ..READ.at(snapshot) };
                (Self::Read(Read::Prefetch { snapshot, chains }), profile)
            }
            Request::LookUp { snapshot, lookups } => {
                let (bytes, answer_bytes) = (size_of_val(&lookups[..]), prices.found_by(&lookups, snapshot));
                (
                    Self::Read(Read::LookUp { snapshot, lookups }),
                    Profile { bytes, answer_bytes, ..READ.at(snapshot) },
                )
            }
            Request::FreePages(snapshot) => {
                let profile =
                    Profile { owed: Owed::ToAnyHolder, answer_bytes: BROWSING_BYTES, ..READ.at(snapshot) };
                (Self::Read(Read::FreePages(snapshot)), profile)
            }

            Request::BeginWriting { seen, writer_hints, lookups, needs } => {
                let has_needs = !needs.keys.is_empty() || !needs.ids.is_empty();
                let profile = Profile {
                    begins: true,
                    bytes: size_of_val(&lookups[..]) + size_of_needs(&needs),
                    answer_bytes: prices.found_by(&lookups, NEWEST)
                        + if has_needs { prices.found(NEWEST) } else { 0 },
                    ..TURN
                };
                (Self::Turn(Turn::BeginWithRows { seen, writer_hints, lookups, needs }), profile)
            }
            Request::AdvisoryLock(lock, lookups) => {
                let profile = Profile {
                    bytes: size_of_val(&lookups[..]) + size_of_set(&lock.reads),
                    answer_bytes: prices.page(lock.snapshot) + prices.found_by(&lookups, lock.snapshot),
                    ..TURN.at(lock.snapshot)
                };
                (Self::Turn(Turn::AdvisoryLock(lock, lookups)), profile)
            }
            Request::Acquire(acquire) => {
                let lists = size_of_val(&acquire.ranges[..]) + size_of_val(&acquire.changed[..]);
                let profile = Profile {
                    bytes: size_of_needs(&acquire.needs) + size_of_set(&acquire.reads) + lists,
                    answer_bytes: prices.found(acquire.snapshot),
                    ..TURN.at(acquire.snapshot)
                };
                (Self::Turn(Turn::Acquire(acquire)), profile)
            }
            Request::PredicateLock(lock) => {
                let bytes =
                    size_of_set(&lock.reads) + size_of_rows(&lock.rows) + size_of_val(&lock.writes[..]);
                let profile =
                    Profile { reserves: true, may_grow_file: true, bytes, ..TURN.at(lock.snapshot) };
                (Self::Turn(Turn::PredicateLock(lock)), profile)
            }
            Request::Lock { seen, position, is_reclaimable } => {
                let profile = match &position {
                    Some(it) => Profile { bytes: size_of_set(&it.reads), ..TURN.at(it.snapshot) },
                    None => Profile { begins: true, ..TURN },
                };
                let profile = Profile { reserves: true, answer_bytes: opening(seen), ..profile };
                (Self::Turn(Turn::Lock { seen, position, is_reclaimable }), profile)
            }
            Request::LockFor { seen, roots } => {
                let (bytes, answer_bytes) = (size_of_set(&roots), opening(seen));
                let profile = Profile { begins: true, reserves: true, bytes, answer_bytes, ..TURN };
                (Self::Turn(Turn::LockFor { seen, roots }), profile)
            }
            Request::ConvertLock { seen } => {
                let profile = Profile { owed: Owed::ToPredicateHolder, answer_bytes: opening(seen), ..TURN };
                (Self::Turn(Turn::ConvertLock { seen }), profile)
            }
            Request::Protect(wanted) => {
                let sets = [&wanted.reads, &wanted.anchors, &wanted.trees.used, &wanted.trees.written];
                let profile =
                    Profile { bytes: sets.map(size_of_set).iter().sum(), ..TURN.at(wanted.snapshot) };
                (Self::Turn(Turn::Protect(wanted)), profile)
            }
            Request::ConfirmReservation => {
                (Self::Turn(Turn::Confirm), Profile { owed: Owed::ToAnyHolder, ..ABOUT_A_TURN })
            }
            Request::Reclaim(claim) => (Self::Turn(Turn::Reclaim(claim, None)), CLAIM),
            Request::ReclaimOn(claim, course) => (Self::Turn(Turn::Reclaim(claim, Some(course))), CLAIM),
            Request::ReclaimLock(_) => Self::of(Request::Reclaim(HeldLock::Nothing), served),

            Request::SetAside(wanted) => {
                let profile = Profile {
                    needs_the_present: true,
                    owed: Owed::ToAnyHolder,
                    bytes: size_of_set(&wanted.own),
                    answer_bytes: BROWSING_BYTES,
                    ..ABOUT_A_COMMIT.at(wanted.snapshot)
                };
                (Self::Commit(CommitStep::SetAside(wanted)), profile)
            }
            Request::Stage(batch) => Self::stage(batch, Staging::Replacing(Bases::default())),
            Request::StageFrom(batch, bases) => Self::stage(batch, Staging::Replacing(bases)),
            Request::CommitFrom(commit, conditions) => Self::save(commit, *conditions, prices),
            Request::CommitBy(commit, conditions, limit) => {
                Self::save_by(commit, *conditions, Expiry::at(limit), None, prices)
            }
            Request::CommitDated(commit, conditions, limit, dated) => Self::save_by(
                commit,
                *conditions,
                Expiry::at(limit),
                crate::clocks::witnesses::received(dated),
                prices,
            ),
            Request::StageNew(batch) => Self::stage(batch, Staging::Adding),
            Request::StageFrees(batch, pages) => Self::stage(batch, Staging::Freeing(*pages)),
            Request::Commit(commit) => Self::save(commit, Conditions::default(), prices),
            Request::CommitRows(commit, rows) => {
                Self::save(commit, Conditions { rows, ..Conditions::default() }, prices)
            }
            Request::CommitLocked(commit, rows) => {
                Self::save(commit, Conditions { rows, is_exclusive: true, ..Conditions::default() }, prices)
            }
            Request::CommitSequences(commit, rows, used) => Self::save(
                commit,
                Conditions { rows, sequences: Some(used), ..Conditions::default() },
                prices,
            ),
            Request::CommitDiscarding(commit, pages, rows, sequences) => Self::save(
                commit,
                Conditions { rows, sequences, discarded: Some(pages), ..Conditions::default() },
                prices,
            ),
            Request::Changed(from, to) => {
                let profile =
                    Profile { answer_bytes: BROWSING_BYTES, is_timed: false, ..ABOUT_A_COMMIT.at(from) };
                (Self::Commit(CommitStep::Changed(from, to)), profile)
            }
            Request::Resolve { id, snapshot, epoch } => {
                let profile = Profile { answer_bytes: BROWSING_BYTES, ..ABOUT_A_COMMIT.at(snapshot) };
                (Self::Commit(CommitStep::Resolve { id, snapshot, epoch }), profile)
            }

            Request::Renew => (Self::Notice(Notice::Renew), Profile { owed: Owed::ToAnyHolder, ..NOTICE }),
            Request::Heartbeat => (Self::Notice(Notice::Heartbeat), NOTICE),
            Request::GiveUp => (Self::Notice(Notice::GiveUp), Profile { access: Access::Read, ..NOTICE }),
            Request::PassLock(successor) => {
                (Self::Notice(Notice::PassLock(successor)), Profile { owed: Owed::ToAnyHolder, ..NOTICE })
            }
            Request::End { blamed } => {
                let access = if blamed.is_some() { Access::Write } else { Access::Read };
                (Self::Notice(Notice::End { blamed }), Profile { access, owed: Owed::ToAnyHolder, ..NOTICE })
            }
            Request::LetGo { is_ended } => {
                (Self::Notice(Notice::LetGo { is_ended }), Profile { owed: Owed::ToAnyHolder, ..NOTICE })
            }
            Request::ReportCosts(costs) => (Self::Notice(Notice::Costs(costs)), Profile::AT_ONCE),
            Request::Report(counts) => (Self::Notice(Notice::Report(counts)), NOTICE),
        }
    }

    fn stage(batch: Batch, staging: Staging) -> (Self, Profile) {
        let more = match &staging {
            Staging::Replacing(bases) => bases.bytes(),
            Staging::Adding => 0,
            Staging::Freeing(pages) => size_of_set(pages),
        };
        let profile = Profile {
            needs_the_present: true,
            owed: Owed::ToAnyHolder,
            bytes: size_of_batch(&batch) + more,
            is_timed: false,
            ..ABOUT_A_COMMIT.at(batch.snapshot)
        };
        (Self::Commit(CommitStep::Stage(batch, staging)), profile)
    }

    fn save(commit: Commit, conditions: Conditions, prices: Prices) -> (Self, Profile) {
        Self::save_by(commit, conditions, Expiry::NEVER, None, prices)
    }

    fn save_by(
        commit: Commit,
        conditions: Conditions,
        expiry: Expiry,
        writer_date: Option<WriterDate>,
        prices: Prices,
    ) -> (Self, Profile) {
        let Conditions { rows, sequences, discarded, is_exclusive, bases } = &conditions;
        let profile = Profile {
            // The application of one that insists on the exclusive lock hears if it fails.
            owed: if *is_exclusive { Owed::ToPredicateHolder } else { Owed::ToAnyHolder },
            may_grow_file: true,
            work: Some((Work::Commits, size_in_log(&commit, rows))),
            bytes: prices.commit(&commit, rows)
                + bases.bytes()
                + discarded.as_deref().map_or(0, size_of_set)
                + sequences.as_deref().map_or(0, |it| size_of_set(&it.pages) + it.row_bytes()),
            ..TURN.at(commit.footprint.snapshot)
        };
        (Self::Commit(CommitStep::Save { commit, conditions, expiry, writer_date }), profile)
    }

    /// That of the commit which it makes, if it makes one.
    pub fn footprint(&self) -> Option<&Footprint> {
        let Self::Commit(CommitStep::Save { commit, .. }) = self else { return None };
        Some(&commit.footprint)
    }
}
