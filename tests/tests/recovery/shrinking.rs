//! A backup that keeps the history from before its source shrank, and collected.

use pagefold_tests::Sql;

use crate::*;

#[test]
fn a_version_from_before_a_base_is_restored_forked_and_verified_though_its_file_was_longer() {
    let (source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let (db, back_up) = (source.open("shop"), ["backup", "--to", text(folder.path())]);
    db.run(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, filling);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
         INSERT INTO t SELECT i, randomblob(200) FROM n;
         DELETE FROM t WHERE id % 4 > 0",
    );
    let old = db.version().to_string();
    source.command(&back_up);
    db.run("VACUUM");
    drop(db);
    collect_all(&source, "shop");
    source.command(&back_up);

    let new = recovered(text(folder.path()));
    new.command(&["fork", "shop", "trial", "--version", &old]);
    new.open("trial").run("INSERT INTO t VALUES (1, 1)");
    new.command(&["verify", "trial"]);
    let digest = json(&source, &["log", "shop"])[0]["digest"].as_str().unwrap().to_owned();
    new.command(&["verify", "shop", "--all", "--digest", &digest]);
    new.command(&["restore", "shop", "--version", &old]);
    new.open("shop").check();
    assert_eq!(new.open("shop").number("SELECT count(filling) FROM t"), 500);
}
