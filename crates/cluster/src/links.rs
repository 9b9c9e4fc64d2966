//! Finding out that this machine reaches only some of its neighbours, or keeps coming and going.
//!
//! Ceph can't work around either. An OSD that misses a peer reports *that one* as failed, and a placement group
//! whose OSDs can't all reach each other never answers. So each supervisor compares what it reaches with what its
//! neighbours do, and if the fault is its own it *withdraws*: it stops the nodes that need every link. Nobody ever acts
//! on another machine, and no promise rests on the verdict.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::plan::{Machine, Plan, VOTERS};
use crate::report;
use crate::retirement::CurrentPlan;

const PROBE_EVERY: Duration = Duration::from_secs(2);
/// Neighbours learn of a change within a round or two of each other, and until then their views differ.
const CONFIRM_AFTER: Duration = Duration::from_secs(6);
/// Until then, what another machine says of a link may be from before its far end started.
const BROKEN_AFTER: Duration = Duration::from_secs(8);
/// A machine that was half-connected rejoins once it has been well for this long.
const MENDED_AFTER: Duration = Duration::from_secs(10);
/// A machine flaps if it is lost this often within this time, and until it has stayed for a while.
const FLAPS: usize = 3;
const FLAP_WINDOW: Duration = Duration::from_secs(300);
const STEADY_AFTER: Duration = Duration::from_secs(30);
/// After a link has mended, Ceph needs some time to recover by itself.
const CALM_AFTER: Duration = Duration::from_secs(30);

/// What one machine sees of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Link {
    Up,
    /// It is up now, but has often been lost of late.
    Flapping,
    Silent,
}

/// What one machine sees of its neighbours, by their names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    links: BTreeMap<String, Link>,
    is_withdrawn: bool,
    /// Where it has called the silent ones. It may not have heard of a new address yet.
    #[serde(default)]
    silent_addresses: BTreeSet<String>,
}

/// What is wrong with a machine's place in the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It does not reach these, though others do.
    HalfConnected(Vec<String>),
    Flapping,
}

/// This machine's links to its neighbours.
pub struct Links {
    plan: Arc<CurrentPlan>,
    machine: usize,
    neighbours: Vec<usize>,
    fault: watch::Sender<Option<Fault>>,
    latest: Mutex<Option<Round>>,
}

/// The outcome of probing every neighbour.
struct Round {
    me: String,
    mine: View,
    /// Of those that answered.
    theirs: BTreeMap<String, View>,
    /// When neighbours last differed on who can be reached.
    disputed: Option<Instant>,
    /// Since when each live machine has been saying that it can't call another that is alive.
    complaints: BTreeMap<(String, String), Instant>,
}

/// When a neighbour has come and gone.
#[derive(Default)]
struct Record {
    up_since: Option<Instant>,
    losses: VecDeque<Instant>,
}

impl Links {
    pub fn new(plan: Arc<CurrentPlan>, machine: usize) -> Arc<Self> {
        let neighbours = plan.neighbours(machine);
        Arc::new(Self {
            plan,
            machine,
            neighbours,
            fault: watch::Sender::default(),
            latest: Mutex::default(),
        })
    }

