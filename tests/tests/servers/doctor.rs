//! What `pagefold doctor` finds.

use std::fs;

use pagefold_tests::*;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

/// The rows of one check. Any other may fail on the machine that runs the tests.
fn findings(doctor: &mut std::process::Command, check: &str) -> Vec<Value> {
    let output = doctor.output().unwrap();
    let rows: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(output.status.success(), rows.iter().all(|row| row["ok"] == true));
    rows.into_iter().filter(|row| row["check"] == check).collect()
}

#[test]
fn a_sound_clusters_stores_clocks_and_releases_pass() {
    let pagefold = Pagefold::cluster(&["--servers", "2", "--packs", "packs"]);
    let mut doctor = pagefold.client(binary());
    doctor.args(["doctor", "--json"]);
    for (check, count) in [("etcd", 3), ("pack store", 1), ("clock", 3), ("release", 3), ("answer", 0)] {
        let rows = findings(&mut doctor, check);
        let passes =
            |row: &Value| row["ok"] == true || row["detail"].as_str().unwrap().starts_with("an fsync");
        assert!(rows.len() == count && rows.iter().all(passes), "{rows:?}");
    }
}

#[test]
fn a_certificate_that_ends_soon_a_low_limit_and_a_bad_store_are_found() {
    let (folder, key) = (tempfile::tempdir().unwrap(), rcgen::KeyPair::generate().unwrap());
    let [pem, key_file] = ["pem", "key"].map(|name| folder.path().join(name).display().to_string());
    let mut certificate = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let lasting = certificate.self_signed(&key).unwrap().pem();
    certificate.not_after = (std::time::SystemTime::now() + std::time::Duration::from_hours(72)).into();
    fs::write(&pem, certificate.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(&key_file, key.serialize_pem()).unwrap();
    let pagefold = Pagefold::serve_with(&["--tls-cert", &pem, "--tls-key", &key_file]);
    let few = Rlimit { current: Some(1024), maximum: Some(1024) };
    prlimit(Pid::from_raw(pagefold.pid() as i32), Resource::Nofile, few).unwrap();

    let mut doctor = pagefold.client(binary());
    doctor.args(["doctor", "--json"]).env("PAGEFOLD_CA", &pem);
    let advises = |rows: Vec<Value>, words| rows[0]["ok"] == false && rows[0].to_string().contains(words);
    assert!(advises(findings(&mut doctor, "open files"), "LimitNOFILE"));
    assert!(advises(findings(&mut doctor, "certificate"), "renew it"));
    fs::write(&pem, lasting).unwrap();
    assert_eq!(findings(&mut doctor, "certificate")[0]["ok"], true);
    assert!(advises(findings(doctor.args(["--packs", &pem]), "pack store"), "pem"));
}
