//! However the extension is loaded, and into whichever build of SQLite, it works or says why not.

use pagefold_tests::{Pagefold, Sql, extension, output};

/// What a case of `loading.py` prints.
fn told(case: &str, internals: &str) -> String {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    pagefold.open("db").run("CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, 0)");
    let mut python = pagefold.client("/usr/bin/python3");
    python.env("PAGEFOLD_SQLITE_INTERNALS", internals);
    output(python.args(["-c", include_str!("loading.py")]).arg(extension()).arg(case)).trim().into()
}

#[test]
fn a_build_that_leaves_out_a_function_is_refused_by_that_functions_name() {
    assert_eq!(
        told("without_trace", ""),
        "Pagefold needs sqlite3_trace_v2, which this build of SQLite leaves out"
    );
}

#[test]
fn loading_it_once_as_an_automatic_extension_gives_later_connections_rows() {
    assert_eq!(told("as_automatic_extension", ""), "rows, run again, 12");
}

#[test]
fn a_second_copy_of_the_extension_leaves_the_first_as_it_was() {
    assert_eq!(told("with_a_second_copy", ""), "rows, run again, 12");
}

#[test]
fn a_process_can_keep_the_extension_out_of_sqlites_private_memory() {
    assert_eq!(told("ordinarily", "on"), "rows, run again, 12");
    // Rows are all that reading it is for, and running a statement again is all that writing it is for.
    assert_eq!(told("ordinarily", "off"), "pages, busy, 11");
    assert!(told("ordinarily", "no").ends_with("PAGEFOLD_SQLITE_INTERNALS must be on, off or never"));
}

#[test]
fn a_build_that_locks_exclusively_by_default_is_refused() {
    assert!(told("locking_exclusively", "").contains("SQLITE_DEFAULT_LOCKING_MODE=1"));
}
