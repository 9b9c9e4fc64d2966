//! Random statements. A capital letter in braces stands for any line of the rule that has that letter.

use fastrand::Rng;
use rusqlite::types::Value;

const TABLES: &[&str] = &["plain", "counted", "keyed", "typed", "child", "wide", "fired"];
const COLUMNS: &[&str] = &["id", "id", "a", "a", "b", "c", "d"];
const OPERATORS: &[&str] = &["=", "=", "<", "<=", ">", ">=", "<>", "IS", "IS NOT"];
const ORDERS: &[&str] =
    &["", "", "DESC", "NULLS LAST", "DESC NULLS FIRST", "COLLATE NOCASE", "COLLATE backwards"];
const RESOLUTIONS: &[&str] = &["", "", "OR IGNORE", "OR REPLACE", "OR FAIL"];

/// `opaque` returns its argument, which a dry run can't know.
#[rustfmt::skip]
const VALUES: &[&str] = &[
    "?", "?", "?", "?", "?", "?", "?", "?", "3", "2.5", "0.30000000000000004", "'b'", "x'0001'", "4294967299", "NULL",
    "? + 1", "? * 2", "? || ''", "-?", "CAST(? AS INT)", "CAST(? AS NUMERIC)", "CAST(? AS REAL)", "CAST(? AS TEXT)",
    "lower(?)", "abs(?)", "coalesce(?, 1)", "max(?, 2)", "opaque(?)", "last_insert_rowid()",
    "(SELECT max({C}) FROM {T})", "(SELECT {C} FROM {T} WHERE {K})",
];

/// Conditions that an index may serve.
const KEYS: &[&str] = &[
    "id = ?",
    "id = {V}",
    "a = {V}",
    "{C} = {V}",
    "{C} {O} {V}",
    "{C} BETWEEN {V} AND {V}",
    "{C} IN ({V}, ?, ?)",
    "a = ? AND {C} {O} {V}",
    "a IN (?, ?) AND id IN (?, ?)",
    "b = ? AND c {O} ?",
    "(b, c) {O} (?, ?)",
    "a > 3 AND c = ?",
    "lower(d) = ?",
    "b LIKE 'a%'",
    "b GLOB ?",
    "{C} IS NULL",
];

const CONDITIONS: &[&str] = &[
    "{K}",
    "{K}",
    "{K}",
    "{K} AND {K}",
    "({K} OR {K})",
    "{K} AND NOT {C}",
    "{K} AND {C} + {C} {O} {V}",
    "{K} AND opaque({C}) {O} ?",
    "{C} IN (SELECT {C} FROM {T} WHERE {K})",
    "{K} AND {C} NOT IN (SELECT {C} FROM {T} WHERE {K})",
    "{K} AND EXISTS (SELECT 1 FROM {T} y WHERE y.{C} = x.{C})",
];

pub const INSERTS: &[&str] = &[
    "INSERT {R} INTO {T}(id, a, b, c, d) VALUES (?, ?, ?, ?, ?)",
    "INSERT {R} INTO {T}(id, a, b, c, d) VALUES (#, #, ?, #, ?)",
    "INSERT {R} INTO {T}(id, a, b) VALUES (#, #, ?)",
];

/// Each changes little, so that it often stays outside what another statement reads.
pub const SMALL_WRITES: &[&str] = &[
    INSERTS[0],
    INSERTS[1],
    INSERTS[2],
    "UPDATE {T} SET {C} = ? WHERE id = #",
    "UPDATE {T} SET {C} = # WHERE id = #",
    "DELETE FROM {T} WHERE id = #",
];

