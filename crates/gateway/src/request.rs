//! Hrana's requests. The protocol's own crate can't carry every value, so they are declared here.

use serde::Deserialize;

use crate::value::Value;

#[derive(Deserialize)]
pub struct Pipeline {
    pub baton: Option<String>,
    pub requests: Vec<Request>,
}

#[derive(Deserialize)]
pub struct Cursor {
    pub baton: Option<String>,
    pub batch: Batch,
}

#[derive(Deserialize)]
#[serde(try_from = "Fields")]
pub enum Request {
    Close,
    Execute(Statement),
    Batch(Batch),
    Sequence(Sql),
    Describe(Sql),
    StoreSql(i32, String),
    CloseSql(i32),
    GetAutocommit,
}

/// A text, or the id of one that the stream has stored.
pub enum Sql {
    Text(String),
    Stored(i32),
}

#[derive(Deserialize)]
#[serde(try_from = "StatementFields")]
pub struct Statement {
    pub sql: Sql,
    pub arguments: Arguments,
    pub wants_rows: bool,
}

#[derive(Default)]
pub struct Arguments {
    pub by_place: Vec<Value>,
    pub by_name: Vec<Named>,
}

#[derive(Deserialize)]
pub struct Named {
    pub name: String,
    pub value: Value,
}

#[derive(Deserialize)]
pub struct Batch {
    pub steps: Vec<Step>,
}

#[derive(Deserialize)]
pub struct Step {
    pub condition: Option<Condition>,
    pub stmt: Statement,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Condition {
    Ok { step: usize },
    Error { step: usize },
    Not { cond: Box<Condition> },
    And { conds: Vec<Condition> },
    Or { conds: Vec<Condition> },
    IsAutocommit,
}

/// For a tagged enum serde would first copy the request, which a [`Value`] does not survive.
#[derive(Deserialize)]
struct Fields {
    r#type: String,
    stmt: Option<Statement>,
    batch: Option<Batch>,
    sql: Option<String>,
    sql_id: Option<i32>,
}

#[derive(Deserialize)]
struct StatementFields {
    sql: Option<String>,
    sql_id: Option<i32>,
    args: Option<Vec<Value>>,
    named_args: Option<Vec<Named>>,
    want_rows: Option<bool>,
}

impl Sql {
    fn new(text: Option<String>, id: Option<i32>) -> Result<Self, &'static str> {
        match (text, id) {
            (Some(text), None) => Ok(Self::Text(text)),
            (None, Some(id)) => Ok(Self::Stored(id)),
            _ => Err("give either sql or sql_id"),
        }
    }

    fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

impl TryFrom<Fields> for Request {
    type Error = &'static str;

    fn try_from(Fields { r#type, stmt, batch, sql, sql_id }: Fields) -> Result<Self, Self::Error> {
        Ok(match &*r#type {
            "close" => Self::Close,
            "execute" => Self::Execute(stmt.ok_or("stmt is missing")?),
            "batch" => Self::Batch(batch.ok_or("batch is missing")?),
            "sequence" => Self::Sequence(Sql::new(sql, sql_id)?),
            "describe" => Self::Describe(Sql::new(sql, sql_id)?),
            "store_sql" => Self::StoreSql(sql_id.ok_or("sql_id is missing")?, sql.ok_or("sql is missing")?),
            "close_sql" => Self::CloseSql(sql_id.ok_or("sql_id is missing")?),
            "get_autocommit" => Self::GetAutocommit,
            _ => return Err("Hrana 3 has no request of that type"),
        })
    }
}

impl TryFrom<StatementFields> for Statement {
    type Error = &'static str;

    fn try_from(fields: StatementFields) -> Result<Self, Self::Error> {
        let (by_place, by_name) = (fields.args.unwrap_or_default(), fields.named_args.unwrap_or_default());
        Ok(Self {
            sql: Sql::new(fields.sql, fields.sql_id)?,
            arguments: Arguments { by_place, by_name },
            wants_rows: fields.want_rows.unwrap_or(true),
        })
    }
}

impl Batch {
    pub fn texts(&self) -> Vec<&str> {
        self.steps.iter().filter_map(|step| step.stmt.sql.text()).collect()
    }
}

impl Request {
    /// The SQL that it brings to be run.
    pub fn texts(&self) -> Vec<&str> {
        match self {
            Self::Execute(Statement { sql, .. }) | Self::Sequence(sql) => sql.text().into_iter().collect(),
            Self::Batch(batch) => batch.texts(),
            Self::StoreSql(_, text) => vec![text],
            Self::Close | Self::Describe(_) | Self::CloseSql(_) | Self::GetAutocommit => Vec::new(),
        }
    }
}
