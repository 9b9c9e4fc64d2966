//! What a table's definition says about the records in its tree. SQLite itself parses the definition.

use pagefold_format::PageNo;
use pagefold_format::collation::{self, Collation};
use pagefold_format::search::{Cell, Datum};
use rusqlite::Connection;

use crate::Error;
use crate::object::Object;
use crate::reader::Reader;
use crate::value::datum;

/// The longest definition that is parsed, since that takes up to a hundred times as much memory.
const LONGEST_DEFINITION: usize = 4 << 20;

/// A table that has a tree of its own.
#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    pub(crate) name: String,
    pub(crate) root: PageNo,
    pub(crate) sql: String,
    /// Virtual generated columns are left out: they are not stored, and follow from the others.
    pub(crate) columns: Vec<Column>,
    /// The declared primary key, if there is one.
    pub(crate) key: Vec<KeyColumn>,
    pub(crate) storage: Storage,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Column {
    pub name: String,
    pub affinity: Affinity,
    /// Its place among a cell's values, of which the rowid is the first.
    pub place: usize,
    /// What it is in a row that was written before the column was added.
    pub default: Datum,
    pub is_generated: bool,
    pub is_not_null: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Affinity {
    Text,
    Numeric,
    Real,
    None,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct KeyColumn {
    /// Its index in [`Table::columns`].
    pub column: usize,
    /// `None` if its collation is the application's own.
    pub sort: Option<collation::Column>,
}

/// How a row is found by its key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Storage {
    /// The key is the rowid, under that name or another.
    Rowid,
    /// The index with this root gives the rowid.
    Indexed(Option<PageNo>),
    WithoutRowid,
}

/// One row of a [`Table`], with its text in UTF-8.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// Its rowid, unless the table has none.
    pub rowid: Option<i64>,
    /// One for each column.
    pub values: Vec<Datum>,
}

impl Table {
    /// Its name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The names of its stored columns.
    pub fn column_names(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().map(|column| column.name.as_str())
    }

    pub(crate) fn index_of(&self, column: &str) -> Option<usize> {
        self.column_names().position(|name| name.eq_ignore_ascii_case(column))
    }

    /// Whether it declares no primary key, so that only rowids tell its rows apart.
    pub fn is_keyless(&self) -> bool {
        self.key.is_empty()
    }

    /// The first of SQL's names for the rowid that no column has taken.
    pub(crate) fn rowid_alias(&self) -> Option<&'static str> {
        ["rowid", "_rowid_", "oid"].into_iter().find(|name| self.index_of(name).is_none())
    }

    /// What to call the rowid beside the columns.
    pub fn rowid_name(&self) -> &'static str {
        self.rowid_alias().unwrap_or("hidden rowid")
    }

    /// The names of its primary key's columns, or the rowid's.
    pub fn key_names(&self) -> Vec<&str> {
        let names: Vec<_> = self.key.iter().map(|key| self.columns[key.column].name.as_str()).collect();
        if names.is_empty() { vec![self.rowid_name()] } else { names }
    }

    /// A row's values for [`key_names`](Self::key_names).
    pub fn key_of(&self, row: &Row) -> Vec<Datum> {
        match &self.key[..] {
            [] => row.rowid.map(Datum::Integer).into_iter().collect(),
            key => key.iter().map(|key| row.values[key.column].clone()).collect(),
        }
    }

    /// The order of its tree, as far as its definition tells.
    pub(crate) fn order(&self) -> Vec<collation::Column> {
        match self.storage {
            Storage::WithoutRowid => self.key.iter().map(|column| column.sort.unwrap_or_default()).collect(),
            Storage::Rowid | Storage::Indexed(_) => vec![collation::Column::default()],
        }
    }

    /// Decodes a cell of its tree, as `SELECT` would.
    pub(crate) fn row(&self, cell: &Cell, reader: &mut Reader) -> Result<Row, Error> {
        let mut stored: Vec<_> = reader.values(cell)?.into_iter().map(Some).collect();
        let value = |column: &Column| match stored.get_mut(column.place).and_then(Option::take) {
            None => column.default.clone(),
            Some(Datum::Integer(whole)) if column.affinity == Affinity::Real => Datum::Real(whole as f64),
            Some(Datum::Real(real)) if real.is_nan() => Datum::Null,
            Some(Datum::Text(text)) => Datum::Text(reader.encoding().decode(&text).into_owned()),
            Some(value) => value,
        };
        Ok(Row { rowid: cell.rowid, values: self.columns.iter().map(value).collect() })
    }

    /// Learns a table's layout from its row of the schema. `root_of` finds an index by its name.
    pub(crate) fn define(object: &Object, root_of: impl Fn(&str) -> Option<PageNo>) -> Result<Self, Error> {
        let (name, sql) = (&object.name, object.sql.clone().unwrap_or_default());
        if sql.len() > LONGEST_DEFINITION {
            let most = LONGEST_DEFINITION >> 20;
            return Err(Error::Unanswerable(format!("the definition of {name} has over {most} MB")));
        }
        let describe = || {
            // Older releases of SQLite ignore what follows the first statement, and ours refuses it.
            let db =
                scratch(name, &sql).or_else(|error| scratch(name, first_statement(&sql)).or(Err(error)))?;
            let (mut columns, numbers, declared_key) = columns(&db, name)?;
            let column = |number: i64| numbers.iter().position(|other| *other == number);
            let has_rowid: bool =
                db.query_row("SELECT NOT wr FROM pragma_table_list(?)", [name], |row| row.get(0))?;
            let (mut key, mut storage) = (Vec::new(), Storage::Rowid);
            let mut fields = db.prepare(
                "SELECT list.name, seqno, cid, desc, coll, key FROM pragma_index_list(?) list, \
                 pragma_index_xinfo(list.name) WHERE origin = 'pk' ORDER BY seqno",
            )?;
            let mut fields = fields.query([name])?;
            while let Some(field) = fields.next()? {
                let Some(column) = column(field.get(2)?) else { continue };
                if has_rowid {
                    storage = Storage::Indexed(root_of(&field.get::<_, String>(0)?));
                } else {
                    (storage, columns[column].place) =
                        (Storage::WithoutRowid, field.get::<_, u16>(1)?.into());
                }
                if field.get(5)? {
                    key.push(KeyColumn {
                        column,
                        sort: sort_order(&field.get::<_, String>(4)?, field.get(3)?),
                    });
                }
            }
            if let (Storage::Rowid, Some(column)) = (storage, declared_key) {
                columns[column].place = 0;
                key.push(KeyColumn { column, sort: Some(collation::Column::default()) });
            }
            Ok::<_, rusqlite::Error>((columns, key, storage))
        };
        let (columns, key, storage) = describe().map_err(|error| {
            Error::Unanswerable(format!("the definition of {name} cannot be understood: {error}"))
        })?;
        Ok(Self {
            name: name.clone(),
            root: object.root.expect("the table is stored"),
            sql,
            columns,
            key,
            storage,
        })
    }
}

