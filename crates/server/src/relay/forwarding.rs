//! Splitting a request: the owner gets what it needs in order to decide, and what concerns only pages stays here.

use pagefold_format::{Page, PageNo, PageSet, Version};
use pagefold_history::Versions;
use pagefold_protocol::conditions::Conditions;
use pagefold_protocol::rows::{Acquire, AllocationKind, MOST_NEEDS, MOST_RANGES, Needs};
use pagefold_protocol::transaction::{Lookup, Request};
use pagefold_protocol::trunk::{self, StopwatchOffset};
use pagefold_protocol::{At, Handle};
use pagefold_sequencer::{Past, Precheck};

use crate::access::caller::Caller;
use crate::request::{CommitStep, Step, Turn};
use crate::served::{Asker, Decision};

/// A larger commit is left to the owner, which gives it a thread of its own if need be.
const MOST_PRECHECKED_BYTES: usize = 64 << 10;

/// What a relay keeps of a request that it has passed on, in order to finish its answer.
pub enum Kept {
    /// The owner answers in full.
    Nothing,
    /// The same, and the answer says whether the client may go on.
    Comparison,
    /// The same, and it says whether the caller has a reservation.
    Reservation(Handle),
    /// The same, for a request that can give it one.
    NewReservation(Handle),
    Begin(Asker),
    FirstStatement(Asker, Box<Needs>),
    LaterStatement(Asker, Box<Acquire>),
    /// With how far its cache is right.
    Commit(Handle, Option<Version>),
}

/// A step as the owner is to get it. `None` for one that a relay answers itself.
pub fn for_owner(step: &Request) -> Option<Request> {
    Some(match step {
        Request::Begin { at: At::Latest, writer_hints: None, .. }
        | Request::Fetch { .. }
        | Request::Prefetch { .. }
        | Request::LookUp { .. }
        | Request::FreePages(_) => return None,
        &Request::Begin { at: at @ At::Latest, seen, writer_hints, .. } => {
            Request::Begin { at, seen, writer_hints, lookups: Vec::new() }
        }
        &Request::BeginWriting { seen, writer_hints, ref needs, .. } => {
            Request::BeginWriting { seen, writer_hints, lookups: Vec::new(), needs: locks_of(needs).into() }
        }
        Request::Acquire(acquire) => Request::Acquire(Box::new(Acquire {
            needs: locks_of(&acquire.needs),
            reads: acquire.reads.clone(),
            ranges: acquire.ranges.clone(),
            changed: acquire.changed.iter().take(1).cloned().collect(),
            ..**acquire
        })),
        whole => whole.clone(),
    })
}

/// All that the sequencer uses of a statement's needs. The first key names its class.
fn locks_of(needs: &Needs) -> Needs {
    let keys = needs.keys.iter().take(MOST_NEEDS).enumerate();
    let keys = keys.filter(|(place, need)| *place == 0 || need.lock.is_some()).map(|(_, need)| need.clone());
    Needs { keys: keys.collect(), ids: needs.ids.clone(), cached: Vec::new() }
}

/// Does a commit's work on rows here, as far as the pages in memory allow. The owner repeats only what has changed since.
pub fn precheck(step: &Step, versions: &Versions) -> Option<trunk::Precheck> {
    let Step::Commit(CommitStep::Save { conditions: Conditions { rows, .. }, .. }) = step else {
        return None;
    };
    let (items, head) = (rows.ranges.len().max(rows.changes.len()), versions.head());
    ((1..=MOST_RANGES).contains(&items) && rows.changed_bytes() <= MOST_PRECHECKED_BYTES)
        .then(|| Precheck::new(rows, head.version, head.shape.page_size, &InMemory(versions)).into_sent())
}

struct InMemory<'a>(&'a Versions);

impl Past for InMemory<'_> {
    fn page(&self, number: PageNo, version: Version) -> Option<Page> {
        Some(self.0.cached(number, version)??.page)
    }

    fn changed(&self, from: Version, to: Version) -> Option<PageSet> {
        self.0.changed_lately(from, to)
    }
}

/// Puts a commit's times, which are on this server's stopwatch, on the owner's.
pub fn retime(step: &mut Request, offset: StopwatchOffset) {
    if let Request::CommitBy(_, _, limit) | Request::CommitDated(_, _, limit, _) = step {
        *limit = offset.limit(*limit);
    }
    if let Request::CommitDated(.., dated) = step {
        *dated = offset.dated(*dated);
    }
}

impl Kept {
    /// `None` for a notice, which gets no answer.
    pub fn of(caller: Caller, step: Step) -> Option<Self> {
        let asker = |seen, lookups: Vec<Lookup>| Asker { caller, seen, lookups };
        Some(match step {
            Step::Notice(_) => return None,
            Step::Turn(Turn::Begin { seen, lookups, .. }) => Self::Begin(asker(seen, lookups)),
            Step::Turn(Turn::BeginWithRows { seen, lookups, needs, .. }) => {
                Self::FirstStatement(asker(Some(seen), lookups), needs)
            }
            Step::Turn(Turn::Acquire(acquire)) => {
                Self::LaterStatement(asker(acquire.seen, Vec::new()), acquire)
            }
            Step::Turn(Turn::PredicateLock(_) | Turn::Lock { .. } | Turn::LockFor { .. }) => {
                Self::NewReservation(caller.handle)
            }
            Step::Turn(Turn::ConvertLock { .. } | Turn::Confirm | Turn::Reclaim(..)) => {
                Self::Reservation(caller.handle)
            }
            Step::Commit(CommitStep::Save { commit, .. }) => Self::Commit(caller.handle, commit.seen),
            Step::Turn(Turn::AdvisoryLock(..) | Turn::Protect(_)) | Step::Commit(_) | Step::Read(_) => {
                Self::Nothing
            }
        })
    }

    /// Whether the owner has nothing of its transaction yet, which may then as well take another way.
    pub fn begins(&self) -> bool {
        matches!(self, Self::Comparison | Self::Begin(_) | Self::FirstStatement(..) | Self::NewReservation(_))
    }

    /// Puts it together with the owner's decision. `None` if that is for another kind of request.
    pub fn join(self, decision: trunk::Decision) -> Option<(Decision, Asker)> {
        Some(match (self, decision) {
            (Self::Begin(asker), trunk::Decision::Begin(lock_hints)) => (Decision::Begin(lock_hints), asker),
            (
                Self::FirstStatement(asker, mut needs),
                trunk::Decision::FirstStatement { lock_hints, validation_mode, kinds, grant },
            ) => {
                match kinds {
                    Some(kinds) => set_kinds(&mut needs, kinds),
                    None => *needs = Needs::default(),
                }
                (Decision::FirstStatement { needs, lock_hints, validation_mode, grant }, asker)
            }
            (
                Self::LaterStatement(asker, mut acquire),
                trunk::Decision::LaterStatement { newest, kinds, grant },
            ) => {
                set_kinds(&mut acquire.needs, kinds);
                (Decision::LaterStatement { acquire, newest, grant }, asker)
            }
            _ => return None,
        })
    }
}

fn set_kinds(needs: &mut Needs, kinds: Vec<AllocationKind>) {
    needs.ids.iter_mut().zip(kinds).for_each(|(request, kind)| request.kind = kind);
}
