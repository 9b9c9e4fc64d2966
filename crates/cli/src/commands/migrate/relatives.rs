//! The databases outside the pattern whose records say what a folder no longer does.

use std::collections::{BTreeMap, HashSet};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use pagefold_client::{Admin, Error, Listing, Name};

use super::folder::Step;
use super::ledger::Ledger;
use super::naming::Rank;
use crate::pattern::Pattern;
use crate::survey;

/// For so long a silent database is waited for, if nothing suggests that a step is missing.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// The records beside the databases with steps to take, if they share a step with the folder or with one of those.
pub fn read(admin: &Admin, own: &[(&Name, &Ledger)], steps: &[Step]) -> anyhow::Result<Vec<(Name, Ledger)>> {
    let behind = Vec::from_iter(own.iter().filter(|(_, ledger)| !steps.iter().all(|it| ledger.has(it))));
    let Some(prefix) = behind.iter().map(|(name, _)| folder_of(name.as_str())).reduce(common_folder) else {
        return Ok(Vec::new());
    };
    let names = HashSet::<_>::from_iter(own.iter().map(|(name, _)| *name));
    let mut beside = format!("{prefix}*").parse::<Pattern>()?.list(admin)?;
    beside.retain(|it| !names.contains(&it.name));

    let mut known = HashSet::<_>::from_iter(steps.iter().map(|it| (&it.name, &it.hash)));
    known.extend(behind.iter().flat_map(|(_, ledger)| &ledger.0));
    let last = &steps[steps.len() - 1];
    // A record that has the last step shows all that came before it.
    let mut is_doubtful = behind.iter().any(|(_, ledger)| skips_a_number(ledger, steps))
        && !own.iter().any(|(_, ledger)| ledger.has(last));
    let (answers, mut relatives, mut unread) = (ask(beside), Vec::new(), Vec::new());
    loop {
        match answers.recv_timeout(LONGEST_SILENCE) {
            Ok((name, Ok(ledger))) if ledger.0.iter().any(|step| known.contains(&step)) => {
                is_doubtful &= !ledger.has(last);
                relatives.push((name, ledger));
            }
            Ok((_, Ok(_))) => {}
            Ok((name, Err(error))) => unread.push((name, error)),
            Err(RecvTimeoutError::Timeout) if is_doubtful => {}
            Err(_) => break,
        }
    }
    for (name, error) in unread.into_iter().filter(|_| is_doubtful) {
        if let Err(Error::Unavailable(_)) = admin.info(name.as_str()) {
            return Err(error.context(format!(
                "nothing was done, since the steps skip a number, and {name} may have had one that is missing"
            )));
        }
    }
    relatives.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(relatives)
}

/// A name up to its last slash.
fn folder_of(name: &str) -> &str {
    name.trim_end_matches(|c| c != '/')
}

fn common_folder<'a>(first: &'a str, second: &'a str) -> &'a str {
    folder_of(&first[..first.bytes().zip(second.bytes()).take_while(|(a, b)| a == b).count()])
}

/// Whether a step that it has yet to take may have had another before it, which it lacks.
fn skips_a_number(ledger: &Ledger, steps: &[Step]) -> bool {
    let mut earlier = ledger.1.last().map(|name| Rank::of(name));
    steps.iter().filter(|step| !ledger.has(step)).any(|step| {
        let rank = Rank::of(&step.name);
        !rank.is_next_after(earlier.replace(rank.clone()).as_ref())
    })
}

/// Each group has threads of its own, so that one which is down holds up no other.
fn ask(databases: Vec<Listing>) -> Receiver<(Name, anyhow::Result<Ledger>)> {
    let ((sender, answers), mut shares) = (mpsc::channel(), BTreeMap::<_, Vec<_>>::new());
    for (listing, job) in databases.into_iter().zip((0..survey::JOBS).cycle()) {
        shares.entry((listing.group, job)).or_default().push(listing.name);
    }
    for share in shares.into_values() {
        let sender = sender.clone();
        thread::spawn(move || {
            share.iter().all(|name| sender.send((name.clone(), Ledger::read(name))).is_ok())
        });
    }
    answers
}
