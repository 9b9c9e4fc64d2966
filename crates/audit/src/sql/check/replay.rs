//! Promises 1 to 3 and 5 to 7, for any SQL: plain SQLite, running one attempt at a time, gives what the clients got.
//!
//! A commit runs in the place of its version, and any other attempt at its snapshot. The tables must equal each
//! copy that was made of a version. A version that nobody was told of making must be the whole work of one attempt
//! whose outcome is unknown, or change no row. After a commit that differs, the replay resumes from the next copy.
//!
//! Two things about ids may differ from one SQLite, and the replay then gives the insert the id that it was told of.
//! An attempt that does not commit may get a higher id, which counts on commits still to come. And a table whose ids
//! are loose may give any id that is free. A trigger's higher id is told only by `sqlite_sequence`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pagefold_protocol::Ids;
use rusqlite::ffi::SQLITE_CONSTRAINT;

use super::plain::{Contents, Plain};
use crate::sql::attempt::{Attempt, Outcome};
use crate::sql::call::{Call, Kind, Output};
use crate::sql::record::{Exchange, Record};

/// The table with `AUTOINCREMENT` into which only a trigger inserts.
const TRIGGERED: &str = "events";

/// The attempts that have their place at one version.
#[derive(Default)]
struct Place<'a> {
    makers: Vec<Attempt<'a>>,
    readers: Vec<Attempt<'a>>,
}

/// Which ids an attempt may have been given, besides those of one SQLite.
#[derive(Clone, Copy)]
struct Leeway<'a> {
    record: &'a Record,
    may_be_ahead: bool,
    /// The contents after and before a version that nobody was told of, which show the id that it took.
    change: Option<(&'a Contents, &'a Contents)>,
}

impl Leeway<'_> {
    /// The call with which plain SQLite does what a step did.
    fn call_for(self, plain: &Plain, step: &Exchange) -> Result<Call> {
        let Some(table) = step.call.assigns_id_in() else { return Ok(step.call.clone()) };
        let is_loose = plain.has_loose_ids(table, self.record.ids_of(table))?;
        let saved_id = || self.change.and_then(|(after, before)| after.new_rowid(before, table));
        let may_be_ahead = self.may_be_ahead || self.record.ids == Ids::Ordered;
        Ok(match step.id().or_else(saved_id) {
            Some(id) if is_loose || may_be_ahead && id > plain.next_id(table)? => step.call.with_id(id),
            _ => step.call.clone(),
        })
    }
}

pub fn check(record: &Record, attempts: &[Attempt]) -> Vec<String> {
    let copies = &record.copies;
    let (Some(&first), Some(&last)) = (copies.keys().next(), copies.keys().next_back()) else {
        return vec!["no version could be copied".into()];
    };
    let mut places = BTreeMap::<u64, Place>::new();
    for &attempt in attempts {
        match (attempt.outcome(), attempt.snapshot()) {
            (Outcome::Made(version), _) => places.entry(version).or_default().makers.push(attempt),
            (_, Some(version)) => places.entry(version).or_default().readers.push(attempt),
            (_, None) => {}
        }
    }
    let in_doubt = attempts.iter().copied().filter(|attempt| attempt.outcome() == Outcome::Unknown).collect();
    let leeway = Leeway { record, may_be_ahead: false, change: None };
    let mut replay = Replay { plain: None, leeway, in_doubt, violations: Vec::new() };
    for version in first..=last {
        let place = places.remove(&version).unwrap_or_default();
        replay.reach(version, &place.makers, copies.get(&version).map(AsRef::as_ref));
        replay.read(version, &place.readers);
    }
    if let Some(version) = places.keys().next() {
        let count = places.len();
        replay
            .violations
            .push(format!("{count} versions from {version} on were seen, but {last} is the last"));
    }
    replay.violations
}

struct Replay<'a> {
    /// The database at the version reached, unless the replay has lost its way.
    plain: Option<Plain>,
    /// That of an attempt that commits.
    leeway: Leeway<'a>,
    /// The attempts of unknown outcome that no version has been put down to, in the order that they began.
    in_doubt: Vec<Attempt<'a>>,
    violations: Vec<String>,
}

