//! A cell is written only where its mark is, and read wherever its packs are, however far its retirement has come.

use std::fs;
use std::path::PathBuf;
use std::process::Output;

use pagefold_tests::{Pagefold, Sql, binary, files_in};

use crate::cells::group_of;
use crate::own_etcd::{OwnEtcd, small_etcd};

/// Three etcd groups, and a folder for any number of cells.
pub struct Site {
    groups: [OwnEtcd; 3],
    pub folder: tempfile::TempDir,
}

impl Site {
    pub fn new() -> Self {
        Self { groups: [(); 3].map(|()| small_etcd()), folder: tempfile::tempdir().unwrap() }
    }

    fn cell(&self, number: usize) -> PathBuf {
        self.folder.path().join(number.to_string())
    }

    pub fn serve(&self, cells: [usize; 3], home: &str) -> Pagefold {
        let packs = cells.map(|it| self.cell(it).display().to_string()).join("\n");
        let mut options = vec!["--packs", &packs, "--home", home, "--disk-cache=1GB"];
        options.extend(self.groups.iter().flat_map(|group| ["--etcd", &group.url]));
        Pagefold::serve_with(&options)
    }
}

pub fn attempt(pagefold: &Pagefold, command: &str) -> Output {
    pagefold.client(binary()).env("PAGEFOLD_TIMEOUT", "3").args(command.split(' ')).output().unwrap()
}

pub fn run(pagefold: &Pagefold, command: &str) -> String {
    pagefold.command(&Vec::from_iter(command.split(' ')))
}

fn create_in(pagefold: &Pagefold, group: u64) -> String {
    let names = (0..).map(|number| format!("shop{number}"));
    let name = (names.inspect(|name| _ = pagefold.command(&["create", name])))
        .find(|name| group_of(pagefold, name) == group)
        .unwrap();
    pagefold.open(&name).run("CREATE TABLE t AS SELECT randomblob(2000000) AS v");
    name
}

#[test]
fn a_copy_of_a_cells_mark_in_the_first_cell_does_not_hide_a_missing_mount() {
    let site = Site::new();
    let pagefold = site.serve([0, 1, 2], "1");
    let name = create_in(&pagefold, 1);
    // As a retirement leaves it, if the successor is down when that is cancelled.
    for mark in files_in(&site.cell(1).join("marks")) {
        let copy = site.cell(0).join(mark.strip_prefix(site.cell(1)).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(mark, copy).unwrap();
    }
    run(&pagefold, &format!("gc {name}"));
    fs::rename(site.cell(1), site.cell(9)).unwrap();
    fs::create_dir_all(site.cell(1)).unwrap();
    pagefold.open(&name).run("INSERT INTO t VALUES (1)");
    assert!(!attempt(&pagefold, &format!("gc {name}")).status.success());
    assert!(files_in(&site.cell(1)).iter().all(|file| file.extension().is_none_or(|it| it != "pack")));
}

#[test]
fn no_cell_is_retired_into_a_bare_mount_point() {
    let site = Site::new();
    let mounted = site.serve([0, 1, 2], "1");
    create_in(&mounted, 1);
    let unmounted = site.serve([0, 9, 2], "0");
    assert!(!attempt(&unmounted, "cluster retire-cell 2 --into 1").status.success());
    assert!(!site.cell(2).join("closed").exists());
}

#[test]
fn a_successor_is_not_retired_and_no_change_is_passed_on_to_its_bare_mount_point() {
    let site = Site::new();
    let pagefold = site.serve([0, 1, 2], "2");
    let name = create_in(&pagefold, 2);
    run(&pagefold, &format!("drop {name} --yes"));
    run(&pagefold, "cluster retire-cell 2 --into 1");
    for second in ["cluster retire-cell 1 --into 0", "cluster retire-cell 2 --into 0"] {
        let said = String::from_utf8(attempt(&pagefold, second).stderr).unwrap();
        assert!(said.contains("cell 2 is being retired into cell 1"), "{said}");
    }
    fs::rename(site.cell(1), site.cell(9)).unwrap();
    fs::create_dir_all(site.cell(1)).unwrap();
    assert!(!attempt(&pagefold, &format!("drop {name} --forever --yes")).status.success());
}

#[test]
fn a_server_with_the_old_cells_reads_what_one_with_the_new_has_stored() {
    let site = Site::new();
    let mut old = site.serve([0, 1, 2], "2");
    run(&old, "cluster retire-cell 2 --into 1");
    old.stop();
    let mut new = site.serve([0, 1, 1], "2");
    let name = create_in(&new, 2);
    new.stop();
    old.start();
    assert_eq!(old.open(&name).number("SELECT length(hex(v)) FROM t"), 4_000_000);
    run(&old, &format!("verify {name}"));
}

#[test]
fn a_database_does_without_a_cell_that_it_has_left() {
    let site = Site::new();
    let pagefold = site.serve([0, 1, 2], "0");
    let name = create_in(&pagefold, 0);
    for command in ["move NAME --cell 1", "move NAME --cell 0", "gc NAME --purge"] {
        run(&pagefold, &command.replace("NAME", &name));
    }
    fs::rename(site.cell(1), site.cell(9)).unwrap();
    // It leads to itself, so every call fails.
    std::os::unix::fs::symlink(site.cell(1), site.cell(1)).unwrap();
    pagefold.open(&name).run("INSERT INTO t VALUES (1)");
    run(&pagefold, &format!("gc {name} --purge"));
}

#[test]
fn a_smaller_cluster_releases_the_packs_that_had_been_moved() {
    let site = Site::new();
    let mut old = site.serve([0, 1, 1], "0");
    let name = create_in(&old, 0);
    run(&old, &format!("move {name} --cell 1"));
    run(&old, &format!("drop {name} --yes"));
    run(&old, "cluster retire-cell 1 --into 0");
    old.stop();
    let new = Pagefold::serve_with(&["--packs", site.cell(0).to_str().unwrap()]);
    run(&new, "recover --yes");
    assert!(!files_in(&site.cell(0).join("guests")).is_empty());
    run(&new, &format!("drop {name} --forever --yes"));
    run(&new, "recover --release --yes");
    assert!(files_in(&site.cell(0)).iter().all(|file| !file.starts_with(site.cell(0).join("guests"))));
}
