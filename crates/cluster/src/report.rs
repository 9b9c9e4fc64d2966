//! What supervisors tell each other and `pagefold status`.
//!
//! No question goes through etcd, which may be the thing that is down. And no voter's start may depend on one link:
//! whatever it must learn of a particular peer it can learn here, where a neighbour passes the question on if need be.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pagefold_store::etcd::Funnel;
use prost::Message;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::ceph::{CephQueries, CephQuery, Drain};
use crate::etcd::generation;
use crate::etcd::{self, Excerpt};
use crate::exchange::{self, Call, Encrypted, Unreachable};
use crate::home::Home;
use crate::links::{Links, View};
use crate::node::{Node, Nodes};
use crate::parting::{self, Note};
use crate::plan::{NodePlan, Plan, Role};
use crate::rejoin::ReplicaPosition;
use crate::retirement::{CurrentPlan, Retirement};
use crate::{config, doctor};

const KEY: &str = "supervisors";
const EXCERPT_KEY: &str = "excerpts";
/// So many may have yet to ask, and so many supervisors may be waiting for answers.
const MAX_CALLERS: usize = 512;
/// So many may be waiting who have shown no MAC.
const MAX_STRANGERS: usize = 64;
/// A caller asks as soon as it has connected.
const QUESTION_LIMIT: Duration = Duration::from_secs(10);
/// Anyone may ask for a survey, and each makes work for every machine.
const MAX_SURVEYS: usize = 2;
const SETTLED_LIMIT: Duration = Duration::from_secs(1);
/// Long enough for a lost SYN to be sent again.
const VIEW_LIMIT: Duration = Duration::from_millis(1500);
/// How many of its neighbours are asked to pass a question on to a machine that cannot be reached.
const RELAYS: usize = 4;
const MACHINE_LIMIT: Duration = Duration::from_secs(10);
const CLUSTER_LIMIT: Duration = Duration::from_secs(25);
/// A change of the guard is several of Ceph's commands in a row, and may have to wait for another.
const SLOW_QUESTION_LIMIT: Duration = Duration::from_secs(60);
/// Within the limit above, so that whoever asks is told which member took too long.
const SEARCH_LIMIT: Duration = Duration::from_secs(50);

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    /// Whether a node has caught up since it started.
    Settled(String),
    /// Fails unless an etcd member has applied all that its group had committed when this was asked.
    Current(String),
    /// A voter's [`ReplicaPosition`].
    #[serde(rename = "Standing")]
    ReplicaPosition(String),
    /// An etcd member's log from an index on, encrypted.
    Excerpt(String, u64),
    /// The outcome of a Ceph query, from a monitor's supervisor.
    #[serde(rename = "Errand")]
    CephQuery(CephQuery),
    /// The [`Health`] of the supervisor's own nodes.
    Machine,
    /// The [`Health`] of every node. It needs no MAC.
    Cluster,
    /// Has each etcd group that has lost all its disks founded anew. Anyone on the supervisor's machine may ask.
    Refound,
    /// One member's part in that: its name, the new generation, and whether it may start.
    RefoundMember(String, String, bool),
    /// Has every etcd member's kept stores searched for lost commits. Anyone on the supervisor's machine may ask.
    Mend,
    /// One member's part in that.
    MendFrom(String),
    /// The supervisor's [`View`] of its neighbours, once it has one.
    View,
    /// The index of an etcd member's latest snapshot.
    Snapshot(String),
    /// Has the first etcd member's supervisor see to it that the second can be filled from a sound store.
    ChooseSource(String, String),
    /// What tells an etcd member's store from others, if it is a copy that nobody has checked.
    UncheckedCopy(String),
    /// Whether an etcd member's log shows that a key has been deleted.
    Deleted(String, Encrypted),
    /// Has a voter keep another's [`Note`], or drop it.
    KeepNote(String, Option<Note>),
    /// The [`Note`] that the first voter keeps for the second, and whether that uses it up.
    FindNote(String, String, bool),
    /// A neighbour's answer, for one that cannot reach it.
    Relay(String, Box<Question>),
    /// Where its configuration is. It needs no MAC.
    ConfigurationFile,
    /// Every [`Retirement`] that it knows of.
    Retirements,
    /// See [`CurrentPlan::consent`].
    Consent(Retirement, usize),
    /// Has it apply one.
    Retire(Retirement),
    /// Has a monitor's supervisor take a step in removing a machine's OSDs.
    Drain(String, Drain),
    /// Its date, and what [`doctor`] finds on its machine.
    Examine,
    /// What that finds on every machine. It needs no MAC.
    ExamineAll,
    /// See [`etcd::steal::measure`].
    StolenTime,
    /// The [`ReplicaPosition`] of a voter that has been retired, once it has stopped for good.
    RetiredPosition(String),
}

