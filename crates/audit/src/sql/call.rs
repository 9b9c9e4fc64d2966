//! One call into SQLite, and what it gave. Clients and the replay make their calls through the same code.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::{fmt, mem};

use fastrand::Rng;
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, Row, ffi, params_from_iter};
use serde::{Deserialize, Serialize};

/// A longer text or blob is recorded as its length and a hash.
const LONGEST_VALUE: usize = 100;

/// A value for one of a statement's parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Parameter {
    /// An integer.
    Integer(i64),
    /// A text.
    Text(String),
    /// Random bytes.
    Blob {
        /// How many.
        length: usize,
        /// Which.
        seed: u64,
    },
}

impl From<i64> for Parameter {
    fn from(number: i64) -> Self {
        Self::Integer(number)
    }
}

impl From<String> for Parameter {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl Parameter {
    fn value(&self) -> Value {
        match self {
            Self::Integer(number) => Value::Integer(*number),
            Self::Text(text) => Value::Text(text.clone()),
            Self::Blob { length, seed } => {
                let mut bytes = vec![0; *length];
                Rng::with_seed(*seed).fill(&mut bytes);
                Value::Blob(bytes)
            }
        }
    }
}

/// What a call is for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// `BEGIN`, of any sort.
    Begin,
    /// `COMMIT`.
    Commit,
    /// `ROLLBACK`.
    Rollback,
    /// `SAVEPOINT`, `RELEASE` or `ROLLBACK TO`, inside a transaction.
    Savepoint,
    /// A pragma that reads nothing, and that plain SQLite ignores.
    Pragma,
    /// A query.
    Read,
    /// A statement that changes the file if, and only if, it counts a changed row.
    Write,
    /// The same, and its client asks for `last_insert_rowid`.
    Insert,
    /// A schema change, `ANALYZE` or a module's command, inside a transaction.
    Maintain,
    /// Opens the blob in column `content` of the table that `sql` names, exchanges eight bytes, and closes it.
    Blob {
        /// The blob's row.
        row: i64,
        /// Where the bytes are.
        offset: usize,
        /// The new ones.
        bytes: u64,
    },
}

/// What a client asks of SQLite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// What it is for.
    pub kind: Kind,
    /// Its text.
    pub sql: String,
    /// The values that are bound to it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parameters: Vec<Parameter>,
    /// Whether the client takes only the first row, and ignores what finalizing or closing a blob returns.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hasty: bool,
}

/// An error from SQLite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Error {
    /// The extended result code.
    pub code: i32,
    /// What was said about it.
    pub text: String,
}

impl Error {
    /// Whether its primary result code is this one.
    pub fn is(&self, primary: i32) -> bool {
        self.code & 0xff == primary
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        let code = error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.into());
        Self { code, text: error.to_string() }
    }
}

/// What a call gave.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Output {
    /// The rows that came, before an error too.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<String>,
    /// How many rows a write changed.
    pub changes: u64,
    /// The id of the row that an insert added.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<i64>,
    /// The error that the application heard of.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
    /// The error that a hasty client dropped, so that the application took the call for a success.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ignored: Option<Error>,
}

impl Output {
    /// The error that SQLite returned, whether or not anybody looked.
    pub fn failure(&self) -> Option<&Error> {
        self.error.as_ref().or(self.ignored.as_ref())
    }
}

impl Call {
    /// A call with no parameters, from a client that fetches every row.
    pub fn new(kind: Kind, sql: impl Into<String>) -> Self {
        Self { kind, sql: sql.into(), parameters: Vec::new(), hasty: false }
    }

    /// Whether it is meant to change the database.
    pub fn writes(&self) -> bool {
        matches!(self.kind, Kind::Write | Kind::Insert | Kind::Maintain | Kind::Blob { .. })
    }

    /// Whether it needs a snapshot to succeed.
    pub fn uses_data(&self) -> bool {
        self.writes() || self.kind == Kind::Read
    }

