//! sysbench's `oltp_read_write` on one table. Three draws in four fall on the hundredth of the rows in its middle.
//!
//! To make it checkable, texts begin with their row's id, and the last of the ten reads by key fetches `k` from the
//! row that is about to be replaced.

use crate::scenario::Stop;
use crate::scenarios::prelude::*;

pub const SCENARIO: Scenario = Scenario {
    mb: 200.0,
    ..Scenario::new(
        "sysbench",
        "sysbench's oltp_read_write, with a million rows in 200 MB",
        &DATA,
        &[Kind::write("read_write", 1, 0, read_write)],
    )
    .portable()
};

const DATA: Data = Data {
    name: "sysbench",
    takes_keys: false,
    load,
    sizes: "SELECT max(id) FROM sbtest",
    balance: "SELECT sum(k) FROM sbtest",
    rules: &[
        ("rows are missing", "SELECT max(id) - count(*) FROM sbtest"),
        (
            "rows have another's text",
            "SELECT count(*) FROM sbtest WHERE CAST(substr(c, 1, 11) AS BIGINT) != id",
        ),
    ],
};

const RANGE: i64 = 100;

fn some_id(draw: &mut Draw) -> i64 {
    let [count, ..] = draw.sizes;
    if draw.percent(75) { count / 2 + draw.between(0, count / 100) } else { draw.any_of(count - RANGE + 1) }
}

fn text_for(id: i64, groups: usize, draw: &mut Draw) -> String {
    let random = (1..groups).map(|_| draw.below(100_000_000_000));
    [id].into_iter().chain(random).map(|group| format!("{group:011}")).collect::<Vec<_>>().join("-")
}

/// Checks that a query gives `count` texts, of the rows from a random one on, in their order.
fn read_texts(db: &Db, draw: &mut Draw, sql: &str, count: i64) -> Step {
    let first = some_id(draw);
    let rows = if count == 1 { db.all(sql, [first])? } else { db.all(sql, [first, first + count - 1])? };
    let mut ids: Vec<_> = rows.iter().filter_map(|row| row.text(0).get(..11)?.parse::<i64>().ok()).collect();
    if !sql.contains("ORDER BY") {
        ids.sort_unstable();
    }
    expect(ids.into_iter().eq(first..first + count), "a query gave the wrong rows")
}

/// At `READ COMMITTED`, a statement that waited for a row misses it if it was deleted and inserted again.
fn found_one(db: &Db, count: usize) -> Step {
    if count == 0 && !db.has_snapshots() { Err(Stop::Raced) } else { expect(count == 1, "a row is missing") }
}

fn read_write(db: &Db, draw: &mut Draw) -> Step {
    (0..9).try_for_each(|_| read_texts(db, draw, "SELECT c FROM sbtest WHERE id = ?", 1))?;
    read_texts(db, draw, "SELECT c FROM sbtest WHERE id BETWEEN ? AND ?", RANGE)?;
    let first = some_id(draw);
    db.one::<1>("SELECT sum(k) FROM sbtest WHERE id BETWEEN ? AND ?", [first, first + RANGE - 1])?;
    read_texts(db, draw, "SELECT c FROM sbtest WHERE id BETWEEN ? AND ? ORDER BY c", RANGE)?;
    read_texts(db, draw, "SELECT DISTINCT c FROM sbtest WHERE id BETWEEN ? AND ? ORDER BY c", RANGE)?;

    found_one(db, db.change("UPDATE sbtest SET k = k + 1 WHERE id = ?", [some_id(draw)])?)?;
    let id = some_id(draw);
    found_one(db, db.change("UPDATE sbtest SET c = ? WHERE id = ?", params![text_for(id, 10, draw), id])?)?;

    let id = some_id(draw);
    let old = db.rows::<1>("SELECT k FROM sbtest WHERE id = ? FOR UPDATE", [id])?;
    found_one(db, old.count as usize)?;
    db.change_one("DELETE FROM sbtest WHERE id = ?", [id])?;
    draw.change = 1 + insert(db, draw, id)? - old.first[0];
    Ok(())
}

/// Gives the new row's `k`.
fn insert(db: &Db, draw: &mut Draw, id: i64) -> Step<i64> {
    let k = draw.any_of(draw.sizes[0]);
    db.insert("sbtest", params![id, k, text_for(id, 10, draw), text_for(id, 5, draw)]).map(|()| k)
}

fn load(db: &Db, draw: &mut Draw, mb: f64, _: Keys) -> Step {
    db.script(
        "CREATE TABLE sbtest(id INTEGER PRIMARY KEY, k INT NOT NULL, c TEXT NOT NULL, pad TEXT NOT NULL)",
    )?;
    draw.sizes[0] = rows(mb, 200).max(3 * RANGE);
    (1..=draw.sizes[0]).try_for_each(|id| insert(db, draw, id).map(drop))?;
    db.script("CREATE INDEX sbtest_by_k ON sbtest(k)")
}
