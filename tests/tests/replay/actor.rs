//! One connection, making random attempts and recording them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use fastrand::Rng;
use pagefold_tests::Sql;
use rusqlite::{Connection, ErrorCode, Rows};

use crate::pauses::Pauses;
use crate::record::{Attempt, Counts, Place, Step};
use crate::workload::{MIXES, Mix, Workload, pick};

/// What a round's actors share.
pub struct Stage {
    pub workload: Workload,
    /// Most transactions are of this mix.
    pub favourite: Mix,
    pub pauses: Pauses,
    /// The highest version that anyone has been told of.
    pub acknowledged: AtomicU64,
}

pub struct Actor<'a> {
    db: &'a Connection,
    stage: Arc<Stage>,
    number: usize,
    rng: Rng,
    /// While a cursor is open: the oldest version that the next attempt may see.
    held: Option<u64>,
    pub attempts: Vec<Attempt>,
    pub counts: Counts,
}

/// A connection's progress at one moment.
struct Mark {
    version: u64,
    commits: u64,
}

impl<'a> Actor<'a> {
    pub fn new(db: &'a mut Connection, stage: &Arc<Stage>, number: usize, mut rng: Rng) -> Self {
        db.run(&format!(
            "PRAGMA secure_delete = {}; PRAGMA cache_size = {}; PRAGMA journal_mode = {}",
            pick(&mut rng, &["on", "off", "fast"]),
            // The small ones spill.
            pick(&mut rng, &[1, 20, 2000, 2000]),
            pick(&mut rng, &["delete", "delete", "truncate", "memory"]),
        ));
        let pauser = |one_in| {
            let stage = stage.clone();
            move || stage.pauses.pause(number, one_in)
        };
        let (between_opcodes, between_keys) = (pauser(25), pauser(150));
        let on_progress = move || {
            between_opcodes();
            false
        };
        db.trust_hooks();
        db.progress_handler(rng.i32(10..60), Some(on_progress)).unwrap();
        let compare = move |left: &str, right: &str| {
            between_keys();
            left.cmp(right)
        };
        db.create_collation("RTRIM", compare).unwrap();
        Self {
            db,
            stage: stage.clone(),
            number,
            rng,
            held: None,
            attempts: Vec::new(),
            counts: Counts::default(),
        }
    }

    /// Makes one attempt, or a few under one cursor.
    pub fn act(&mut self) {
        let (workload, rng) = (&self.stage.workload, &mut self.rng);
        match rng.u32(..1000) {
            0..3 => self.vacuum(),
            3..18 => match workload.schema_change(rng) {
                statements if statements.len() == 1 && rng.bool() => self.autocommit(&statements[0]),
                statements => self.transaction(statements, None),
            },
            18..28 => self.autocommit("PRAGMA integrity_check"),
            28..90 => self.under_cursor(),
            _ => self.ordinary(),
        }
    }

    fn ordinary(&mut self) {
        if self.rng.u32(..5) == 0 {
            let statement = self.stage.workload.statement(Mix::Anything, &mut self.rng);
            self.autocommit(&statement);
        } else {
            let statements = self.statements();
            self.transaction(statements, None);
        }
    }

    fn statements(&mut self) -> Vec<String> {
        let (workload, rng) = (&self.stage.workload, &mut self.rng);
        if rng.u32(..30) == 0 {
            return workload.round_trip(rng);
        }
        let mix = if rng.bool() { self.stage.favourite } else { pick(rng, &MIXES) };
        let count = pick(rng, &[1, 1, 2, 2, 3, 6]);
        let mut statements: Vec<_> = (0..count).map(|_| workload.statement(mix, rng)).collect();
        if rng.u32(..8) == 0 {
            let start = rng.usize(..count);
            statements
                .insert(rng.usize(start + 1..=count), pick(rng, &["ROLLBACK TO s", "RELEASE s"]).into());
            statements.insert(start, "SAVEPOINT s".into());
        }
        if rng.u32(..60) == 0 {
            statements.insert(rng.usize(..=count), "PRAGMA integrity_check".into());
        }
        statements
    }

    /// SQLite keeps its lock and its cache for as long as a cursor is open, across commits too.
    fn under_cursor(&mut self) {
        let scan = self.stage.workload.scan(&mut self.rng);
        let mut query = self.db.prepare(&scan).unwrap();
        let mut cursor = query.query([]).unwrap();
        if self.rng.bool() {
            let statements = self.statements();
            self.transaction(statements, Some(&mut cursor));
        } else {
            self.open(&mut cursor);
        }
        for _ in 0..self.rng.u32(1..5) {
            if self.held.is_none() {
                break;
            }
            self.counts.add("attempts under a cursor", 1);
            if self.rng.bool() {
                self.ordinary();
            } else {
                // SQLite has these pages, and so does not ask for them again.
                let statements = [vec![scan.clone()], self.statements()].concat();
                self.transaction(statements, None);
            }
        }
        // SQLite leaves it open which of the connection's own changes the cursor meets.
        loop {
            match cursor.next() {
                Ok(Some(_)) => {}
                Err(error) if !pagefold_tests::is_busy(&error) => panic!("{error}"),
                Ok(None) | Err(_) => break,
            }
        }
        self.held = None;
    }

