//! Requests that a server reads only after their command has ended, as one does that was paused.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::mpsc::channel;
use std::thread;

use pagefold_protocol::Request;
use pagefold_protocol::frame::Decoder;
use pagefold_tests::Sql;

use crate::*;

/// A request on its way. Calling it has the server read it, and waits for the answer.
type Late = Box<dyn FnOnce() + Send>;

/// Whether a server that read this now would carry out a change.
fn is_change(request: &Request) -> bool {
    match request {
        Request::Counted(count, _) => count.is_some(),
        Request::Manage(_, request) => request.needs_count(),
        Request::Cluster(request) => request.needs_count(),
        _ => false,
    }
}

/// Passes on a connection. It keeps back the first change of all, and cuts that client off. Nothing passes while
/// `keep` has its turn.
fn relay(near: TcpStream, far: TcpStream, keep: &Mutex<Option<impl FnOnce(Late)>>) {
    let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
    let answers = thread::spawn(move || io::copy(&mut from, &mut to));
    let (mut decoder, mut bytes) = (Decoder::default(), [0; 4096]);
    while let Ok(count @ 1..) = (&near).read(&mut bytes) {
        decoder.extend(&bytes[..count]);
        while let Some(frame) = decoder.frame::<Request>().unwrap() {
            let mut turn = keep.lock().unwrap();
            if let Some(keep) = turn.take_if(|_| is_change(&frame.message)) {
                near.shutdown(Shutdown::Both).unwrap();
                let deliver = move || {
                    (&far).write_all(&bytes[..count]).unwrap();
                    answers.join().unwrap().expect_err("the answer finds no client");
                };
                return keep(Box::new(deliver));
            }
        }
        _ = (&far).write_all(&bytes[..count]);
    }
    _ = far.shutdown(Shutdown::Both);
}

/// Runs a command whose first change is kept back, so that it asks again. Says whether it succeeded.
fn run_twice(pagefold: &Pagefold, command: Command) -> (bool, Late) {
    let (sender, kept) = channel();
    let has_succeeded = run_cut_off(pagefold, command, move |late| sender.send(late).unwrap());
    (has_succeeded, kept.try_recv().expect("the command asked for a change"))
}

/// The same, and `keep` gets that change before the command can ask again.
fn run_cut_off(pagefold: &Pagefold, mut command: Command, keep: impl FnOnce(Late) + Send) -> bool {
    let (listener, keep) = (TcpListener::bind("127.0.0.1:0").unwrap(), Mutex::new(Some(keep)));
    listener.set_nonblocking(true).unwrap();
    command.env("PAGEFOLD_URL", format!("pagefold://{}", listener.local_addr().unwrap()));
    thread::scope(|scope| {
        let command = scope.spawn(|| command.output().unwrap().status.success());
        while !command.is_finished() {
            let far = || TcpStream::connect(("127.0.0.1", pagefold.port())).unwrap();
            match listener.accept() {
                Ok((near, _)) => {
                    let (far, keep) = (far(), &keep);
                    scope.spawn(move || relay(near, far, keep));
                }
                Err(_) => sleep(Duration::from_millis(5)),
            }
        }
        command.join().unwrap()
    })
}

#[track_caller]
fn ask_twice(pagefold: &Pagefold, arguments: &[&str], succeeds: bool) -> Late {
    let mut command = pagefold.client(binary());
    command.args(arguments);
    let (has_succeeded, late) = run_twice(pagefold, command);
    assert_eq!(has_succeeded, succeeds, "{arguments:?}");
    late
}

fn with_databases(names: &[&str]) -> Pagefold {
    let pagefold = Pagefold::serve();
    names.iter().for_each(|name| pagefold.open(name).run("CREATE TABLE t(x)"));
    pagefold
}

#[test]
fn a_late_open_creates_no_database_after_a_drop() {
    let pagefold = Pagefold::serve();
    let mut shell = pagefold.client("sqlite3");
    let load = format!(".load {}", extension().display());
    shell.args([":memory:", &load, ".open file:shop?vfs=pagefold", "CREATE TABLE t(x)"]);
    let (_, late) = run_twice(&pagefold, shell);
    pagefold.command(&["drop", "shop"]);
    late();
    assert!(names(&pagefold, &[]).is_empty());
}

