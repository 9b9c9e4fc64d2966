//! Our reading and editing of b-trees, against SQLite's.

use std::collections::HashSet;

use bytes::Bytes;
use pagefold_format::btree::Node;
use pagefold_format::header::{self, Header};
use pagefold_format::tree::{
    Action, BTree, Bound, Change, Collation, Column, Difference, Direction, Draft, Error, KeyRange,
    Projection, Versions, WorkBudget,
};
use pagefold_format::{Page, PageNo, PageSet, PageSize, Shape, free_list};
use rusqlite::{Connection, MAIN_DB};

const SCHEMA: &str = "
    CREATE TABLE t(id INTEGER PRIMARY KEY, a, b);
    CREATE INDEX t_by_a ON t(a COLLATE NOCASE DESC, b);
    CREATE TABLE w(k COLLATE RTRIM, v, PRIMARY KEY(k DESC)) WITHOUT ROWID";

fn trees() -> [BTree; 3] {
    let descending = |collation| Column { collation, is_descending: true };
    let by_a = [descending(Collation::NoCase), Column::default(), Column::default()];
    [
        BTree::table(PageNo(2)),
        BTree { root: PageNo(3), order: by_a.into_iter().collect() },
        BTree { root: PageNo(4), order: [descending(Collation::RTrim)].into_iter().collect() },
    ]
}

/// A database's pages.
#[derive(Clone)]
struct File {
    pages: Vec<Page>,
    free: PageSet,
}

impl File {
    fn of(db: &mut Connection) -> Self {
        let bytes = Bytes::copy_from_slice(&db.serialize(MAIN_DB).unwrap());
        let size = Header::parse(&bytes).unwrap().page_size.bytes();
        Self { pages: bytes.chunks(size).map(|page| bytes.slice_ref(page)).collect(), free: PageSet::new() }
    }

    fn page(&self, number: PageNo) -> Result<Page, Error> {
        self.pages.get(number.0 as usize - 1).cloned().ok_or(Error::Missing(number))
    }

    fn page_size(&self) -> PageSize {
        PageSize::new(self.pages[0].len()).unwrap()
    }

    fn apply(&mut self, changes: &[Change]) -> Result<(), Error> {
        let vacancies = self.free.iter().chain(self.pages.len() as u32 + 1..).map(PageNo);
        let mut draft =
            Draft::new(WorkBudget::UNLIMITED.on(|number| self.page(number)), self.page_size(), vacancies);
        changes.iter().try_for_each(|change| draft.apply(change))?;
        let edits = draft.finish();
        for (number, (_, page)) in edits.written {
            while self.pages.len() < number.0 as usize {
                self.pages.push(page.clone());
                self.free.insert(self.pages.len() as u32);
            }
            self.pages[number.0 as usize - 1] = page;
            self.free.remove(number.0);
        }
        self.free.extend(edits.freed.keys().map(|number| number.0));
        Ok(())
    }

    fn open(&self) -> Connection {
        let (page_size, free_count) = (self.page_size(), self.free.len() as u32);
        let page = |(page, number): (&Page, u32)| match self.free.contains(number) {
            true => free_list::page(&self.free, PageNo(number), page_size),
            false => page.clone(),
        };
        let mut bytes = self.pages.iter().zip(1..).map(page).collect::<Vec<_>>().concat();
        let first_free = self.free.min().map(PageNo);
        header::stamp(
            &mut bytes,
            1,
            &Shape { page_size, page_count: self.pages.len() as u32, free_count, first_free },
        );
        let mut db = Connection::open_in_memory().unwrap();
        db.deserialize_read_exact(MAIN_DB, &bytes[..], bytes.len(), true).unwrap();
        db
    }
}

/// Two files, of which every page counts as used.
struct Pair<'a>(&'a File, &'a File);

impl Versions for Pair<'_> {
    fn was_used(&self, _: PageNo) -> bool {
        true
    }

    fn was_written(&self, number: PageNo) -> bool {
        self.0.page(number) != self.1.page(number)
    }

    fn may_have_written_overflow(&self) -> bool {
        true
    }

    fn page(&self, number: PageNo, is_after: bool) -> Result<Page, Error> {
        if is_after { self.1 } else { self.0 }.page(number)
    }
}

/// The text of a random value, now and then longer than a page.
fn value(random: &mut fastrand::Rng, page_size: usize) -> String {
    let longest = if random.u8(..12) == 0 { 3 * page_size } else { page_size / 10 };
    let word = ["a", "A", "b ", "b", "é"][random.usize(..5)];
    match random.u8(..7) {
        0 => random.i64(-3..3).to_string(),
        1 => (random.i64(..) >> random.u8(..64)).to_string(),
        2 => format!("{}.5", random.i8(..)),
        3 => format!("zeroblob({})", random.usize(..longest)),
        4 => format!("'{word}'"),
        _ => format!("printf('%.*c', {}, '{word}') || {}", random.usize(..longest), random.u8(..)),
    }
}

