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
//! A damaged disk cannot run, however advanced it is. So another voter first copies what it can from there, and
//! takes its place as the most advanced, unless the damaged disk proves a commit that the other still lacks.
//!
//! The logs of two groups can't be compared. A disk of another group, or of this one before it was founded anew, is a
//! *stray*, and counts as an empty one.
//!
//! journal/rejoin.md has the argument and what it assumes.

use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub const FOREIGN: &str = "its folder has the data of another member, or of another group, and is kept as it is; \
    mount the right disk there, or empty it";

pub const DISPLACED: &str = "its disk is kept as it is, since its group was founded anew without it, as happens if \
    disks are mounted late; if the new group has no data, stop its three machines, mount their disks, delete the file \
    NODE.founded beside each, and start them; to keep the new group, empty this folder; see \
    \"Disks of different groups\" in docs/repairs.md";

/// How far a log reaches. The greatest in a group holds all that was ever committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Position {
    /// There is no log, or only part of a copy.
    #[default]
    Empty,
    /// The log has only the entries that every founding member writes for itself.
    Founding,
    /// Compared by the first number and then the second: in Raft, the last entry's term and index.
    At(u64, u64),
}

/// What a voter's disk says.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Disk {
    /// How far the log reaches for the voter itself.
    pub position: Position,
    /// The latest election that it knows of.
    pub term: u64,
    #[serde(default)]
    pub remains: Remains,
}

/// What can be learned from a disk even if it is damaged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Remains {
    /// The furthest that any readable part of its log reaches.
    pub reach: Position,
    /// Any log that has all that this disk knew to be committed is [`Position::At`] numbers that are each this high.
    pub committed: Option<(u64, u64)>,
}

/// What a supervisor knows of one of its voters, without that voter's help.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaPosition {
    pub name: String,
    #[serde(flatten)]
    pub disk: Disk,
    /// Whether it runs, or is about to.
    pub running: bool,
    /// Whether its machine has ever seen the group work.
    pub founded: bool,
    /// Whether its last start failed, so that nobody should count on the next.
    #[serde(default)]
    pub failing: bool,
    /// For this start, it has copied what it could from a damaged disk that reaches this far.
    #[serde(default)]
    pub salvaged: Position,
    /// Whether it keeps a note by which another voter could start without asking; see [`crate::parting`].
    #[serde(default)]
    pub keeps_note: bool,
    #[serde(default)]
    pub lineage: Lineage,
    /// Whether its disk only seems empty, since some of it can't be read.
    #[serde(default)]
    pub unreadable: bool,
    /// Its random part of the next generation, and the generation that it has helped to found; see
    /// [`crate::etcd::generation`].
    #[serde(default)]
    pub seed: String,
    #[serde(default)]
    pub generation: Option<String>,
    /// See [`crate::succession::witnessed`].
    #[serde(default)]
    pub witnessed: Vec<String>,
    /// Whether [`discount_strays`] has found its disk to be one that may be needed elsewhere.
    #[serde(skip)]
    pub stray: bool,
    /// The voters that it can't talk to, as far as whoever decides can see. Only progress depends on this.
    #[serde(skip)]
    pub cut_off_from: Vec<String>,
}

impl Disk {
    /// How far the log reaches, counting what lies beyond damage.
    pub fn reach(&self) -> Position {
        self.position.max(self.remains.reach)
    }

    /// The same disk for a voter that can't start with it. It still proves what it did.
    pub fn unusable(self) -> Self {
        Self { position: Position::Empty, remains: Remains { reach: self.reach(), ..self.remains }, ..self }
    }

    /// Whether the voter would miss some of what is on it.
    pub fn has_gap(&self) -> bool {
        self.reach() > self.position
    }

    /// Whether it has all that another knew to be committed.
    pub fn has_commits_of(&self, other: &Self) -> bool {
        match (other.remains.committed, self.position) {
            (None, _) => true,
            (Some(committed), Position::At(first, second)) => first >= committed.0 && second >= committed.1,
            (Some(_), _) => false,
        }
    }
}

