//! Finds the pages that a statement is about to read, by running its bytecode ahead of SQLite.
//!
//! SQLite stops at each page that it lacks. A [`Scout`] follows the same program over the pages at hand, and so stops at the
//! same page. A copy of it then *runs ahead*. It notes each page that is missing, takes that for one row of unknown values, and
//! goes on with the loops around it. All of those pages can be asked for together. So a join of 2,500 rows takes a round trip
//! for each level of each tree, where SQLite alone would take one for each row too.
//!
//! This is advice. Unlike a dry run, it follows one path, guesses wherever it has to, and has no limit on rows. It writes nothing,
//! and calls nothing of the application's, whose functions, virtual tables and collations all give unknown values.
//!
//! `machine` follows the program, with `registers` for the opcodes that compute and `cursors` for those that move. A cursor is on a
//! `tree` of the database, a `temporary` table, or a `generated` one. `sight` notes what is missing.
//! journal/scout.md has the figures.

mod generated;
mod machine;
mod program;
mod sight;
mod temporary;
mod tree;

use foldhash::HashSet;
use pagefold_bytecode::Value;
use pagefold_format::row::Chain;
use pagefold_format::{Page, PageNo};

use self::machine::{Machine, Run};
pub use self::program::Program;
use self::sight::{Sight, Stop};

/// Each miss pays for about as many instructions as run in the time of its round trip.
const STEPS_FOR_A_MISS: usize = 40_000;
/// A page that is found early saves a round trip, but its row is gone through once for each level.
const STEPS_FOR_A_PAGE: usize = 8_000;
/// How many pages it asks for while SQLite is somewhere else. They cost about two round trips.
const PAGES_WHEN_ASTRAY: usize = 32;

/// The pages of the snapshot.
pub trait Pages {
    /// One of them.
    fn find(&mut self, number: PageNo) -> Found;
}

/// What a client has of a page.
pub enum Found {
    /// Its content.
    AtHand(Page),
    /// It has been asked for.
    Coming,
    /// It has not.
    Missing,
}

/// Works out those of SQLite's own functions that depend on their arguments alone.
pub trait Functions: Send {
    /// The result of one, if it can be known.
    fn call(&mut self, name: &str, arguments: &[Value]) -> Value;
}

/// Follows one run of one statement.
pub struct Scout {
    program: Program,
    /// It stands at the first page that it has lacked, as SQLite does. `None` once it has come to the end.
    machine: Option<Machine>,
    /// How many instructions it may still follow to get there.
    credit: usize,
    /// Whether it has once ended too soon, at a `LIMIT` that it could only guess at.
    ignores_limits: bool,
    /// The page at which it stands, if that had not been asked for.
    stands_at: Option<PageNo>,
    /// Those that were asked for and did not come, such as the root of a table that the transaction has made.
    absent: HashSet<PageNo>,
}

/// What a scout has found.
#[derive(Debug, Default)]
pub struct Report {
    /// The pages to ask for, in the order in which SQLite will want them.
    pub wanted: Vec<Chain>,
    /// Where it is.
    pub position: Position,
}

/// Where a scout is, beside SQLite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Position {
    /// At the same page.
    Abreast,
    /// It has yet to go through rows that SQLite has had without a miss.
    Behind,
    /// At another page, or at the end.
    #[default]
    Astray,
}

impl Scout {
    /// One at the start of a program.
    pub fn new(program: Program) -> Self {
        let (machine, absent) = (Some(Machine::default()), HashSet::default());
        Self { program, machine, credit: 0, ignores_limits: false, stands_at: None, absent }
    }

    /// What it follows.
    pub fn program(&self) -> &Program {
        &self.program
    }

    /// SQLite lacks the page `missed`. Finds what it will lack next, up to `window` pages with those that are coming.
    pub fn explore(
        &mut self,
        missed: PageNo,
        window: usize,
        pages: &mut dyn Pages,
        functions: &mut dyn Functions,
    ) -> Report {
        self.absent.extend(self.stands_at.take().filter(|it| matches!(pages.find(*it), Found::Missing)));
        let Some(machine) = &mut self.machine else { return Report::default() };
        let sight = Sight::new(pages, &self.absent, window);
        let mut run = Run::new(&self.program, sight, functions, self.credit + STEPS_FOR_A_MISS);
        run.ignores_limits = self.ignores_limits;
        let stop = machine.run(&mut run);
        self.credit = run.steps_left();
        let is_abreast = stop == Stop::Missing(missed) || run.sight.lacks(missed);
        match stop {
            Stop::Missing(page) => {
                if !is_abreast {
                    run.sight.narrow(PAGES_WHEN_ASTRAY);
                }
                run_ahead(machine, &mut run);
                self.stands_at = run.sight.wanted.iter().any(|it| it.first == page).then_some(page);
            }
            Stop::End if !is_abreast && run.guessed_limit.is_some() && !self.ignores_limits => {
                (self.machine, self.ignores_limits) = (Some(Machine::default()), true);
            }
            Stop::End | Stop::Malformed => self.machine = None,
            Stop::Enough | Stop::OutOfSteps => {}
        }
        let position = match stop {
            _ if is_abreast => Position::Abreast,
            Stop::OutOfSteps => Position::Behind,
            _ => Position::Astray,
        };
        self.credit += STEPS_FOR_A_PAGE * run.sight.wanted.len();
        Report { wanted: run.sight.wanted, position }
    }
}

/// Runs a copy of a machine that has stopped at a missing page.
fn run_ahead(machine: &Machine, run: &mut Run<'_>) {
    run.go_ahead(machine, None);
    let stop = machine.clone().run(run);
    // Rows that it could not see have counted towards a `LIMIT`, and may well not match.
    if let (Stop::End, limit @ Some(_)) = (stop, run.guessed_limit) {
        run.go_ahead(machine, limit);
        machine.clone().run(run);
    }
}
