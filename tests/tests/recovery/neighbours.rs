//! No fork, adoption or release harms another database, and no admin harms a backup.

use std::io::{Read, Write};
use std::net::TcpStream;

use pagefold_client::At;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Dropped, Folder, LayerFolder, Supply};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::frame;
use pagefold_protocol::recovery::{Answer, Request};
use pagefold_store::Objects;
use pagefold_tests::{Sql, WrongClock, connect};

use crate::clocks::TWO_YEARS;
use crate::record::Record;
use crate::*;

fn id(pagefold: &Pagefold, name: &str) -> DatabaseId {
    id_of(pagefold, name).parse().unwrap()
}

fn checkpoint_of(pagefold: &Pagefold, name: &str) -> Checkpoint {
    Checkpoint::decode(&admin(pagefold).borrow_checkpoint(name).unwrap()).unwrap()
}

/// Has a checkpoint adopted and named, as one of a database that nobody has heard of.
fn adopt(pagefold: &Pagefold, checkpoint: Checkpoint, ancestors: &[DatabaseId]) -> bool {
    adopt_as(pagefold, checkpoint, ancestors, None)
}

fn adopt_as(
    pagefold: &Pagefold,
    mut checkpoint: Checkpoint,
    ancestors: &[DatabaseId],
    dropped: Option<Dropped>,
) -> bool {
    let (admin, lost) = (admin(pagefold), DatabaseId(fastrand::u64(1..1 << 48)));
    checkpoint.detach(lost);
    checkpoint.set_dropped(dropped);
    checkpoint.replace(ancestors.iter().copied());
    checkpoint.label.name = format!("forged-{lost}");
    let reserve =
        Request::Reserve { name: checkpoint.label.name.parse().unwrap(), created: Timestamp(1), lost };
    let Ok(Answer::Reserved(database)) = admin.recovery_step(reserve) else { panic!("no id was reserved") };
    let adopt = Request::Adopt { database, checkpoint: checkpoint.encode(), copied_to: None };
    admin.recovery_step(adopt).and_then(|_| admin.recovery_step(Request::Publish(database))).is_ok()
}

/// Until it has read that, a server is sure of no time.
fn wait_for_tally(pagefold: &Pagefold) {
    let time = || admin(pagefold).recovery_step(Request::Time);
    eventually("it read its tally", || matches!(time(), Ok(Answer::Time { certain, .. }) if certain.0 > 0));
}

#[test]
fn a_client_cannot_steer_the_id_of_its_fork() {
    let pagefold = Pagefold::serve();
    Record::new(&pagefold, &["shop"]);
    let (parent, nonce) = (id(&pagefold, "shop"), 0x1_2345_6789);
    let fork = Manage::Fork { name: "trial".parse().unwrap(), at: At::Latest, nonce };
    let mut socket = TcpStream::connect(("127.0.0.1", pagefold.port())).unwrap();
    socket.write_all(&frame::GREETING).unwrap();
    let request: pagefold_protocol::Request = pagefold_protocol::Request::Manage(parent, fork);
    let mut decoder = frame::Decoder::default();
    // The second time, it is known for the same request.
    for _ in 0..2 {
        socket.write_all(&frame::encode(1, &request).unwrap()).unwrap();
        let answer: pagefold_protocol::Response = loop {
            match decoder.frame().unwrap() {
                Some(frame) => break frame.message,
                None => {
                    let count = socket.read(decoder.space()).unwrap();
                    assert!(count > 0, "the server closed the connection");
                    decoder.filled(count);
                }
            }
        };
        answer.unwrap();
    }
    assert_ne!(id(&pagefold, "trial").0 >> 12, nonce);
}

