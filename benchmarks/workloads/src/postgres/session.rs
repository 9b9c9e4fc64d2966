//! A connection on which every statement is prepared once, and then takes one round trip.

use std::collections::HashMap;
use std::fmt::Write;
use std::time::Duration;

use anyhow::Context;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::{ToSql, Type};
use postgres::{Client, Config, NoTls, RowIter, Statement};
use rusqlite::types::{Value, ValueRef};

use crate::scenario::{Row, Rows, Step, Stop};

pub(crate) struct Session {
    pub(super) client: Client,
    /// Where its tables are. It stands for one of SQLite's databases.
    pub(super) schema: String,
    /// By SQLite's text, first with all their arguments and then with the first left to its default.
    statements: [HashMap<String, Statement>; 2],
    pub is_serializable: bool,
    pub is_in_transaction: bool,
}

impl Session {
    /// Transactions wait for a lock for at most `busy_timeout`.
    pub fn open(
        url: &str,
        database: &str,
        is_serializable: bool,
        busy_timeout: Duration,
    ) -> anyhow::Result<Self> {
        let (schema, timeout) = (database.replace('-', "_"), busy_timeout.as_millis().max(1));
        let isolation = if is_serializable { "serializable" } else { r"read\ committed" };
        // A scan of a small table would make a serializable transaction conflict with every change to that table.
        let options = format!(
            "-c default_transaction_isolation={isolation} -c lock_timeout={timeout} -c search_path={schema},public \
             -c enable_seqscan=off"
        );
        let client = url.parse::<Config>()?.options(&options).connect(NoTls);
        let client = client.context("cannot connect to PostgreSQL")?;
        Ok(Self { client, schema, statements: Default::default(), is_serializable, is_in_transaction: false })
    }

    pub fn script(&mut self, sql: &str) -> Step {
        Ok(self.client.batch_execute(sql)?)
    }

    /// Runs a statement that was written for SQLite. The count is of the rows that it gave or changed.
    pub fn run<'a, const N: usize>(
        &mut self,
        sql: &str,
        values: impl Iterator<Item = ValueRef<'a>>,
    ) -> Step<Rows<N>> {
        let mut rows = self.send(sql, values)?;
        let mut first = [0; N];
        if let Some(row) = rows.next()? {
            for (column, number) in first.iter_mut().enumerate().take(row.len()) {
                let Value::Integer(found) = value(&row, column)? else {
                    return Err(Stop::Wrong("a column is not an integer"));
                };
                *number = found;
            }
            while rows.next()?.is_some() {}
        }
        Ok(Rows { count: rows.rows_affected().unwrap_or(0) as i64, first })
    }

    pub fn all<'a>(&mut self, sql: &str, values: impl Iterator<Item = ValueRef<'a>>) -> Step<Vec<Row>> {
        let whole =
            |row: postgres::Row| (0..row.len()).map(|it| value(&row, it)).collect::<Result<_, _>>().map(Row);
        Ok(self.send(sql, values)?.map(whole).collect()?)
    }

    /// A NULL for the first argument asks SQLite to assign an id, so here it asks for the column's default.
    fn send<'a>(&mut self, sql: &str, values: impl Iterator<Item = ValueRef<'a>>) -> Step<RowIter<'_>> {
        let mut values = values.peekable();
        let takes_default = values.next_if_eq(&ValueRef::Null).is_some();
        let statement = self.prepare(sql, takes_default)?;
        let typed = values.zip(statement.params());
        let arguments = typed.map(|(value, wanted)| convert(value, wanted)).collect::<Step<Vec<_>>>()?;
        Ok(self.client.query_raw(&statement, arguments.iter().map(|argument| &**argument))?)
    }

    fn prepare(&mut self, sql: &str, takes_default: bool) -> Step<Statement> {
        let known = &mut self.statements[usize::from(takes_default)];
        if !known.contains_key(sql) {
            let text = if takes_default { sql.replacen('?', "DEFAULT", 1) } else { sql.into() };
            known.insert(sql.into(), self.client.prepare(&number_parameters(&text))?);
        }
        Ok(known[sql].clone())
    }
}

/// Turns `?, ?` or `?1, ?2` into `$1, $2`.
fn number_parameters(sql: &str) -> String {
    let mut parts = sql.split('?');
    let mut text = parts.next().unwrap_or_default().to_owned();
    for (before, part) in parts.enumerate() {
        let is_numbered = part.starts_with(|it: char| it.is_ascii_digit());
        let number = if is_numbered { String::new() } else { (before + 1).to_string() };
        write!(text, "${number}{part}").expect("a String takes any text");
    }
    text
}

/// PostgreSQL's binary format needs an integer of exactly the column's width.
pub(super) fn convert<'a>(value: ValueRef<'a>, wanted: &Type) -> Step<Box<dyn ToSql + Sync + 'a>> {
    let unfit = || Stop::Wrong("a value does not fit its column in PostgreSQL");
    Ok(match value {
        ValueRef::Integer(n) if *wanted == Type::INT4 => Box::new(i32::try_from(n).map_err(|_| unfit())?),
        ValueRef::Integer(n) => Box::new(n),
        ValueRef::Text(text) => Box::new(str::from_utf8(text).map_err(|_| unfit())?),
        ValueRef::Null if *wanted == Type::INT4 => Box::new(None::<i32>),
        ValueRef::Null if *wanted == Type::INT8 => Box::new(None::<i64>),
        _ => return Err(unfit()),
    })
}

fn value(row: &postgres::Row, column: usize) -> Result<Value, postgres::Error> {
    Ok(match *row.columns()[column].type_() {
        Type::INT4 => row.try_get::<_, Option<i32>>(column)?.into(),
        Type::INT8 => row.try_get::<_, Option<i64>>(column)?.into(),
        _ => row.try_get::<_, Option<String>>(column)?.into(),
    })
}