/// Some statements, which grow the tables or shrink them.
fn statements(random: &mut fastrand::Rng, page_size: usize, is_growing: bool) -> String {
    let statement = |_| {
        let (a, b, id) = (value(random, page_size), value(random, page_size), random.i64(-500..500));
        match random.u8(if is_growing { 0..9 } else { 6..14 }) {
            0..=1 => format!("INSERT OR REPLACE INTO t VALUES ({id}, {a}, {b});"),
            2..=3 => format!("INSERT INTO t VALUES (NULL, {a}, {b});"),
            4..=5 => format!("INSERT OR REPLACE INTO w VALUES ({a}, {b});"),
            6 => format!("UPDATE t SET a = {a} WHERE id = (SELECT min(id) FROM t WHERE id > {id});"),
            7 => format!("UPDATE w SET v = {b} WHERE k = (SELECT min(k) FROM w WHERE k > {a});"),
            8..=10 => {
                format!("DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY abs(id - {id}) LIMIT 2);")
            }
            _ => format!(
                "DELETE FROM w WHERE k = coalesce((SELECT min(k) FROM w WHERE k > {a}), (SELECT max(k) FROM w));"
            ),
        }
    };
    (0..12).map(statement).collect()
}

fn dump(db: &Connection) -> String {
    let sql = "SELECT json_array((SELECT json_group_array(json_array(id, quote(a), quote(b))) FROM t),
                                 (SELECT json_group_array(json_array(quote(k), quote(v))) FROM w))";
    db.query_row(sql, [], |row| row.get(0)).unwrap()
}

fn changes_between(before: &File, after: &File) -> Vec<Change> {
    let mut difference = Difference::default();
    trees().iter().for_each(|tree| difference.add(tree, &Pair(before, after)).unwrap());
    difference.changes
}

fn digests(file: &File) -> Vec<Vec<Bytes>> {
    let pages = &mut WorkBudget::UNLIMITED.on(|number| file.page(number));
    let records = |tree: BTree| {
        let mut all = Vec::new();
        let whole = KeyRange { low: Bound::START, high: Bound::END };
        tree.each_in(&whole, pages, |entry, pages| entry.record(pages).map(|record| all.push(record)))
            .unwrap();
        let mut backward = tree.scan(&Bound::END, Direction::Backward, pages).unwrap();
        for record in all.iter().rev() {
            assert_eq!(backward.next(pages).unwrap().unwrap().record(pages).unwrap(), record);
        }
        all
    };
    trees().into_iter().map(records).collect()
}

#[test]
fn the_changes_that_sqlite_made_give_the_same_rows_in_a_sound_file_at_every_page_size() {
    for (page_size, seed) in (9..=16).flat_map(|bits| [(1 << bits, bits), (512, 100 + bits)]) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut db = Connection::open_in_memory().unwrap();
        db.execute_batch(&format!("PRAGMA page_size = {page_size}; {SCHEMA}")).unwrap();
        let mut theirs = File::of(&mut db);
        let mut ours = theirs.clone();
        let rounds = if page_size > 4096 { 24 } else { 240 };
        for round in 0..rounds {
            db.execute_batch(&statements(&mut random, page_size, round < rounds / 2)).unwrap();
            let before = std::mem::replace(&mut theirs, File::of(&mut db));
            ours.apply(&changes_between(&before, &theirs)).unwrap();
            // The editor's pages are checked only if those before them pass, so SQLite's own must.
            for tree in trees() {
                let mut pages = vec![tree.root];
                while let Some(number) = pages.pop() {
                    let page = theirs.page(number).unwrap();
                    assert_eq!(tree.check_invariants(&page), Ok(()), "seed {seed}, round {round}");
                    pages.extend(Node::guess(number, &page).children());
                }
            }
            let copy = ours.open();
            let verdict: String = copy.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
            assert_eq!(verdict, "ok", "seed {seed}, round {round}");
            if round % 12 == 0 {
                assert!(
                    dump(&copy) == dump(&db) && digests(&ours) == digests(&theirs),
                    "seed {seed}, round {round}"
                );
            }
        }
    }
}

