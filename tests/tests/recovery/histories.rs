//! A source that has gone back, was recovered in part, or is another cluster, and a backup that keeps all it had.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use pagefold_tests::{Pagefold, Sql, connect};

use crate::record::Record;
use crate::*;

fn add(pagefold: &Pagefold, text: &str) {
    shell(pagefold, "shop", &format!("CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES ('{text}')"))
        .unwrap();
}

fn rows(pagefold: &Pagefold, name: &str) -> String {
    shell(pagefold, name, "SELECT group_concat(x, ' ') FROM t").unwrap()
}

/// What a backup that must succeed says.
fn back_up(pagefold: &Pagefold, to: &str) -> String {
    let (is_done, printed) = attempt(pagefold, &["backup", "--to", to]);
    assert!(is_done, "{printed}");
    printed
}

/// The rows of each history that a recovery makes the operator choose between.
fn choices(backup: &str) -> Vec<String> {
    let undecided = Pagefold::serve();
    let histories = offered(&complaint(&undecided, &["recover", "--from", backup]));
    assert_eq!(names(&undecided, &[]), ["shop"]);
    assert!(try_shell(&undecided, "shop", "CREATE TABLE anew(a)").unwrap_err().contains("was lost"));
    let rows_of = |history: &String| {
        let new = Pagefold::serve();
        recover(&new, &["--from", backup, "--history", history]);
        rows(&new, "shop")
    };
    let mut all: Vec<_> = histories.iter().map(rows_of).collect();
    all.sort();
    all
}

#[test]
fn a_source_that_has_gone_back_removes_nothing_though_it_uses_the_same_versions_and_pack_names() {
    let (mut source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&source, "first");
    source.command(&["hold", "shop", "--until", &in_seconds(3600)]);
    let disk = copy_disk(&mut source);
    add(&source, "lost");
    back_up(&source, backup);

    restore_disk(&mut source, &disk);
    assert!(back_up(&source, backup).contains("two histories"));
    let new = Pagefold::serve();
    recover(&new, &["--from", backup]);
    assert_eq!(rows(&new, "shop"), "first lost");

    add(&source, "anew");
    assert!(back_up(&source, backup).contains("two histories"));
    assert_eq!(choices(backup), ["first anew", "first lost"]);

    // The hold keeps the one from being dropped, so the other comes back beside it, and only once.
    let history = offered(&complaint(&source, &["recover", "--from", backup])).remove(0);
    let beside = recover(&source, &["--from", backup, "--history", &history]).into_keys().next().unwrap();
    assert_eq!([rows(&source, "shop"), rows(&source, &beside)], ["first anew", "first lost"]);
    assert!(recover(&source, &["--from", backup, "--history", &history]).is_empty());
    assert!(recover(&source, &["--from", backup]).is_empty());
}

#[test]
fn a_source_that_has_gone_back_is_another_history_even_if_it_has_collected_past_the_backups_head() {
    let (mut source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&source, "first");
    let disk = copy_disk(&mut source);
    add(&source, "lost");
    back_up(&source, backup);

    restore_disk(&mut source, &disk);
    add(&source, "anew");
    add(&source, "more");
    source.command(&["retention", "shop", "1s"]);
    sleep(Duration::from_secs(2));
    source.command(&["gc", "shop"]);
    assert_eq!(json(&source, &["log", "shop"]).as_array().unwrap().len(), 1);
    assert!(back_up(&source, backup).contains("two histories"));
    assert_eq!(choices(backup), ["first anew more", "first lost"]);
}

