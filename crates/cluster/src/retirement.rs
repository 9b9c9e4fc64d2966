//! Retirements: the one way in which a plan changes while its supervisors run.
//!
//! A retired machine keeps its place in [`Plan::machines`], and has no nodes. Each supervisor keeps the list of retirements
//! in its data folder and applies it to the configuration, so nobody has to edit that in step. [`crate::retire`] makes them.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use crate::plan::{NodePlan, Plan, Role};
use crate::{config, files, hosts, process, report};

const ASK_EVERY: Duration = Duration::from_secs(10);
/// How many neighbours a supervisor asks before it starts any node.
const ASKED_AT_START: usize = 8;
/// Far longer than it takes to go from the last machine's consent to the announcement.
const CONSENT_LASTS: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retirement {
    pub machine: String,
    /// The machine that takes over each of its votes.
    pub successors: Vec<(Role, String)>,
}

impl Plan {
    pub(crate) fn is_retired(&self, machine: usize) -> bool {
        self.retirements.iter().any(|it| it.machine == self.machines[machine].name)
    }

    /// The retired voter whose place the one with this name was given.
    pub(crate) fn predecessor(&self, name: &str) -> Option<&NodePlan> {
        self.retired_voters.iter().find(|(_, successor)| successor == name).map(|(voter, _)| voter)
    }

    pub(crate) fn retired_voter(&self, name: &str) -> Option<&NodePlan> {
        self.retired_voters.iter().map(|(voter, _)| voter).find(|voter| voter.name == name)
    }

    /// Chooses who takes over, and fails if the rest would be any less safe.
    pub(crate) fn retirement_of(&self, machine: usize, wish: Option<usize>) -> Result<Retirement> {
        let name = |machine: usize| self.machines[machine].name.clone();
        let mut retirement = Retirement { machine: name(machine), successors: Vec::new() };
        for voter in self.nodes.iter().filter(|node| node.machine == machine && node.role.votes()) {
            let cell = self.cell(machine);
            let is_free = |other: &usize| cell.with_role(voter.role).all(|it| it.machine != *other);
            let burden = |other: &usize| {
                let rack = &self.machines[*other].rack;
                let is_beside_peer = self.peers(voter).any(|peer| self.machines[peer.machine].rack == *rack);
                let nodes = || self.nodes.iter().filter(|node| node.machine == *other);
                (is_beside_peer, nodes().filter(|node| node.role.votes()).count(), nodes().count())
            };
            let candidates = cell.machines().filter(is_free).filter(|it| wish.is_none_or(|wish| wish == *it));
            let successor = candidates.min_by_key(burden);
            let none = || format!("{} needs a successor in its cell that has no such vote yet", voter.name);
            retirement.successors.push((voter.role, name(successor.with_context(none)?)));
        }
        let (advice, known) = ("add a machine first", self.warnings());
        let after = self.after(&retirement).with_context(|| format!("too few would be left; {advice}"))?;
        let new = after.warnings().into_iter().find(|it| it.contains("three racks") && !known.contains(it));
        ensure!(new.is_none(), "{}; {advice}", new.unwrap_or_default());
        Ok(retirement)
    }

    /// A configuration that has been edited to say the same is left as it is.
    pub(crate) fn after(&self, retirement: &Retirement) -> Result<Self> {
        let mut plan = self.clone();
        if self.retirements.iter().any(|it| it.machine == retirement.machine) {
            return Ok(plan);
        }
        plan.retirements.push(retirement.clone());
        let Ok(machine) = self.machine_named(&retirement.machine) else { return Ok(plan) };
        plan.nodes.retain(|node| node.machine != machine);
        for (role, successor) in &retirement.successors {
            if let Some(retired) = self.with_role(*role).find(|node| node.machine == machine) {
                config::add_voter(&mut plan, self.machine_named(successor)?, *role);
                let successor = plan.with_role(*role).last().expect("it has been added").name.clone();
                plan.retired_voters.push((retired.clone(), successor));
            }
        }
        config::check(&plan)?;
        Ok(plan)
    }
}

/// A supervisor's plan. Each use gives the latest, and what has been borrowed from an earlier one stays good.
pub struct CurrentPlan {
    first: Edition,
    here: usize,
    changes: watch::Sender<()>,
    /// The retirement that it has last consented to. The lock is held while the plan changes.
    consent: Mutex<Option<(Retirement, Instant)>>,
}

struct Edition(Plan, OnceLock<Box<Edition>>);

impl Deref for CurrentPlan {
    type Target = Plan;

    fn deref(&self) -> &Plan {
        &self.latest().0
    }
}

impl CurrentPlan {
    pub fn new(plan: Plan, here: usize) -> Arc<Self> {
        let first = Edition(plan, OnceLock::new());
        Arc::new(Self { first, here, changes: watch::Sender::default(), consent: Mutex::default() })
    }