/// How one node is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    /// The node's name.
    pub name: String,
    /// `server`, `etcd`, `mon`, `mgr`, `osd` or `gateway`; or `machine` or `configuration` for a remark on one.
    /// A machine that is `retired` has the address that its server had.
    pub role: String,
    /// Its address.
    pub address: String,
    /// What is wrong, in words that follow its name. `None` if it is up and has caught up.
    pub trouble: Option<String>,
    /// What is unwise, though it works.
    #[serde(default)]
    pub warning: Option<String>,
}

impl Health {
    fn new(plan: &Plan, node: &NodePlan, trouble: Option<String>) -> Self {
        Self { address: plan.address(node), trouble, ..Self::of(&node.name, node.role.name()) }
    }

    pub(crate) fn of(name: &str, role: &str) -> Self {
        Self { name: name.into(), role: role.into(), address: String::new(), trouble: None, warning: None }
    }
}

/// Asks any supervisor, at `HOST:PORT`, to check every node of its cluster now.
pub async fn survey(supervisor: &str) -> Result<Vec<Health>> {
    exchange::ask(supervisor, None, &Question::Cluster, CLUSTER_LIMIT).await
}

/// Has a supervisor on this machine found each etcd group anew whose three disks are empty. Returns their numbers.
pub async fn refound(supervisor: &str) -> Result<Vec<usize>> {
    exchange::ask(supervisor, None, &Question::Refound, SLOW_QUESTION_LIMIT).await
}

/// What came of searching the etcd members' earlier stores for commits that their groups have lost.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Mended {
    /// What has been put back, in words.
    pub put_back: Vec<String>,
    /// Why some members' stores could not be searched.
    pub problems: Vec<String>,
}

/// Has a supervisor on this machine get every member's earlier stores searched.
pub async fn mend(supervisor: &str) -> Result<Mended> {
    exchange::ask(supervisor, None, &Question::Mend, SLOW_QUESTION_LIMIT).await
}

/// Has any supervisor get every machine examined. In each finding, the role is the name of the check.
pub async fn examine_machines(supervisor: &str) -> Result<Vec<Health>> {
    exchange::ask(supervisor, None, &Question::ExamineAll, CLUSTER_LIMIT).await
}

/// Asks a supervisor which file it has its configuration from.
pub async fn configuration_file(supervisor: &str) -> Result<PathBuf> {
    exchange::ask(supervisor, None, &Question::ConfigurationFile, MACHINE_LIMIT).await
}

/// Asks a supervisor to check its own nodes.
pub async fn machine_health(plan: &Plan, machine: usize) -> Result<Vec<Health>> {
    ask(plan, machine, Question::Machine, MACHINE_LIMIT).await
}

/// Asks a supervisor which retirements it knows of.
pub async fn retirements(plan: &Plan, machine: usize) -> Result<Vec<Retirement>> {
    ask(plan, machine, Question::Retirements, VIEW_LIMIT).await
}

/// Has a supervisor run [`CurrentPlan::consent`].
pub async fn consent(plan: &Plan, machine: usize, retirement: &Retirement) -> Result<()> {
    ask(plan, machine, Question::Consent(retirement.clone(), plan.retirements.len()), MACHINE_LIMIT).await
}

/// Tells a supervisor of those of a plan's retirements that it does not know.
pub async fn announce(plan: &Plan, machine: usize) -> Result<()> {
    let known = retirements(plan, machine).await?;
    for retirement in plan.retirements.iter().filter(|it| !known.contains(it)) {
        ask::<()>(plan, machine, Question::Retire(retirement.clone()), MACHINE_LIMIT).await?;
    }
    Ok(())
}

