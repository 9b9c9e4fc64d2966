//! Whom a TLS client believes: the extension of a server, and a server of etcd and S3.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WantsClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, Error};
use rustls::{RootCertStore, SignatureScheme, SupportedProtocolVersion};
use rustls_native_certs::{CertificateResult, load_certs_from_paths, load_native_certs};

/// The system's list is long, so it is read again sooner than this only for a certificate that it did not cover.
const LONGEST_UNREAD: Duration = Duration::from_secs(60);

/// The certificates that may vouch for a server. A change to their files needs no restart.
#[derive(Debug)]
pub struct Authorities {
    file: Option<List>,
    system: Option<List>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// A file's certificates, or without one the system's.
#[derive(Debug)]
struct List {
    file: Option<PathBuf>,
    /// These still count while it can't be read, as in the middle of a renewal.
    last_read: ArcSwap<Roots>,
}

#[derive(Debug)]
struct Roots {
    certificates: Vec<CertificateDer<'static>>,
    store: RootCertStore,
    read: Instant,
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
        let file = file.map(|file| List::open(Some(std::path::absolute(file)?))).transpose()?;
        let system = has_system.then(|| List::open(None)).transpose()?;
        Ok(Self { file, system, algorithms: aws_lc_rs::default_provider().signature_verification_algorithms })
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

impl List {
    fn open(file: Option<PathBuf>) -> io::Result<Self> {
        Ok(Self { last_read: ArcSwap::from_pointee(Roots::read(file.as_deref())?), file })
    }

    fn roots(&self, reads_again: bool) -> Arc<Roots> {
        let is_due = reads_again || self.last_read.load().read.elapsed() > LONGEST_UNREAD;
        if is_due && let Ok(roots) = Roots::read(self.file.as_deref()) {
            self.last_read.store(roots.into());
        }
        self.last_read.load_full()
    }
}

impl Roots {
    fn read(file: Option<&Path>) -> io::Result<Self> {
        let found = if file.is_some() { load_certs_from_paths(file, None) } else { system_certificates() };
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(found.certs.iter().cloned());
        if store.is_empty() {
            let why = found.errors.first().map_or("there are none".into(), ToString::to_string);
            return Err(io::Error::other(format!("cannot read certificates to trust: {why}")));
        }
        Ok(Self { certificates: found.certs, store, read: Instant::now() })
    }
}

/// A slim container has no list, and gets Mozilla's. A list that somebody has named must be there.
fn system_certificates() -> CertificateResult {
    let mut found = load_native_certs();
    let is_named = ["SSL_CERT_FILE", "SSL_CERT_DIR"].iter().any(|it| std::env::var_os(it).is_some());
    if found.certs.is_empty() && found.errors.is_empty() && !is_named {
        found.certs = webpki_root_certs::TLS_SERVER_ROOT_CERTS.into();
    }
    found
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
        let verify = |Roots { certificates, store, .. }: &Roots| {
            match verify_server_cert_signed_by_trust_anchor(&parsed, store, chain, now, self.algorithms.all) {
                // `openssl req -x509` makes such a one. Whoever has its key could sign any other.
                Err(error) if is_an_authoritys(&error) && certificates.contains(shown) => Ok(()),
                Err(error) if is_an_authoritys(&error) => Err(CertificateError::UnknownIssuer.into()),
                verified => verified,
            }
        };
        let mut verdict = Err(CertificateError::UnknownIssuer.into());
        for (list, reads_again) in [(&self.file, true), (&self.system, false), (&self.system, true)] {
            if let Some(list) = list.as_ref().filter(|_| verdict.is_err()) {
                match verify(&list.roots(reads_again)) {
                    Err(Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {}
                    telling => verdict = telling,
                }
            }
        }
        verdict?;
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

    use rcgen::ExtendedKeyUsagePurpose::ClientAuth;
    use rcgen::{
        BasicConstraints, Certificate, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
    };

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
        let both = [Authorities::new, Authorities::system_and].map(|make| make(Some(file.path())).unwrap());
        for (content, believed) in [("", [true, false]), (&*new.pem(), [false, true]), ("", [false, true])] {
            fs::write(&file, content).unwrap();
            for authorities in &both {
                assert_eq!([&by_old, &by_new].map(|shown| believes(authorities, shown, "db")), believed);
            }
        }
    }

    #[test]
    fn a_chain_must_be_whole_in_date_for_servers_and_signed_by_authorities() {
        let (key, middle_key) = (KeyPair::generate().unwrap(), KeyPair::generate().unwrap());
        let named = |name: &str, is_ca| {
            let mut it = CertificateParams::new([name.into()]).unwrap();
            it.distinguished_name.push(DnType::CommonName, name);
            it.is_ca = is_ca;
            it
        };
        let root = named("root", IsCa::Ca(BasicConstraints::Unconstrained));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, root.self_signed(&key).unwrap().pem()).unwrap();
        let authorities = Authorities::new(Some(file.path())).unwrap();
        let is_believed = |signer: &KeyPair, change: fn(&mut CertificateParams, &mut CertificateParams)| {
            let (mut middle, mut leaf) = (named("middle", root.is_ca), named("db", IsCa::NoCa));
            change(&mut middle, &mut leaf);
            let shown =
                leaf.signed_by(&KeyPair::generate().unwrap(), &Issuer::from_params(&middle, &middle_key));
            let chain = [middle.signed_by(&middle_key, &Issuer::from_params(&root, signer)).unwrap().into()];
            let (shown, name) = (shown.unwrap(), "db".try_into().unwrap());
            authorities.verify_server_cert(shown.der(), &chain, &name, &[], UnixTime::now()).is_ok()
        };
        assert!(is_believed(&key, |_, _| {}));
        assert!(!is_believed(&middle_key, |_, _| {}));
        assert!(!is_believed(&key, |middle, _| middle.is_ca = IsCa::ExplicitNoCa));
        assert!(!is_believed(&key, |middle, _| middle.not_after = date_time_ymd(2001, 1, 1)));
        assert!(!is_believed(&key, |_, leaf| leaf.not_before = date_time_ymd(4000, 1, 1)));
        assert!(!is_believed(&key, |_, leaf| leaf.subject_alt_names.clear()));
        assert!(!is_believed(&key, |_, leaf| leaf.extended_key_usages = vec![ClientAuth]));
        assert!(!is_believed(&key, |middle, leaf| leaf.is_ca = middle.is_ca));
    }
}
