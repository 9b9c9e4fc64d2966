//! `diff`, `changes` and `blame` against brute force: SQLite reads every row after every commit of a random history.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use fastrand::Rng;
use pagefold_tests::*;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::{Map, Value, json};

use crate::{json, run};

const COMMITS: usize = 120;
const KEYS: i64 = 300;

/// Each table's name, definition and key, and SQL for the key's values from a number `n`.
const TABLES: [(&str, &str, &str, &str); 8] = [
    ("plain", "(id INTEGER PRIMARY KEY, v, r REAL)", "id", "n - 20"),
    (
        "counted",
        "(id INTEGER PRIMARY KEY AUTOINCREMENT, v, r REAL UNIQUE, g AS (r + 1) STORED)",
        "id",
        "n + 1",
    ),
    ("keyless", "(v, r REAL)", "rowid", "n"),
    ("named", "(v, r REAL, k TEXT PRIMARY KEY)", "k", "'ключ ' || n"),
    (
        "paired",
        "(v, b TEXT, a INT, r REAL, PRIMARY KEY (a DESC, b COLLATE NOCASE)) WITHOUT ROWID",
        "a, b",
        "n / 7, char(66 + n % 7 + n % 2 * 32)",
    ),
    ("lengthy", "(k TEXT PRIMARY KEY, v, r REAL) WITHOUT ROWID", "k", "printf('%.*c', 700, 'k') || n"),
    (
        "untyped",
        "(k PRIMARY KEY, v, r REAL, w AS (r * 2)) WITHOUT ROWID",
        "k",
        "iif(n % 2, n, CAST(n AS TEXT))",
    ),
    ("reals", "(k REAL PRIMARY KEY DESC, v, r REAL)", "k", "n / 4.0"),
];

/// Rows by their table and their key, which is a JSON list.
type Rows = BTreeMap<(String, String), Value>;

#[test]
fn diff_and_blame_agree_with_brute_force() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (pagefold, seeds) =
        (&Pagefold::serve(), Vec::from_iter(first.parse().unwrap()..end.parse().unwrap()));
    for seeds in seeds.chunks(4) {
        thread::scope(|scope| {
            for seed in seeds {
                let history = move || History::make(pagefold, *seed).check();
                thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, history).unwrap();
            }
        });
    }
}

struct History<'a> {
    pagefold: &'a Pagefold,
    name: String,
    rng: Rng,
    /// Every row, by version.
    versions: BTreeMap<u64, Rows>,
}

impl<'a> History<'a> {
    fn make(pagefold: &'a Pagefold, seed: u64) -> Self {
        let name = format!("random{seed}");
        let (db, mut rng) = (pagefold.open(&name), Rng::with_seed(seed));
        let encoding = ["UTF-8", "UTF-16le", "UTF-8", "UTF-16be", "UTF-8"][seed as usize % 5];
        db.run(&format!("PRAGMA page_size = {}; PRAGMA encoding = '{encoding}'", 512 << (seed % 4)));
        let mut versions = BTreeMap::from([(0, Rows::new())]);
        let creation =
            TABLES.map(|(name, definition, ..)| format!("CREATE TABLE {name}{definition};")).concat();
        for commit in 0..COMMITS {
            match rng.u32(..40) {
                _ if commit == 0 => {
                    db.run(&format!("BEGIN; {creation} CREATE VIRTUAL TABLE words USING fts5(w); COMMIT"))
                }
                0 => db.run("VACUUM"),
                1..4 => _ = run(pagefold, &format!("gc {name}")),
                4 => _ = run(pagefold, &format!("restore {name} --version {}", rng.u64(1..=db.version()))),
                _ => {
                    db.run("BEGIN");
                    (0..rng.u32(1..4))
                        .for_each(|step| db.run(&statement(&mut rng, 4 * commit + step as usize)));
                    db.run("COMMIT");
                }
            }
            let rows = rows(&db);
            versions.insert(db.version(), rows);
        }
        Self { pagefold, name, rng, versions }
    }

    fn check(mut self) {
        let head = self.versions.len() as u64 - 1;
        assert_eq!(self.versions.keys().last(), Some(&head));
        (0..head).for_each(|version| self.check_diff(version, version + 1));
        self.check_feed();
        for round in 0..30 {
            let from = if round == 0 { 0 } else { self.rng.u64(..=head) };
            let to =
                self.rng.u64(from.saturating_sub(6)..=if round % 2 == 0 { head } else { head.min(from + 6) });
            self.check_diff(from, to);
            self.check_script(from, to.max(1));
        }
        let keys: BTreeSet<_> = self.versions.values().flat_map(Rows::keys).cloned().collect();
        self.rng.choose_multiple(keys, 60).iter().for_each(|key| self.check_blame(key));
        let digest = json(self.pagefold, &format!("log {} -n 1", self.name))[0]["digest"].clone();
        self.pagefold.command(&["verify", &self.name, "--all", "--digest", digest.as_str().unwrap()]);
    }