    /// Applies the retirements that this machine has heard of, and those that it has missed.
    pub async fn catch_up(&self) -> Result<()> {
        let kept = files::read_checked(&self.path())?.map(|text| serde_json::from_str(&text)).transpose()?;
        self.learn(kept.unwrap_or_default()).await?;
        self.ask_neighbours(ASKED_AT_START).await
    }

    /// For a machine that is cut off while one is announced.
    pub async fn keep_asking(self: Arc<Self>) {
        loop {
            sleep(ASK_EVERY).await;
            if let Err(why) = self.ask_neighbours(1).await {
                tracing::warn!("{why:#}");
            }
        }
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Fails if this machine could not play its part, or has just consented to another retirement in its cell.
    ///
    /// Two at once could stop two of a group's three voters. `known` is how many the asker has allowed for.
    pub async fn consent(&self, retirement: Retirement, known: usize) -> Result<()> {
        let mut consent = self.consent.lock().await;
        let is_pending = |(other, since): &(Retirement, Instant)| {
            *other != retirement && !self.retirements.contains(other) && since.elapsed() < CONSENT_LASTS
        };
        let is_alone = self.retirements.len() <= known && !consent.as_ref().is_some_and(is_pending);
        ensure!(is_alone, "another retirement is under way");
        process::find_programs(&self.after(&retirement)?, self.here)?;
        *consent = Some((retirement, Instant::now()));
        Ok(())
    }

    pub async fn learn(&self, retirements: Vec<Retirement>) -> Result<()> {
        let _changing = self.consent.lock().await;
        for retirement in retirements {
            let name = &retirement.machine;
            if self.retirements.iter().any(|known| known.machine == *name) {
                continue;
            }
            let misfit =
                || format!("{name} is retired, and this machine's configuration does not allow for that");
            let mut plan = self.after(&retirement).with_context(misfit)?;
            hosts::locate(&mut plan, self.here).await?;
            tracing::info!("machine {name} is retired");
            let text = serde_json::to_string(&plan.retirements)?;
            let folder = files::create_folder(&plan.machines[self.here].data);
            if let Err(why) = folder.and_then(|()| files::write_checked(&self.path(), &text)) {
                tracing::warn!("after a restart this machine must hear of that again: {why:#}");
            }
            self.latest().1.get_or_init(|| Box::new(Edition(plan, OnceLock::new())));
            self.changes.send_replace(());
        }
        Ok(())
    }

    async fn ask_neighbours(&self, count: usize) -> Result<()> {
        let asked = fastrand::choose_multiple(self.neighbours(self.here), count);
        let answers = join_all(asked.into_iter().map(|machine| report::retirements(self, machine))).await;
        self.learn(answers.into_iter().flatten().flatten().collect()).await
    }

    fn latest(&self) -> &Edition {
        let mut edition = &self.first;
        while let Some(next) = edition.1.get() {
            edition = next;
        }
        edition
    }

    fn path(&self) -> PathBuf {
        self.machines[self.here].data.join("retirements")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example's three machines, and one with only an OSD in each of these racks.
    fn plan(racks: &[u8]) -> Plan {
        let machine = |(n, rack)| format!("[[machine]]\nname='n{n}'\nhost='n{n}'\nrack='r{rack}'\nosds=1\n");
        let more: String = racks.iter().enumerate().map(machine).collect();
        config::parse(&format!("{}{more}", include_str!("../../../deploy/cluster.toml"))).unwrap()
    }

    #[test]
    fn votes_stay_in_three_racks_or_the_machine_stays() {
        let before = plan(&[2, 1, 1]);
        let after = before.after(&before.retirement_of(0, None).unwrap()).unwrap();
        let roles = |machine| after.nodes.iter().filter(move |it| it.machine == machine).map(|it| &it.name);
        assert!(roles(4).eq(["n1-osd0", "n1-etcd0", "n1-mon", "n1-mgr"]) && roles(0).count() == 0);
        assert_eq!(after.retirement_of(4, None).unwrap().successors[0].1, "n2");
        assert_eq!(before.retirement_of(0, Some(5)).unwrap().successors[0].1, "n2");

        let refusal = |plan: Plan, wish| format!("{:#}", plan.retirement_of(0, wish).unwrap_err());
        assert!(refusal(plan(&[]), None).contains("needs a successor"));
        assert!(refusal(plan(&[2]), None).contains("should span three racks"));
        assert!(refusal(before, Some(3)).contains("should span three racks"));
    }

    #[tokio::test]
    async fn a_machine_consents_to_one_retirement_at_a_time() {
        let mut plan = plan(&[1, 2, 3]);
        plan.nodes.retain(|node| node.machine != 5);
        let [first, second] = [0, 1].map(|machine| plan.retirement_of(machine, None).unwrap());
        let current = CurrentPlan::new(plan, 5);
        current.consent(first.clone(), 0).await.unwrap();
        assert!(current.consent(second, 0).await.is_err());
        current.consent(first, 0).await.unwrap();
    }
}