    pub fn machine(&self) -> &Machine {
        &self.plan.machines[self.machine]
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn view(&self) -> Option<View> {
        let is_withdrawn = self.withdrawal().is_some();
        self.latest.lock().as_ref().map(|round| View { is_withdrawn, ..round.mine.clone() })
    }

    pub fn fault(&self) -> Option<Fault> {
        self.fault.borrow().clone()
    }

    /// Why the machine must stand aside. With no machine to spare, one that flaps is better than none.
    fn withdrawal(&self) -> Option<Fault> {
        self.fault().filter(|fault| *fault != Fault::Flapping || self.neighbours.len() >= VOTERS)
    }

    /// Why nothing should start here now, which includes a fault that is yet to be confirmed.
    pub fn reason_to_wait(&self) -> Option<Fault> {
        let suspicion = || self.latest.lock().as_ref()?.verdict().filter(|fault| *fault != Fault::Flapping);
        self.withdrawal().or_else(suspicion)
    }

    pub async fn until_withdrawn(&self) {
        let mut faults = self.fault.subscribe();
        while self.withdrawal().is_none() {
            faults.changed().await.expect("the sender is our own");
        }
    }

    /// Whether a neighbour was found to be off, or out of our reach.
    pub fn is_silent(&self, machine: &str) -> bool {
        self.latest.lock().as_ref().is_some_and(|round| round.mine.links.get(machine) == Some(&Link::Silent))
    }

    /// Whether one neighbour says that it reaches another, and steadily.
    pub fn is_up_between(&self, one: &str, other: &str) -> bool {
        self.latest.lock().as_ref().and_then(|round| round.link_between(one, other)) == Some(Link::Up)
    }

    /// Whether two machines that are both alive have for some time been unable to talk, in either direction.
    pub fn is_broken_between(&self, one: &str, other: &str) -> bool {
        self.latest.lock().as_ref().is_some_and(|round| round.broken_at(one).any(|end| end == other))
    }

    /// The neighbours of a machine that could pass a question on to it. Those known to reach both of us come first.
    pub fn relays(&self, machine: usize) -> Vec<usize> {
        let name = |machine: usize| self.plan.machines[machine].name.as_str();
        let mut relays = self.plan.neighbours(machine);
        relays.retain(|relay| *relay != self.machine);
        fastrand::shuffle(&mut relays);
        if let Some(round) = &*self.latest.lock() {
            relays.sort_by_key(|relay| {
                round.link_between(name(*relay), name(machine)).is_none_or(|link| link == Link::Silent)
            });
        }
        relays
    }

    /// Whether a neighbour is known to be of no use.
    pub fn is_absent(&self, machine: &str) -> bool {
        let has_withdrawn = |round: &Round| round.theirs.get(machine).is_some_and(|view| view.is_withdrawn);
        self.is_silent(machine) || self.latest.lock().as_ref().is_some_and(has_withdrawn)
    }

    /// Whether the network could not be the cause of a node's trouble.
    pub fn are_calm(&self) -> bool {
        let disputed = self.latest.lock().as_ref().and_then(|round| round.disputed);
        disputed.is_none_or(|disputed| disputed.elapsed() > CALM_AFTER)
    }

    /// Does so for ever.
    pub async fn keep_probing(self: Arc<Self>) {
        let mut records = BTreeMap::new();
        let (mut differs_since, me) = (None, &self.machine().name);
        loop {
            let round = self.probe(&mut records).await;
            // A machine that hears from nobody learns nothing about itself.
            let verdict = if round.theirs.is_empty() { self.fault() } else { round.verdict() };
            *self.latest.lock() = Some(round);
            let delay = match (self.fault(), &verdict) {
                (None, Some(Fault::HalfConnected(_))) => CONFIRM_AFTER,
                (Some(Fault::HalfConnected(_)), None) => MENDED_AFTER,
                _ => Duration::ZERO,
            };
            if verdict == self.fault() {
                differs_since = None;
            } else if differs_since.get_or_insert_with(Instant::now).elapsed() >= delay {
                match &verdict {
                    Some(fault) => tracing::warn!("{me} {fault}"),
                    None => tracing::info!("{me} is well connected again"),
                }
                self.fault.send_replace(verdict);
                differs_since = None;
            }
            sleep(PROBE_EVERY).await;
        }
    }

    async fn probe(&self, records: &mut BTreeMap<usize, Record>) -> Round {
        let answers =
            join_all(self.neighbours.iter().map(|machine| report::view(&self.plan, *machine))).await;
        let reached = answers.iter().filter(|answer| answer.is_ok()).count();
        let is_with_majority = 2 * (reached + 1) > self.neighbours.len() + 1;
        let mut round = Round {
            me: self.machine().name.clone(),
            mine: View::default(),
            theirs: BTreeMap::new(),
            disputed: self.latest.lock().as_ref().and_then(|round| round.disputed),
            complaints: BTreeMap::new(),
        };
        for (machine, answer) in self.neighbours.iter().zip(answers) {
            let name = &self.plan.machines[*machine].name;
            let link =
                records.entry(*machine).or_default().note(answer.is_ok(), is_with_majority, Instant::now());
            round.mine.links.insert(name.clone(), link);
            if link == Link::Silent {
                round.mine.silent_addresses.insert(self.plan.machines[*machine].address());
            }
            round.theirs.extend(answer.ok().flatten().map(|view| (name.clone(), view)));
        }
        let earlier = self.latest.lock().as_ref().map(|round| round.complaints.clone()).unwrap_or_default();
        let address = |name: &str| self.plan.machines.iter().find(|it| it.name == name).map(Machine::address);
        round.note_complaints(address, |link| earlier.get(link).copied().unwrap_or_else(Instant::now));
        if round.is_disputed() {
            round.disputed = Some(Instant::now());
        }
        round
    }
}

impl View {
    fn silent(&self) -> impl Iterator<Item = &String> {
        self.links.iter().filter(|(_, link)| **link == Link::Silent).map(|(name, _)| name)
    }
}

impl Record {
    /// A loss counts only while we are with the majority. Otherwise it is we who were lost.
    fn note(&mut self, is_reached: bool, is_with_majority: bool, now: Instant) -> Link {
        self.losses.retain(|lost| now - *lost < FLAP_WINDOW);
        if !is_reached {
            if self.up_since.take().is_some() && is_with_majority {
                self.losses.push_back(now);
            }
            return Link::Silent;
        }
        let is_steady = now - *self.up_since.get_or_insert(now) >= STEADY_AFTER;
        if self.losses.len() >= FLAPS && !is_steady { Link::Flapping } else { Link::Up }
    }
}

impl Round {
    /// A broken link is blamed on the end that has more of them, or else on the later name.
    fn verdict(&self) -> Option<Fault> {
        if 2 * self.witnesses(&self.me, Link::Flapping) > self.theirs.len() {
            return Some(Fault::Flapping);
        }
        let silent = self.mine.silent().filter(|name| self.is_alive(name));
        // A link that is broken in one direction looks sound from the other end.
        let missed: BTreeSet<&String> = silent.chain(self.broken_at(&self.me)).collect();
        let is_worse_than = |other: &&String| {
            let witnesses = self.theirs.iter().filter(|(_, view)| view.silent().any(|name| name == *other));
            let ends = witnesses.map(|(name, _)| name).chain([&self.me]).chain(self.broken_at(other));
            (missed.len(), &self.me) > (ends.collect::<BTreeSet<_>>().len(), *other)
        };
        missed
            .iter()
            .any(is_worse_than)
            .then(|| Fault::HalfConnected(missed.iter().copied().cloned().collect()))
    }