/// Has a monitor's supervisor run [`Drain::run`].
pub async fn drain(plan: &Plan, monitor: &NodePlan, machine: &str, step: Drain) -> Result<()> {
    ask(plan, monitor.machine, Question::Drain(machine.into(), step), SLOW_QUESTION_LIMIT).await
}

/// Tells a member's supervisor of its group's new generation. It is not passed on, since it must not arrive twice.
pub async fn refound_member(
    plan: &Plan,
    member: &NodePlan,
    generation: String,
    may_start: bool,
) -> Result<()> {
    let question = Question::RefoundMember(member.name.clone(), generation, may_start);
    ask(plan, member.machine, question, MACHINE_LIMIT).await
}

/// Asks a voter's supervisor, which may be this one, about it.
pub async fn replica_position(links: &Links, voter: &NodePlan) -> Result<ReplicaPosition> {
    let answer =
        ask_any_way(links, voter.machine, Question::ReplicaPosition(voter.name.clone()), MACHINE_LIMIT).await;
    answer.with_context(|| format!("there is no word of {}", voter.name))
}

/// Asks a retired voter's supervisor about it.
pub async fn retired_position(links: &Links, voter: &NodePlan) -> Result<ReplicaPosition> {
    ask_any_way(links, voter.machine, Question::RetiredPosition(voter.name.clone()), MACHINE_LIMIT).await
}

/// Asks a node's supervisor whether it has caught up since it started.
pub async fn is_settled(links: &Links, node: &NodePlan) -> Result<bool> {
    ask_any_way(links, node.machine, Question::Settled(node.name.clone()), SETTLED_LIMIT).await
}

/// Has an etcd member's supervisor confirm that it has applied all that its group has committed by now.
pub async fn confirm_current(links: &Links, member: &NodePlan) -> Result<()> {
    ask_any_way(links, member.machine, Question::Current(member.name.clone()), MACHINE_LIMIT).await
}

/// See [`etcd::steal::measure`].
pub async fn stolen_time(plan: &Plan, member: &NodePlan) -> Result<etcd::steal::Times> {
    ask(plan, member.machine, Question::StolenTime, MACHINE_LIMIT).await
}

/// Asks an etcd member's supervisor for the index of its latest snapshot.
pub async fn snapshot_index(links: &Links, member: &NodePlan) -> Result<u64> {
    ask_any_way(links, member.machine, Question::Snapshot(member.name.clone()), SETTLED_LIMIT).await
}

/// Has an etcd member's supervisor run [`etcd::refill::choose_source`] for another.
pub async fn choose_source(links: &Links, member: &NodePlan, newcomer: &NodePlan) -> Result<bool> {
    let question = Question::ChooseSource(member.name.clone(), newcomer.name.clone());
    ask(links.plan(), member.machine, question, SLOW_QUESTION_LIMIT).await
}

/// Asks an etcd member's supervisor for [`etcd::unchecked_copy`].
pub async fn unchecked_copy(links: &Links, member: &NodePlan) -> Result<Option<String>> {
    ask_any_way(links, member.machine, Question::UncheckedCopy(member.name.clone()), SETTLED_LIMIT).await
}

/// Asks an etcd member's supervisor for [`etcd::has_deleted`].
pub async fn has_deleted(links: &Links, member: &NodePlan, key: &[u8]) -> Result<bool> {
    let key = Encrypted::new(&links.plan().key(EXCERPT_KEY), key.into())?;
    ask_any_way(links, member.machine, Question::Deleted(member.name.clone(), key), SLOW_QUESTION_LIMIT).await
}

/// Has a voter's supervisor run [`parting::keep_note`].
pub async fn keep_note(links: &Links, keeper: &NodePlan, note: Option<Note>) -> Result<()> {
    ask_any_way(links, keeper.machine, Question::KeepNote(keeper.name.clone(), note), MACHINE_LIMIT).await
}

