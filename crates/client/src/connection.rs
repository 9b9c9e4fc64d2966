//! One SQLite connection's view of a database.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::{Epoch, Timestamp, Version};
use pagefold_protocol::transaction::{Advice, Answer, Loss, Request, Snapshot, Standing};
use serde::Serialize;

use crate::ahead::Ahead;
use crate::buffer::Buffer;
use crate::cache::{Head, Moment};
use crate::client::Process;
use crate::foresight::{Foresight, Occasion};
use crate::habits::Streak;
use crate::net::Remote;
use crate::prefetch::Predictor;
use crate::stranded::Stranded;
use crate::trail::Trail;
use crate::turn::Turn;
use crate::view::View;
use crate::{At, Client, Error};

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

/// What a transaction is expected to do. This is a hint for scheduling; safety never rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It only reads.
    Read,
    /// It writes.
    Write,
    /// It writes much of the database.
    Bulk,
    /// It began with a read, and may go on to write.
    Unsure {
        /// A hash of its first statement.
        statement: u64,
    },
}

/// How long the caller will wait for a turn.
pub trait Patience {
    /// Asked once a wait has lasted a while: how much longer, or `None` to stop waiting.
    fn more(&mut self) -> Option<Duration>;
}

impl<F: FnMut() -> Option<Duration>> Patience for F {
    fn more(&mut self) -> Option<Duration> {
        self()
    }
}

/// What a connection has cost so far.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Stats {
    /// Requests that were waited for.
    pub round_trips: u64,
    /// Bytes sent to servers.
    pub bytes_sent: u64,
    /// Bytes received from them.
    pub bytes_received: u64,
    /// Pages found in the process's cache.
    pub cache_hits: u64,
    /// Pages asked of a server.
    pub cache_misses: u64,
    /// Those of them that came before SQLite had asked for them.
    pub prefetched: u64,
    /// Those of these that it then asked for.
    pub prefetch_hits: u64,
    /// Pages that came because a statement's values led to them.
    pub foreseen: u64,
    /// Waits for a turn.
    pub waits: u64,
    /// Times that a running transaction's snapshot moved forward.
    pub snapshot_moves: u64,
    /// Commits that were saved.
    pub commits: u64,
    /// Commits that were refused for a conflict.
    pub conflicts: u64,
}

/// A database seen as a file, one transaction at a time.
pub struct Connection {
    client: Client,
    pub(crate) process: Arc<Process>,
    pub(crate) remote: Remote,
    /// Whether it was opened in the past, and so keeps one snapshot for life.
    fixed: bool,
    read_only: bool,
    staleness: Duration,
    /// What the open transaction is for.
    pub(crate) purpose: Option<Purpose>,
    /// The version that it reads.
    pub(crate) snapshot: Snapshot,
    pub(crate) epoch: Epoch,
    pub(crate) view: View,
    pub(crate) trail: Trail,
    pub(crate) predictor: Predictor,
    pub(crate) foresight: Foresight,
    pub(crate) ahead: Ahead,
    pub(crate) buffer: Buffer,
    pub(crate) turn: Turn,
    pub(crate) stranded: Option<Stranded>,
    /// Why this transaction can no longer commit.
    pub(crate) failure: Option<Error>,
    pub(crate) streak: Streak,
    pub(crate) quickest_answer: Duration,
    /// Whether the next transaction needs the file's true length and free list.
    pub(crate) wants_exact_view: bool,
    pub(crate) stats: Stats,
}

impl Connection {
    /// Opens a database through the client that the environment describes.
    pub fn open(target: Target) -> Result<Self, Error> {
        Self::open_with(Client::from_env()?, target)
    }

    /// Opens a database through `client`.
    pub fn open_with(client: Client, target: Target) -> Result<Self, Error> {
        let mut connection = Self::open_lazily(client, target)?;
        connection.look()?;
        Ok(connection)
    }