impl ReplicaPosition {
    /// Whether it may have entries that it will never offer to its group.
    pub fn is_damaged(&self) -> bool {
        self.failing || self.disk.has_gap()
    }

    /// Whether it has every commit that any of these could have.
    fn is_complete(&self, group: [&Self; 3]) -> bool {
        let matches = |other: &Self| {
            let has_rest = self.disk.position.max(self.salvaged) >= other.disk.reach();
            let has_usable = other.failing || self.disk.position >= other.disk.position;
            has_usable && has_rest && self.disk.has_commits_of(&other.disk)
        };
        self.disk.position != Position::Empty && group.into_iter().all(matches)
    }

    fn reaches(&self, other: &Self) -> bool {
        !self.cut_off_from.contains(&other.name)
    }

    /// Of two voters that could each be the second to start beside the first, whether this one is the better choice.
    fn goes_before(&self, other: &Self, first: &Self) -> bool {
        let is_ahead = (self.reaches(first), self.disk.position, &self.name)
            > (other.reaches(first), other.disk.position, &other.name);
        !self.is_damaged() && (other.is_damaged() || is_ahead)
    }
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

/// Which group a voter's disk belongs to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The group that wrote its disk.
    pub disk: Option<u64>,
    /// The group in which its machine has last seen it work.
    pub machine: Option<u64>,
    /// When the disk first worked in its group, if it did so as this very node.
    pub since: Option<SystemTime>,
    /// Whether its machine has seen an operator give up the earlier groups, by `pagefold recover`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub refounded: bool,
}

impl Lineage {
    /// Whether its own machine knows the disk for a stray.
    pub fn is_misplaced(&self) -> bool {
        self.disk.zip(self.machine).is_some_and(|(disk, machine)| disk != machine)
    }

    /// Whether it is the node's own disk, and its machine has seen it work in another group since.
    pub fn is_displaced(&self) -> bool {
        self.is_misplaced() && self.since.is_some()
    }

    /// Whether an operator has asked for that.
    pub fn is_superseded(&self) -> bool {
        self.is_displaced() && self.refounded
    }

    /// Whether both disks are in their places, and this one's group came before the other's.
    pub fn precedes(&self, other: &Self) -> bool {
        self.disk != other.disk && self.since.zip(other.since).is_some_and(|(mine, theirs)| mine < theirs)
    }
}

/// Which of a group's disks are strays. Fails if that can't be told.
fn strays(group: [Lineage; 3]) -> Result<[bool; 3]> {
    let claims = || group.iter().filter(|it| it.disk.is_some() && !it.is_misplaced());
    let has_most =
        |it: &&Lineage| 2 * claims().filter(|other| other.disk == it.disk).count() > claims().count();
    let ours = claims().find(has_most);
    // A clock is never a reason to go on, only one more to wait.
    ensure!(
        claims().all(|other| ours.is_some_and(|ours| !ours.precedes(other))),
        "the disks of its group were written by different groups, and nothing shows which is meant; \
         see \"Disks of different groups\" in docs/repairs.md"
    );
    Ok(group.map(|it| it.disk.is_some() && it.disk != ours.and_then(|ours| ours.disk)))
}

/// Has each disk of another group count as an empty one. Nothing may be compared before that.
pub fn discount_strays(group: &mut [ReplicaPosition; 3]) -> Result<()> {
    let strays = strays(group.each_ref().map(|voter| voter.lineage))?;
    for (voter, _) in group.iter_mut().zip(strays).filter(|(_, is_stray)| *is_stray) {
        (voter.disk, voter.stray, voter.founded) = (Disk::default(), !voter.lineage.is_superseded(), true);
    }
    Ok(())
}

/// The damaged voter, perhaps this one itself, whose log this one must salvage before it starts.
pub fn salvage_source<'a>(
    me: &'a ReplicaPosition,
    others: [&'a ReplicaPosition; 2],
) -> Option<&'a ReplicaPosition> {
    let group = [others[0], others[1], me];
    let source = group.into_iter().max_by_key(|voter| voter.disk.reach())?;
    let reach = source.disk.reach();
    let is_safe_elsewhere = others.iter().any(|voter| !voter.failing && voter.disk.position == reach);
    let is_lacking = me.disk.position != Position::Empty && me.disk.position.max(me.salvaged) < reach;
    (is_lacking && !is_safe_elsewhere).then_some(source)
}

