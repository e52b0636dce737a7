//! The cluster's certificate authority and the credentials that it issues.
//!
//! A certificate's only DNS name is its role, such as `node.stripefold.invalid`. Standard server
//! name verification therefore proves the node role, whatever the host is called. Each restriction
//! is a URI name, and a program refuses a certificate with a name that it does not know.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use stripefold_protocol::{CertificateStatus, ClusterId, InodeId, Peer, Role, Scope};
use x509_parser::extensions::GeneralName;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::frame::create_protocol_error;

const ROOT_URI_PREFIX: &str = "stripefold:root-inode:";
const READ_ONLY_URI: &str = "stripefold:read-only";
const SQUASH_ROOT_URI: &str = "stripefold:squash-root";
const KEY_END_LINE: &str = "-----END PRIVATE KEY-----";

pub(crate) fn get_role_dns_name(role: Role) -> &'static str {
    match role {
        Role::Node => "node.stripefold.invalid",
        Role::Admin => "admin.stripefold.invalid",
        Role::Client => "client.stripefold.invalid",
    }
}

/// The default curve of rcgen, P-384, makes a handshake many times slower (journal/scale.md).
fn generate_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

/// The upper bits give every serial number the same length and a positive sign.
pub fn generate_certificate_id() -> u64 {
    rand::random::<u64>() >> 2 | 1 << 62
}

struct AuthorityKey {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl AuthorityKey {
    fn generate(name: String) -> io::Result<Self> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = generate_key()?;
        let certificate_pem = parameters.self_signed(&key).map_err(io::Error::other)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    fn from_pem(pem: &str) -> io::Result<Self> {
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(describe_key_error)?;
        let key = KeyPair::try_from(&key).map_err(io::Error::other)?;
        let certificate_pem = pem.split_once("-----BEGIN PRIVATE").map_or(pem, |parts| parts.0);
        let certificates = parse_certificates(certificate_pem, 1, 1)?;
        let issuer = Issuer::from_ca_cert_der(&certificates[0], key).map_err(io::Error::other)?;
        Ok(Self { certificate_pem: certificate_pem.trim_start().to_owned(), issuer })
    }

    /// The number of rotations before this key, which ends its common name.
    fn get_generation(&self) -> u32 {
        let parse = || {
            let der = CertificateDer::from_pem_slice(self.certificate_pem.as_bytes()).ok()?;
            let (_, certificate) = x509_parser::parse_x509_certificate(&der).ok()?;
            let name = certificate.subject().iter_common_name().next()?.as_str().ok()?;
            name.rsplit_once(" generation ")?.1.parse().ok()
        };
        parse().unwrap_or(0)
    }
}

/// Every process needs the credentials of one step before any gets those of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Trusts a new key too.
    Add,
    /// Signs with the new key.
    Switch,
    /// Stops trusting the old key.
    Retire,
}

/// The first key signs. During a rotation a second one is trusted too.
pub struct CertificateAuthority(Vec<AuthorityKey>);

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> io::Result<Self> {
        Ok(Self(vec![AuthorityKey::generate(format!("Stripefold {cluster_id}"))?]))
    }

    /// Reads the output of [`Self::to_pem`].
    pub fn from_pem(pem: &str) -> io::Result<Self> {
        parse_certificates(pem, 1, 2)?;
        let keys = pem.trim().split_inclusive(KEY_END_LINE).map(AuthorityKey::from_pem);
        keys.collect::<io::Result<_>>().map(Self)
    }

    /// The certificates and the private keys.
    pub fn to_pem(&self) -> String {
        self.0
            .iter()
            .map(|key| key.certificate_pem.clone() + &key.issuer.key().serialize_pem())
            .collect()
    }

    pub fn get_next_step(&self) -> RotationStep {
        match &self.0[..] {
            [signer, other] if signer.get_generation() < other.get_generation() => {
                RotationStep::Switch
            }
            [_, _] => RotationStep::Retire,
            _ => RotationStep::Add,
        }
    }

    pub fn apply_next_step(&mut self, cluster_id: ClusterId) -> io::Result<()> {
        match self.get_next_step() {
            RotationStep::Add => {
                let generation = self.0[0].get_generation() + 1;
                self.0.push(AuthorityKey::generate(format!(
                    "Stripefold {cluster_id} generation {generation}"
                ))?);
            }
            RotationStep::Switch => self.0.reverse(),
            RotationStep::Retire => self.0.truncate(1),
        }
        Ok(())
    }

    /// An unrestricted certificate that does not expire.
    pub fn issue(&self, role: Role, name: &str) -> io::Result<Credentials> {
        let certificate_id = generate_certificate_id();
        self.sign_identity(Peer::new(role, certificate_id, Scope::UNRESTRICTED), name, None)
    }

    /// Generates a key. A renewal keeps `identity`, and with it the sessions and any revocation.
    pub fn sign_identity(
        &self,
        identity: Peer,
        name: &str,
        expiry_time: Option<SystemTime>,
    ) -> io::Result<Credentials> {
        let Peer { role, certificate_id, scope, .. } = identity;
        let mut parameters = CertificateParams::new([get_role_dns_name(role).to_owned()])
            .map_err(io::Error::other)?;
        let restrictions = [
            (scope.root != InodeId::ROOT).then(|| format!("{ROOT_URI_PREFIX}{}", scope.root.0)),
            scope.is_read_only.then(|| READ_ONLY_URI.to_owned()),
            scope.is_root_squashed.then(|| SQUASH_ROOT_URI.to_owned()),
        ];
        for uri in restrictions.into_iter().flatten() {
            parameters
                .subject_alt_names
                .push(SanType::URI(uri.try_into().map_err(io::Error::other)?));
        }
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.serial_number = Some(certificate_id.into());
        parameters.not_after = expiry_time.map_or(parameters.not_after, Into::into);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role == Role::Node {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        let mut pem =
            parameters.signed_by(&key, &self.0[0].issuer).map_err(io::Error::other)?.pem();
        pem.extend(self.0.iter().map(|key| &*key.certificate_pem));
        Credentials::from_pem(&(pem + &key.serialize_pem()))
    }
}

