//! A pack store or a backup in which something is damaged or missing.

use std::fs;
use std::path::Path;

use pagefold_tests::{Pagefold, Sql};

use crate::record::Record;
use crate::*;

const NAMES: [&str; 7] = ["whole", "flipped", "missing", "cut", "emptied", "one-copy", "undescribed"];

/// A stopped server whose databases each have three layers, with a backup, and the databases' ids.
fn three_layers() -> (Pagefold, Record, [String; 7]) {
    let mut old = Pagefold::serve();
    let record = Record::new(&old, &NAMES);
    for name in [NAMES; 3].concat() {
        record.add(&old, name);
        old.command(&["gc", name]);
    }
    old.command(&["backup", "--to", "backup"]);
    let ids = NAMES.map(|name| id_of(&old, name));
    old.kill();
    (old, record, ids)
}

/// Returns the packs that it has harmed, relative to the store.
fn harm(
    store: &Path,
    [_, flipped, missing, cut, emptied, one_copy, undescribed]: &[String; 7],
) -> Vec<String> {
    let harmed = [(flipped, 1), (missing, 2), (cut, 1), (emptied, 0)]
        .map(|(id, at)| packs_in(&store.join(id)).remove(at));
    flip(&harmed[0]);
    fs::remove_file(&harmed[1]).unwrap();
    fs::File::options().write(true).open(&harmed[2]).unwrap().set_len(20).unwrap();
    fs::remove_file(&harmed[3]).unwrap();
    flip(&files(&store.join("checkpoints").join(one_copy))[0]);
    fs::remove_dir_all(store.join("checkpoints").join(undescribed)).unwrap();
    harmed.iter().map(|pack| text(pack.strip_prefix(store).unwrap()).into()).collect()
}

#[test]
fn the_error_names_what_is_lost_and_the_rest_is_recovered() {
    for is_backup in [false, true] {
        let (old, record, ids) = three_layers();
        let store = if is_backup { old.path("backup") } else { packs_of(&old) };
        let harmed = harm(&store, &ids);
        let new = if is_backup { Pagefold::serve() } else { serve_on(&store) };
        let Recovery { times, complaint } = try_to_recover(&new, &["--from", text(&store)]);

        let complaint = complaint.expect("the damage went unmentioned");
        for (name, what) in NAMES[1..5].iter().zip(&harmed) {
            assert!(complaint.lines().any(|line| line.contains(name) && line.contains(what)), "{complaint}");
        }
        assert!(complaint.contains(&format!("checkpoints/{}", ids[6])), "{complaint}");
        assert_eq!(complaint.lines().count(), 6, "{complaint}");
        assert!(times.keys().eq(["cut", "flipped", "missing", "one-copy", "whole"]));
        for (name, commits) in [("whole", 3), ("flipped", 1), ("missing", 2), ("cut", 1), ("one-copy", 3)] {
            assert_eq!(record.of(name).iter().filter(|commit| commit.time <= times[name]).count(), commits);
            record.check(&new, name, "", &times[name]);
        }
    }
}

#[test]
fn a_backup_makes_up_for_damage_in_the_pack_store() {
    let (old, record, ids) = three_layers();
    harm(&packs_of(&old), &ids);
    let new = serve_on(&packs_of(&old));
    let times = recover(&new, &["--from", text(&old.path("backup"))]);
    for name in NAMES {
        assert!(times[name] >= record.of(name).pop().unwrap().time);
        record.check(&new, name, "", &times[name]);
    }
}

#[test]
fn a_damaged_checkpoint_is_named_and_the_one_before_it_is_used() {
    let (old, record, ids) = three_layers();
    let newest = files(&packs_of(&old).join("checkpoints").join(&ids[0])).pop().unwrap();
    flip(&newest);
    let new = serve_on(&packs_of(&old));
    let Recovery { times, complaint } = try_to_recover(&new, &[]);
    assert!(complaint.unwrap().contains(newest.file_name().unwrap().to_str().unwrap()));
    assert_eq!(record.of("whole").iter().filter(|commit| commit.time <= times["whole"]).count(), 2);
    record.check(&new, "whole", "", &times["whole"]);
}

#[test]
fn a_backup_does_not_copy_damage_and_mends_its_own_missing_packs() {
    let (mut old, _, ids) = three_layers();
    old.start();
    let [mended, spoiled] = [0, 1].map(|at| packs_in(&old.path("backup").join(&ids[at])).remove(0));
    fs::remove_file(&mended).unwrap();
    fs::remove_file(&spoiled).unwrap();
    flip(&packs_in(&packs_of(&old).join(&ids[1]))[0]);
    let complaint = complaint(&old, &["backup", "--to", "backup"]);
    assert!(complaint.contains("flipped") && complaint.contains(&ids[1]), "{complaint}");
    assert!(mended.exists() && !spoiled.exists());
}

