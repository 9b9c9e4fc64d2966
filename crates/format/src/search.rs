//! Finding one row exactly: by its whole key, in its tree's own order, through overflow pages too.
//!
//! [`Node::seek`] is the quick guess that prefetching makes do with.

use std::borrow::Cow;
use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::btree::{DEEPEST, Kind, Malformed, Node, Tree};
use crate::integer::read_u32;
use crate::row::{Chain, Row, Value};
use crate::tree::Pages;
use crate::tree::work_budget::{PAGE, ROW, VALUE};
use crate::{Page, PageNo};

const TEXT_ENCODING: usize = 56;
/// The steps that it takes to decode, copy and fold a byte of text.
const FOLDED_BYTE: usize = 4;

/// How a database stores text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// The usual.
    #[default]
    Utf8,
    /// `PRAGMA encoding = 'UTF-16le'`.
    Utf16Le,
    /// `PRAGMA encoding = 'UTF-16be'`.
    Utf16Be,
}

impl Encoding {
    /// What page 1 says.
    pub fn of(first_page: &[u8]) -> Self {
        match read_u32(first_page, TEXT_ENCODING) {
            Some(2) => Self::Utf16Le,
            Some(3) => Self::Utf16Be,
            _ => Self::Utf8,
        }
    }

    /// Stored text as UTF-8. SQLite lets text be invalid, and so this may be.
    pub fn decode(self, text: &[u8]) -> Cow<'_, [u8]> {
        let unit = match self {
            Self::Utf8 => return text.into(),
            Self::Utf16Le => u16::from_le_bytes,
            Self::Utf16Be => u16::from_be_bytes,
        };
        let units: Vec<_> = text.as_chunks().0.iter().copied().map(unit).collect();
        String::from_utf16_lossy(&units).into_bytes().into()
    }

    /// UTF-8 as it would be stored.
    pub fn encode(self, text: &[u8]) -> Vec<u8> {
        let unit = match self {
            Self::Utf8 => return text.into(),
            Self::Utf16Le => u16::to_le_bytes,
            Self::Utf16Be => u16::to_be_bytes,
        };
        String::from_utf8_lossy(text).encode_utf16().flat_map(unit).collect()
    }
}

/// SQLite's own collations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Collation {
    /// Byte by byte.
    #[default]
    Binary,
    /// With ASCII letters in lower case.
    NoCase,
    /// Without trailing spaces.
    RTrim,
}

impl Collation {
    /// Bytes that are equal, and ordered, as stored text is under this collation.
    pub fn fold(self, text: &[u8], encoding: Encoding) -> Cow<'_, [u8]> {
        if self == Self::Binary {
            return text.into();
        }
        let mut text = encoding.decode(text).into_owned();
        if self == Self::NoCase {
            // SQLite stops comparing letters at a zero byte, and goes by the length.
            let end = text.iter().position(|byte| *byte == 0).unwrap_or(text.len());
            text[end..].fill(0);
            text.make_ascii_lowercase();
        } else {
            text.truncate(text.iter().rposition(|byte| *byte != b' ').map_or(0, |last| last + 1));
        }
        text.into()
    }
}

/// How one column of a key is ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sort {
    /// For text.
    pub collation: Collation,
    /// Whether the greatest comes first.
    pub is_descending: bool,
}

impl Sort {
    /// The order of two stored values.
    pub fn compare(self, a: Value<'_>, b: Value<'_>, encoding: Encoding) -> Ordering {
        let order = match (a, b) {
            (Value::Text(a), Value::Text(b)) => {
                self.collation.fold(a, encoding).cmp(&self.collation.fold(b, encoding))
            }
            // A large integer may round to a real that it does not equal.
            (Value::Integer(n), Value::Real(r)) => a.compare(&b).then(i128::from(n).cmp(&(r as i128))),
            (Value::Real(r), Value::Integer(n)) => a.compare(&b).then((r as i128).cmp(&n.into())),
            _ => a.compare(&b),
        };
        if self.is_descending { order.reverse() } else { order }
    }

    /// The steps that [`Sort::compare`] takes.
    fn cost(self, a: Value<'_>, b: Value<'_>) -> usize {
        VALUE
            + match (a, b) {
                (Value::Text(a), Value::Text(b)) if self.collation != Collation::Binary => {
                    FOLDED_BYTE * (a.len() + b.len())
                }
                (Value::Text(a), Value::Text(b)) | (Value::Blob(a), Value::Blob(b)) => a.len().min(b.len()),
                _ => 0,
            }
    }
}

/// A [`Value`] that owns its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Datum {
    /// `NULL`.
    Null,
    /// An `INTEGER`.
    Integer(i64),
    /// A `REAL`.
    Real(f64),
    /// `TEXT`.
    Text(Vec<u8>),
    /// A `BLOB`.
    Blob(Vec<u8>),
}

impl Datum {
    /// Borrows it.
    pub fn as_value(&self) -> Value<'_> {
        match self {
            Self::Null => Value::Null,
            Self::Integer(number) => Value::Integer(*number),
            Self::Real(number) => Value::Real(*number),
            Self::Text(bytes) => Value::Text(bytes),
            Self::Blob(bytes) => Value::Blob(bytes),
        }
    }
}