    fn is_alive(&self, machine: &str) -> bool {
        let mut views = self.theirs.values().chain([&self.mine]);
        machine == self.me
            || views.any(|view| view.links.get(machine).is_some_and(|link| *link != Link::Silent))
    }

    fn note_complaints(
        &mut self,
        address: impl Fn(&str) -> Option<String>,
        since: impl Fn(&(String, String)) -> Instant,
    ) {
        let mut complaints = BTreeMap::new();
        for (from, view) in self.theirs.iter().chain([(&self.me, &self.mine)]) {
            let was_called = |to: &str| address(to).is_some_and(|it| view.silent_addresses.contains(&it));
            for to in view.silent().filter(|to| self.is_alive(to) && was_called(to)) {
                let link = (from.clone(), to.clone());
                complaints.insert(link.clone(), since(&link));
            }
        }
        self.complaints = complaints;
    }

    /// The far ends of a machine's links that have been broken for some time. One may come twice.
    fn broken_at(&self, machine: &str) -> impl Iterator<Item = &String> {
        let lasting = self.complaints.iter().filter(|(_, since)| since.elapsed() >= BROKEN_AFTER);
        lasting.filter_map(move |((from, to), _)| {
            (from == machine).then_some(to).or((to == machine).then_some(from))
        })
    }

    /// Whether a machine that takes part is reached by some and not by others.
    fn is_disputed(&self) -> bool {
        let is_active = |name: &String| self.theirs.get(name).is_none_or(|view| !view.is_withdrawn);
        let active = self.theirs.values().filter(|view| !view.is_withdrawn);
        let mut links = active.flat_map(|view| &view.links).filter(|(name, _)| is_active(name));
        links.any(|(name, link)| self.mine.links.get(name).is_some_and(|mine| mine != link))
    }

    /// What a neighbour that answered us says of its link to another.
    fn link_between(&self, one: &str, other: &str) -> Option<Link> {
        self.theirs.get(one)?.links.get(other).copied()
    }