#[test]
fn a_source_that_has_gone_back_does_not_answer_for_the_time_of_commits_that_are_damaged() {
    let (mut source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&source, "first");
    back_up(&source, backup);
    let (disk, sound) = (copy_disk(&mut source), packs_in(folder.path()));
    add(&source, "lost");
    let moment = now();
    back_up(&source, backup);
    restore_disk(&mut source, &disk);
    back_up(&source, backup);
    packs_in(folder.path())
        .iter()
        .filter(|it| !sound.contains(it))
        .for_each(|it| fs::remove_file(it).unwrap());

    let new = Pagefold::serve();
    complaint(&new, &["recover", "--from", backup]);
    assert_eq!(rows(&new, "shop"), "first");
    assert!(complaint(&new, &["verify", "shop", "--at", &moment]).contains("was lost"));
}

#[test]
fn no_choice_puts_another_history_in_the_place_of_a_held_one() {
    let (mut real, drill, folder) = (Pagefold::serve(), Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&real, "first");
    back_up(&real, backup);
    recover(&drill, &["--from", backup]);
    add(&real, "held");
    real.command(&["hold", "shop", "--until", &in_seconds(3600)]);
    real.command(&["gc", "shop"]);
    lose_commit_store(&mut real);
    add(&drill, "drill");
    back_up(&drill, backup);

    let held = offered(&complaint(&real, &["recover", "--from", backup, "--history", "last", "--release"]));
    recover(&real, &["--from", backup, "--history", &held[0]]);
    assert_eq!(rows(&real, "shop"), "first held");
    assert!(real.command(&["hold", "shop"]).contains("is held"));
}

#[test]
fn a_source_that_was_recovered_at_the_backups_head_and_has_collected_past_it_is_the_same_history() {
    let (mut source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&source, "first");
    source.command(&["gc", "shop"]);
    back_up(&source, backup);
    lose_commit_store(&mut source);
    recover(&source, &[]);
    add(&source, "more");
    source.command(&["retention", "shop", "1s"]);
    sleep(Duration::from_secs(2));
    source.command(&["gc", "shop"]);
    assert_eq!(json(&source, &["log", "shop"]).as_array().unwrap().len(), 1);
    assert!(!back_up(&source, backup).contains("two histories"));
}

#[test]
fn a_second_cluster_does_not_take_the_place_of_the_first_even_if_that_is_idle() {
    let (real, drill, folder) = (Pagefold::serve(), Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&real, "first");
    back_up(&real, backup);
    recover(&drill, &["--from", backup]);
    add(&drill, "drill");
    back_up(&drill, backup);
    assert!(back_up(&real, backup).contains("two histories"));
    assert_eq!(choices(backup), ["first", "first drill"]);

    add(&real, "real");
    back_up(&real, backup);
    drill.command(&["drop", "shop", "--forever", "--yes"]);
    back_up(&drill, backup);
    let new = Pagefold::serve();
    recover(&new, &["--from", backup, "--history", "last"]);
    assert_eq!(rows(&new, "shop"), "first real");
}

