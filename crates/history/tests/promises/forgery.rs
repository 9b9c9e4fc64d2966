//! A manifest that would change an answer does not pass the check of the indexes.

use pagefold_format::{Timestamp, Version};
use pagefold_history::{Commit, Gap};
use pagefold_store::{CommitStore, Op, Write};

use crate::world::{DAY, HOUR, World};

/// What the check says of a history that keeps versions 3 to 6, once its manifest has been forged.
async fn check(forge: impl FnOnce(&[u8], &[Commit]) -> Vec<u8>) -> Result<(), String> {
    let world = World::new();
    let mut db = world.create(1).await;
    for version in 1..=6 {
        db.load(3).await;
        world.clock.pass(if version == 3 { 40 * DAY } else { HOUR });
        db.history.collect_now().await.unwrap();
    }
    let commits: Vec<_> = db.versions.iter().map(|(commit, _)| *commit).collect();
    assert!(
        db.history.versions().commit(Version(2)).await.is_err()
            && db.history.versions().commit(Version(3)).await.is_ok()
    );

    let (store, key) = (&world.stores.commits, format!("db/{}/manifest", db.id));
    let forged = forge(&store.get(key.clone().into()).await.unwrap().unwrap(), &commits);
    store
        .write(vec![Write { guards: Vec::new(), ops: vec![Op::Put(key.into(), forged.into())] }])
        .await
        .unwrap();
    db.move_to(world.server()).await;
    db.history.verifier().verify_indexes().await.map_err(|error| error.to_string())
}

#[tokio::test(start_paused = true)]
async fn a_manifest_with_a_false_copy_of_its_first_or_last_commit_is_found() {
    check(|manifest, _| manifest.into()).await.unwrap();
    for version in [3, 6] {
        let outcome = check(|manifest, commits| {
            let misdated = Commit { time: Timestamp(commits[version].time.0 + 1), ..commits[version] };
            let [old, new] = [commits[version], misdated].map(|it| postcard::to_stdvec(&it).unwrap());
            let at = manifest.windows(old.len()).position(|it| it == old).unwrap();
            [&manifest[..at], &new, &manifest[at + old.len()..]].concat()
        });
        assert!(outcome.await.unwrap_err().contains(&format!("a false copy of commit {version}")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_whose_layers_overlap_is_found() {
    let outcome = check(|manifest, commits| {
        // The last that names this commit is the end of a layer.
        let [old, new] =
            [4, 6].map(|it| postcard::to_stdvec(&(commits[it].version, commits[it].time)).unwrap());
        let at = manifest.windows(old.len()).rposition(|it| it == old).unwrap();
        [&manifest[..at], &new, &manifest[at + old.len()..]].concat()
    });
    let refusal = outcome.await.unwrap_err();
    assert!(refusal.contains("layers that are out of order"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_calls_kept_history_lost_is_found() {
    // The versions at a gap's ends, those whose times it has for its ends, and whether it hides nothing.
    let gaps = [
        ([4, 6], [4, 6], false),
        ([4, 5], [4, 5], false),
        ([1, 6], [1, 6], false),
        ([1, 3], [4, 6], false),
        ([1, 3], [1, 3], true),
    ];
    for (versions, times, is_harmless) in gaps {
        let outcome = check(|manifest, commits| {
            let ([after, resumes], [through, resumed]) =
                (versions.map(Version), times.map(|it: usize| commits[it].time));
            let extras = serde_json::json!({"gaps": [Gap { after, through, resumes, resumed }]});
            let (fields, _): (&[u8], &str) = postcard::from_bytes(&manifest[1..]).unwrap();
            postcard::to_extend(&(fields, extras.to_string()), vec![2]).unwrap()
        });
        let outcome = outcome.await.map_err(|error| error.contains("a false gap"));
        assert_eq!(outcome, if is_harmless { Ok(()) } else { Err(true) }, "{versions:?} at {times:?}");
    }
}