    /// The same, but it may spare a round trip and leave the connection [unread](Self::is_unread).
    pub fn open_lazily(client: Client, target: Target) -> Result<Self, Error> {
        let (process, fixed) = (client.process()?, target.at != At::Latest);
        let read_only = target.read_only || fixed;
        Remote::open(
            &process.network,
            &target.name.parse()?,
            target.create && !read_only,
            |remote, exists| {
                let snapshot = Snapshot::default();
                let mut connection = Self {
                    client: client.clone(),
                    process: process.clone(),
                    read_only: read_only || !remote.is_writable(),
                    remote,
                    fixed,
                    staleness: Duration::ZERO,
                    purpose: None,
                    snapshot,
                    epoch: Epoch::default(),
                    view: View::exact(snapshot.shape, 0),
                    trail: Trail::default(),
                    predictor: Predictor::default(),
                    foresight: Foresight::default(),
                    ahead: Ahead::default(),
                    buffer: Buffer::over(snapshot.shape),
                    turn: Turn::default(),
                    stranded: None,
                    failure: None,
                    streak: Streak::default(),
                    quickest_answer: Duration::MAX,
                    wants_exact_view: false,
                    stats: Stats::default(),
                };
                // A name that was looked up just now needs no second proof that its database exists.
                if fixed || !exists {
                    connection.take_snapshot(target.at, Purpose::Read, None, &mut || None)?;
                    connection.end();
                }
                Ok(connection)
            },
        )
    }

    /// Lets a reader take a snapshot that is up to this old, and so make no round trip. It still sees every
    /// commit of this process.
    pub fn accept_staleness(&mut self, staleness: Duration) {
        self.staleness = staleness;
    }

    /// Takes a snapshot.
    pub fn begin(&mut self, purpose: Purpose, patience: &mut dyn Patience) -> Result<(), Error> {
        self.follow_fork()?;
        self.end();
        if self.fixed {
            self.purpose = Some(Purpose::Read);
            return Ok(());
        }
        let standing = self.streak.standing(purpose, &self.process.habits).filter(|_| !self.read_only);
        if standing.is_none()
            && !self.staleness.is_zero()
            && let Some((snapshot, epoch)) = self.process.cache.head(self.remote.database(), self.staleness)
        {
            self.epoch = epoch;
            self.start(snapshot, purpose, None, None);
            return Ok(());
        }
        self.take_snapshot(At::Latest, purpose, standing, patience)
    }

    /// Says that the transaction is about to write.
    pub fn begin_write(&mut self) -> Result<(), Error> {
        match (self.read_only, self.purpose) {
            (true, _) => Err(Error::ReadOnly),
            _ if self.stranded.is_some() => Err(Stranded::error()),
            (_, None) => Err(Error::Invalid("a write needs a transaction; do not turn locking off".into())),
            _ => {
                self.turn.is_large |= !self.turn.is_writing && self.streak.needs_protection();
                self.turn.is_writing = true;
                Ok(())
            }
        }
    }

    /// Says that the open transaction is about to write much of the database.
    pub fn expect_bulk(&mut self) {
        self.turn.is_large = true;
    }

    /// Whether writes are refused.
    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    /// The file's length, as this transaction sees it.
    pub fn size(&self) -> u64 {
        self.buffer.size
    }

