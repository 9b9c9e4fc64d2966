//! Which transactions a client runs.

use std::collections::VecDeque;
use std::ops::Range;

use fastrand::Rng;

use super::lists::{KEYS, KEYS_PER_TABLE, table_name};
use crate::feature::Feature;
use crate::record::{Element, Key, Micros, Mode, Op, SECOND, Stamp, Via, now};

/// A database, and the way that its clients use it.
#[derive(Debug)]
pub struct Database {
    /// Its name.
    pub name: &'static str,
    /// Small pages make deep trees, whose interior pages split often.
    pub page_size: u32,
    /// How many lists are appended to at any moment.
    active_lists: u64,
    /// Its retention, if short enough for collection to run during a round.
    pub window: Option<Micros>,
    /// What it gets besides short transactions.
    pub load: Load,
    /// The features that it is there for, or none if every round has it.
    pub features: &'static [Feature],
}

/// What a database gets besides short transactions. Any of it may stall writers, by design.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Load {
    Light,
    /// Very large transactions, changes of the schema and `VACUUM`.
    Bulk,
    /// Large transactions in one table, and index builds. Most writers keep to one table for a while.
    Trees,
    /// `pagefold migrate`.
    Migrations,
}

const USUAL: Database =
    Database { name: "", page_size: 4096, active_lists: 100, window: None, load: Load::Light, features: &[] };
const TENANT: Database = Database { load: Load::Migrations, features: &[Feature::Migrations], ..USUAL };

/// The databases of lists.
pub const DATABASES: [Database; 7] = [
    Database { name: "hot", active_lists: 8, ..USUAL },
    Database { name: "wide", page_size: 512, active_lists: 1000, ..USUAL },
    Database { name: "brief", page_size: 1024, window: Some(10 * SECOND), ..USUAL },
    Database { name: "bulk", window: Some(20 * SECOND), load: Load::Bulk, ..USUAL },
    Database {
        name: "trees",
        page_size: 512,
        load: Load::Trees,
        features: &[Feature::TreeLocks, Feature::OnlineIndexes],
        ..USUAL
    },
    Database { name: "tenant1", ..TENANT },
    Database { name: "tenant2", page_size: 512, ..TENANT },
];

/// The pattern that matches the tenants, and none of their copies.
pub const TENANTS: &str = "tenant?";

/// The active lists change at this rate, so that none grows long.
const NEW_LISTS_PER_SECOND: i64 = 100;
/// How many old versions a client keeps in mind, to open them later.
const REMEMBERED: usize = 2000;
/// What a reader that accepts staleness asks for.
const STALENESS: Micros = SECOND / 5;

/// Each with its name in place of `@`. The second reads all the padding of the largest table.
const INDEXES: [(&str, &str); 4] = [
    ("scattered_by_elements", "INDEX @ ON scattered(elements)"),
    ("inline_by_elements", "INDEX @ ON inline(elements DESC, substr(pad, -500))"),
    ("clustered_by_place", "UNIQUE INDEX @ ON clustered(place, key)"),
    ("serial_by_pad", "INDEX @ ON serial(pad) WHERE length(pad) > 20"),
];

/// A migration that copies a table, and changes no list.
pub const REBUILD: &str = "
    CREATE TABLE rebuilt(id INTEGER PRIMARY KEY AUTOINCREMENT, key INTEGER, elements TEXT, pad BLOB);
    INSERT INTO rebuilt SELECT * FROM serial;
    DROP TABLE serial;
    ALTER TABLE rebuilt RENAME TO serial;
    CREATE INDEX serial_by_key ON serial(key)";

/// What a client does once its steps have succeeded.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    Commit,
    /// Sends `COMMIT` again if it is busy, as SQLite's documentation allows.
    CommitTwice,
    Rollback,
    /// Closes the connection with the transaction open.
    Close,
}

pub struct Plan {
    pub mode: Mode,
    pub ops: Vec<Op>,
    pub ending: Ending,
}

impl Plan {
    fn commit(mode: Mode, ops: Vec<Op>) -> Self {
        Self { mode, ops, ending: Ending::Commit }
    }