    fn witnesses(&self, machine: &str, link: Link) -> usize {
        self.theirs.values().filter(|view| view.links.get(machine) == Some(&link)).count()
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::HalfConnected(missed) => {
                write!(f, "reaches only some of its peers, and not {}", missed.join(", "))
            }
            Self::Flapping => write!(f, "keeps coming and going, and must first stay for {STEADY_AFTER:?}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Layout;

    /// What one of the machines named `a` to `h` finds when these links are broken.
    fn round(me: char, is_broken: impl Fn(char, char) -> bool) -> Round {
        round_of(me, |a, b| !is_broken(a, b) && !is_broken(b, a), BROKEN_AFTER)
    }

    /// The same, when it has been so for this long that only these can call each other.
    fn round_of(me: char, reaches: impl Fn(char, char) -> bool, age: Duration) -> Round {
        let others = |me| ('a'..='h').filter(move |other| *other != me);
        let view = |me| {
            let link = |other| if reaches(me, other) { Link::Up } else { Link::Silent };
            let links = others(me).map(|other| (other.into(), link(other))).collect();
            View { links, is_withdrawn: false, silent_addresses: others(me).map(String::from).collect() }
        };
        let theirs = others(me).filter(|it| reaches(me, *it)).map(|it| (it.into(), view(it))).collect();
        let mut round =
            Round { me: me.to_string(), mine: view(me), theirs, disputed: None, complaints: BTreeMap::new() };
        round.note_complaints(|name| Some(name.into()), |_| Instant::now() - age);
        round
    }

    /// The machines that blame themselves.
    fn blamed(is_broken: impl Fn(char, char) -> bool) -> String {
        ('a'..='h').filter(|me| round(*me, &is_broken).verdict().is_some()).collect()
    }

    #[test]
    fn a_question_goes_first_through_the_machines_that_reach_both_ends() {
        let list: String =
            ('a'..='h').zip(1..).map(|(name, n)| format!("{name} 10.0.0.{n} r{n} 4\n")).collect();
        let configuration =
            Layout { cell_size: Some(8) }.extend("name = 'test'\ndata = '/data'", &list).unwrap();
        let plan = CurrentPlan::new(crate::config::parse(&configuration).unwrap(), 0);
        let index = |name: &str| plan.machines.iter().position(|it| it.name == name).unwrap();
        let links = Links::new(plan.clone(), index("e"));
        *links.latest.lock() = Some(round('e', |a, b| "ah".contains(a) && "bef".contains(b)));
        // The order among equals is random.
        for _ in 0..100 {
            let relays = links.relays(index("a"));
            assert!(["c", "d", "g"].iter().all(|name| relays[..3].contains(&index(name))), "{relays:?}");
        }
    }

    #[test]
    fn the_half_connected_blame_themselves_and_nobody_else_does() {
        assert_eq!(blamed(|a, b| a == 'a' && b > 'e'), "a");
        assert_eq!(blamed(|a, b| a < 'c' && b > 'e'), "ab");
        assert_eq!(blamed(|a, b| (a, b) == ('c', 'f')), "f");
        assert_eq!(blamed(|a, b| a == 'h' || (a == 'a' && b > 'd')), "a");
    }

    #[test]
    fn a_link_that_is_broken_one_way_loses_one_end() {
        let blamed = |from: &str, to: &str, age| -> String {
            let reaches = |a, b| !(from.contains(a) && to.contains(b));
            ('a'..='h').filter(|me| round_of(*me, reaches, age).verdict().is_some()).collect()
        };
        for (from, to, end) in [("a", "b", "b"), ("b", "a", "b"), ("a", "fgh", "a"), ("fgh", "a", "a")] {
            assert!(blamed(from, to, BROKEN_AFTER).contains(end), "{from} to {to}");
        }
        assert_eq!(blamed("a", "fgh", BROKEN_AFTER), "a");
        assert_eq!(blamed("abcdefg", "h", Duration::ZERO), "", "it has only just started");
    }

    #[test]
    fn nobody_is_blamed_for_machines_that_are_off_or_for_a_clean_partition() {
        assert_eq!(blamed(|a, _| a < 'g'), "");
        assert_eq!(blamed(|a, b| a < 'd' && b >= 'd'), "");
    }

    #[test]
    fn every_broken_link_loses_an_end_however_they_lie() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let ends = |_| (random.char('a'..='h'), random.char('a'..='h'));
            let broken: Vec<_> = (0..3).map(ends).filter(|(a, b)| a != b).collect();
            let blamed = blamed(|a, b| broken.contains(&(a, b)));
            assert!(broken.iter().all(|(a, b)| blamed.contains([*a, *b])), "{broken:?}: {blamed}");
        }
    }

    #[test]
    fn a_machine_flaps_from_its_third_return_until_it_has_stayed() {
        let (mut record, now) = (Record::default(), Instant::now());
        let mut bounce = |is_with_majority| {
            record.note(false, is_with_majority, now);
            record.note(true, true, now)
        };
        let links = [true, false, true, true, true].map(&mut bounce);
        assert_eq!(links, [Link::Up, Link::Up, Link::Up, Link::Up, Link::Flapping]);
        assert_eq!(record.note(true, true, now + STEADY_AFTER), Link::Up);
    }
}