/// Has a voter's supervisor run [`parting::find_note`] for another.
pub async fn find_note(
    links: &Links,
    keeper: &NodePlan,
    voter: &NodePlan,
    use_up: bool,
) -> Result<Option<Note>> {
    let question = Question::FindNote(keeper.name.clone(), voter.name.clone(), use_up);
    ask_any_way(links, keeper.machine, question, MACHINE_LIMIT).await
}

/// Fails only if a machine can't be reached. Its kernel connects even if its supervisor is busy or of an earlier release.
pub async fn view(plan: &Plan, machine: usize) -> Result<Option<View>> {
    let socket = exchange::connect(&plan.machines[machine].address(), VIEW_LIMIT).await?;
    Ok(exchange::ask_over(socket, Some(plan.key(KEY)), &Question::View, VIEW_LIMIT).await.unwrap_or(None))
}

/// Asks an etcd member's supervisor for its log from an index on.
pub async fn excerpt(links: &Links, member: &NodePlan, index: u64) -> Result<Excerpt> {
    let question = Question::Excerpt(member.name.clone(), index);
    let answer: Encrypted = ask_any_way(links, member.machine, question, SLOW_QUESTION_LIMIT).await?;
    Ok(Excerpt::decode(&*answer.decrypt(&links.plan().key(EXCERPT_KEY))?)?)
}

/// Asks a monitor's supervisor to run a Ceph query. It is not passed on, since another monitor's will do.
pub async fn ceph_query(plan: &Plan, monitor: &NodePlan, ceph_query: CephQuery) -> Result<Value> {
    // One that is paused would otherwise hold us up for the whole limit.
    ask::<bool>(plan, monitor.machine, Question::Settled(monitor.name.clone()), SETTLED_LIMIT).await?;
    ask(plan, monitor.machine, Question::CephQuery(ceph_query), SLOW_QUESTION_LIMIT).await
}

/// Goes through a neighbour if the direct link is broken. Otherwise one such link could keep a whole group from starting.
async fn ask_any_way<T: DeserializeOwned>(
    links: &Links,
    machine: usize,
    question: Question,
    limit: Duration,
) -> Result<T> {
    let plan = links.plan();
    let why = match ask(plan, machine, question.clone(), limit).await {
        Err(why) if why.is::<Unreachable>() => why,
        answer => return answer,
    };
    let relayed = Question::Relay(plan.machines[machine].name.clone(), Box::new(question));
    let relays = links.relays(machine).into_iter().take(RELAYS);
    let mut answers: FuturesUnordered<_> =
        relays.map(|relay| ask(plan, relay, relayed.clone(), limit)).collect();
    while let Some(answer) = answers.next().await {
        if answer.is_ok() {
            return answer;
        }
    }
    Err(why)
}

async fn ask<T: DeserializeOwned>(
    plan: &Plan,
    machine: usize,
    question: Question,
    limit: Duration,
) -> Result<T> {
    exchange::ask(&plan.machines[machine].address(), Some(plan.key(KEY)), &question, limit).await
}

/// Answers questions for ever.
pub async fn answer_all(
    listener: TcpListener,
    funnel: Funnel,
    plan: Arc<CurrentPlan>,
    nodes: Nodes,
    links: Arc<Links>,
    home: Arc<Home>,
) {
    let (surveys, ceph_queries) = (Semaphore::new(MAX_SURVEYS), CephQueries::default());
    let reporter = Arc::new(Reporter { plan, nodes, links, home, surveys, ceph_queries });
    let (mut silent, mut strangers) = (Newest::new(MAX_CALLERS), Newest::new(MAX_STRANGERS));
    let (mut supervisors, key) = (JoinSet::new(), reporter.plan.key(KEY));
    loop {
        tokio::select! {
            biased;
            Some(asked) = silent.tasks.join_next() => {
                let call = match asked {
                    Ok(Ok(Ok(Caller::Asks(call)))) => call,
                    Ok(Ok(Ok(Caller::WantsFunnel(socket)))) => {
                        if socket.peer_addr().is_ok_and(|it| etcd::funnels::admits(&reporter.plan, it.ip())) {
                            funnel.take(socket);
                        }
                        continue;
                    }
                    _ => continue,
                };
                while supervisors.try_join_next().is_some() || strangers.tasks.try_join_next().is_some() {}
                let is_authentic = call.is_authentic();
                let answer = timeout(SLOW_QUESTION_LIMIT, reporter.clone().answer(call));
                if !is_authentic {
                    strangers.spawn(answer);
                } else if supervisors.len() < MAX_CALLERS {
                    supervisors.spawn(answer);
                }
            }
            accepted = listener.accept() => match accepted {
                Ok((socket, _)) => silent.spawn(timeout(QUESTION_LIMIT, Caller::at(socket, key))),
                Err(_) => sleep(Duration::from_millis(100)).await,
            },
        }
    }
}

