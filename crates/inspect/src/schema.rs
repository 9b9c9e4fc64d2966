//! One version's `sqlite_schema`.

use pagefold_format::btree::Malformed;
use pagefold_format::search::Datum;
use pagefold_format::tree::Pages;
use pagefold_format::{PageNo, PageSet};

use crate::object::{Object, Objects};
use crate::reader::{Cells, Reader};
use crate::{Error, Table};

const KINDS: [&str; 4] = ["table", "index", "view", "trigger"];
/// The fields of the header that an application sets, and where they are.
const PRAGMAS: [(&str, usize); 2] = [("user_version", 60), ("application_id", 68)];
/// The most of a schema that is read, since all of it is kept in memory.
const MOST_BYTES: usize = 64 << 20;
/// The first format of a schema in which SQLite heeds `DESC`.
const DESCENDING_FORMAT: u32 = 4;
const FORMAT: usize = 44;

/// The objects, in the order in which they were made.
#[derive(Default, PartialEq)]
pub struct Schema {
    pub objects: Objects,
    /// Whether all keys ascend, whatever their definitions say, as in a file from before SQLite 3.7.10.
    ignores_descending: bool,
}

impl Schema {
    pub fn read(reader: &mut Reader) -> Result<Self, Error> {
        let Some(page_bytes) = reader.header().map(|header| header.page_size.bytes()) else {
            return Ok(Self::default());
        };
        let mut bytes = 0;
        let (mut cursor, mut objects) = (Cells::new(Some(PageNo::FIRST), PageSet::new()), Vec::new());
        while let Some(cell) = cursor.next(reader)? {
            bytes += size_of::<Object>() + cell.local.len();
            bytes += cell.overflow.map_or(0, |chain| chain.length as usize * page_bytes);
            if bytes > MOST_BYTES {
                return Err(Error::Unanswerable(format!("the schema has over {} MB", MOST_BYTES >> 20)));
            }
            let values = reader.values(&cell)?;
            // SQLite reads each field as a C string, whatever its type. Read otherwise, an object could hide here.
            let text = |index: usize| match values.get(index)? {
                Datum::Text(text) | Datum::Blob(text) => {
                    let text = reader.encoding().decode(text);
                    Some(String::from_utf8_lossy(text.split(|byte| *byte == 0).next()?).into_owned())
                }
                Datum::Integer(number) => Some(number.to_string()),
                Datum::Real(_) | Datum::Null => None,
            };
            let kind = text(1).map(|kind| kind.to_ascii_lowercase()).filter(|kind| KINDS.contains(&&**kind));
            let (Some(kind), Some(name), Some(table)) = (kind, text(2), text(3)) else {
                return Err(Malformed(PageNo::FIRST).into());
            };
            // SQLite ignores this field of a view or a trigger.
            let has_tree = matches!(&*kind, "table" | "index");
            let root =
                text(4).and_then(|root| root.parse().ok()).filter(|root| has_tree && *root > 0).map(PageNo);
            let stored = |text: &String| Datum::Text(reader.encoding().encode(text.as_bytes()));
            let is_exact = values[1..=3] == [&kind, &name, &table].map(stored);
            let sql = text(5).filter(|sql| !sql.is_empty());
            objects.push(Object { kind, name, table, root, sql, is_exact });
        }
        let header = reader.page(PageNo::FIRST)?;
        for (name, at) in PRAGMAS {
            let value = header[at..].first_chunk().copied().map_or(0, i32::from_be_bytes);
            let sql = Some(format!("PRAGMA {name} = {value}")).filter(|_| value != 0);
            objects.push(Object {
                kind: "pragma".into(),
                name: name.into(),
                table: String::new(),
                root: None,
                sql,
                is_exact: true,
            });
        }
        let format = header[FORMAT..].first_chunk().copied().map_or(0, u32::from_be_bytes);
        Ok(Self { objects: objects.into_iter().collect(), ignores_descending: format < DESCENDING_FORMAT })
    }

    pub fn find(&self, kind: &str, name: &str) -> Option<&Object> {
        self.objects.find(kind, name)
    }

    /// The table of this name, if there is one that has a tree.
    pub fn table(&self, name: &str) -> Result<Option<Table>, Error> {
        let Some(object) = self.find("table", name).filter(|object| object.is_stored_table()) else {
            return Ok(None);
        };
        let mut table = Table::define(object, |index| self.find("index", index)?.root)?;
        for sort in table.key.iter_mut().flat_map(|column| &mut column.sort) {
            sort.is_descending &= !self.ignores_descending;
        }
        Ok(Some(table))
    }

    pub fn tables(&self) -> impl Iterator<Item = &Object> {
        self.objects.iter().filter(|object| object.is_stored_table())
    }

    /// Why a name that is not a stored table has no rows to show, if the schema knows it at all.
    pub fn explain(&self, name: &str) -> Option<String> {
        if self.find("table", name).is_some_and(Object::is_virtual_table) {
            let prefix = format!("{}_", name.to_ascii_lowercase());
            let shadows = self.tables().filter(|table| table.name.to_ascii_lowercase().starts_with(&prefix));
            let place = match shadows.map(|table| table.name.as_str()).collect::<Vec<_>>()[..] {
                [] => "keeps no rows in this database".into(),
                ref shadows => format!("keeps its data in {}; look at those instead", shadows.join(", ")),
            };
            return Some(format!("{name} is a virtual table, whose module {place}"));
        }
        let view = self
            .find("view", name)
            .map(|_| format!("{name} is a view; name one of the tables that it reads"));
        view.or_else(|| {
            self.find("index", name)
                .map(|index| format!("{name} is an index; name its table, {}", index.table))
        })
    }

    /// The names of some tables, for one who has asked for another.
    pub fn suggestion(&self) -> String {
        const MOST: usize = 20;
        let names: Vec<_> = self.tables().map(|table| table.name.as_str()).collect();
        match names.len() {
            0 => "there are no tables".into(),
            1..=MOST => format!("the tables are {}", names.join(", ")),
            all => format!("the tables are {} and {} more", names[..MOST].join(", "), all - MOST),
        }
    }
}