    /// Reads everything.
    pub fn survey(database: &Database) -> Self {
        let tables = (0..KEYS).step_by(KEYS_PER_TABLE as usize);
        let reads = tables.map(|first| Op::Read(first, first + KEYS_PER_TABLE - 1));
        let migrations = (database.load == Load::Migrations).then_some(Op::ReadMigrations);
        Self::commit(Mode::Survey, reads.chain(migrations).chain([Op::CheckIntegrity]).collect())
    }

    /// Holds every index of one version against its table.
    pub fn check_of(version: u64) -> Self {
        Self::commit(Mode::AtVersion(version), vec![Op::CheckIntegrity])
    }
}

pub struct Workload {
    database: &'static Database,
    rng: Rng,
    round_start: Micros,
    last_element: Element,
    /// Versions that this client made, each with a list that it changed.
    past: VecDeque<(Stamp, Key)>,
    /// The table that it keeps to for now, if it does.
    table: Option<u64>,
}

impl Workload {
    pub fn new(database: &'static Database, client: u32, seed: u64, round_start: Micros) -> Self {
        let rng = Rng::with_seed(seed ^ u64::from(client) << 32);
        Self {
            database,
            rng,
            round_start,
            last_element: u64::from(client) * 10_000_000,
            past: VecDeque::new(),
            table: None,
        }
    }

    pub fn remember(&mut self, stamp: Stamp, key: Key) {
        // Forgetting at random keeps a few very old versions among many recent ones.
        if self.past.len() == REMEMBERED {
            self.past.remove(self.rng.usize(..REMEMBERED));
        }
        self.past.push_back((stamp, key));
    }

    pub fn next_of_any_kind(&mut self) -> Plan {
        let load = self.database.load;
        match self.rng.u32(..10_000) {
            0..4 => Plan::commit(Mode::Deferred, vec![self.read(), Op::CheckIntegrity]),
            4..6 if self.database.window.is_some() => self.long_reader(),
            10..40 if load == Load::Bulk => self.large(4_000..100_000),
            40..60 if load == Load::Bulk => self.maintenance(),
            60..75 => self.copy(),
            1100..1160 if load == Load::Bulk => self.maintenance(),
            100..1000 => self.snapshot(),
            1000..1100 if load == Load::Bulk => self.large(4_000..8_000),
            1000..1150 if load == Load::Trees => self.large_in_one_table(),
            1150..1450 if load == Load::Trees => self.index(),
            1000..1500 if load == Load::Migrations => {
                let ops = vec![self.step(), Op::ReadMigrations, self.step()];
                self.writer(ops)
            }
            _ => self.next_short(),
        }
    }

    /// For a follower: reads of the present and of the last seconds, and a few writes, which it must refuse.
    pub fn next_on_follower(&mut self) -> Plan {
        let mode = match self.rng.u8(..10) {
            0 => return self.next_short(),
            1 => Mode::AtTime(jiff::Timestamp::now().as_microsecond() - self.rng.i64(0..3 * SECOND)),
            _ => Mode::Deferred,
        };
        let migrations = (self.database.load == Load::Migrations).then_some(Op::ReadMigrations);
        Plan::commit(mode, [self.read(), self.scan()].into_iter().chain(migrations).collect())
    }

    pub fn next_short(&mut self) -> Plan {
        if self.database.load == Load::Trees && self.rng.u8(..30) == 0 {
            self.table = Some(self.rng.u64(..5)).filter(|table| table * KEYS_PER_TABLE < KEYS);
        }
        match self.rng.u8(..100) {
            0..12 => Plan::commit(Mode::Autocommit, vec![self.append()]),
            12..18 => Plan::commit(Mode::Autocommit, vec![self.read()]),
            18..25 => Plan::commit(Mode::Deferred, (0..self.rng.u8(2..6)).map(|_| self.read()).collect()),
            _ => {
                let ops = (0..self.rng.u8(1..6)).map(|_| self.step()).collect();
                self.writer(ops)
            }
        }
    }