#[test]
fn no_checkpoint_is_adopted_that_claims_the_packs_or_the_place_of_a_live_database() {
    let pagefold = Pagefold::serve();
    Record::new(&pagefold, &["held", "donor"]);
    pagefold.open("empty").run("SELECT * FROM sqlite_master");
    let (held, empty) = (id(&pagefold, "held"), checkpoint_of(&pagefold, "empty"));
    assert!(!adopt(&pagefold, checkpoint_of(&pagefold, "donor").moved_to(held), &[]));
    assert!(!adopt(&pagefold, checkpoint_of(&pagefold, "held"), &[]));
    assert!(!adopt(&pagefold, empty.clone(), &[held]));
    assert!(adopt(&pagefold, empty, &[]));
}

#[test]
fn a_checkpoint_that_calls_a_dropped_database_its_ancestor_takes_nothing_from_the_backup() {
    let (source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let (record, back_up) = (Record::new(&source, &["shop"]), ["backup", "--to", text(folder.path())]);
    let (saved, shop) = (record.add(&source, "shop"), id(&source, "shop"));
    source.open("empty").run("SELECT * FROM sqlite_master");
    source.command(&back_up);
    source.command(&["drop", "shop", "--forever", "--yes"]);
    source.command(&back_up);
    assert!(adopt(&source, checkpoint_of(&source, "empty"), &[shop]));
    source.command(&back_up);
    source.command(&back_up);
    let new = Pagefold::serve();
    recover(&new, &["--from", text(folder.path()), "--only", "shop"]);
    new.command(&["undrop", "shop"]);
    record.check(&new, "shop", "", &saved.time);
}

#[tokio::test]
async fn a_backup_keeps_what_it_has_when_an_admin_swaps_in_a_checkpoint_that_calls_it_expired() {
    let source = Pagefold::serve();
    let (record, real, own) = (Record::new(&source, &["shop"]), source.path("real"), source.path("own"));
    let old = record.add(&source, "shop");
    source.command(&["backup", "--to", text(&real)]);
    source.open("shop").run("DELETE FROM ledger");
    collect_all(&source, "shop");
    source.command(&["retention", "shop", "30d"]);
    source.command(&["backup", "--to", text(&own)]);

    let store = Objects::folder(&own).unwrap();
    let mut folder = Folder::list(&store, id(&source, "shop")).await.unwrap();
    let checkpoint = folder.read(&store).await.unwrap().checkpoints.remove(0);
    let (mut bytes, time) = (checkpoint.encode().to_vec(), checkpoint.head().time.0);
    let [time, long_ago] = [time, time - 365 * 86_400_000_000].map(|it| postcard::to_stdvec(&it).unwrap());
    // The first commit in a manifest is the oldest that it keeps.
    let at = bytes.windows(time.len()).position(|it| it == time).unwrap();
    bytes[at..][..time.len()].copy_from_slice(&long_ago);
    let forged = Checkpoint::decode(&bytes).unwrap();
    folder.store(&store, &forged).await.unwrap();
    folder.retain(&store, &[&forged]).await.unwrap();
    source.command(&["drop", "shop", "--forever", "--yes"]);
    source.command(&["recover", "--from", text(&own)]);
    source.command(&["undrop", "shop"]);
    source.command(&["backup", "--to", text(&real)]);
    source.command(&["backup", "--to", text(&real)]);

    let new = Pagefold::serve();
    let offers = offered(&attempt(&new, &["recover", "--from", text(&real), "--dry-run"]).1);
    recover(&new, &["--from", text(&real), "--history", offers.first().expect("nothing is offered")]);
    let past = connect(&format!("{}&version={}", new.uri("shop"), old.version)).unwrap();
    assert_eq!(past.number("SELECT count(filling) FROM ledger"), 1);
}

#[test]
fn a_recovery_from_a_backup_names_a_fork_that_only_the_pack_store_has_and_releases_none_of_its_packs() {
    let mut source = Pagefold::serve();
    let (record, backup) = (Record::new(&source, &["shop"]), source.path("backup"));
    record.add(&source, "shop");
    source.command(&["backup", "--to", text(&backup)]);
    source.command(&["fork", "shop", "trial"]);
    for _ in 0..12 {
        record.add(&source, "shop");
        source.command(&["gc", "shop"]);
    }
    lose_commit_store(&mut source);
    assert!(complaint(&source, &["recover", "--from", text(&backup), "--release"]).contains("trial"));
    recover(&source, &["--release"]);
    assert_eq!(source.open("trial").number("SELECT count(filling) FROM ledger"), 1);
}

#[test]
fn no_admin_can_release_the_packs_of_a_held_database_that_is_lost() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["held"]);
    let (last, held) = (record.add(&pagefold, "held"), id(&pagefold, "held"));
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    pagefold.command(&["gc", "held"]);
    lose_commit_store(&mut pagefold);
    for request in [Request::Fence(held), Request::Release(held)] {
        admin(&pagefold).recovery_step(request).unwrap();
    }
    recover(&pagefold, &[]);
    record.check(&pagefold, "held", "", &last.time);
}

