//! Clearing what deleted rows have left in a SQLite file's trees.
//!
//! `VACUUM` would do that too, but it sorts an index again that has a collation, and so needs the application's own code.

pub mod dividers;
pub mod kept_keys;
mod modules;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use pagefold_format::btree::{Kind, Malformed, Node, Tree};
use pagefold_format::header::{self, Header};
use pagefold_format::row::Chain;
use pagefold_format::{PageNo, PageSet};

/// An overflow page begins with the number of the next.
const LINK_BYTES: usize = 4;
/// SQLite calls a deeper tree corrupt.
const MOST_LEVELS: usize = 20;

/// Zeroes each byte of a tree's page that is in no cell, and each overflow page after the end of its row. No divider keeps a
/// deleted row's rowid.
pub fn scrub(path: &Path) -> anyhow::Result<()> {
    let roots =
        "SELECT 1 UNION SELECT rootpage FROM sqlite_schema WHERE rootpage AND type IN ('table', 'index')";
    let db = rusqlite::Connection::open(path)?;
    modules::clear(&db)?;
    let mut due =
        db.prepare(roots)?.query_map([], |row| row.get(0).map(PageNo))?.collect::<Result<Vec<_>, _>>()?;
    db.close().map_err(|(_, error)| error)?;
    let (file, mut start) = (File::options().read(true).write(true).open(path)?, [0; header::LENGTH]);
    file.read_exact_at(&mut start, 0)?;
    let header = Header::parse(&start).context("it is not a SQLite database")?;
    let usable = header.page_size.bytes() - usize::from(header.reserved_bytes);
    let offset = |page: PageNo| u64::from(page.0 - 1) * header.page_size.bytes() as u64;
    let load = |number: PageNo| {
        ensure!(number.0 > 0, Malformed(number));
        let mut page = vec![0; usable];
        file.read_exact_at(&mut page, offset(number))?;
        Ok(page)
    };
    let mut seen = PageSet::new();
    let mut read = |number: PageNo| {
        ensure!(seen.insert(number.0), Malformed(number));
        load(number)
    };
    while let Some(number) = due.pop() {
        let page = read(number)?;
        let node = Node::guess(number, &page);
        file.write_all_at(&node.without_remains().ok_or(Malformed(number))?, offset(number))?;
        due.extend(node.children());
        for index in (0..node.cell_count()).filter(|_| node.kind() == Kind::Interior(Tree::Table)) {
            let last = last_rowid(node.child(index).ok_or(Malformed(number))?, load)?;
            let (place, divider) = node.plain_divider(index, last).ok_or(Malformed(number))?;
            file.write_all_at(&divider, offset(number) + place as u64)?;
        }
        for row in (0..node.cell_count()).filter_map(|index| node.row(index)) {
            let Some(Chain { first: mut last, length }) = row.overflow else { continue };
            for _ in 1..length {
                last = Chain::next(&read(last)?).ok_or(Malformed(last))?;
            }
            let (mut page, spilled) = (read(last)?, row.spilled_bytes());
            page[LINK_BYTES + (spilled - 1) % (usable - LINK_BYTES) + 1..].fill(0);
            file.write_all_at(&page, offset(last))?;
        }
    }
    Ok(())
}

/// The highest rowid in a part of a table.
fn last_rowid(
    mut number: PageNo,
    mut load: impl FnMut(PageNo) -> anyhow::Result<Vec<u8>>,
) -> anyhow::Result<i64> {
    for _ in 0..MOST_LEVELS {
        let page = load(number)?;
        let node = Node::guess(number, &page);
        if !node.is_interior() {
            let last = node.cell_count().checked_sub(1).and_then(|last| node.row(last)?.rowid);
            return Ok(last.ok_or(Malformed(number))?);
        }
        number = node.last_child().ok_or(Malformed(number))?;
    }
    Err(Malformed(number).into())
}
