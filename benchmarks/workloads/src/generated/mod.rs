//! Workloads that nobody has tuned for: a random schema and a random mix of transactions, made from a seed.
//!
//! A [`Workload`] runs as an ordinary [`Scenario`], whose name holds the seed, so that every worker process makes the
//! same one. [`failures`] judges its runs with different numbers of writers.

mod mix;
mod schema;
mod statement;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;
use std::time::Duration;

use fastrand::Rng;

use self::mix::Transaction;
use self::schema::Schema;
pub use self::verdict::{Failure, Figures, failures};
use crate::db::Db;
use crate::draw::{Draw, Sizes};
use crate::scenario::{Companion, Data, Kind, Step};
use crate::scenarios::schema_changes;
use crate::{Keys, Scenario};

const NAME_PREFIX: &str = "generated-";
const PAUSE_BETWEEN_SCHEMA_CHANGES: Duration = Duration::from_secs(2);

/// A schema and a mix of transactions. It prints as SQL.
pub struct Workload {
    seed: u32,
    schema: Schema,
    mix: Vec<Transaction>,
    schema_changes: Option<SchemaChanges>,
}

/// What one more process changes now and then.
#[derive(Clone, Copy)]
enum SchemaChanges {
    UnusedTable,
    IndexOfBusyTable,
    Migration,
}

impl Workload {
    /// The workload of this seed, and the scenario that runs it. They are made once, and live as long as the process.
    pub fn of(seed: u32) -> &'static (Self, Scenario) {
        static MADE: Mutex<BTreeMap<u32, &(Workload, Scenario)>> = Mutex::new(BTreeMap::new());
        MADE.lock().expect("no holder panics").entry(seed).or_insert_with(|| {
            let workload = Self::new(seed);
            let scenario = workload.scenario();
            Box::leak(Box::new((workload, scenario)))
        })
    }

    fn new(seed: u32) -> Self {
        use SchemaChanges::*;
        let rng = &mut Rng::with_seed(seed.into());
        let mut schema = Schema::random(rng);
        let mut mix = mix::random(rng, &schema);
        let schema_changes = pick(rng, &[(6, None), (1, Some(UnusedTable)), (1, Some(IndexOfBusyTable))]);
        schema.tables.iter_mut().for_each(|table| table.add_triggers(rng));
        mix.iter_mut().for_each(|transaction| transaction.add_second_thoughts(rng));
        let schema_changes = schema_changes.or(one_in(rng, 6).then_some(Migration));
        Self { seed, schema, mix, schema_changes }
    }

    fn scenario(&self) -> Scenario {
        let name = format!("{NAME_PREFIX}{}", self.seed).leak();
        let rules =
            self.schema.rules().into_iter().map(|(complaint, sql)| (&*complaint.leak(), &*sql.leak()));
        let data = Box::leak(Box::new(Data {
            name,
            takes_keys: false,
            load,
            sizes: format!("SELECT {}", self.seed).leak(),
            balance: self.schema.balance().leak(),
            rules: rules.collect::<Vec<_>>().leak(),
        }));
        let bodies: [_; mix::MOST_KINDS] =
            [run::<0>, run::<1>, run::<2>, run::<3>, run::<4>, run::<5>, run::<6>];
        let kinds = self.mix.iter().zip(bodies).map(|(transaction, body)| {
            Kind::write(transaction.name.clone().leak(), transaction.share, transaction.change(), body)
                .begin(transaction.begin)
        });
        let companion = self.schema_changes.map(|changes| Companion {
            kind: match changes {
                SchemaChanges::UnusedTable => schema_changes::KIND,
                SchemaChanges::IndexOfBusyTable => Kind::write("alter", 1, 0, create_or_drop_index),
                SchemaChanges::Migration => Kind::write("alter", 1, 0, migrate),
            },
            pause: PAUSE_BETWEEN_SCHEMA_CHANGES,
        });
        let kinds = kinds.collect::<Vec<_>>().leak();
        Scenario { companion, ..Scenario::new(name, "a random schema and mix", data, kinds) }
    }

    /// A scenario's functions hold no state, so they learn the seed as the first of the [`Sizes`].
    fn behind(draw: &Draw) -> &'static Self {
        &Self::of(draw.sizes[0] as u32).0
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "-- Seed {}. {}", self.seed, self.schema)?;
        let shares: u32 = self.mix.iter().map(|transaction| transaction.share).sum();
        for transaction in &self.mix {
            writeln!(f, "-- {}%: {transaction}", 100 * transaction.share / shares)?;
        }
        let change = match self.schema_changes {
            Some(SchemaChanges::UnusedTable) => "a table that nobody uses is changed",
            Some(SchemaChanges::IndexOfBusyTable) => "an index of t0 is created or dropped",
            Some(SchemaChanges::Migration) => "a migration adds a column to t0 and fills it, or drops it",
            None => return Ok(()),
        };
        writeln!(f, "-- Every {PAUSE_BETWEEN_SCHEMA_CHANGES:?}, {change}.")
    }
}

fn seed_in(name: &str) -> Option<u32> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok()
}

/// The scenario with this name, if it is that of a generated one.
pub(crate) fn scenario_named(name: &str) -> Option<&'static Scenario> {
    seed_in(name).map(|seed| &Workload::of(seed).1)
}

/// What the scenario with this name starts loading with: its seed, if it has one.
pub(crate) fn initial_sizes(name: &str) -> Sizes {
    [seed_in(name).map_or(0, i64::from), 0, 0]
}

fn load(db: &Db, draw: &mut Draw, _: f64, _: Keys) -> Step {
    Workload::behind(draw).schema.load(db, draw)
}

fn run<const KIND: usize>(db: &Db, draw: &mut Draw) -> Step {
    let workload = Workload::behind(draw);
    workload.mix[KIND].run(db, draw, &workload.schema)
}

fn create_or_drop_index(db: &Db, _: &mut Draw) -> Step {
    db.script(match db.number("SELECT count(*) FROM sqlite_schema WHERE name = 't0_by_batch'")? {
        0 => "CREATE INDEX t0_by_batch ON t0(batch, code)",
        _ => "DROP INDEX t0_by_batch",
    })
}

fn migrate(db: &Db, _: &mut Draw) -> Step {
    db.script(match db.number("SELECT count(*) FROM pragma_table_info('t0') WHERE name = 'tier'")? {
        0 => "ALTER TABLE t0 ADD COLUMN tier INT; UPDATE t0 SET tier = code % 3 WHERE created <= 1000",
        _ => "ALTER TABLE t0 DROP COLUMN tier",
    })
}

/// One of the choices, each of which comes with its weight.
fn pick<T: Copy>(rng: &mut Rng, choices: &[(u32, T)]) -> T {
    let mut roll = rng.u32(..choices.iter().map(|(weight, _)| weight).sum::<u32>());
    for &(weight, choice) in choices {
        match roll.checked_sub(weight) {
            Some(rest) => roll = rest,
            None => return choice,
        }
    }
    unreachable!("the roll is below the sum of the weights")
}

fn one_in(rng: &mut Rng, count: u32) -> bool {
    rng.u32(..count) == 0
}