    pub fn next_read(&mut self) -> Plan {
        let mode = match self.rng.u8(..200) {
            0 => Mode::AtTime(jiff::Timestamp::now().as_microsecond() + 3600 * SECOND),
            1..11 => self.about_now(),
            11..31 => Mode::Stale(STALENESS),
            _ => Mode::Deferred,
        };
        Plan::commit(mode, vec![self.read(), self.read()])
    }

    /// A time this close to the present races with commits that are stamped but not yet saved.
    fn about_now(&mut self) -> Mode {
        Mode::AtTime(jiff::Timestamp::now().as_microsecond() + self.rng.i64(-3000..1000))
    }

    fn writer(&mut self, ops: Vec<Op>) -> Plan {
        let mode = if self.rng.bool() { Mode::Immediate } else { Mode::Deferred };
        let ending = match self.rng.u8(..100) {
            0 => Ending::Close,
            1..4 => Ending::Rollback,
            4..20 => Ending::CommitTwice,
            _ => Ending::Commit,
        };
        Plan { mode, ops, ending }
    }

    fn step(&mut self) -> Op {
        match self.rng.u8(..100) {
            0..2 => Op::Undone(self.active_key(), self.element(), self.pad()),
            2..4 => Op::Wait(self.rng.u64(1..10)),
            4..10 => {
                let (from, to) = self.range();
                Op::Repack(from, to)
            }
            10..50 => self.read(),
            _ => self.append(),
        }
    }

    /// Writes up to 25 MB, which is more than SQLite's cache or one etcd request holds.
    fn large(&mut self, pads: Range<usize>) -> Plan {
        let mut ops = vec![self.read(), self.append()];
        let pad = self.rng.usize(pads);
        // These keys are in the table whose padding is replaced, so the database does not grow for ever.
        ops.extend((0..250).map(|n| Op::Append(n * (KEYS_PER_TABLE / 250), self.element(), pad)));
        ops.extend([self.append(), self.read()]);
        self.writer(ops)
    }

    /// Writes over 1,024 pages of one table, which locks that, and leaves the writers of the others time to commit.
    fn large_in_one_table(&mut self) -> Plan {
        let first = self.active_key() / KEYS_PER_TABLE * KEYS_PER_TABLE;
        // Rewriting the rows from a stale snapshot would lose appends. Shorter padding is still right.
        let trim =
            format!("UPDATE {} SET pad = substr(pad, 1, 30) WHERE length(pad) > 30", table_name(first));
        let (own, pad) = (first + self.rng.u64(..20), self.rng.usize(5500..8000));
        let mut ops = vec![Op::Read(own, own)];
        ops.extend(self.rng.bool().then(|| self.step()));
        ops.extend((self.rng.u8(..4) > 0).then_some(Op::Maintain(trim)));
        ops.extend((0..110).map(|n| Op::Append(own + n * (KEYS_PER_TABLE / 110), self.element(), pad)));
        ops.push(Op::Wait(self.rng.u64(..200)));
        ops.extend(self.rng.bool().then(|| self.step()));
        self.writer(ops)
    }

    /// Builds an index, alone or in a transaction that leaves others time to write its table, or drops it.
    fn index(&mut self) -> Plan {
        let (build, drop) = self.index_statements();
        match self.rng.u8(..5) {
            0..2 => Plan::commit(Mode::Autocommit, vec![Op::Maintain(drop)]),
            2..4 => Plan::commit(Mode::Autocommit, vec![Op::Maintain(build)]),
            _ => {
                let build = Op::Maintain(format!("PRAGMA pagefold_online_indexes; {build}"));
                let ops = vec![build, Op::Wait(self.rng.u64(..300))];
                self.writer(ops)
            }
        }
    }

    /// The statements that build and drop one of the indexes.
    fn index_statements(&mut self) -> (String, String) {
        let (name, index) = INDEXES[self.rng.usize(..INDEXES.len())];
        let build = format!("CREATE {}", index.replace('@', &format!("IF NOT EXISTS {name}")));
        (build, format!("DROP INDEX IF EXISTS {name}"))
    }

