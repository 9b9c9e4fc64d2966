//! `ids loose --exact`: which tables keep exact ids, and following them through changes of the schema.
//!
//! The list is stored with each table's root, and a stamp of the schema that it is right for. Any owner finds that schema in the
//! history, and follows the list from there, one commit at a time. If it can't, all ids are exact.
//!
//! Writers are advised by the stored roots, which may be out of date. A commit with loose ids is judged only once the list has
//! been followed as far as its own schema. journal/ids-for-each-table.md has the reasons.

use std::collections::HashMap;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use pagefold_format::btree::Node;
use pagefold_format::collation::Encoding;
use pagefold_format::header::schema_cookie;
use pagefold_format::{Page, PageNo, Version, schema, schema_table, tree};
use pagefold_history::{Error, Versions};
use pagefold_protocol::admin::ExactTables;
use pagefold_protocol::rows::{MaxRowid, Rows};
use pagefold_protocol::{Ids, Refusal};
use serde::{Deserialize, Serialize};

use super::Owner;

/// The list is stored as the value of `ids`, after these words. A release that does not know them keeps all ids exact.
const STORED_AS: &str = "loose, and exact in ";
const MOST_NAMED: usize = 256;
/// SQLite calls a deeper tree corrupt.
const MOST_LEVELS: usize = 20;

/// The tables that keep exact ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    tables: Vec<(String, Place)>,
    /// The schema that it is right for. Without one, any table may be among these.
    schema: Option<Stamp>,
}

/// Names a schema. A version would not do, since a fork inherits the list and then gives later numbers to other commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stamp {
    cookie: u32,
    hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Place {
    Root(PageNo),
    /// It has been dropped, or is yet to be made.
    Absent,
    /// It has gone, and may be any other table by now. So all have exact ids.
    Missing,
    /// Its table has been renamed. A migration may be about to make it anew and copy the rows back.
    Former,
}

/// The tables of one version, in the schema's order. Neither a rename nor a `VACUUM` moves one further back.
#[derive(Clone, Default)]
struct Tables {
    all: Vec<Table>,
    cookie: u32,
}

#[derive(Clone, Serialize)]
struct Table {
    name: String,
    root: PageNo,
    /// Its definition, less its name.
    columns: String,
    #[serde(skip)]
    schema_row: i64,
    /// Its highest rowid, if it has any. It is read only where a listed table may have been copied.
    #[serde(skip)]
    last_row: Option<i64>,
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, self.root, &self.columns) == (&other.name, other.root, &other.columns)
    }
}

impl Table {
    /// Whether it is where `ALTER TABLE` would have left `old`.
    fn has_place_of(&self, old: &Table) -> bool {
        (self.root, self.schema_row) == (old.root, old.schema_row)
    }
}

impl Tables {
    fn named(&self, name: &str) -> Option<&Table> {
        self.all.iter().find(|it| it.name.eq_ignore_ascii_case(name))
    }

    fn stamp(&self) -> Stamp {
        let bytes = serde_json::to_vec(&self.all).expect("names and numbers have a JSON form");
        Stamp { cookie: self.cookie, hash: xxhash_rust::xxh3::xxh3_64(&bytes) }
    }