/// Whether two are stored alike. So 1 is not 1.0, and 0.0 is not -0.0.
impl PartialEq for Datum {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Real(a), Self::Real(b)) => a.to_bits() == b.to_bits(),
            _ => self.as_value() == other.as_value(),
        }
    }
}

impl From<Value<'_>> for Datum {
    fn from(value: Value<'_>) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(number) => Self::Integer(number),
            Value::Real(number) => Self::Real(number),
            Value::Text(bytes) => Self::Text(bytes.into()),
            Value::Blob(bytes) => Self::Blob(bytes.into()),
        }
    }
}

/// A [`Row`] that keeps its page alive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// Its rowid, if it is in a table that has them.
    pub rowid: Option<i64>,
    /// The start of its record, or all of it.
    pub local: bytes::Bytes,
    /// Where the rest is.
    pub overflow: Option<Chain>,
}

impl Cell {
    /// A row that was read from `page`.
    pub fn new(page: &Page, row: Row<'_>) -> Self {
        Self { rowid: row.rowid, local: page.slice_ref(row.record), overflow: row.overflow }
    }

    /// The rowid if there is one, and then the columns: all of them, or the first `count` values.
    pub fn values<E: From<Malformed>>(
        &self,
        pages: &mut impl Pages<E>,
        count: usize,
    ) -> Result<Vec<Datum>, E> {
        let (mut record, mut rest) = (Cow::Borrowed(&self.local[..]), self.overflow);
        loop {
            let row = Row { rowid: self.rowid, ..Row::of(&record) };
            pages.spend(VALUE * count.min(record.len()))?;
            let has_enough = || count < usize::MAX && row.values().take(count).count() == count;
            let Some(Chain { first, length }) = rest.filter(|_| !has_enough()) else {
                pages.spend(record.len())?;
                return Ok(row.values().take(count).map(Datum::from).collect());
            };
            let page = pages.page(first)?;
            pages.spend(PAGE + page.len())?;
            record.to_mut().extend_from_slice(page.get(4..).ok_or(Malformed(first))?);
            rest = match Chain::next(&page) {
                _ if length <= 1 => None,
                // No row may have more than 2 GiB, so a longer chain is a loop.
                Some(next) if record.len() <= i32::MAX as usize => {
                    Some(Chain { first: next, length: length - 1 })
                }
                _ => return Err(Malformed(first).into()),
            };
        }
    }
}

/// A key, and the tree to look for it in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// The tree's root.
    pub root: PageNo,
    /// A rowid, or the first columns of an index's entry, as they are stored.
    pub key: Vec<(Datum, Sort)>,
    /// The database's.
    pub encoding: Encoding,
}

impl Search {
    /// A search of a table that has rowids.
    pub fn for_rowid(root: PageNo, rowid: i64) -> Self {
        Self { root, key: vec![(Datum::Integer(rowid), Sort::default())], encoding: Encoding::default() }
    }

    /// The cell that has the key. The answer rests on the pages that this reads, and on nothing else.
    pub fn run<E: From<Malformed>>(&self, pages: &mut impl Pages<E>) -> Result<Option<Cell>, E> {
        let mut number = self.root;
        for _ in 0..DEEPEST {
            pages.spend(PAGE)?;
            let page = pages.page(number)?;
            let node = Node::guess(number, &page);
            let (mut low, mut high) = (0, node.cell_count());
            while low < high {
                // The last cell comes first, since a key that is yet to be appended is the commonest to be missed.
                let middle = if high == node.cell_count() { high - 1 } else { low.midpoint(high) };
                let row = node.row(middle).ok_or(Malformed(number))?;
                match self.compare(&page, row, pages)? {
                    Ordering::Greater => low = middle + 1,
                    Ordering::Equal if node.kind() != Kind::Interior(Tree::Table) => {
                        return Ok(Some(Cell::new(&page, row)));
                    }
                    _ => high = middle,
                }
            }
            if let Kind::Leaf(_) = node.kind() {
                return Ok(None);
            }
            number = node.child(low).ok_or(Malformed(number))?;
        }
        Err(Malformed(number).into())
    }

    fn compare<E: From<Malformed>>(
        &self,
        page: &Page,
        row: Row<'_>,
        pages: &mut impl Pages<E>,
    ) -> Result<Ordering, E> {
        pages.spend(ROW)?;
        if let (Some(rowid), [(Datum::Integer(wanted), _)]) = (row.rowid, &self.key[..]) {
            return Ok(wanted.cmp(&rowid));
        }
        if let Some(order) = self.place(row.values(), pages)? {
            return Ok(order);
        }
        let values = Cell::new(page, row).values(pages, self.key.len())?;
        Ok(self.place(values.iter().map(Datum::as_value), pages)?.unwrap_or(Ordering::Greater))
    }

    /// `None` if the values end too soon to tell.
    fn place<'a, E>(
        &self,
        mut values: impl Iterator<Item = Value<'a>>,
        pages: &mut impl Pages<E>,
    ) -> Result<Option<Ordering>, E> {
        for (wanted, sort) in &self.key {
            let Some(value) = values.next() else { return Ok(None) };
            pages.spend(sort.cost(wanted.as_value(), value))?;
            let order = sort.compare(wanted.as_value(), value, self.encoding);
            if order.is_ne() {
                return Ok(Some(order));
            }
        }
        Ok(Some(Ordering::Equal))
    }
}