/// A table's definition, up to the first semicolon that is not in quotes or in a comment.
fn first_statement(sql: &str) -> &str {
    const BRACKETS: [(&str, &str); 6] =
        [("'", "'"), ("\"", "\""), ("`", "`"), ("[", "]"), ("--", "\n"), ("/*", "*/")];
    let mut rest = sql;
    while let Some(next) = rest.chars().next().filter(|next| *next != ';') {
        let bracketed = BRACKETS.iter().find_map(|(open, close)| Some((rest.strip_prefix(open)?, close)));
        rest = match bracketed {
            Some((inside, close)) => inside.split_once(close).map_or("", |(_, after)| after),
            None => &rest[next.len_utf8()..],
        };
    }
    &sql[..sql.len() - rest.len()]
}

/// A database in memory that has only this table. The definition is loaded as if from a file, and not executed,
/// so it can do nothing, and needs none of the application's functions or collations.
pub(crate) fn scratch(name: &str, sql: &str) -> rusqlite::Result<Connection> {
    let db = Connection::open_in_memory()?;
    db.execute_batch("PRAGMA foreign_keys = OFF; CREATE TABLE t(a); PRAGMA writable_schema = ON")?;
    db.execute("UPDATE sqlite_schema SET name = ?1, tbl_name = ?1, sql = ?2", [name, sql])?;
    db.execute_batch("PRAGMA writable_schema = RESET; SELECT 1 FROM sqlite_schema WHERE false")?;
    Ok(db)
}

/// The same as [`Table::order`], for an index.
pub(crate) fn index_order(table: &Object, index: &Object) -> rusqlite::Result<Vec<collation::Column>> {
    let db = scratch(&table.name, table.sql.as_deref().unwrap_or_default())?;
    if let Some(sql) = &index.sql {
        db.execute_batch("CREATE TABLE \"an index\"(a); PRAGMA writable_schema = ON")?;
        db.execute(
            "UPDATE sqlite_schema SET type = 'index', name = ?, tbl_name = ?, sql = ? WHERE name = 'an index'",
            [&index.name, &table.name, sql],
        )?;
        db.execute_batch("PRAGMA writable_schema = RESET")?;
    }
    let mut fields = db.prepare("SELECT coll, desc FROM pragma_index_xinfo(?) ORDER BY seqno")?;
    let order = |field: &rusqlite::Row| {
        Ok(sort_order(&field.get::<_, String>(0)?, field.get(1)?).unwrap_or_default())
    };
    fields.query_map([&index.name], order)?.collect()
}

