//! The SQLite connection that a file belongs to, as its public API shows it.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::iter;
use std::marker::PhantomData;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::ptr::{self, NonNull, null_mut};
use std::sync::Arc;

use pagefold_bytecode::{Unsupported, Value};
use pagefold_callbacks::{HostView, StatementView, sql};
use pagefold_client::{IndexRecipe, Obstacle, Statements, TreeSet};
use pagefold_format::{Key, Shape};

use crate::api::{Api, optional};
use crate::database::Database;
use crate::internals::{Counters, ForeignCode, Internals, Listing, Pager};
use crate::programs::Compiled;
use crate::query::{Calculator, Query};
use crate::{calls, exclusive, ffi, file, internals, running, scouting, trace, tripwire, values};

/// A statement that is longer than this with its values written out is not looked into.
const LONGEST_EXPANSION: usize = 8 << 10;
/// Nor is one that takes more memory than this, which counts the values that SQLite has copied.
const LARGEST_STATEMENT: c_int = 256 << 10;
/// The last release that is known to drop a half-loaded schema beside a cursor.
const LAST_TO_DROP_SCHEMA_AT_ONCE: c_int = 3_051_999;
/// The last release whose FTS5 may write as any statement's savepoint is released.
const LAST_TO_FLUSH_AT_RESETS: c_int = 3_043_999;

/// A file's connection. It is only used from inside the file's methods, where SQLite holds the
/// connection's mutex, so no statement or schema can go away meanwhile.
#[derive(Clone, Copy)]
pub struct Host {
    api: Api,
    /// SQLite keeps this pointing at the connection that is using the file.
    db: *const *mut ffi::Db,
    file: *mut ffi::File,
}

/// A statement that has been stepped and is not finished.
#[derive(Clone, Copy)]
pub struct Statement<'a> {
    api: Api,
    raw: *mut ffi::Stmt,
    _lifetime: PhantomData<&'a Host>,
}

/// One of a connection's databases: main, temp, or an attached one.
#[derive(Clone, Copy)]
pub struct Schema<'a> {
    host: &'a Host,
    /// A C string, whose length is seldom needed.
    name: NonNull<c_char>,
    file: *mut ffi::File,
}

impl Host {
    /// `db` is the argument of `SQLITE_FCNTL_PDB` on `file`, which must outlive the result. This arms the tripwire.
    pub unsafe fn new(api: Api, db: *const *mut ffi::Db, file: *mut ffi::File) -> Option<Self> {
        let host = (!db.is_null()).then_some(Self { api, db, file }).inspect(Self::arm_tripwire)?;
        // SAFETY: SQLite holds the connection's mutex, and is opening the file.
        unsafe { tripwire::watch_preparations(api, host.db()) };
        Some(host)
    }

    fn db(&self) -> *mut ffi::Db {
        // SAFETY: the pointer lives as long as the file.
        unsafe { *self.db }
    }

    pub fn counters(&self) -> Counters {
        // SAFETY: the connection is open.
        unsafe { Counters::of(self.api, self.db()) }
    }

    pub fn length_limit(&self) -> usize {
        const SQLITE_LIMIT_LENGTH: i32 = 0;
        // SAFETY: the connection is open, and a negative value leaves the limit as it is.
        unsafe { self.api.limit(self.db(), SQLITE_LIMIT_LENGTH, -1) as usize }
    }

    pub fn can_restore_counters(&self) -> bool {
        Internals::of(self.api).has_counters()
    }

    /// Why none of this SQLite's statements can be given a dry run.
    pub fn obstacle(&self) -> Option<Obstacle> {
        Internals::of(self.api).obstacle()
    }

    /// Shows `visit` a statement of our own, which is never run. The file must not be in use, since this may come back to it.
    pub fn with_prepared<T>(&self, sql: &[u8], visit: impl FnOnce(Statement<'_>) -> T) -> Option<T> {
        // SAFETY: the connection is open, and the query outlives the visit.
        unsafe {
            let query = Query::prepare(self.api, self.db_for_statement(), sql)?;
            Some(visit(Statement::new(self.api, query.raw())))
        }
    }

    /// The connection, for a statement of our own.
    fn db_for_statement(&self) -> *mut ffi::Db {
        calls::note_own_statement(self.db());
        self.db()
    }

    /// Whether no statement or blob has been used on the connection since [`Statement::mark_connection`].
    pub fn has_mark(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { self.api.errcode(self.db()) == ffi::RANGE }
    }

    pub fn calculator(&self) -> Calculator {
        Calculator::new(self.api)
    }

    /// Starts or stops hearing of each row. Only for the trace callback, which shows that it is still ours.
    pub fn trace_rows(&self, is_wanted: bool) {
        // SAFETY: the connection is open.
        unsafe { trace::hear_rows(self.api, self.db(), is_wanted) }
    }

    /// Puts our trace callback in front of any that the application has set. Says whether that was needed, and done.
    pub fn listen_again(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { trace::listen_again(self.api, self.db(), self) }.is_some()
    }

    /// Has each step look whether that is needed, if it can.
    pub fn arm_tripwire(&self) {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { tripwire::arm(self.api, self.db()) }
    }

    /// Has the authorizer see where each `BEGIN` comes from. One that was removed is put back if no statement runs.
    pub fn watch_begins(&self, source: &mut internals::BeginSource, is_idle: bool) {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe {
            source.watch(self.api, self.db());
            is_idle.then(|| tripwire::watch_preparations(self.api, self.db()));
        }
    }

    /// Whether Python's driver is known to have written the `BEGIN` that is starting.
    pub fn has_own_begin(&self, source: &mut internals::BeginSource) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { source.is_drivers_own(self.api, self.db()) }
    }

