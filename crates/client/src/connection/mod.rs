//! What one SQLite connection keeps of a database, from opening it to closing it.

mod begin;
mod exclusive;
mod sparing;
mod statements;

use std::time::Duration;

use pagefold_format::header::Header;
use pagefold_format::{DatabaseId, Epoch, Label, PageSize, Timestamp, Version};
use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::transaction::{Request, Snapshot};
use pagefold_transaction::{FileState, Idle, Plan, RowTransaction, Start, Transaction};

use crate::advice::{Opening, TransactionAdvice};
use crate::busy::{BusyWait, NoWait};
use crate::context::{Reservation, TransactionContext};
use crate::net::{Hindrance, Remote};
use crate::reports::Report;
use crate::session::ClientSession;
use crate::{At, BusyHandler, Client, Error, Purpose, Statements, Stats, fill_standard_streams};

/// A reader keeps a few pages between its transactions only once it has met the same version so many more times.
const REPEATS_TO_KEEP: u32 = 4;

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
    /// Boxed, or each function that passes a new connection on would keep copies of it on the application's stack.
    session: Box<ClientSession>,
    state: State,
    /// Whether it was opened in the past, and so keeps one snapshot for life.
    fixed: bool,
    read_only: bool,
    /// Whether its name may have been dropped before it was opened, which its first snapshot will tell.
    is_unproven: bool,
    staleness: Duration,
    /// Whether the header that was last read is of a file whose pages can be renumbered.
    has_plain_pages: bool,
    expects_migration: bool,
    /// What its lineage said of that when [`Connection::take_doubt`] last looked.
    kept_from: Version,
    /// How many transactions in a row could have used what SQLite had cached for the one before.
    repeats: u32,
    kept_reads: pagefold_format::PageSet,
}

enum State {
    /// With a guess at what the statement needs that is about to begin a transaction.
    Idle(Idle, Option<Box<Opening>>),
    /// From SQLite's first lock to its last unlock, which may be after a commit.
    Active(Box<Active>),
}

/// All that lasts for one transaction.
struct Active {
    transaction: Transaction,
    reservation: Reservation,
    advice: TransactionAdvice,
    /// Whether it has made a commit whose outcome is unknown.
    is_in_doubt: bool,
}

impl Default for State {
    fn default() -> Self {
        let idle = Idle::new(|| {
            fill_standard_streams();
            // The file has no name, so a crash leaves nothing behind.
            Ok(Box::new(tempfile::tempfile()?))
        });
        Self::Idle(idle, None)
    }
}

