//! When a voter may start: the rule behind promise 7, for groups of three.
//!
//! An old disk looks just like a slow one, so every voter that starts is suspected of having
//! forgotten what it acknowledged. The danger is a majority made of it and a member that merely
//! lags: neither has the latest writes, and they elect a leader that erases them. So it starts only
//! if no such majority can form:
//!
//! - the other two have just agreed on something without it, so each holds every committed write; or
//! - all three disks can be compared, and any two that would then run include the most advanced one.
//!
//! journal/rejoin.md has the argument and what it assumes.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

/// How far a log reaches. The greatest in a group holds all that was ever committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Position {
    /// There is no log, or only part of a copy.
    Empty,
    /// The log has only the entries that every founding member writes for itself.
    Founding,
    /// Compared by the first number and then the second: in Raft, the last entry's term and index.
    At(u64, u64),
}

/// What a supervisor knows of one of its voters, without that voter's help.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub name: String,
    pub position: Position,
    /// The latest election that it knows of.
    pub term: u64,
    /// Whether it runs, or is about to.
    pub running: bool,
    /// Whether its machine has ever seen the group work.
    pub founded: bool,
}

/// The grounds on which a voter may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The group works without it. It may start with any disk, or take a new identity.
    Covered,
    /// It is needed for a majority, and must start with the disk that it has.
    Needed {
        /// It may have voted in any election up to this one, whatever its disk says.
        term: u64,
    },
    /// The group has never worked, so there is nothing to lose.
    Founding,
}

/// Decides for a voter whose group does not work without it. An error says what it waits for.
pub fn admit(me: &Standing, others: [&Standing; 2]) -> Result<Admission> {
    let mut ranked = [me, others[0], others[1]];
    ranked.sort_by_key(|voter| (voter.position, &voter.name));
    let [last, _, first] = ranked;
    if me.position == Position::Empty {
        ensure!(first.position <= Position::Founding, "its disk is empty, so it needs the other two to work");
        ensure!(
            ranked.iter().all(|voter| !voter.founded),
            "all three disks of its group are empty; see \"A lost majority\" in docs/operations.md"
        );
        return Ok(Admission::Founding);
    }
    // A candidate records the term before it asks for a vote.
    let needed = Admission::Needed { term: ranked.iter().map(|voter| voter.term).fold(0, u64::max) };
    if me.position == first.position {
        return Ok(needed);
    }
    if last.name == me.name {
        bail!("the other two have later data, and must form a majority first");
    }
    // A member that is still being filled has no vote.
    ensure!(
        !last.running || last.position == Position::Empty,
        "{} has later data, and must lead first",
        first.name
    );
    Ok(needed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSITIONS: [Position; 4] =
        [Position::Empty, Position::At(2, 9), Position::At(3, 5), Position::At(3, 7)];

    /// Every group of three in which some voter has data, with each choice of who is running.
    fn groups() -> impl Iterator<Item = [Standing; 3]> {
        let all = (0..512_usize).map(|bits| {
            [0, 1, 2].map(|n| Standing {
                name: n.to_string(),
                position: POSITIONS[(bits >> (3 * n)) & 3],
                term: 3,
                running: (bits >> (3 * n)) & 4 != 0,
                founded: true,
            })
        });
        all.filter(|group| group.iter().any(|voter| voter.position != Position::Empty))
    }

    fn admitted(group: &[Standing; 3], n: usize) -> bool {
        !group[n].running && admit(&group[n], [&group[(n + 1) % 3], &group[(n + 2) % 3]]).is_ok()
    }

    fn votes(group: &[Standing; 3], n: usize) -> bool {
        admitted(group, n) || group[n].running && group[n].position != Position::Empty
    }

    #[test]
    fn no_admission_makes_a_majority_that_lacks_the_latest_log() {
        for group in groups() {
            let latest = group.iter().map(|voter| voter.position).max();
            for (a, b) in [(0, 1), (1, 2), (0, 2)] {
                if votes(&group, a) && votes(&group, b) && (admitted(&group, a) || admitted(&group, b)) {
                    assert_eq!(Some(group[a].position.max(group[b].position)), latest, "{group:?}");
                }
            }
        }
    }

    #[test]
    fn a_majority_forms_whenever_two_disks_have_data() {
        for group in groups() {
            if group.iter().filter(|voter| voter.position != Position::Empty).count() >= 2 {
                assert!((0..3).filter(|n| votes(&group, *n)).count() >= 2, "{group:?}");
            }
        }
    }

    #[test]
    fn a_voter_learns_of_an_election_that_its_disk_has_forgotten() {
        let voter = |name: &str, term| Standing {
            name: name.into(),
            position: Position::At(3, 7),
            term,
            running: false,
            founded: true,
        };
        let admission = admit(&voter("old", 3), [&voter("candidate", 4), &voter("absent", 3)]);
        assert_eq!(admission.unwrap(), Admission::Needed { term: 4 });
    }

    #[test]
    fn a_group_is_founded_only_once() {
        let voter = |name: &str, position, founded| Standing {
            name: name.into(),
            position,
            term: 0,
            running: false,
            founded,
        };
        let (a, b) = (voter("a", Position::Empty, false), voter("b", Position::Empty, false));
        assert_eq!(admit(&a, [&b, &voter("c", Position::Founding, false)]).unwrap(), Admission::Founding);
        assert!(admit(&a, [&b, &voter("c", Position::At(2, 4), false)]).is_err());
        assert!(admit(&a, [&b, &voter("c", Position::Empty, true)]).is_err());
    }
}