    /// Whether each step does.
    pub fn has_tripwire(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { tripwire::is_armed(self.api, self.db()) }
    }

    /// Whether a step may have run, and ended, without doing so.
    pub fn may_have_missed_steps(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        !unsafe { tripwire::is_set(self.api, self.db()) }
    }

    /// Sees to it that a reset is heard even if the trace callback is replaced before it. False if that can't be done.
    pub fn insist_on_resets(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { tripwire::insist_on_resets(self.api, self.db()) }
    }

    /// Whether FTS5 writes out its changes as each statement ends, so that a failed reset rolls the transaction back.
    pub fn flushes_at_resets(&self) -> bool {
        // SAFETY: every version has this function.
        unsafe { self.api.libversion_number() <= LAST_TO_FLUSH_AT_RESETS }
    }

    /// SQLite is being told of a failure. If it was checking its schema for a statement that does not fit that, the
    /// statement fails in this way too.
    pub fn fail_preparation(&self, code: c_int) {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { internals::replace_error(self.api, self.db(), code) }
    }

    /// False if it is known that no statement is being prepared.
    pub fn may_be_preparing(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { internals::is_preparing(self.api, self.db()) != Some(false) }
    }

    /// Whether SQLite may be making that check, and the statement could not be made to fail so.
    pub fn may_keep_stale_error(&self) -> bool {
        self.is_between_statements() && !Internals::of(self.api).can_replace_errors(self.api)
    }

    /// Has a reset look too, for as long as a write that gives rows is open, other than one that is `ending`.
    pub fn watch_resets(&self, ending: Option<usize>) {
        let is_wanted = self.running().any(|it| it.writes() && it.returns_rows() && Some(it.id()) != ending);
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { tripwire::watch_resets(self.api, self.db(), is_wanted) }
    }

    /// Whether our callback can be put in front with this SQLite.
    pub fn can_listen_again(&self) -> bool {
        Internals::of(self.api).trace_hook().is_some()
    }

    /// The same, once we have looked for a way even in a process that otherwise keeps out of SQLite's memory.
    pub fn learn_to_listen_again(&self) -> bool {
        Internals::of(self.api).prove_trace_hook(self.api)
    }

    /// Whether its statements are known to be heard.
    pub fn is_heard(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { trace::is_heard(self.api, self.db()) }
    }

    /// Whether its statements go unheard, if that can be learned.
    pub fn is_unheard(&self) -> Option<bool> {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { trace::is_unheard(self.api, self.db(), self) }
    }

    /// Whether SQLite may call the application in the middle of any statement.
    pub fn has_hook(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { Internals::of(self.api).has_hook(self.db()) }
    }

    /// Whether the application may be told of each commit or rollback.
    pub fn has_ending_hook(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { Internals::of(self.api).has_ending_hook(self.db()) }
    }

