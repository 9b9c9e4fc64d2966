//! What the schema says that each tree is for.

use std::collections::HashMap;

use pagefold_client::{At, Inspector};
use pagefold_format::PageNo;

use crate::Error;
use crate::object::Object;
use crate::reader::Reader;
use crate::schema::Schema;
use crate::table::Storage;

/// The tables that FTS3, FTS4 and FTS5 make for an index have its name, an underscore, and one of these.
const FULL_TEXT_SUFFIXES: [&str; 8] =
    ["config", "content", "data", "docsize", "idx", "segdir", "segments", "stat"];

/// What a tree holds, and who picks its keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TreeKind {
    /// `sqlite_schema`.
    Schema,
    /// `sqlite_sequence`.
    Sequences,
    /// A table with an `INTEGER PRIMARY KEY`, which is its rowid.
    IntegerKey,
    /// A table whose primary key is not its rowid, such as a UUID or several columns.
    HiddenRowid,
    /// A table with no primary key.
    Keyless,
    /// A table `WITHOUT ROWID`.
    WithoutRowid,
    /// An index.
    Index,
    /// A part of the full-text index with this name.
    FullText(String),
}

/// The kinds of the trees with these roots, in the newest version. One that is gone, or not understood, is left out.
pub fn tree_kinds(mut inspector: Inspector, roots: &[PageNo]) -> Result<HashMap<PageNo, TreeKind>, Error> {
    let newest = inspector.locate(At::Latest)?.version;
    let schema = Schema::read(&mut Reader::open(inspector, newest)?)?;
    let kind_at = |root: PageNo| match root {
        PageNo::FIRST => Some(TreeKind::Schema),
        _ => kind(&schema, schema.objects.iter().find(|object| object.root == Some(root))?),
    };
    Ok(roots.iter().filter_map(|&root| Some((root, kind_at(root)?))).collect())
}

fn kind(schema: &Schema, object: &Object) -> Option<TreeKind> {
    if let Some(index) = full_text_index(schema, &object.table) {
        return Some(TreeKind::FullText(index.name.clone()));
    }
    if object.kind == "index" {
        return Some(TreeKind::Index);
    }
    if object.name == "sqlite_sequence" {
        return Some(TreeKind::Sequences);
    }
    let table = schema.table(&object.name).ok()??;
    Some(match table.storage {
        Storage::Rowid if table.is_keyless() => TreeKind::Keyless,
        Storage::Rowid => TreeKind::IntegerKey,
        Storage::Indexed(_) => TreeKind::HiddenRowid,
        Storage::WithoutRowid => TreeKind::WithoutRowid,
    })
}

/// Whether a table holds only what SQLite keeps for itself. The rows of a full-text table are the application's.
pub(crate) fn is_bookkeeping(schema: &Schema, table: &str) -> bool {
    table.starts_with("sqlite_") || (!table.ends_with("_content") && full_text_index(schema, table).is_some())
}

/// The full-text index that keeps its data in this table.
fn full_text_index<'a>(schema: &'a Schema, table: &str) -> Option<&'a Object> {
    let (name, suffix) = table.rsplit_once('_').filter(|(_, suffix)| FULL_TEXT_SUFFIXES.contains(suffix))?;
    let index = schema.find("table", name).filter(|object| object.is_virtual_table())?;
    let sql = index.sql.as_ref()?.to_ascii_lowercase();
    let words = sql.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()).skip_while(|word| *word != "using"));
    let has_option = |option: [&str; 2]| words.array_windows().any(|pair| *pair == option);
    // A name that this module does not use is free for the application.
    let is_its_own = match (*words.get(1)?, suffix) {
        ("fts5", "config" | "content" | "data" | "idx") => true,
        ("fts5", "docsize") => !has_option(["columnsize", "0"]),
        ("fts3" | "fts4", "content" | "segdir" | "segments") | ("fts4", "stat") => true,
        ("fts4", "docsize") => !has_option(["matchinfo", "fts3"]),
        // FTS3 makes this one only when it first merges.
        ("fts3", "stat") => {
            schema.find("table", table)?.sql.as_ref()?.ends_with("(id INTEGER PRIMARY KEY, value BLOB)")
        }
        _ => false,
    };
    is_its_own.then_some(index)
}