impl State {
    fn into_idle(self) -> Idle {
        match self {
            Self::Idle(idle, _) => idle,
            Self::Active(active) => active.transaction.end(),
        }
    }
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
        let open = |remote: Remote, exists: bool| {
            let mut connection = Self {
                client: client.clone(),
                read_only: read_only || !remote.is_writable(),
                kept_from: remote.lineage().kept_from(),
                session: ClientSession::new(process.clone(), remote).into(),
                state: State::default(),
                fixed,
                is_unproven: false,
                staleness: Duration::ZERO,
                has_plain_pages: false,
                expects_migration: false,
                repeats: 0,
                kept_reads: Default::default(),
            };
            // A name that was looked up just now needs no second proof that its database exists. Nor does
            // opening depend on one, if a missing database would be made.
            connection.is_unproven = !exists && create && !connection.read_only;
            if fixed || !exists && !connection.is_unproven {
                let busy_handler: &mut dyn BusyHandler =
                    if fixed { &mut client.own_busy_handler() } else { &mut NoWait };
                match connection.take_snapshot(target.at, Purpose::Read, None, busy_handler) {
                    // The owner is overloaded or stuck. The first statement has a busy handler, and will find out.
                    Err(Error::Busy(_)) if !fixed => {}
                    taken => taken?,
                }
                connection.end();
            }
            Ok(connection)
        };
        // No busy handler is known yet. A name that would be made if it were missing can be looked up once there is one.
        let (network, mut no_handler) = (&process.network, || None);
        let mut wait = BusyWait::refusable(&mut no_handler, DatabaseId(0));
        let mut while_stuck = |why: &str| match create && network.has_other_work() {
            true => Err(Error::Busy(why.into())),
            false => wait.check(&Hindrance::Stuck(why.into()), network, || network.has_other_work()),
        };
        match Remote::open_unless(network, &name, create, &mut while_stuck, open) {
            Err(Error::Busy(_)) if create => open(Remote::unopened(network, &name), false),
            opened => opened,
        }
    }

    /// The open transaction.
    fn transaction(&self) -> Option<&Transaction> {
        if let State::Active(active) = &self.state { Some(&active.transaction) } else { None }
    }

    /// The open transaction, and what serves it in this process.
    pub(crate) fn active(&mut self) -> Option<(&mut Transaction, TransactionContext<'_>)> {
        self.transaction()?;
        self.follow_fork().ok()?;
        self.active_or_inherited()
    }

    /// The same, but after a `fork` it is served by the parent's state, which must not be touched. This is for ending it.
    fn active_or_inherited(&mut self) -> Option<(&mut Transaction, TransactionContext<'_>)> {
        let State::Active(active) = &mut self.state else { return None };
        let Active { transaction, reservation, advice, .. } = &mut **active;
        Some((
            transaction,
            TransactionContext { session: &mut self.session, advice, reservation, busy_handler: None },
        ))
    }

    /// The same, for what makes no sense without one.
    pub(crate) fn require_active(&mut self) -> Result<(&mut Transaction, TransactionContext<'_>), Error> {
        self.follow_fork()?;
        self.active_or_inherited()
            .ok_or_else(|| Error::Invalid("a write needs a transaction; do not turn locking off".into()))
    }

    fn file(&self) -> Option<&FileState> {
        self.transaction().map(Transaction::file)
    }

    fn rows(&self) -> Option<&RowTransaction> {
        self.transaction()?.rows()
    }

    /// Makes a transaction.
    fn activate(&mut self, start: Start, advice: TransactionAdvice) {
        let idle = std::mem::take(&mut self.state).into_idle();
        self.repeats = if idle.keeps_cache(&start) { self.repeats.saturating_add(1) } else { 0 };
        if self.repeats == 0 {
            self.session.predictor = Default::default();
        }
        let (transaction, reservation) = (idle.begin(start), Reservation::default());
        self.state = State::Active(Active { transaction, reservation, advice, is_in_doubt: false }.into());
    }

    /// Drops it, without a word to the owner.
    fn deactivate(&mut self) {
        self.state = State::Idle(std::mem::take(&mut self.state).into_idle(), None);
    }

    /// Whether the next transaction is likely to use the pages that SQLite has cached for the open one. If not, their memory
    /// is better given back at once, for whichever connection is used next.
    pub fn is_cache_worth_keeping(&self) -> bool {
        self.file().is_some_and(|file| {
            !file.is_writing() && (self.repeats >= REPEATS_TO_KEEP || !file.read_set().is_short())
        })
    }

    /// Drops the buffered writes and the snapshot.
    pub fn end(&mut self) {
        let (fixed, keeps_cache) = (self.fixed, self.is_cache_worth_keeping());
        let Some((transaction, mut context)) = self.active_or_inherited() else { return };
        let file = transaction.file();
        if context.session.process.is_current() {
            if let Some(Purpose::Unsure { statement, .. }) = context.advice.purpose {
                context.session.process.write_predictor.learn(statement, file.is_writing());
                if context.session.wants_exact_view && !file.is_writing() {
                    context.session.process.write_predictor.learn_of_inspection(statement);
                }
            }
            // A query that runs as a write starts, as in a trace callback, takes a snapshot that was meant for that write.
            if context.advice.purpose == Some(Purpose::Write) && !file.is_writing() {
                context.session.wants_exact_view |= context.advice.is_exact_by_request;
            }
            context.study(file);
            if let Some(rows) =
                transaction.rows().filter(|_| !file.is_writing() && !file.status().has_failed())
            {
                context.advice.rows.learn(context.session, file, rows);
            }
            context.session.remote.pin_snapshot(fixed.then_some(file.snapshot().version));
            context.session.report_counts_if_due();
        }
        context.release_turn();
        match keeps_cache {
            true => self.session.predictor.rest(),
            false => self.session.predictor = Default::default(),
        }
        self.deactivate();
    }

    /// Tells, between two transactions, that nothing is kept of what the last has read.
    pub fn forget_reads(&mut self) {
        if let State::Idle(idle, _) = &mut self.state {
            idle.forget_reads(&self.kept_reads);
            self.session.predictor = Default::default();
        }
    }

    /// Tells that a module may remember what has been read so far, whatever becomes of SQLite's cache.
    pub fn keep_reads(&mut self) {
        if let State::Idle(idle, _) = &self.state {
            self.kept_reads.clone_from(idle.reads());
        }
    }

    /// The file's length, as this transaction sees it.
    pub fn size(&self) -> u64 {
        match &self.state {
            State::Idle(idle, _) => idle.size(),
            State::Active(active) => active.transaction.file().size(),
        }
    }

    /// Reads from the file, and returns how many bytes it had. The rest of `buffer` is zeroed.
    ///
    /// Outside a transaction, as when SQLite peeks at the header on opening, this reads the last
    /// snapshot, or an empty file if there has been none. SQLite looks again once it has a lock.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        offset: u64,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<usize, Error> {
        self.session.remote.hold.iter().for_each(|hold| hold.note_activity());
        let is_peek = self.transaction().is_none();
        if is_peek {
            self.follow_fork()?;
            self.start(self.latest(), Purpose::Read, None, None, None);
        }
        let (transaction, context) = self.require_active()?;
        let result = transaction.read(
            buffer,
            offset,
            &mut TransactionContext { busy_handler: Some(busy_handler), ..context },
        );
        if let Some(header) = Some(&*buffer).filter(|_| offset == 0).and_then(Header::parse) {
            self.has_plain_pages = !header.is_opaque();
        }
        if is_peek {
            self.end();
        }
        result
    }

    /// Says that the transaction is about to write.
    pub fn begin_write(&mut self) -> Result<(), Error> {
        if self.read_only {
            return Err(Error::ReadOnly);
        }
        let (transaction, context) = self.require_active()?;
        let is_first = !transaction.file().is_writing();
        transaction.begin_write()?;
        context.session.process.write_predictor.note_write();
        context.advice.turn.is_large |= is_first && context.session.retry_state.needs_protection();
        Ok(())
    }

    /// Says that it did not begin with `BEGIN IMMEDIATE`, so that the process's other transactions may turn to writing too.
    pub fn note_unannounced_write(&self) {
        self.own_session().inspect(|session| session.process.write_predictor.note_unannounced_write());
    }

    /// Says that the open transaction is about to write much of the database.
    pub fn expect_bulk(&mut self) {
        if let Some((_, mut context)) = self.active() {
            context.expect_bulk();
        }
    }

    /// Says whether all of its statements have been heard of, and none [may show](crate::may_show_sequences) the sequences.
    pub fn set_hides_sequences(&mut self, hides_sequences: bool) {
        if let Some((transaction, _)) = self.active_or_inherited() {
            transaction.set_hides_sequences(hides_sequences);
        }
    }

    /// Says that one of them has opened a savepoint.
    pub fn note_savepoint(&mut self) {
        if let Some((transaction, _)) = self.active_or_inherited() {
            transaction.note_savepoint();
        }
    }

    /// Whether the transaction is a large one, and has yet to lock some of the trees of the statement that is starting.
    pub fn lacks_trees(&mut self) -> bool {
        self.active().is_some_and(|(transaction, context)| context.lacks_trees(transaction.file()))
    }

    /// Has it lock them. Its snapshot is more likely to move if SQLite's cache has been emptied.
    pub fn protect_ahead(&mut self, busy_handler: &mut dyn BusyHandler) {
        if let Some((transaction, context)) = self.active() {
            TransactionContext { busy_handler: Some(busy_handler), ..context }.protect_ahead(transaction);
        }
    }

    /// Says whether the next transaction may go on after the change of the schema that begins it.
    pub fn expect_migration(&mut self, is_migration: bool) {
        self.expects_migration = is_migration;
    }

    /// Buffers a write.
    pub fn write(&mut self, bytes: &[u8], offset: u64) -> Result<(), Error> {
        self.begin_write()?;
        self.check_growth(offset + bytes.len() as u64)?;
        let (transaction, mut context) = self.require_active()?;
        if context.session.remote.has_answered() {
            transaction.note_owed();
        }
        transaction.write(bytes, offset, &mut context)
    }

    /// Buffers a change of the file's length.
    pub fn truncate(&mut self, size: u64) -> Result<(), Error> {
        self.begin_write()?;
        let (transaction, mut context) = self.require_active()?;
        transaction.truncate(size, &mut context)
    }

    /// Drops the buffered writes, and keeps the snapshot and the read set.
    pub fn rollback(&mut self) {
        if let Some((transaction, mut context)) = self.active_or_inherited() {
            transaction.roll_back();
            context.release_turn();
        }
    }

    /// Saves the buffered writes. A failure repeats until [`Connection::end`], or at least the rollback.
    ///
    /// SQLite keeps its cache across a commit while a cursor is open. If the commit directly followed its
    /// snapshot, that cache is the new version, and the connection carries on from there. Otherwise it is
    /// in its *post-commit* state until the cursor closes: it can't write, and reads only what the others left alone.
    pub fn commit(&mut self, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        let Some(file) = self.file().filter(|file| file.written_count() > 0) else { return Ok(()) };
        let ready = file.status().check();
        let (transaction, mut context) = self.require_active()?;
        let plan = ready.and_then(|()| Plan::new(transaction, &mut context));
        if context.session.process.has_many_databases() {
            // The next request over this link may be far off.
            context.session.report_counts_if_due();
        }
        let result =
            plan.and_then(|plan| context.save(transaction, plan, busy_handler)).inspect_err(|error| {
                context.note_failure(transaction, error);
                transaction.fail(error.clone());
            });
        if let (Err(Error::Unknown(_)), State::Active(active)) = (&result, &mut self.state) {
            active.is_in_doubt = true;
        }
        result
    }

    /// Sets who is given the voucher of each attempt to commit, before that is sent.
    pub fn keep_vouchers(&mut self, keeper: Option<crate::VoucherKeeper>) {
        self.session.voucher_keeper = keeper;
    }

    /// Whether it has a snapshot that one of its own commits may or may not have followed.
    pub fn is_in_doubt(&self) -> bool {
        matches!(&self.state, State::Active(active) if active.is_in_doubt)
    }

    /// Fails if this transaction's view would not pass SQLite's integrity check. The next one's then will,
    /// and so will the next one's if none is open: the check may be what begins it.
    pub fn inspect(&mut self) -> Result<(), Error> {
        let Some((transaction, mut context)) = self.active() else {
            self.want_exact_view();
            return Ok(());
        };
        if let Some(sqlite) = context.session.statement_prefetcher.statements()
            && transaction.unpad(|from, to| sqlite.refit(from, to, true))
        {
            context.advice.turn.stay();
        }
        transaction.inspect(&mut context)
    }

    /// False if a read that has failed in this way may be one that is refused for as long as the transaction lasts.
    pub fn may_pass(&self, error: &Error) -> bool {
        !matches!(error, Error::Busy(_)) || !self.transaction().is_some_and(Transaction::is_post_commit)
    }

    /// Has the next transaction see the file's true length and free list.
    pub fn want_exact_view(&mut self) {
        self.session.wants_exact_view = true;
    }

    /// The same, if that was asked for the open one, which is failing before it has had the use of them.
    pub fn pass_on_exact_view(&mut self) {
        if let Some((_, context)) = self.active() {
            context.session.wants_exact_view |= context.advice.is_exact_by_request;
        }
    }

    /// Whether the open transaction sees a file that would fail SQLite's integrity check.
    pub fn is_padded(&self) -> bool {
        self.file().is_some_and(|file| !file.view().is_exact())
    }

    /// Whether no snapshot has been taken yet.
    pub fn is_unread(&self) -> bool {
        self.session.epoch == Epoch::default()
    }

    /// Learns the newest version, if no snapshot has been taken yet.
    pub fn look(&mut self) -> Result<(), Error> {
        if self.is_unread() {
            self.begin(Purpose::Read, &mut || None)?;
            self.end();
        }
        Ok(())
    }

    /// Whether an owner has been unable to confirm what the process had seen, since this was last asked. Whatever the caller
    /// has kept from earlier snapshots may then be of another history.
    pub fn take_doubt(&mut self) -> bool {
        let kept_from = self.session.remote.lineage().kept_from();
        std::mem::replace(&mut self.kept_from, kept_from) < kept_from
    }

    /// Tells its database from any that has had the same name.
    pub fn database(&self) -> DatabaseId {
        self.session.remote.database()
    }

    /// What looks after its database, with the same token, and that database's name.
    pub fn admin(&self) -> (crate::Admin, String) {
        (crate::Admin::new(self.client.clone()), self.session.remote.name().to_string())
    }

    /// The version that this connection last read or committed.
    pub fn version(&self) -> Version {
        self.latest().version
    }

    /// How many pages that version has.
    pub fn page_count(&self) -> u32 {
        self.latest().shape.page_count
    }

    /// How large they are.
    pub fn page_size(&self) -> PageSize {
        self.latest().shape.page_size
    }

    /// How many of those are free.
    pub fn free_count(&self) -> u32 {
        self.latest().shape.free_count
    }

    /// When that version was committed.
    pub fn time(&self) -> Timestamp {
        self.latest().time
    }

    fn latest(&self) -> Snapshot {
        match &self.state {
            State::Idle(idle, _) => idle.snapshot(),
            State::Active(active) => active.transaction.latest(),
        }
    }

    /// Lets the connection see the statements that it reads for, which spares round trips.
    pub fn watch(&mut self, statements: impl Statements + 'static) {
        self.session.statement_prefetcher.watch(statements);
    }

    /// What kept the last transaction from beginning: `stuck`, `overloaded`, `crowded` if it was refused early, or nothing.
    pub fn hindrance(&self) -> &'static str {
        self.session.hindrance
    }

    /// What this connection has cost so far.
    pub fn stats(&self) -> Stats {
        let traffic = self.session.remote.traffic;
        let (bytes_sent, bytes_received) = (traffic.bytes_sent, traffic.bytes_received);
        let (relayed, repeated_reads) = (traffic.relayed, traffic.repeated_reads);
        Stats {
            round_trips: traffic.round_trips,
            relayed,
            repeated_reads,
            bytes_sent,
            bytes_received,
            ..self.session.stats
        }
    }

    /// Whether the owner is new or overloaded, and should be spared what can wait.
    pub fn is_owner_pressed(&self) -> bool {
        self.session.remote.is_gate_narrow()
    }

    /// Tells the owner what its statements have cost, if that can be done at once.
    pub fn report_costs(&mut self, costs: crate::usage::Costs) {
        if self.session.process.is_current() {
            self.session.report(Report { costs, ..Report::default() });
        }
    }

    /// What the database's owner understands. It is exact from a transaction's first answer until a failover.
    pub fn server_version(&self) -> ProtocolVersion {
        self.own_session().map_or(ProtocolVersion::OLDEST, |session| session.remote.version())
    }

    /// What this connection's commits keep beside their token's subject.
    pub fn note(&self) -> Option<&Label> {
        self.session.remote.note.as_ref()
    }

    /// Sets that, for the open transaction too, until it is set again.
    pub fn set_note(&mut self, note: Option<Label>) {
        self.session.remote.note = note;
    }

    /// Whether it was opened at a time or a version.
    pub fn is_in_past(&self) -> bool {
        self.fixed
    }

    /// Whether writes are refused.
    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    /// The session, unless it is a parent's. Its locks may then be held by threads that this process does not have.
    fn own_session(&self) -> Option<&ClientSession> {
        Some(&*self.session).filter(|session| session.process.is_current())
    }

    /// Lets a connection that was inherited through `fork` go on with sockets and a cache of the child's own.
    fn follow_fork(&mut self) -> Result<(), Error> {
        if !self.session.process.is_current() {
            self.session.process = self.client.process()?;
            let remote = self.session.remote.reopen(&self.session.process.network);
            remote.lineage().inherit(self.latest());
            self.kept_from = Version::default();
            // As with the rest of the parent's state, dropping it is not safe.
            std::mem::forget(std::mem::replace(&mut self.session.remote, remote));
            self.session.process.cache.start_at(self.session.remote.lineage(), self.latest().version);
            let pinned = self.file().map(FileState::snapshot).or(self.fixed.then(|| self.latest()));
            self.session.remote.pin_snapshot(pinned.map(|snapshot| snapshot.version));
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.end();
        if self.session.process.is_current() {
            self.session.report_last();
        }
        if self.fixed && self.session.process.is_current() {
            self.session.remote.pin_snapshot(None);
            self.session.remote.tell(&Request::End { blamed: None });
        }
    }
}
