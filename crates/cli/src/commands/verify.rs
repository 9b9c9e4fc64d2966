use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pagefold_client::{At, Attested, Inspector, Name};
use pagefold_format::proof::Digest;
use pagefold_inspect::proof::{Chain, check_chain, check_file, check_pages};

use crate::options::{When, admin};
use crate::output::{self, print};
use crate::source::{SIDE_FILES, with_suffix};

/// Check one version against the digest of its commit: as the pack store has it, or as a file does
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// Succeed only if this export is that version
    #[arg(long)]
    file: Option<PathBuf>,
    /// Also check that the history still leads to this digest from `pagefold log`. The version is then the
    /// digest's, unless you name an earlier one
    #[arg(long)]
    digest: Option<Digest>,
    /// Also check the pages of every version that the digest covers, which reads the whole history
    #[arg(long, requires = "digest")]
    all: bool,
    #[command(flatten)]
    when: When,
}

pub fn run(Args { name, file, digest, all, when }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let mut inspector = admin.inspect(name.as_str())?;
    let verifying = output::spinner("verifying");
    let located = inspector.locate(when.at())?.version;
    let asked = (when.at() != At::Latest).then_some(located);
    let chain = digest.map(|digest| check_chain(&mut inspector, digest, asked)).transpose()?;
    let version = asked.or(chain.as_ref().map(|chain| chain.version)).unwrap_or(located);
    let commit = inspector.commit(version)?;
    if let Some(chain) = &chain {
        ensure!(
            chain.covers(&commit),
            "that digest vouches for versions {} to {}, and not for version {version} as it is",
            chain.oldest,
            chain.version
        );
    }
    let versions_read = match chain.as_ref().filter(|_| all) {
        Some(chain) => {
            let progress = |count| verifying.set_message(format!("verified {count} versions"));
            Some(check_pages(inspector.duplicate(), chain, progress)?)
        }
        None => None,
    };
    let (size, checksum) = (output::size(commit.entry.shape.file_size()), commit.entry.checksum);
    if let Some(file) = &file {
        drop(verifying);
        compare(inspector, &commit, file).with_context(|| file.display().to_string())?;
        let time = output::time(commit.entry.time);
        print(format!("{} is version {version} of {name}, committed at {time}.", file.display()))?;
    } else {
        admin.verify(name.as_str(), At::Version(version))?;
        drop(verifying);
        print(format!("Version {version} of {name} is intact: {size}, checksum {checksum}."))?;
    }
    match commit.digest() {
        Some(digest) => print(format!("Its digest is {digest}."))?,
        None if file.is_some() => print("That version has no digest, so every page was compared.")?,
        None => {}
    }
    let Some(Chain { version, oldest, unproved, .. }) = chain else { return Ok(()) };
    print(format!("The digests of versions {oldest} to {version} lead to the one that you gave."))?;
    match versions_read {
        Some(count) => print(format!("The pages of all {count} match their digests."))?,
        None => print("The pages of the other versions were not read; --all checks those too.")?,
    }
    ensure!(unproved == 0, "{unproved} commits among those have no digest, because packs were damaged then");
    Ok(())
}

fn compare(inspector: Inspector, commit: &Attested, path: &Path) -> anyhow::Result<()> {
    // SQLite looks for side files beside a link's target.
    let path = path.canonicalize()?;
    for side_file in SIDE_FILES.map(|suffix| with_suffix(&path, suffix)) {
        let has_content = side_file.metadata().is_ok_and(|metadata| metadata.len() > 0);
        ensure!(!has_content, "SQLite would apply {} to it, so it is not what it seems", side_file.display());
    }
    let progress = output::progress("verifying", commit.entry.shape.file_size());
    Ok(check_file(inspector, commit, File::open(path)?, |done| progress.set_position(done))?)
}