/// Decides for a voter whose group does not work without it. An error says what it waits for.
pub fn admit(me: &ReplicaPosition, others: [&ReplicaPosition; 2]) -> Result<Admission> {
    let group = [me, others[0], others[1]];
    ensure!(!me.stray, if me.lineage.is_displaced() { DISPLACED } else { FOREIGN });
    let is_blank = |disk: Disk| disk.reach() <= Position::Founding && disk.remains.committed.is_none();
    let (are_blank, is_founded) =
        (group.iter().all(|voter| is_blank(voter.disk)), group.iter().any(|voter| voter.founded));
    if are_blank && let Some(ReplicaPosition { name, .. }) = group.iter().find(|voter| voter.unreadable) {
        bail!(
            "the disk of {name} cannot be read, and may have the only copy of its group's data; mend or replace it"
        );
    }
    // A power loss may have left its disk half made.
    if are_blank && !is_founded && (me.disk.position == Position::Empty || me.failing) {
        return Ok(Admission::Founding);
    }
    if me.disk.position == Position::Empty {
        let has_stray = group.iter().any(|voter| voter.stray);
        ensure!(
            are_blank && !has_stray,
            "its disk is empty or unreadable, so it needs the other two to work"
        );
        bail!("all three disks of its group are empty; if they are gone for good, run `pagefold recover`");
    }
    // A candidate records the term before it asks for a vote.
    let needed = Admission::Needed { term: group.iter().map(|voter| voter.disk.term).fold(0, u64::max) };
    if me.is_complete(group) {
        return Ok(needed);
    }
    let (first, third) = match others.map(|voter| voter.is_complete(group)) {
        // Any majority has one of them, so it is safe to start whenever they can't make one by themselves.
        [true, true] if others.iter().any(|voter| voter.failing) || !others[0].reaches(others[1]) => {
            return Ok(needed);
        }
        [true, _] => (others[0], others[1]),
        [_, true] => (others[1], others[0]),
        _ => bail!(why_none_is_complete(group)),
    };
    // A member that is still being filled has no vote.
    if third.disk.position != Position::Empty {
        ensure!(
            !third.goes_before(me, first),
            "the other two have later data, and must form a majority first"
        );
        ensure!(!third.running, "{} has later data, and must lead first", first.name);
    }
    Ok(needed)
}

