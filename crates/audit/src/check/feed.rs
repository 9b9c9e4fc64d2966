//! `pagefold changes` prints every commit in order, with exactly its changes, and repeats lines only after a kill.
//!
//! A copy is kept from the lines alone. Each line must fit that copy, and add what the maker of its version appended.

use std::collections::{BTreeMap, HashMap};

use super::history::History;
use crate::record::{Element, Exit, FeedLine, FeedRow, Key, Outcome, Region, Transaction};

pub fn check(history: &History) -> Vec<String> {
    let makers = history.transactions.iter().filter_map(|&t| Some((t.made()?.version, t))).collect();
    let mut copy = Consumer { history, makers, lines: BTreeMap::new(), rows: HashMap::new() };
    // Where the cursor is. After a kill that is not known.
    let mut cursor = None;
    let mut violations = Vec::new();
    for run in
        history.record.feed_runs.iter().filter(|run| run.databases.iter().any(|it| it == history.database))
    {
        for line in run.lines.iter().filter(|line| line.database == history.database) {
            let version = line.stamp.version;
            let wrong = copy.take(line, cursor.replace(version));
            violations.extend(
                wrong.map(|wrong| format!("{}: the line of version {version} {wrong}", line.database)),
            );
        }
        let (what, due) = (
            format!("{}: the feed that began at {}", history.database, run.start),
            history.known_before(run.start),
        );
        // A fenced source gets none of the later commits.
        let promotion = history.record.promotion.as_ref().filter(|_| run.region == Region::First);
        let due =
            promotion.and_then(|it| it.versions.get(history.database)).map_or(due, |last| due.min(*last));
        match &run.exit {
            Exit::Killed => cursor = None,
            Exit::Failed(words) => violations.push(format!("{what} failed: {words}")),
            Exit::Succeeded if copy.version() < due => {
                violations
                    .push(format!("{what} ended at version {}, though {due} was known", copy.version()));
            }
            Exit::Succeeded | Exit::Stopped => {}
        }
    }
    violations
}

struct Consumer<'a> {
    history: &'a History<'a>,
    makers: HashMap<u64, &'a Transaction>,
    /// Those that it has had, by version.
    lines: BTreeMap<u64, &'a FeedLine>,
    rows: HashMap<&'a str, &'a FeedRow>,
}

impl<'a> Consumer<'a> {
    fn version(&self) -> u64 {
        self.lines.last_key_value().map_or(0, |(version, _)| *version)
    }

    /// Applies a line unless it has had it, and says what is wrong with it.
    fn take(&mut self, line: &'a FeedLine, cursor: Option<u64>) -> Option<String> {
        let (version, newest) = (line.stamp.version, self.version());
        if line.snapshot.is_none() && version <= newest {
            let differs =
                self.lines.get(&version).is_some_and(|first| first.snapshot.is_none() && *first != line);
            return match cursor {
                Some(last) if version != last + 1 => Some(format!("came after that of {last}, with no kill")),
                _ => differs.then(|| "came again, and was not the same".into()),
            };
        }
        let record = self.history.record;
        let may_leap = match line.snapshot {
            Some(_) => version >= newest && record.windows.contains_key(self.history.database),
            None => {
                line.follows_loss && record.last_version_before_loss(self.history.database) == Some(newest)
            }
        };
        let misfit = self.apply(line);
        let wrong = if line.snapshot.is_some() { self.check_snapshot(line) } else { self.check_commit(line) };
        let gap = (version != newest + 1 && !may_leap).then(|| format!("came next after that of {newest}"));
        gap.or(misfit).or(wrong)
    }

    fn apply(&mut self, line: &'a FeedLine) -> Option<String> {
        self.lines.insert(line.stamp.version, line);
        if line.snapshot.is_some() {
            self.rows.clear();
        }
        let mut misfit = None;
        for (name, [before, after]) in &line.changes {
            let had = match after {
                Some(row) => self.rows.insert(name, row),
                None => self.rows.remove(name.as_str()),
            };
            if had != before.as_ref() {
                misfit = Some(format!("says that {name} was {before:?}, but the copy had {had:?}"));
            } else if after.as_ref().is_some_and(|row| row.pad.is_none()) {
                misfit = Some(format!("gives {name} bytes that nobody wrote"));
            }
        }
        misfit
    }

    fn check_commit(&self, line: &FeedLine) -> Option<String> {
        let change = net_change(line);
        let in_doubt = || {
            let (_, writer) = self.history.writers.get(&change.keys().next()?.1)?;
            let is_saved = writer.appends().all(|(key, element)| self.history.holds(key, element));
            (writer.answer.outcome == Outcome::Unknown && is_saved).then_some(writer)
        };
        let Some(maker) = self.makers.get(&line.stamp.version).or_else(in_doubt) else {
            return (!change.is_empty())
                .then(|| format!("has {change:?}, which no commit of that version made"));
        };
        if maker.made().is_some_and(|made| made != line.stamp) {
            return Some(format!("has another time than {maker} was told"));
        }
        let expected = BTreeMap::from_iter(maker.appends().map(|append| (append, 1)));
        (change != expected).then(|| format!("has {change:?}, but {maker} appended {expected:?}"))
    }

    fn check_snapshot(&self, line: &FeedLine) -> Option<String> {
        let (history, found) = (self.history, net_change(line));
        let is_due = |element| history.versions.get(element).map(|made| *made <= line.stamp.version);
        let extra = found.iter().find(|((key, element), count)| {
            **count != 1 || !history.holds(*key, *element) || is_due(element) == Some(false)
        });
        let missing = (history.writers.iter()).find(|(element, (key, _))| {
            is_due(element) == Some(true) && !found.contains_key(&(*key, **element))
        });
        let extra =
            extra.map(|(append, _)| format!("is a snapshot with {append:?}, which that version lacks"));
        extra.or(missing.map(|(element, _)| format!("is a snapshot without {element}")))
    }
}

/// How many more times each element is in each list after a line. Those that only change rows are left out.
fn net_change(line: &FeedLine) -> BTreeMap<(Key, Element), i32> {
    let mut change = BTreeMap::new();
    for (row, sign) in line.changes.values().flat_map(|rows| rows.iter().zip([-1, 1])) {
        let Some(FeedRow { key, elements, .. }) = row else { continue };
        elements.iter().for_each(|element| *change.entry((*key, *element)).or_default() += sign);
    }
    change.retain(|_, count| *count != 0);
    change
}
