//! Every call that the clients of one database made, and copies of some of its versions.
//!
//! Each database has a folder, with a file of [`Event`]s for each client and an ordinary SQLite file for each copy.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pagefold_protocol::{Ids, Setting};
use serde::{Deserialize, Serialize};

use super::call::{Call, Output};
use crate::record::{Micros, read_events};

/// What came back from a call, and what the connection said of itself afterwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// What the call gave.
    pub output: Output,
    /// Whether SQLite had a transaction open.
    pub in_transaction: bool,
    /// The answer of `PRAGMA pagefold_version`.
    pub version: Option<u64>,
    /// A moment after the call returned.
    pub end: Micros,
}

/// One line of a client's file.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// The client has closed its connection, if it had one, and opened another.
    Connected {
        /// The client.
        client: u32,
        /// Its `PAGEFOLD_TIMEOUT`.
        timeout: Micros,
    },
    /// It has set a trace callback of its own on that connection.
    Traced,
    /// A call is about to be made.
    Call(Micros, Call),
    /// It has returned.
    Reply(Reply),
}

/// A call and its reply.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// A moment before the call.
    pub start: Micros,
    /// What was sent.
    pub call: Call,
    /// What came back, unless the client was killed first.
    pub reply: Option<Reply>,
}

impl Exchange {
    /// A moment after the call returned, or the end of time.
    pub fn end(&self) -> Micros {
        self.reply.as_ref().map_or(Micros::MAX, |reply| reply.end)
    }

    /// What the call gave, if it returned.
    pub fn output(&self) -> Option<&Output> {
        self.reply.as_ref().map(|reply| &reply.output)
    }

    /// Whether the application took it for a success.
    pub fn seemed_to_succeed(&self) -> bool {
        self.output().is_some_and(|output| output.error.is_none())
    }

    /// Whether the application was told that it changed rows, or was given one before an error that it ignored.
    pub fn seemed_to_write(&self) -> bool {
        self.output()
            .is_some_and(|output| output.changes > 0 || (self.call.writes() && output.ignored.is_some()))
    }

    /// The id that an insert told the application of, be it only in a row that came before an error.
    pub fn id(&self) -> Option<i64> {
        let output = self.output()?;
        output
            .id
            .or_else(|| output.rows.first().filter(|_| self.call.sql.ends_with("RETURNING id"))?.parse().ok())
    }

    /// Whether a transaction was open after it.
    pub fn left_open(&self) -> bool {
        self.reply.as_ref().is_some_and(|reply| reply.in_transaction)
    }

    /// The version that the connection reported after it.
    pub fn version(&self) -> Option<u64> {
        self.reply.as_ref()?.version
    }
}

/// The life of one connection.
#[derive(Clone, Debug, Default)]
pub struct Session {
    /// Whose it was.
    pub client: u32,
    /// Its `PAGEFOLD_TIMEOUT`.
    pub timeout: Micros,
    /// Whether it had a trace callback of its own.
    pub is_traced: bool,
    /// Its calls, in order.
    pub exchanges: Vec<Exchange>,
}

/// Everything recorded of one database.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The database's name.
    pub database: String,
    /// What its `ids` were set to.
    pub ids: Ids,
    /// The tables that kept exact ids all the same.
    pub exact_tables: Vec<String>,
    /// All connections to it.
    pub sessions: Vec<Session>,
    /// Copies by version. The first was made before any session began, and the last after all had ended.
    pub copies: BTreeMap<u64, PathBuf>,
}

impl Record {
    /// Where a database's folder keeps the copy of a version.
    pub fn copy_path(folder: &Path, version: u64) -> PathBuf {
        folder.join(format!("{version}.sqlite"))
    }

    /// What is promised of one table's ids.
    pub fn ids_of(&self, table: &str) -> Ids {
        if self.exact_tables.iter().any(|name| name == table) { Ids::Exact } else { self.ids }
    }

    /// The file whose presence says that a database has this setting. Its lines are the tables that keep exact ids.
    pub fn ids_path(folder: &Path, ids: Ids) -> PathBuf {
        folder.join(format!("ids-{}", Setting::Ids(ids).words().1))
    }

    /// Reads the folder of each database that a round's record has one for.
    pub fn load_all(folder: &Path) -> Result<Vec<Self>> {
        files_in(folder)?.iter().filter(|path| path.is_dir()).map(|path| Self::load(path)).collect()
    }

    /// Reads one database's folder.
    pub fn load(folder: &Path) -> Result<Self> {
        let stem = |path: &Path| path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let ids = [Ids::Ordered, Ids::Declared, Ids::Loose]
            .into_iter()
            .find(|ids| Self::ids_path(folder, *ids).exists());
        let mut record = Self { database: stem(folder), ids: ids.unwrap_or(Ids::Exact), ..Self::default() };
        let exact_tables = ids.map(|ids| std::fs::read_to_string(Self::ids_path(folder, ids))).transpose()?;
        record.exact_tables = exact_tables.unwrap_or_default().lines().map(String::from).collect();
        for path in files_in(folder)? {
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("jsonl") => read_events(&path, |event| record.add(event))?,
                Some("sqlite") => _ = record.copies.insert(stem(&path).parse()?, path),
                _ => {}
            }
        }
        Ok(record)
    }

    fn add(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Connected { client, timeout } => {
                self.sessions.push(Session { client, timeout, ..Session::default() })
            }
            Event::Traced => self.sessions.last_mut().context("no connection to trace")?.is_traced = true,
            Event::Call(start, call) => self.exchanges()?.push(Exchange { start, call, reply: None }),
            Event::Reply(reply) => {
                self.exchanges()?.last_mut().context("a reply without a call")?.reply = Some(reply)
            }
        }
        Ok(())
    }

    fn exchanges(&mut self) -> Result<&mut Vec<Exchange>> {
        Ok(&mut self.sessions.last_mut().context("a call without a connection")?.exchanges)
    }
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("no record in {}", folder.display()))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}