    /// Those of the next schema that may be `old`, which is one of these, under any name.
    fn successors<'a>(&self, old: &Table, now: &'a Tables) -> Vec<&'a Table> {
        let may_be = |table: &&Table| match self.named(&table.name) {
            _ if table.has_place_of(old) => true,
            Some(own) if own == *table || own.columns == table.columns && own.columns != old.columns => false,
            _ => table.root == old.root || table.columns == old.columns,
        };
        let ahead = self.all.iter().take_while(|it| *it != old).count();
        now.all.iter().take(ahead + 1).filter(may_be).collect()
    }

    /// Those of the next schema that may have got the rows of `old` by a copy, whatever has got its name.
    ///
    /// Any that is new or changed and has rows may, unless it ends where it did before and `old` ended elsewhere.
    fn copies<'a>(&self, old: &Table, now: &'a Tables) -> Vec<&'a Table> {
        if old.last_row.is_none()
            || now.all.iter().any(|it| it.has_place_of(old) && it.last_row >= old.last_row)
        {
            return Vec::new();
        }
        let is_another = |table: &Table, own: &Table| {
            let is_namesake = own.name.eq_ignore_ascii_case(&table.name);
            let has_own_rows = own.last_row == table.last_row && table.last_row != old.last_row;
            let has_own_columns = own.columns == table.columns && own.columns != old.columns;
            own == table && table.has_place_of(own)
                || own != old && (is_namesake || table.has_place_of(own)) && (has_own_rows || has_own_columns)
        };
        let may_be =
            |table: &&Table| table.last_row.is_some() && !self.all.iter().any(|own| is_another(table, own));
        now.all.iter().filter(may_be).collect()
    }

    /// Finds where each table ends.
    async fn read_last_rows(&mut self, versions: &Versions, version: Version) -> Result<(), Error> {
        for table in &mut self.all {
            let mut next = Some(table.root);
            for _ in 0..MOST_LEVELS {
                let Some(number) = next else { break };
                let Some(stored) = versions.read(number, version).await? else { break };
                let node = Node::guess(number, &stored.page);
                next = node.last_child().filter(|_| node.is_interior());
                table.last_row = node.cell_count().checked_sub(1).and_then(|last| node.row(last)?.rowid);
            }
        }
        Ok(())
    }
}

impl List {
    pub fn from_stored(value: &str) -> Option<Self> {
        serde_json::from_str(value.strip_prefix(STORED_AS)?).ok()
    }

    fn to_stored(&self) -> String {
        format!("{STORED_AS}{}", serde_json::to_string(self).expect("names and numbers have a JSON form"))
    }

    /// A name that is not a table's is most likely a slip, unless there are no tables yet.
    fn of(names: &[String], tables: &Tables) -> Result<Self, String> {
        if !(1..=MOST_NAMED).contains(&names.len()) || names.iter().any(|it| !(1..=256).contains(&it.len())) {
            return Err(format!("--exact takes 1 to {MOST_NAMED} names of tables, each of 1 to 256 bytes"));
        }
        let mut list = Self::empty_for(tables);
        for name in names {
            match tables.named(name) {
                Some(table) => list.put(&table.name, Place::Root(table.root)),
                None if tables.all.is_empty() => list.put(name, Place::Absent),
                None => return Err(format!("there is no table {name}, so the ids stay as they were")),
            }
        }
        Ok(list)
    }

    fn empty_for(tables: &Tables) -> Self {
        Self { tables: Vec::new(), schema: Some(tables.stamp()) }
    }

    fn put(&mut self, name: &str, place: Place) {
        if !self.tables.iter().any(|(own, _)| own.eq_ignore_ascii_case(name)) {
            self.tables.push((name.into(), place));
        }
    }

    /// The list after one commit, which has changed the schema that it was right for.
    ///
    /// A table that is made anew, or vacuumed, keeps its name. One that is only renamed keeps its place and its columns.
    /// In doubt, all that it may be count.
    fn follow(&self, before: &Tables, now: &Tables) -> Self {
        let has_changed = |table: &Table| !before.all.iter().any(|it| it == table && table.has_place_of(it));
        let mut list = Self::empty_for(now);
        // Another table that takes a missing one's name says nothing of where that has gone.
        list.tables.extend(self.tables.iter().filter(|(_, place)| *place == Place::Missing).cloned());
        for (name, place) in &self.tables {
            let (namesake, old) = (now.named(name), before.named(name));
            let renamed = old.map(|old| before.successors(old, now)).unwrap_or_default();
            // Without a namesake, all tables count if any may be it.
            let copies = old.filter(|_| namesake.is_some()).map(|old| before.copies(old, now));
            for table in namesake.iter().chain(&renamed).chain(copies.iter().flatten()) {
                list.put(&table.name, Place::Root(table.root));
            }
            let is_found = old.is_some_and(|old| {
                renamed.iter().any(|it| it.has_place_of(old) && it.columns == old.columns)
            });
            let may_be_another = || now.all.iter().any(|it| has_changed(it) && !renamed.contains(&it));
            match place {
                _ if namesake.is_some() => {}
                Place::Root(_) if !is_found && may_be_another() => list.put(name, Place::Missing),
                Place::Root(_) if renamed.is_empty() => list.put(name, Place::Absent),
                Place::Root(_) => list.put(name, Place::Former),
                other => list.put(name, *other),
            }
        }
        list.tables.sort_by_key(|(_, place)| *place != Place::Missing);
        list
    }