    fn maintenance(&mut self) -> Plan {
        let (build, drop) = self.index_statements();
        let sql = match self.rng.u8(..13) {
            0 => "VACUUM".into(),
            1 | 2 => {
                let ops = vec![self.read(), Op::Maintain(REBUILD.into()), self.append()];
                return self.writer(ops);
            }
            3..7 => build,
            7..9 => {
                let build = Op::Maintain(format!("PRAGMA pagefold_online_indexes; {build}"));
                let ops = vec![self.read(), build, self.append()];
                return self.writer(ops);
            }
            _ => drop,
        };
        Plan::commit(Mode::Autocommit, vec![Op::Maintain(sql)])
    }

    /// Outlasts the window, then reads pages that it has not touched before.
    fn long_reader(&mut self) -> Plan {
        let wait = self.database.window.unwrap_or_default() as u64 / 1000 + 5000;
        let mut ops = vec![self.read(), Op::Wait(wait)];
        ops.extend((0..20).map(|_| self.scan()));
        Plan::commit(Mode::Deferred, ops)
    }

    /// Copies a version that is a moment old. Some forks are read only after the source has let that version go.
    fn copy(&mut self) -> Plan {
        let Some(&(stamp, key)) = self.past.iter().rev().nth(self.rng.usize(..3)) else {
            return self.next_short();
        };
        let via = [Via::Fork, Via::Restore, Via::Export][self.rng.usize(..3)];
        // A list that nobody else has, in a page that has probably not changed since.
        let idle = self.rng.u64(..KEYS);
        let mut ops = vec![Op::Read(idle, idle), Op::Read(key, key)];
        if via == Via::Fork && self.database.window.is_some() && self.rng.bool() {
            ops.extend(self.long_reader().ops);
        }
        ops.extend((0..40).map(|_| self.scan()));
        ops.push(Op::CheckIntegrity);
        Plan::commit(Mode::Copy(via, stamp), ops)
    }

    fn snapshot(&mut self) -> Plan {
        let Some(&(stamp, key)) = self.rng.choice(&self.past) else {
            return Plan::commit(Mode::Autocommit, vec![self.append()]);
        };
        let mode = match self.rng.u8(..6) {
            0 => Mode::AtVersion(stamp.version),
            1 => Mode::AtTime(stamp.time),
            2 => Mode::AtTime(stamp.time - 1),
            3 => Mode::AtTime(stamp.time + self.rng.i64(..).rem_euclid(SECOND)),
            _ => self.about_now(),
        };
        Plan::commit(mode, vec![Op::Read(key, key), self.read(), self.scan()])
    }

    fn append(&mut self) -> Op {
        Op::Append(self.active_key(), self.element(), self.pad())
    }

    fn read(&mut self) -> Op {
        if self.rng.u8(..8) == 0 {
            return self.scan();
        }
        let key = self.active_key();
        Op::Read(key, key)
    }

    fn scan(&mut self) -> Op {
        let (from, to) = self.range();
        Op::Read(from, to)
    }

    /// A range that holds about six lists, often an active one among them.
    fn range(&mut self) -> (Key, Key) {
        let from = if self.rng.bool() { self.active_key() } else { self.rng.u64(..KEYS) };
        let width = 6 * KEYS / (self.retired_lists() + 2000);
        (from, (from + width).min(from | (KEYS_PER_TABLE - 1)))
    }

    fn retired_lists(&self) -> u64 {
        ((now() - self.round_start) * NEW_LISTS_PER_SECOND / SECOND) as u64
    }

    fn active_key(&mut self) -> Key {
        let list = self.retired_lists() + self.rng.u64(..self.database.active_lists);
        let key = Rng::with_seed(list).u64(..KEYS);
        self.table.map_or(key, |table| table * KEYS_PER_TABLE + key % KEYS_PER_TABLE)
    }

    fn element(&mut self) -> Element {
        self.last_element += 1;
        self.last_element
    }

    fn pad(&mut self) -> usize {
        let page = self.database.page_size as usize;
        match self.rng.u8(..100) {
            0..3 => self.rng.usize(page..3 * page),
            3..20 => self.rng.usize(..page / 3),
            _ => self.rng.usize(..40),
        }
    }
}