enum Caller {
    Asks(Call),
    WantsFunnel(TcpStream),
}

impl Caller {
    async fn at(socket: TcpStream, key: exchange::Key) -> Result<Self> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        if Funnel::is_meant(first[0]) {
            return Ok(Self::WantsFunnel(socket));
        }
        Call::receive(socket, key).await.map(Self::Asks)
    }
}

/// A bounded set of tasks in which the oldest makes way, so that nobody keeps others out by staying.
struct Newest<T> {
    tasks: JoinSet<T>,
    order: VecDeque<AbortHandle>,
    limit: usize,
}

impl<T: Send + 'static> Newest<T> {
    fn new(limit: usize) -> Self {
        Self { tasks: JoinSet::new(), order: VecDeque::new(), limit }
    }

    fn spawn(&mut self, task: impl Future<Output = T> + Send + 'static) {
        self.order.retain(|task| !task.is_finished());
        if self.order.len() >= self.limit {
            self.order.pop_front().inspect(|oldest| oldest.abort());
        }
        self.order.push_back(self.tasks.spawn(task));
    }
}

struct Reporter {
    plan: Arc<CurrentPlan>,
    nodes: Nodes,
    links: Arc<Links>,
    home: Arc<Home>,
    surveys: Semaphore,
    ceph_queries: CephQueries,
}

impl Reporter {
    async fn answer(self: Arc<Self>, call: Call) -> Result<()> {
        let is_local = call.is_local()?;
        match call.question()? {
            Question::Cluster => call.answer(self.cluster_health().await).await,
            Question::ExamineAll => call.answer(self.examine_all().await).await,
            Question::Refound => call.answer(self.refound(is_local).await).await,
            Question::Mend => call.answer(self.mend(is_local).await).await,
            Question::ConfigurationFile => {
                call.answer(self.plan.file.as_ref().context("`cluster up` has only one machine")).await
            }
            _ if !call.is_authentic() => {
                call.answer(Err::<(), _>(anyhow!("only a supervisor may ask that"))).await
            }
            Question::Settled(name) => {
                call.answer(self.node(&name).map(|it| it.state.borrow().settled)).await
            }
            Question::Current(name) => {
                call.answer(async { etcd::confirm_current(&*self.node(&name)?).await }.await).await
            }
            Question::ReplicaPosition(name) => {
                call.answer(async { self.node(&name)?.replica_position().await }.await).await
            }
            Question::RetiredPosition(name) => {
                call.answer(async { self.retired(&name)?.replica_position().await }.await).await
            }
            Question::Excerpt(name, index) => call.answer(self.excerpt(&name, index).await).await,
            Question::RefoundMember(name, generation, may_start) => {
                let refound =
                    async { generation::refound(&*self.node(&name)?, &generation, may_start).await };
                call.answer(refound.await).await
            }
            Question::CephQuery(ceph_query) => call.answer(self.ceph_query(ceph_query).await).await,
            Question::MendFrom(name) => {
                call.answer(async { etcd::kept::search_again(&*self.node(&name)?).await }.await).await
            }
            Question::Machine => call.answer(Ok(self.own_health().await)).await,
            Question::StolenTime => call.answer(etcd::steal::measure().await).await,
            Question::View => call.answer(Ok(self.links.view())).await,
            Question::Snapshot(name) => {
                call.answer(self.node(&name).and_then(|it| Ok(etcd::snapshot_index(&it.folder())?))).await
            }
            Question::ChooseSource(name, newcomer) => {
                call.answer(self.choose_source(&name, &newcomer).await).await
            }
            Question::UncheckedCopy(name) => {
                call.answer(self.node(&name).map(|it| etcd::unchecked_copy(&it.folder()))).await
            }
            Question::Deleted(name, key) => call.answer(self.has_deleted(&name, key).await).await,
            Question::KeepNote(name, note) => {
                call.answer(self.node(&name).map(|it| parting::keep_note(&it, note))).await
            }
            Question::FindNote(name, voter, use_up) => {
                call.answer(async { parting::find_note(&*self.node(&name)?, &voter, use_up).await }.await)
                    .await
            }
            Question::Relay(name, question) => call.answer(self.relay(&name, *question).await).await,
            Question::Examine => {
                let (date, nodes) = (SystemTime::now(), self.nodes.borrow().clone());
                call.answer(Ok((date, doctor::examine_nodes(&self.links.machine().name, &nodes).await))).await
            }
            Question::Retirements => call.answer(Ok(&self.plan.retirements)).await,
            Question::Consent(retirement, known) => {
                call.answer(self.plan.consent(retirement, known).await).await
            }
            Question::Retire(retirement) => call.answer(self.plan.learn(vec![retirement]).await).await,
            Question::Drain(machine, step) => {
                call.answer(async { step.run(&*self.monitor()?, &machine).await }.await).await
            }
        }
    }

