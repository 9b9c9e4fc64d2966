//! Whom to trust, and who we are, when etcd's URLs begin with `https://`.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pagefold_access::Authorities;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::StoreError;

// These gain TLS to etcd that is checked both ways. Neither gain nor cost was measured. Unset by default,
// since the files are the operator's. Set them for an etcd of your own at `https://` URLs that has a private
// authority or asks for certificates. No journal entry discusses them; see docs/deploy.md.
const AUTHORITY: &str = "PAGEFOLD_ETCD_CA";
const CERTIFICATE: &str = "PAGEFOLD_ETCD_CERT";
const KEY: &str = "PAGEFOLD_ETCD_KEY";

/// Files in PEM format.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// The authority that signed the members' certificates. By default, any that the system trusts.
    pub authority: Option<PathBuf>,
    /// Our own certificate, by which etcd knows us.
    pub certificate: Option<PathBuf>,
    /// Its private key.
    pub key: Option<PathBuf>,
}

impl Credentials {
    /// Reads `PAGEFOLD_ETCD_CA`, `PAGEFOLD_ETCD_CERT` and `PAGEFOLD_ETCD_KEY`.
    pub fn from_env() -> Self {
        let path = |name| std::env::var_os(name).map(PathBuf::from);
        Self { authority: path(AUTHORITY), certificate: path(CERTIFICATE), key: path(KEY) }
    }

    /// The variables from which another process would read these.
    pub fn into_env(self) -> impl Iterator<Item = (&'static str, PathBuf)> {
        let paths = [(AUTHORITY, self.authority), (CERTIFICATE, self.certificate), (KEY, self.key)];
        paths.into_iter().filter_map(|(name, path)| Some((name, path?)))
    }

    /// What the files say now.
    pub(super) fn read(&self) -> Result<ClientConfig, StoreError> {
        self.config().map_err(unusable)
    }

    /// What it takes to serve those who have a certificate of the same authority. `None` if there is no file at all.
    pub(super) fn for_server(&self) -> Result<Option<ServerConfig>, StoreError> {
        match (&self.authority, &self.certificate, &self.key) {
            (None, None, None) => Ok(None),
            (Some(authority), Some(ours), Some(key)) => server_config(authority, ours, key).map(Some),
            _ => Err("an authority, a certificate and its key go together".into()),
        }
        .map_err(unusable)
    }

    fn config(&self) -> Result<ClientConfig, Box<dyn Error>> {
        let config = Authorities::new(self.authority.as_deref())?.client(rustls::DEFAULT_VERSIONS);
        Ok(match (&self.certificate, &self.key) {
            (Some(ours), Some(key)) => {
                config.with_client_auth_cert(certificates(ours)?, PrivateKeyDer::from_pem_file(key)?)?
            }
            (None, None) => config.with_no_client_auth(),
            _ => return Err("a certificate and its key go together".into()),
        })
    }
}

fn server_config(authority: &Path, ours: &Path, key: &Path) -> Result<ServerConfig, Box<dyn Error>> {
    let (provider, mut roots) = (Arc::new(aws_lc_rs::default_provider()), RootCertStore::empty());
    certificates(authority)?.into_iter().try_for_each(|it| roots.add(it))?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    let config = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let config = config.with_client_cert_verifier(verifier);
    Ok(config.with_single_cert(certificates(ours)?, PrivateKeyDer::from_pem_file(key)?)?)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Box<dyn Error>> {
    Ok(CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?)
}

fn unusable(why: Box<dyn Error>) -> StoreError {
    StoreError::Refused(format!("cannot use TLS to etcd: {why}; check {AUTHORITY}, {CERTIFICATE} and {KEY}"))
}
