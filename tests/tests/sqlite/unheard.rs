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
