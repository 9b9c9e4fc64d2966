//! How far back into a fork's past a token may see.
//!
//! A version belongs to the database that made it. A token reads a fork's inherited versions only as far back as its scope
//! covers the databases that they came from. It always reads the version that was forked, which is the fork's first content,
//! but not who committed that.

use pagefold_access::Scope;
use pagefold_format::{Version, words};
use pagefold_history::{Error, History, Origin, Summary};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::audit::{Action, Inquiry};
use pagefold_protocol::{At, Refusal, Request, transaction};

/// One database's history, as the tokens of one scope may see it.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    pub history: &'a History,
    /// The latest origin that is outside the scope.
    foreign: Option<&'a Origin>,
}

impl<'a> Sight<'a> {
    pub fn of(history: &'a History, scope: &Scope) -> Self {
        let is_covered =
            |it: &Origin| it.name.as_ref().map_or(scope.is_everything(), |name| scope.covers(name));
        Self { history, foreign: history.origins().iter().rfind(|origin| !is_covered(origin)) }
    }

    /// Refuses a request that names a version or a time which is out of sight.
    pub fn admit(self, request: &Request) -> Result<(), Refusal> {
        let Some(Origin { last, time, .. }) = self.foreign else { return Ok(()) };
        let asked = match oldest_named(request) {
            At::Version(version) if version < *last => format!("version {version}"),
            At::Time(asked) if asked < *time => words::time(asked),
            _ => return Ok(()),
        };
        Err(Refusal::OutOfRange(format!(
            "{asked} is from before this database was forked from one outside the token's scope; for this token its \
             history begins with version {last}, at {}",
            words::time(*time)
        )))
    }

    /// No earlier version is in sight.
    pub fn first(self) -> Version {
        self.foreign.map_or(Version(0), |origin| origin.last)
    }

    /// The oldest version that can be opened.
    pub async fn oldest(self) -> Result<Version, Error> {
        Ok(self.history.oldest().await?.version.max(self.first()))
    }

    /// Takes the author off a commit of another scope's, and the proof, which can't be checked without the author.
    pub fn censor(self, summary: Summary) -> Summary {
        match summary.commit.version <= self.first() {
            true => Summary { commit: summary.commit, pages: summary.pages, ..Summary::default() },
            false => summary,
        }
    }
}

/// Takes out of a fork's entry in the cluster's log whichever of its two databases is outside the scope.
pub fn censor_fork(action: &mut Action, scope: &Scope) {
    let Some(child) = action.databases().nth(1) else { return };
    if !scope.covers(child) {
        action.detail = "to a database outside the token's scope".into();
    } else if let Some(child) = child.parse().ok().filter(|_| !scope.covers(action.database.as_str())) {
        (action.database, action.detail) = (child, "from a database outside the token's scope".into());
    }
}

/// The oldest version whose pages or commit a request has the owner read. There is no catch-all, so that each new request
/// gets a decision.
fn oldest_named(request: &Request) -> At {
    match request {
        Request::Transaction(_, _, step) | Request::Noted(_, _, _, step) => read_by_step(step),
        Request::Pin(_, _, snapshot) => At::Version(*snapshot),
        Request::Manage(_, chore) => read_by_chore(chore),
        Request::Authenticate(_) | Request::Probe(_) | Request::Cluster(_) => At::Latest,
    }
}

/// A writer's snapshot counts too, since its deltas are applied to that version's pages.
fn read_by_step(step: &transaction::Request) -> At {
    use transaction::Request::*;
    At::Version(match step {
        Begin { at, .. } => return *at,
        Fetch { snapshot, .. } | Prefetch { snapshot, .. } | LookUp { snapshot, .. } => *snapshot,
        FreePages(snapshot) | Resolve { snapshot, .. } => *snapshot,
        AdvisoryLock(lock, _) => lock.snapshot,
        Stage(batch) => batch.snapshot,
        Commit(commit) | CommitRows(commit, _) | CommitLocked(commit, _) => commit.footprint.snapshot,
        Acquire(acquire) => acquire.snapshot,
        PredicateLock(lock) => lock.snapshot,
        Lock { position: Some(position), .. } => position.snapshot,
        Lock { position: None, .. }
        | BeginWriting { .. }
        | ConvertLock { .. }
        | ReclaimLock(_)
        | Reclaim(_) => {
            return At::Latest;
        }
        Renew | GiveUp | End { .. } | Report(_) | ConfirmReservation | Heartbeat => return At::Latest,
    })
}

fn read_by_chore(chore: &Manage) -> At {
    use Manage::*;
    match chore {
        Log { from: at, .. } | Fork { at, .. } | Verify(at) => *at,
        Differences { from, to } | Inquire(Inquiry::Changed { from, to }) => At::Version(*from.min(to)),
        Inquire(Inquiry::Commits(versions)) => versions.iter().min().copied().map_or(At::Latest, At::Version),
        Inquire(Inquiry::Writers(_, version)) => At::Version(*version),
        Inquire(Inquiry::Trace(trace)) => At::Version(trace.oldest),
        // Their answers end where the sight does.
        Info
        | Inquire(Inquiry::Log { .. } | Inquiry::Timeline(_) | Inquiry::LastRecovered | Inquiry::Gaps) => {
            At::Latest
        }
        // A loan has the whole history, and so needs a token for all databases.
        Lend | RenewLoan { .. } => At::Latest,
        Activity | Drop | Discard | Hold(_) | VerifyIndexes | Retain(_) | Validation | Settings | Set(_) => {
            At::Latest
        }
        Move(_) | Collect(_) => At::Latest,
    }
}
