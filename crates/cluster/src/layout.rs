//! Writing a configuration from a list of machines: which cell each is in, and what it runs.

use std::cmp::Reverse;
use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use crate::config::{self, MachineConfig};
use crate::hosts;
use crate::plan::VOTERS;

/// A machine with this many cores has room for a server beside etcd and a monitor.
const LARGE_CORES: u16 = 4;
/// In a smaller cell every machine is needed for everything.
const SMALLEST_DIVIDED_CELL: usize = 9;

/// The machines that an etcd group on so many cores serves with room to spare. Thirty also give Ceph's monitors little to do, and
/// eleven leave eight servers. journal/funnels.md has the figures.
fn usual_cell_size(voters_cores: u16) -> usize {
    match voters_cores {
        ..=1 => 11,
        2..LARGE_CORES => 16,
        _ => 30,
    }
}

/// How to divide machines into cells.
pub struct Layout {
    /// A cell gets at least this many machines, and fewer than twice as many. By default that goes by its voters' cores.
    pub cell_size: Option<usize>,
}

/// One line of the list.
struct Listed {
    name: String,
    host: String,
    rack: String,
    cores: u16,
    disks: u8,
}

#[derive(Serialize)]
struct Machines {
    machine: Vec<MachineConfig>,
}

impl Layout {
    /// Adds new cells to a configuration, which may have no machines yet. Nothing that it has is changed.
    ///
    /// Each line of the list is `NAME ADDRESS RACK CORES [DISKS]`.
    pub fn extend(&self, configuration: &str, list: &str) -> Result<String> {
        let lines = list.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
        let parse = |line| Listed::parse(line).with_context(|| format!("cannot use the line {line:?}"));
        let listed: Vec<_> = lines.filter(|line| !line.is_empty()).map(parse).collect::<Result<_>>()?;
        ensure!(listed.len() >= VOTERS, "list at least three machines");

        let (first_cell, first_group) = config::next_cell_and_group(configuration)?;
        let mut machine = Vec::new();
        for (number, members) in self.divide(listed).into_iter().enumerate() {
            let next = |first: usize| u8::try_from(first + number).context("there are too many cells");
            machine.extend(give_roles(members, next(first_cell)?, next(first_group)?));
        }
        let extended = format!("{}\n\n{}", configuration.trim_end(), toml::to_string(&Machines { machine })?);
        config::parse(&extended)?;
        Ok(extended)
    }

    /// Where large machines are few, it makes fewer and larger cells. Then all voters are large, and one large machine in eight
    /// is left free of etcd for the busiest databases.
    fn count_cells(&self, listed: &[Listed]) -> usize {
        let size_for = |cores| self.cell_size.unwrap_or(usual_cell_size(cores)).max(VOTERS);
        let count_for = |cores| (listed.len() / size_for(cores)).max(1);
        let count_with = |cores| listed.iter().filter(|it| it.cores >= cores).count();
        let (size, most, large) = (size_for(LARGE_CORES), count_for(LARGE_CORES), count_with(LARGE_CORES));
        let is_enough = |count: &usize| listed.len() <= count * (size + size / 2);
        [large - large / 8, large]
            .map(|voters| most.min(voters / VOTERS))
            .into_iter()
            .find(is_enough)
            .unwrap_or_else(|| count_for(if count_with(2) >= VOTERS * count_for(2) { 2 } else { 1 }))
    }

    /// The first three of each cell are its voters. The rest are dealt out, so that all cells get their share of
    /// each size and each rack.
    fn divide(&self, mut listed: Vec<Listed>) -> Vec<Vec<Listed>> {
        let count = self.count_cells(&listed);
        let mut cells: Vec<Vec<Listed>> = (0..count).map(|_| Vec::new()).collect();
        for cell in &mut cells {
            for _ in 0..VOTERS {
                let merit = |machine: &Listed| {
                    let is_apart = cell.iter().all(|voter| voter.rack != machine.rack);
                    let alike =
                        listed.iter().filter(|it| it.cores == machine.cores && it.rack == machine.rack);
                    (is_apart, machine.cores, alike.count())
                };
                let best = (0..listed.len()).min_by_key(|index| Reverse(merit(&listed[*index])));
                cell.push(listed.remove(best.expect("there are three machines for each cell")));
            }
        }
        listed.sort_by_key(|machine| (Reverse(machine.cores), machine.rack.clone()));
        for (place, machine) in listed.into_iter().enumerate() {
            cells[place % count].push(machine);
        }
        cells
    }
}