#[test]
fn nor_on_a_new_machine_whose_date_is_past_the_hold() {
    let old = Pagefold::serve();
    Record::new(&old, &["held"]).add(&old, "held");
    old.command(&["hold", "held", "--until", &in_seconds(3600)]);
    let held = checkpoint_of(&old, "held").id;
    let clock = WrongClock::right();
    clock.set_ahead_by(TWO_YEARS);
    let new = clock.serve(&["--packs", text(&packs_of(&old))]);
    wait_for_tally(&new);
    for request in [Request::Fence(held), Request::Release(held)] {
        admin(&new).recovery_step(request).unwrap();
    }
    assert!(recover(&new, &[ACCEPT]).contains_key("held"));
    assert_eq!(new.open("held").number("SELECT count(filling) FROM ledger"), 1);
}

#[test]
fn a_hold_survives_the_adoption_of_a_checkpoint_from_before_it() {
    let mut pagefold = Pagefold::serve();
    Record::new(&pagefold, &["held"]);
    let early = checkpoint_of(&pagefold, "held");
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    lose_commit_store(&mut pagefold);
    admin(&pagefold).recovery_step(Request::Fence(early.id)).unwrap();
    let dropped = Some(Dropped::for_window(Timestamp(1), Duration::ZERO));
    assert!(!adopt_as(&pagefold, early.clone(), &[early.id], dropped));
    assert!(adopt(&pagefold, early.clone(), &[early.id]));
    let forged = names(&pagefold, &[]).into_iter().find(|name| name.starts_with("forged")).unwrap();
    assert!(pagefold.command(&["hold", &forged]).contains("is held"));
}

#[test]
fn no_admin_can_release_the_packs_that_a_lost_fork_shares() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["shop"]);
    record.add(&pagefold, "shop");
    pagefold.command(&["gc", "shop"]);
    pagefold.command(&["fork", "shop", "trial"]);
    pagefold.command(&["gc", "trial"]);
    let parent = id(&pagefold, "shop");
    lose_commit_store(&mut pagefold);
    let step = |request| admin(&pagefold).recovery_step(request);
    step(Request::Fence(parent)).unwrap();
    assert!(step(Request::Release(parent)).unwrap_err().to_string().contains("trial"));
    recover(&pagefold, &["--release"]);
    assert_eq!(pagefold.open("trial").number("SELECT count(filling) FROM ledger"), 1);
}

#[test]
fn a_held_database_comes_back_with_all_of_it_that_is_not_damaged_whatever_an_admin_hands_in() {
    for is_damaged in [false, true] {
        let mut pagefold = Pagefold::serve();
        let record = Record::new(&pagefold, &["held"]);
        pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
        let early = checkpoint_of(&pagefold, "held");
        record.add(&pagefold, "held");
        let sound: Vec<_> = checkpoint_of(&pagefold, "held").layers().collect();
        record.add(&pagefold, "held");
        checkpoint_of(&pagefold, "held");
        lose_commit_store(&mut pagefold);
        if is_damaged {
            let folder = packs_of(&pagefold).join(early.id.to_string());
            let is_later = |pack: &PathBuf| {
                let name = text(pack.strip_prefix(packs_of(&pagefold)).unwrap());
                !sound.contains(&LayerFolder::of_pack(early.id, name).unwrap())
            };
            packs_in(&folder).into_iter().filter(is_later).for_each(|pack| fs::remove_file(pack).unwrap());
        }
        admin(&pagefold).recovery_step(Request::Fence(early.id)).unwrap();
        assert!(!adopt(&pagefold, early.clone(), &[early.id]));
        assert_eq!(try_to_recover(&pagefold, &[]).complaint.is_some(), is_damaged);
        let rows = pagefold.open("held").number("SELECT count(filling) FROM ledger");
        assert_eq!(rows, if is_damaged { 1 } else { 2 });
    }
}