    /// The list for `version`, by way of every schema since its own. `None` if that is not among the earlier ones.
    async fn follow_to(&self, versions: &Versions, mut version: Version) -> Result<Option<Self>, Error> {
        let Some(own) = self.schema else { return Ok(None) };
        let (mut changes, mut _earliest) = (Vec::new(), versions.pin(version)?);
        while let Some(first) = versions.read(PageNo::FIRST, version).await?
            && schema_cookie(&first.page) > Some(own.cookie)
        {
            let Some(earlier) = first.written.0.checked_sub(1) else { return Ok(None) };
            changes.push(version);
            version = Version(earlier);
            _earliest = versions.pin(version)?;
        }
        let (mut list, mut before) = (self.clone(), tables_at(versions, version).await?);
        if before.stamp() != own {
            return Ok(None);
        }
        for version in changes.into_iter().rev() {
            let mut now = tables_at(versions, version).await?;
            let has_changed = |old: &Table| !now.all.iter().any(|it| it == old && it.has_place_of(old));
            if list.tables.iter().filter_map(|(name, _)| before.named(name)).any(has_changed) {
                before.read_last_rows(versions, Version(version.0 - 1)).await?;
                now.read_last_rows(versions, version).await?;
            }
            list = list.follow(&before, &now);
            now.all.iter_mut().for_each(|it| it.last_row = None);
            before = now;
        }
        Ok(Some(list))
    }

    pub fn roots(&self) -> impl Iterator<Item = PageNo> {
        self.tables
            .iter()
            .filter_map(|(_, place)| if let Place::Root(root) = place { Some(*root) } else { None })
    }

    /// Whether no table may have loose ids, since one of the list's can't be found.
    pub fn covers_all(&self) -> bool {
        self.schema.is_none() || self.tables.iter().any(|(_, place)| *place == Place::Missing)
    }

    pub fn covers(&self, table: PageNo) -> bool {
        self.covers_all() || self.roots().any(|root| root == table)
    }

    fn report(&self) -> ExactTables {
        let current = self.tables.iter().filter(|(_, place)| *place != Place::Former);
        let missing = current.clone().filter(|(_, place)| self.schema.is_none() || *place == Place::Missing);
        ExactTables {
            names: current.map(|(name, _)| name.clone()).collect(),
            missing: missing.map(|(name, _)| name.clone()).collect(),
        }
    }
}

/// How far an owner has followed its schema.
#[derive(Default)]
pub struct Following {
    last: ArcSwapOption<Followed>,
    /// Held while the setting `ids` is stored, so that following never undoes a change of it.
    pub storing: tokio::sync::Mutex<()>,
}

/// A list that is right for one version.
struct Followed {
    version: Version,
    list: List,
}

impl Owner {
    /// The tables that keep exact ids though the others have loose ones.
    pub fn exact_tables(&self) -> ExactTables {
        self.settings.exact_tables().map(|list| list.report()).unwrap_or_default()
    }

    /// The same for one version, which may have another schema than the one that the list was stored for.
    pub(super) async fn exact_tables_at(
        self: &Arc<Self>,
        list: &List,
        version: Version,
    ) -> Result<ExactTables, Refusal> {
        Ok(self.list_at(list, version).await?.report())
    }

    async fn list_at(self: &Arc<Self>, stored: &List, version: Version) -> Result<List, Refusal> {
        match stored.follow_to(self.history.versions(), version).await {
            Ok(Some(list)) => Ok(list),
            Ok(None) | Err(Error::OutOfRange(_)) => Ok(List { schema: None, ..stored.clone() }),
            Err(error) => Err(self.failed(error)),
        }
    }

    /// Says in the log how writers could be spared their turns at a table's ids, unless that has been chosen already.
    pub(super) fn tell_of_waits_for_ids(&self, table: PageNo) {
        if self.settings().ids != Ids::Loose {
            let (name, head) = (&self.ownership.listing.name, self.history.head().version);
            let table =
                schema::describe(table, |page| Some(self.history.versions().cached(page, head)??.page));
            tracing::warn!(
                database = %name,
                "writers take turns for the exact ids of {}; if the application would be right on PostgreSQL, run \
                 `pagefold set {name} ids loose`, with `--exact TABLE,TABLE` for the tables that are numbered for people",
                table.as_deref().unwrap_or("a table")
            );
        }
    }