#[test]
fn rows_that_are_appended_fill_their_pages_and_rows_that_are_deleted_give_them_back() {
    let mut db = Connection::open_in_memory().unwrap();
    db.execute_batch(SCHEMA).unwrap();
    let mut file = File::of(&mut db);
    let change = |action, rowid| {
        let record = pagefold_format::record::encode([pagefold_format::row::Value::Blob(&[7; 90])]);
        Change { tree: BTree::table(PageNo(2)), action, rowid, record }
    };
    file.apply(&(0..20_000).map(|rowid| change(Action::Insert, rowid)).collect::<Vec<_>>()).unwrap();
    assert!(file.pages.len() < 20_000 * 100 / 4096 * 102 / 100, "{} pages", file.pages.len());
    let most = (0..20_000).filter(|rowid| rowid % 100 != 0);
    file.apply(&most.map(|rowid| change(Action::Delete, rowid)).collect::<Vec<_>>()).unwrap();
    assert!(file.pages.len() as u64 - file.free.len() < 30);
}

#[test]
fn rows_that_are_scattered_fill_their_pages_about_as_sqlite_does() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut db = Connection::open_in_memory().unwrap();
    db.execute_batch(&format!("PRAGMA page_size = 1024; {SCHEMA}")).unwrap();
    let mut theirs = File::of(&mut db);
    let mut ours = theirs.clone();
    for _ in 0..150 {
        let insert = |_| {
            let (id, key, length) = (random.i64(..), random.u64(..1 << 40), random.usize(20..50));
            format!(
                "INSERT INTO t VALUES ({id}, {key}, zeroblob({length})); INSERT INTO w VALUES ({key}, {id});"
            )
        };
        db.execute_batch(&(0..60).map(insert).collect::<String>()).unwrap();
        let before = std::mem::replace(&mut theirs, File::of(&mut db));
        ours.apply(&changes_between(&before, &theirs)).unwrap();
    }
    let copy = ours.open();
    assert_eq!(copy.query_row("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_string()));
    assert!(dump(&copy) == dump(&db));
    let [ours, theirs] = [ours, theirs].map(|file| file.pages.len());
    assert!(100 * ours <= 106 * theirs, "{ours} pages against {theirs}");
}

#[test]
fn damaged_pages_and_invented_changes_give_errors_and_no_panic() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut db = Connection::open_in_memory().unwrap();
    db.execute_batch(&format!("PRAGMA page_size = 512; {SCHEMA}")).unwrap();
    let mut outcomes = HashSet::new();
    for round in 0..120 {
        let before = File::of(&mut db);
        db.execute_batch(&statements(&mut random, 512, round < 80)).unwrap();
        let changes = changes_between(&before, &File::of(&mut db));
        for _ in 0..150 {
            let (mut file, mut changes) = (before.clone(), changes.clone());
            for _ in 0..random.usize(..2 * file.pages.len()) / 8 + 1 {
                let number = random.usize(1..file.pages.len());
                let (mut page, reach) = (file.pages[number].to_vec(), if random.bool() { 24 } else { 512 });
                page[random.usize(..reach)] = if random.bool() { random.u8(..) } else { random.u8(..14) };
                file.pages[number] = page.into();
            }
            if let Some(change) = changes.first_mut().filter(|_| random.bool()) {
                change.tree.root = PageNo(random.u32(..9));
                change.record = change.record.slice(..random.usize(..=change.record.len()));
            }
            for change in changes.chunks(3) {
                let _ = change[0].tree.digest(
                    &change[0].key(),
                    &Projection::Rows,
                    &mut 100,
                    &mut WorkBudget::UNLIMITED.on(|number| file.page(number)),
                );
                outcomes.insert(format!("{:?}", file.apply(change)));
            }
        }
    }
    assert!(outcomes.len() >= 4, "{outcomes:?}");
}

/// A precheck reads each page as it is at that moment. What comes of it is then thrown away.
#[test]
fn pages_that_change_between_reads_give_no_panic() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut db = Connection::open_in_memory().unwrap();
    db.execute_batch(&format!("PRAGMA page_size = 512; {SCHEMA}")).unwrap();
    let (mut files, mut outcomes) = (vec![File::of(&mut db)], HashSet::new());
    for round in 0..120 {
        db.execute_batch(&statements(&mut random, 512, round < 70)).unwrap();
        files.push(File::of(&mut db));
        let changes = changes_between(&files[round], &files[round + 1]);
        for _ in 0..40 {
            let (recent, odds) = (&files[round.saturating_sub(3)..], random.u8(2..20));
            let mut at = &files[round];
            let mut page = |number| {
                if random.u8(..odds) == 0 {
                    at = &recent[random.usize(..recent.len())];
                }
                at.page(number)
            };
            for change in &changes {
                let mut pages = WorkBudget::TRANSACTION.on(&mut page);
                _ = change.tree.digest(&change.key(), &Projection::Rows, &mut 100, &mut pages);
                let mut draft = Draft::new(pages, files[0].page_size(), std::iter::empty());
                outcomes
                    .insert(std::mem::discriminant(&draft.apply(change).err().unwrap_or(Error::TooLarge)));
            }
        }
    }
    assert!(outcomes.len() >= 3, "{outcomes:?}");
}