/// Holds a database and loses it. Returns its checkpoint, and the id that is reserved for it.
fn lose_held(pagefold: &mut Pagefold) -> (Checkpoint, DatabaseId) {
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    let checkpoint = checkpoint_of(pagefold, "held");
    lose_commit_store(pagefold);
    let database = reserve(pagefold, &checkpoint);
    (checkpoint, database)
}

/// Fences a lost database, and returns the id under which it is to come back.
fn reserve(pagefold: &Pagefold, checkpoint: &Checkpoint) -> DatabaseId {
    let (lost, step) = (checkpoint.id, |request| admin(pagefold).recovery_step(request));
    step(Request::Fence(lost)).unwrap();
    let reserve = Request::Reserve { name: "held".parse().unwrap(), created: checkpoint.label.created, lost };
    let Ok(Answer::Reserved(database)) = step(reserve) else { panic!("no id was reserved") };
    database
}

/// Why a checkpoint whose layers are in the folder of `database` is not adopted.
#[track_caller]
fn refusal_of_copy(pagefold: &Pagefold, copy: &Checkpoint, database: DatabaseId) -> String {
    let adopt = Request::Adopt { database, checkpoint: copy.encode(), copied_to: Some(database) };
    admin(pagefold).recovery_step(adopt).unwrap_err().to_string()
}

/// The same for a copy, from one pack store to another, that has a bit flipped in its largest pack.
async fn refusal_of_damaged_copy(
    pagefold: &Pagefold,
    checkpoint: &Checkpoint,
    folders: [&Path; 2],
    database: DatabaseId,
) -> String {
    let ([from, to], copy) = (folders.map(|it| Objects::folder(it).unwrap()), checkpoint.moved_to(database));
    let supply = Supply { store: &from, checkpoints: &[checkpoint], copied: &|_| () };
    copy.fill(&to, Some(supply), &|_| false).await.unwrap();
    let packs = packs_in(&folders[1].join(database.to_string()));
    flip(packs.iter().max_by_key(|pack| fs::metadata(pack).unwrap().len()).unwrap());
    refusal_of_copy(pagefold, &copy, database)
}

#[test]
fn a_held_database_does_not_come_back_as_a_copy_that_has_no_packs() {
    let mut pagefold = Pagefold::serve();
    Record::new(&pagefold, &["held"]).add(&pagefold, "held");
    let (checkpoint, database) = lose_held(&mut pagefold);
    assert!(refusal_of_copy(&pagefold, &checkpoint.moved_to(database), database).contains("is held"));
}

#[tokio::test]
async fn nor_as_a_copy_in_which_a_page_differs() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("held").run("CREATE TABLE t AS SELECT randomblob(200000)");
    let (checkpoint, database) = lose_held(&mut pagefold);
    let packs = packs_of(&pagefold);
    assert!(refusal_of_damaged_copy(&pagefold, &checkpoint, [&packs; 2], database).await.contains("is held"));
    recover(&pagefold, &[]);
    pagefold.command(&["verify", "held"]);
}

