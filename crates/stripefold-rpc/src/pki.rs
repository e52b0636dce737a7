//! The cluster's certificate authority and the credentials that it issues.
//!
//! A certificate's only DNS name is its role, such as `node.stripefold.invalid`. Standard server
//! name verification therefore proves the node role, whatever the host is called.

use std::io;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use stripefold_protocol::{ClusterId, Peer, Role};
use x509_parser::extensions::GeneralName;

use crate::frame::create_protocol_error;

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

pub struct CertificateAuthority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> io::Result<Self> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("Stripefold {cluster_id}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = generate_key()?;
        let certificate_pem = parameters.self_signed(&key).map_err(io::Error::other)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    /// Reads the output of [`Self::to_pem`].
    pub fn from_pem(pem: &str) -> io::Result<Self> {
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(describe_key_error)?;
        let key = KeyPair::try_from(&key).map_err(io::Error::other)?;
        let certificate_pem = pem.split_once("-----BEGIN PRIVATE").map_or(pem, |parts| parts.0);
        let [certificate] = parse_certificates(certificate_pem)?;
        let issuer = Issuer::from_ca_cert_der(&certificate, key).map_err(io::Error::other)?;
        Ok(Self { certificate_pem: certificate_pem.to_owned(), issuer })
    }

    /// The certificate and the private key.
    pub fn to_pem(&self) -> String {
        self.certificate_pem.clone() + &self.issuer.key().serialize_pem()
    }

    /// The certificate does not expire: it is valid until it is revoked.
    pub fn issue(&self, role: Role, name: &str) -> io::Result<Credentials> {
        let mut parameters = CertificateParams::new([get_role_dns_name(role).to_owned()])
            .map_err(io::Error::other)?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        // The upper bits give every serial number the same length and a positive sign.
        parameters.serial_number = Some((rand::random::<u64>() >> 2 | 1 << 62).into());
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role == Role::Node {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer).map_err(io::Error::other)?;
        Credentials::from_pem(&(certificate.pem() + &self.certificate_pem + &key.serialize_pem()))
    }
}

/// A process's certificate, the certificate of its authority and its private key.
pub struct Credentials {
    pem: String,
    identity: Peer,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) authority: CertificateDer<'static>,
    pub(crate) key: PrivateKeyDer<'static>,
}

impl Credentials {
    pub fn from_pem(pem: &str) -> io::Result<Self> {
        let [certificate, authority] = parse_certificates(pem)?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(describe_key_error)?;
        let identity = parse_identity(&certificate)?;
        Ok(Self { pem: pem.to_owned(), identity, certificate, authority, key })
    }

    pub fn get_pem(&self) -> &str {
        &self.pem
    }

    pub fn get_identity(&self) -> Peer {
        self.identity
    }

    pub fn has_same_authority(&self, other: &Self) -> bool {
        self.authority == other.authority
    }
}

fn describe_key_error(error: rustls::pki_types::pem::Error) -> io::Error {
    create_protocol_error(format!("cannot read the private key: {error}"))
}

fn parse_certificates<const COUNT: usize>(
    pem: &str,
) -> io::Result<[CertificateDer<'static>; COUNT]> {
    let certificates = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| create_protocol_error(format!("invalid PEM data: {error}")))?;
    certificates.try_into().map_err(|certificates: Vec<_>| {
        create_protocol_error(format!(
            "found {} certificates, expected {COUNT}",
            certificates.len()
        ))
    })
}

/// Does not verify the certificate.
pub(crate) fn parse_identity(certificate: &[u8]) -> io::Result<Peer> {
    let parse = || {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let names = &certificate.subject_alternative_name().ok()??.value.general_names;
        let has_role = |role: &Role| *names == [GeneralName::DNSName(get_role_dns_name(*role))];
        Some(Peer {
            role: Role::ANY.iter().copied().find(has_role)?,
            certificate_id: u64::from_be_bytes(certificate.raw_serial().try_into().ok()?),
            scope: stripefold_protocol::Scope::UNRESTRICTED,
        })
    };
    parse().ok_or_else(|| create_protocol_error("certificate was not issued by Stripefold"))
}