    /// The table in which SQLite picks the new row's id, if this is an insert that names its columns and leaves that out.
    pub fn assigns_id_in(&self) -> Option<&str> {
        let (table, rest) = self.sql.strip_prefix("INSERT INTO ")?.split_once('(')?;
        let (columns, _) = rest.split_once(") VALUES (")?;
        let names_id = columns.split(", ").any(|column| ["id", "rowid"].contains(&column));
        (self.kind == Kind::Insert && !names_id).then_some(table)
    }

    /// Such an insert, with its id given.
    pub fn with_id(&self, id: i64) -> Self {
        let sql =
            self.sql.replacen('(', "(rowid, ", 1).replacen(") VALUES (", &format!(") VALUES ({id}, "), 1);
        Self { sql, ..self.clone() }
    }

    /// Makes the call.
    pub fn run(&self, db: &Connection) -> Output {
        let mut output = Output::default();
        let result = match self.kind {
            Kind::Blob { row, offset, bytes } => self.exchange_bytes(db, row, offset, bytes, &mut output),
            _ if self.hasty => self.fetch_first(db, &mut output),
            _ => self.fetch_all(db, &mut output),
        };
        match result {
            Err(error) => output.error = Some(error.into()),
            Ok(()) if matches!(self.kind, Kind::Write | Kind::Insert) => {
                output.changes = db.changes();
                output.id = (self.kind == Kind::Insert && output.changes > 0).then(|| db.last_insert_rowid());
            }
            Ok(()) => output.changes = matches!(self.kind, Kind::Blob { .. }).into(),
        }
        output
    }

    fn fetch_all(&self, db: &Connection, output: &mut Output) -> rusqlite::Result<()> {
        let mut statement = db.prepare_cached(&self.sql)?;
        let mut rows = statement.query(params_from_iter(self.parameters.iter().map(Parameter::value)))?;
        while let Some(row) = rows.next()? {
            output.rows.push(render(row));
        }
        Ok(())
    }

    fn fetch_first(&self, db: &Connection, output: &mut Output) -> rusqlite::Result<()> {
        let mut statement = db.prepare(&self.sql)?;
        let mut rows = statement.query(params_from_iter(self.parameters.iter().map(Parameter::value)))?;
        output.rows.extend(rows.next()?.map(render));
        // Dropping the rows would reset the statement, and the record would never learn what that returned.
        mem::forget(rows);
        output.ignored = statement.finalize().err().map(Error::from);
        Ok(())
    }

    fn exchange_bytes(
        &self,
        db: &Connection,
        row: i64,
        offset: usize,
        bytes: u64,
        output: &mut Output,
    ) -> rusqlite::Result<()> {
        let mut blob = db.blob_open("main", self.sql.as_str(), "content", row, false)?;
        let mut old = [0; 8];
        blob.read_at_exact(&mut old, offset)?;
        output.rows.push(u64::from_be_bytes(old).to_string());
        blob.write_at(&bytes.to_be_bytes(), offset)?;
        match blob.close() {
            Err(error) if self.hasty => output.ignored = Some(error.into()),
            closed => closed?,
        }
        Ok(())
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            Kind::Blob { .. } => write!(f, "`{:?} in {}`", self.kind, self.sql),
            _ if self.parameters.is_empty() => write!(f, "`{}`", self.sql),
            _ => write!(f, "`{}` with {:?}", self.sql, self.parameters),
        }
    }
}

fn render(row: &Row) -> String {
    let values = (0..).map_while(|column| row.get_ref(column).ok());
    let rendered = values.map(|value| match value {
        ValueRef::Null => "NULL".into(),
        ValueRef::Integer(number) => number.to_string(),
        ValueRef::Real(number) => format!("{number:?}"),
        ValueRef::Text(text) if text.len() <= LONGEST_VALUE => format!("'{}'", String::from_utf8_lossy(text)),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => {
            let mut hasher = DefaultHasher::new();
            bytes.hash(&mut hasher);
            format!("{} of {} #{:x}", value.data_type(), bytes.len(), hasher.finish())
        }
    });
    rendered.collect::<Vec<_>>().join("|")
}