#[tokio::test]
async fn nor_with_a_later_version_that_cannot_be_read() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("held").run("CREATE TABLE early(x)");
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    checkpoint_of(&pagefold, "held");
    let earlier = copy_disk(&mut pagefold);
    pagefold.open("held").run("CREATE TABLE t AS SELECT randomblob(200000)");
    let later = checkpoint_of(&pagefold, "held");
    let (new, packs) = (serve_on(&earlier.path().join("packs")), earlier.path().join("packs"));
    let database = reserve(&new, &later);
    assert!(
        refusal_of_damaged_copy(&new, &later, [&packs_of(&pagefold), &packs], database)
            .await
            .contains("is held")
    );
}

#[test]
fn nor_empty_by_calling_a_newer_database_its_ancestor() {
    let mut pagefold = Pagefold::serve();
    Record::new(&pagefold, &["held"]).add(&pagefold, "held");
    pagefold.open("empty").run("SELECT * FROM sqlite_master");
    let empty = checkpoint_of(&pagefold, "empty");
    assert!(adopt(&pagefold, empty.clone(), &[]));
    let other = names(&pagefold, &[]).into_iter().find(|name| name.starts_with("forged")).unwrap();
    let other = id(&pagefold, &other);
    let (held, _) = lose_held(&mut pagefold);
    assert!(!adopt(&pagefold, empty, &[held.id, other]));
}

#[test]
fn nor_with_all_of_its_times_lost_or_its_hold_counted_out() {
    let mut pagefold = Pagefold::serve();
    let saved = Record::new(&pagefold, &["held"]).add(&pagefold, "held");
    let (checkpoint, database) = lose_held(&mut pagefold);
    let (mut bytes, believed) = (checkpoint.encode().to_vec(), checkpoint.believed().0);
    let [believed, far_ahead] =
        [believed, believed + 86_400_000_000].map(|it| postcard::to_stdvec(&it).unwrap());
    let at = bytes.windows(believed.len()).rposition(|it| it == believed).unwrap();
    bytes[at..][..believed.len()].copy_from_slice(&far_ahead);
    let mut forged = Checkpoint::decode(&bytes).unwrap();
    assert!(Some(forged.believed()) > forged.hold());
    forged.through = Timestamp(u64::MAX);
    let adopt = Request::Adopt { database, checkpoint: forged.encode(), copied_to: None };
    admin(&pagefold).recovery_step(adopt).unwrap_err();
    forged.through = Timestamp(0);
    let step = |request| admin(&pagefold).recovery_step(request).unwrap();
    step(Request::Adopt { database, checkpoint: forged.encode(), copied_to: None });
    step(Request::Publish(database));
    pagefold.command(&["verify", "held", "--at", &saved.time]);
    assert!(Some(checkpoint_of(&pagefold, "held").believed()) < forged.hold());
}

#[test]
fn a_held_database_comes_back_from_a_backup_that_has_older_and_later_history_in_other_layers() {
    let mut pagefold = Pagefold::serve();
    let (record, folder) = (Record::new(&pagefold, &["held"]), tempfile::tempdir().unwrap());
    let back_up = ["backup", "--to", text(folder.path())];
    pagefold.open("held").run("CREATE TABLE big AS SELECT randomblob(3000000); DROP TABLE big; VACUUM");
    record.add(&pagefold, "held");
    pagefold.command(&back_up);
    collect_all(&pagefold, "held");
    pagefold.command(&["retention", "held", "30d"]);
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    let add_layers = |pagefold: &Pagefold, count| {
        for _ in 0..count {
            record.add(pagefold, "held");
            pagefold.command(&["gc", "held"]);
        }
    };
    pagefold.open("held").run("CREATE TABLE big AS SELECT randomblob(3000000)");
    add_layers(&pagefold, 4);
    let earlier = copy_disk(&mut pagefold);
    add_layers(&pagefold, 12);
    pagefold.command(&back_up);
    let new = serve_on(&earlier.path().join("packs"));
    let times = recover(&new, &["--from", text(folder.path())]);
    assert_eq!(new.open("held").number("SELECT count(*) FROM ledger"), 17);
    record.check(&new, "held", "", &times["held"]);
}

