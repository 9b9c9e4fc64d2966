//! A cell: some tens of machines with a Ceph and etcd groups of their own. It needs nothing from any other.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use uuid::Uuid;

use crate::files;
use crate::plan::{Machine, NodePlan, Plan, Role, VOTERS};

/// With more machines than this, Ceph's work for each becomes noticeable, and so does a fault's reach.
pub const LARGEST_CELL: usize = 64;

/// Earlier releases know only this one, in which a flipped bit names another cell.
const PLAIN_MARK: &str = "cell";
const CHECKED_MARK: &str = "cell.checked";

/// One cell's part of a plan.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub plan: &'a Plan,
    pub number: u8,
}

impl<'a> Cell<'a> {
    /// What its Ceph is known by. A cluster from before there were cells is the first.
    pub fn id(self) -> Uuid {
        if self.number == 0 { self.plan.id } else { Uuid::new_v5(&self.plan.id, &[self.number]) }
    }

    /// Indexes into [`Plan::machines`].
    pub fn machines(self) -> impl Iterator<Item = usize> {
        let is_in =
            move |it: &usize| self.plan.machines[*it].cell == self.number && !self.plan.is_retired(*it);
        (0..self.plan.machines.len()).filter(is_in)
    }

    pub fn with_role(self, role: Role) -> impl Iterator<Item = &'a NodePlan> {
        self.plan.with_role(role).filter(move |node| self.plan.machines[node.machine].cell == self.number)
    }

    /// How many machines have a node with this role.
    pub fn machines_with(self, role: Role) -> usize {
        self.with_role(role).map(|node| node.machine).collect::<BTreeSet<_>>().len()
    }

    /// How many racks have one. None do unless racks are named.
    pub fn racks_with(self, role: Role) -> usize {
        let racks = self.with_role(role).filter_map(|node| self.plan.machines[node.machine].rack.as_ref());
        racks.collect::<BTreeSet<_>>().len()
    }

    /// Whether each copy of a pack can be in another rack.
    pub fn spans_racks(self) -> bool {
        self.racks_with(Role::Osd) >= VOTERS
    }

    /// The etcd groups whose databases have their packs here.
    pub fn groups(self) -> Vec<usize> {
        (0..self.plan.count_groups())
            .filter(|group| self.plan.cell_of(*group).number == self.number)
            .collect()
    }

    /// What the loss of one rack could take, and what else is unwise.
    pub fn warnings(self) -> Vec<String> {
        let (number, mut warnings) = (self.number, Vec::new());
        let groups =
            self.groups().into_iter().map(|it| (Role::Etcd { group: it }, format!("etcd group {it}")));
        let ceph = [(Role::Mon, "the monitors"), (Role::Osd, "each pack's copies")];
        for (role, what) in groups.chain(ceph.map(|(role, what)| (role, format!("{what} in cell {number}"))))
        {
            let racks = self.racks_with(role);
            if (1..VOTERS).contains(&racks) {
                warnings.push(format!("{what} should span three racks, not {racks}"));
            }
        }
        let machines = self.machines_with(Role::Osd);
        if machines > LARGEST_CELL {
            warnings.push(format!(
                "cell {number} has OSDs on {machines} machines; add further ones as new cells"
            ));
        }
        warnings
    }
}

/// Fails if a machine's data belongs to another cell. Its etcd groups' packs would be looked for in the wrong place.
pub fn check_unmoved(machine: &Machine) -> Result<()> {
    let mark = machine.data.join(PLAIN_MARK);
    let text = match files::read_checked(&machine.data.join(CHECKED_MARK))? {
        None => files::read_text(&mark)?,
        checked => checked,
    };
    let recorded = text.and_then(|text| text.trim().parse().ok());
    // The previous release had one cell, and left no mark.
    let was = recorded
        .or((!files::exists(&mark)? && files::may_exist(&machine.data.join("nodes.json"))).then_some(0));
    if let Some(was) = was {
        let (folder, cell) = (machine.data.display(), machine.cell);
        ensure!(
            was == cell || machine.former_cell == Some(was),
            "the data in {folder} belongs to cell {was}, and cannot move to cell {cell}. Once `pagefold cluster retire-cell` has emptied the one into the other, give the machine `former_cell = {was}`"
        );
    }
    Ok(())
}

/// Notes in a machine's folder which cell it belongs to.
pub fn record(machine: &Machine) -> Result<()> {
    check_unmoved(machine)?;
    files::write_checked(&machine.data.join(CHECKED_MARK), &machine.cell.to_string())?;
    files::replace(&machine.data.join(PLAIN_MARK), machine.cell.to_string().as_bytes())
}
