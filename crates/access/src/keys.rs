//! Making tokens and checking them. Keys are lines of text, each with a prefix that says what it is, or PEM.

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::str::FromStr;

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use aws_lc_rs::signature::{self, Ed25519KeyPair, KeyPair, ParsedPublicKey, VerificationAlgorithm};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, EncodingKey, Header, Validation};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivatePkcs8KeyDer, SubjectPublicKeyInfoDer};

use crate::Grant;

const SECRET: &str = "pagefold-secret-";
const REVOKED: &str = "pagefold-revoked-";
const PUBLIC: &str = "pagefold-public-";
/// Far above any token of ours. It bounds what an unauthenticated peer can make a server parse.
const MAX_TOKEN_BYTES: usize = 2048;

/// A token that names its audience, in the claim `aud`, must name this.
const AUDIENCE: &str = "pagefold";
/// A token works this many seconds before its `nbf`, since its issuer's clock may be ahead.
const CLOCK_SKEW: u64 = 60;

/// Text that is not the key that was wanted. It never repeats the text, which may be a secret.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a line that starts with {0}, as `pagefold token keygen` makes, or {1} in PEM")]
pub struct BadKey(&'static str, &'static str);

const NO_SECRET: BadKey = BadKey(SECRET, "an Ed25519 private key");
const NO_PUBLIC: BadKey = BadKey(PUBLIC, "an Ed25519, P-256, P-384 or RSA public key");

/// Why a token proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    /// It is not a token at all.
    #[error("the token is malformed; make one with `pagefold token`")]
    Malformed,
    /// It was altered, or its key is not in the keyring, or no longer.
    #[error("the token is not signed by a key that the server trusts; ask for a new one")]
    Untrusted,
    /// The keyring has its [`revocation`].
    #[error("the token has been revoked; ask for a new one")]
    Revoked,
    /// Its header names another algorithm.
    #[error("the token is signed with an algorithm for which the server has no key")]
    Algorithm,
    /// Its `nbf` has not come.
    #[error("the token is not valid yet, by its claim nbf")]
    Early,
    /// Its `aud` names only other services.
    #[error("the token is for another service; its claim aud must include \"{AUDIENCE}\", or be left out")]
    Audience,
    /// A trusted key has signed it, but a claim is missing or of the wrong type.
    #[error("the token's claims are not understood: {0}")]
    Claims(String),
    /// The token may be good, and nobody can tell.
    #[error("the server can't use its keyring's file, and takes no token until that is mended; see its log")]
    NoKeyring,
}

/// The secret that makes tokens. It has neither `Debug` nor `Display`, so it cannot be logged by accident.
pub struct SigningKey {
    pkcs8: Vec<u8>,
    public: PublicKey,
}

impl SigningKey {
    /// A new key, or `None` if the system has no random numbers.
    pub fn generate() -> Option<Self> {
        // OpenSSL 3.0 can't read version 2.
        let pkcs8 = Ed25519KeyPair::generate_pkcs8v1(&aws_lc_rs::rand::SystemRandom::new()).ok()?;
        Self::from_pkcs8(pkcs8.as_ref().into())
    }

    fn from_pkcs8(pkcs8: Vec<u8>) -> Option<Self> {
        let pair = Ed25519KeyPair::from_pkcs8(&pkcs8).ok()?;
        Some(Self { public: PublicKey(pair.public_key().as_ref().try_into().ok()?), pkcs8 })
    }

    /// The line to keep in a private file.
    pub fn reveal(&self) -> String {
        format!("{SECRET}{}", BASE64.encode(&self.pkcs8))
    }

    /// What servers need in order to trust this key's tokens.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Makes a token. It differs from any other for the same grant, so that it can be revoked alone.
    pub fn sign(&self, grant: &Grant) -> String {
        #[derive(serde::Serialize)]
        struct Unique<'a> {
            #[serde(flatten)]
            grant: &'a Grant,
            jti: String,
        }
        let mut id = [0; 9];
        aws_lc_rs::rand::fill(&mut id).expect("the system has random numbers");
        let grant = &Unique { grant, jti: BASE64.encode(id) };
        let key = EncodingKey::from_ed_der(&self.pkcs8);
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), grant, &key).expect("the key was checked")
    }
}

impl FromStr for SigningKey {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        let pem =
            || Some(PrivatePkcs8KeyDer::from_pem_slice(text.as_bytes()).ok()?.secret_pkcs8_der().into());
        decode(text, SECRET).or_else(pem).and_then(Self::from_pkcs8).ok_or(NO_SECRET)
    }
}

/// The half of a key that checks tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey([u8; 32]);

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PUBLIC}{}", BASE64.encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        decode(text, PUBLIC).and_then(|bytes| bytes.try_into().ok()).map(Self).ok_or(NO_PUBLIC)
    }
}

fn decode(text: &str, prefix: &str) -> Option<Vec<u8>> {
    BASE64.decode(text.trim().strip_prefix(prefix)?).ok()
}