    fn node(&self, name: &str) -> Result<Arc<Node>> {
        let found = self.nodes.borrow().iter().find(|node| node.me.name == name).cloned();
        // Whoever has not heard of a voter's retirement must not count on its disk.
        found.filter(|it| !self.plan.is_retired(it.me.machine)).context("its configuration has no such node")
    }

    /// A voter that this machine has had, and will never run again.
    fn retired(&self, name: &str) -> Result<Arc<Node>> {
        let voter = self.plan.retired_voter(name).context("it has not heard of its retirement")?;
        ensure!(self.nodes.borrow().is_empty(), "it is still stopping its nodes");
        let (plan, links, home) = (self.plan.clone(), self.links.clone(), self.home.clone());
        Ok(Arc::new(Node::new(plan, voter.clone(), links, home, PathBuf::new())))
    }

    fn monitor(&self) -> Result<Arc<Node>> {
        let found = self.nodes.borrow().iter().find(|node| node.me.role == Role::Mon).cloned();
        found.context("its configuration has no monitor")
    }

    async fn refound(&self, is_local: bool) -> Result<Vec<usize>> {
        ensure!(
            is_local,
            "a lost group is replaced only from one of the cluster's machines, with its --supervisor"
        );
        let _turns = self.surveys.acquire_many(MAX_SURVEYS as u32).await?;
        generation::refound_lost_groups(&self.links).await
    }

    async fn mend(&self, is_local: bool) -> Result<Mended> {
        ensure!(
            is_local,
            "earlier stores are searched only from one of the cluster's machines, with its --supervisor"
        );
        let _turn = self.surveys.acquire().await?;
        let members = self.plan.nodes.iter().filter(|node| matches!(node.role, Role::Etcd { .. }));
        let asked = members.map(async |member| {
            let answer = ask_any_way(
                &self.links,
                member.machine,
                Question::MendFrom(member.name.clone()),
                SEARCH_LIMIT,
            );
            answer.await.with_context(|| format!("the earlier stores of {} were not searched", member.name))
        });
        let mut mended = Mended::default();
        for answer in join_all(asked).await {
            match answer {
                Ok::<Vec<_>, _>(put_back) => mended.put_back.extend(put_back),
                Err(why) => mended.problems.push(format!("{why:#}")),
            }
        }
        Ok(mended)
    }

    async fn excerpt(&self, member: &str, index: u64) -> Result<Encrypted> {
        let folder = self.retired(member).or_else(|_| self.node(member))?.folder();
        let excerpt = tokio::task::spawn_blocking(move || etcd::excerpt(&folder, index)).await??;
        Encrypted::new(&self.plan.key(EXCERPT_KEY), excerpt.encode_to_vec())
    }

