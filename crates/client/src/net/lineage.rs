//! The one history of a database that a process has seen. See [`pagefold_protocol::identity`].
//!
//! Version numbers and a database's id mean something only within a history: a store that is put back from a copy gives
//! the same out again. So all that the process keeps of a database belongs to a [`Lineage`]. No step of a transaction goes
//! to an owner, and no answer is taken from it, until it has shown that its history continues that one.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use pagefold_format::{DatabaseId, PageNo, Version};
use pagefold_protocol::identity::{Comparison, ServerId};
use pagefold_protocol::transaction::Snapshot;

use super::link::Link;
use crate::{Error, lock};

/// Tells a lineage from every other of this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LineageId(u64);

/// What a process has seen of one database.
pub struct Lineage {
    pub id: LineageId,
    pub database: DatabaseId,
    state: Mutex<State>,
    /// See [`Lineage::kept_from`].
    kept_from: AtomicU64,
    /// How often an owner has been unable to confirm what was seen.
    doubts: AtomicU64,
    /// The version that an owner turned out to lack. Nothing more is done in this lineage then.
    lost: OnceLock<Version>,
}

#[derive(Default)]
struct State {
    /// The newest commit. Connections that were inherited through `fork` add theirs, until an owner has had them all.
    seen: Vec<Snapshot>,
    /// The link over which an owner last had those.
    link: Weak<Link>,
    /// That owner's server.
    server: Option<ServerId>,
}

impl Lineage {
    pub fn new(database: DatabaseId) -> Arc<Self> {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let (id, (state, kept_from, doubts, lost)) =
            (LineageId(COUNT.fetch_add(1, SeqCst)), Default::default());
        Arc::new(Self { id, database, state, kept_from, doubts, lost })
    }

    /// Fails once the database has turned out to have another history. It takes no lock, which a fork could leave held.
    pub fn check(&self) -> Result<(), Error> {
        self.lost.get().map_or(Ok(()), |version| {
            Err(Error::Damaged(format!(
                "the database no longer has the version {version} that this process has seen, so its store was put \
                 back from a copy, or PAGEFOLD_URL now leads to one; open it again to go on with what it has"
            )))
        })
    }

    /// Pages that were cached for a version below this are of a history that no owner could confirm.
    pub fn kept_from(&self) -> Version {
        Version(self.kept_from.load(SeqCst))
    }

    pub(super) fn doubts(&self) -> u64 {
        self.doubts.load(SeqCst)
    }

    /// Fails for a snapshot of such a history. An owner can check a commit against a version that it has collected, and
    /// would take that for its own. `located_amid` is what [`Lineage::doubts`] said as an old version was asked for.
    pub(super) fn check_snapshot(&self, snapshot: Version, located_amid: Option<u64>) -> Result<(), Error> {
        if snapshot >= self.kept_from() || located_amid == Some(self.doubts()) {
            return Ok(());
        }
        let why = format!("the database no longer has version {snapshot}, at which this transaction began");
        Err(Error::Conflict { page: PageNo::FIRST, why })
    }

    /// What the owner on `link` has to be shown before it is used. `None` if it has been.
    pub(super) fn unproven(&self, link: &Arc<Link>) -> Option<Vec<Snapshot>> {
        let state = lock(&self.state);
        (state.link.as_ptr() != Arc::as_ptr(link)).then(|| state.seen.clone())
    }

    /// Takes that owner's answer, and says whether it may now be used. It may not if more has been seen than it was `shown`.
    pub(super) fn settle(&self, link: &Arc<Link>, shown: &[Snapshot], comparison: Comparison) -> bool {
        match comparison {
            Comparison::Continues => {}
            Comparison::Forgotten(version) => {
                self.doubts.fetch_add(1, SeqCst);
                self.kept_from.fetch_max(version.next().0, SeqCst);
            }
            Comparison::Diverged(version) => {
                self.lost.get_or_init(|| version);
                return false;
            }
        }
        let mut state = lock(&self.state);
        let is_settled = state.seen == shown;
        if is_settled {
            let seen = shown.iter().copied().max_by_key(|it| it.version).into_iter().collect();
            *state = State { seen, link: Arc::downgrade(link), server: Some(link.server()) };
        }
        is_settled
    }

    /// Notes the newest commit that an answer tells of, and says whether the answer may be used. One from an earlier owner
    /// may not, since the present one was not shown what it says.
    pub(super) fn accept(&self, link: &Link, newest: Option<Snapshot>) -> bool {
        let mut state = lock(&self.state);
        if state.server != Some(link.server()) || self.lost.get().is_some() {
            return false;
        }
        match (state.seen.first_mut(), newest) {
            (Some(seen), Some(newest)) if newest.version > seen.version => *seen = newest,
            (None, Some(newest)) => state.seen.push(newest),
            _ => {}
        }
        true
    }

    /// Notes that the owner on `link` has gone. If another comes there, it has to compare again.
    pub(super) fn doubt(&self, link: &Arc<Link>) {
        let mut state = lock(&self.state);
        if state.link.as_ptr() == Arc::as_ptr(link) {
            state.link = Weak::new();
        }
    }

    /// Its like for a forked child, if it is of a history that the database has lost.
    pub(super) fn if_lost(&self) -> Option<Arc<Self>> {
        let (version, lineage) = (*self.lost.get()?, Self::new(self.database));
        lineage.lost.get_or_init(|| version);
        Some(lineage)
    }

    /// Has the owner also compare what a connection saw before a `fork`.
    pub fn inherit(&self, snapshot: Snapshot) {
        let mut state = lock(&self.state);
        if snapshot != Snapshot::default() && !state.seen.contains(&snapshot) {
            state.seen.push(snapshot);
            state.link = Weak::new();
        }
    }
}
