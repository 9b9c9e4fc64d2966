//! The releases of Ceph whose tools we know.
//!
//! The rule for rejoining goes by what those tools say of a stopped node's disk. Under any other release it could take
//! a sound disk for a damaged one. So no monitor or OSD is started, or judged, there.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::{SETUP_LIMIT, program};
use crate::node::Node;
use crate::{control, process};

const KNOWN: RangeInclusive<u32> = 16..=20;

/// Fails unless we know the installed release of a node's program, and the one under which it last worked.
pub async fn check(node: &Node) -> Result<()> {
    let lines = [process::release(node.me.role).await?, control::last_release(node)?];
    lines.iter().flatten().try_for_each(|line| check_line(line))
}

/// Takes what `--version` prints.
pub fn check_line(line: &str) -> Result<()> {
    let major = line.strip_prefix("ceph version ").and_then(|rest| rest.split('.').next()?.parse().ok());
    major.filter(|major| KNOWN.contains(major)).map(drop).with_context(|| {
        let (first, last) = KNOWN.into_inner();
        format!("Pagefold knows the disks of Ceph {first} to {last}, and leaves those of \"{line}\" alone")
    })
}

/// Where an OSD's plugins are. Debian's builds from 18 on name a path that is relative to the root.
pub async fn class_folder(node: &Node) -> Result<PathBuf> {
    let mut ask = program(node, "ceph-conf");
    let said = process::output(ask.args(["--show-config-value", "osd_class_dir"]), SETUP_LIMIT).await?;
    Ok(Path::new("/").join(str::from_utf8(&said)?.trim()))
}

/// What `monmaptool` needs in order to admit the keys that come from the secret, which are AES under every release.
/// Those that have a second cipher would allow only that in a new cluster.
pub async fn cipher_flag(node: &Node) -> Result<Option<String>> {
    const FLAG: &str = "--auth-allowed-ciphers";
    let help = process::run(program(node, "monmaptool").arg("--help"), SETUP_LIMIT).await?;
    Ok(String::from_utf8_lossy(&help.stdout).contains(FLAG).then(|| format!("{FLAG}=aes,aes256k")))
}

#[test]
fn only_known_releases_are_run() {
    let is_known = |version| check_line(&format!("ceph version {version} (618f44) name (stable)")).is_ok();
    assert_eq!(
        ["16.2.15", "20.2.4", "15.2.17", "21.0.0", ""].map(is_known),
        [true, true, false, false, false]
    );
}
