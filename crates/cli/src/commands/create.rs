use std::fs::File;
use std::io::Write;

use anyhow::{Context, bail, ensure};
use pagefold_client::{Admin, At, Client, Connection, Name, Target};
use pagefold_format::{Label, Version};

use super::{export, import};
use crate::options::{When, admin};
use crate::output::{self, Format};
use crate::scrub::scrub;
use crate::source::{Scratch, Source};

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
        None if admin.exists(name.as_str())? => bail!("{name} exists already"),
        None => create_empty(&name).map(|()| Version(0)),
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

/// One that is there and has never been written will do, since that is what an interrupted copy leaves.
fn create_empty(name: &Name) -> anyhow::Result<()> {
    let target = Target { name: name.to_string(), at: At::Latest, create: true, read_only: false };
    match Connection::open(Client::from_env()?, target) {
        Err(pagefold_client::Error::NotFound(_)) => bail!("the token may not create databases"),
        opened => ensure!(opened?.version() == Version(0), "it exists already"),
    }
    Ok(())
}

/// A local copy of one version.
pub fn download(name: &Name, version: Version) -> anyhow::Result<Scratch> {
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
    scrub(&scratch.file())?;
    let source = Source::prepare(&scratch.file())?;
    drop(reading);

    import::announce(admin, name)?;
    create_empty(name)?;
    let (new, retention) = (name.as_str(), inspector.info().retention);
    let follow_template = || {
        let settings = admin.settings(template.as_str())?.each().into_iter().zip(admin.settings(new)?.each());
        settings.filter(|(wanted, own)| wanted != own).try_for_each(|(wanted, _)| admin.set(new, wanted))?;
        if admin.info(new)?.retention == retention { Ok(()) } else { admin.set_retention(new, retention) }
    };
    follow_template().context("it cannot be given the template's settings")?;
    let progress = output::progress("copying", source.shape.file_size());
    import::copy(&source, Client::from_env()?, name, Some(Label::truncated("pagefold create")), &progress)
}
