//! The drill in docs/recovery.md, exactly as it is written there.

use std::process::Command;

use pagefold_tests::{Pagefold, Ports, Sql, binary, extension, output, repository};

fn drill_in(page: &str) -> String {
    let manual = std::fs::read_to_string(repository().join(page)).unwrap();
    let (_, drill) = manual.split_once("## The drill").unwrap();
    drill.split("```").nth(1).unwrap().strip_prefix("sh").unwrap().into()
}

#[test]
fn the_operators_drill_works_twice_in_one_shell_and_folder() {
    let drill = drill_in("docs/recovery.md");
    let (pagefold, ports) = (Pagefold::serve(), Ports::claim());
    pagefold.open("shop").run("CREATE TABLE t AS SELECT 7 AS x");
    let path = format!("{}:{}", binary().parent().unwrap().display(), std::env::var("PATH").unwrap());
    let drill = drill.replace("7533", &ports.first.to_string());
    let write = format!(
        "sqlite3 -bail :memory: '.load {}' '.open file:shop?vfs=pagefold' 'INSERT INTO t VALUES (8)'",
        extension().display()
    );
    let mut shell: Command = pagefold.client("bash");
    let printed = output(shell.env("PATH", path).args(["-eu", "-c", &[&*drill, &write, &drill].concat()]));
    for step in ["Recovered 1 database", "Brought back shop"] {
        assert_eq!(printed.matches(step).count(), 2, "{printed}");
    }
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t"), 2);
}