#[test]
fn a_backup_that_has_lost_old_history_says_so_and_goes_on() {
    let source = Pagefold::serve();
    let record = Record::new(&source, &["shop"]);
    source.command(&["backup", "--to", "backup"]);
    source.command(&["retention", "shop", "1s"]);
    record.add(&source, "shop");
    std::thread::sleep(std::time::Duration::from_secs(2));
    source.command(&["gc", "shop"]);
    fs::remove_file(&packs_in(&source.path("backup"))[0]).unwrap();
    assert!(complaint(&source, &["backup", "--to", "backup"]).contains("lost older history"));
    source.command(&["backup", "--to", "backup"]);
}

#[test]
fn damage_costs_only_the_versions_that_need_it_and_the_database_goes_on() {
    type Harm = fn(&Path);
    let cut: Harm = |pack| fs::File::options().write(true).open(pack).unwrap().set_len(20).unwrap();
    let harms: [Harm; 3] = [flip, cut, |pack| fs::remove_file(pack).unwrap()];
    std::thread::scope(|scope| {
        for (harm, is_backup) in harms.into_iter().flat_map(|harm| [(harm, false), (harm, true)]) {
            scope.spawn(move || damage_old_history(harm, is_backup));
        }
    });
}

fn damage_old_history(harm: fn(&Path), is_backup: bool) {
    let mut old = Pagefold::serve();
    let (record, db) = (Record::new(&old, &["shop"]), old.open("shop"));
    let early = record.add(&old, "shop");
    old.command(&["gc", "shop"]);
    db.run("CREATE TABLE scratch AS SELECT randomblob(500000)");
    let needy = db.version().to_string();
    old.command(&["gc", "shop"]);
    // Another page size has every page written anew, so that even a layer without its table of contents is not needed.
    db.run("DROP TABLE scratch; PRAGMA page_size = 8192; VACUUM");
    let last = record.add(&old, "shop");
    old.command(&["backup", "--to", "backup"]);
    old.kill();
    let store = if is_backup { old.path("backup") } else { packs_of(&old) };
    harm(&packs_in(&store)[1]);

    let new = if is_backup { Pagefold::serve() } else { serve_on(&store) };
    let Recovery { times, complaint: said } = try_to_recover(&new, &["--from", text(&store)]);
    assert!(said.unwrap().contains("without the versions that need") && times["shop"] >= last.time);
    let check = |pagefold: &Pagefold| {
        for version in [early.version, last.version] {
            pagefold.command(&["verify", "shop", "--version", &version.to_string()]);
        }
        assert!(complaint(pagefold, &["verify", "shop", "--version", &needy]).contains("was lost"));
    };
    check(&new);
    record.add(&new, "shop");
    new.command(&["backup", "--to", "backup"]);
    let third = Pagefold::serve();
    try_to_recover(&third, &["--from", text(&new.path("backup"))]);
    check(&third);

    // Collection gets past the damage, and then nothing is left of it.
    third.command(&["retention", "shop", "1s"]);
    sleep(Duration::from_secs(2));
    third.command(&["gc", "shop"]);
    third.command(&["backup", "--to", "backup"]);
    recover(&Pagefold::serve(), &["--from", text(&third.path("backup"))]);
}

#[test]
fn a_held_database_is_repaired_from_a_backup_and_keeps_its_id() {
    let (mut old, record, ids) = three_layers();
    old.start();
    NAMES[..4].iter().for_each(|name| _ = old.command(&["hold", name, "--until", &in_seconds(3600)]));
    let harmed = harm(&packs_of(&old), &ids);
    let repair = ["recover", "--from", "backup", "--only", "flipped", "--only", "missing", "--only", "cut"];
    assert!(complaint(&old, &[&repair[..], &["--dry-run"]].concat()).contains(&harmed[0]));
    old.command(&repair);
    for (name, id) in NAMES.iter().zip(ids).take(4) {
        record.check(&old, name, "", &now());
        assert_eq!(id_of(&old, name), id);
    }
    assert!(old.command(&["log", "--cluster"]).contains(&harmed[1]));
}