/// Where there are enough others, voters are spared an OSD, which would delay their writes.
fn give_roles(members: Vec<Listed>, cell: u8, group: u8) -> Vec<MachineConfig> {
    let racks = |machines: &[Listed]| {
        machines.iter().filter(|it| it.disks > 0).map(|it| &it.rack).collect::<HashSet<_>>().len().min(VOTERS)
    };
    let is_divided = members.len() >= SMALLEST_DIVIDED_CELL && racks(&members[VOTERS..]) == racks(&members);
    let configure = |(place, machine): (usize, Listed)| {
        let votes = place < VOTERS;
        let is_spared = votes && is_divided;
        MachineConfig {
            name: machine.name,
            host: machine.host,
            rack: Some(machine.rack),
            cell,
            former_cell: None,
            port: None,
            data: None,
            server: !is_spared || machine.cores >= LARGE_CORES,
            groups: if votes { vec![group] } else { Vec::new() },
            monitor: votes,
            osds: if is_spared { 0 } else { machine.disks },
        }
    };
    members.into_iter().enumerate().map(configure).collect()
}

impl Listed {
    fn parse(line: &str) -> Result<Self> {
        let (name, host, rack, cores, disks) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            [name, host, rack, cores] => (name, host, rack, cores, "1"),
            [name, host, rack, cores, disks] => (name, host, rack, cores, disks),
            _ => bail!("write NAME ADDRESS RACK CORES [DISKS]"),
        };
        let (host, cores, disks) = (hosts::parse(host)?, cores.parse()?, disks.parse()?);
        Ok(Self { name: name.into(), host, rack: rack.into(), cores, disks })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::plan::Role;

    const LAYOUT: Layout = Layout { cell_size: None };
    const EMPTY: &str = "name = \"test\"";

    /// One in ten is large, and `rack` says where each stands.
    fn list(numbers: Range<usize>, rack: impl Fn(usize) -> usize) -> String {
        let cores = |n: usize| if n.is_multiple_of(10) { 4 } else { 1 };
        numbers.map(|n| format!("m{n} 10.0.{}.{} r{} {}\n", n / 250, n % 250, rack(n), cores(n))).collect()
    }

    #[test]
    fn a_thousand_machines_make_small_cells_that_each_survive_a_rack() {
        for rack in [|n| n / 10, |n| n / 40, |n| n % 3] {
            let plan = config::parse(&LAYOUT.extend(EMPTY, &list(0..1000, rack)).unwrap()).unwrap();
            assert_eq!(plan.warnings(), Vec::<String>::new());
            assert_eq!(plan.etcd_groups().len(), 29);
            assert!((0..1000).all(|machine| (33..=34).contains(&plan.neighbours(machine).len())));
            assert!(plan.with_role(Role::Mon).all(|voter| plan.machines[voter.machine].name.ends_with('0')));
            for server in plan.with_role(Role::Server) {
                assert_eq!(plan.home(server), usize::from(plan.machines[server.machine].cell));
            }
        }
    }

    #[test]
    fn some_large_machines_are_left_for_the_busiest_databases_and_every_voter_is_large() {
        let plan = config::parse(&LAYOUT.extend(EMPTY, &list(0..700, |n| n % 7)).unwrap()).unwrap();
        let on_large =
            |role| plan.with_role(role).filter(|it| plan.machines[it.machine].name.ends_with('0')).count();
        assert_eq!((plan.etcd_groups().len(), on_large(Role::Mon), on_large(Role::Server)), (20, 60, 70));
        assert_eq!(plan.warnings(), Vec::<String>::new());
    }

    #[test]
    fn small_voters_get_small_cells() {
        let count_cells = |cores: fn(usize) -> u16| {
            let line = |n| format!("m{n} 10.0.{}.{} r{} {}\n", n / 250, n % 250, n % 6, cores(n));
            let list = String::from_iter((0..350).map(line));
            config::parse(&LAYOUT.extend(EMPTY, &list).unwrap()).unwrap().etcd_groups().len()
        };
        assert_eq!([count_cells(|_| 1), count_cells(|_| 2), count_cells(|_| 4)], [31, 21, 11]);
        assert_eq!(count_cells(|n| if n < 3 { 8 } else { 2 }), 21);
    }

    #[test]
    fn any_number_of_machines_spans_three_racks_or_is_warned_of() {
        for count in VOTERS..70 {
            for racks in 1..=4 {
                let plan = config::parse(&LAYOUT.extend(EMPTY, &list(0..count, |n| n % racks)).unwrap());
                assert_eq!(plan.unwrap().warnings().is_empty(), racks >= VOTERS, "{count} in {racks}");
            }
        }
    }

    #[test]
    fn more_machines_make_new_cells_and_leave_the_old_alone() {
        let old = include_str!("../../../deploy/cluster.toml");
        let new = LAYOUT.extend(old, &list(100..160, |n| n % 5)).unwrap();
        assert!(new.starts_with(old));
        let (old, new) = (config::parse(old).unwrap(), config::parse(&new).unwrap());
        assert_eq!(new.packs("a").unwrap().lines().next(), old.packs("a").as_deref());
        assert_eq!(new.packs("a").unwrap().lines().count(), 3);
        assert!(LAYOUT.extend(EMPTY, "a 10.0.0.1 r1").unwrap_err().to_string().contains("a 10.0.0.1 r1"));
    }
}
