//! Whether a file of certificates will last.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use x509_parser::pem::Pem;

const DAY: i64 = 86_400;
const FEWEST_DAYS: i64 = 14;

/// A chain lasts as long as its shortest link, and a list of authorities as long as its newest.
pub fn check(file: &Path, now: SystemTime) -> Result<String> {
    let (name, now) = (file.display(), now.duration_since(UNIX_EPOCH)?.as_secs() as i64);
    let (mut spans, mut is_chain) = (Vec::new(), false);
    let mut read = || {
        for pem in Pem::iter_from_buffer(&std::fs::read(file)?) {
            if let Some(pem) = Some(pem?).filter(|pem| pem.label == "CERTIFICATE") {
                let certificate = pem.parse_x509()?;
                is_chain |= !certificate.is_ca();
                spans.push((certificate.validity.not_after, certificate.validity.not_before));
            }
        }
        anyhow::Ok(())
    };
    read().with_context(|| format!("cannot read {name}"))?;
    let span = if is_chain { spans.iter().min() } else { spans.iter().max() };
    let (end, start) = span.with_context(|| format!("{name} has no certificate"))?;
    let days = (end.timestamp() - now).div_euclid(DAY);
    ensure!(days >= 0, "{name} expired on {end}; renew it, which needs no restart");
    ensure!(days >= FEWEST_DAYS, "{name} expires on {end}; renew it, which needs no restart");
    ensure!(
        !is_chain || start.timestamp() <= now,
        "{name} is valid only from {start}; check its issuer's clock"
    );
    Ok(format!("{name} lasts for {days} days"))
}
