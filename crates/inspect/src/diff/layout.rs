//! A schema, and the tables of it that are to be compared.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock, Mutex, OnceLock, Weak};

use pagefold_format::PageNo;
use pagefold_format::btree::Tree;
use pagefold_format::collation::Column;

use crate::object::Object;
use crate::schema::Schema;
use crate::table::{Storage, index_order};
use crate::trees::is_bookkeeping;
use crate::{Error, Table};

/// The layouts that are in use, by a hash. Thousands of tenants have the same one, and parsing it takes milliseconds.
static IN_USE: LazyLock<Mutex<HashMap<u64, Weak<Layout>>>> = LazyLock::new(Mutex::default);

/// Which tables are compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Selection {
    /// All that have a tree.
    #[default]
    All,
    /// All but SQLite's own, and those that hold a full-text index.
    Application,
    /// Those with these names.
    Named(Vec<String>),
}

#[derive(Default)]
pub struct Layout {
    pub schema: Schema,
    pub selection: Selection,
    pub tables: Vec<Table>,
    /// Their indexes, by their names in lower case.
    places: HashMap<String, usize>,
    trees: OnceLock<Vec<TreeGuess>>,
}

/// What the schema suggests of a tree. It serves only to look for a page there.
pub struct TreeGuess {
    pub root: PageNo,
    pub kind: Tree,
    pub order: Vec<Column>,
    /// How many values its records have.
    pub width: usize,
}

impl Layout {
    pub fn of(schema: Schema, selection: &Selection) -> Result<Arc<Self>, Error> {
        let in_use = || IN_USE.lock().expect("nothing panics under this lock");
        let hash = in_use().hasher().clone().hash_one((&*schema.objects, selection));
        let known = in_use().get(&hash).and_then(Weak::upgrade);
        if let Some(known) = known.filter(|known| known.schema == schema && known.selection == *selection) {
            return Ok(known);
        }
        let mut layout = Self { schema, selection: selection.clone(), ..Self::default() };
        let stored = layout.objects().filter(|object| object.is_stored_table());
        for name in Vec::from_iter(stored.map(|object| object.name.to_ascii_lowercase())) {
            // Of several with one name, SQLite takes the first.
            if !layout.places.contains_key(&name)
                && let Some(table) = layout.schema.table(&name)?
            {
                layout.places.insert(name, layout.tables.len());
                layout.tables.push(table);
            }
        }
        let (layout, mut in_use) = (Arc::new(layout), in_use());
        in_use.retain(|_, layout| layout.strong_count() > 0);
        in_use.insert(hash, Arc::downgrade(&layout));
        Ok(layout)
    }

    pub fn table(&self, name: &str) -> Option<&Table> {
        self.places.get(&name.to_ascii_lowercase()).map(|at| &self.tables[*at])
    }

    /// The objects that belong to the selected tables.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.schema.objects.iter().filter(|object| match &self.selection {
            Selection::All => true,
            Selection::Application => !is_bookkeeping(&self.schema, &object.table),
            Selection::Named(names) => names.iter().any(|name| object.belongs_to(name)),
        })
    }

    /// Every tree, selected or not, whose definition is understood.
    pub fn trees(&self) -> &[TreeGuess] {
        let guess = |object: &Object| {
            let root = object.root?;
            if object.kind == "index" {
                let order = index_order(self.schema.find("table", &object.table)?, object).ok()?;
                return Some(TreeGuess { root, kind: Tree::Index, width: order.len(), order });
            }
            let table =
                self.table(&object.name).cloned().or_else(|| self.schema.table(&object.name).ok()?)?;
            let kind = if table.storage == Storage::WithoutRowid { Tree::Index } else { Tree::Table };
            Some(TreeGuess { root, kind, order: table.order(), width: table.columns.len() })
        };
        self.trees.get_or_init(|| self.schema.objects.iter().filter_map(guess).collect())
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.schema.objects.iter().map(|object| 512 + 6 * object.sql.as_ref().map_or(0, String::len)).sum()
    }
}
