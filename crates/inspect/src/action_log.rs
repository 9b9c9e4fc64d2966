//! The cluster's log of what admins do, and checking it against a digest that was written down.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use pagefold_client::{Action, Admin, LogPart, Outcome};
use pagefold_format::Timestamp;
use pagefold_format::proof::Digest;

use crate::Error;

/// As much of the log as a token may read.
pub struct ActionLog(Vec<LogPart>);

/// One line of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry<'a> {
    /// What was asked for, and what came of it.
    pub action: &'a Action,
    /// Whether it came in through a recovery, so that only whoever ran that vouches for it.
    pub is_recovered: bool,
}

/// What a digest of the log vouches for.
pub struct Coverage<'a> {
    /// How many entries.
    pub count: usize,
    /// Those that it does not cover, although they are dated before one that it does.
    pub backdated: Vec<Entry<'a>>,
}

impl ActionLog {
    /// Reads the entries from a time on.
    pub fn read(admin: &Admin, since: Timestamp) -> Result<Self, Error> {
        Ok(Self(admin.action_log(since)?))
    }

    /// Newest first.
    pub fn entries(&self) -> Vec<Entry<'_>> {
        entries_of(&self.0)
    }

    /// The names of the objects that could not be read.
    pub fn damaged(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|part| match part {
            LogPart::Damaged(name) => Some(name.as_str()),
            _ => None,
        })
    }

    /// Succeeds only if the log has the batch with this digest, and every batch that came before it. It must have been
    /// read whole, with a token for all databases.
    pub fn check(&self, digest: Digest) -> Result<Coverage<'_>, Error> {
        let batches: HashMap<_, _> =
            self.0.iter().filter_map(|part| Some((part.batch()?.digest(), (part, part.batch()?)))).collect();
        let (mut due, mut seen, mut covered) = (vec![digest], HashSet::from([digest]), Vec::new());
        while let Some(next) = due.pop() {
            let Some((part, batch)) = batches.get(&next) else {
                let which = if next == digest {
                    "has that digest".into()
                } else {
                    format!("has the digest {next}, which a later one names")
                };
                return Err(Error::Disproved(format!(
                    "the cluster's log has been rewritten or damaged: no part of it {which}"
                )));
            };
            due.extend(batch.previous.iter().filter(|previous| seen.insert(**previous)));
            covered.push(*part);
        }
        let covered = entries_of(covered);
        let known: HashSet<_> = covered.iter().map(|entry| entry.action).collect();
        let newest =
            covered.iter().find(|entry| !entry.is_recovered).or(covered.first()).map(|it| it.action.time);
        let mut backdated = self.entries();
        backdated.retain(|entry| Some(entry.action.time) <= newest && !known.contains(entry.action));
        Ok(Coverage { count: covered.len(), backdated })
    }
}

/// An entry may be stored several times, with its outcome and without. It gives way only to one that says all that it
/// says, and the cluster's own never gives way to a recovered one. So nothing that is added can hide what is there.
fn entries_of<'a>(parts: impl IntoIterator<Item = &'a LogPart>) -> Vec<Entry<'a>> {
    let request = |Entry { action, .. }: &Entry<'a>| {
        let Action { time, nonce, database, subject, verb, detail, outcome: _ } = action;
        (Reverse((*time, *nonce)), database, subject.as_ref().map(|it| it.as_str()), verb, detail)
    };
    let of_part = |part: &'a LogPart| {
        let is_recovered = matches!(part, LogPart::Recovered(_));
        part.actions().iter().map(move |action| Entry { action, is_recovered })
    };
    let mut entries: Vec<_> = parts.into_iter().flat_map(of_part).collect();
    entries.sort_by_key(|it| (request(it), it.is_recovered, it.action.outcome == Outcome::Requested));
    entries.dedup_by(|next, kept| {
        request(next) == request(kept)
            && [&kept.action.outcome, &Outcome::Requested].contains(&&next.action.outcome)
    });
    entries
}