#[test]
fn and_from_one_that_is_damaged_where_the_pack_store_is_sound() {
    // With so many, the backup has the pack store's layer only as a part of a merged one.
    for later_layers in [1, 12] {
        let mut pagefold = Pagefold::serve();
        let (record, folder) = (Record::new(&pagefold, &["held"]), tempfile::tempdir().unwrap());
        pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
        let db = pagefold.open("held");
        db.run("CREATE TABLE big AS SELECT randomblob(150000)");
        let with_big = json(&pagefold, &["log", "held"])[0]["version"].to_string();
        db.run("DROP TABLE big");
        pagefold.command(&["gc", "held"]);
        let earlier = copy_disk(&mut pagefold);
        for _ in 0..later_layers {
            record.add(&pagefold, "held");
            pagefold.command(&["gc", "held"]);
        }
        pagefold.command(&["backup", "--to", text(folder.path())]);
        flip(packs_in(folder.path()).iter().max_by_key(|pack| fs::metadata(pack).unwrap().len()).unwrap());
        let new = serve_on(&earlier.path().join("packs"));
        let times = recover(&new, &["--from", text(folder.path())]);
        assert_eq!(new.open("held").number("SELECT count(*) FROM ledger"), later_layers);
        record.check(&new, "held", "", &times["held"]);
        new.command(&["verify", "held", "--version", &with_big]);
    }
}

#[test]
fn and_from_one_that_lacks_a_pack_which_the_pack_store_has() {
    let mut pagefold = Pagefold::serve();
    let (record, folder) = (Record::new(&pagefold, &["held"]), tempfile::tempdir().unwrap());
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    pagefold.open("held").run("CREATE TABLE big AS SELECT randomblob(150000)");
    pagefold.command(&["gc", "held"]);
    let earlier = copy_disk(&mut pagefold);
    record.add(&pagefold, "held");
    pagefold.command(&["backup", "--to", text(folder.path())]);
    let packs = packs_in(folder.path());
    fs::remove_file(packs.iter().max_by_key(|pack| fs::metadata(pack).unwrap().len()).unwrap()).unwrap();
    let new = serve_on(&earlier.path().join("packs"));
    let times = recover(&new, &["--from", text(folder.path())]);
    assert_eq!(new.open("held").number("SELECT count(*) FROM ledger"), 1);
    record.check(&new, "held", "", &times["held"]);
    new.command(&["verify", "held"]);
}

#[test]
fn and_from_one_that_lacks_a_pack_whose_versions_the_pack_store_has_in_other_layers() {
    for is_held in [false, true] {
        let mut pagefold = Pagefold::serve();
        let (record, folder) = (Record::new(&pagefold, &["held"]), tempfile::tempdir().unwrap());
        for sql in
            ["CREATE TABLE big AS SELECT randomblob(150000) x", "UPDATE big SET x = randomblob(150000)"]
        {
            pagefold.open("held").run(sql);
            pagefold.command(&["gc", "held"]);
        }
        let earlier = copy_disk(&mut pagefold);
        // That leaves one base, of the version at which the copy ends.
        collect_all(&pagefold, "held");
        pagefold.command(&["retention", "held", "30d"]);
        if is_held {
            pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
        }
        record.add(&pagefold, "held");
        pagefold.command(&["backup", "--to", text(folder.path())]);
        let packs = packs_in(folder.path());
        fs::remove_file(packs.iter().max_by_key(|pack| fs::metadata(pack).unwrap().len()).unwrap()).unwrap();
        let new = serve_on(&earlier.path().join("packs"));
        let times = recover(&new, &["--from", text(folder.path())]);
        assert_eq!(new.open("held").number("SELECT count(*) FROM ledger"), 1);
        record.check(&new, "held", "", &times["held"]);
        new.command(&["verify", "held"]);
    }
}

#[test]
fn a_fork_is_made_whole_from_what_the_pack_store_has_of_its_parent() {
    recover_a_fork_without_a_shared_pack(false, false);
}

