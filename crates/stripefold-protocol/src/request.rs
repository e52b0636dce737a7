//! The request trait, peer roles and the binary encoding.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Scope};

/// The role in a peer's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node,
    Admin,
    Client,
}

impl Role {
    pub const ANY: &[Role] = &[Role::Node, Role::Admin, Role::Client];
    pub const NODE: &[Role] = &[Role::Node];
    pub const ADMIN: &[Role] = &[Role::Admin];
    pub const NODE_OR_ADMIN: &[Role] = &[Role::Node, Role::Admin];
}

/// An RPC method.
///
/// Method numbers: 1-99 controller, 100-199 metadata, 200-299 storage, 300-399 Raft,
/// 400-499 relaying.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Response: Serialize + DeserializeOwned + Send + 'static;
    const METHOD: u16;
    const NAME: &'static str;
    /// The roles that may call the method. A restricted client also needs [`crate::access::list_accesses`].
    const ROLES: &'static [Role];
}

/// Implements [`Request`], with a test of its golden bytes: `define_request!(200, WriteFragment => (), Role::ANY);`
///
/// The successor of a method can pass that method's name last, so that its metrics continue.
#[macro_export]
macro_rules! define_request {
    ($method:literal, $request:ident => $response:ty, $roles:expr $(, $name:expr)?) => {
        impl $crate::Request for $request {
            type Response = $response;
            const METHOD: u16 = $method;
            const NAME: &'static str = [$($name,)? stringify!($request)][0];
            const ROLES: &'static [$crate::Role] = $roles;
        }

        #[cfg(test)]
        stripefold_golden::paste! {
            stripefold_golden::define_golden_tests!(
                "wire-2",
                [<method_ $method _ $request>]: ($request, $response)
            );
        }
    };
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_io(value, Vec::with_capacity(256)).expect("sequences have a known length")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let describe = |reason: &dyn std::fmt::Display| {
        Error::Corrupt(format!("cannot decode {}: {reason}", std::any::type_name::<T>()))
    };
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(describe(&format_args!("{} trailing bytes", rest.len()))),
        Err(error) => Err(describe(&error)),
    }
}

/// The authenticated identity at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub role: Role,
    /// The certificate's serial number.
    pub certificate_id: u64,
    pub scope: Scope,
    /// Its greeting lacks [`crate::Feature::VERSION`].
    #[serde(skip)]
    pub is_previous_release: bool,
}

impl Peer {
    pub fn new(role: Role, certificate_id: u64, scope: Scope) -> Self {
        Self { role, certificate_id, scope, is_previous_release: false }
    }
}

/// `status` warns of a certificate that expires within this time.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);

/// Describes the credentials that a process has loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    pub remaining_validity: Duration,
    /// Of the trusted authorities. Each step of a rotation changes it.
    pub authority_hash: u32,
}
