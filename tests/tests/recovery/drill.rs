//! The drill in docs/operations.md, exactly as it is written there.

use std::process::Command;

use pagefold_tests::{Pagefold, Ports, Sql, binary, output, repository};

#[test]
fn the_operators_drill_works() {
    let manual = std::fs::read_to_string(repository().join("docs/operations.md")).unwrap();
    let (_, drill) = manual.split_once("### The drill").unwrap();
    let script = drill.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();

    let (pagefold, ports) = (Pagefold::serve(), Ports::claim());
    pagefold.open("shop").run("CREATE TABLE t AS SELECT 7 AS x");
    let path = format!("{}:{}", binary().parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = format!(
        "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{}",
        script.replace("7533", &ports.first.to_string())
    );
    let mut shell: Command = pagefold.client("bash");
    let printed = output(shell.env("PATH", path).args(["-eu", "-c", &script]));
    assert!(printed.contains("Recovered 1 database") && printed.contains("Brought back shop"), "{printed}");
}