pub const STATEMENTS: &[&str] = &[
    "SELECT * FROM {T} x WHERE {W}",
    "SELECT {C} FROM {T} x WHERE {W} LIMIT 1",
    "SELECT 1 FROM {T} x WHERE {W} LIMIT 2 OFFSET 1",
    "SELECT {C} FROM {T} x WHERE {W} ORDER BY {C} {D} LIMIT #",
    "SELECT {C} FROM {T} ORDER BY {C} {D}, {C} {D} LIMIT 2",
    "SELECT {C}, (SELECT {C} FROM {T} y WHERE y.id = x.a) FROM {T} x WHERE {W} ORDER BY {C} {D} LIMIT 2",
    "SELECT * FROM joined x WHERE {W}",
    "SELECT DISTINCT {C} FROM {T} x WHERE {W} LIMIT 3",
    "SELECT count(*) FROM {T}",
    "SELECT min({C}), {C} FROM {T} x WHERE {W}",
    "SELECT max({C}) FROM {T} x WHERE {W}",
    "SELECT {C}, count(DISTINCT {C}), avg({C}) FROM {T} x WHERE {W} GROUP BY 1 HAVING sum({C}) > # LIMIT 2",
    "SELECT x.{C}, y.{C} FROM (SELECT * FROM {T} WHERE {K}) x {J} JOIN {T} y ON y.{C} = x.{C} LIMIT 4",
    "SELECT x.{C}, y.{C} FROM {T} x {J} JOIN {T} y ON y.{C} IN (x.a, ?) WHERE x.id = ?",
    "SELECT x.{C}, y.* FROM {T} x {J} JOIN (SELECT {C} AS k, 1 FROM {T} WHERE {K} LIMIT 2) y ON k = x.a WHERE x.a = ?",
    "SELECT {C} FROM {T} WHERE {K} {S} SELECT {C} FROM {T} WHERE {K} LIMIT 3",
    "SELECT {C}, {C} FROM {T} WHERE {K} {S} SELECT {C}, {C} FROM {T} WHERE {K} ORDER BY 2 {D} LIMIT 2",
    "SELECT row_number() OVER w, sum({C}) OVER w FROM {T} x WHERE {W} WINDOW w AS (ORDER BY {C} {D} {F}) LIMIT 3",
    "WITH k AS (SELECT {C} AS v FROM {T} WHERE {K}) SELECT * FROM k, k AS l, {T} WHERE id = k.v AND k.v = l.v",
    "WITH RECURSIVE up(n) AS (SELECT ? UNION SELECT a FROM up, {T} WHERE id = n LIMIT 5) SELECT * FROM up",
    "INSERT {R} INTO {T}(id, a, b, c, d) VALUES ({V}, {V}, {V}, {V}, {V})",
    "INSERT {R} INTO {T}(id, a, b) VALUES (opaque(#), #, opaque(?))",
    "INSERT {R} INTO {T}(a, b, c) VALUES (#, ?, #) RETURNING id",
    "INSERT {R} INTO {T}(id, a, b) VALUES (#, #, ?), (?, #, {V})",
    "INSERT {R} INTO {T}(id, a, b) SELECT {C}, {C}, {C} FROM {T} x WHERE {W} LIMIT 3",
    "INSERT INTO {T}(id, a, b) VALUES (?, #, ?) ON CONFLICT DO NOTHING",
    "INSERT INTO {T}(id, a, b) VALUES (?, #, ?) ON CONFLICT DO UPDATE SET {C} = excluded.{C} WHERE {K} RETURNING *",
    "UPDATE {R} {T} AS x SET {C} = {V} WHERE {W}",
    "UPDATE {R} {T} AS x SET {C} = {C} + 1, {C} = ? WHERE {W}",
    "UPDATE {T} SET c = # WHERE {K} RETURNING {C}",
    "UPDATE {T} AS x SET {C} = y.{C} FROM {T} y WHERE y.id = x.a AND x.id = #",
    "DELETE FROM {T} AS x WHERE {W}",
    "DELETE FROM {T} WHERE {K} RETURNING {C}",
];

#[rustfmt::skip]
const EXPRESSIONS: &[&str] = &[
    "?", "#", "#", "#", "#", "#", "#", "#", "#", "#", "#", "#", "#", "#", "#", "#", "-#", "-#", "-#", "-#", "0", "-1", "63", "64", "NULL",
    "9223372036854775807", "(-9223372036854775807 - 1)",
    "({X} / {X})", "({X} % {X})", "({X} & {X})", "({X} | {X})", "({X} << {X})", "({X} >> {X})", "(~ {X})",
    "({X} AND {X})", "({X} OR {X})", "({X} IS TRUE)", "({X} IS NOT FALSE)",
];

/// Each reads another row if the dry run gets its key wrong.
pub const COMPUTED_KEYS: &[&str] = &[
    "SELECT * FROM {T} WHERE id = {X}",
    "SELECT * FROM {T} WHERE id = coalesce({X} & 15, 3)",
    "INSERT {R} INTO {T}(id, a, b) VALUES ({X}, {X}, {X})",
    "DELETE FROM {T} WHERE id = {X} % 16",
];