/// A process's certificate, the certificates of its authority and its private key.
pub struct Credentials {
    pem: String,
    identity: Peer,
    expiry_time: SystemTime,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) authorities: Vec<CertificateDer<'static>>,
    pub(crate) key: PrivateKeyDer<'static>,
}

impl Credentials {
    pub fn from_pem(pem: &str) -> io::Result<Self> {
        let mut authorities = parse_certificates(pem, 2, 3)?;
        let certificate = authorities.remove(0);
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(describe_key_error)?;
        let (identity, expiry_time) = parse_identity(&certificate)?;
        Ok(Self { pem: pem.to_owned(), identity, expiry_time, certificate, authorities, key })
    }

    pub fn get_pem(&self) -> &str {
        &self.pem
    }

    pub fn get_identity(&self) -> Peer {
        self.identity
    }

    pub fn get_status(&self) -> CertificateStatus {
        let hash = self.authorities.iter().fold(0, |hash, der| xxh3_64_with_seed(der, hash));
        let remaining_validity =
            self.expiry_time.duration_since(SystemTime::now()).unwrap_or_default();
        CertificateStatus { remaining_validity, authority_hash: hash as u32 }
    }

    pub fn get_expiry_time(&self) -> SystemTime {
        self.expiry_time
    }

    pub fn has_same_authority(&self, other: &Self) -> bool {
        self.authorities.iter().any(|authority| other.authorities.contains(authority))
    }
}

fn describe_key_error(error: rustls::pki_types::pem::Error) -> io::Error {
    create_protocol_error(format!("cannot read the private key: {error}"))
}

fn parse_certificates(
    pem: &str,
    min_count: usize,
    max_count: usize,
) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| create_protocol_error(format!("invalid PEM data: {error}")))?;
    let count = certificates.len();
    if !(min_count..=max_count).contains(&count) {
        return Err(create_protocol_error(format!(
            "found {count} certificates, expected {min_count}"
        )));
    }
    Ok(certificates)
}

fn parse_scope(restrictions: &[GeneralName<'_>]) -> Option<Scope> {
    restrictions.iter().try_fold(Scope::UNRESTRICTED, |scope, name| match *name {
        GeneralName::URI(READ_ONLY_URI) => Some(Scope { is_read_only: true, ..scope }),
        GeneralName::URI(SQUASH_ROOT_URI) => Some(Scope { is_root_squashed: true, ..scope }),
        GeneralName::URI(uri) => {
            Some(Scope { root: InodeId(uri.strip_prefix(ROOT_URI_PREFIX)?.parse().ok()?), ..scope })
        }
        _ => None,
    })
}

/// Returns the expiry time too. Does not verify the certificate.
pub(crate) fn parse_identity(certificate: &[u8]) -> io::Result<(Peer, SystemTime)> {
    let parse = || {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let names = &certificate.subject_alternative_name().ok()??.value.general_names;
        let (role_name, restrictions) = names.split_first()?;
        let has_role = |role: &Role| *role_name == GeneralName::DNSName(get_role_dns_name(*role));
        let identity = Peer {
            role: Role::ANY.iter().copied().find(has_role)?,
            certificate_id: u64::from_be_bytes(certificate.raw_serial().try_into().ok()?),
            scope: parse_scope(restrictions)?,
            is_previous_release: false,
        };
        let expiry_seconds = certificate.validity().not_after.timestamp().try_into().ok()?;
        Some((identity, UNIX_EPOCH + Duration::from_secs(expiry_seconds)))
    };
    parse().ok_or_else(|| create_protocol_error("certificate was not issued by Stripefold"))
}