/// The largest of the cluster's packs that its backup lacks.
fn new_pack(pagefold: &Pagefold) -> Option<PathBuf> {
    let copies: Vec<_> = packs_in(&pagefold.path("backup")).iter().map(|it| fs::read(it).unwrap()).collect();
    let packs = packs_in(&packs_of(pagefold)).into_iter().filter_map(|it| Some((fs::read(&it).ok()?, it)));
    packs.filter(|(bytes, _)| !copies.contains(bytes)).max_by_key(|(bytes, _)| bytes.len()).map(|(_, it)| it)
}

/// Holds `shop`, harms that pack, and has it repaired from the backup.
fn repair_new_pack(pagefold: &mut Pagefold, harm: fn(&Path)) {
    pagefold.command(&["hold", "shop", "--until", &in_seconds(3600)]);
    pagefold.stop();
    let pack = new_pack(pagefold).expect("no pack was written");
    let sound = fs::read(&pack).unwrap();
    harm(&pack);
    pagefold.start();
    pagefold.command(&["recover", "--from", "backup", "--only", "shop"]);
    assert!(fs::read(&pack).unwrap() == sound && names(pagefold, &[]) == ["shop"]);
}

/// Gives `shop` one more layer, of some size, and backs it up.
fn add_layer(pagefold: &Pagefold, table: usize, bytes: usize) {
    pagefold.open("shop").run(&format!("CREATE TABLE t{table} AS SELECT randomblob({bytes})"));
    pagefold.command(&["backup", "--to", "backup"]);
}

#[test]
fn a_pack_that_was_merged_after_the_backup_is_rebuilt_from_it() {
    // The larger commits are staged, and their merged layer has several packs.
    for bytes in [50_000, 3_000_000] {
        let mut pagefold = Pagefold::serve();
        let is_merged = (0..64).any(|table| {
            add_layer(&pagefold, table, bytes);
            pagefold.command(&["gc", "shop"]);
            new_pack(&pagefold).is_some()
        });
        assert!(is_merged);
        repair_new_pack(&mut pagefold, |pack| fs::remove_file(pack).unwrap());
    }
}

#[test]
fn a_merged_pack_with_later_commits_too_is_rebuilt_if_the_backup_has_those_that_are_damaged() {
    let mut pagefold = Pagefold::serve();
    (0..7).for_each(|table| add_layer(&pagefold, table, 50_000));
    pagefold.open("shop").run("CREATE TABLE later AS SELECT randomblob(50000)");
    pagefold.command(&["gc", "shop"]);
    repair_new_pack(&mut pagefold, flip);

    flip_at(&new_pack(&pagefold).unwrap(), |length| length - 20_000);
    assert!(
        complaint(&pagefold, &["recover", "--from", "backup", "--only", "shop"]).contains("not repaired")
    );
}

#[test]
fn a_pack_that_collection_wrote_after_the_backup_is_rebuilt_from_it() {
    let mut pagefold = Pagefold::serve();
    add_layer(&pagefold, 0, 50_000);
    pagefold.open("shop").run("CREATE TABLE garbage AS SELECT randomblob(200000); DROP TABLE garbage");
    add_layer(&pagefold, 1, 50_000);
    pagefold.command(&["retention", "shop", "1s"]);
    sleep(Duration::from_secs(2));
    pagefold.command(&["gc", "shop"]);
    repair_new_pack(&mut pagefold, flip);
}

#[test]
fn a_database_whose_checkpoints_are_lost_with_its_packs_is_repaired() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["shop"]);
    let last = record.add(&pagefold, "shop");
    pagefold.command(&["backup", "--to", "backup"]);
    pagefold.kill();
    fs::remove_dir_all(packs_of(&pagefold)).unwrap();
    pagefold.start();
    recover(&pagefold, &["--from", "backup", "--only", "shop"]);
    eventually("it could be opened", || attempt(&pagefold, &["verify", "shop"]).0);
    record.check(&pagefold, "shop", "", &last.time);
}

#[test]
fn a_repair_names_a_database_whose_packs_and_checkpoints_neither_store_has() {
    for has_gone_back in [false, true] {
        let mut pagefold = Pagefold::serve();
        let (packs, old) = (packs_of(&pagefold), pagefold.path("old"));
        Record::new(&pagefold, &["shop"]);
        pagefold.command(&["backup", "--to", "backup"]);
        let record = Record::new(&pagefold, &["late"]);
        pagefold.command(&["gc", "late"]);
        pagefold.stop();
        output(Command::new("cp").arg("-a").args([&packs, &old]));
        pagefold.start();
        record.add(&pagefold, "late");
        pagefold.command(&["gc", "late"]);
        pagefold.stop();
        fs::remove_dir_all(&packs).unwrap();
        if has_gone_back {
            fs::rename(&old, &packs).unwrap();
        }
        pagefold.start();
        // A store that has only gone back still has its mark.
        let word: &[_] = if has_gone_back { &[] } else { &["--new-pack-store"] };
        let complaint = complaint(&pagefold, &[&["recover", "--from", "backup", "--verify"], word].concat());
        assert!(
            complaint.contains("late is not repaired") && !complaint.contains("shop is not"),
            "{complaint}"
        );
    }
}

