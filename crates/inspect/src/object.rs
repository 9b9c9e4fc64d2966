//! A table, index, view or trigger, as the schema has it.

use std::collections::HashMap;
use std::ops::Deref;

use pagefold_format::PageNo;

/// One row of the schema, or a field of the header.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Object {
    /// `table`, `index`, `view`, `trigger` or `pragma`.
    pub kind: String,
    pub name: String,
    /// The table or view that it belongs to, or its own name.
    pub table: String,
    /// `None` if it has no tree.
    pub root: Option<PageNo>,
    /// `None` for an index that a constraint implies.
    pub sql: Option<String>,
    /// Whether its row has just these strings for its kind and its names, and not others that read the same.
    pub is_exact: bool,
}

impl Object {
    pub fn is_virtual_table(&self) -> bool {
        self.kind == "table" && self.root.is_none()
    }

    pub fn is_stored_table(&self) -> bool {
        self.kind == "table" && self.root.is_some()
    }

    pub fn belongs_to(&self, table: &str) -> bool {
        self.table.eq_ignore_ascii_case(table)
    }
}

/// Objects in their order. A schema can have hundreds of thousands, so none is found by going through them all.
#[derive(Clone, Default, PartialEq)]
pub struct Objects {
    all: Vec<Object>,
    /// The first of each kind with each name, in lower case.
    by_name: HashMap<(String, String), usize>,
    /// Those that belong to each name, in lower case.
    by_table: HashMap<String, Vec<usize>>,
}

impl Objects {
    pub fn find(&self, kind: &str, name: &str) -> Option<&Object> {
        self.by_name.get(&(kind.into(), name.to_ascii_lowercase())).map(|at| &self.all[*at])
    }

    pub fn belonging_to(&self, table: &str) -> impl Iterator<Item = &Object> + use<'_> {
        self.by_table.get(&table.to_ascii_lowercase()).into_iter().flatten().map(|at| &self.all[*at])
    }

    /// Whether two of one kind have the same name, as SQLite never makes them.
    pub fn has_twins(&self) -> bool {
        self.by_name.len() < self.all.len()
    }
}

impl FromIterator<Object> for Objects {
    fn from_iter<I: IntoIterator<Item = Object>>(objects: I) -> Self {
        let mut indexed = Self { all: objects.into_iter().collect(), ..Self::default() };
        for (at, Object { kind, name, table, .. }) in indexed.all.iter().enumerate() {
            indexed.by_name.entry((kind.clone(), name.to_ascii_lowercase())).or_insert(at);
            indexed.by_table.entry(table.to_ascii_lowercase()).or_default().push(at);
        }
        indexed
    }
}

impl Deref for Objects {
    type Target = [Object];

    fn deref(&self) -> &[Object] {
        &self.all
    }
}