/// A public key, and the algorithms that it goes with.
#[derive(Clone, Debug, PartialEq, Eq)]
struct TrustedKey(Vec<u8>, &'static [Algorithm]);

impl TrustedKey {
    fn from_pem(text: &str) -> Option<Self> {
        let der = SubjectPublicKeyInfoDer::from_pem_slice(text.as_bytes()).ok()?.to_vec();
        let kinds: [(&dyn VerificationAlgorithm, &[Algorithm]); _] = [
            (&signature::ED25519, &[Algorithm::EdDSA]),
            (&signature::ECDSA_P256_SHA256_FIXED, &[Algorithm::ES256]),
            (&signature::ECDSA_P384_SHA384_FIXED, &[Algorithm::ES384]),
            (&signature::RSA_PKCS1_2048_8192_SHA256, AlgorithmFamily::Rsa.algorithms()),
        ];
        let (_, algorithms) =
            kinds.into_iter().find(|(kind, _)| ParsedPublicKey::new(*kind, &der).is_ok())?;
        Some(Self(der, algorithms))
    }

    fn decoding(&self, algorithm: Algorithm) -> Option<DecodingKey> {
        match self.1.iter().find(|own| **own == algorithm)?.family() {
            AlgorithmFamily::Rsa => Some(DecodingKey::from_rsa_der(&self.0)),
            AlgorithmFamily::Ec => Some(DecodingKey::from_ec_der(&self.0)),
            _ => Some(DecodingKey::from_ed_der(&self.0)),
        }
    }
}

/// The keys that a server trusts: each a line or a block of PEM, with comments after `#`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keyring {
    keys: Vec<TrustedKey>,
    /// The lines that [`revocation`] has made.
    revoked: HashSet<String>,
    is_outdated: bool,
    is_void: bool,
}

/// What servers tell each other of their keyrings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct KeyringSummary {
    /// A hash of the keys and the revocations, whatever their order.
    pub hash: [u8; 8],
    /// Whether it revokes any token.
    pub has_revocations: bool,
    /// Whether its file has changed since, and can't be used.
    pub is_outdated: bool,
}

impl Keyring {
    /// Notes that it stands in for a later one which can't be used.
    pub fn set_outdated(&mut self) {
        self.is_outdated = true;
    }

    /// Has it vouch for no more tokens, since that later one may revoke any.
    pub fn set_void(&mut self) {
        self.is_void = true;
    }

    /// Its summary.
    pub fn summary(&self) -> KeyringSummary {
        let keys = self.keys.iter().map(|key| BASE64.encode(&key.0));
        let lines = Vec::from_iter(BTreeSet::from_iter(keys.chain(self.revoked.iter().cloned())));
        let hash = digest(&SHA256, lines.join("\n").as_bytes());
        KeyringSummary {
            hash: *hash.as_ref().first_chunk().expect("a hash has 32 bytes"),
            has_revocations: !self.revoked.is_empty(),
            is_outdated: self.is_outdated,
        }
    }

    /// What a token grants, if its time has begun. The caller holds its end against the clock, at every use.
    pub fn verify(&self, token: &str) -> Result<Grant, BadToken> {
        if self.is_void {
            return Err(BadToken::NoKeyring);
        }
        let header = (token.len() <= MAX_TOKEN_BYTES).then(|| jsonwebtoken::decode_header(token).ok());
        let algorithm = header.flatten().ok_or(BadToken::Malformed)?.alg;
        let mut keys = self.keys.iter().filter_map(|key| key.decoding(algorithm)).peekable();
        if keys.peek().is_none() && algorithm != Algorithm::EdDSA {
            return Err(BadToken::Algorithm);
        }
        let mut validation = Validation::new(algorithm);
        (validation.validate_exp, validation.validate_nbf, validation.leeway) = (false, true, CLOCK_SKEW);
        validation.set_audience(&[AUDIENCE]);
        for key in keys {
            let error = match jsonwebtoken::decode(token, &key, &validation) {
                Ok(_) if self.revoked.contains(&revocation(token)) => return Err(BadToken::Revoked),
                Ok(token) => return Ok(token.claims),
                Err(error) => error,
            };
            return Err(match error.kind() {
                ErrorKind::InvalidSignature => continue,
                ErrorKind::InvalidAlgorithm => BadToken::Algorithm,
                ErrorKind::ImmatureSignature => BadToken::Early,
                ErrorKind::InvalidAudience => BadToken::Audience,
                ErrorKind::InvalidToken | ErrorKind::Base64(_) => BadToken::Malformed,
                _ => BadToken::Claims(error.to_string()),
            });
        }
        Err(BadToken::Untrusted)
    }
}

/// Whether two tokens claim the same access to the same databases. Neither is checked, so this grants nothing.
pub fn claim_the_same(one: &str, other: &str) -> bool {
    let rights = |token| {
        let Grant { databases, access, .. } = jsonwebtoken::dangerous::insecure_decode(token).ok()?.claims;
        Some((databases, access))
    };
    rights(one).is_some_and(|it| Some(it) == rights(other))
}

