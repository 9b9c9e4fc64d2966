//! What a follower, a fenced source and a source in doubt refuse.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pagefold_format::{Timestamp, words};
use pagefold_history::{Error, Intake};
use pagefold_protocol::region::Promotion;
use pagefold_protocol::transaction::Answer;
use pagefold_protocol::{At, Refusal};

use super::{Guard, Region};
use crate::owner::Owner;
use crate::request::refusal;
use crate::request::reply::Reply;
use crate::request::{CommitStep, Read, Step, Turn};

const DOUBT: &str = "this cluster has been down or cut off, and takes no writes until it hears that its follower was not promoted; \
    run `pagefold follow` there, or `pagefold promote --follower-was-not-promoted` here";

/// What each owner has for this.
#[derive(Default)]
pub struct OwnerPart {
    /// It is set before the owner serves. If so, the sequencer is asked for no turn, and is not told of the mirror's commits.
    is_read_only: AtomicBool,
    pub(super) intake: tokio::sync::Mutex<Intake>,
}

impl OwnerPart {
    pub fn is_read_only(&self) -> bool {
        self.is_read_only.load(SeqCst)
    }
}

/// Keeps a commit from being acknowledged if another region may have taken over since it came in.
pub struct LastCheck {
    guard: Arc<Guard>,
    /// Whether the client asks what became of a commit. It takes no refusal of that for a word on the outcome.
    is_question: bool,
}

impl LastCheck {
    /// What to send in place of the news that it is saved. A client that gets no final answer can't even read.
    pub fn refusal(&self) -> Option<Refusal> {
        (!self.guard.is_sure()).then(|| match self.is_question && self.guard.has_lasting_doubt() {
            true => Refusal::OutOfRange(DOUBT.into()),
            false => Refusal::Abandoned,
        })
    }
}

impl Region {
    /// In a follower, up to when it has all of every database.
    pub async fn copied_through(&self) -> Result<Option<Timestamp>, Refusal> {
        if self.ties().followed().is_none() {
            return Ok(None);
        }
        Ok(Some(super::progress(&self.groups.first()).get().await?.unwrap_or_default()))
    }

    /// For an owner that has raised its epoch, and is about to serve, with the record that its group has had since. False if the database has to be opened once more.
    pub async fn prepare(
        self: &Arc<Self>,
        record: Option<super::Record>,
        owner: &Owner,
    ) -> Result<bool, Refusal> {
        if let Some(record) = record {
            owner.history().mirroring().close_for_mirror(record.closed);
        }
        let region = self.clone();
        let group = self.groups.number_of(owner.ownership().listing.id);
        owner.history().times().limit_times(Arc::new(move |time| region.admit_time(group, time)));
        owner.region.is_read_only.store(self.is_read_only.load(SeqCst), SeqCst);
        let is_mirror = owner.history().mirroring().mirrored_through().is_some();
        if is_mirror && self.ties().followed().is_none() {
            return self.promote(owner).await.map(|()| false);
        }
        Ok(!is_mirror || owner.region.is_read_only())
    }

    /// Makes a mirror an ordinary database, for its next owner.
    pub(super) async fn promote(&self, owner: &Owner) -> Result<(), Refusal> {
        let whole = match self.ties().promotion {
            Some(Promotion::Whole(date)) => Some(date),
            Some(Promotion::Partial) => None,
            None => {
                return Err(Refusal::Invalid("this is a follower's copy, and has not been promoted".into()));
            }
        };
        let promoted = owner.history().mirroring().promote(whole).await;
        owner.stop();
        promoted.map_err(refusal::of)
    }

    /// Stops an owner that began under other ties.
    pub fn unless_outdated(&self, owner: &Owner) -> Result<(), Refusal> {
        if owner.region.is_read_only() == self.is_read_only.load(SeqCst) {
            return Ok(());
        }
        owner.stop();
        Err(Refusal::NotOwner)
    }