    /// Reads from the file, and returns how many bytes it had. The rest of `buffer` is zeroed.
    ///
    /// Outside a transaction, as when SQLite peeks at the header on opening, this reads the last
    /// snapshot, or an empty file if there has been none. SQLite looks again once it has a lock.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        offset: u64,
        patience: &mut dyn Patience,
    ) -> Result<usize, Error> {
        if self.purpose.is_some() {
            self.follow_fork()?;
            return self.read_file(buffer, offset, patience);
        }
        self.start(self.snapshot, Purpose::Read, None, None);
        let result = self.read_file(buffer, offset, patience);
        self.end();
        result
    }

    /// Buffers a write.
    pub fn write(&mut self, mut bytes: &[u8], mut offset: u64) -> Result<(), Error> {
        self.begin_write()?;
        self.follow_fork()?;
        self.keep_turn();
        let block_size = self.buffer.block_size.bytes();
        while !bytes.is_empty() {
            let (number, start) = self.buffer.locate(offset).ok_or_else(Error::too_large)?;
            let (part, rest) = bytes.split_at(bytes.len().min(block_size - start));
            let mut block = vec![0; block_size];
            if part.len() < block_size {
                self.read_file(&mut block, offset - start as u64, &mut || None)?;
            }
            block[start..][..part.len()].copy_from_slice(part);
            self.buffer
                .blocks
                .insert(number, block.into())
                .inspect_err(|error| self.failure = Some(error.clone()))?;
            (bytes, offset) = (rest, offset + part.len() as u64);
            self.buffer.size = self.buffer.size.max(offset);
        }
        Ok(())
    }

    /// Buffers a change of the file's length.
    pub fn truncate(&mut self, size: u64) -> Result<(), Error> {
        self.begin_write()?;
        self.buffer.truncate(size);
        Ok(())
    }

    /// Saves the buffered writes. A failure repeats until [`Connection::end`], or at least the rollback.
    ///
    /// SQLite keeps its cache across a commit while a cursor is open. If the commit directly followed its
    /// snapshot, that cache is the new version, and the connection carries on from there. Otherwise it is
    /// *stranded* until the cursor closes: it can't write, and reads only what the others left alone.
    pub fn commit(&mut self, patience: &mut dyn Patience) -> Result<(), Error> {
        if self.buffer.blocks.is_empty() {
            return Ok(());
        }
        let result = match &self.failure {
            Some(failure) => Err(failure.clone()),
            None if self.stranded.is_some() => Err(Stranded::error()),
            None => self.follow_fork().and_then(|()| self.plan()).and_then(|plan| self.save(plan, patience)),
        };
        result.inspect_err(|error| {
            if let (Error::Conflict { .. } | Error::Busy(_), Some(purpose)) = (error, self.purpose)
                && !std::mem::replace(&mut self.turn.has_lost, true)
            {
                self.stats.conflicts += 1;
                self.streak.lost(purpose, self.turn.is_large);
            }
            self.failure = Some(error.clone());
        })
    }

    /// Drops the buffered writes, and keeps the snapshot and the read set.
    pub fn rollback(&mut self) {
        self.buffer = Buffer::over(self.view.shape());
        // A conflict stands for as long as the snapshot does.
        self.failure.take_if(|failure| !matches!(failure, Error::Conflict { .. }));
        self.release_turn();
    }

    /// Drops the buffered writes and the snapshot.
    pub fn end(&mut self) {
        let Some(purpose) = self.purpose.take() else { return };
        if self.process.is_current() {
            if let Purpose::Unsure { statement } = purpose {
                self.process.habits.learn(statement, self.turn.is_writing);
            }
            self.study();
            self.remote.hold(self.fixed.then_some(self.snapshot.version));
        }
        self.rollback();
        self.failure = None;
        self.trail.release();
        self.predictor.rest();
        self.ahead = Ahead::default();
        if let Some(Stranded { saved, .. }) = self.stranded.take() {
            self.snapshot = saved;
            self.view = View::open(saved.shape, 0, self.view.change_counter());
        }
    }

    /// Fails if this transaction's view would not pass SQLite's integrity check. The next one's then will,
    /// and so will the next one's if none is open: the check may be what begins it.
    pub fn inspect(&mut self) -> Result<(), Error> {
        if self.stranded.is_some() {
            return Err(Stranded::error());
        }
        if self.purpose.is_some() && self.view.is_exact() {
            return Ok(());
        }
        self.wants_exact_view = true;
        if self.purpose.is_none() {
            return Ok(());
        }
        Err(Error::Busy(
            "a transaction that writes beside others cannot see the file's true length and free list".into(),
        ))
    }

    /// Whether no snapshot has been taken yet.
    pub fn is_unread(&self) -> bool {
        self.epoch == Epoch::default()
    }

    /// Learns the newest version, if no snapshot has been taken yet.
    pub fn look(&mut self) -> Result<(), Error> {
        if self.is_unread() {
            self.begin(Purpose::Read, &mut || None)?;
            self.end();
        }
        Ok(())
    }

    /// The version that this connection last read or committed.
    pub fn version(&self) -> Version {
        self.latest().version
    }

    /// When that version was committed.
    pub fn time(&self) -> Timestamp {
        self.latest().time
    }

    /// What this connection has cost so far.
    pub fn stats(&self) -> Stats {
        let traffic = self.remote.traffic;
        let (bytes_sent, bytes_received) = (traffic.bytes_sent, traffic.bytes_received);
        Stats { round_trips: traffic.round_trips, bytes_sent, bytes_received, ..self.stats }
    }

    /// The change counter in page 1 as SQLite last read or committed it; 0 for an empty database.
    pub fn change_counter(&self) -> u32 {
        if self.view.shape().page_count == 0 { 0 } else { self.view.change_counter() }
    }

    /// Makes `snapshot` the version that this connection reads.
    pub(crate) fn adopt(&mut self, snapshot: Snapshot) {
        self.snapshot = snapshot;
        self.remote.hold(Some(snapshot.version));
    }

    fn latest(&self) -> Snapshot {
        self.stranded.as_ref().map_or(self.snapshot, |stranded| stranded.saved)
    }

    fn take_snapshot(
        &mut self,
        at: At,
        purpose: Purpose,
        standing: Option<Standing>,
        patience: &mut dyn Patience,
    ) -> Result<(), Error> {
        let database = self.remote.database();
        let seen = self.process.cache.seen(database);
        // A writer may have to wait for its pages, and they may change meanwhile.
        let lookups = match seen.filter(|_| standing.is_none_or(|standing| standing.tentative)) {
            Some(seen) => self.lookups(Occasion::Begin, seen),
            None => Vec::new(),
        };
        let request = Request::Begin { at, seen, standing, lookups };
        let asked = Moment::now(database);
        let answer = match standing {
            Some(_) => self.await_turn(&request, patience)?,
            None => self.remote.ask(&request)?,
        };
        match answer {
            Answer::Begun { snapshot, epoch, changes, advice, first_pages, found } => {
                self.process.cache.advance(database, &changes);
                if at == At::Latest {
                    self.process.cache.confirm(database, Head { snapshot, epoch, asked });
                }
                self.epoch = epoch;
                self.start(snapshot, purpose, standing, advice);
                self.keep_ahead(found)?;
                first_pages
                    .into_iter()
                    .try_for_each(|(number, page)| self.receive_page(number, page).map(drop))
            }
            Answer::Lost(Loss::NoTurn) => Err(Error::no_turn()),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn start(
        &mut self,
        snapshot: Snapshot,
        purpose: Purpose,
        standing: Option<Standing>,
        advice: Option<Advice>,
    ) {
        let wants_exact_view =
            standing.is_some_and(|standing| std::mem::take(&mut self.wants_exact_view) || standing.alone);
        let advice = advice.filter(|_| snapshot.shape.page_count > 0 && !wants_exact_view);

        // SQLite drops its cache when the change counter differs, and we must see every page that a writer
        // reads. Between plain reads of one version the cache may stay, as the read set does: a backup that
        // is made in steps starts over whenever it is dropped.
        let is_unchanged = snapshot == self.snapshot
            && self.view.is_exact()
            // A commit that changed nothing is not saved, but may have added free pages to the view.
            && self.view.shape().page_count == snapshot.shape.page_count;
        if !is_unchanged || purpose != Purpose::Read || self.turn.is_writing {
            // SQLite may have added 1 itself, in a commit that failed.
            let change_counter = self.view.change_counter().wrapping_add(2);
            let view = match &advice {
                Some(advice) => View::open(snapshot.shape, advice.headroom, change_counter),
                None => View::exact(snapshot.shape, change_counter),
            };
            let earlier = std::mem::replace(&mut self.view, view);
            if let Some(free) = earlier.free_pages().filter(|_| is_unchanged && advice.is_none()) {
                self.view.set_free_pages(free.clone());
            }
            (self.trail, self.predictor) = Default::default();
        }
        self.turn = Turn::new(standing, advice);
        self.buffer = Buffer::over(self.view.shape());
        self.purpose = Some(purpose);
        self.adopt(snapshot);
    }

    /// Lets a connection that was inherited through `fork` go on with sockets and a cache of the child's own.
    fn follow_fork(&mut self) -> Result<(), Error> {
        if !self.process.is_current() {
            self.process = self.client.process()?;
            self.remote = self.remote.reopen(&self.process.network);
            self.process.cache.start_at(self.remote.database(), self.latest().version);
            self.remote.hold((self.fixed || self.purpose.is_some()).then_some(self.snapshot.version));
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.end();
        if self.fixed && self.process.is_current() {
            self.remote.hold(None);
            self.remote.tell(&Request::End { blamed: None });
        }
    }
}