/// The stored columns as a table with rowids lays them out, SQLite's numbers for them, and one that is in the key.
fn columns(db: &Connection, table: &str) -> rusqlite::Result<(Vec<Column>, Vec<i64>, Option<usize>)> {
    const VIRTUAL: u8 = 2;
    let is_strict = db.query_row("SELECT strict FROM pragma_table_list(?)", [table], |row| row.get(0))?;
    let mut query =
        db.prepare("SELECT cid, name, type, dflt_value, pk, hidden, \"notnull\" FROM pragma_table_xinfo(?)")?;
    let (mut rows, mut columns, mut numbers, mut key) = (query.query([table])?, Vec::new(), Vec::new(), None);
    while let Some(row) = rows.next()? {
        let hidden: u8 = row.get(5)?;
        if hidden != VIRTUAL {
            let affinity = Affinity::of(&row.get::<_, String>(2)?, is_strict);
            let default = row.get::<_, Option<String>>(3)?.and_then(|sql| default_value(&sql, affinity).ok());
            key = key.or(row.get::<_, bool>(4)?.then_some(columns.len()));
            numbers.push(row.get(0)?);
            columns.push(Column {
                name: row.get(1)?,
                affinity,
                place: 1 + columns.len(),
                default: default.unwrap_or(Datum::Null),
                is_generated: hidden != 0,
                is_not_null: row.get(6)?,
            });
        }
    }
    Ok((columns, numbers, key))
}

/// What a column that is added with this default holds in the rows that are there. Only a constant is evaluated.
fn default_value(sql: &str, affinity: Affinity) -> rusqlite::Result<Datum> {
    if let Some(number) = number_as_written(sql).filter(|_| affinity == Affinity::Text) {
        return Ok(Datum::Text(number.into()));
    }
    let db = Connection::open_in_memory()?;
    db.execute_batch("CREATE TABLE t(a); INSERT INTO t VALUES (0)")?;
    let add = |default: String| {
        db.execute(&format!("ALTER TABLE t ADD c {} DEFAULT {default}", affinity.type_name()), [])
    };
    // SQLite reports an expression without its parentheses, and a bare word is a string only outside them.
    add(sql.into()).or_else(|_| add(format!("({sql}\n)")))?;
    db.query_row("SELECT c FROM t", [], |row| row.get_ref(0).map(datum))
}

/// A literal number that is not a small integer. In a column of text, SQLite before 3.55 reads it just as it was written,
/// so `0.00` stays that. The SQLite that is built in here would make it `0.0`.
fn number_as_written(sql: &str) -> Option<String> {
    let is_padding = |c: char| c.is_ascii_whitespace() || "()+".contains(c);
    let signed = sql.trim_matches(is_padding);
    let (sign, digits) =
        signed.strip_prefix('-').map_or(("", signed), |rest| ("-", rest.trim_matches(is_padding)));
    let is_number =
        digits.starts_with(|c: char| c.is_ascii_digit() || c == '.') && digits.parse::<f64>().is_ok();
    (is_number && digits.parse::<i32>().is_err()).then(|| format!("{sign}{digits}"))
}

/// How an index sorts a column, unless by a collation of the application's own.
pub fn sort_order(collation: &str, is_descending: bool) -> Option<collation::Column> {
    let collation = match &*collation.to_ascii_uppercase() {
        "BINARY" => Collation::Binary,
        "NOCASE" => Collation::NoCase,
        "RTRIM" => Collation::RTrim,
        _ => return None,
    };
    Some(collation::Column { collation, is_descending })
}

impl Affinity {
    /// SQLite's rules. `INTEGER` differs from `NUMERIC` only in a cast.
    fn of(declared: &str, is_strict: bool) -> Self {
        let declared = declared.to_ascii_uppercase();
        let has = |words: &[&str]| words.iter().any(|word| declared.contains(word));
        if has(&["INT"]) {
            Self::Numeric
        } else if has(&["CHAR", "CLOB", "TEXT"]) {
            Self::Text
        } else if has(&["BLOB"]) || declared.is_empty() || (is_strict && declared == "ANY") {
            Self::None
        } else if has(&["REAL", "FLOA", "DOUB"]) {
            Self::Real
        } else {
            Self::Numeric
        }
    }

    fn type_name(self) -> &'static str {
        match self {
            Self::Text => "TEXT",
            Self::Numeric => "NUMERIC",
            Self::Real => "REAL",
            Self::None => "BLOB",
        }
    }
}
