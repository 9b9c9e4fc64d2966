use std::fs::File;
use std::io::Write;

use anyhow::{Context, bail, ensure};
use pagefold_client::{Admin, At, Client, Connection, Error, Name, Purpose, Target};
use pagefold_format::{DatabaseId, Label, Timestamp, Version};
use pagefold_protocol::AllSettings;

use super::{export, import, migrate};
use crate::options::{When, admin};
use crate::output::{self, Format};
use crate::scrub::scrub;
use crate::source::{Scratch, Source};

const LACKS_SETTINGS: &str = "it cannot be given the template's settings";
const MICROS_IN_MINUTE: u64 = 60_000_000;
/// Between the look at the cluster's date and the creation.
const MOST_MINUTES_TO_CREATE: u64 = 2;

/// Make a new database, empty or as a copy of a template
///
/// A copy has one version of the template, and its settings. Unlike a fork it has none of the template's history, nothing
/// that was deleted there, and no tie to the template's cell.
#[derive(clap::Args)]
#[command(mut_arg("at", |at| at.requires("from")), mut_arg("version", |version| version.requires("from")))]
pub struct Args {
    /// The new database
    name: Name,
    /// The database to copy
    #[arg(long, value_name = "TEMPLATE")]
    from: Option<Name>,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { name, from, when, format }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let version = match &from {
        Some(template) => copy(&admin, &name, template, when.at()),
        // A server of release 0.2.0 would open it.
        None if admin.exists(name.as_str())? => bail!("{name} exists already"),
        None => admin.create(&name).map(|_| Version(0)).map_err(Into::into),
    };
    let version = version.with_context(|| format!("cannot create {name}"))?;
    match from {
        _ if format.json => {
            format.record(serde_json::json!({"name": name, "from": from, "version": version}))
        }
        Some(template) => output::print(format!("Created {name} from {template}.")),
        None => output::print(format!("Created {name}.")),
    }
}

/// A local copy of one version.
pub fn download(name: &Name, version: Version) -> anyhow::Result<Scratch> {
    Scratch::remove_abandoned();
    let scratch = Scratch::new()?;
    let (mut db, mut file) =
        (export::open(Client::from_env()?, name, At::Version(version))?, File::create(scratch.file())?);
    export::copy(&mut db, |chunk| Ok(file.write_all(chunk)?))?;
    Ok(scratch)
}

fn copy(admin: &Admin, name: &Name, template: &Name, at: At) -> anyhow::Result<Version> {
    let reading = output::spinner("reading the template");
    let mut inspector = admin.inspect(template.as_str())?;
    let version = inspector.locate(at)?.version;
    ensure!(version > Version(0), "{template} is empty");
    let scratch = download(template, version)?;
    // Afterwards, since this also finds out if the file is of another database that has got the name.
    let settings = (admin.expecting(template, inspector.info().listing.id))
        .all_settings(template.as_str(), At::Version(version))?;
    settings.check_known().map_err(anyhow::Error::msg)?;
    if !settings.are_plain() {
        // Only an admin is shown these.
        admin.locks_of(&[template.to_string()]).remove(0).context(LACKS_SETTINGS)?;
    }
    scrub(&scratch.file())?;
    let source = Source::prepare(&scratch.file())?;
    drop(reading);

    let admin = admin.expecting(name, create_or_resume(admin, name, &settings)?);
    let target = Target { name: name.to_string(), at: At::Latest, create: false, read_only: false };
    let mut db = Connection::open(Client::from_env()?, target)?;
    db.set_note(Some(Label::truncated("pagefold create")));
    let give_settings = || admin.copy_settings(name.as_str(), &settings).context(LACKS_SETTINGS);
    // Under the lock, so that a command which has lost the name changes nothing after the winner's commit.
    import::begin_if_empty(&mut db, name, Purpose::Exclusive { is_asked_for: true })?;
    give_settings()?;
    db.end();
    // Without it, since its holder may exceed the limit on size.
    import::fill(&source, &mut db, &admin, name, &output::progress("copying", source.shape.file_size()))?;
    // Such a command may have changed them before that.
    give_settings()?;
    if !settings.exact_tables.missing.is_empty() {
        output::warn(&[format!(
            "every table of {name} has exact ids, since it is not known which in that version is {}; run `pagefold set {name} ids loose --exact TABLE,TABLE`",
            settings.exact_tables.missing.join(", ")
        )]);
    }
    Ok(db.version())
}

/// A new database, or the empty one that an interrupted copy has left. Any other is somebody else's, even if it is empty.
///
/// A server takes a creation with the same nonce for a repeat. So that is made of the name, the settings and the minute, and
/// only a copy with the same settings can take over from a command that may still be giving its own.
fn create_or_resume(admin: &Admin, name: &Name, settings: &AllSettings) -> anyhow::Result<DatabaseId> {
    let create = |date: Timestamp, minutes_before: u64| {
        let minute = (date.0 / MICROS_IN_MINUTE).saturating_sub(minutes_before);
        let hash = blake3::hash(format!("{name} {minute} {settings:?}").as_bytes());
        admin.create_with_nonce(name, u64::from_le_bytes(std::array::from_fn(|it| hash.as_bytes()[it])))
    };
    if !admin.exists(name.as_str())? {
        admin.announce_copy(name)?;
        return Ok(create(admin.present()?.date, 0)?);
    }
    let info = admin.info(name.as_str())?;
    let id = info.listing.id;
    let unfinished = migrate::unfinished_among(&admin.expecting(name, id), std::slice::from_ref(name))?;
    ensure!(!unfinished.is_empty(), "it exists already");
    // A recovery has given it a version, and another id.
    if info.head.version > Version(0) {
        return Ok(id);
    }
    for minutes_before in 0..=MOST_MINUTES_TO_CREATE {
        match create(info.listing.created, minutes_before) {
            Err(Error::Invalid(_)) => {}
            repeated => return Ok(repeated?),
        }
    }
    bail!(
        "it exists already, and is empty, but no copy with these settings has made it; drop it if nobody needs it"
    )
}
