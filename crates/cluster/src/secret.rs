//! The one secret that a cluster's machines share, and the keys that each derives from it.
//!
//! So there is nothing to sign or hand out when a machine is added, and nothing that expires.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pagefold_store::etcd::Credentials;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::files;
use crate::plan::{Machine, Plan};

const SHORTEST: usize = 32;
/// What comes before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[derive(Clone)]
pub struct Secret(Vec<u8>);

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl Secret {
    pub fn read(path: &Path) -> Result<Self> {
        let advice =
            || format!("make {} with `openssl rand -hex 32`, the same on every machine", path.display());
        let secret = fs::read(path).with_context(advice)?.trim_ascii().to_vec();
        ensure!(secret.len() >= SHORTEST, "the secret is too short; {}", advice());
        Ok(Self(secret))
    }
}

impl Plan {
    /// The key for one purpose. Without a secret it only tells this cluster from others.
    pub(crate) fn key(&self, purpose: &str) -> [u8; 32] {
        let secret = self.secret.as_ref().map_or(&[][..], |secret| &secret.0);
        blake3::derive_key(&format!("pagefold {purpose}"), &[self.id.as_bytes(), secret].concat())
    }

    /// Whether we run etcd, and run it with TLS.
    pub(crate) fn has_etcd_tls(&self) -> bool {
        self.secret.is_some() && self.own_etcd.is_empty()
    }

    /// What a machine's nodes show to etcd.
    pub(crate) fn credentials(&self, machine: &Machine) -> Credentials {
        if !self.has_etcd_tls() {
            return Credentials::from_env();
        }
        let [authority, certificate, key] = machine.tls_files().map(Some);
        Credentials { authority, certificate, key }
    }
}

impl Machine {
    /// A folder that only our user can read. All in it is made again at every start.
    pub fn keys(&self) -> PathBuf {
        self.data.join("keys")
    }

    /// The authority's certificate, the machine's, and the machine's key.
    pub fn tls_files(&self) -> [PathBuf; 3] {
        ["authority.pem", "machine.pem", "machine-key.pem"].map(|name| self.keys().join(name))
    }
}

/// Makes a machine's folder of keys, and the certificate with which it serves S3, and serves and calls etcd.
pub fn issue(plan: &Plan, machine: &Machine) -> Result<()> {
    files::create_private_folder(&machine.keys())?;
    if plan.secret.is_none() {
        return Ok(());
    }
    let key_pair = |purpose: &str| KeyPair::try_from([ED25519_PREFIX, &plan.key(purpose)].concat());
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, format!("Pagefold cluster {}", plan.id));
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_key = key_pair("authority")?;
    let root = authority.self_signed(&authority_key)?;

    let key = key_pair(&format!("machine {}", machine.name))?;
    let mut names =
        [&machine.host, &machine.nearest_host()].map(|host| host.replace(['[', ']'], "")).to_vec();
    names.dedup();
    let mut own = CertificateParams::new(names)?;
    own.distinguished_name.push(DnType::CommonName, &machine.name);
    let own = own.signed_by(&key, &Issuer::new(authority, authority_key))?;

    let mut pems = machine.tls_files().into_iter().zip([root.pem(), own.pem(), key.serialize_pem()]);
    pems.try_for_each(|(path, pem)| files::replace(&path, pem.as_bytes()))
}