/// Tables in which an update can be a merge.
const MERGED_TABLES: &[&str] =
    &["tallied", "tallied", "tallied", "strictly", "strictly", "keyed", "child", "fired"];

#[rustfmt::skip]
const ASSIGNMENTS: &[&str] = &[
    "a = a + #", "a = # + a", "a = a - #", "a = # - a", "c = c + ?", "d = coalesce(d, 0) + #", "b = b + 1", "d = a", "d = a + 1",
    "a = a + c", "a = a", "b = ?", "d = ?", "c = #", "d = max(a, #)", "d = typeof(b)", "b = printf('%d', #)", "d = opaque(#)",
    "a = iif(opaque(#) > 7, a + 1, a - 1)", "d = (SELECT d FROM {M} WHERE id = #) + 1",
];
const GUARDS: &[&str] =
    &["1", "1", "{C} {O} #", "# {O} {C} - #", "{C} {O} ?", "{C} IS NULL", "{C} {O} {C}", "{C} IN (#, #)"];

pub const MERGES: &[&str] = &[
    "UPDATE {R} {M} SET {A} WHERE id = # AND {G}",
    "UPDATE {R} {M} SET {A}, {A} WHERE id = # AND {G}",
    "UPDATE {R} {M} SET {A} WHERE id BETWEEN # AND # AND {G} RETURNING {C}",
    "INSERT INTO {M}(id, a) VALUES (#, #) ON CONFLICT DO UPDATE SET {A} WHERE {G}",
    "SELECT {C} FROM {M} WHERE id < # AND {G}",
];

pub const WRITES_BESIDE_MERGES: &[&str] = &[
    "INSERT INTO {M}(id, a, b, c, d) VALUES (#, #, ?, #, #)",
    "UPDATE {M} SET {A}",
    "UPDATE {M} SET {A} WHERE id % 2 = # % 2",
    "UPDATE {M} SET {C} = ? WHERE id = #",
];

/// A statement, and the values to bind to it.
#[derive(Clone, Debug)]
pub struct Sql {
    pub text: String,
    pub values: Vec<Value>,
}

impl Sql {
    /// `?` is bound to a value of any type, and `#` to a small integer.
    pub fn random(rules: &[&str], rng: &mut Rng) -> Self {
        let text = expand(rules, rng);
        let values = text.matches(['?', '#']).map(|sign| if sign == "#" { integer(rng) } else { value(rng) });
        Self { values: values.collect(), text: text.replace('#', "?") }
    }
}

fn expand(rules: &[&str], rng: &mut Rng) -> String {
    let mut parts = rules[rng.usize(..rules.len())].split('{');
    let mut text = parts.next().unwrap().to_string();
    for part in parts {
        let (letter, rest) = part.split_once('}').unwrap();
        let rules = match letter {
            "A" => ASSIGNMENTS,
            "C" => COLUMNS,
            "D" => ORDERS,
            "F" => &["", "ROWS 1 PRECEDING"],
            "G" => GUARDS,
            "J" => &["", "LEFT", "LEFT", "FULL"],
            "K" => KEYS,
            "M" => MERGED_TABLES,
            "O" => OPERATORS,
            "R" => RESOLUTIONS,
            "S" => &["UNION", "UNION ALL", "EXCEPT", "INTERSECT"],
            "T" => TABLES,
            "V" => VALUES,
            "X" => EXPRESSIONS,
            "W" => CONDITIONS,
            _ => panic!("there is no rule {letter}"),
        };
        text += &expand(rules, rng);
        text += rest;
    }
    text
}

fn integer(rng: &mut Rng) -> Value {
    Value::Integer(rng.i64(0..16))
}

fn value(rng: &mut Rng) -> Value {
    const TEXTS: &[&str] =
        &["a", "A", "a ", "ab", "b", "B", "a*", "", "2", "4", " 3", "2.5", "3.0", "1e1", "-0.1"];
    const REALS: &[f64] = &[2.0, 2.5, 3.0, -0.1, 0.3, 0.1 + 0.2, 1e18, 1e19];
    match rng.u8(..20) {
        0..9 => integer(rng),
        9..15 => Value::Text(TEXTS[rng.usize(..TEXTS.len())].into()),
        15..17 => Value::Real(REALS[rng.usize(..REALS.len())]),
        17 => Value::Null,
        18 => Value::Blob(vec![0, rng.u8(..2)]),
        _ => Value::Text("a".repeat(rng.usize(300..302))),
    }
}