#[test]
fn and_if_that_is_the_very_same_layer() {
    recover_a_fork_without_a_shared_pack(true, false);
}

#[test]
fn and_if_the_parent_has_come_back_before_it() {
    recover_a_fork_without_a_shared_pack(false, true);
}

fn recover_a_fork_without_a_shared_pack(is_same: bool, is_apart: bool) {
    let (mut pagefold, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    for sql in ["CREATE TABLE big AS SELECT randomblob(150000) x", "UPDATE big SET x = randomblob(150000)"] {
        pagefold.open("shop").run(sql);
        pagefold.command(&["gc", "shop"]);
    }
    let before = (!is_same).then(|| copy_disk(&mut pagefold));
    collect_all(&pagefold, "shop");
    pagefold.command(&["retention", "shop", "30d"]);
    let earlier = before.unwrap_or_else(|| copy_disk(&mut pagefold));
    pagefold.command(&["fork", "shop", "kid"]);
    for name in ["shop", "kid"] {
        pagefold.open(name).run(&format!("CREATE TABLE {name} AS SELECT 7 x"));
    }
    pagefold.command(&["backup", "--to", text(folder.path())]);
    let packs = packs_in(folder.path());
    fs::remove_file(packs.iter().max_by_key(|pack| fs::metadata(pack).unwrap().len()).unwrap()).unwrap();
    let new = serve_on(&earlier.path().join("packs"));
    if is_apart {
        recover(&new, &["--from", text(folder.path()), "--only", "shop"]);
    }
    recover(&new, &["--from", text(folder.path())]);
    for name in ["shop", "kid"] {
        assert_eq!(
            new.open(name).number(&format!("SELECT length(big.x) + {name}.x FROM big, {name}")),
            150_007
        );
        new.command(&["verify", name]);
    }
}

#[test]
fn nor_as_it_was_earlier_on_a_new_machine_whose_date_is_past_the_hold() {
    let old = Pagefold::serve();
    let record = Record::new(&old, &["held"]);
    old.command(&["hold", "held", "--until", &in_seconds(3600)]);
    let early = checkpoint_of(&old, "held");
    record.add(&old, "held");
    checkpoint_of(&old, "held");
    let clock = WrongClock::right();
    clock.set_ahead_by(TWO_YEARS);
    let new = clock.serve(&["--packs", text(&packs_of(&old))]);
    wait_for_tally(&new);
    admin(&new).recovery_step(Request::Fence(early.id)).unwrap();
    assert!(!adopt(&new, early.clone(), &[early.id]));
    let dropped = Some(Dropped::for_window(Timestamp(1), Duration::ZERO));
    assert!(!adopt_as(&new, early.clone(), &[early.id], dropped));
}

#[test]
fn a_held_database_is_cut_back_around_damage_without_its_server_reading_all_of_it() {
    const SIZE: u64 = 20 << 20;
    let mut pagefold = Pagefold::serve();
    pagefold.open("held").run(&format!("CREATE TABLE t AS SELECT randomblob({SIZE})"));
    pagefold.command(&["hold", "held", "--until", &in_seconds(3600)]);
    let (early, sound) = (checkpoint_of(&pagefold, "held"), packs_in(&packs_of(&pagefold)));
    pagefold.open("held").run("CREATE TABLE late(x)");
    checkpoint_of(&pagefold, "held");
    lose_commit_store(&mut pagefold);
    for pack in packs_in(&packs_of(&pagefold)).iter().filter(|it| !sound.contains(it)) {
        fs::remove_file(pack).unwrap();
    }
    admin(&pagefold).recovery_step(Request::Fence(early.id)).unwrap();
    let bytes_read = || {
        let counts = fs::read_to_string(format!("/proc/{}/io", pagefold.pid())).unwrap();
        counts.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    let before = bytes_read();
    assert!(adopt(&pagefold, early.clone(), &[early.id]));
    assert!(bytes_read() - before < SIZE / 2);
}