    /// Gives back a step of a transaction as the owner is to carry it out, unless it has dealt with that itself.
    pub fn screen(&self, owner: &Arc<Owner>, step: Step, mut reply: Reply) -> Option<(Step, Reply)> {
        let is_question = matches!(step, Step::Commit(CommitStep::Resolve { .. }));
        reply.last_check =
            matches!(step, Step::Commit(_)).then(|| LastCheck { guard: self.guard.clone(), is_question });
        let refusal = match (self.unless_outdated(owner), owner.region.is_read_only(), step) {
            (Err(refusal), ..) => refusal,
            (_, false, Step::Commit(CommitStep::Save { .. })) if !self.guard.is_sure() => self.doubt(),
            (_, false, step)
            | (
                _,
                true,
                step @ (Step::Read(_) | Step::Notice(_) | Step::Commit(CommitStep::Resolve { .. })),
            ) => {
                return Some((step, reply));
            }
            // Many a transaction that begins as a writer only reads.
            (_, true, Step::Turn(Turn::Begin { seen, lookups, .. })) => {
                return Some((Step::Read(Read::Begin { at: At::Latest, seen, lookups }), reply));
            }
            (_, true, Step::Turn(Turn::BeginWithRows { seen, lookups, .. })) => {
                owner.promptly(reply, async move |owner| {
                    owner.reader().begin(Some(seen), None, lookups).await.map(as_for_lone_writer)
                });
                return None;
            }
            (_, true, Step::Turn(_) | Step::Commit(_)) => Refusal::ReadOnly,
        };
        reply.refuse(refusal);
        None
    }

    /// Fails unless an admin may change this owner's database.
    pub fn admit_change(&self, owner: &Owner) -> Result<(), Refusal> {
        self.unless_outdated(owner).and_then(|()| self.check_writable())
    }

    /// Leaves the outcome of such a change open if the cluster has been down since it began.
    pub fn confirm_change(&self) -> Result<(), Refusal> {
        self.guard.is_sure().then_some(()).ok_or(Refusal::Abandoned)
    }

    /// Fails unless a database that can't be opened may be dropped. In a follower that has it copied afresh.
    pub fn admit_drop_of_unopened(&self) -> Result<(), Refusal> {
        if self.ties().followed().is_some() { Ok(()) } else { self.check_writable() }
    }

    /// Fails for a time by which a follower that was promoted may have had commits of its own.
    fn admit_time(&self, group: u16, time: Timestamp) -> Result<(), Error> {
        if self.closed.lock().get(&group).is_some_and(|closed| time <= *closed) {
            Ok(())
        } else if self.ties.lock().is_fenced {
            Err(Error::OutOfRange(format!(
                "this cluster is fenced, and its follower may have taken its place by {}; ask that, or open a version",
                words::time(time)
            )))
        } else if self.guard.is_sure() {
            Ok(())
        } else {
            Err(Error::Unavailable(DOUBT.into()))
        }
    }

    /// Fails unless a name may be given out.
    pub async fn admit_name(&self) -> Result<(), Refusal> {
        self.refresh().await.and_then(|_| self.check_writable())
    }

    /// The same once it has been. A promotion that began meanwhile may have missed it.
    pub async fn confirm_name(&self) -> Result<(), Refusal> {
        if self.ties().follower.is_some() { self.admit_name().await } else { Ok(()) }
    }

    pub(super) fn check_writable(&self) -> Result<(), Refusal> {
        let ties = self.ties();
        match (ties.followed(), &ties.follower) {
            (Some(source), _) => Err(Refusal::Invalid(format!(
                "this cluster is a read-only follower of {}; make the change there, or run `pagefold promote`",
                source.url
            ))),
            (_, Some(follower)) if ties.is_fenced => Err(Refusal::Invalid(format!(
                "this cluster is read-only, since it was fenced to promote its follower at {}",
                follower.url
            ))),
            _ if self.guard.is_sure() => Ok(()),
            _ => Err(self.doubt()),
        }
    }

    fn doubt(&self) -> Refusal {
        Refusal::Later(DOUBT.into())
    }
}

fn as_for_lone_writer(answer: Answer) -> Answer {
    let Answer::Begun { snapshot, epoch, changes, lock_hints, found: pages, .. } = answer else {
        return answer;
    };
    Answer::BegunWriting {
        snapshot,
        epoch,
        changes,
        lock_hints,
        validation_mode: None,
        pages,
        grant: Default::default(),
    }
}
