//! What can be seen of a SQLite connection and its statements. Nothing here changes either.

use crate::sql;

/// What a statement has just done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The application has started it.
    Start,
    /// It has been started inside another, or one of its triggers has.
    NestedStart,
    /// It has a row. This is heard only while [`listen`] has asked for it.
    Row,
    /// It has run to its end, has failed, or is about to be reset.
    End,
}

/// The savepoints that SQLite has open.
#[derive(Clone, Debug, Default)]
pub struct Savepoints {
    /// The outermost comes first.
    pub names: Vec<Vec<u8>>,
    /// Whether that one has begun the transaction, so that its `RELEASE` commits.
    pub has_begun_transaction: bool,
}

/// The connection that a file belongs to.
pub trait HostView {
    /// One of its statements.
    type Statement<'a>: StatementView<'a>
    where
        Self: 'a;
    /// A statement's instructions, as they were when it was given a dry run.
    type Program;

    /// Whether a statement has exactly that program at this moment.
    fn is_program_of(program: &Self::Program, statement: Self::Statement<'_>) -> bool;

    /// Whether the program has triggers, or foreign keys' actions.
    fn has_routines(program: &Self::Program) -> bool;

    /// Whether no `BEGIN` or `SAVEPOINT` is open.
    fn autocommit(&self) -> bool;

    /// Whether the application has interrupted it.
    fn is_interrupted(&self) -> bool;

    /// The statements that have been stepped, and have not ended or been reset.
    fn running(&self) -> impl Iterator<Item = Self::Statement<'_>>;

    /// Every statement, running or not.
    fn prepared(&self) -> impl Iterator<Item = Self::Statement<'_>>;

    /// Whether another of its databases is in a write transaction.
    fn has_other_writer(&self) -> bool;

    /// Whether one of those is a local file, other than `temp`.
    fn writes_local_file(&self) -> bool;

    /// How often SQLite has found a page in its cache, and how often not. The application may set either back to 0.
    fn hits_and_misses(&self) -> [u32; 2];

    /// Whether the last call on it has given `SQLITE_ERROR`, as opening a blob does if there is no such row.
    fn has_failed_call(&self) -> bool;

    /// Whether it has a pre-update hook, or that can't be told.
    fn may_have_preupdate_hook(&self) -> bool;

    /// Whether its SQLite drops no schema, nor half of one, while a cursor is open.
    fn keeps_schema_for_cursors(&self) -> bool;

    /// How many rows its statements have changed.
    fn total_changes(&self) -> i64;

    /// The memory that the connection's pages take.
    fn cache_size(&self) -> i32;

    /// Its savepoints, if they can be told.
    fn savepoints(&self) -> Option<Savepoints> {
        None
    }

    /// Whether a statement may be halfway through changing another database, in a transaction that outlasts it.
    fn is_writing_elsewhere(&self) -> bool {
        !self.autocommit() && self.running().any(StatementView::writes) && self.has_other_writer()
    }

    /// Whether `COMMIT` or the outermost `RELEASE` is committing. Only these keep a transaction open if that is busy.
    fn is_committing(&self) -> bool {
        self.autocommit()
            && self.running().any(StatementView::commits)
            && !self.running().any(StatementView::writes)
    }

    /// The running statement, if there is exactly one.
    fn only_running(&self) -> Option<Self::Statement<'_>> {
        let mut running = self.running();
        running.next().filter(|_| running.next().is_none())
    }

    /// Whether an error from the file might not reach the application, because it would go to a statement that
    /// one of SQLite's modules runs inside another, or to one that loads the schema. Those have no text.
    /// A module's statements run alone as it is connected, while another is being prepared. R-tree ignores an error from
    /// the statistics there, and SQLite may forget any error by preparing again.
    fn may_hide_errors(&self) -> bool {
        let mut running = self.running();
        running.next().is_some_and(|first| {
            // `run_pragma` drops its error, which would have ended a transaction that the application has begun.
            let is_ours = || !self.autocommit() && first.is_pragma("schema_version");
            first.sql().is_none() || is_ours() || first.looks_like_a_modules() || running.next().is_some()
        })
    }

    /// Whether SQLite is reading the schema or the statistics. Those statements have columns, and no text.
    fn is_loading_schema(&self) -> bool {
        self.running().any(|it| it.sql().is_none() && !it.is_blob())
    }

    /// Whether a write can only be a backup's, since any statement that is running is a query that waits at a row.
    fn is_between_statements(&self) -> bool {
        self.running().all(StatementView::is_waiting_query)
    }