    /// Whether a callback of the application's is being told of a statement's end, which its step has yet to report.
    /// `stepping` is the statement that was heard to start and not to end.
    pub fn is_in_profile_callback(&self, stepping: Option<usize>) -> bool {
        let place = Internals::of(self.api).trace_hook();
        let is_untold = |it: Statement<'_>| {
            // SAFETY: SQLite holds the connection's mutex.
            place.map_or(stepping == Some(it.id()), |place| unsafe { place.is_timed(it.raw) })
        };
        // SAFETY: SQLite holds the connection's mutex.
        let may_be_profiled = unsafe { trace::may_be_profiled(self.api, self.db()) };
        // A callback that has just removed itself was called before we heard of that end.
        (may_be_profiled || stepping.is_some()) && self.prepared().any(|it| is_untold(it) && !it.is_running())
    }

    /// Whether no code of the application's runs between the start and the end of a statement that calls no function.
    pub fn is_sure_to_hear_end(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        !self.has_own_trace() && !self.has_hook() && !unsafe { trace::may_be_profiled(self.api, self.db()) }
    }

    /// Whether the application is known to have set a trace callback. Some statements may then have gone unheard.
    pub fn has_own_trace(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { trace::was_replaced(self.api, self.db()) }
    }

    /// Has SQLite write out its dirty pages and forget those that no cursor holds. This comes back to the file.
    pub fn empty_cache(&self) -> bool {
        // SAFETY: the connection is open.
        let is_flushed = unsafe { self.api.db_cacheflush(self.db()) } == ffi::OK;
        self.release_memory();
        is_flushed
    }

    /// Has SQLite forget the clean pages that no cursor holds.
    pub fn release_memory(&self) {
        // SAFETY: the connection is open.
        unsafe { self.api.db_release_memory(self.db()) };
    }

    /// Has its modules forget what they keep for as long as `data_version` stays. False if that can't be done.
    pub fn change_data_version(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        self.index() == Some(0) && unsafe { internals::change_data_version(self.api, self.db()) }
    }

    /// Whether the transaction has broken a foreign key and not yet mended it.
    pub fn has_violations(&self) -> bool {
        self.status(ffi::DBSTATUS_DEFERRED_FKS) != 0
    }

    /// Whether a statement's program is known to write this file.
    pub fn is_written_by(&self, statement: Statement<'_>) -> bool {
        let known = Internals::of(self.api).layout().zip(self.index());
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        known.is_some_and(|(layout, index)| unsafe { layout.writes_database(statement.raw, index) })
    }

    /// The trees of this file that a statement uses, if that can be told.
    pub fn trees_of(&self, statement: Statement<'_>) -> Option<TreeSet> {
        self.trees_of_all(iter::once(statement))
    }

    fn trees_of_all<'a>(&self, mut statements: impl Iterator<Item = Statement<'a>>) -> Option<TreeSet> {
        let (layout, index, mut trees) =
            (Internals::of(self.api).layout()?, self.index()?, TreeSet::default());
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        statements.all(|it| unsafe { layout.add_trees(it.raw, index, &mut trees) }).then_some(trees)
    }

    /// What it takes to build the same index as a statement does in this file, if that can be done.
    pub fn recipe_of(&self, statement: Statement<'_>) -> Option<IndexRecipe> {
        crate::index_build::recipe(self.api, statement, self.index()?, self.autocommit())
    }

    /// This file's place among the connection's databases.
    fn index(&self) -> Option<usize> {
        let own = self.schema()?;
        // SAFETY: the connection is open, and SQLite holds its mutex.
        unsafe { names(self.api, self.db()).position(|name| name == own.name()) }
    }

    fn status(&self, which: c_int) -> c_int {
        // SAFETY: the connection is open.
        unsafe { status(self.api, self.db(), which) }
    }

    pub fn restore_counters(&self, counters: Counters) {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { counters.restore(self.api, self.db()) }
    }

    /// Only for the trace callback, which may run statements, or for one that touches no file.
    pub fn execute(&self, sql: &CStr) {
        // SAFETY: the connection is open.
        self.past_authorizer(|| unsafe {
            self.api.exec(self.db_for_statement(), sql.as_ptr(), null_mut(), null_mut(), null_mut())
        });
    }

    /// Prepares statements of our own without asking the application's authorizer, if that can be done. A driver may keep
    /// what that throws, and raise it after a statement that has been saved.
    fn past_authorizer<T>(&self, prepare: impl FnOnce() -> T) -> T {
        match Internals::of(self.api).spare_hook(internals::SpareHook::Authorizer) {
            // SAFETY: SQLite holds the connection's mutex.
            Some(place) => unsafe { place.put_aside(self.db(), prepare) },
            None => prepare(),
        }
    }

    pub fn log(&self, code: c_int, text: &str) {
        self.api.log(code, text);
    }

    /// Makes every statement fail, until none is running.
    pub fn interrupt(&self) {
        // SAFETY: the connection is open.
        unsafe { self.api.interruptx(self.db()) }
    }

    /// Whether an interruption would be ours alone, and could be taken back.
    pub fn can_take_back_interruption(&self) -> bool {
        Internals::of(self.api).interruption().is_some() && !self.is_interrupted()
    }

    pub fn take_back_interruption(&self) {
        // SAFETY: the connection is open.
        Internals::of(self.api).interruption().inspect(|place| unsafe { place.take_back(self.db()) });
    }

    /// The connection's open databases, main first.
    pub fn schemas(&self) -> impl Iterator<Item = Schema<'_>> {
        // SAFETY: the connection is open.
        unsafe { databases(self.api, self.db()) }.map(|(name, file)| Schema { host: self, name, file })
    }

    /// The address of the main database's file, unless that is this one.
    pub fn other_main_file(&self) -> Option<usize> {
        self.schemas().next().filter(|main| !main.is_this_file()).map(|main| main.file.addr())
    }

    /// The connection's open databases other than this file.
    pub fn others(&self) -> impl Iterator<Item = Schema<'_>> {
        self.schemas().filter(|schema| !schema.is_this_file())
    }

    /// Whether the connection has no other database but `temp`.
    pub fn is_alone(&self) -> bool {
        self.others().all(|other| other.is_temp())
    }

    /// Whether it has another file that it may write, be that Pagefold's or a local one.
    pub fn has_other_writable_file(&self) -> bool {
        self.others().any(|other| other.is_writable_file())
    }

    /// This file's database. There is none under a VFS shim, since SQLite knows only the shim's file.
    pub fn schema(&self) -> Option<Schema<'_>> {
        self.schemas().find(Schema::is_this_file)
    }

    /// This file's pager, unless we must keep out of SQLite's memory.
    pub fn pager(&self) -> Option<Pager> {
        // SAFETY: the file is that database's, and SQLite holds the connection's mutex.
        unsafe { Pager::find(self.api, self.db(), self.schema()?.name(), self.file) }
    }

    /// Whether the main database is not Pagefold's, so that no file of ours is shown a pragma that names no database.
    pub fn has_foreign_main(&self) -> bool {
        self.schemas().next().is_some_and(|main| !main.is_pagefold())
    }

    /// Whether the main database is a file, be it Pagefold's. SQLite makes no super-journal otherwise.
    pub fn has_main_file(&self) -> bool {
        self.schemas().next().is_some_and(|main| main.is_shared_file())
    }

    /// The local files that commit before this one. In WAL mode, or with no journal, nothing can undo that.
    pub fn earlier_files(&self) -> impl Iterator<Item = Schema<'_>> {
        self.schemas().take_while(|schema| !schema.is_this_file()).filter(Schema::is_local_file)
    }

    /// Whether SQLite would abort the process if this file's commit were busy. With `SQLITE_DEBUG` it asserts that none of
    /// several is, and that a database in memory is not committed again when `COMMIT` is repeated.
    pub fn forbids_busy_sync(&self) -> bool {
        self.shared_or_earlier().any(|other| other.is_writing()) && self.api.has_option(c"DEBUG")
    }

    /// Whether that may come to be so. The lock must then be taken as the first page is written, since SQLite tells of no
    /// later one before the sync.
    pub fn may_forbid_busy_sync(&self) -> bool {
        self.shared_or_earlier().next().is_some() && self.api.has_option(c"DEBUG")
    }

    /// The other files, and the databases of any kind that commit before this one.
    fn shared_or_earlier(&self) -> impl Iterator<Item = Schema<'_>> {
        let earlier = self.schemas().take_while(|schema| !schema.is_this_file());
        self.others().filter(Schema::is_shared_file).chain(earlier)
    }

    /// How many others there are, unless one of them is in a transaction.
    pub fn idle_others(&self) -> Option<usize> {
        self.others().try_fold(0, |count, other| other.is_idle().then_some(count + 1))
    }

    /// Applies a pragma to this file's database, of the kind that acts as it is prepared. The file must not be
    /// in use, since this comes back to it.
    ///
    /// Returns SQLite's code. After `sqlite3_interrupt`, it prepares nothing while a statement is running.
    pub fn set_pragma(&self, pragma: &str) -> c_int {
        let is_marked = self.has_mark() && self.only_running().is_some();
        let (statement, code) = self.prepare(|schema| format!("PRAGMA {schema}.{pragma}"));
        // SAFETY: the statement is ours alone, and SQLite takes a null one. It has not run, so its end leaves the mark.
        unsafe {
            // The running statement may have failed by now, and marking through it would drop its extended code.
            // Without the mark it is only not run again.
            if is_marked && !statement.is_null() {
                Statement::new(self.api, statement).mark_connection();
            }
            self.api.finalize(statement);
        }
        code
    }

    /// Runs a pragma in the same way. An error shows again in the connection's next read.
    pub fn run_pragma(&self, pragma: &str) -> c_int {
        self.run(|schema| format!("PRAGMA {schema}.{pragma}"))
    }

    /// The number that such a pragma gives.
    pub fn pragma_number(&self, pragma: &str) -> Option<i64> {
        let (statement, _) = self.prepare(|schema| format!("PRAGMA {schema}.{pragma}"));
        // SAFETY: the statement is ours alone, and SQLite finalizes a null one.
        unsafe {
            let has_row = !statement.is_null() && self.api.step(statement) == ffi::ROW;
            let number = has_row.then(|| self.api.column_int64(statement, 0));
            self.api.finalize(statement);
            number
        }
    }

    /// Gives the result of one step of a statement, which is made from the quoted name of this file's database.
    pub fn run(&self, sql: impl FnOnce(&str) -> String) -> c_int {
        let (statement, code) = self.prepare(sql);
        if statement.is_null() {
            return code;
        }
        // SAFETY: the statement is ours alone.
        unsafe {
            let code = self.api.step(statement);
            self.api.finalize(statement);
            code
        }
    }

    fn prepare(&self, sql: impl FnOnce(&str) -> String) -> (*mut ffi::Stmt, c_int) {
        let (mut statement, mut code) = (null_mut(), ffi::OK);
        if let Some(schema) = self.schema() {
            let sql = sql(&format!("\"{}\"", schema.name().to_string_lossy().replace('"', "\"\"")));
            let length = sql.len() as c_int;
            // SAFETY: the connection is open.
            code = self.past_authorizer(|| unsafe {
                self.api.prepare_v2(
                    self.db_for_statement(),
                    sql.as_ptr().cast(),
                    length,
                    &mut statement,
                    null_mut(),
                )
            });
        }
        (statement, code)
    }

    /// Sees to it that `PRAGMA locking_mode=EXCLUSIVE` is refused from now on. False if that can't be done.
    pub fn forbid_exclusive_mode(&self) -> bool {
        let Some(main) = self.schemas().next() else { return false };
        // SAFETY: SQLite holds the connection's mutex.
        main.is_pagefold() || unsafe { exclusive::forbid(self.api, main.file) }
    }

    /// Whether that pragma was run, without naming a database, while nobody could refuse it.
    pub fn locks_exclusively(&self) -> bool {
        if !self.has_foreign_main() {
            return false;
        }
        let (api, mut statement) = (self.api, null_mut());
        // SAFETY: the statement is ours alone. It touches no file, so it does not come back to this one.
        unsafe {
            let sql = c"PRAGMA locking_mode".as_ptr();
            self.past_authorizer(|| {
                api.prepare_v2(self.db_for_statement(), sql, -1, &mut statement, null_mut())
            });
            let exclusive = !statement.is_null()
                && trace::untold(api, self.db(), || api.step(statement)) == ffi::ROW
                && optional(api.column_text(statement, 0)) == Some(c"exclusive");
            api.finalize(statement);
            exclusive
        }
    }
}

