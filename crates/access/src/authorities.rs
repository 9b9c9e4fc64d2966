//! Whom a TLS client believes: the extension of a server, and a server of etcd and S3.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WantsClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, Error};
use rustls::{RootCertStore, SignatureScheme, SupportedProtocolVersion};

/// The certificates that may vouch for a server. A change to their files needs no restart.
#[derive(Debug)]
pub struct Authorities {
    file: Option<PathBuf>,
    has_system: bool,
    /// As they were at first. These still count while the files can't be read, as in the middle of a renewal.
    first: Roots,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Debug)]
struct Roots {
    certificates: Vec<CertificateDer<'static>>,
    store: RootCertStore,
}

impl Authorities {
    /// Those in a PEM file, or else the system's.
    pub fn new(file: Option<&Path>) -> io::Result<Self> {
        Self::of(file, file.is_none())
    }

    /// The system's, and any in a PEM file.
    pub fn system_and(file: Option<&Path>) -> io::Result<Self> {
        Self::of(file, true)
    }

    fn of(file: Option<&Path>, has_system: bool) -> io::Result<Self> {
        let file = file.map(std::path::absolute).transpose()?;
        let first = Roots::read(file.as_deref(), has_system)?;
        let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
        Ok(Self { file, has_system, first, algorithms })
    }

    /// Begins the settings of a client that believes them.
    pub fn client(
        self,
        versions: &[&'static SupportedProtocolVersion],
    ) -> ConfigBuilder<ClientConfig, WantsClientCert> {
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let builder = builder.with_protocol_versions(versions).expect("the provider has every version");
        builder.dangerous().with_custom_certificate_verifier(Arc::new(self))
    }
}

impl Roots {
    fn read(file: Option<&Path>, has_system: bool) -> io::Result<Self> {
        let mut roots = Self { certificates: Vec::new(), store: RootCertStore::empty() };
        if file.is_some() {
            roots.add(rustls_native_certs::load_certs_from_paths(file, None))?;
        }
        if has_system {
            let mut found = rustls_native_certs::load_native_certs();
            // A slim container has no list, and gets Mozilla's. A list that somebody has named must be there.
            let is_named = ["SSL_CERT_FILE", "SSL_CERT_DIR"].iter().any(|it| std::env::var_os(it).is_some());
            if found.certs.is_empty() && found.errors.is_empty() && !is_named {
                found.certs = webpki_root_certs::TLS_SERVER_ROOT_CERTS.into();
            }
            roots.add(found)?;
        }
        Ok(roots)
    }

    fn add(&mut self, found: rustls_native_certs::CertificateResult) -> io::Result<()> {
        self.store.add_parsable_certificates(found.certs.iter().cloned());
        self.certificates.extend(found.certs);
        if self.store.is_empty() {
            let why = found.errors.first().map_or("there are none".into(), ToString::to_string);
            return Err(io::Error::other(format!("cannot read certificates to trust: {why}")));
        }
        Ok(())
    }
}

/// Whether a certificate is within its dates, which are checked first, but is marked as an authority's.
fn is_an_authoritys(error: &Error) -> bool {
    let Error::InvalidCertificate(CertificateError::Other(other)) = error else { return false };
    matches!(other.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let parsed = ParsedCertificate::try_from(shown)?;
        let verify = |Roots { certificates, store }: &Roots| {
            match verify_server_cert_signed_by_trust_anchor(&parsed, store, chain, now, self.algorithms.all) {
                // `openssl req -x509` makes such a one. Whoever has its key could sign any other.
                Err(error) if is_an_authoritys(&error) && certificates.contains(shown) => Ok(()),
                Err(error) if is_an_authoritys(&error) => Err(CertificateError::UnknownIssuer.into()),
                verified => verified,
            }
        };
        // The system's list is long, so that is read again only for a certificate which it did not cover.
        if !self.has_system || verify(&self.first).is_err() {
            verify(Roots::read(self.file.as_deref(), self.has_system).as_ref().unwrap_or(&self.first))?;
        }
        verify_server_name(&parsed, name)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, shown, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, shown, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rcgen::{BasicConstraints, Certificate, CertificateParams, IsCa, Issuer, KeyPair, date_time_ymd};

    use super::*;

    /// An authority's own certificate for `db`, and one for the same name that it has signed.
    fn authority(last_year: i32) -> [Certificate; 2] {
        let (key, leaf) = (KeyPair::generate().unwrap(), CertificateParams::new(["db".into()]).unwrap());
        let mut own = leaf.clone();
        (own.is_ca, own.not_after) =
            (IsCa::Ca(BasicConstraints::Unconstrained), date_time_ymd(last_year, 1, 1));
        let signed = leaf.signed_by(&KeyPair::generate().unwrap(), &Issuer::from_params(&own, &key));
        [own.self_signed(&key).unwrap(), signed.unwrap()]
    }

    fn believes(authorities: &Authorities, shown: &Certificate, name: &'static str) -> bool {
        let name = name.try_into().unwrap();
        authorities.verify_server_cert(shown.der(), &[], &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn an_authoritys_own_certificate_serves_if_it_is_trusted_in_date_and_for_that_name() {
        let ([good, _], [expired, _], [strange, _]) = (authority(4000), authority(2001), authority(4000));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, good.pem() + &expired.pem()).unwrap();
        let authorities = Authorities::new(Some(file.path())).unwrap();
        assert!(believes(&authorities, &good, "db") && !believes(&authorities, &good, "other"));
        assert!(!believes(&authorities, &expired, "db") && !believes(&authorities, &strange, "db"));
    }

    #[test]
    fn a_renewed_file_counts_from_the_next_handshake() {
        let ([old, by_old], [new, by_new]) = (authority(4000), authority(4000));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, old.pem()).unwrap();
        let [alone, with_system] =
            [Authorities::new, Authorities::system_and].map(|make| make(Some(file.path())).unwrap());
        fs::write(&file, "").unwrap();
        assert!(believes(&alone, &by_old, "db") && !believes(&alone, &by_new, "db"));
        fs::write(&file, new.pem()).unwrap();
        assert!(believes(&alone, &by_new, "db") && !believes(&alone, &by_old, "db"));
        assert!(believes(&with_system, &by_new, "db"));
    }
}
