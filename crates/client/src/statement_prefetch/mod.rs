//! Asking for all of a statement's pages at once.
//!
//! SQLite asks for one page at a time, so a cold lookup costs a round trip for each level of each tree. But the
//! keys are usually among the statement's values, and an application runs the same statements again and again.
//! A process learns which values lead into which trees ([`key_model`]), follows them as far as its cache reaches,
//! and has the owner go on from there, in a request that it was making anyway.
//!
//! Pages still enter the read set only when SQLite reads them, so a wrong guess costs only time.
//! journal/fleet-cost.md has the figures.

mod key_model;

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use pagefold_format::btree::Node;
use pagefold_format::{Key, Page, PageNo};
use pagefold_protocol::protection::TreeSet;
use pagefold_protocol::transaction::{Lookup, MOST_LOOKUPS, Table};
use pagefold_transaction::ReadSet;

use self::key_model::{AtHand, End, KeyModel};
use crate::lock;

/// The odds at which a page is worth its bytes.
const WORTH_FETCHING: f32 = 0.45;
/// The odds at which it is worth keeping other writers from it.
const WORTH_LOCKING: f32 = 0.75;
/// The odds that will do for a key which leads through the very page that SQLite wants.
const WORTH_FOLLOWING: f32 = 0.2;
/// A statement's first runs are all studied, and after that one in so many.
const FIRST_RUNS: u32 = 48;
const STUDY_EVERY: u32 = 32;
const SHORT_RUNS_FIRST: u8 = 2;
const MOST_STATEMENTS: usize = 1024;
/// A transaction that has read or written more pages is no longer a few lookups.
const MOST_KEPT_PAGES: usize = 64;

/// Tells which statement SQLite is running.
pub trait Statements: Send {
    /// A hash that is the same whatever its values are.
    fn fingerprint(&self) -> Option<u64>;
    /// Its literals and bound parameters, in order. `None` if they are too long to be worth looking at.
    fn values(&self) -> Option<Key>;
    /// Tells the run of the statement that SQLite is stepping from any other.
    fn run(&self) -> Option<u64>;
    /// That statement's program. `None` if it can't be read, as it can't while a trigger is running.
    fn program(&self) -> Option<pagefold_scout::Program>;
    /// What works out SQLite's own functions for a scout, outside the application's connection.
    fn functions(&self) -> Box<dyn pagefold_scout::Functions>;
    /// The trees that the running statements are seen to use. `None` if they can't be looked at, or rewrite the whole file.
    fn trees(&self) -> Option<TreeSet>;
    /// What it takes to build its index for other rows, if it is such a statement.
    fn index_recipe(&self) -> Option<pagefold_transaction::IndexRecipe>;
    /// Has SQLite take the file for one of another length and free list, and forget every page that no cursor holds. Says whether
    /// it has, which it does only if the file `is_padded`, or as a write begins outside a transaction and beside a cursor.
    fn refit(&self, from: pagefold_format::Shape, to: pagefold_format::Shape, is_padded: bool) -> bool;
}

/// What a process has learned, by fingerprint. It serves every database: a fleet's have the same roots, and
/// where they differ the scores fall.
#[derive(Default)]
pub struct KeyModels(Mutex<HashMap<u64, Course>>);

#[derive(Clone, Default)]
struct Course {
    key_model: Arc<KeyModel>,
    runs: u32,
    /// How many of its transactions in a row were short. Writing out a long value takes 45 ms for each megabyte,
    /// and its length can't be asked beforehand, but the transactions that store one are long.
    short_runs: u8,
    has_long_values: bool,
}

impl KeyModels {
    /// Whether any statement's pages can be foreseen.
    pub fn has_learned(&self) -> bool {
        lock(&self.0).values().any(|course| course.key_model.odds() >= WORTH_FETCHING)
    }

    fn update<T>(&self, statement: u64, change: impl FnOnce(&mut Course) -> T) -> T {
        let mut courses = lock(&self.0);
        if courses.len() >= MOST_STATEMENTS {
            courses.clear();
        }
        change(courses.entry(statement).or_default())
    }
}

/// One connection's part.
#[derive(Default)]
pub struct StatementPrefetcher {
    statements: Option<Box<dyn Statements>>,
    functions: Option<Box<dyn pagefold_scout::Functions>>,
    /// This transaction's statements that have had to ask for something, with their values if they are to be studied.
    met: Vec<(u64, Option<Key>)>,
}

/// The request that lookups will travel with.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    Begin,
    Fetch(PageNo),
    AdvisoryLock(PageNo),
}

impl StatementPrefetcher {
    pub fn statements(&self) -> Option<&dyn Statements> {
        self.statements.as_deref()
    }

    /// What a scout needs of SQLite.
    pub fn for_scouts(&mut self) -> Option<(&dyn Statements, &mut dyn pagefold_scout::Functions)> {
        let statements = self.statements.as_deref()?;
        Some((statements, &mut **self.functions.get_or_insert_with(|| statements.functions())))
    }