#[test]
fn an_undrop_that_was_refused_is_not_carried_out_once_the_name_is_free() {
    let pagefold = with_databases(&["shop"]);
    pagefold.command(&["drop", "shop"]);
    pagefold.open("shop").run("CREATE TABLE other(x)");
    let late = ask_twice(&pagefold, &["undrop", "shop"], false);
    pagefold.command(&["drop", "shop"]);
    late();
    assert!(names(&pagefold, &[]).is_empty());
}

#[test]
fn a_fork_that_was_refused_is_not_made_once_it_could_be() {
    let pagefold = with_databases(&["shop", "taken"]);
    let late = ask_twice(&pagefold, &["fork", "shop", "taken"], false);
    pagefold.command(&["drop", "taken"]);
    late();
    // Only the refusal itself moves this name's count.
    let late = ask_twice(&pagefold, &["fork", "shop", "early", "--version", "2"], false);
    pagefold.open("shop").run("INSERT INTO t VALUES (1)");
    late();
    assert_eq!(names(&pagefold, &[]), ["shop"]);
    pagefold.command(&["fork", "shop", "early", "--version", "2"]);
}

#[test]
fn a_late_drop_does_not_undo_an_undrop() {
    let pagefold = with_databases(&["shop"]);
    let late = ask_twice(&pagefold, &["drop", "shop"], true);
    pagefold.command(&["undrop", "shop"]);
    late();
    // The name alone would not show it, since a later step frees that.
    assert!(names(&pagefold, &["--dropped"]).is_empty());
    assert_eq!(names(&pagefold, &[]), ["shop"]);
}

#[test]
fn a_drop_whose_answer_is_lost_is_not_made_again_after_an_undrop() {
    let pagefold = with_databases(&["shop"]);
    let mut command = pagefold.client(binary());
    command.args(["drop", "shop"]);
    let mut undrop = pagefold.client(binary());
    undrop.args(["undrop", "shop"]);
    let mut was_undone = false;
    assert!(run_cut_off(&pagefold, command, |drop| {
        drop();
        was_undone = undrop.output().unwrap().status.success();
    }));
    assert!(was_undone);
    assert_eq!(names(&pagefold, &[]), ["shop"]);

    // That drop does not pass for a later one, whose count has been moved by something else.
    let (mut command, mut other) = (pagefold.client(binary()), pagefold.client(binary()));
    command.args(["drop", "shop"]);
    other.args(["retention", "shop", "2h"]);
    assert!(run_cut_off(&pagefold, command, |_| assert!(other.output().unwrap().status.success())));
    assert!(names(&pagefold, &[]).is_empty());
}

#[test]
fn a_deletion_that_was_refused_for_a_hold_is_not_carried_out_after_it() {
    let pagefold = with_databases(&["shop"]);
    pagefold.command(&["hold", "shop", "--until", &in_seconds(5)]);
    let mut command = pagefold.client(binary());
    command.args(["drop", "shop", "--forever", "--yes"]);
    // On a slow machine the hold may be over already.
    let (was_deleted, late) = run_twice(&pagefold, command);
    eventually("the hold ended", || was_deleted || admin(&pagefold).hold("shop", None).unwrap().is_none());
    late();
    assert_eq!(names(&pagefold, &[]).is_empty(), was_deleted);
}

#[test]
fn a_late_setting_does_not_replace_a_later_one() {
    let pagefold = with_databases(&["shop"]);
    let late = ask_twice(&pagefold, &["retention", "shop", "1h"], true);
    pagefold.command(&["retention", "shop", "48h"]);
    late();
    let late = ask_twice(&pagefold, &["set", "shop", "ids", "loose"], true);
    pagefold.command(&["set", "shop", "ids", "exact"]);
    late();
    let admin = admin(&pagefold);
    assert_eq!(admin.info("shop").unwrap().retention, Duration::from_secs(48 * 3600));
    assert_eq!(admin.settings("shop").unwrap(), Default::default());
}
