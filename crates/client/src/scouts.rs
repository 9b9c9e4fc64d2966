//! When a statement gets a [`Scout`], and when that is left to rest.

use pagefold_format::PageNo;
use pagefold_scout::{Functions, Pages, Position, Report, Scout};

use crate::Statements;

/// A statement that misses fewer pages than this does without.
const FEWEST_MISSES: u32 = 2;
/// An application may keep a few cursors open, and step them in turn.
const MOST_RUNS: usize = 4;
/// One that has been astray this often in a row is asked ever more rarely.
const MOST_STRAYS: u32 = 8;

/// One transaction's.
#[derive(Default)]
pub struct Scouts {
    /// The last to have missed a page comes last.
    runs: Vec<Run>,
}

/// One run of a statement.
pub struct Run {
    id: u64,
    misses: u32,
    /// How many of the last were not where its scout was, or found it without one.
    strays: u32,
    scout: Option<Scout>,
    /// Whether the trees' own pages tell all that it will read.
    pub is_one_scan: bool,
}

impl Scouts {
    /// The statement that SQLite is stepping has missed a page. Returns its run, if that has a scout which is worth asking.
    pub fn note_miss(&mut self, statements: &dyn Statements) -> Option<&mut Run> {
        let id = statements.run()?;
        let known = self.runs.iter().position(|run| run.id == id).map(|place| self.runs.remove(place));
        if self.runs.len() == MOST_RUNS {
            self.runs.remove(0);
        }
        self.runs.push(known.unwrap_or(Run { id, misses: 0, strays: 0, scout: None, is_one_scan: false }));
        let run = self.runs.last_mut()?;
        run.misses = run.misses.saturating_add(1);
        if run.misses < FEWEST_MISSES {
            return None;
        }
        run.strays = run.strays.saturating_add(1);
        if run.strays > MOST_STRAYS && !run.strays.is_multiple_of(1 << (run.strays.ilog2() / 2 + 1)) {
            return None;
        }
        if run.scout.is_none() {
            let program = statements.program()?;
            (run.is_one_scan, run.scout) = (program.is_one_scan(), Some(Scout::new(program)));
        }
        Some(run)
    }
}

impl Run {
    /// As [`Scout::explore`].
    pub fn explore(
        &mut self,
        missed: PageNo,
        window: usize,
        pages: &mut dyn Pages,
        functions: &mut dyn Functions,
    ) -> Report {
        let report =
            self.scout.as_mut().map(|it| it.explore(missed, window, pages, functions)).unwrap_or_default();
        if report.position != Position::Astray {
            self.strays = 0;
        }
        report
    }
}
