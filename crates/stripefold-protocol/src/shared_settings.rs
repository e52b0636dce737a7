//! The settings that all processes take from the cluster map instead of their own file.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ErasureCode, Settings};

/// Differing values would let one process rely on what another does not keep, or would let
/// whichever node leads the controller reduce the redundancy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedSettings {
    pub erasure_code: Option<ErasureCode>,
    pub metadata_replica_count: Option<u8>,
    pub node_out_timeout: Duration,
    pub session: SessionTimeouts,
}

/// A session keeps the values with which it was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTimeouts {
    pub lease_term: Duration,
    pub session_timeout: Duration,
    pub garbage_retention: Duration,
}

impl Default for SessionTimeouts {
    fn default() -> Self {
        Settings::default().get_shared().session
    }
}

impl Settings {
    pub fn get_shared(&self) -> SharedSettings {
        let Self { erasure_code, metadata_replica_count, node_out_timeout, .. } = *self;
        let Self { session_timeout, garbage_retention, .. } = *self;
        let lease_term = self.get_effective_lease_term();
        let session = SessionTimeouts { lease_term, session_timeout, garbage_retention };
        SharedSettings { erasure_code, metadata_replica_count, node_out_timeout, session }
    }

    pub fn with_shared(&self, shared: SharedSettings) -> Self {
        let SharedSettings { erasure_code, metadata_replica_count, node_out_timeout, session } =
            shared;
        let SessionTimeouts { lease_term, session_timeout, garbage_retention } = session;
        Self {
            erasure_code,
            metadata_replica_count,
            node_out_timeout,
            lease_term,
            session_timeout,
            garbage_retention,
            ..self.clone()
        }
    }
}

impl SharedSettings {
    /// Describes each setting of `self` that has another value in `current`.
    pub fn list_differences(&self, current: &Self) -> Vec<String> {
        let pairs = self.format_values().into_iter().zip(current.format_values());
        pairs
            .filter(|(own, current)| own != current)
            .map(|((name, value), (_, current))| format!("{name} = {value} instead of {current}"))
            .collect()
    }

    fn format_values(&self) -> [(&'static str, String); 6] {
        let format_option = |value: Option<String>| value.unwrap_or_else(|| "default".into());
        let replica_count = self.metadata_replica_count.map(|count| count.to_string());
        [
            ("erasure_code", format_option(self.erasure_code.map(String::from))),
            ("metadata_replica_count", format_option(replica_count)),
            ("node_out_timeout", format!("{:?}", self.node_out_timeout)),
            ("lease_term", format!("{:?}", self.session.lease_term)),
            ("session_timeout", format!("{:?}", self.session.session_timeout)),
            ("garbage_retention", format!("{:?}", self.session.garbage_retention)),
        ]
    }
}
