//! Statements that are run ahead of SQLite: they ask for their pages together, and the application sees nothing of it.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use pagefold_tests::{Pagefold, Sql, connect};
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthContext, Authorization};
use rusqlite::types::Value;
use rusqlite::{Connection, params_from_iter};

use crate::stranger;

/// Small pages give deep trees, of whose leaves a few hundred rows touch too few for any guess by neighbours.
const DATA: &str = "
    PRAGMA page_size = 512; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN;
    CREATE TEMP TABLE numbers AS
        WITH RECURSIVE each(i, n) AS (SELECT 1, 1 UNION ALL SELECT i + 1, n * 48271 % 2147483647 FROM each LIMIT 40000)
        SELECT i, n, printf('%.70c', 'x') AS pad FROM each;
    CREATE TABLE people(id INTEGER PRIMARY KEY, mail TEXT COLLATE NOCASE UNIQUE, boss INT, pad);
    CREATE TABLE orders(id INTEGER PRIMARY KEY, person INT, day INT, cents INT, pad);
    CREATE INDEX orders_by_person ON orders(person);
    CREATE INDEX orders_by_day ON orders(day);
    CREATE TABLE lines(owner INT REFERENCES orders ON DELETE CASCADE, place INT, cents INT, pad,
                       PRIMARY KEY(owner, place DESC)) WITHOUT ROWID;
    CREATE TABLE letters(id INTEGER PRIMARY KEY, body, person INT);
    CREATE TRIGGER repriced AFTER UPDATE OF cents ON orders BEGIN
        UPDATE people SET pad = upper(pad) WHERE id = new.person;
    END;
    INSERT INTO people SELECT i, 'P' || n || '@example.com', 1 + n % 39989, pad FROM numbers;
    CREATE INDEX people_by_boss ON people(boss);
    INSERT INTO orders SELECT n, 1 + n % 39983, n % 1009, i, pad FROM numbers;
    INSERT INTO lines SELECT n, i % 3, i, pad FROM numbers;
    INSERT INTO letters SELECT i, zeroblob(1500), 1 + n % 39979 FROM numbers LIMIT 3000;
    COMMIT";

const SOME_ORDERS: &str = "SELECT * FROM orders WHERE day < 10";

/// Each needs at least a few hundred scattered pages.
const STATEMENTS: &[&str] = &[
    "SELECT sum(cents) FROM o",
    "SELECT mail, l.cents FROM o CROSS JOIN people p ON p.id = person CROSS JOIN lines l ON owner = o.id",
    "SELECT mail, cents FROM people p LEFT JOIN orders ON person = p.id WHERE p.id BETWEEN 500 AND 900",
    "SELECT b.mail FROM o CROSS JOIN people a ON a.id = 40001 - person CROSS JOIN people b ON b.id = a.boss",
    "SELECT (SELECT max(cents) FROM orders WHERE person = p.boss) FROM people p WHERE id < 400 ORDER BY id DESC",
    "SELECT id FROM o WHERE NOT EXISTS (SELECT 1 FROM lines WHERE owner = o.id AND cents % 2)",
    "SELECT pad FROM people WHERE id IN (SELECT person FROM o)",
    "SELECT pad FROM people WHERE mail IN (SELECT lower('P' || id || '@example.com') FROM o)",
    "SELECT cents FROM orders WHERE day IN (3, 500, 700, 900) OR person < 200",
    "SELECT cents FROM orders WHERE day < 5 UNION SELECT cents FROM orders WHERE day > 1003",
    "SELECT mail FROM (SELECT person, count(*) FROM o GROUP BY person) CROSS JOIN people ON id = person",
    "SELECT mail FROM (SELECT person FROM o ORDER BY cents DESC LIMIT 300) CROSS JOIN people ON id = person",
    "SELECT DISTINCT boss % 7 FROM o CROSS JOIN people p ON p.id = person",
    "SELECT sum(boss) OVER (ORDER BY cents ROWS 2 PRECEDING) FROM o CROSS JOIN people p ON p.id = person",
    "SELECT id FROM orders WHERE cents % 100 = 0 ORDER BY day LIMIT 5",
    "SELECT cents FROM orders WHERE day > 100 ORDER BY day DESC LIMIT 300 OFFSET 50",
    "SELECT mail FROM letters l CROSS JOIN people p ON p.id = person WHERE l.id % 10 = 0 AND l.id < 2000",
    "SELECT pad FROM json_each((SELECT ?1)) j CROSS JOIN people p ON p.id = j.value",
    "SELECT pad FROM json_each(?2, '$.a[1]') j
        CROSS JOIN people p ON p.id = j.value",
    "SELECT mail FROM o CROSS JOIN people p ON p.id = json_extract(printf('{\"id\":%d}', max(person, 2)), '$.id')",
    "WITH RECURSIVE up(id, depth) AS (SELECT id, 0 FROM people WHERE id < 150 UNION ALL
        SELECT boss, depth + 1 FROM up JOIN people USING (id) WHERE depth < 3) SELECT sum(id) FROM up",
    "UPDATE orders SET day = day + 500, cents = 0 WHERE day < 10",
    "UPDATE orders SET cents = 0 WHERE day < 10",
    "UPDATE people SET pad = pad || pad WHERE id IN (SELECT person FROM o)",
    "UPDATE people SET boss = cents FROM o WHERE people.id = person",
    "DELETE FROM orders WHERE day < 10",
    "DELETE FROM letters WHERE id IN (SELECT cents % 3000 FROM o)",
    "INSERT INTO orders SELECT id + 1, cents, 1000 - cents % 999, 0, pad FROM o",
    "INSERT INTO people SELECT person, id, 0, '' FROM o WHERE true ON CONFLICT(id) DO UPDATE SET boss = boss + 1",
];

