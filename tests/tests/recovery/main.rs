//! Nothing is lost for good. These tests destroy things under load, and hold what comes back against what the
//! clients were told.

mod backup;
mod calls;
mod clocks;
mod cold_copies;
mod damage;
mod drill;
mod drops;
mod false_success;
mod groups;
mod histories;
mod interrupted;
mod kept_stores;
mod late;
mod mixed;
mod mounts;
mod neighbours;
mod pack_store;
mod record;
mod rehearsals;
mod shrinking;
mod walk;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use pagefold_client::{Admin, Client, Settings};
use pagefold_tests::{Pagefold, binary, extension, output};
use serde_json::Value;

/// Waits until something holds.
/// The operator's word for a recovery beside a cluster that may be running.
const ACCEPT: &str = "--accept-two-histories";

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(180);
    while !holds() {
        assert!(Instant::now() < give_up, "it never happened that {what}");
        sleep(Duration::from_millis(50));
    }
}

/// What a command that must fail says of it.
#[track_caller]
fn complaint(pagefold: &Pagefold, arguments: &[&str]) -> String {
    let result = pagefold.client(binary()).args(arguments).output().unwrap();
    assert!(!result.status.success(), "{arguments:?} succeeded");
    String::from_utf8(result.stderr).unwrap()
}

#[track_caller]
fn json(pagefold: &Pagefold, arguments: &[&str]) -> Value {
    pagefold.command(&[arguments, &["--json"]].concat()).parse().unwrap()
}

fn names(pagefold: &Pagefold, more: &[&str]) -> Vec<String> {
    let listed = json(pagefold, &[&["list"], more].concat());
    listed.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().into()).collect()
}

fn id_of(pagefold: &Pagefold, name: &str) -> String {
    json(pagefold, &["info", name])["id"].as_str().unwrap().into()
}

/// A recovery's outcome: up to what time each database came back, and what it complained of.
struct Recovery {
    times: BTreeMap<String, String>,
    complaint: Option<String>,
}

fn try_to_recover(pagefold: &Pagefold, more: &[&str]) -> Recovery {
    let result = pagefold.client(binary()).args(["recover", "--json"]).args(more).output().unwrap();
    let rows: Vec<Value> = serde_json::from_slice(&result.stdout).unwrap_or_default();
    let entry =
        |row: &Value| ["name", "recovered_to"].map(|field| row[field].as_str().unwrap().to_owned()).into();
    let complaint = (!result.status.success()).then(|| String::from_utf8(result.stderr).unwrap());
    Recovery { times: rows.iter().map(entry).collect(), complaint }
}

#[track_caller]
fn recover(pagefold: &Pagefold, more: &[&str]) -> BTreeMap<String, String> {
    let Recovery { times, complaint } = try_to_recover(pagefold, more);
    assert_eq!(complaint, None);
    times
}

/// A server with a commit store of its own, on another's pack store.
fn serve_on(packs: &Path) -> Pagefold {
    Pagefold::serve_with(&["--packs", text(packs)])
}

/// Kills a server and starts it again without its commits, so that its writers fail at once instead of waiting.
fn lose_commit_store(pagefold: &mut Pagefold) {
    pagefold.kill();
    output(Command::new("rm").arg("-r").arg(pagefold.data().join("commits")));
    pagefold.start();
}

/// A copy of a server's disk as it is now.
fn copy_disk(pagefold: &mut Pagefold) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    pagefold.stop();
    output(Command::new("cp").arg("-aT").arg(pagefold.data()).arg(copy.path()));
    pagefold.start();
    copy
}

/// Puts that copy back, with the commits and the packs that it had.
fn restore_disk(pagefold: &mut Pagefold, copy: &tempfile::TempDir) {
    pagefold.kill();
    fs::remove_dir_all(pagefold.data()).unwrap();
    output(Command::new("cp").arg("-aT").arg(copy.path()).arg(pagefold.data()));
    pagefold.start();
}

/// Runs SQL in a process of its own, since no cache can follow a disk that has been put back.
fn shell(pagefold: &Pagefold, name: &str, sql: &str) -> Option<String> {
    try_shell(pagefold, name, sql).ok()
}

/// The same, with what it complains of.
fn try_shell(pagefold: &Pagefold, name: &str, sql: &str) -> Result<String, String> {
    let (load, open) = (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri(name)));
    let result = pagefold.client("sqlite3").args(["-bail", ":memory:", &load, &open, sql]).output().unwrap();
    (result.status.success() && result.stderr.is_empty())
        .then(|| String::from_utf8(result.stdout).unwrap().trim().into())
        .ok_or_else(|| String::from_utf8_lossy(&result.stderr).into())
}

/// Whether a command succeeds, and all that it prints.
fn attempt(pagefold: &Pagefold, arguments: &[&str]) -> (bool, String) {
    let result = pagefold.client(binary()).args(arguments).output().unwrap();
    (result.status.success(), String::from_utf8([result.stdout, result.stderr].concat()).unwrap())
}

/// The histories that a command has offered.
fn offered(printed: &str) -> Vec<String> {
    printed.split("`--history ").skip(1).map(|rest| rest[..16].into()).collect()
}

/// Changes one bit of a file.
fn flip_at(file: &Path, at: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(file).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn flip(file: &Path) {
    flip_at(file, |length| length / 2);
}

fn admin(pagefold: &Pagefold) -> Admin {
    Admin::new(Client::new(Settings::new(&pagefold.url)).unwrap())
}

/// Shortens a window, and waits until all but the head has been collected.
fn collect_all(pagefold: &Pagefold, name: &str) {
    pagefold.command(&["retention", name, "1s"]);
    let folder = packs_of(pagefold).join(id_of(pagefold, name));
    eventually("it collected", || {
        pagefold.command(&["gc", name]);
        json(pagefold, &["log", name]).as_array().unwrap().len() == 1 && packs_in(&folder).len() == 1
    });
}

/// A new server that has recovered all of a backup.
fn recovered(backup: &str) -> Pagefold {
    let new = Pagefold::serve();
    recover(&new, &["--from", backup]);
    new
}

fn packs_of(pagefold: &Pagefold) -> PathBuf {
    pagefold.data().join("packs")
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Every file under a folder, in order of name.
fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut all: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    all.sort();
    all
}

fn packs_in(folder: &Path) -> Vec<PathBuf> {
    files(folder).into_iter().filter(|file| file.extension().is_some_and(|it| it == "pack")).collect()
}

/// The present, as commands take it.
fn now() -> String {
    in_seconds(0)
}

fn in_seconds(seconds: u64) -> String {
    format!("{:.6}", jiff::Timestamp::now() + Duration::from_secs(seconds))
}
