//! A table, index, view or trigger, as the schema has it.

use pagefold_format::PageNo;

/// One row of the schema, or a field of the header.
#[derive(Clone, Debug)]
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
