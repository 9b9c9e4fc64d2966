use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pagefold_client::note::with_suffix;
use pagefold_client::{Admin, At, Attested, Inspector, Name};
use pagefold_format::Timestamp;
use pagefold_format::proof::Digest;
use pagefold_inspect::action_log::{ActionLog, Coverage};
use pagefold_inspect::proof::{Chain, Checked, check_chain, check_file, check_pages};

use crate::options::{When, admin};
use crate::output::{self, Format, print};
use crate::source::{SIDE_FILES, has_content};

/// Check one version against the digest of its commit: as the pack store has it, or as a file does
#[derive(clap::Args)]
pub struct Args {
    /// The database
    #[arg(required_unless_present = "cluster")]
    name: Option<Name>,
    /// Check the cluster's log instead, and print its digest. With --digest, check that it still has all that it had
    #[arg(long, conflicts_with_all = ["name", "file", "all", "at", "version"])]
    cluster: bool,
    /// Succeed only if this export is that version
    #[arg(long)]
    file: Option<PathBuf>,
    // Shows that history has not been rewritten since the digest was taken, a gain that was not measured. It
    // took 0.06 to 0.11 s on 10,003 commits. Off because it needs a digest that you have kept elsewhere. Give
    // one in an audit. See journal/trust.md.
    /// Also check that the history still leads to this digest from `pagefold log`. The version is then the
    /// digest's, unless you name an earlier one
    #[arg(long)]
    digest: Option<Digest>,
    // Also finds forged indexes and lists of pages, a gain that was not measured. Off because it reads the
    // whole history: 2.2 to 2.6 s for 10,003 commits, against 0.06 to 0.11 s without. Turn it on before you
    // rely on `at`, `diff` or `blame` in an audit. See journal/trust.md.
    /// Also check all else that `at`, `diff` and `blame` rest on, for every version that the digest covers. This reads
    /// the whole history
    #[arg(long, requires = "digest")]
    all: bool,
    #[command(flatten)]
    when: When,
}

pub fn run(Args { name, cluster, file, digest, all, when }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let Some(name) = name.filter(|_| !cluster) else { return verify_action_log(&admin, digest) };
    let mut inspector = admin.inspect(name.as_str())?;
    let verifying = output::spinner("verifying");
    let located = inspector.locate(when.at())?.version;
    let asked = (when.at() != At::Latest).then_some(located);
    let time = if let At::Time(time) = when.at() { Some(time) } else { None };
    let chain = digest.map(|digest| check_chain(&mut inspector, digest, asked, time)).transpose()?;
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
    if all {
        admin.verify_indexes(name.as_str())?;
    }
    let versions_read = match chain.as_ref().filter(|_| all) {
        Some(chain) => {
            let progress = |count| verifying.set_message(format!("verified {count} versions"));
            Some(check_pages(inspector.duplicate(), chain, progress)?)
        }
        None => None,
    };
    let last_recovered = inspector.last_recovered()?;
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
    let Some(Chain { version: newest, oldest, unproved, .. }) = chain else { return Ok(()) };
    print(format!("The digests of versions {oldest} to {newest} lead to the one that you gave."))?;
    if version == newest && time.is_some_and(|time| time > commit.entry.time) {
        print("Only a later digest can show that no other commit came before the time that you gave.")?;
    }
    if last_recovered > newest {
        print(format!(
            "The commits after those, up to version {last_recovered}, came in through a recovery."
        ))?;
    }
    match versions_read {
        Some(Checked { count, oldest: Some(last) }) if last > oldest => print(format!(
            "The pages of the {count} from version {last} on match their digests. The others expired meanwhile."
        ))?,
        Some(Checked { count, .. }) => print(format!("The pages of all {count} match their digests."))?,
        None => print("The pages of the other versions were not read; --all checks those too.")?,
    }
    ensure!(unproved == 0, "{unproved} commits among those have no digest, because packs were damaged then");
    Ok(())
}

fn verify_action_log(admin: &Admin, written_down: Option<Digest>) -> anyhow::Result<()> {
    let (newest, log) = (admin.digest_action_log()?, ActionLog::read(admin, Timestamp(0))?);
    log.damaged().for_each(|name| output::complain(format!("{name} is damaged")));
    if let Some(digest) = written_down {
        let Coverage { count, backdated } = log.check(digest)?;
        print(format!("The {count} entries that your digest covers are as they were."))?;
        if !backdated.is_empty() {
            print("These are dated among them, but were added later:")?;
            Format { json: false }.rows(backdated.iter().map(output::action).collect())?;
        }
    }
    print(format!("The digest of the cluster's log is now {newest}."))?;
    print(format!("It covers {} entries, of {}.", log.check(newest)?.count, log.entries().len()))
}

fn compare(inspector: Inspector, commit: &Attested, path: &Path) -> anyhow::Result<()> {
    // SQLite looks for side files beside a link's target.
    let path = path.canonicalize()?;
    for side_file in SIDE_FILES.map(|suffix| with_suffix(&path, suffix)) {
        ensure!(
            !has_content(&side_file)?,
            "SQLite would apply {} to it, so it is not what it seems",
            side_file.display()
        );
    }
    let progress = output::progress("verifying", commit.entry.shape.file_size());
    Ok(check_file(inspector, commit, File::open(path)?, |done| progress.set_position(done))?)
}