/// The files of a connection's open databases. It must stay open, with its mutex held, while they are used.
pub unsafe fn files(api: Api, db: *mut ffi::Db) -> impl Iterator<Item = *mut ffi::File> {
    // SAFETY: the same contract.
    unsafe { databases(api, db) }.map(|(_, file)| file)
}

/// How often an open connection has found a page in SQLite's cache, and how often it has not.
pub unsafe fn hits_and_misses(api: Api, db: *mut ffi::Db) -> [u32; 2] {
    // SAFETY: the same contract.
    [ffi::DBSTATUS_CACHE_HIT, ffi::DBSTATUS_CACHE_MISS].map(|which| unsafe { status(api, db, which) } as u32)
}

unsafe fn status(api: Api, db: *mut ffi::Db, which: c_int) -> c_int {
    let (mut now, mut highest) = (0, 0);
    // SAFETY: the connection is open.
    unsafe { api.db_status(db, which, &mut now, &mut highest, 0) };
    now
}

unsafe fn databases(api: Api, db: *mut ffi::Db) -> impl Iterator<Item = (NonNull<c_char>, *mut ffi::File)> {
    // SAFETY: the connection is open.
    unsafe {
        let most =
            if Internals::if_proved(api).is_some_and(|it| it.has_only_main(db)) { 1 } else { usize::MAX };
        let file = move |name| pointer(api, db, name, ffi::FCNTL_FILE_POINTER);
        // SQLite finds the main database quickest by no name.
        let names = (0..).map(move |index| (index, api.db_name(db, index))).take(most);
        names.map_while(|(index, name)| Some((index, NonNull::new(name.cast_mut())?))).filter_map(
            move |(index, name)| Some((name, file(if index == 0 { ptr::null() } else { name.as_ptr() })?)),
        )
    }
}