fn why_none_is_complete(group: [&ReplicaPosition; 3]) -> String {
    let has_more =
        |voter: &&ReplicaPosition| !group.iter().any(|other| other.disk.has_commits_of(&voter.disk));
    match group.into_iter().find(has_more) {
        Some(ReplicaPosition { name, .. }) => format!(
            "the damaged disk of {name} shows commits that the other two lack, so one of those is old as well; \
             see \"A lost majority\" in docs/repairs.md"
        ),
        None => "the most advanced of its group must first copy the end of a damaged log".into(),
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    const POSITIONS: [Position; 4] =
        [Position::Empty, Position::At(2, 9), Position::At(3, 5), Position::At(3, 7)];

    fn voter(name: &str, position: Position) -> ReplicaPosition {
        let disk = Disk { position, term: 3, remains: Remains::default() };
        ReplicaPosition { name: name.into(), disk, founded: true, ..ReplicaPosition::default() }
    }

    /// Every group of three in which some voter has data, with each choice of who is running.
    fn groups() -> impl Iterator<Item = [ReplicaPosition; 3]> {
        let all = (0..512_usize).map(|bits| {
            [0, 1, 2].map(|n| ReplicaPosition {
                running: (bits >> (3 * n)) & 4 != 0,
                ..voter(&n.to_string(), POSITIONS[(bits >> (3 * n)) & 3])
            })
        });
        all.filter(|group| group.iter().any(|voter| voter.disk.position != Position::Empty))
    }

    fn others(group: &[ReplicaPosition; 3], n: usize) -> [&ReplicaPosition; 2] {
        [&group[(n + 1) % 3], &group[(n + 2) % 3]]
    }

    fn admitted(group: &[ReplicaPosition; 3], n: usize) -> bool {
        !group[n].running && admit(&group[n], others(group, n)).is_ok()
    }

    fn votes(group: &[ReplicaPosition; 3], n: usize) -> bool {
        admitted(group, n) || group[n].running && group[n].disk.position != Position::Empty
    }

    #[test]
    fn no_admission_makes_a_majority_that_lacks_the_latest_log() {
        for group in groups().chain(cut_groups()) {
            let latest = group.iter().map(|voter| voter.disk.position).max();
            for (a, b) in [(0, 1), (1, 2), (0, 2)] {
                if votes(&group, a) && votes(&group, b) && (admitted(&group, a) || admitted(&group, b)) {
                    assert_eq!(Some(group[a].disk.position.max(group[b].disk.position)), latest, "{group:?}");
                }
            }
        }
    }

    #[test]
    fn a_majority_forms_whenever_two_disks_have_data() {
        for group in groups() {
            if group.iter().filter(|voter| voter.disk.position != Position::Empty).count() >= 2 {
                assert!((0..3).filter(|n| votes(&group, *n)).count() >= 2, "{group:?}");
            }
        }
    }

    /// Every group of [`groups`], with the link between its first two voters broken.
    fn cut_groups() -> impl Iterator<Item = [ReplicaPosition; 3]> {
        groups().map(|mut group| {
            (group[0].cut_off_from, group[1].cut_off_from) = (vec!["1".into()], vec!["0".into()]);
            group
        })
    }

    #[test]
    fn behind_a_broken_link_two_voters_start_that_can_talk() {
        let is_stopped = |voter: &ReplicaPosition| !voter.running && voter.disk.position != Position::Empty;
        for mut group in cut_groups().filter(|group| group.iter().all(is_stopped)) {
            for n in 0..3 {
                group[n].running = admitted(&group, n);
            }
            assert!(group[2].running && (group[0].running || group[1].running), "{group:?}");
        }
    }

    /// Every stopped group whose first voter is damaged. Its log reached index 5, and it knew 3 to be committed.
    fn damaged_groups() -> impl Iterator<Item = [ReplicaPosition; 3]> {
        let at = |index| if index == 0 { Position::Empty } else { Position::At(3, index) };
        (0..6 * 7 * 7).map(move |n| {
            let mut damaged = ReplicaPosition { failing: n % 6 == 5, ..voter("damaged", at(n % 6)) };
            damaged.disk.remains = Remains { reach: at(5), committed: Some((3, 3)) };
            [damaged, voter("a", at(1 + n / 6 % 7)), voter("b", at(1 + n / 42))]
        })
    }

    /// Lets the sound voters try to start, in some order. Returns the furthest log if both do.
    fn start_sound(mut group: [ReplicaPosition; 3], order: [usize; 2], can_copy: bool) -> Option<Position> {
        for n in order.repeat(2) {
            if let Some(reach) =
                salvage_source(&group[n], others(&group, n)).map(|source| source.disk.reach())
            {
                group[n].salvaged = reach;
                if can_copy {
                    group[n].disk.position = reach;
                }
            }
            group[n].running |= admitted(&group, n);
        }
        (group[1].running && group[2].running).then(|| group[1].disk.position.max(group[2].disk.position))
    }

    #[test]
    fn two_sound_disks_start_with_all_that_can_be_copied_from_a_damaged_one() {
        for group in damaged_groups() {
            let furthest = group.iter().map(|voter| voter.disk.reach()).max();
            for order in [[1, 2], [2, 1]] {
                assert_eq!(start_sound(group.clone(), order, true), furthest, "{group:?}");
            }
        }
    }

    #[test]
    fn if_nothing_can_be_copied_they_start_exactly_when_they_have_what_it_proves_committed() {
        for group in damaged_groups() {
            let best = group[1].disk.position.max(group[2].disk.position);
            let expected = Some(best).filter(|best| *best >= Position::At(3, 3));
            let damaged_is_best = !group[0].failing && group[0].disk.position > best;
            for order in [[1, 2], [2, 1]].into_iter().filter(|_| !damaged_is_best) {
                assert_eq!(start_sound(group.clone(), order, false), expected, "{group:?}");
            }
        }
    }

    #[test]
    fn voters_that_have_all_failed_to_start_try_again() {
        for mut group in groups().filter(|group| group.iter().all(|voter| !voter.running)) {
            group.iter_mut().for_each(|voter| voter.failing = true);
            if group.iter().filter(|voter| voter.disk.position != Position::Empty).count() >= 2 {
                assert!((0..3).filter(|n| admitted(&group, *n)).count() >= 2, "{group:?}");
            }
        }
    }

    #[test]
    fn a_voter_learns_of_an_election_that_its_disk_has_forgotten() {
        let [old, mut candidate, absent] =
            ["old", "candidate", "absent"].map(|name| voter(name, POSITIONS[3]));
        candidate.disk.term = 4;
        assert_eq!(admit(&old, [&candidate, &absent]).unwrap(), Admission::Needed { term: 4 });
    }

    /// Groups are founded in the order of their numbers.
    fn lineage(disk: u64, machine: u64) -> Lineage {
        Lineage {
            disk: Some(disk),
            machine: Some(machine),
            since: Some(UNIX_EPOCH + Duration::from_secs(disk)),
            refounded: false,
        }
    }

    #[test]
    fn a_disk_is_a_stray_by_the_word_of_its_machine_or_of_the_other_two() {
        let (current, misplaced) = (lineage(2, 2), lineage(1, 2));
        assert_eq!(strays([lineage(1, 1), current, current]).unwrap(), [true, false, false]);
        assert_eq!(strays([misplaced, misplaced, current]).unwrap(), [true, true, false]);
        assert_eq!(strays([misplaced; 3]).unwrap(), [true; 3]);
        assert_eq!(strays([lineage(2, 1), Lineage::default(), current]).unwrap(), [false; 3]);
    }

    #[test]
    fn neither_a_tie_nor_two_machines_of_an_earlier_group_decide() {
        assert!(strays([lineage(1, 1), Lineage::default(), lineage(2, 2)]).is_err());
        assert!(strays([lineage(1, 1), lineage(1, 1), lineage(2, 2)]).is_err());
    }

    #[test]
    fn a_group_is_founded_only_once() {
        let new = |name: &str, position| ReplicaPosition { founded: false, ..voter(name, position) };
        let (a, b) = (new("a", Position::Empty), new("b", Position::Empty));
        assert_eq!(admit(&a, [&b, &new("c", Position::Founding)]).unwrap(), Admission::Founding);
        assert!(admit(&a, [&b, &new("c", Position::At(2, 4))]).is_err());
        assert!(admit(&a, [&b, &voter("c", Position::Empty)]).is_err());
    }

    #[test]
    fn a_half_made_disk_is_made_again_unless_its_group_has_worked() {
        let half =
            |name: &str| ReplicaPosition { founded: false, failing: true, ..voter(name, Position::Founding) };
        assert_eq!(admit(&half("a"), [&half("b"), &half("c")]).unwrap(), Admission::Founding);
        for third in
            [voter("c", Position::Founding), ReplicaPosition { founded: false, ..voter("c", POSITIONS[1]) }]
        {
            assert_ne!(admit(&half("a"), [&half("b"), &third]).ok(), Some(Admission::Founding));
        }
    }

    #[test]
    fn the_previous_release_and_this_one_understand_each_others_replica_positions() {
        let old = serde_json::json!(
            {"name": "a", "position": {"At": [3, 7]}, "term": 3, "running": true, "founded": true}
        );
        let replica_position: ReplicaPosition = serde_json::from_value(old.clone()).unwrap();
        assert!(!replica_position.is_damaged());
        let new = serde_json::to_value(replica_position).unwrap();
        assert!(old.as_object().unwrap().iter().all(|(field, value)| new[field] == *value));
    }
}
