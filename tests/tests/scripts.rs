//! Makes a test of each Python script under tests/known-bugs and tests/scenarios, as it finds them when it runs.
//!
//! A script exits with 1 while its bug shows, with 0 once the behaviour is right, and with 2 if it could not reach its
//! fault. The script of an open bug must show it, unless `races.txt` lists it. A scenario must pass.

use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::{env, fs};

use libtest_mimic::{Arguments, Trial};
use pagefold_tests::{binary, repository, skip};

/// Their scripts take minutes, or need Ceph, loop devices or FUSE. They are ignored unless asked for.
const SLOW_FOLDERS: [&str; 2] = ["cluster", "load"];

/// What in a script or its name asks for another build, the variable that then names its folder, and what makes it.
const BUILDS: [(&[&str], &str, &[&str]); 7] = [
    (&["NEWEST_CLIENTS"], "NEWEST_CLIENTS", &["install-newest-clients"]),
    (&["PACKAGERS"], "PACKAGERS", &["install-packagers", "--with-helm"]),
    (&["PREVIOUS", "previous(", "old_extension/"], "PREVIOUS", &["build-previous-release"]),
    (&["SQLITE_WITH_DEBUG"], "SQLITE_WITH_DEBUG", &["build-sqlite", "3.44.0-debug"]),
    (&["SQLITE_3_44"], "SQLITE_3_44", &["build-sqlite", "3.44.0"]),
    (&["SQLITE_3_51"], "SQLITE_3_51", &["build-sqlite", "3.51.3"]),
    (&["SQLITE_3_55"], "SQLITE_3_55", &["build-sqlite", "3.55.0"]),
];

#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Passes,
    Shows,
    /// The bug is open, and depends on timing.
    MayShow,
}

struct Script {
    path: PathBuf,
    /// `folder/script`, as the documents have it.
    name: String,
    expected: Expected,
}

fn main() -> ExitCode {
    let check = Trial::test("the_known_issues_are_exactly_the_open_bugs", || {
        check_known_issues();
        Ok(())
    });
    let trials = scripts().into_iter().map(Script::into_trial).chain([check]);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

/// The name and path of each script in the folders of `tests/{tree}`.
fn find(tree: &str) -> impl Iterator<Item = (String, PathBuf)> {
    let tree = repository().join("tests").join(tree);
    let files = walkdir::WalkDir::new(&tree).min_depth(2).max_depth(2).sort_by_file_name();
    files.into_iter().filter_map(move |file| {
        let path = file.unwrap().into_path();
        let name = path.strip_prefix(&tree).unwrap().to_str()?.strip_suffix(".py")?.to_owned();
        (!name.ends_with("/lib")).then_some((name, path))
    })
}

fn scripts() -> Vec<Script> {
    let races = fs::read_to_string(repository().join("tests/known-bugs/races.txt")).unwrap();
    let open = find("known-bugs").map(|(name, path)| {
        let expected =
            if races.lines().any(|race| race == name) { Expected::MayShow } else { Expected::Shows };
        Script { path, name, expected }
    });
    let scenarios = find("scenarios").map(|(name, path)| Script { path, name, expected: Expected::Passes });
    open.chain(scenarios).collect()
}

fn check_known_issues() {
    let page = fs::read_to_string(repository().join("docs/known-issues.md")).unwrap();
    let scripts = scripts();
    let is_listed = |script: &Script| page.contains(&format!("`{}`", script.name));
    let names = |is_wrong: &dyn Fn(&Script) -> bool| -> Vec<&str> {
        scripts.iter().filter(|script| is_wrong(script)).map(|script| &*script.name).collect()
    };
    let left_out = names(&|script| script.expected != Expected::Passes && !is_listed(script));
    assert!(left_out.is_empty(), "docs/known-issues.md leaves out {left_out:?}");
    let stale = names(&|script| script.expected == Expected::Passes && is_listed(script));
    assert!(stale.is_empty(), "docs/known-issues.md still has {stale:?}");
}

impl Script {
    fn is_slow(&self) -> bool {
        SLOW_FOLDERS.contains(&self.name.split_once('/').unwrap().0)
    }

    fn into_trial(self) -> Trial {
        let kind = if self.expected == Expected::Passes { "scenarios" } else { "known-bugs" };
        let is_slow = self.is_slow();
        let trial = Trial::test(format!("{kind}/{}", self.name), move || {
            if let Err(why) = self.command().map(|command| self.judge(command)) {
                skip(&format!("{}: {why}", self.name));
            }
            Ok(())
        });
        trial.with_ignored_flag(is_slow)
    }

    /// Fails with the reason why this machine can't run the script.
    fn command(&self) -> Result<Command, &'static str> {
        if !alone().arg("true").status().unwrap().success() {
            return Err("there is no network namespace");
        }
        let mut command = alone();
        command.args(["sh", "-c", r#"ip link set lo up; timeout --kill-after=10 "$@""#, "-"]);
        command.args([if self.is_slow() { "850" } else { "240" }, "/usr/bin/python3", "-B"]);
        command.arg(&self.path).arg(binary().parent().unwrap()).current_dir(repository());
        for (name, _) in env::vars().filter(|(name, _)| name.starts_with("PAGEFOLD_")) {
            command.env_remove(name);
        }
        command.env("PYTHONPATH", repository().join("tests"));
        let source = fs::read_to_string(&self.path).unwrap() + &self.name;
        for (words, variable, builder) in BUILDS {
            if words.iter().any(|word| source.contains(word)) {
                command.env(variable, build(builder)?);
            }
        }
        Ok(command)
    }

    fn judge(&self, mut command: Command) {
        let done = command.output().unwrap();
        let printed = String::from_utf8_lossy(&done.stdout);
        print!("{printed}");
        eprint!("{}", String::from_utf8_lossy(&done.stderr));
        let shows = done.status.code() == Some(1) && printed.contains("BUG");
        match self.expected {
            Expected::Passes => {
                assert!(done.status.success(), "it must pass, but ended with {}", done.status)
            }
            Expected::Shows => assert!(shows, "this open bug did not show, and ended with {}", done.status),
            Expected::MayShow if shows => {}
            Expected::MayShow => println!("This race did not show, and ended with {}.", done.status),
        }
    }
}

/// Runs a program with a network for its ports, and a family of processes that ends with it.
fn alone() -> Command {
    let mut unshare = Command::new("unshare");
    unshare.args(["--net", "--pid", "--mount-proc", "--kill-child"]);
    unshare.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    unshare.env("PATH", env::var("PATH").unwrap() + ":/usr/sbin:/sbin");
    unshare
}

/// The folder that one of the scripts in scripts/ builds.
fn build(builder: &[&str]) -> Result<String, &'static str> {
    const NO_HISTORY: i32 = 3;
    const NO_MICROMAMBA: i32 = 4;
    let done =
        Command::new(repository().join("scripts").join(builder[0])).args(&builder[1..]).output().unwrap();
    if done.status.code() == Some(NO_HISTORY) {
        return Err("this checkout lacks the history from which the previous release is built");
    }
    if done.status.code() == Some(NO_MICROMAMBA) {
        return Err("there is no micromamba to install what it needs");
    }
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    Ok(String::from_utf8(done.stdout).unwrap().trim_end().into())
}