    /// The running statement that may write, if there is exactly one.
    fn only_writer(&self) -> Option<Self::Statement<'_>> {
        let mut writers = self.running().filter(|it| it.writes());
        writers.next().filter(|_| writers.next().is_none())
    }

    /// Whether a write that begins now may tell the application that it has succeeded before it has committed.
    ///
    /// Outside a transaction SQLite commits as the *last* running write ends. That may be at a reset, or at the end of
    /// another statement: one that was busy and has not been reset, or a pragma that waits at its row.
    fn may_commit_late(&self) -> bool {
        self.autocommit()
            && (self.running().any(StatementView::answers_before_it_ends)
                || self.running().filter(|it| it.writes()).nth(1).is_some())
    }

    /// The statement that `sqlite3_serialize` keeps open while it reads the pages.
    fn serializer(&self) -> Option<Self::Statement<'_>> {
        let is_its_text = |text: &[u8]| text.starts_with(b"PRAGMA \"") && text.ends_with(b"\".page_count");
        self.running().find(|statement| statement.sql().is_some_and(is_its_text))
    }

    /// Whether `PRAGMA integrity_check` or `quick_check` is running, unless it waits at a row while another is stepped.
    fn is_checking_integrity(&self) -> bool {
        let is_stepped = |it: Self::Statement<'_>| !it.may_be_at_a_row() && !it.looks_like_a_modules();
        self.running()
            .filter(|it| it.is_pragma("integrity_check") || it.is_pragma("quick_check"))
            .any(|check| !check.may_be_at_a_row() || !self.running().any(is_stepped))
    }

    /// Whether the only write is the `INSERT` by which that asks a full-text index to check itself, in SQLite 3.44.
    /// It only reads, and any error from it would be given as a finding.
    fn is_checking_index(&self) -> bool {
        let is_its_text = |text: &[u8]| text.ends_with(b" VALUES('integrity-check');");
        self.only_writer().and_then(StatementView::sql).is_some_and(is_its_text)
            && self.is_checking_integrity()
    }

    /// Whether pages are being read for `sqlite3_serialize`.
    fn is_serializing(&self) -> bool {
        self.serializer().is_some_and(StatementView::may_be_at_a_row)
    }
}

/// A prepared statement, or an open blob.
pub trait StatementView<'a>: Copy {
    /// Tells it from any other statement that exists now, and survives its being prepared again.
    fn id(self) -> usize;

    /// Its text. An open blob has none.
    fn sql(self) -> Option<&'a [u8]>;

    /// Whether it has been stepped, and has not ended or been reset.
    fn is_running(self) -> bool;

    /// Whether it is known that SQLite must prepare it again before it runs.
    fn is_expired(self) -> bool;

    /// How often it has been started, and any of its triggers has.
    fn runs(self) -> u32;

    /// How often SQLite has prepared it again.
    fn reprepares(self) -> u32;

    /// How many opcodes it has run, up to the end of its last step.
    fn steps(self) -> u32;

    /// How many of its values are NULL. While it runs none can be bound, but `sqlite3_clear_bindings` still works.
    fn null_parameters(self) -> usize;

    /// False if it is sure to be inside `sqlite3_step`.
    fn may_be_at_a_row(self) -> bool;

    /// Whether it may write. `BEGIN IMMEDIATE` may; `COMMIT` and `RELEASE` do not.
    fn writes(self) -> bool;

    /// Whether it has columns.
    fn returns_rows(self) -> bool;

    /// Whether its first word is that of a change of rows.
    fn changes_rows(self) -> bool {
        self.has_verb(&["insert", "update", "delete", "replace"])
    }

    /// Whether it is `BEGIN`.
    fn begins(self) -> bool {
        self.has_verb(&["begin"])
    }

    /// Whether it is `COMMIT`, or a `RELEASE` that may be one.
    fn commits(self) -> bool {
        self.has_verb(&["commit", "end", "release"])
    }

    /// Whether it is `ROLLBACK`, perhaps only to a savepoint.
    fn rolls_back(self) -> bool {
        self.has_verb(&["rollback"])
    }

    /// Whether it is `ROLLBACK TO`.
    fn rolls_back_to_savepoint(self) -> bool {
        let mut tokens = sql::tokens(self.sql().unwrap_or_default());
        self.rolls_back() && tokens.any(|token| sql::is_any(token, &["to"]))
    }

    /// Its first word.
    fn verb(self) -> Option<&'a [u8]> {
        sql::tokens(self.sql()?).next()
    }

    /// Whether that is one of these.
    fn has_verb(self, verbs: &[&str]) -> bool {
        self.verb().is_some_and(|verb| sql::is_any(verb, verbs))
    }

    /// Whether it names a database in single quotes, as SQLite's modules do and hardly any application.
    fn looks_like_a_modules(self) -> bool {
        let pieces = || sql::pieces(self.sql().unwrap_or_default());
        pieces().zip(pieces().skip(1)).any(|pair| matches!(pair, ([b'\'', ..], [b'.'])))
    }

    /// Whether it is the pragma of this name.
    fn is_pragma(self, name: &str) -> bool {
        self.has_verb(&["pragma"])
            && sql::tokens(self.sql().unwrap_or_default())
                .skip(1)
                .take(3)
                .any(|token| sql::is_any(sql::unquoted(token), &[name]))
    }

    /// Whether it writes, and gives the application a result before it ends: rows, or an open blob. Outside a
    /// transaction it may then commit as it is reset or closed, from where few drivers pass on an error.
    fn answers_before_it_ends(self) -> bool {
        let is_pragma = || self.has_verb(&["pragma"]);
        self.writes() && (self.sql().is_none() || self.returns_rows() && !is_pragma())
    }

    /// Whether it is an open blob. The statements that load the schema have no text either, but they have columns.
    fn is_blob(self) -> bool {
        self.sql().is_none() && !self.returns_rows()
    }

    /// Whether it is a query that waits at a row: an open cursor.
    fn is_waiting_query(self) -> bool {
        self.sql().is_some() && !self.writes() && self.may_be_at_a_row()
    }
}
