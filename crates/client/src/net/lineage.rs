//! The one history of a database that a process has seen. See [`pagefold_protocol::identity`].
//!
//! Version numbers and a database's id mean something only within a history: a store that is put back from a copy gives
//! the same out again. So all that the process keeps of a database belongs to a [`Lineage`]. No step of a transaction goes
//! to an owner, and no answer is taken from it, until it has shown that its history continues that one.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use pagefold_format::{DatabaseId, Epoch, PageNo, Version};
use pagefold_protocol::identity::{Comparison, OwnerId, ServerId};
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

/// Stands for one comparison over one link. A relay's answers count only for as long as that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof(u64);

#[derive(Default)]
struct State {
    /// The newest commit. Connections that were inherited through `fork` add theirs, until an owner has had them all.
    seen: Vec<Snapshot>,
    has_inherited: bool,
    /// The server of the owner that last had those, and its epoch if it has said. All that was seen since is that owner's.
    owner: Option<(ServerId, Option<Epoch>)>,
    /// The links that lead to that owner, directly or through a relay.
    links: Vec<(Weak<Link>, Proof)>,
    proofs: u64,
}

impl State {
    fn proof(&self, link: &Arc<Link>) -> Option<Proof> {
        self.links.iter().find(|(it, _)| it.as_ptr() == Arc::as_ptr(link)).map(|(_, proof)| *proof)
    }

    fn is_owner_at(&self, server: ServerId) -> bool {
        self.owner.is_some_and(|(it, _)| it == server)
    }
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
        state.proof(link).is_none().then(|| state.seen.clone())
    }

    pub(super) fn proof(&self, link: &Arc<Link>) -> Option<Proof> {
        lock(&self.state).proof(link)
    }

    /// Whether it has been, and the owner is on the link's own server.
    pub(super) fn is_owner_on(&self, link: &Arc<Link>) -> bool {
        let state = lock(&self.state);
        state.is_owner_at(link.server()) && state.proof(link).is_some()
    }

    /// Takes that owner's answer, and says whether the link may now be used. It may not if more has been seen than a new owner
    /// was `shown`. One that does not say who it is counts as new.
    pub(super) fn settle(
        &self,
        link: &Arc<Link>,
        shown: &[Snapshot],
        comparison: Comparison,
        by: Option<OwnerId>,
    ) -> bool {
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
        let is_known = by.zip(state.owner).is_some_and(|(by, (server, epoch))| {
            by.server == server && epoch.is_none_or(|it| it == by.epoch) && !state.has_inherited
        });
        if !is_known {
            if state.seen != shown {
                return false;
            }
            let seen = shown.iter().copied().max_by_key(|it| it.version).into_iter().collect();
            *state = State { seen, proofs: state.proofs, ..State::default() };
        }
        state.owner = Some(by.map_or((link.server(), None), |by| (by.server, Some(by.epoch))));
        state.links.retain(|(it, _)| it.strong_count() > 0);
        if state.proof(link).is_none() {
            state.proofs += 1;
            let proof = Proof(state.proofs);
            state.links.push((Arc::downgrade(link), proof));
        }
        true
    }

    /// Notes the newest commit that an answer tells of, and says whether the answer may be used. One from an earlier owner
    /// may not, since the present one was not shown what it says. A relay's comes with the proof under which it was asked.
    pub(super) fn accept(&self, link: &Arc<Link>, relayed: Option<Proof>, newest: Option<Snapshot>) -> bool {
        let mut state = lock(&self.state);
        let is_owners = relayed.map_or(state.is_owner_at(link.server()), |it| state.proof(link) == Some(it));
        if !is_owners || self.lost.get().is_some() {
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
        lock(&self.state).links.retain(|(it, _)| it.as_ptr() != Arc::as_ptr(link));
    }

    /// The same for a relay, unless its link has been proven again since. Says whether it has not.
    pub(super) fn withdraw(&self, proof: Proof) -> bool {
        lock(&self.state).links.extract_if(.., |(_, it)| *it == proof).count() > 0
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
            state.links.clear();
            state.has_inherited = true;
        }
    }
}