    pub fn watch(&mut self, statements: impl Statements + 'static) {
        self.statements = Some(Box::new(statements));
    }

    /// What the running statement will probably need and the cache lacks. `escalated` are the pages to lock first.
    pub fn lookups(
        &mut self,
        occasion: Occasion,
        key_models: &KeyModels,
        read_set: &ReadSet,
        escalated: &[PageNo],
        cached: AtHand<'_>,
    ) -> Vec<Lookup> {
        let Some((key_model, values)) = self.meet_statement(key_models, read_set) else { return Vec::new() };
        let (wanted, least_odds) = match occasion {
            Occasion::Begin => (None, WORTH_FETCHING),
            Occasion::Fetch(page) => (Some(page), WORTH_FETCHING),
            Occasion::AdvisoryLock(page) => (Some(page), WORTH_LOCKING),
        };
        // What lies under an escalated lock is for whoever holds that lock.
        let is_shut = |page| matches!(occasion, Occasion::AdvisoryLock(_)) && escalated.contains(&page);
        let was_read = |page| read_set.page(page).filter(|_| occasion != Occasion::Begin);
        let at_hand = |page| was_read(page).cloned().or_else(|| cached(page)).filter(|_| !is_shut(page));
        let mut lookups = Vec::new();
        // A leaf that comes with a lock keeps others out.
        let runs_on = !matches!(occasion, Occasion::AdvisoryLock(_));
        key_model.foresee(&values.values(), (WORTH_FOLLOWING, runs_on), &at_hand, |tree, odds, key, end| {
            let (from, is_cached) = match end {
                End::Missing(page) if !is_shut(page) => (page, false),
                // These two may move the snapshot past a change to it.
                End::Leaf(page, _) if !matches!(occasion, Occasion::Fetch(_)) && was_read(page).is_none() => {
                    (page, true)
                }
                _ => return,
            };
            if odds >= least_odds || Some(from) == wanted {
                let table = key_model
                    .table_of(tree, least_odds)
                    .filter(|_| !is_cached)
                    .map(|root| Table { root, cached: Vec::new() });
                lookups.push(Lookup { tree, from, is_cached, key: key.iter().copied().collect(), table });
            }
        });
        lookups.truncate(MOST_LOOKUPS - 1);
        lookups
    }

    /// Learns from the transaction that is ending, which has read or written `touched` pages.
    pub fn study(&mut self, key_models: &KeyModels, read_set: &ReadSet, touched: usize) {
        let met = std::mem::take(&mut self.met);
        let is_short = touched <= MOST_KEPT_PAGES;
        for (statement, _) in &met {
            let count = |course: &mut Course| {
                course.short_runs = if is_short { course.short_runs.saturating_add(1) } else { 0 }
            };
            key_models.update(*statement, count);
        }
        // If SQLite has not read page 1, it has kept its cache, and we have not seen all that it used.
        if !is_short
            || met.iter().all(|(_, values)| values.is_none())
            || read_set.page(PageNo::FIRST).is_none()
        {
            return;
        }
        let is_root = |(number, page): &&(PageNo, Page)| {
            *number != PageNo::FIRST
                && Node::guess(*number, page).is_interior()
                && read_set.route(*number).parent.is_none()
        };
        let trees: Vec<_> = read_set.pages().iter().filter(is_root).map(|(number, _)| *number).collect();
        for (statement, values) in met {
            let Some(values) = values else { continue };
            let mut key_model = key_models.update(statement, |course| KeyModel::clone(&course.key_model));
            key_model.study(&values.values(), &trees, &|page| read_set.page(page).cloned());
            key_models.update(statement, |course| course.key_model = key_model.into());
        }
    }

    /// The running statement's key model and values, if there is a use for them.
    fn meet_statement(&mut self, key_models: &KeyModels, read_set: &ReadSet) -> Option<(Arc<KeyModel>, Key)> {
        let Self { statements, met, .. } = self;
        let statements = statements.as_ref().filter(|_| read_set.pages().len() <= MOST_KEPT_PAGES)?;
        let statement = statements.fingerprint()?;
        let is_new = met.len() < MOST_KEPT_PAGES && met.iter().all(|(other, _)| *other != statement);
        let Course { key_model, runs, short_runs, has_long_values } =
            key_models.update(statement, |course| {
                course.runs = course.runs.wrapping_add(is_new.into());
                course.clone()
            });
        let is_studied = is_new && (runs <= FIRST_RUNS || runs.is_multiple_of(STUDY_EVERY));
        met.extend(is_new.then_some((statement, None)));
        if has_long_values
            || short_runs < SHORT_RUNS_FIRST
            || !is_studied && key_model.odds() < WORTH_FOLLOWING
        {
            return None;
        }
        let Some(values) = statements.values() else {
            key_models.update(statement, |course| course.has_long_values = true);
            return None;
        };
        if is_studied {
            *met.last_mut()? = (statement, Some(values.clone()));
        }
        Some((key_model, values))
    }
}
