//! What one SQLite connection keeps of a database, from opening it to closing it.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::{Epoch, Label};
use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::rows::ValidationMode;
use pagefold_protocol::transaction::{Request, Snapshot};

use crate::ahead::Ahead;
use crate::client::Process;
use crate::fallbacks::Fallbacks;
use crate::net::Remote;
use crate::post_commit::PostCommitCursor;
use crate::prefetch::Predictor;
use crate::read_set::ReadSet;
use crate::rows::{Opening, RowTransaction};
use crate::statement_prefetch::StatementPrefetcher;
use crate::turn::Turn;
use crate::view::View;
use crate::write_predictor::RetryState;
use crate::write_set::WriteSet;
use crate::{At, Client, Error, Purpose, Stats, Writers};

/// What to open.
#[derive(Clone, Debug)]
pub struct Target {
    /// The database's name.
    pub name: String,
    /// Its version. Anything but the latest is read-only.
    pub at: At,
    /// Whether to create it if it is missing.
    pub create: bool,
    /// Whether to refuse writes.
    pub read_only: bool,
}

/// A database seen as a file, one transaction at a time.
pub struct Connection {
    client: Client,
    pub(crate) process: Arc<Process>,
    pub(crate) remote: Remote,
    /// Whether it was opened in the past, and so keeps one snapshot for life.
    pub(crate) fixed: bool,
    pub(crate) read_only: bool,
    /// Whether its name may have been dropped before it was opened, which its first snapshot will tell.
    pub(crate) is_unproven: bool,
    pub(crate) staleness: Duration,
    pub(crate) writers: Writers,
    /// What the open transaction is for.
    pub(crate) purpose: Option<Purpose>,
    /// The version that it reads.
    pub(crate) snapshot: Snapshot,
    pub(crate) epoch: Epoch,
    pub(crate) view: View,
    pub(crate) read_set: ReadSet,
    pub(crate) predictor: Predictor,
    pub(crate) statement_prefetcher: StatementPrefetcher,
    pub(crate) ahead: Ahead,
    pub(crate) write_set: WriteSet,
    pub(crate) turn: Turn,
    /// Present if the open transaction may be validated by rows.
    pub(crate) rows: Option<Box<RowTransaction>>,
    /// What the owner last told a writer of this connection, or at first of this process, about rows.
    pub(crate) last_validation_mode: Option<ValidationMode>,
    /// Whether rows have failed the last transaction, so that the next one does without.
    pub(crate) retries_by_pages: bool,
    pub(crate) opening: Option<Opening>,
    pub(crate) fallbacks: Fallbacks,
    pub(crate) post_commit: Option<PostCommitCursor>,
    /// Why this transaction can no longer commit.
    pub(crate) failure: Option<Error>,
    pub(crate) retry_state: RetryState,
    pub(crate) quickest_answer: Duration,
    /// Whether the next transaction needs the file's true length and free list.
    pub(crate) wants_exact_view: bool,
    pub(crate) stats: Stats,
}

impl Connection {
    /// Opens a database, and learns its newest version.
    pub fn open(client: Client, target: Target) -> Result<Self, Error> {
        let mut connection = Self::open_lazily(client, target)?;
        connection.look()?;
        Ok(connection)
    }

    /// The same, but it may spare a round trip and leave the connection [unread](Self::is_unread).
    pub fn open_lazily(client: Client, target: Target) -> Result<Self, Error> {
        let (process, name, fixed) = (client.process()?, target.name.parse()?, target.at != At::Latest);
        let read_only = target.read_only || fixed;
        let create = target.create && !read_only;
        Remote::open(&process.network, &name, create, |remote, exists| {
            let mut connection = Self::new(client.clone(), process.clone(), remote, fixed, read_only);
            // A name that was looked up just now needs no second proof that its database exists. Nor does
            // opening depend on one, if a missing database would be made.
            connection.is_unproven = !exists && create && !connection.read_only;
            if fixed || !exists && !connection.is_unproven {
                match connection.take_snapshot(target.at, Purpose::Read, None, &mut || None) {
                    // An owner that is too busy for it is proof enough.
                    Err(Error::Busy(_)) if !fixed => {}
                    taken => taken?,
                }
                connection.end();
            }
            Ok(connection)
        })
    }

    fn new(client: Client, process: Arc<Process>, remote: Remote, fixed: bool, read_only: bool) -> Self {
        let (snapshot, last_validation_mode) =
            (Snapshot::default(), process.known_validation_modes.get(remote.database()));
        Self {
            client,
            process,
            read_only: read_only || !remote.is_writable(),
            remote,
            fixed,
            is_unproven: false,
            staleness: Duration::ZERO,
            writers: Writers::Many,
            purpose: None,
            snapshot,
            epoch: Epoch::default(),
            view: View::exact(snapshot.shape, 0),
            read_set: ReadSet::default(),
            predictor: Predictor::default(),
            statement_prefetcher: StatementPrefetcher::default(),
            ahead: Ahead::default(),
            write_set: WriteSet::over(snapshot.shape),
            turn: Turn::default(),
            rows: None,
            last_validation_mode,
            retries_by_pages: false,
            opening: None,
            fallbacks: Fallbacks::default(),
            post_commit: None,
            failure: None,
            retry_state: RetryState::default(),
            quickest_answer: Duration::MAX,
            wants_exact_view: false,
            stats: Stats::default(),
        }
    }

    /// What the database's owner understands. It is exact from a transaction's first answer until a failover.
    pub fn server_version(&self) -> ProtocolVersion {
        self.remote.version()
    }

    /// What this connection's commits keep beside their token's subject.
    pub fn note(&self) -> Option<&Label> {
        self.remote.note.as_ref()
    }

    /// Sets that, for the open transaction too, until it is set again.
    pub fn set_note(&mut self, note: Option<Label>) {
        self.remote.note = note;
    }

    /// Whether writes are refused.
    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    /// Lets a connection that was inherited through `fork` go on with sockets and a cache of the child's own.
    pub(crate) fn follow_fork(&mut self) -> Result<(), Error> {
        if !self.process.is_current() {
            self.process = self.client.process()?;
            self.remote = self.remote.reopen(&self.process.network);
            self.process.cache.start_at(self.remote.database(), self.latest().version);
            self.remote.pin_snapshot((self.fixed || self.purpose.is_some()).then_some(self.snapshot.version));
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.end();
        if self.process.is_current() {
            self.fallbacks.report(&mut self.remote);
        }
        if self.fixed && self.process.is_current() {
            self.remote.pin_snapshot(None);
            self.remote.tell(&Request::End { blamed: None });
        }
    }
}