/// A database `db`, and a local file with the same pages.
fn serve() -> (Pagefold, Connection) {
    let pagefold = Pagefold::serve();
    let file = pagefold.path("local.db").display().to_string();
    let local = connect(&file).unwrap();
    local.run(DATA);
    pagefold.command(&["import", &file, "db"]);
    (pagefold, connect(&file).unwrap())
}

/// What a statement gives, and how many rows it changes. The changes are undone.
fn outcome(db: &Connection, sql: &str, values: &[Value]) -> (Vec<Vec<Value>>, u64) {
    db.run("PRAGMA foreign_keys = ON; BEGIN");
    let (before, mut statement) = (db.total_changes(), db.prepare(sql).unwrap());
    let (columns, values) = (statement.column_count(), &values[..statement.parameter_count()]);
    let rows =
        statement.query_map(params_from_iter(values), |row| (0..columns).map(|at| row.get(at)).collect());
    let outcome = (rows.unwrap().map(Result::unwrap).collect(), db.total_changes() - before);
    db.run("ROLLBACK");
    outcome
}

#[test]
fn statements_of_many_shapes_ask_for_their_pages_together() {
    let (pagefold, local) = serve();
    let ids = Vec::from_iter((1..=3000).map(|it| it * 7919 % 40_000));
    let list = format!("SELECT pad FROM people WHERE id IN ({})", vec!["?"; ids.len()].join(","));
    let with_orders = |sql: &&str| match sql.starts_with("WITH") {
        true => sql.to_string(),
        false => format!("WITH o AS NOT MATERIALIZED ({SOME_ORDERS}) {sql}"),
    };
    let texts = [format!("{ids:?}"), format!("{{\"a\": [0, {ids:?}]}}")];
    let cases = STATEMENTS.iter().map(|sql| (with_orders(sql), texts.clone().map(Value::Text).to_vec()));
    let rows =
        format!("SELECT pad FROM (VALUES {}) CROSS JOIN people ON id = column1", ["(?)"; 400].join(","));
    let cases = cases.chain([list, rows].map(|sql| (sql, ids.iter().copied().map(Value::Integer).collect())));
    let mut slow = Vec::new();
    for (number, (sql, values)) in (1..).zip(cases) {
        let db = stranger(&pagefold, number, "");
        assert_eq!(outcome(&db, &sql, &values), outcome(&local, &sql, &values), "{sql}");
        let [trips, pages] = ["round_trips", "cache_misses"].map(|it| db.stat(it));
        let unused = db.stat("prefetched") - db.stat("prefetch_hits");
        println!("{trips} round trips, {pages} pages, {unused} unused: {sql:.170}");
        assert!(pages > 300, "{sql} is too small to tell");
        slow.extend((trips > 60 || 2 * unused > pages).then_some(number));
    }
    assert_eq!(slow, [0; 0]);
}

#[test]
fn an_application_that_stops_at_any_row_has_not_fetched_the_rest() {
    let (pagefold, _) = serve();
    let sql = "SELECT mail FROM orders INDEXED BY orders_by_day CROSS JOIN people p ON p.id = person";
    for (number, rows) in (1..).zip([1, 10, 100]) {
        let db = stranger(&pagefold, number, "");
        assert_eq!(db.prepare(sql).unwrap().query_map([], |_| Ok(())).unwrap().take(rows).count(), rows);
        let pages = db.stat("cache_misses") as usize;
        assert!(pages < 500 + 25 * rows, "{pages} pages for {rows} rows");
    }
}

#[test]
fn an_application_is_called_just_as_often_as_on_a_local_file() {
    let (pagefold, mut local) = serve();
    let calls = |db: &mut Connection| {
        let counts: Arc<[AtomicU32; 5]> = Arc::default();
        let counter = |place: usize| {
            let counts = counts.clone();
            move || _ = counts[place].fetch_add(1, Relaxed)
        };
        let [own, replaced, collation, hook, authorizer] = std::array::from_fn(counter);
        let flags = FunctionFlags::SQLITE_DETERMINISTIC;
        db.create_scalar_function("same", 1, flags, move |it| it.get::<Value>(0).inspect(|_| own())).unwrap();
        db.create_scalar_function("abs", 1, flags, move |it| it.get::<Value>(0).inspect(|_| replaced()))
            .unwrap();
        db.create_collation("plain", move |a, b| (collation(), a.cmp(b)).1).unwrap();
        db.update_hook(Some(move |_, _: &str, _: &str, _| hook())).unwrap();
        let authorize = move |it: AuthContext<'_>| {
            if matches!(it.action, rusqlite::hooks::AuthAction::Function { .. }) {
                authorizer();
            }
            Authorization::Allow
        };
        db.authorizer(Some(authorize)).unwrap();
        let outcomes = [
            "SELECT lower(mail) FROM orders CROSS JOIN people p ON p.id = person
             WHERE day < 10 AND same(cents) AND abs(boss) ORDER BY mail COLLATE plain",
            "SELECT mail FROM orders CROSS JOIN people p ON p.id = same(person) WHERE day BETWEEN 20 AND 22",
            "UPDATE orders SET cents = abs(same(cents)) WHERE day BETWEEN 30 AND 40",
        ];
        (outcomes.map(|sql| outcome(db, sql, &[])), counts.each_ref().map(|count| count.load(Relaxed)))
    };
    let mut db = stranger(&pagefold, 1, "");
    assert_eq!(calls(&mut db), calls(&mut local));
    assert!(db.stat("prefetch_hits") > 1500, "no statement was run ahead");
}