impl Replay<'_> {
    fn reach(&mut self, version: u64, makers: &[Attempt], copy: Option<&Path>) {
        let reached = match (self.plain.take(), copy) {
            (Some(plain), _) => self.advance(&plain, version, makers, copy).map(|()| plain),
            (None, Some(copy)) => Plain::open(copy),
            (None, None) => return,
        };
        self.plain = reached
            .inspect_err(|difference| self.violations.push(format!("version {version}: {difference:#}")))
            .ok()
            .or_else(|| Plain::open(copy?).ok());
    }

    fn advance(
        &mut self,
        plain: &Plain,
        version: u64,
        makers: &[Attempt],
        copy: Option<&Path>,
    ) -> Result<()> {
        let saved = copy.map(|copy| Plain::open(copy)?.contents()).transpose()?;
        match (makers, &saved) {
            ([one, other, ..], _) => bail!("{one} and {other} were both told that they made it"),
            ([maker], _) => {
                run(plain, maker, self.leeway)?;
                plain.query("COMMIT")?;
            }
            ([], Some(saved)) => self.find_maker(plain, version, saved)?,
            ([], None) => bail!("nobody was told of making it, and it could not be copied"),
        }
        let Some(saved) = saved else { return Ok(()) };
        let expected = plain.contents()?;
        ensure!(
            saved == expected,
            "no run of {} commits gives its tables: it has {}, and lacks {}",
            if makers.is_empty() { "acknowledged or unknown" } else { "the acknowledged" },
            saved.beyond(&expected),
            expected.beyond(&saved),
        );
        Ok(())
    }

    /// Commits the attempt of unknown outcome that leads to these contents, if one is needed and one does.
    fn find_maker(&mut self, plain: &Plain, version: u64, saved: &Contents) -> Result<()> {
        let before = plain.contents()?;
        if before == *saved {
            return Ok(());
        }
        for (position, attempt) in self.in_doubt.iter().enumerate().rev() {
            if attempt.snapshot().is_some_and(|snapshot| snapshot >= version) {
                continue;
            }
            let change = (!attempt.is_transaction()).then_some((saved, &before));
            if run(plain, attempt, Leeway { change, ..self.leeway }).is_ok() && plain.contents()? == *saved {
                self.in_doubt.remove(position);
                return plain.query("COMMIT").map(drop);
            }
            plain.query("ROLLBACK")?;
        }
        Ok(())
    }

    fn read(&mut self, version: u64, readers: &[Attempt]) {
        let Some(plain) = &self.plain else { return };
        for reader in readers {
            let may_be_ahead = matches!(reader.outcome(), Outcome::NotSaved | Outcome::Unknown);
            if let Err(difference) = run_and_undo(plain, reader, Leeway { may_be_ahead, ..self.leeway }) {
                self.violations.push(format!("at version {version}: {difference:#}"));
            }
        }
    }
}

fn run_and_undo(plain: &Plain, attempt: &Attempt, leeway: Leeway) -> Result<()> {
    let must_change_nothing =
        attempt.outcome() == Outcome::Unchanged && attempt.steps().any(Exchange::seemed_to_write);
    let left =
        run(plain, attempt, leeway).and_then(|()| must_change_nothing.then(|| plain.contents()).transpose());
    plain.query("ROLLBACK")?;
    if let Some(left) = left? {
        let before = plain.contents()?;
        ensure!(
            left == before,
            "{attempt} was acknowledged, but no version has its {}",
            left.beyond(&before)
        );
    }
    Ok(())
}

/// Runs an attempt in a transaction, which it leaves open. Fails at the first call that gives something else.
fn run(plain: &Plain, attempt: &Attempt, leeway: Leeway) -> Result<()> {
    plain.query("BEGIN")?;
    let shows_ahead = leeway.may_be_ahead && attempt.steps().any(|step| shown_sequence(step).is_some());
    let stored = shows_ahead.then(|| plain.sequence(TRIGGERED)).transpose()?;
    let mut lacks_savepoint = false;
    for step in attempt.steps() {
        // That leeway is for an attempt that is not taken to have committed.
        if step.call.kind == Kind::Savepoint && leeway.may_be_ahead {
            let has_succeeded = step.output().is_some_and(|it| it.failure().is_none());
            if step.call.sql.starts_with("SAVEPOINT") {
                lacks_savepoint = !has_succeeded;
            } else if lacks_savepoint && has_succeeded {
                // In a transaction that has failed, `ROLLBACK TO` and an inner `RELEASE` succeed, and the commit does not.
                continue;
            }
        }
        if let Some((stored, shown)) = stored.zip(shown_sequence(step)) {
            plain.raise_own_sequence(TRIGGERED, stored, shown)?;
        }
        let call = leeway.call_for(plain, step)?;
        run_step(plain, attempt, step, &call).with_context(|| format!("{attempt} ran {}", step.call))?;
    }
    Ok(())
}

/// What a step read in `sqlite_sequence` for [`TRIGGERED`].
fn shown_sequence(step: &Exchange) -> Option<i64> {
    let rows = &step.output().filter(|_| step.call.sql.contains(" FROM sqlite_sequence "))?.rows;
    rows.iter().find_map(|row| row.strip_prefix(&format!("'{TRIGGERED}'|"))?.parse().ok())
}

fn run_step(plain: &Plain, attempt: &Attempt, step: &Exchange, call: &Call) -> Result<()> {
    let may_have_committed = !attempt.is_transaction() && attempt.outcome() == Outcome::Unknown;
    let Some(got) = step.output() else {
        if may_have_committed {
            plain.run(call);
        }
        return Ok(());
    };
    let code = |output: &Output| output.error.as_ref().map(|error| error.code);
    // Only a broken constraint is an error that one SQLite would give too. Any other call that failed must have had
    // no effect, and the rows that it gave until then must be the first of the right ones.
    let was_refused = got.failure().is_some_and(|error| !error.is(SQLITE_CONSTRAINT));
    if !was_refused {
        let expected = plain.run(call);
        let is_same = (&got.rows, got.changes, got.id, code(got))
            == (&expected.rows, expected.changes, expected.id, code(&expected));
        ensure!(is_same, "it got {got:?}, where one SQLite gives {expected:?}");
    } else if may_have_committed || !got.rows.is_empty() {
        plain.query("SAVEPOINT refused")?;
        let expected = plain.run(call);
        if !may_have_committed {
            plain.query("ROLLBACK TO refused")?;
        }
        plain.query("RELEASE refused")?;
        ensure!(expected.rows.starts_with(&got.rows), "it got {got:?}, where one SQLite gives {expected:?}");
    }
    Ok(())
}