/// By SQLite's indexes, which count `temp` though it may have no file yet.
unsafe fn names<'a>(api: Api, db: *mut ffi::Db) -> impl Iterator<Item = &'a CStr> {
    // SAFETY: the connection is open, and a name lasts until its database is detached.
    (0..).map_while(move |index| unsafe { optional(api.db_name(db, index)) })
}

unsafe fn pointer(
    api: Api,
    db: *mut ffi::Db,
    schema: *const c_char,
    operation: c_int,
) -> Option<*mut ffi::File> {
    let mut file: *mut ffi::File = null_mut();
    // SAFETY: both operations store one pointer, and neither calls the file.
    unsafe { api.file_control(db, schema, operation, (&raw mut file).cast()) };
    (!file.is_null()).then_some(file)
}

// SAFETY: it is used only from inside its file's methods, on whichever thread SQLite is calling them.
unsafe impl Send for Host {}

impl Statements for Host {
    fn fingerprint(&self) -> Option<u64> {
        self.running().next()?.sql().map(sql::fingerprint)
    }

    fn trees(&self) -> Option<TreeSet> {
        self.trees_of_all(self.running())
    }

    fn run(&self) -> Option<u64> {
        scouting::stepped(self).map(|it| scouting::identify(self.api, it))
    }

    fn program(&self) -> Option<pagefold_scout::Program> {
        scouting::program(self.api, scouting::stepped(self)?, self.index()?)
    }

    fn functions(&self) -> Box<dyn pagefold_scout::Functions> {
        Box::new(self.calculator())
    }

    fn index_recipe(&self) -> Option<IndexRecipe> {
        self.recipe_of(self.only_running()?)
    }

    fn refit(&self, from: Shape, to: Shape, is_padded: bool) -> bool {
        // Inside a transaction, or in a check that is under way, the application may have measured a file with no padding.
        let is_unmeasured = is_padded
            || self.autocommit()
                && self.running().any(Statement::is_waiting_query)
                && self.running().all(|it| !it.has_verb(&["pragma", "begin"]));
        let is_due = is_unmeasured && !self.is_loading_schema();
        let pager = (is_due && self.index() == Some(0)).then(|| self.pager()).flatten();
        // SAFETY: it is the main database's, and SQLite holds the connection's mutex.
        let is_done = pager.is_some_and(|pager| unsafe { pager.change_shape(self.db(), from, to) });
        if is_done {
            self.release_memory();
        }
        is_done
    }

