//! A local file whose commit is in doubt is barred to every SQLite, until the cluster or the operator has settled it.
//!
//! `strace` kills the writer before a chosen system call, or has that call fail.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output, Stdio};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, binary, extension, output};

use crate::run::complaint;

/// It adds a row to the database and to two local files, and only locks a third. The shell stops at an error.
const ORDER: &str = "BEGIN IMMEDIATE; INSERT INTO t VALUES (1); INSERT INTO one.t VALUES (1); INSERT INTO two.t VALUES (1); COMMIT";
const FILES: [&str; 2] = ["one.db", "other/two.db"];

/// A database, and a folder of the same name with its local files.
struct Site<'a>(&'a Pagefold, String);

impl<'a> Site<'a> {
    fn new(pagefold: &'a Pagefold, name: &str) -> Self {
        pagefold.open(name).run("CREATE TABLE t(n)");
        fs::create_dir_all(pagefold.path(name).join("other")).unwrap();
        let site = Self(pagefold, name.into());
        for file in FILES.into_iter().chain(["idle.db"]) {
            output(site.command("sqlite3").args([file, "CREATE TABLE t(n)"]));
        }
        site
    }

    fn command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = self.0.client(program);
        command.current_dir(self.0.path(&self.1));
        command
    }

    /// The writer, with a `fault` in the words of `strace -e inject=`.
    fn writer(&self, mode: &str, fault: &str) -> Command {
        let mut strace = self.command("strace");
        let call = fault.split(':').next().unwrap();
        strace.args([
            "-o/dev/null",
            &format!("-etrace={call}"),
            &format!("-einject={fault}"),
            "sqlite3",
            "-bail",
            ":memory:",
        ]);
        strace.args([
            format!(".load {}", extension().display()),
            format!(".open file:{}?vfs=pagefold", self.1),
        ]);
        for (file, schema) in [("one.db", "one"), ("idle.db", "idle"), ("other/two.db", "two")] {
            strace.arg(format!("ATTACH './{file}' AS {schema}; PRAGMA {schema}.journal_mode = {mode}"));
        }
        strace.args([ORDER, ORDER]);
        strace
    }

    /// Leaves the first transaction in doubt, with its voucher written. The cluster has saved it or has not.
    fn crash(&self, is_saved: bool) {
        let is_reached = |when| {
            let call = if is_saved { "?unlink,unlinkat" } else { "fdatasync" };
            self.writer("DELETE", &format!("{call}:signal=KILL:when={when}")).output().unwrap();
            let has_voucher =
                self.contents().values().any(|it| String::from_utf8_lossy(it).contains("pagefold-commit"));
            if !has_voucher {
                FILES.iter().for_each(|file| _ = self.with_extension(file));
            }
            has_voucher
        };
        assert!((1..50).any(is_reached));
        assert_eq!(self.rows(), i64::from(is_saved));
    }

    fn rows(&self) -> i64 {
        self.0.open(&self.1).number("SELECT count(*) FROM t")
    }

    /// What a SQLite without the extension finds. If it is refused, the file and its journal must be as they were.
    fn bare(&self, file: &str) -> Option<i64> {
        let (was_barred, before) = (self.is_barred(file), self.contents());
        let Output { status, stdout, stderr } =
            self.command("sqlite3").args([file, "SELECT count(*) FROM t"]).output().unwrap();
        assert!(!was_barred || !status.success() && before == self.contents(), "{} {file}", self.1);
        let said = String::from_utf8(stderr).unwrap();
        assert!(status.success() || said.contains("unable to open"), "{said}");
        String::from_utf8(stdout).unwrap().trim().parse().ok()
    }

    fn with_extension(&self, file: &str) -> i64 {
        let words = [
            ":memory:",
            &format!(".load {}", extension().display()),
            &format!(".open {file}"),
            "SELECT count(*) FROM t",
        ];
        output(self.command("sqlite3").args(words)).trim().parse().unwrap()
    }

    fn settle(&self, words: &[&str]) -> Command {
        let mut command = self.command(binary());
        command.arg("settle").args(words);
        command
    }

    fn is_barred(&self, file: &str) -> bool {
        self.0.path(&self.1).join(format!("{file}-journal")).is_symlink()
    }

    fn contents(&self) -> BTreeMap<String, Vec<u8>> {
        let entries =
            ["", "other"].into_iter().flat_map(|it| fs::read_dir(self.0.path(&self.1).join(it)).unwrap());
        let files = entries.map(|it| it.unwrap().path()).filter(|it| !it.is_dir());
        files.map(|it| (it.display().to_string(), fs::read(it).unwrap_or_default())).collect()
    }
}