    fn open(&mut self, cursor: &mut Rows<'_>) {
        if cursor.next().unwrap().is_some() {
            self.held = Some(self.db.version());
        }
    }

    fn autocommit(&mut self, sql: &str) {
        let (lower_bound, before) = (self.lower_bound(), self.mark());
        let step = self.step(sql);
        self.record(vec![step], lower_bound, &before);
    }

    /// Runs a transaction, and perhaps opens a cursor just before its end.
    fn transaction(&mut self, statements: Vec<String>, cursor: Option<&mut Rows<'_>>) {
        let lower_bound = self.lower_bound();
        let (begin, commit) = pick(
            &mut self.rng,
            &[
                ("BEGIN IMMEDIATE", "COMMIT"),
                ("BEGIN IMMEDIATE", "COMMIT"),
                ("BEGIN", "COMMIT"),
                ("SAVEPOINT t", "RELEASE t"),
            ],
        );
        if self.step(begin).is_busy() {
            return self.counts.add("attempts that got no turn", 1);
        }
        let mut steps: Vec<Step> = Vec::new();
        for sql in statements {
            steps.push(self.step(&sql));
            if steps.last().is_some_and(Step::is_busy) {
                break;
            }
        }
        let is_whole = !steps.last().is_some_and(Step::is_busy);
        if let Some(cursor) = cursor.filter(|_| is_whole) {
            self.open(cursor);
        }
        // The snapshot has stopped moving, so whatever commits now is left to validation.
        (0..self.rng.u32(..12)).for_each(|_| self.stage.pauses.pause(self.number, 1));
        let before = self.mark();
        let is_meant = is_whole && self.rng.u32(..20) > 0;
        if !is_meant || self.step(commit).is_busy() {
            self.db.run("ROLLBACK");
            assert_eq!(self.mark().commits, before.commits, "a refused commit was saved");
        }
        self.record(steps, lower_bound, &before);
    }

    fn vacuum(&mut self) {
        if self.rng.bool() {
            self.db.run(&format!("PRAGMA page_size = {}", pick(&mut self.rng, &[512, 1024])));
        }
        let (lower_bound, before) = (self.lower_bound(), self.mark());
        if !self.step("VACUUM").is_busy() {
            self.counts.add("vacuums", 1);
            self.record(Vec::new(), lower_bound, &before);
        }
    }

    fn step(&mut self, sql: &str) -> Step {
        self.stage.pauses.pause(self.number, 2);
        let step = Step::run(self.db, sql);
        match step.end {
            Ok(_) | Err(ErrorCode::DatabaseBusy | ErrorCode::ConstraintViolation) => step,
            Err(_) => {
                let earlier = &self.attempts[self.attempts.len().saturating_sub(2)..];
                panic!("{step:?}: {}\nafter {earlier:#?}", self.db.text("PRAGMA pagefold_error"))
            }
        }
    }

    /// The oldest version that an attempt which begins now may see.
    fn lower_bound(&self) -> u64 {
        self.held.unwrap_or_else(|| self.stage.acknowledged.load(SeqCst))
    }

    fn mark(&self) -> Mark {
        Mark { version: self.db.version(), commits: self.db.stat("commits") }
    }

    /// Notes an attempt that has ended. `before` is from just before its last statement.
    fn record(&mut self, mut steps: Vec<Step>, lower_bound: u64, before: &Mark) {
        let after = self.mark();
        self.stage.acknowledged.fetch_max(after.version, SeqCst);
        // An autocommit statement gives its rows first, and is refused afterwards.
        steps.pop_if(|step| step.is_busy() && step.rows.is_empty());
        let is_saved = after.commits > before.commits;
        // A savepoint takes no snapshot.
        let has_read_nothing = !is_saved && steps.iter().all(|step| step.sql == "SAVEPOINT s");
        assert!(
            after.version >= lower_bound || has_read_nothing,
            "{steps:?} saw {}, after {lower_bound}",
            after.version
        );

        let place = if is_saved { Place::Made(after.version) } else { Place::Read(after.version) };
        // Only a commit with a cursor open can leave a connection unable to read on.
        let may_read_post_commit = self.held.is_some();
        self.held = self.held.map(|_| after.version);
        self.attempts.push(Attempt { steps, place, may_read_post_commit });
    }
}