    fn check_diff(&self, from: u64, to: u64) {
        let diff = json(self.pagefold, &format!("diff {} --from {from} --to {to}", self.name));
        self.check_rows(&diff["rows"], from, to);
    }

    fn check_feed(&self) {
        let feed = run(self.pagefold, &format!("changes {} --from 0 --json", self.name));
        assert_eq!(feed.lines().count(), self.versions.len() - 1);
        for (version, line) in (1..).zip(feed.lines()) {
            let line: Value = line.parse().unwrap();
            assert_eq!(line["version"], version);
            self.check_rows(&line["changes"], version - 1, version);
        }
    }

    fn check_rows(&self, rows: &Value, from: u64, to: u64) {
        let mut found = BTreeMap::new();
        for row in rows.as_array().unwrap().iter().filter(|row| TABLES.iter().any(|it| row["table"] == it.0))
        {
            let key = Value::from_iter(row["key"].as_object().unwrap().values().cloned()).to_string();
            let place = (row["table"].as_str().unwrap().to_owned(), key);
            assert!(
                found.insert(place, (row["before"].clone(), row["after"].clone())).is_none(),
                "twice: {row}"
            );
        }
        let (before, after) = (&self.versions[&from], &self.versions[&to]);
        for place in before.keys().chain(after.keys()).collect::<BTreeSet<_>>() {
            let rows = (Value::from(before.get(place).cloned()), Value::from(after.get(place).cloned()));
            let expected = Some(rows).filter(|(old, new)| without_defaults(old) != without_defaults(new));
            assert_eq!(found.remove(place), expected, "{place:?} from {from} to {to}");
        }
        assert_eq!(found, BTreeMap::new(), "from {from} to {to}");
    }

    fn check_script(&self, from: u64, to: u64) {
        let [first, second] = [from, to].map(|version| {
            let file = format!("{}-{version}-{}", self.name, fastrand::u64(..));
            run(self.pagefold, &format!("export {} {file} --version {version}", self.name));
            Connection::open(self.pagefold.path(&file)).unwrap()
        });
        let script = run(self.pagefold, &format!("diff {} --from {from} --to {to} --sql", self.name));
        first.execute_batch(&script).unwrap_or_else(|error| panic!("from {from} to {to}: {error}"));
        let [found, expected] = [&first, &second].map(dump);
        assert_eq!(found.symmetric_difference(&expected).next(), None, "from {from} to {to}");
        first.check();
    }

    fn check_blame(&self, place @ (table, key): &(String, String)) {
        let mut expected = Vec::new();
        for (version, rows) in &self.versions {
            let row = Value::from(rows.get(place).cloned());
            if expected.last().map_or(&Value::Null, |(_, last)| last) != &row {
                expected.push((json!(version), row));
            }
        }
        expected.reverse();
        let key: Vec<Value> = serde_json::from_str(key).unwrap();
        let key: Vec<_> =
            key.iter().map(|part| part.as_str().map_or(part.to_string(), String::from)).collect();
        for limit in [usize::MAX, 1] {
            let mut command = self.pagefold.client(binary());
            command.args(["blame", &self.name, table, "--json"]).args(&key);
            let blame: Vec<Value> =
                serde_json::from_str(&output(command.args((limit == 1).then_some("-n1")))).unwrap();
            let found: Vec<_> = blame.iter().map(|it| (it["version"].clone(), it["row"].clone())).collect();
            assert_eq!(found, expected[..limit.min(expected.len())], "{place:?}");
        }
    }
}