fn kill_at_each_step(mode: &str, loses_super_journal: bool) {
    let pagefold = Pagefold::serve();
    let calls = [
        "flock",
        "?link,linkat",
        "?symlink,symlinkat",
        "?rename,?renameat,renameat2",
        "fsync",
        "fdatasync",
        "?unlink",
        "unlinkat",
        "ftruncate",
    ];
    let sweep = |kind: usize| {
        let mut barred = Vec::new();
        for when in 1.. {
            let site = Site::new(&pagefold, &format!("{mode}-{kind}-{when}"));
            let status = site
                .writer(mode, &format!("{}:signal=KILL:when={when}", calls[kind]))
                .output()
                .unwrap()
                .status;
            assert!(status.success() || status.signal() == Some(9), "{}: {status}", site.1);
            let (files, is_barred) =
                (if when % 2 == 0 { FILES } else { [FILES[1], FILES[0]] }, site.is_barred(FILES[0]));
            if loses_super_journal {
                // Every other time, one file has been settled by then, and has freed the other.
                if when % 4 < 2 {
                    output(&mut site.settle(&[files[0]]));
                }
                site.contents()
                    .into_keys()
                    .filter(|it| it.contains("-mj"))
                    .for_each(|it| fs::remove_file(it).unwrap());
            }
            let mut seen = Vec::from_iter(files.iter().filter_map(|file| site.bare(file)));
            for file in files {
                match (kind + when) % 3 {
                    0 => _ = output(&mut site.settle(&[file])),
                    _ => seen.push(site.with_extension(file)),
                }
            }
            seen.extend(files.map(|file| site.bare(file).expect("it is settled")));
            let rows = site.rows();
            assert!(seen.iter().all(|it| *it == rows), "{} {}: {seen:?} for {rows}", site.1, calls[kind]);
            for file in files.into_iter().chain(["idle.db"]) {
                let words = [file, "INSERT INTO t VALUES (2); PRAGMA integrity_check"];
                assert_eq!(output(site.command("sqlite3").args(words)), "ok\n");
            }
            barred.extend(is_barred.then_some(rows));
            if status.success() {
                assert_eq!(rows, 2);
                assert!(site.contents().keys().all(|it| !it.contains("-journal.") && !it.contains("-mj")));
                break;
            }
        }
        barred
    };
    let barred: Vec<i64> = thread::scope(|scope| {
        let sweeps = Vec::from_iter((0..calls.len()).map(|kind| scope.spawn(move || sweep(kind))));
        sweeps.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    assert!((0..=2).all(|rows| barred.contains(&rows)), "{barred:?}");
}

#[test]
fn a_kill_at_any_step_leaves_the_files_barred_or_as_the_cluster_has_them_if_journals_are_deleted() {
    kill_at_each_step("DELETE", false);
}

#[test]
fn a_kill_at_any_step_leaves_the_files_barred_or_as_the_cluster_has_them_if_journals_persist() {
    kill_at_each_step("PERSIST", false);
}

#[test]
fn a_kill_at_any_step_leaves_the_files_barred_or_as_the_cluster_has_them_if_journals_are_truncated() {
    kill_at_each_step("TRUNCATE", false);
}

#[test]
fn a_kill_at_any_step_does_the_same_though_the_super_journal_is_then_lost() {
    kill_at_each_step("DELETE", true);
}

#[test]
fn a_file_that_other_users_could_read_past_its_link_is_refused_before_anything_is_sent() {
    let pagefold = Pagefold::serve();
    let site = Site::new(&pagefold, "shop");
    if !site.command("chown").args(["nobody", "other"]).output().unwrap().status.success() {
        return pagefold_tests::skip("no folder can be given to another user");
    }
    output(site.command("sh").args(["-c", "chmod 1777 other; chmod 644 other/two.db"]));
    let no_fault = "chroot:error=EPERM";
    let said = complaint(&mut site.writer("DELETE", no_fault));
    assert!(said.contains("nothing was saved") && said.contains("another folder"), "{said}");
    assert_eq!((site.rows(), FILES.map(|file| site.bare(file))), (0, [Some(0); 2]));
    output(site.command("chmod").args(["600", FILES[1]]));
    output(&mut site.writer("DELETE", no_fault));
    assert_eq!((site.rows(), FILES.map(|file| site.bare(file))), (2, [Some(2); 2]));
}

#[test]
fn a_folder_that_lacks_either_kind_of_link_is_refused_before_anything_is_sent() {
    let pagefold = Pagefold::serve();
    for mode in ["DELETE", "PERSIST", "TRUNCATE"] {
        for (case, (call, when)) in
            ["?link,linkat", "?symlink,symlinkat"].iter().flat_map(|it| [(it, 1), (it, 2)]).enumerate()
        {
            let site = Site::new(&pagefold, &format!("{mode}-{case}"));
            let said = complaint(&mut site.writer(mode, &format!("{call}:error=EPERM:when={when}+")));
            assert!(said.contains("nothing was saved") && said.contains("hard and symbolic links"), "{said}");
            assert_eq!((site.rows(), FILES.map(|file| site.bare(file))), (0, [Some(0); 2]));
            assert!(site.contents().keys().all(|it| !it.contains("-journal.")));
        }
    }
}

#[test]
fn the_link_names_the_command_and_no_other_command_takes_the_file() {
    let pagefold = Pagefold::serve();
    let site = Site::new(&pagefold, "shop");
    site.crash(true);
    assert!(output(site.command("ls").args(["-l", "one.db-journal"])).contains("run-pagefold-settle"));
    for words in ["import one.db copy", "export shop one.db --force", "verify shop --file one.db"] {
        assert!(
            complaint(site.command(binary()).args(words.split(' '))).contains("pagefold settle"),
            "{words}"
        );
    }
    // The cluster's answer counts for more than a word.
    assert!(complaint(&mut site.settle(&["--undo", "one.db-journal"])).contains("has been kept"));
    assert_eq!(FILES.map(|file| site.bare(file)), [Some(1); 2]);
    assert!(output(&mut site.settle(&["one.db"])).contains("not in doubt"));
}

#[test]
fn the_operators_word_settles_every_file_of_a_transaction_whose_cluster_is_gone() {
    let mut pagefold = Pagefold::serve();
    let cases = [("kept", true, "--keep"), ("undone", false, "--undo")];
    for (name, is_saved, _) in cases {
        Site::new(&pagefold, name).crash(is_saved);
    }
    pagefold.stop();
    for (name, is_saved, word) in cases {
        let site = Site(&pagefold, name.into());
        let said = complaint(site.settle(&["one.db"]).env("PAGEFOLD_TIMEOUT", "1"));
        assert!(said.contains("--keep") && said.contains(&format!("commit to {name}")), "{said}");
        assert_eq!(FILES.map(|file| site.bare(file)), [None; 2]);
        output(site.settle(&["one.db", word]).env("PAGEFOLD_TIMEOUT", "1"));
        assert_eq!(FILES.map(|file| site.bare(file)), [Some(i64::from(is_saved)); 2]);
    }
}

#[test]
fn the_files_follow_the_cluster_though_the_super_journal_is_lost() {
    let pagefold = Pagefold::serve();
    for is_saved in [false, true] {
        let site = Site::new(&pagefold, &format!("saved-{is_saved}"));
        site.crash(is_saved);
        let super_journal = site.contents().into_keys().find(|it| it.contains("-mj")).unwrap();
        fs::remove_file(super_journal).unwrap();
        assert!(output(&mut site.settle(&["one.db"])).contains(if is_saved { "kept" } else { "undone" }));
        assert_eq!([site.bare(FILES[0]), Some(site.with_extension(FILES[1]))], [Some(site.rows()); 2]);
        assert!(site.contents().keys().all(|it| !it.contains("-journal")));
    }
}

#[test]
fn no_word_settles_a_commit_that_is_under_way() {
    let pagefold = Pagefold::serve();
    let site = Site::new(&pagefold, "shop");
    let mut writer = site.writer("DELETE", "?rename,?renameat,renameat2:signal=STOP:when=1");
    let mut writer = writer.stdout(Stdio::null()).spawn().unwrap();
    let children = format!("/proc/{0}/task/{0}/children", writer.id());
    let is_stopped = || {
        let child = fs::read_to_string(&children).unwrap();
        fs::read_to_string(format!("/proc/{}/stat", child.trim())).is_ok_and(|it| it.contains(") t "))
    };
    while !(site.is_barred("one.db") && is_stopped()) {
        assert!(writer.try_wait().unwrap().is_none());
        thread::sleep(Duration::from_millis(10));
    }
    let said = complaint(&mut site.settle(&["one.db", "--undo"]));
    // Nor where the writer's working directory is out of sight.
    let super_journal = site.contents().into_keys().find(|it| it.contains("-mj")).unwrap();
    fs::rename(&super_journal, pagefold.path("hidden")).unwrap();
    let said_elsewhere = site.settle(&["one.db", "--undo"]).output().unwrap().stderr;
    fs::rename(pagefold.path("hidden"), super_journal).unwrap();
    output(Command::new("kill").args(["-CONT", fs::read_to_string(children).unwrap().trim()]));
    assert!(writer.wait().unwrap().success());
    assert!(said.contains("still making that commit"), "{said}");
    assert_eq!(said.trim(), String::from_utf8_lossy(&said_elsewhere).trim());
    assert_eq!((site.rows(), FILES.map(|file| site.bare(file))), (2, [Some(2); 2]));
}