    fn values(&self) -> Option<Key> {
        let (api, statement) = (self.api, self.running().next()?);
        // SAFETY: a running statement may be measured and expanded, as trace callbacks do. The text is ours to free.
        unsafe {
            if api.stmt_status(statement.raw, ffi::STMTSTATUS_MEMUSED, 0) > LARGEST_STATEMENT {
                return None;
            }
            let text = api.expanded_sql(statement.raw);
            let values = optional(text)
                .map(CStr::to_bytes)
                .filter(|text| text.len() <= LONGEST_EXPANSION)
                .map(values::of);
            api.free(text.cast());
            values
        }
    }
}

impl HostView for Host {
    type Statement<'a> = Statement<'a>;
    type Program = Arc<Compiled>;

    fn is_program_of(program: &Arc<Compiled>, statement: Statement<'_>) -> bool {
        program.is_program_of(statement)
    }

    fn has_routines(compiled: &Arc<Compiled>) -> bool {
        compiled.program.has_routines()
    }

    /// SQLite 3.40 tells only by refusing to prepare anything, even a blank.
    fn is_interrupted(&self) -> bool {
        self.run(|_| " ".into()) == ffi::INTERRUPT
    }

    fn autocommit(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { self.api.get_autocommit(self.db()) != 0 }
    }

    fn running(&self) -> impl Iterator<Item = Statement<'_>> {
        // SAFETY: SQLite holds the connection's mutex, and the file outlives its host.
        unsafe { running::of(self.api, self.db(), file::last_started(self.file)) }
    }

    fn prepared(&self) -> impl Iterator<Item = Statement<'_>> {
        // SAFETY: the connection is open, and each statement comes from its own list.
        let after =
            |previous| Some(unsafe { self.api.next_stmt(self.db(), previous) }).filter(|raw| !raw.is_null());
        iter::successors(after(null_mut()), move |&raw| after(raw)).map(|raw| Statement {
            api: self.api,
            raw,
            _lifetime: PhantomData,
        })
    }

    fn has_other_writer(&self) -> bool {
        self.others().any(|other| other.is_writing())
    }

    fn writes_local_file(&self) -> bool {
        self.others().any(|other| other.is_writing() && other.is_local_file())
    }

    fn hits_and_misses(&self) -> [u32; 2] {
        // SAFETY: the connection is open.
        unsafe { hits_and_misses(self.api, self.db()) }
    }

    fn has_failed_call(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { self.api.errcode(self.db()) == ffi::ERROR }
    }

    fn may_have_preupdate_hook(&self) -> bool {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { Internals::of(self.api).may_have_preupdate_hook(self.db()) }
    }

    fn savepoints(&self) -> Option<pagefold_callbacks::Savepoints> {
        // SAFETY: SQLite holds the connection's mutex.
        unsafe { internals::savepoints(self.api, self.db()) }
    }

    fn keeps_schema_for_cursors(&self) -> bool {
        // SAFETY: every version has this function.
        unsafe { self.api.libversion_number() > LAST_TO_DROP_SCHEMA_AT_ONCE }
    }

    fn total_changes(&self) -> i64 {
        // SAFETY: the connection is open.
        unsafe { self.api.total_changes64(self.db()) }
    }

    fn cache_size(&self) -> i32 {
        self.status(ffi::DBSTATUS_CACHE_USED)
    }
}

impl<'a> StatementView<'a> for Statement<'a> {
    fn id(self) -> usize {
        self.raw.addr()
    }

    fn sql(self) -> Option<&'a [u8]> {
        // SAFETY: the text lasts as long as the statement.
        unsafe { optional(self.api.sql(self.raw)).map(CStr::to_bytes) }
    }

    /// The first letter usually settles it, and then the text need not be measured.
    #[inline]
    fn has_verb(self, verbs: &[&str]) -> bool {
        // SAFETY: the text lasts as long as the statement, and has at least its closing zero.
        let Some(first) = (unsafe { self.api.sql(self.raw).cast::<u8>().as_ref() }) else { return false };
        (!first.is_ascii_alphabetic()
            || verbs.iter().any(|verb| verb.as_bytes()[0].eq_ignore_ascii_case(first)))
            && self.verb().is_some_and(|verb| sql::is_any(verb, verbs))
    }

    fn is_running(self) -> bool {
        // SAFETY: the statement exists.
        unsafe { self.api.stmt_busy(self.raw) != 0 }
    }

    fn is_expired(self) -> bool {
        // SAFETY: the statement exists.
        unsafe { self.api.expired(self.raw) }
    }

    fn runs(self) -> u32 {
        self.status(ffi::STMTSTATUS_RUN)
    }

    fn reprepares(self) -> u32 {
        self.status(ffi::STMTSTATUS_REPREPARE)
    }

    fn steps(self) -> u32 {
        self.status(ffi::STMTSTATUS_VM_STEP)
    }

    fn null_parameters(self) -> usize {
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        Internals::of(self.api).layout().map_or(0, |it| unsafe { it.null_bindings(self.api, self.raw) })
    }

    fn may_be_at_a_row(self) -> bool {
        // SAFETY: the statement exists.
        self.sql().is_none() || unsafe { self.api.data_count(self.raw) > 0 }
    }

    fn writes(self) -> bool {
        // SAFETY: the statement exists.
        unsafe { self.api.stmt_readonly(self.raw) == 0 }
    }

    fn returns_rows(self) -> bool {
        // SAFETY: the statement exists.
        unsafe { self.api.column_count(self.raw) > 0 }
    }
}

