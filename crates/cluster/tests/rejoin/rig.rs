//! A cluster's stores under a real supervisor, and ways to hurt them from outside.

use std::cell::RefCell;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use pagefold_cluster::{Health, Local, Plan, Supervisor, survey};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

/// Generous, since a loaded machine must not fail a test.
const TIMEOUT: Duration = Duration::from_secs(240);

pub struct Rig {
    pub plan: Plan,
    supervisor: Option<Supervisor>,
    folder: TempDir,
}

impl Rig {
    /// Starts one etcd group, or else Ceph, and no server.
    pub async fn start(etcd: bool) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let packs = etcd.then(|| folder.path().join("packs").display().to_string());
        let plan = Local { data: folder.path().into(), groups: etcd.into(), packs, ..Local::default() }
            .plan()
            .unwrap();
        let mut rig = Self { plan, supervisor: None, folder };
        rig.power_on().await;
        rig.until_well().await;
        rig
    }

    pub async fn power_on(&mut self) {
        let supervisor = Supervisor::start(self.plan.clone(), Local::MACHINE, "pagefold".as_ref());
        self.supervisor = Some(supervisor.await.unwrap());
    }

    /// Kills every node at once, and stops the supervisor.
    pub async fn power_off(&mut self) {
        self.nodes()
            .iter()
            .filter(|node| node["running"] == true)
            .for_each(|node| signal(node, Signal::KILL));
        self.supervisor.take().unwrap().stop().await;
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The first of a node's ports.
    pub fn port(&self, name: &str) -> u16 {
        self.node(name)["address"].as_str().unwrap().rsplit(':').next().unwrap().parse().unwrap()
    }

    pub fn signal(&self, name: &str, which: Signal) {
        signal(&self.node(name), which);
    }

    /// Copies a node's disk as it is now.
    pub fn back_up(&self, name: &str) {
        self.signal(name, Signal::STOP);
        let mut copy = Command::new("cp");
        copy.args(["-a", "--sparse=always"]).arg(self.path(name)).arg(self.path(&format!("{name}.backup")));
        assert!(copy.status().unwrap().success());
        self.signal(name, Signal::CONT);
    }

    /// Gives a node that is paused or down its backup, or an empty disk if it has none.
    pub fn swap_disk(&self, name: &str) {
        fs::remove_dir_all(self.path(name)).unwrap();
        let _ = fs::rename(self.path(&format!("{name}.backup")), self.path(name));
    }

    /// Mixes up the disks of two nodes that are down.
    pub fn exchange_disks(&self, first: &str, second: &str) {
        renameat_with(CWD, self.path(first), CWD, self.path(second), RenameFlags::EXCHANGE).unwrap();
    }

    /// Waits until so many more processes of a node have been started.
    pub async fn until_started_again(&self, name: &str, times: usize) {
        for _ in 0..times {
            let last = self.node(name)["pid"].clone();
            until(async || if self.node(name)["pid"] == last { Err("it is not started") } else { Ok(()) })
                .await;
        }
    }

    /// Lets a node start as its engine would if left alone.
    pub fn lift_rule(&self, name: &str) {
        fs::write(self.path(&format!("{name}.override")), "").unwrap();
    }

    /// Kills nodes, and waits until the supervisor has noticed.
    pub async fn crash(&self, names: &[&str]) {
        let before: Vec<_> = names.iter().map(|name| self.node(name)).collect();
        before.iter().for_each(|node| signal(node, Signal::KILL));
        for (name, before) in names.iter().zip(before) {
            until(async || if self.node(name) == before { Err("it lives") } else { Ok(()) }).await;
        }
    }

    pub async fn trouble(&self, name: &str) -> Option<String> {
        self.survey().await.into_iter().find(|node| node.name == name).unwrap().trouble
    }

    /// Waits until a node is in trouble that has these words.
    pub async fn until_told(&self, name: &str, words: &str) {
        self.until_all_are_told(&[name], words).await;
    }

    /// The same for each of several nodes, with one survey for all. While Ceph is stuck, each takes eight seconds.
    pub async fn until_all_are_told(&self, names: &[&str], words: &str) {
        let untold = RefCell::new(names.to_vec());
        until(async || {
            let mut nodes = self.survey().await;
            nodes.retain(|node| names.contains(&node.name.as_str()));
            let told = nodes.iter().filter(|node| node.trouble.as_ref().is_some_and(|it| it.contains(words)));
            untold.borrow_mut().retain(|name| told.clone().all(|node| node.name != *name));
            if untold.borrow().is_empty() { Ok(()) } else { Err(nodes) }
        })
        .await;
    }

    pub async fn until_a_file_has(&self, name: &str, text: &str) {
        let has_text = |file: Vec<u8>| file.windows(text.len()).any(|window| window == text.as_bytes());
        until(async || fs::read(self.path(name)).is_ok_and(has_text).then_some(()).ok_or(text)).await;
    }

    pub async fn until_well(&self) {
        until(async || {
            let troubled: Vec<_> =
                self.survey().await.into_iter().filter(|node| node.trouble.is_some()).collect();
            if troubled.is_empty() { Ok(()) } else { Err(troubled) }
        })
        .await;
    }

    async fn survey(&self) -> Vec<Health> {
        until(async || survey(&self.plan.supervisor(Local::MACHINE).unwrap()).await).await
    }

    fn node(&self, name: &str) -> Value {
        self.nodes().into_iter().find(|node| node["name"] == name).unwrap()
    }

    fn nodes(&self) -> Vec<Value> {
        serde_json::from_slice(&fs::read(self.path("nodes.json")).unwrap()).unwrap()
    }
}

fn signal(node: &Value, signal: Signal) {
    let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, signal).unwrap();
    if signal == Signal::STOP {
        // Its other threads go on working until each is scheduled. It is our child, so we can wait for that.
        waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)
            .unwrap();
    }
}

/// Tries until it works.
pub async fn until<T, E: std::fmt::Debug>(attempt: impl AsyncFn() -> Result<T, E>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(why) => assert!(Instant::now() < deadline, "gave up waiting: {why:#?}"),
        }
        sleep(Duration::from_millis(200)).await;
    }
}