    /// Gives every table loose ids but these, durably. `unless_expired` is asked after the last wait.
    pub async fn set_exact_tables(
        self: &Arc<Self>,
        names: &[String],
        unless_expired: impl Fn() -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let _alone = self.following.storing.lock().await;
        let version = self.history.head().version;
        let tables = tables_at(self.history.versions(), version).await.map_err(|it| self.failed(it))?;
        let list = List::of(names, &tables).map_err(Refusal::Invalid)?;
        unless_expired()?;
        self.store_setting(("ids", &list.to_stored())).await?;
        self.following.last.store(Some(Followed { version, list }.into()));
        Ok(())
    }

    /// Whether it is too early to say that a writer may have these ids. If the schema has changed since its snapshot, it loses anyway.
    pub(super) fn must_follow_schema_for(&self, rows: &Rows, snapshot: Version) -> bool {
        rows.max_rowids.iter().any(|it| matches!(it, MaxRowid::Loose(..)))
            && !self.has_followed_schema(snapshot)
    }

    fn has_followed_schema(&self, version: Version) -> bool {
        let Some(list) = self.settings.exact_tables() else { return true };
        self.following.last.load().as_ref().filter(|it| it.list == *list).is_some_and(|last| {
            let first = || self.history.versions().cached(PageNo::FIRST, version).flatten();
            version <= last.version || first().is_some_and(|it| it.written <= last.version)
        })
    }

    /// Keeps the advice to writers fresh. A follower has its list from its source.
    pub(super) fn tick_exact_tables(self: &Arc<Self>) {
        if !self.has_followed_schema(self.history.head().version)
            && self.history.mirroring().mirrored_through().is_none()
            && self.following.storing.try_lock().is_ok()
        {
            let owner = self.clone();
            tokio::spawn(async move { owner.follow_schema().await });
        }
    }

    /// Makes the stored list right for the newest version.
    pub(super) async fn follow_schema(self: &Arc<Self>) -> Result<(), Refusal> {
        let _alone = self.following.storing.lock().await;
        let version = self.history.head().version;
        let Some(stored) = self.settings.exact_tables().filter(|_| !self.has_followed_schema(version)) else {
            return Ok(());
        };
        let list = self.list_at(&stored, version).await?;
        if list != *stored {
            self.store_setting(("ids", &list.to_stored())).await?;
            let ExactTables { missing, .. } = list.report();
            if !missing.is_empty() {
                tracing::warn!(
                    database = %self.ownership.listing.name,
                    "every table has exact ids, since it is not known what has become of {}; run `pagefold set NAME ids loose --exact TABLES` again",
                    missing.join(", ")
                );
            }
        }
        self.following.last.store(Some(Followed { version, list }.into()));
        Ok(())
    }
}

/// A schema that can't be read has none.
async fn tables_at(versions: &Versions, version: Version) -> Result<Tables, Error> {
    let _pin = versions.pin(version)?;
    let (mut walk, mut pages) = (schema::Walk::default(), HashMap::<PageNo, Page>::new());
    let (mut wanted, mut all) = (walk.next_page(), Vec::new());
    while let Some(number) = wanted
        && let Some(stored) = versions.read(number, version).await?
    {
        walk.visit(number, &stored.page);
        pages.insert(number, stored.page);
        wanted = walk.next_page();
        if wanted.is_none() {
            match tables_in(&pages) {
                Ok(tables) => all = tables,
                // It is an overflow page.
                Err(tree::Error::Missing(page)) => wanted = Some(page),
                Err(_) => {}
            }
        }
    }
    let cookie = pages.get(&PageNo::FIRST).and_then(|first| schema_cookie(first)).unwrap_or_default();
    Ok(Tables { all, cookie })
}