impl Statement<'_> {
    /// The statement must outlive the result.
    pub unsafe fn new(api: Api, raw: *mut ffi::Stmt) -> Self {
        Self { api, raw, _lifetime: PhantomData }
    }

    /// Gives its connection an error code, which any use of a statement or a blob replaces. So does the end of its own step.
    pub fn mark_connection(self) {
        // SAFETY: the statement exists, and a column that it does not have is only an error.
        unsafe { self.api.column_int64(self.raw, -1) };
    }

    pub fn raw(self) -> *mut ffi::Stmt {
        self.raw
    }

    /// Whether it is `PRAGMA journal_mode`, with one of these words in it.
    pub fn asks_for_journal_mode(self, modes: &[&str]) -> bool {
        let is_named = |piece: &[u8]| match piece {
            [b'\'' | b'"' | b'`' | b'[', mode @ .., _] | mode => sql::is_any(mode, modes),
        };
        self.is_pragma("journal_mode") && sql::pieces(self.sql().unwrap_or_default()).any(is_named)
    }

    /// Resets it, and says whether that has succeeded. Only if it was busy, or if SQLite is about to do the same.
    pub fn reset(self) -> bool {
        // SAFETY: the statement exists, and is not inside `sqlite3_step`.
        unsafe {
            calls::note_own_statement(self.api.db_handle(self.raw));
            self.api.reset(self.raw) == ffi::OK
        }
    }

    /// Steps it past its remaining rows, in the same place. SQLite's reset then returns any error.
    pub fn finish(self) {
        // SAFETY: the statement exists, and is not inside `sqlite3_step`.
        while unsafe { self.api.step(self.raw) } == ffi::ROW {}
    }

    /// Whether it is known to be inside a trigger or a foreign key's action. That can only be asked while it is stepped.
    pub fn is_in_routine(self) -> bool {
        // SAFETY: the statement exists.
        self.writes()
            && Internals::of(self.api).layout().is_some_and(|it| unsafe { it.is_in_routine(self.raw) })
    }

    /// Whether it is known that its connection has dropped or changed the schema that it was prepared for.
    pub fn has_outlived_schema(self) -> bool {
        self.has_same_schema() == Some(false)
    }

    /// Whether the opposite is known, and nothing else makes SQLite prepare it again.
    pub fn has_current_schema(self) -> bool {
        self.has_same_schema() == Some(true) && !self.is_expired()
    }

    fn has_same_schema(self) -> Option<bool> {
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        unsafe { Internals::of(self.api).layout()?.has_same_schema(self.raw) }
    }

    /// What it runs that is not SQLite's own. `None` if its instructions can't be read.
    pub fn foreign_code(self) -> Option<ForeignCode> {
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        unsafe { Internals::of(self.api).layout()?.foreign_code(self.raw) }
    }

    /// A copy of the very instructions that it runs. There is none while it is inside a trigger.
    pub fn listing(self) -> Result<Listing, Unsupported> {
        let layout = Internals::of(self.api).layout().ok_or(Unsupported::Malformed)?;
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        unsafe { layout.listing(self.api, self.raw) }
    }

    /// Whether those are the same as in a listing that was made in its own copy of SQLite.
    pub fn has_program(self, listing: &Listing) -> bool {
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        Internals::of(self.api)
            .layout()
            .is_some_and(|it| unsafe { it.has_program(self.api, self.raw, listing) })
    }

    /// Keeps `BEGIN IMMEDIATE` from opening `temp`, if that can be done.
    pub fn leave_temp_alone(self) {
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        Internals::of(self.api).layout().inspect(|it| unsafe { it.leave_temp_alone(self.raw) });
    }

    /// Has it fail with a code and do nothing, or work again. False if that can't be done.
    pub fn set_failure(self, code: Option<c_int>) -> bool {
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        Internals::of(self.api).layout().is_some_and(|it| unsafe { it.set_failure(self.raw, code) })
    }

    /// Tells that copy from any other in the process.
    pub fn sqlite(self) -> usize {
        self.api.as_ptr().addr()
    }

    fn status(self, which: c_int) -> u32 {
        // SAFETY: the statement exists.
        unsafe { self.api.stmt_status(self.raw, which, 0) as u32 }
    }

    /// A value that is bound to it, counted from 1.
    pub fn parameter(self, index: usize) -> Value {
        let layout = Internals::of(self.api).layout();
        // SAFETY: the statement exists, and SQLite holds its connection's mutex.
        layout.map_or(Value::Unknown, |layout| unsafe { layout.binding(self.api, self.raw, index) })
    }
}

