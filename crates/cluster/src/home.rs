//! A machine's data folder, apart from its nodes' disks: the lock, the keys, the settings and the logs.
//!
//! The supervisor runs even if none of that can be written. Its nodes then stay down, but it says so, and gives word
//! of their disks, without which the rest of their groups could not start.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use crate::retirement::CurrentPlan;
use crate::{cell, ceph, files, secret};

pub struct Home {
    plan: Arc<CurrentPlan>,
    machine: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lock: Option<File>,
    /// How many retirements the settings allow for, once they are written.
    written: Option<usize>,
}

impl Home {
    /// Fails only if the folder belongs to another supervisor or to another cell.
    pub fn open(plan: Arc<CurrentPlan>, machine: usize) -> Result<Arc<Self>> {
        let here = &plan.machines[machine];
        let lock = File::open(here.data.join("lock")).ok().map(|_| files::lock(&here.data)).transpose()?;
        cell::check_unmoved(here)?;
        let home = Self { plan, machine, state: Mutex::new(State { lock, written: None }) };
        if let Err(why) = home.prepare() {
            tracing::warn!("no node can start here yet: {why:#}");
        }
        Ok(Arc::new(home))
    }

    /// Writes whatever a node needs in order to start, and is not there yet.
    pub fn prepare(&self) -> Result<()> {
        let (here, mut state) = (&self.plan.machines[self.machine], self.state.lock());
        files::create_private_folder(&here.data.join("logs"))?;
        if state.lock.is_none() {
            state.lock = Some(files::lock(&here.data)?);
        }
        let retirements = Some(self.plan.retirements.len());
        if state.written != retirements || !here.keys().exists() {
            state.written = None;
            cell::record(here)?;
            secret::issue(&self.plan, here)?;
            ceph::configure(self.plan.cell(self.machine), here)?;
            state.written = retirements;
        }
        Ok(())
    }

    /// Lets another supervisor have the folder.
    pub fn unlock(&self) {
        self.state.lock().lock = None;
    }
}