fn tables_in(pages: &HashMap<PageNo, Page>) -> Result<Vec<Table>, tree::Error> {
    let read = |number| pages.get(&number).cloned().ok_or(tree::Error::Missing(number));
    let first = read(PageNo::FIRST)?;
    let header = pagefold_format::header::Header::parse(&first).ok_or(tree::Error::Malformed)?;
    let text = |stored: &[u8]| String::from_utf8_lossy(&Encoding::of(&first).decode(stored)).into_owned();
    let rows = schema_table::rows(header.page_size, read)?;
    let tables = rows.iter().filter(|row| text(row.kind()) == "table");
    let table = |row: &schema_table::SchemaRow| {
        let columns = text(row.sql()).split_once('(')?.1.to_owned();
        Some(Table {
            name: text(row.name()),
            root: row.root()?,
            columns,
            schema_row: row.rowid(),
            last_row: None,
        })
    };
    Ok(tables.filter_map(table).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that is called `items` has its own columns, and all others have the same.
    fn tables(all: &[(&str, u32)]) -> Tables {
        let table = |(name, root): &(&str, u32)| Table {
            name: name.to_string(),
            root: PageNo(*root),
            columns: if *name == "items" { "price)" } else { "n)" }.into(),
            schema_row: if *name == "items" { 0 } else { (*root).into() },
            last_row: None,
        };
        Tables { all: all.iter().map(table).collect(), cookie: 0 }
    }

    /// The roots with exact ids after a change.
    fn exact_after(change: &[(&str, u32)]) -> Vec<u32> {
        exact_between(&[("orders", 2), ("items", 3)], change)
    }

    fn exact_between(before: &[(&str, u32)], now: &[(&str, u32)]) -> Vec<u32> {
        let (before, now) = (tables(before), tables(now));
        let list = List::of(&["Orders".into()], &before).unwrap();
        let followed = List::from_stored(&list.follow(&before, &now).to_stored()).unwrap();
        assert_eq!(followed.follow(&now, &now), followed);
        now.all.iter().filter(|it| followed.covers(it.root)).map(|it| it.root.0).collect()
    }

    #[test]
    fn a_table_keeps_exact_ids_when_it_is_renamed_made_anew_or_vacuumed() {
        assert_eq!(exact_after(&[("sales", 2), ("items", 3)]), [2]);
        assert_eq!(exact_after(&[("items", 3), ("orders", 4)]), [4]);
        assert_eq!(exact_after(&[("old", 2), ("items", 3), ("orders", 4)]), [2, 4]);
        assert_eq!(exact_after(&[("items", 2), ("orders", 3)]), [3]);
    }

    #[test]
    fn a_rename_is_followed_onto_a_dropped_tables_name_and_through_a_vacuum() {
        let rotated = exact_between(&[("old", 3), ("orders", 2)], &[("old", 2), ("orders", 3)]);
        assert_eq!(rotated, [2, 3]);
        let vacuumed = exact_between(&[("orders", 3), ("items", 4)], &[("sales", 2), ("items", 3)]);
        assert_eq!(vacuumed, [2, 3]);
    }

    #[test]
    fn a_name_that_has_been_renamed_away_is_still_listed() {
        let steps = [&[("orders", 2)][..], &[("old", 2)], &[("old", 2), ("orders", 3)]].map(tables);
        let renamed = List::of(&["orders".into()], &steps[0]).unwrap().follow(&steps[0], &steps[1]);
        assert_eq!(renamed.report().names, ["old"]);
        assert!(renamed.follow(&steps[1], &steps[2]).covers(PageNo(3)));
    }

    #[test]
    fn all_tables_have_exact_ids_if_one_that_has_gone_may_be_any_of_them() {
        assert_eq!(exact_after(&[("items", 3), ("sales", 4)]), [3, 4]);
        assert!(exact_after(&[("items", 3)]).is_empty());
    }

    #[test]
    fn an_unknown_name_is_refused_unless_there_are_no_tables_yet() {
        let (names, shop) = (["ordrs".into()], tables(&[("orders", 2), ("ordrs", 3)]));
        assert!(List::of(&names, &tables(&[("orders", 2)])).unwrap_err().contains("no table ordrs"));
        let early = List::of(&names, &Tables::default()).unwrap();
        assert_eq!(Vec::from_iter(early.follow(&Tables::default(), &shop).roots()), [PageNo(3)]);
    }
}
