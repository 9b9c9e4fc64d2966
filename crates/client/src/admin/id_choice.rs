//! What is promised of a database's ids, table by table, and the words for that.

use std::fmt;
use std::str::FromStr;

use pagefold_protocol::admin::{self, ExactTables, Manage};
use pagefold_protocol::{Answer, Ids, Setting};

use crate::{Admin, Error};

/// It is written as it follows `pagefold set NAME ids`, such as `loose --exact orders,invoices`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdChoice {
    /// For all tables but those of `exact`.
    pub ids: Ids,
    /// Only [`Ids::Loose`] has any.
    pub exact: ExactTables,
}

impl IdChoice {
    /// Fails unless `ids` can have such exceptions. Exact and ordered ids in one transaction wait for each other.
    pub fn new(ids: Ids, exact: &[impl AsRef<str>]) -> Result<Self, Error> {
        if ids != Ids::Loose && !exact.is_empty() {
            return Err(Error::Invalid("--exact goes only with `ids loose`".into()));
        }
        let names = exact.iter().map(|name| name.as_ref().trim().to_owned()).collect();
        Ok(Self { ids, exact: ExactTables { names, missing: Vec::new() } })
    }
}

impl FromStr for IdChoice {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (value, exact) = match text.split_once("--exact") {
            Some((value, tables)) => (value, tables.split(',').collect()),
            None => (text, Vec::new()),
        };
        match Setting::parse("ids", value.trim()) {
            Ok(Setting::Ids(ids)) => Self::new(ids, &exact),
            _ => Err(Error::Invalid(format!(
                "ids are exact, ordered, declared, loose, or `loose --exact TABLE,TABLE`, and not `{text}`"
            ))),
        }
    }
}

impl fmt::Display for IdChoice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(Setting::Ids(self.ids).words().1)?;
        match self.exact.names.join(",") {
            names if names.is_empty() => Ok(()),
            names => write!(formatter, " --exact {names}"),
        }
    }
}

impl Admin {
    /// What is promised of a database's ids.
    pub fn ids(&self, name: &str) -> Result<IdChoice, Error> {
        let ids = self.settings(name)?.ids;
        let exact = match (ids == Ids::Loose).then(|| self.manage(name, Manage::ExactTables)) {
            None => ExactTables::default(),
            Some(Ok(Answer::Admin(admin::Answer::ExactTables(exact)))) => exact,
            Some(answer) => return Err(answer.err().unwrap_or_else(Error::unexpected_answer)),
        };
        Ok(IdChoice { ids, exact })
    }

    /// Changes that. The owner obeys it by the time this returns.
    pub fn set_ids(&self, name: &str, IdChoice { ids, exact }: &IdChoice) -> Result<(), Error> {
        match exact.names.is_empty() {
            true => self.set(name, Setting::Ids(*ids)),
            false => self.manage(name, Manage::SetExactTables(exact.names.clone())).map(drop),
        }
    }
}
