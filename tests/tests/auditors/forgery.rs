//! A history that gives false answers does not pass `verify`, and what a recovery brings in says so.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;

use pagefold_format::{PageNo, Version};
use pagefold_protocol::audit::Finding;
use pagefold_protocol::{Answer, Response, admin, frame, transaction};
use pagefold_tests::*;
use serde_json::{Value, json};

use crate::{assert_refused, each, json, run};

type Lie = fn(&mut Answer);

/// A server whose answers pass through whatever lie is set.
fn liar(ports: &Ports) -> (Pagefold, Arc<Mutex<Lie>>) {
    let relay = TcpListener::bind(("127.0.0.1", ports.first)).unwrap();
    let pagefold = Pagefold::serve_with(&["--advertise", &relay.local_addr().unwrap().to_string()]);
    let (port, lie) = (pagefold.port(), Arc::new(Mutex::new((|_| {}) as Lie)));
    let shared = lie.clone();
    thread::spawn(move || {
        for mut client in relay.incoming().map_while(Result::ok) {
            let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)) else { return };
            let (from, to, lie) = (server.try_clone().unwrap(), client.try_clone().unwrap(), shared.clone());
            thread::spawn(move || std::io::copy(&mut client, &mut server));
            thread::spawn(move || pass_answers(from, to, &lie));
        }
    });
    (pagefold, lie)
}

fn pass_answers(mut from: TcpStream, mut to: TcpStream, lie: &Mutex<Lie>) -> std::io::Result<()> {
    std::io::copy(&mut (&from).take(frame::GREETING.len() as u64), &mut to)?;
    loop {
        let mut header = [[0; 4]; 2];
        from.read_exact(header.as_flattened_mut())?;
        let [length, id] = header.map(u32::from_le_bytes);
        let mut body = vec![0; length as usize];
        from.read_exact(&mut body)?;
        let mut response: Response = postcard::from_bytes(&body).unwrap();
        response.iter_mut().for_each(*lie.lock().unwrap());
        to.write_all(&frame::encode(id, &response).unwrap())?;
    }
}

fn finding(answer: &mut Answer) -> Option<&mut Finding> {
    if let Answer::Admin(admin::Answer::Finding(finding)) = answer { Some(finding) } else { None }
}

#[test]
fn verify_catches_what_would_mislead_at_diff_or_blame() {
    let ports = Ports::claim();
    let (pagefold, lie) = liar(&ports);
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, price); INSERT INTO t VALUES (1, 120); UPDATE t SET price = 1");
    let fraud = db.text("PRAGMA pagefold_time");
    db.run("UPDATE t SET price = 120");
    run(&pagefold, "export shop before --version 2");
    let verify =
        format!("verify shop --all --digest {}", json(&pagefold, "log shop")[0]["digest"].as_str().unwrap());
    run(&pagefold, &verify);

    let lies: [(Lie, &str); 8] = [
        (
            |answer| {
                let Some(Finding::Versions(all)) = finding(answer) else { return };
                all.iter_mut().filter(|it| it.0 == 3).for_each(|it| it.0 = 2);
            },
            "opens version 2, but it was version 3",
        ),
        (
            |answer| {
                let Some(Finding::Pages(changed)) = finding(answer) else { return };
                changed.remove(2);
            },
            "wrote page 2, and does not list it",
        ),
        (
            |answer| {
                let Some(Finding::Commits(all)) = finding(answer) else { return };
                all.retain(|it| it.entry.version > Version(2));
            },
            "the log ends at version 3",
        ),
        (
            |answer| {
                let Some(Finding::Commits(all)) = finding(answer) else { return };
                all.iter_mut().filter(|it| it.entry.version <= Version(3)).for_each(|it| it.proof = None);
            },
            "3 commits among those have no digest",
        ),
        (
            |answer| {
                let Answer::Transaction(transaction::Answer::Pages(pages)) = answer else { return };
                pages
                    .iter_mut()
                    .filter(|(_, it)| it.written == Version(3))
                    .for_each(|(_, it)| it.written.0 = 2);
            },
            "is dated earlier",
        ),
        (
            |answer| {
                static IS_LATER: AtomicBool = AtomicBool::new(false);
                let Answer::Transaction(transaction::Answer::FreePages(free)) = answer else { return };
                free.extend(IS_LATER.swap(true, Ordering::Relaxed).then_some(2));
            },
            "whether page 2 is free",
        ),
        (
            |answer| {
                let Some(Finding::Commits(all)) = finding(answer) else { return };
                all.iter_mut().for_each(|it| it.entry.shape.free_count = 1);
            },
            "a false summary of its free pages",
        ),
        (
            |answer| {
                let Some(Finding::Commits(all)) = finding(answer) else { return };
                all.iter_mut().for_each(|it| it.entry.shape.first_free = Some(PageNo(2)));
            },
            "a false summary of its free pages",
        ),
    ];
    for (told, words) in lies {
        *lie.lock().unwrap() = told;
        assert_refused(&pagefold, &verify, words);
    }

    *lie.lock().unwrap() = |answer| {
        let Answer::Transaction(transaction::Answer::Begun { snapshot, .. }) = answer else { return };
        snapshot.version = Version(2);
    };
    assert_refused(&pagefold, &format!("{verify} --file before --at {fraud}"), "it was version 3 then");
}

#[test]
fn commits_that_a_recovery_brought_in_are_marked_in_forks_too() {
    let (old, new) = (Pagefold::serve(), Pagefold::serve());
    old.open("shop").run("CREATE TABLE t(id INTEGER PRIMARY KEY, price); INSERT INTO t VALUES (1, 1)");
    run(&old, "backup --to backup");
    run(&new, &format!("recover --from {}", old.path("backup").display()));
    run(&new, "fork shop copy --version 2");
    run(&new, "fork copy second");
    let marks = |arguments: &str| Value::from(each(&json(&new, arguments), "recovered"));
    for name in ["shop", "copy", "second"] {
        new.open(name).run("UPDATE t SET price = 2");
        run(&new, &format!("gc {name}"));
        assert_eq!(marks(&format!("blame {name} t 1")), json!([null, true]));
        assert_eq!(marks(&format!("log {name} --until 2")), json!([true, true]));
        assert_eq!(marks(&format!("log {name} -n 1")), json!([null]));
        for (arguments, count) in [(format!("log {name}"), 2), (format!("blame {name} t 1"), 1)] {
            assert_eq!(run(&new, &arguments).matches("(recovered)").count(), count);
        }
    }
    assert_eq!(each(&json(&old, "log shop"), "recovered"), [Value::Null, Value::Null]);
}

#[test]
fn verify_does_not_ask_for_free_pages_one_by_one() {
    static ABSENT: AtomicU32 = AtomicU32::new(0);
    let ports = Ports::claim();
    let (pagefold, lie) = liar(&ports);
    pagefold.open("shop").run("CREATE TABLE t AS SELECT zeroblob(4000000); DROP TABLE t; CREATE TABLE t(x)");
    let digest = json(&pagefold, "log shop")[0]["digest"].as_str().unwrap().to_owned();
    *lie.lock().unwrap() = |answer| {
        let is_absent = matches!(answer, Answer::Transaction(transaction::Answer::Page(None)));
        ABSENT.fetch_add(is_absent.into(), Ordering::Relaxed);
    };
    run(&pagefold, &format!("verify shop --all --digest {digest}"));
    assert!(ABSENT.load(Ordering::Relaxed) < 100);
}
