use pagefold_client::{AllSettings, At, Info, Name, Setting};
use pagefold_protocol::placement::{PostState, RelayReport};
use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format};

/// Describe a database
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let Info { listing, owner, epoch, head, oldest, stored_bytes, .. } = admin.info(args.name.as_str())?;
    let AllSettings {
        validation,
        ids,
        spares_plain_rowids: _,
        exact_tables: exact,
        secure_delete,
        idle_lock,
        retention,
        unknown,
    } = admin.all_settings(args.name.as_str(), At::Latest)?;
    if !unknown.is_empty() {
        output::warn(&[format!(
            "it also has settings that this release does not know: {}",
            unknown.join(", ")
        )]);
    }
    if !exact.missing.is_empty() {
        output::warn(&[format!(
            "every table has exact ids, since it is not known what has become of {}; run `pagefold set {} ids loose --exact TABLE,TABLE` again",
            exact.missing.join(", "),
            args.name
        )]);
    }
    let hold = admin.hold(args.name.as_str(), None)?;
    let storage = admin.storage(args.name.as_str())?;
    let storage = storage.as_ref();
    let cells =
        storage.map(|it| Vec::from_iter(it.cells.iter().map(|(cell, _)| cell.to_string())).join(", "));
    let relayed = admin.relays(std::slice::from_ref(&owner), args.name.as_str());
    let relays = relayed.iter().find(|(name, _)| *name == args.name).map(|(_, relays)| in_words(relays));
    args.format.record(json!({
        "name": listing.name,
        "id": listing.id.to_string(),
        "created": output::time(listing.created),
        "version": head.version,
        "time": output::time(head.time),
        "size": head.shape.file_size(),
        "page_size": head.shape.page_size.bytes(),
        "pages": head.shape.page_count,
        "checksum": head.checksum.to_string(),
        "oldest_version": oldest,
        "oldest_bytes": storage.and_then(|it| it.oldest_bytes).map(output::time),
        "pinned_versions": storage.map(|it| it.pinned_versions),
        "retention": output::duration(retention),
        "validation": Setting::Validation(validation).words().1,
        "ids": Setting::Ids(ids).words().1,
        "exact_ids_in": (!exact.names.is_empty()).then(|| exact.names.join(",")),
        "secure_delete": Setting::SecureDelete(secure_delete).words().1,
        "idle_lock": idle_lock.map_or_else(|| "off".into(), output::duration),
        "held_until": hold.map(output::time),
        "stored": stored_bytes,
        "owner": owner,
        "relays": relays,
        "epoch": epoch,
        "group": listing.group,
        "cell": storage.map(|it| it.cell),
        "packs_in_cells": cells,
    }))
}

fn in_words(relays: &[RelayReport]) -> String {
    let words = |RelayReport { address, state, .. }: &RelayReport| match state {
        PostState::Warming => format!("{address} (warming)"),
        PostState::Serving => address.clone(),
        PostState::Leaving => format!("{address} (leaving)"),
    };
    Vec::from_iter(relays.iter().map(words)).join(", ")
}
