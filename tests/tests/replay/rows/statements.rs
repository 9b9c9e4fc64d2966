//! Random statements. The judge has the same SQLite and so the same plans, and results may depend on those.

use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use rusqlite::types::Value;

use super::schema::{Kind, Schema, Table};
use super::session::Query;
use crate::workload::pick;

const CLAUSES: &[&str] =
    &["", "", "", "", "", "", "OR IGNORE", "OR REPLACE", "OR REPLACE", "OR FAIL", "OR ROLLBACK"];
const COLUMNS: &[&str] = &["*", "*", "id", "n", "k, n", "id, g", "1", "length(v), late", "typeof(v), p", "v"];
const AGGREGATES: &[&str] = &[
    "count(*)",
    "sum(n), count(p)",
    "max(id)",
    "min(k), n",
    "max(n), id",
    "avg(n), total(g)",
    "group_concat(n)",
    "count(DISTINCT g)",
];
const ORDERS: &[&str] =
    &["id", "id DESC", "k", "k DESC", "g, n", "g DESC, id", "n DESC", "k NULLS LAST", "late"];
/// Conditions whose result a dry run can't know, or may get wrong.
const RESIDUALS: &[&str] = &[
    "n > 3",
    "n % 2",
    "p IS NULL",
    "n NOT IN (1, 2, NULL)",
    "random() IS NOT NULL",
    "date('now') < '2000'",
    "n > 2.5",
    "late = 7",
    "late > '4'",
    "length(v) > 20",
    "typeof(k) = 'text'",
    "k > g",
    "CAST(g AS TEXT) < n",
    "coalesce(p, n) > 4",
    "sign(n - 3) > 0",
    "twice(n) > 8",
    "k COLLATE backwards > 'k020'",
    "CASE n WHEN 1 THEN p WHEN 2 THEN g ELSE 1 END",
    "abs(-9223372036854775807 - (n = 3)) > 0",
    "json_extract(json_object('a', n), '$.a') > 2",
];

/// Writes one statement. Its text depends only on `shape`, unless it has literals, so it is often prepared already.
pub struct Author<'a> {
    schema: &'a Schema,
    pub shape: Rng,
    pub dice: &'a mut Rng,
    last_insert_rowid: i64,
    has_literals: bool,
    values: Vec<Value>,
}

/// What a statement is to do.
#[derive(Clone, Copy)]
pub enum Verb {
    Select,
    Insert,
    /// An insert that leaves the id to SQLite, where it can.
    Append,
    Update,
    Delete,
    ReadSequence,
    WriteSequence,
    /// These are for tables that have the columns of `counters`.
    Merge,
    Stir,
    Touch,
    Peek,
}

impl<'a> Author<'a> {
    pub fn new(schema: &'a Schema, shape: u64, dice: &'a mut Rng, last_insert_rowid: i64) -> Self {
        let mut shape = Rng::with_seed(shape);
        Self { schema, has_literals: shape.u32(..6) == 0, shape, dice, last_insert_rowid, values: Vec::new() }
    }

    pub fn write(mut self, verb: Verb) -> Query {
        let table = self.table();
        let sql = match verb {
            Verb::Select => self.select(table),
            Verb::Insert => self.insert(table, false) + self.returning(),
            Verb::Append => self.insert(table, true) + self.returning(),
            Verb::Update => self.update(table) + self.returning(),
            Verb::Delete => {
                format!("DELETE FROM {} WHERE {}", table.name, self.filter(table)) + self.returning()
            }
            Verb::ReadSequence => format!("SELECT seq FROM sqlite_sequence WHERE name = '{}'", table.name),
            Verb::WriteSequence => self.write_sequence(table),
            Verb::Merge => self.merge(table),
            Verb::Stir => self.stir(table),
            Verb::Touch => self.touch(),
            Verb::Peek => self.peek(table),
        };
        let most_rows = if self.dice.u32(..5) == 0 { pick(self.dice, &[1, 1, 1, 2]) } else { usize::MAX };
        Query { sql, values: self.values, most_rows, is_kept: !self.has_literals }
    }

