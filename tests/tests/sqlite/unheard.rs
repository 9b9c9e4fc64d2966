//! A connection is heard, or it is refused.

use pagefold_tests::{Pagefold, extension, output};

/// Runs a part of a program, with and without SQLite's private memory.
pub fn run_in_every_mode(program: &str, part: &str) {
    let pagefold = Pagefold::serve();
    for internals in ["on", "off", "never"] {
        let mut python = pagefold.client("/usr/bin/python3");
        output(
            python.args(["-c", program, part]).arg(extension()).env("PAGEFOLD_SQLITE_INTERNALS", internals),
        );
    }
}

fn run(part: &str) {
    run_in_every_mode(include_str!("unheard.py"), part);
}

#[test]
fn a_connection_whose_trace_callback_we_cannot_get_in_front_of_is_refused_with_the_reason() {
    run("refused");
}

#[test]
fn a_connection_that_has_kept_our_trace_callback_is_never_refused() {
    run("never_refused");
}

#[test]
fn a_callback_for_which_no_relay_is_left_is_refused() {
    run("too_many_callbacks");
}

#[test]
fn no_image_is_begun_that_could_not_be_stopped() {
    run("serialize");
}

#[test]
fn exclusive_locking_that_went_unheard_leaves_no_stale_answer() {
    run("exclusive");
}

#[test]
fn no_statement_is_used_after_it_is_freed_whatever_becomes_of_the_trace_callback() {
    let pagefold = Pagefold::serve();
    std::fs::write(pagefold.path("calls.c"), include_str!("random_calls.c")).unwrap();
    output(pagefold.client("cc").args(["calls.c", "-o", "calls", "-pthread", "-lsqlite3"]));
    let done = pagefold.client(pagefold.path("calls")).arg(extension()).output().unwrap();
    let complaints = String::from_utf8_lossy(&done.stderr);
    assert!(done.status.success() && !complaints.contains("panicked"), "{}: {complaints}", done.status);
    assert!(String::from_utf8_lossy(&done.stdout).parse::<u32>().unwrap() > 4000, "few steps succeeded");
}