/// `unique` is used for no other statement.
fn statement(rng: &mut Rng, unique: usize) -> String {
    let (table, definition, key, key_values) = TABLES[rng.usize(..TABLES.len())];
    let (first, count) = (rng.i64(..KEYS).rem_euclid(KEYS), [1, 1, 5, 40, 200][rng.usize(..5)]);
    let numbers =
        format!("WITH RECURSIVE s(n) AS (SELECT {first} UNION ALL SELECT n + 1 FROM s LIMIT {count})");
    let chosen = format!("({key}) IN (SELECT {key_values} FROM s)");
    let (seed, length) =
        (rng.u32(..1000), [3, 30, 300, 3000, 20_000][rng.usize(..if count > 5 { 4 } else { 5 })]);
    let value = match rng.u32(..7) {
        0 => "NULL".into(),
        1 => format!("{seed} << 50"),
        2 => format!("{seed} / 7.0"),
        3 => format!("CAST(printf('%.*c', {length}, 'b') || {seed} AS BLOB)"),
        4 => format!("'it''s' || char(13, 10, 27) || {seed}"),
        _ => format!("printf('%.*c', {length}, 't') || {seed}"),
    };
    match rng.u32(..100) {
        0..40 => format!(
            "{numbers} INSERT OR REPLACE INTO {table}({key}, v, r) SELECT {key_values}, {value}, (n + {seed}) % 400 FROM s"
        ),
        40..52 => format!("{numbers} UPDATE {table} SET v = {value} WHERE {chosen}"),
        // The length stays the same, so SQLite writes only the overflow page that has the end.
        52..70 => format!(
            "UPDATE {table} SET v = substr(v, 1, length(v) - 1) || {} WHERE ({key}) IN \
             (SELECT {key} FROM {table} WHERE typeof(v) = 'text' ORDER BY length(v) DESC LIMIT 1 OFFSET {})",
            seed % 3,
            seed % 4
        ),
        70..84 => format!("{numbers} DELETE FROM {table} WHERE {chosen}"),
        84..87 => format!("ALTER TABLE {table} ADD COLUMN added{unique} TEXT DEFAULT 'a, b'"),
        87..89 => format!("UPDATE OR REPLACE {table} SET r = 399 - r"),
        89..91 => format!("DROP TABLE {table}; CREATE TABLE {table}{definition}"),
        91..93 => format!("CREATE INDEX index{unique} ON {table}(v)"),
        93..95 => format!(
            "CREATE TRIGGER trigger{unique} AFTER INSERT ON {table} WHEN new.r = 7 BEGIN INSERT INTO keyless(v) VALUES ({seed}); END"
        ),
        95 => format!("ANALYZE; PRAGMA user_version = {seed}"),
        96 => format!("DROP VIEW IF EXISTS view; CREATE VIEW view AS SELECT {seed}"),
        _ => format!("INSERT INTO words VALUES ('word{seed}')"),
    }
}

fn rows(db: &Connection) -> Rows {
    let mut rows = Rows::new();
    for (table, _, key, _) in TABLES {
        let key_length = key.split(',').count();
        for mut row in query(db, &format!("SELECT {key}, * FROM {table}")) {
            let key = Value::from_iter(row.drain(..key_length).map(|(_, value)| value));
            let stored: Map<_, _> = row.into_iter().filter(|(name, _)| name != "w").collect();
            rows.insert((table.into(), key.to_string()), stored.into());
        }
    }
    rows
}

/// A row does not count as changed for having been given a column, or having lost one that it never used.
fn without_defaults(row: &Value) -> Option<BTreeMap<&String, &Value>> {
    Some(
        row.as_object()?
            .iter()
            .filter(|(name, value)| !name.starts_with("added") || *value != "a, b")
            .collect(),
    )
}

/// All that a database says, rowids and SQLite's own tables included.
fn dump(db: &Connection) -> BTreeSet<String> {
    let mut queries =
        vec!["SELECT type, name, tbl_name, sql FROM sqlite_schema".into(), "PRAGMA user_version".into()];
    for table in query(db, "SELECT name, wr FROM pragma_table_list WHERE name NOT LIKE 'sqlite%schema'") {
        let name = table[0].1.as_str().unwrap();
        let rowid =
            if table[1].1 == 1 || name.starts_with("sqlite_") || name == "view" { "" } else { "rowid," };
        queries.push(format!("SELECT '{name}', {rowid} * FROM {name}"));
    }
    queries.iter().flat_map(|sql| query(db, sql)).map(|row| format!("{row:?}")).collect()
}

fn query(db: &Connection, sql: &str) -> Vec<Vec<(String, Value)>> {
    let mut statement = db.prepare(sql).unwrap();
    let value = |value: ValueRef| match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => json!(number),
        ValueRef::Real(number) => json!(number),
        ValueRef::Text(text) => json!(str::from_utf8(text).unwrap()),
        ValueRef::Blob(bytes) => json!({"blob": hex::encode(bytes)}),
    };
    let rows = statement.query_map([], |row| {
        let names = row.as_ref().column_names().enumerate();
        Ok(names.map(|(at, name)| (name.to_owned(), value(row.get_ref_unwrap(at)))).collect())
    });
    rows.unwrap().map(Result::unwrap).collect()
}