#[test]
fn a_history_that_was_left_behind_goes_when_its_own_window_has_passed_since_that_was_seen() {
    let (mut source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let backup = text(folder.path());
    add(&source, "first");
    source.command(&["retention", "shop", "1s"]);
    let disk = copy_disk(&mut source);
    add(&source, "lost");
    back_up(&source, backup);
    restore_disk(&mut source, &disk);
    add(&source, "anew");
    sleep(Duration::from_secs(2));
    assert!(back_up(&source, backup).contains("two histories"));
    assert_eq!(choices(backup), ["first anew", "first lost"]);
    eventually("it was let go", || !back_up(&source, backup).contains("two histories"));
    recover(&Pagefold::serve(), &["--from", backup]);
}

#[test]
fn a_recovery_neither_ends_the_old_window_nor_hides_a_drop() {
    let mut source = Pagefold::serve();
    let (record, backup) = (Record::new(&source, &["shop", "erased"]), source.path("backup"));
    let old = record.add(&source, "shop");
    back_up(&source, text(&backup));
    source.command(&["retention", "shop", "1s"]);
    record.add(&source, "shop");
    sleep(Duration::from_secs(2));
    source.command(&["gc", "shop"]);
    lose_commit_store(&mut source);
    recover(&source, &["--release"]);
    source.command(&["drop", "erased", "--forever", "--yes"]);
    assert!(!back_up(&source, text(&backup)).contains("two histories"));

    let new = Pagefold::serve();
    recover(&new, &["--from", text(&backup)]);
    assert_eq!([names(&new, &[]), names(&new, &["--dropped"])], [["shop"], ["erased"]]);
    assert_eq!(connect(&format!("{}&at={}", new.uri("shop"), old.time)).unwrap().version(), old.version);
}

#[test]
fn of_two_recoveries_from_one_pack_store_exactly_one_wins() {
    let mut old = Pagefold::serve();
    let all: Vec<_> = (10..40).map(|number| format!("shop{number}")).collect();
    all.iter().for_each(|name| old.open(name).run("CREATE TABLE t(x)"));
    old.stop();
    let rivals = [(); 2].map(|()| serve_on(&packs_of(&old)));
    std::thread::scope(|scope| {
        rivals.iter().for_each(|it| _ = scope.spawn(|| try_to_recover(it, &[ACCEPT])))
    });
    // If one began only when the other had ended, that one is fenced.
    let serves = |it: &Pagefold| all.iter().filter(|name| attempt(it, &["export", name, &now()]).0).count();
    let mut served = rivals.each_ref().map(serves);
    served.sort_unstable();
    assert_eq!(served, [0, all.len()]);
}

#[test]
fn a_recovery_that_is_overtaken_gets_no_database_even_without_the_lock() {
    let mut old = Pagefold::serve();
    add(&old, "first");
    old.command(&["gc", "shop"]);
    old.kill();
    let [slow, quick] = [(); 2].map(|()| serve_on(&packs_of(&old)));
    let question = at_a_terminal(&slow, "recover", || {
        // As if the lock had run out.
        eventually("the other got the lock", || {
            fs::remove_dir_all(packs_of(&old).join("recovering")).ok();
            try_to_recover(&quick, &[ACCEPT]).complaint.is_none()
        });
        "y\n"
    });
    assert!(question.contains("another recovery has just taken it"), "{question}");
    assert_eq!(rows(&quick, "shop"), "first");
    assert_eq!(shell(&slow, "shop&mode=ro", "SELECT * FROM t"), None);
}

/// Runs a command at a terminal, answers its question, and returns all that it has printed.
fn at_a_terminal(pagefold: &Pagefold, arguments: &str, answer: impl FnOnce() -> &'static str) -> String {
    let mut script = pagefold.client("script");
    script.args(["-qc", &format!("{} {arguments}", binary().display()), "/dev/null"]);
    let mut child = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut screen, mut printed) =
        (child.stdin.take().unwrap(), child.stdout.take().unwrap(), Vec::new());
    while !printed.ends_with(b"[y/N] ") {
        let mut byte = [0];
        screen.read_exact(&mut byte).expect("it did not ask");
        printed.extend(byte);
    }
    input.write_all(answer().as_bytes()).unwrap();
    screen.read_to_end(&mut printed).unwrap();
    child.wait().unwrap();
    String::from_utf8_lossy(&printed).into()
}

#[test]
fn neither_a_dry_run_nor_a_no_takes_anything_from_a_cluster_that_is_alive_and_only_takes_what_it_names() {
    let old = Pagefold::serve();
    let record = Record::new(&old, &["shop", "other"]);
    ["shop", "other"].into_iter().for_each(|name| _ = old.command(&["gc", name]));
    let (new, checkpoints) = (serve_on(&packs_of(&old)), packs_of(&old).join("checkpoints"));
    let before = files(&checkpoints);
    assert!(recover(&new, &["--dry-run"]).keys().eq(["other", "shop"]));
    assert!(at_a_terminal(&new, "recover", || "n\n").contains("nothing was recovered"));
    assert!(complaint(&new, &["recover", "--only", "typo"]).contains("typo"));
    assert_eq!(files(&checkpoints), before);

    let printed = at_a_terminal(&new, "recover --only shop", || "y\n");
    assert!(printed.contains("Recovered 1 database") && printed.contains("will be given again"), "{printed}");
    record.add(&new, "shop");
    record.add(&old, "other");
    old.command(&["gc", "other"]);
}