impl<'a> Schema<'a> {
    fn name(&self) -> &'a CStr {
        // SAFETY: a name lasts until its database is detached.
        unsafe { CStr::from_ptr(self.name.as_ptr()) }
    }

    pub fn is_this_file(&self) -> bool {
        ptr::eq(self.file, self.host.file)
    }

    pub fn is_temp(&self) -> bool {
        self.name() == c"temp"
    }

    pub fn is_pagefold(&self) -> bool {
        // SAFETY: the file lasts until its database is detached.
        unsafe { file::as_database(self.file).is_some() }
    }

    /// Whether the statement is that of `sqlite3_serialize` for this database.
    pub fn is_serialized_by(&self, statement: Statement<'_>) -> bool {
        let text = format!("PRAGMA \"{}\".page_count", self.name().to_string_lossy());
        statement.sql() == Some(text.as_bytes())
    }

    /// Whether a pragma that is about one database may be about this one.
    pub fn may_be_meant_by(&self, pragma: Statement<'_>) -> bool {
        let text = pragma.sql().unwrap_or_default();
        let is_named = |schema: &Schema<'_>| {
            let is_it = |piece: &[u8]| match piece {
                [b'\'' | b'"', name @ .., _] | name => name.eq_ignore_ascii_case(schema.name().to_bytes()),
            };
            sql::pieces(text).skip(1).take_while(|piece| *piece != b".").any(is_it)
        };
        let is_qualified = sql::pieces(text).any(|piece| piece == b".");
        self.host.schemas().find(|it| !is_qualified || is_named(it)).is_none_or(|it| it.file == self.file)
    }

    /// Whether it is a file, be it Pagefold's, that somebody else may lock.
    pub fn is_shared_file(&self) -> bool {
        self.is_pagefold() || self.is_local_file()
    }

    /// Whether it is such a file, that outlasts the connection and may be written.
    pub fn is_writable_file(&self) -> bool {
        // SAFETY: the connection is open, and has this database.
        let is_writable = || unsafe { self.host.api.db_readonly(self.host.db(), self.name.as_ptr()) } == 0;
        self.is_shared_file() && !self.path().is_empty() && is_writable()
    }

    /// A temporary database has none.
    fn path(&self) -> &[u8] {
        // SAFETY: the name lasts until its database is detached.
        unsafe { optional(self.host.api.db_filename(self.host.db(), self.name.as_ptr())) }
            .map_or(&[], CStr::to_bytes)
    }

    /// Whether this local file has changes that a rollback journal on the disk can undo.
    pub fn can_be_undone(&self) -> bool {
        self.has_journal() && self.journal().exists()
    }

    /// Where a local file has that.
    pub fn journal(&self) -> PathBuf {
        OsStr::from_bytes(&[self.path(), b"-journal"].concat()).into()
    }

    pub fn is_local_file(&self) -> bool {
        // SAFETY: the file lasts until its database is detached. That of `:memory:` has no methods.
        !self.is_temp() && !self.is_pagefold() && unsafe { !(*self.file).methods.is_null() }
    }

    /// Asks about another Pagefold database. `None` if it is this one, or not Pagefold's.
    pub fn ask<T>(&self, question: impl FnOnce(&Database) -> T) -> Option<T> {
        // SAFETY: the file lasts until its database is detached.
        let database = unsafe { file::as_database(self.file)? };
        Some(question(&*database.try_lock().ok()?))
    }

    /// Leaves `journal_mode=OFF`, if this is a Pagefold database in that mode. Says whether it is still in it, as it is once a
    /// transaction has written, or `None` if that can't be learned. The file must not be in use, since this comes back to it.
    pub fn leave_off_mode(&self) -> Option<bool> {
        Some(self.is_pagefold() && self.is_off_after("")? && self.is_off_after(" = DELETE")?)
    }

    /// Runs `PRAGMA journal_mode` with this ending, and says whether the mode is then `OFF`.
    pub fn is_off_after(&self, change: &str) -> Option<bool> {
        self.has_journal_mode_after(change, c"off")
    }

    /// The same for any mode.
    pub fn has_journal_mode_after(&self, change: &str, mode: &CStr) -> Option<bool> {
        let name = self.name().to_string_lossy().replace('"', "\"\"");
        let sql = format!("PRAGMA \"{name}\".journal_mode{change}");
        // SAFETY: the connection is open, and the statement is ours alone.
        let has_it = |it: Statement<'_>| unsafe {
            (it.api.step(it.raw) == ffi::ROW).then(|| optional(it.api.column_text(it.raw, 0)) == Some(mode))
        };
        self.host.past_authorizer(|| self.host.with_prepared(sql.as_bytes(), has_it)).flatten()
    }

    /// Whether it is in a write transaction, which need not have changed anything.
    pub fn is_writing(&self) -> bool {
        self.transaction_state() == ffi::TXN_WRITE
    }

    fn is_idle(&self) -> bool {
        self.transaction_state() == ffi::TXN_NONE
    }

    fn transaction_state(&self) -> c_int {
        // SAFETY: the connection is open.
        unsafe { self.host.api.txn_state(self.host.db(), self.name.as_ptr()) }
    }

    /// Whether its rollback journal is open. SQLite opens it on the first change.
    pub fn has_journal(&self) -> bool {
        // SAFETY: a journal's `sqlite3_file` lasts as long as its database's, open or not.
        unsafe {
            let journal =
                pointer(self.host.api, self.host.db(), self.name.as_ptr(), ffi::FCNTL_JOURNAL_POINTER);
            journal.is_some_and(|journal| !(*journal).methods.is_null())
        }
    }
}