#[test]
fn a_dry_run_does_not_call_a_new_database_damaged() {
    let pagefold = Pagefold::serve();
    drop(pagefold.open("empty"));
    pagefold.command(&["recover", "--verify", "--dry-run"]);
}

#[test]
fn a_backup_fails_while_a_dropped_database_has_commits_that_are_in_no_pack() {
    let mut pagefold = Pagefold::serve();
    let (record, back_up) = (Record::new(&pagefold, &["shop"]), ["backup", "--to", "backup"]);
    pagefold.command(&back_up);
    let last = record.add(&pagefold, "shop");
    pagefold.kill();
    packs_in(&packs_of(&pagefold)).iter().for_each(|pack| fs::remove_file(pack).unwrap());
    pagefold.start();
    pagefold.command(&["drop", "shop"]);
    assert!(complaint(&pagefold, &back_up).contains("in no pack"));

    recover(&pagefold, &["--from", "backup", "--only", "shop"]);
    pagefold.command(&["undrop", "shop"]);
    pagefold.command(&back_up);
    record.check(&recovered(text(&pagefold.path("backup"))), "shop", "", &last.time);
}

#[test]
fn free_pages_can_be_written_though_their_layer_is_lost() {
    let source = Pagefold::serve();
    let (db, backup) = (source.open("shop"), source.path("backup"));
    db.run(
        "CREATE TABLE junk AS SELECT randomblob(100000); CREATE TABLE t AS SELECT 0 AS x; DROP TABLE junk",
    );
    source.command(&["gc", "shop"]);
    // Both pages in use are rewritten until they are stored whole.
    for letter in 'a'..='l' {
        let filling: String = std::iter::repeat_with(fastrand::alphanumeric).take(3000).collect();
        db.run(&format!("CREATE VIEW {letter} AS SELECT '{filling}'; DROP VIEW {letter}"));
        db.run("UPDATE t SET x = randomblob(3500)");
    }
    source.command(&["backup", "--to", text(&backup)]);
    fs::remove_file(&packs_in(&backup)[0]).unwrap();
    let new = Pagefold::serve();
    complaint(&new, &["recover", "--from", text(&backup)]);
    new.open("shop").run("VACUUM");
    new.command(&["verify", "shop"]);
}

#[test]
fn a_repair_of_all_names_a_damaged_database_that_the_backup_lacks() {
    let pagefold = Pagefold::serve();
    Record::new(&pagefold, &["shop"]);
    pagefold.command(&["backup", "--to", "backup"]);
    Record::new(&pagefold, &["late"]);
    pagefold.command(&["gc", "late"]);
    let repair = ["recover", "--verify", "--from", "backup"];
    pagefold.command(&repair);
    packs_in(&packs_of(&pagefold).join(id_of(&pagefold, "late"))).iter().for_each(|pack| flip(pack));
    for arguments in [&repair[..], &repair[..2]] {
        assert!(complaint(&pagefold, arguments).contains("late is not repaired"));
    }
}

#[test]
fn a_diff_that_meets_damage_fails_though_nobody_reads_it_by_then() {
    let mut pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE a(x); CREATE TABLE z AS SELECT 2 AS n, randomblob(2000000) AS x");
    pagefold.command(&["gc", "shop"]);
    // The blob's pages stay as they are, so they are not read until its row is to be shown.
    db.run("INSERT INTO a VALUES (zeroblob(100000)); UPDATE z SET n = 3");
    drop(db);
    pagefold.stop();
    flip(&packs_in(&packs_of(&pagefold)).into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap());
    let _ = fs::remove_dir_all(pagefold.data().join("cache"));
    pagefold.start();
    let status = |more: &[&str]| {
        let (_, writer) = std::io::pipe().unwrap();
        let mut diff = pagefold.client(binary());
        diff.args(["diff", "shop", "--from", "2", "--json"])
            .args(more)
            .stdout(writer)
            .output()
            .unwrap()
            .status
    };
    assert!(!status(&[]).success());
    assert!(status(&["--table", "a"]).success());
}