#[test]
fn a_lost_interval_shows_in_the_log_and_the_console() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["shop"]);
    let kept = record.add(&pagefold, "shop");
    pagefold.command(&["gc", "shop"]);
    let lost = record.add(&pagefold, "shop");
    lose_commit_store(&mut pagefold);
    recover(&pagefold, &[]);
    record.add(&pagefold, "shop");
    assert_eq!(json(&pagefold, &["log", "shop"])[1]["lost"]["after_version"], kept.version);
    let tells =
        |more: &[&str]| attempt(&pagefold, &[&["log", "shop"], more].concat()).1.contains("were lost");
    assert!(tells(&[]) && tells(&["-n", "2"]) && tells(&["--until", &lost.time]));
    assert!(!tells(&["-n", "1"]) && !tells(&["--until", &kept.time]));

    let micros = lost.time.parse::<jiff::Timestamp>().unwrap().as_microsecond();
    let timeline = ask_console(
        &pagefold,
        &format!(r#"{{"ask":"timeline","database":"shop","since":{micros},"until":{}}}"#, micros + 120),
    );
    assert_eq!((&timeline[0]["lost"], &timeline[0]["version"]), (&Value::Bool(true), &Value::Null));
}

fn ask_console(pagefold: &Pagefold, question: &str) -> Value {
    let mut command = pagefold.client(binary());
    let mut console =
        command.args(["console", "--listen", "127.0.0.1:0"]).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(console.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let host = line.split('/').nth(2).unwrap();
    let (mut socket, mut response) = (TcpStream::connect(host).unwrap(), String::new());
    let head =
        format!("Host: {host}\r\nContent-Type: application/json\r\nContent-Length: {}", question.len());
    write!(socket, "POST /ask HTTP/1.0\r\n{head}\r\n\r\n{question}").unwrap();
    socket.read_to_string(&mut response).unwrap();
    _ = (console.kill(), console.wait());
    response.split_once("\r\n\r\n").unwrap().1.parse().expect(&response)
}

/// A server whose disk has been put back, and a backup that has a row which that has lost.
fn gone_back() -> (Pagefold, tempfile::TempDir) {
    let (mut source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    add(&source, "first");
    let disk = copy_disk(&mut source);
    add(&source, "lost");
    back_up(&source, text(folder.path()));
    restore_disk(&mut source, &disk);
    (source, folder)
}

#[test]
fn the_last_history_comes_back_beside_a_database_that_lacks_some_of_it() {
    let (source, folder) = gone_back();
    let last = ["--from", text(folder.path()), "--history", "last"];
    let beside = recover(&source, &last).into_keys().next().expect("nothing came back");
    assert_eq!(rows(&source, &beside), "first lost");
    assert!(recover(&source, &last).is_empty());
}

#[test]
fn a_backup_that_has_lost_its_readme_still_has_both_histories() {
    let (source, folder) = gone_back();
    add(&source, "anew");
    back_up(&source, text(folder.path()));
    fs::remove_file(folder.path().join("backup/README")).unwrap();
    assert_eq!(choices(text(folder.path())), ["first anew", "first lost"]);
}

#[test]
fn a_source_that_has_gone_back_is_another_history_however_often_it_is_backed_up_elsewhere() {
    let (source, folder) = gone_back();
    add(&source, "anew");
    for _ in 0..17 {
        shell(&source, "shop", "UPDATE t SET x = 'more' || random()").unwrap();
        back_up(&source, "elsewhere");
    }
    collect_all(&source, "shop");
    assert!(back_up(&source, text(folder.path())).contains("two histories"));
}