    fn select(&mut self, table: &Table) -> String {
        let (other, name) = (self.table(), &table.name);
        let (columns, filter, other_name) = (self.pick(COLUMNS), self.filter(table), &other.name);
        let (aggregate, order) = (self.pick(AGGREGATES), self.pick(ORDERS));
        let some = format!("SELECT id, k, g, n, p FROM {name} WHERE {filter}");
        match self.shape.u32(..32) {
            0..3 => format!("SELECT {aggregate} FROM {name} WHERE {filter}"),
            3 => format!("SELECT {aggregate} FROM {name}"),
            4 => format!("SELECT g, {aggregate} FROM {name} WHERE {filter} GROUP BY g HAVING count(*) < 4"),
            5 | 6 => format!("SELECT {columns} FROM {name} WHERE {filter} ORDER BY {order} {}", self.limit()),
            7 => format!("SELECT {columns} FROM {name} ORDER BY {order} {}", self.limit()),
            8..11 => {
                let (column, operator) = (self.pick(&["id", "k", "g"]), self.pick(&["<", "<=", ">", ">="]));
                let (bound, direction) = (self.value_of(column, table), self.pick(&["", "DESC"]));
                let limit = self.limit();
                format!(
                    "SELECT {columns} FROM {name} WHERE {column} {operator} {bound} \
                     ORDER BY {column} {direction} {limit}"
                )
            }
            11..16 => format!(
                "SELECT a.id, b.id, b.{} FROM ({some}) a {} {other_name} b ON {}",
                self.pick(&["n", "k", "id", "late"]),
                self.pick(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "CROSS JOIN", "FULL JOIN"]),
                self.pick(&[
                    "b.id = a.p",
                    "b.p = a.id",
                    "b.k = a.k",
                    "b.g = a.g AND b.n > a.n",
                    "b.id = a.n"
                ]),
            ),
            16 => format!(
                "SELECT id, (SELECT {} FROM {other_name} b WHERE b.p = a.id) FROM {name} a WHERE {filter}",
                self.pick(&["count(*)", "max(n)", "k"])
            ),
            17 => format!(
                "SELECT g FROM {name} WHERE {filter} {} SELECT g FROM {other_name} WHERE {} {}",
                self.pick(&["UNION", "UNION ALL", "EXCEPT", "INTERSECT"]),
                self.filter(other),
                self.pick(&["", "ORDER BY 1", "LIMIT 2"])
            ),
            18 => format!("SELECT DISTINCT g FROM {name} WHERE {filter}"),
            19 => format!("SELECT EXISTS ({some}), {} IN (SELECT k FROM {name})", self.key(table)),
            20 => format!("SELECT {} NOT IN (SELECT p FROM {name})", self.id(table)),
            21 => format!(
                "WITH RECURSIVE up(x) AS (SELECT {} UNION SELECT p FROM {name}, up WHERE id = x) SELECT * FROM up",
                self.id(table)
            ),
            22 => format!("SELECT id, sum(n) OVER (ORDER BY id) FROM {name} WHERE {filter}"),
            23 => format!("WITH c AS MATERIALIZED ({some}) SELECT a.id, b.n FROM c a, c b WHERE a.g = b.g"),
            24 => {
                format!("SELECT {}({}) FROM {name}", self.pick(&["min", "max"]), self.pick(&["id", "k", "g"]))
            }
            _ => format!("SELECT {columns} FROM {name} WHERE {filter}"),
        }
    }

    fn insert(&mut self, table: &Table, prefers_new_id: bool) -> String {
        let (form, name) = (self.shape.u32(..12), &table.name);
        let has_id = !table.assigns_ids() || !prefers_new_id;
        let picks_rowid = table.kind == Kind::HiddenRowid || !has_id;
        let is_batch = form < 3;
        let (rowid_column, rowid) = if picks_rowid { table.new_rowid(is_batch) } else { Default::default() };
        // The judge can't tell which rows of a batch have been skipped.
        let may_skip = !(is_batch && picks_rowid);
        let clause =
            if may_skip { self.pick(CLAUSES) } else { self.pick(&["OR ABORT", "OR FAIL", "OR ROLLBACK"]) };
        let id_column = if has_id { "id," } else { "" };
        let start = format!("INSERT {clause} INTO {name}({rowid_column}{id_column} k, g, n, p, v)");
        let row = |this: &mut Self| {
            let id = if has_id { this.id(table) + "," } else { String::new() };
            let (k, g, p) = (this.key(table), this.group(table), this.parent(table));
            format!("{rowid}{id} {k}, {g}, {}, {p}, {}", this.count(), this.payload(table))
        };
        match form {
            0 | 1 => {
                let rows: Vec<_> = (0..self.shape.u32(2..5)).map(|_| format!("({})", row(self))).collect();
                format!("{start} VALUES {}", rows.join(", "))
            }
            2 => {
                let source = self.table();
                let id = if has_id { "id + 1," } else { "" };
                let (filter, source) = (self.filter(source), &source.name);
                format!(
                    "{start} SELECT {rowid}{id} k || n, g, n, p, late FROM {source} WHERE {filter} LIMIT 3"
                )
            }
            3 | 4 => format!("{start} VALUES ({}) ON CONFLICT {}", row(self), self.upsert(table)),
            5 => format!(
                "{start} SELECT {} WHERE NOT EXISTS (SELECT 1 FROM {name} WHERE {})",
                row(self),
                self.filter(table)
            ),
            6 if !has_id => format!(
                "INSERT INTO {name}(id, k, g) VALUES (/*[coalesce(new_id('{name}', false),]*/NULL/*[)]*/, {}, {})",
                self.key(table),
                self.group(table)
            ),
            _ => format!("{start} VALUES ({})", row(self)),
        }
    }

    fn upsert(&mut self, table: &Table) -> String {
        match self.shape.u32(..4) {
            0 => "DO NOTHING".into(),
            1 => "DO UPDATE SET n = excluded.n, v = excluded.v WHERE n <> excluded.n".into(),
            _ => format!("DO UPDATE SET {}", self.assignment(table)),
        }
    }

    fn update(&mut self, table: &Table) -> String {
        let (clause, name) = (self.pick(CLAUSES), &table.name);
        if self.shape.u32(..15) == 0 {
            let other = self.table();
            return format!(
                "UPDATE {clause} {name} SET n = m FROM (SELECT p AS q, n AS m FROM {} WHERE {}) WHERE id = q",
                other.name,
                self.filter(other)
            );
        }
        let assignments: Vec<_> = (0..self.pick(&[1, 1, 2])).map(|_| self.assignment(table)).collect();
        format!("UPDATE {clause} {name} SET {} WHERE {}", assignments.join(", "), self.filter(table))
    }

    fn assignment(&mut self, table: &Table) -> String {
        let other = self.table();
        match self.shape.u32(..20) {
            0 | 1 => format!("k = {}", self.key(table)),
            2 | 3 => format!("g = {}", self.group(table)),
            4 => format!("id = {}", self.id(table)),
            5 => self
                .pick(&["id = id + 1", "g = g + 1", "k = k || 'x'", "k = upper(k)", "n = n", "g = g * 1.0"])
                .into(),
            6 | 7 => format!("p = {}", self.parent(table)),
            8..11 => format!("v = {}", self.payload(table)),
            // A long value that keeps its length is overwritten in place.
            11 => format!("v = CAST(substr(v, 1, length(v) - 1) || {} AS BLOB)", self.count()),
            12 => format!("n = (SELECT total(n) % 10 FROM {} WHERE {})", other.name, self.filter(other)),
            13 => format!("late = {}", self.count()),
            14 | 15 => format!("n = {}", self.count()),
            16 => "n = n + 5".into(),
            _ => "n = (n + 1) % 10".into(),
        }
    }

    fn write_sequence(&mut self, table: &Table) -> String {
        let name = &table.name;
        match self.shape.u32(..4) {
            0 => format!("DELETE FROM sqlite_sequence WHERE name = '{name}'"),
            1 => format!("UPDATE sqlite_sequence SET seq = seq - 3 WHERE name = '{name}'"),
            _ => format!("UPDATE sqlite_sequence SET seq = seq + 2 WHERE name = '{name}'"),
        }
    }

    fn returning(&mut self) -> &'static str {
        if self.shape.u32(..5) == 0 {
            self.pick(&[" RETURNING id", " RETURNING *", " RETURNING n, k"])
        } else {
            ""
        }
    }

    fn limit(&mut self) -> String {
        let count = self.dice.i64(0..4);
        format!("LIMIT {} {}", self.bind(Value::Integer(count)), self.pick(&["", "", "OFFSET 1"]))
    }

    /// A condition that picks out a few rows.
    fn filter(&mut self, table: &Table) -> String {
        let filter = self.keyed_filter(table);
        if self.shape.u32(..5) == 0 { format!("({filter}) AND {}", self.pick(RESIDUALS)) } else { filter }
    }

    fn keyed_filter(&mut self, table: &Table) -> String {
        let (name, other) = (&table.name, self.table());
        let column = self.pick(&["id", "id", "id", "k", "k", "g", "p", table.rowid()]);
        let value = self.value_of(column, table);
        match self.shape.u32(..40) {
            0..5 => {
                let (low, high) = self.bounds(column, table);
                format!(
                    "{column} {} {low} AND {column} {} {high}",
                    self.pick(&[">", ">="]),
                    self.pick(&["<", "<="])
                )
            }
            5..8 => format!("{column} IN ({value}, {}, {})", self.value_of(column, table), self.id(table)),
            8 | 9 => format!("{column} = {value} OR k = {}", self.key(table)),
            10 => format!("{column} IS {value}"),
            11 => format!(
                "g = {} AND n {}",
                self.group(table),
                self.pick(&["> 5", "= 7", "< 4", "IN (1, 2, 3)"])
            ),
            12 => format!("g = {} AND {column} {} {value}", self.group(table), self.pick(&["<", ">="])),
            13 => format!(
                "g IN ({}, {}) AND k IN ({}, 'k004')",
                self.group(table),
                self.group(table),
                self.key(table)
            ),
            14 => {
                let operator = self.pick(&[("LIKE", '%'), ("GLOB", '*')]);
                let pattern = format!("k{:03}{}", self.dice.i64(0..table.span), operator.1);
                format!("k {} {}", operator.0, self.bind(Value::Text(pattern)))
            }
            15 => format!("lower(k) = lower({})", self.key(table)),
            16 => format!("k = {} COLLATE {}", self.key(table), self.pick(&["NOCASE", "RTRIM", "BINARY"])),
            17 => format!("(g, id) > ({0}, {1}) AND g <= {0}", self.group(table), self.id(table)),
            18 | 19 => format!("id = (SELECT {}(id) FROM {name})", self.pick(&["max", "max", "min"])),
            20 => format!("id IN (SELECT p FROM {} WHERE {})", other.name, self.filter(other)),
            21 => format!("{column} = (SELECT g FROM {} WHERE {})", other.name, self.filter(other)),
            22 => format!(
                "{column} = {value} AND {} EXISTS (SELECT 1 FROM {} o WHERE o.id = n)",
                self.pick(&["", "NOT"]),
                other.name
            ),
            23 | 24 => format!("{} = last_insert_rowid()", table.rowid()),
            25 => {
                let near_the_end = table.newest.load(Relaxed) - self.dice.i64(0..3);
                format!("{} > {}", table.rowid(), self.bind(Value::Integer(near_the_end)))
            }
            26 => format!("id = {} {}", self.id(table), self.pick(&["+ 1", "/ 2", "* 1.0", "|| ''", "& 14"])),
            27 => format!("g + n = {}", self.group(table)),
            28 => format!("g = {} AND late = {}", self.group(table), self.pick(&["7", "3", "'5'"])),
            29 => format!("id = sign({}) + 2", self.id(table)),
            _ => format!("{column} = {value}"),
        }
    }

    fn value_of(&mut self, column: &str, table: &Table) -> String {
        let number = self.number_for(column, table);
        self.spell(column, number, table)
    }

    fn bounds(&mut self, column: &str, table: &Table) -> (String, String) {
        let low = self.number_for(column, table);
        let high = low + self.dice.i64(0..if column == "g" { 2 } else { 7 });
        let (low, high) = (self.usual(column, low, table), self.usual(column, high, table));
        (self.bind(low), self.bind(high))
    }

    fn number_for(&mut self, column: &str, table: &Table) -> i64 {
        match (column, self.dice.u32(..10)) {
            ("g", _) => self.dice.i64(0..=table.span / 6),
            ("k", _) => self.dice.i64(0..table.span * 3 / 2),
            ("p", _) => self.number_for("id", &self.schema.tables[table.parent]),
            (_, 0) => self.last_insert_rowid,
            (_, 1..3) => table.newest.load(Relaxed) + self.dice.i64(-4..3),
            _ => self.dice.i64(0..table.span),
        }
    }

    fn usual(&mut self, column: &str, number: i64, table: &Table) -> Value {
        match column {
            "k" if table.has_text_keys => {
                Value::Text(format!("k{number:03}{}", "0".repeat(table.key_padding)))
            }
            _ if self.dice.u32(..20) == 0 => Value::Real(number as f64 + pick(self.dice, &[0.0, 0.5, -0.5])),
            _ => Value::Integer(number),
        }
    }

    /// A value, now and then in a form that an affinity or a collation may or may not take for the usual one.
    fn spell(&mut self, column: &str, number: i64, table: &Table) -> String {
        let value = match (self.usual(column, number, table), self.dice.u32(..70)) {
            (_, 0) => Value::Null,
            (Value::Text(text), 1..5) => Value::Text(text.to_uppercase()),
            (Value::Text(text), 5..12) => {
                Value::Text(text + pick(self.dice, &[" ", "  ", "\0", "\0a", "\0b", "ä", "Ā"]))
            }
            (Value::Text(text), 12) => Value::Blob(text.into()),
            (Value::Text(_), 13) => Value::Integer(number),
            (Value::Integer(_), 1..3) => Value::Text(number.to_string()),
            (Value::Integer(_), 3) => {
                Value::Text(format!("{number}{}", pick(self.dice, &[" ", ".0", "e0", "x", "\0"])))
            }
            (Value::Integer(_), 4) if column == "k" => pick(self.dice, &[1 << 53, i64::MAX, i64::MIN]).into(),
            (Value::Integer(_), 5) if column == "k" => {
                pick(self.dice, &[-0.0, 9007199254740992.0, 1e19]).into()
            }
            (Value::Integer(_), 6) => Value::Integer(-number),
            (usual, _) => usual,
        };
        // The judge would not be told of an id that SQLite picks in place of this one.
        let is_usable = column != "id" || value != Value::Null;
        self.bind(if is_usable { value } else { Value::Integer(number) })
    }

    pub fn id(&mut self, table: &Table) -> String {
        self.value_of("id", table)
    }

    pub fn key(&mut self, table: &Table) -> String {
        self.value_of("k", table)
    }

    pub fn group(&mut self, table: &Table) -> String {
        self.value_of("g", table)
    }

    pub fn parent(&mut self, table: &Table) -> String {
        match self.shape.u32(..6) {
            0..2 => "NULL".into(),
            2 => "last_insert_rowid()".into(),
            _ => self.value_of("p", table),
        }
    }

    /// A value for `n`. A few break its constraints.
    fn count(&mut self) -> String {
        let value = match self.dice.u32(..40) {
            0 => Value::Null,
            1 => Value::Integer(50),
            _ => Value::Integer(self.dice.i64(0..10)),
        };
        self.bind(value)
    }

    pub fn payload(&mut self, table: &Table) -> String {
        let (length, byte) = (self.dice.usize(..=table.longest_payload), self.dice.u8(..16));
        match self.shape.u32(..8) {
            0 => format!("zeroblob({})", self.bind(Value::Integer(length as i64))),
            1 => self.bind(Value::Text(format!("{byte:x}").repeat(length))),
            _ => self.bind(Value::Blob(vec![byte; length])),
        }
    }

    pub fn bind(&mut self, value: Value) -> String {
        match value {
            Value::Null if self.has_literals => "NULL".into(),
            Value::Integer(number) if self.has_literals => format!("({number})"),
            Value::Real(number) if self.has_literals => format!("({number:?})"),
            Value::Blob(blob) if self.has_literals => format!("x'{}'", hex::encode(blob)),
            Value::Text(text) if self.has_literals && !text.contains('\0') => {
                let quote = if text.starts_with("k0") && self.dice.bool() { '"' } else { '\'' };
                format!("{quote}{text}{quote}")
            }
            value => {
                self.values.push(value);
                format!("?{}", self.values.len())
            }
        }
    }

    pub fn table(&mut self) -> &'a Table {
        &self.schema.tables[self.shape.usize(..self.schema.tables.len())]
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        pick(&mut self.shape, choices)
    }
}
