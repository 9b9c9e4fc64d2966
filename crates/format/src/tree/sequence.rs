//! `sqlite_sequence`, in which AUTOINCREMENT keeps each table's highest id.

use super::{Action, BTree, Bound, Change, Direction, Error, Pages};
use crate::row::Value;
use crate::{PageNo, record};

/// No more tables than this are looked through.
const MOST_TABLES: usize = 4096;

/// One table's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceRow {
    /// The root of `sqlite_sequence`.
    pub root: PageNo,
    /// Its key there.
    pub rowid: i64,
    /// The highest id that the table has ever had.
    pub value: i64,
}

impl SequenceRow {
    /// The first row that has a table's name, which is the one that SQLite uses.
    pub fn find(root: PageNo, name: &[u8], pages: &mut impl Pages) -> Result<Option<Self>, Error> {
        let mut scan = BTree::table(root).scan(&Bound::START, Direction::Forward, pages)?;
        for _ in 0..MOST_TABLES {
            let Some(entry) = scan.next(pages)? else { return Ok(None) };
            let row = entry.row();
            if row.overflow.is_some() {
                return Err(Error::TooLarge);
            }
            pages.spend(name.len())?;
            let mut values = row.values();
            match (values.next(), values.next() == Some(Value::Text(name)), values.next()) {
                (_, false, _) => {}
                (Some(Value::Integer(rowid)), _, Some(Value::Integer(value))) => {
                    return Ok(Some(Self { root, rowid, value }));
                }
                _ => return Err(Error::Malformed),
            }
        }
        Err(Error::TooLarge)
    }

    /// The rowid and the name of each row.
    pub fn names(root: PageNo, pages: &mut impl Pages) -> Result<Vec<(i64, Vec<u8>)>, Error> {
        let (mut scan, mut names) =
            (BTree::table(root).scan(&Bound::START, Direction::Forward, pages)?, Vec::new());
        for _ in 0..MOST_TABLES {
            let Some(entry) = scan.next(pages)? else { return Ok(names) };
            let row = Some(entry.row()).filter(|row| row.overflow.is_none()).ok_or(Error::TooLarge)?;
            let mut values = row.values();
            let (Some(Value::Integer(rowid)), Some(Value::Text(name))) = (values.next(), values.next())
            else {
                return Err(Error::Malformed);
            };
            pages.spend(name.len())?;
            names.push((rowid, name.to_vec()));
        }
        Err(Error::TooLarge)
    }

    /// The change that gives it another value.
    pub fn set_to(&self, name: &[u8], value: i64) -> Change {
        let record = record::encode([Value::Text(name), Value::Integer(value)]);
        Change { tree: BTree::table(self.root), action: Action::Update, rowid: self.rowid, record }
    }
}