/// The line of a keyring that ends one token. It leaves out the signature, of which a holder could make another form.
pub fn revocation(token: &str) -> String {
    let signed = token.rsplit_once('.').map_or(token, |(signed, _)| signed);
    format!("{REVOKED}{}", BASE64.encode(digest(&SHA256, signed.as_bytes())))
}

impl FromStr for Keyring {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        let (mut keys, mut revoked, mut pem) = (Vec::new(), HashSet::new(), String::new());
        for line in text.lines().filter_map(|line| line.split('#').next()).map(str::trim) {
            if !pem.is_empty() || line.starts_with("-----BEGIN") {
                pem.extend([line, "\n"]);
            } else if decode(line, REVOKED).is_some_and(|hash| hash.len() == SHA256_OUTPUT_LEN) {
                revoked.insert(line.into());
            } else if !line.is_empty() {
                keys.push(TrustedKey(line.parse::<PublicKey>()?.0.into(), &[Algorithm::EdDSA]));
            }
            if line.starts_with("-----END") {
                keys.push(TrustedKey::from_pem(&std::mem::take(&mut pem)).ok_or(NO_PUBLIC)?);
            }
        }
        if pem.is_empty() { Ok(Self { keys, revoked, ..Self::default() }) } else { Err(NO_PUBLIC) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Access, Quota, Scope};

    fn grant(access: Access) -> Grant {
        Grant {
            databases: Scope("shop".into()),
            access,
            expires: 2_000_000_000,
            subject: Some("ada".into()),
            quota: Quota::default(),
        }
    }

    fn trusted_key() -> (SigningKey, Keyring) {
        let key: SigningKey = SigningKey::generate().unwrap().reveal().parse().unwrap();
        let other = SigningKey::generate().unwrap().public();
        let keyring = format!("# ours\n{other}\n\n{} # the newer\n", key.public()).parse().unwrap();
        (key, keyring)
    }

    #[test]
    fn a_token_is_good_with_any_key_of_the_keyring_and_no_other() {
        let ((key, keyring), (_, strangers)) = (trusted_key(), trusted_key());
        let token = key.sign(&grant(Access::Write));
        assert_eq!(keyring.verify(&token), Ok(grant(Access::Write)));
        assert_eq!(strangers.verify(&token), Err(BadToken::Untrusted));
    }

    #[test]
    fn neither_other_claims_nor_another_algorithm_pass() {
        let (key, keyring) = trusted_key();
        let [read, admin] = [Access::Read, Access::Admin].map(|access| key.sign(&grant(access)));
        let (admin_claims, _) = admin.rsplit_once('.').unwrap();
        let spliced = format!("{admin_claims}.{}", read.rsplit('.').next().unwrap());
        let unsigned =
            format!("{}.{}.", BASE64.encode(r#"{"alg":"none"}"#), admin.split('.').nth(1).unwrap());
        let public_as_secret = EncodingKey::from_secret(&key.public().0).unwrap();
        let confused =
            jsonwebtoken::encode(&Header::default(), &grant(Access::Admin), &public_as_secret).unwrap();
        for forged in [spliced, unsigned, confused] {
            assert!(keyring.verify(&forged).is_err(), "{forged}");
        }
    }

    #[test]
    fn the_standard_claims_of_another_issuer_are_obeyed() {
        let ((key, keyring), now) = (trusted_key(), jsonwebtoken::get_current_timestamp());
        let verify = |claim: &str, value: serde_json::Value| {
            let mut claims = serde_json::to_value(grant(Access::Read)).unwrap();
            claims[claim] = value;
            let (header, key) = (Header::new(Algorithm::EdDSA), EncodingKey::from_ed_der(&key.pkcs8));
            keyring.verify(&jsonwebtoken::encode(&header, &claims, &key).unwrap())
        };
        let good = Ok(grant(Access::Read));
        assert_eq!(verify("exp", 2_000_000_000.5.into()), good);
        assert_eq!(verify("nbf", (now as f64 + 5.5).into()), good);
        assert_eq!(verify("nbf", (now + 3600).into()), Err(BadToken::Early));
        assert_eq!(verify("aud", "pagefold".into()), good);
        assert_eq!(verify("aud", ["billing", "pagefold"].into()), good);
        assert_eq!(verify("aud", "billing".into()), Err(BadToken::Audience));
        for (claim, odd) in [("sub", 7.into()), ("nbf", "next week".into()), ("access", "all".into())] {
            assert!(matches!(verify(claim, odd), Err(BadToken::Claims(_))), "{claim}");
        }
    }

    #[test]
    fn a_secret_in_the_keyring_is_refused_and_not_repeated() {
        let secret = SigningKey::generate().unwrap().reveal();
        assert!(!secret.parse::<Keyring>().unwrap_err().to_string().contains(&secret));
    }

    proptest! {
        #[test]
        fn no_change_of_a_character_leaves_a_token_good(at: prop::sample::Index, new in "[ -~]") {
            let (key, keyring) = trusted_key();
            let token = key.sign(&grant(Access::Read));
            let (mut changed, at) = (token.clone(), at.index(token.len()));
            changed.replace_range(at..=at, &new);
            prop_assert!(changed == token || keyring.verify(&changed).is_err());
        }
    }
}