    async fn has_deleted(&self, member: &str, key: Encrypted) -> Result<bool> {
        let (folder, key) = (self.node(member)?.folder(), key.decrypt(&self.plan.key(EXCERPT_KEY))?);
        Ok(tokio::task::spawn_blocking(move || etcd::has_deleted(&folder, &key)).await??)
    }

    async fn choose_source(&self, member: &str, newcomer: &str) -> Result<bool> {
        let node = self.node(member)?;
        let newcomer = self.plan.peers(&node.me).find(|peer| peer.name == newcomer);
        etcd::refill::choose_source(&node, newcomer.context("its group has no such member")?).await
    }

    async fn ceph_query(&self, ceph_query: CephQuery) -> Result<Value> {
        self.ceph_queries.run(ceph_query, &*self.monitor()?).await
    }

    async fn own_health(&self) -> Vec<Health> {
        let nodes = self.nodes.borrow().clone();
        let troubles = join_all(nodes.iter().map(|node| node.trouble())).await;
        let mut health: Vec<_> = nodes
            .iter()
            .zip(troubles)
            .map(|(it, trouble)| Health {
                warning: etcd::kept::describe(&it.folder()),
                ..Health::new(&self.plan, &it.me, trouble)
            })
            .collect();
        if let Some(fault) = self.links.fault() {
            let machine = self.links.machine();
            let (address, trouble) = (machine.address(), Some(fault.to_string()));
            health.insert(0, Health { address, trouble, ..Health::of(&machine.name, "machine") });
        }
        health
    }

    async fn relay(&self, name: &str, question: Question) -> Result<Value> {
        ensure!(!self.links.is_silent(name), "it is silent here too");
        let machine = self.plan.machines.iter().position(|machine| machine.name == name);
        ask(&self.plan, machine.context("no such machine")?, question, SLOW_QUESTION_LIMIT).await
    }

    async fn cluster_health(&self) -> Result<Vec<Health>> {
        let _turn = self.surveys.acquire().await?;
        let machines = (0..self.plan.machines.len()).filter(|machine| !self.plan.is_retired(*machine));
        let machines = machines.map(|machine| self.machine_health(machine));
        let mut health = join_all(machines).await.concat();
        for machine in (0..self.plan.machines.len()).filter(|machine| self.plan.is_retired(*machine)) {
            let (machine, warning) =
                (&self.plan.machines[machine], Some("can be removed from the configuration".into()));
            health.push(Health {
                address: config::server_address(machine),
                warning,
                ..Health::of(&machine.name, "retired")
            });
        }
        let warn = |warning| Health { warning: Some(warning), ..Health::of("warning", "configuration") };
        health.extend(self.plan.warnings().into_iter().map(warn));
        Ok(health)
    }

    async fn examine_all(&self) -> Result<Vec<Health>> {
        let _turn = self.surveys.acquire().await?;
        let machines = (0..self.plan.machines.len()).filter(|machine| !self.plan.is_retired(*machine));
        let mut findings = join_all(machines.map(|machine| self.examine(machine))).await.concat();
        let unwise = |warning| Health { trouble: Some(warning), ..Health::of("cluster", "configuration") };
        findings.extend(self.plan.warnings().into_iter().map(unwise));
        Ok(findings)
    }

    async fn examine(&self, machine: usize) -> Vec<Health> {
        let (name, asked) = (&self.plan.machines[machine].name, SystemTime::now());
        match ask_any_way(&self.links, machine, Question::Examine, MACHINE_LIMIT).await {
            Ok((told, rest)) => {
                [vec![doctor::examine_clock(name, asked, told, SystemTime::now())], rest].concat()
            }
            Err(why) => vec![Health { trouble: Some(format!("{why:#}")), ..Health::of(name, "answer") }],
        }
    }

    async fn machine_health(&self, machine: usize) -> Vec<Health> {
        let (plan, links) = (&self.plan, &self.links);
        ask_any_way(links, machine, Question::Machine, MACHINE_LIMIT).await.unwrap_or_else(|why| {
            let trouble =
                format!("may be down: machine {} gives no report ({why:#})", plan.machines[machine].name);
            let nodes = plan.nodes.iter().filter(|node| node.machine == machine);
            nodes.map(|node| Health::new(plan, node, Some(trouble.clone()))).collect()
        })
    }
}
