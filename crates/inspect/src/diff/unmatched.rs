//! One version's cells whose other version may be still to come. A bulk change has millions, so most wait in a temporary file.

use std::collections::HashMap;
use std::io;

use pagefold_format::PageNo;
use pagefold_format::row::Chain;
use pagefold_format::search::Cell;
use rusqlite::{Connection, OptionalExtension, Params};

/// Each keeps its page alive.
const MOST_IN_MEMORY: usize = 2048;

/// By their keys, each with its place in the order in which they came.
#[derive(Default)]
pub struct Unmatched {
    in_memory: HashMap<Vec<u8>, (u64, Cell)>,
    file: Option<Connection>,
}

impl Unmatched {
    /// The key must not be there.
    pub fn insert(&mut self, key: Vec<u8>, place: u64, cell: Cell) -> io::Result<()> {
        self.in_memory.insert(key, (place, cell));
        if self.in_memory.len() < MOST_IN_MEMORY { Ok(()) } else { self.spill().map_err(failure) }
    }

    pub fn remove(&mut self, key: &[u8]) -> io::Result<Option<(u64, Cell)>> {
        self.in_memory
            .remove(key)
            .map_or_else(|| self.take_from_file("key = ?", [key]), |found| Ok(Some(found)))
    }

    /// Those that are left, in their order.
    pub fn into_cells(mut self) -> impl Iterator<Item = io::Result<Cell>> {
        let mut newest = Vec::from_iter(std::mem::take(&mut self.in_memory).into_values());
        newest.sort_unstable_by_key(|(place, _)| *place);
        let oldest = move || self.take_from_file("place = (SELECT min(place) FROM cells)", []).transpose();
        std::iter::from_fn(oldest).chain(newest.into_iter().map(Ok)).map(|entry| Ok(entry?.1))
    }

    fn spill(&mut self) -> rusqlite::Result<()> {
        let file = self.file.take().map_or_else(open, Ok)?;
        let mut insert = self.file.insert(file).prepare("INSERT INTO cells VALUES (?, ?, ?, ?, ?, ?)")?;
        for (key, (place, Cell { rowid, local, overflow })) in self.in_memory.drain() {
            let (first, length) = overflow.map(|chain| (chain.first.0, chain.length)).unzip();
            insert.execute((place as i64, key, rowid, &local[..], first, length))?;
        }
        Ok(())
    }

    fn take_from_file(&self, condition: &str, values: impl Params) -> io::Result<Option<(u64, Cell)>> {
        let Some(file) = &self.file else { return Ok(None) };
        let read = |row: &rusqlite::Row| {
            let (place, rowid, local, first, length): (i64, _, Vec<u8>, Option<u32>, _) = row.try_into()?;
            let overflow = first.zip(length).map(|(first, length)| Chain { first: PageNo(first), length });
            Ok((place as u64, Cell { rowid, local: local.into(), overflow }))
        };
        let sql = format!("DELETE FROM cells WHERE {condition} RETURNING place, id, local, first, length");
        file.prepare_cached(&sql).and_then(|mut it| it.query_row(values, read)).optional().map_err(failure)
    }
}

/// A database without a name is a temporary file.
fn open() -> rusqlite::Result<Connection> {
    let file = Connection::open("")?;
    let table = "CREATE TABLE cells(place INTEGER PRIMARY KEY, key UNIQUE, id, local, first, length)";
    file.execute_batch(&format!("PRAGMA journal_mode = OFF; {table}; BEGIN")).map(|()| file)
}

fn failure(error: rusqlite::Error) -> io::Error {
    io::Error::other(format!("cannot use a temporary file: {error}"))
}
