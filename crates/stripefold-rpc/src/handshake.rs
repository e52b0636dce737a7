//! The greeting that both ends send first on an authenticated connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Buf, BufMut};
use stripefold_platform::Connection;
use stripefold_protocol::{ClusterId, Feature, ProtocolVersions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::create_protocol_error;

/// Covers the TCP, TLS and protocol handshakes together.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAGIC: u32 = u32::from_le_bytes(*b"SFRP");
const GREETING_LENGTH: usize = 17;

/// The peer's verdict, which is permanent.
#[derive(Debug, thiserror::Error)]
#[error("the certificate of this process is revoked")]
pub(crate) struct OwnCertificateRevoked;

/// What this process tells its peers. The RPC client and the server of a process share it.
pub(crate) struct Greeting {
    cluster_id: ClusterId,
    /// See [`stripefold_protocol::ClusterMap::has_obsolete_version`]. The previous release would then
    /// pass this program's records on to even older ones, so the greeting omits its version.
    pub has_obsolete_map: AtomicBool,
}

impl Greeting {
    pub fn new(cluster_id: ClusterId) -> Arc<Self> {
        Arc::new(Self { cluster_id, has_obsolete_map: AtomicBool::new(false) })
    }
}

/// Returns the peer's newest version. Fails if the ends differ in cluster, share no protocol version, or if a certificate is revoked.
pub(crate) async fn exchange_greetings(
    connection: &mut Connection,
    Greeting { cluster_id, has_obsolete_map }: &Greeting,
    is_peer_revoked: bool,
) -> io::Result<u16> {
    let mut greeting = [0; GREETING_LENGTH];
    let mut fields = &mut greeting[..];
    fields.put_u32_le(MAGIC);
    let mut own_versions = ProtocolVersions::default();
    own_versions.oldest += u16::from(has_obsolete_map.load(Ordering::Relaxed));
    fields.put_u16_le(own_versions.oldest);
    fields.put_u16_le(own_versions.newest - own_versions.oldest);
    fields.put_u64_le(cluster_id.0);
    fields.put_u8(is_peer_revoked.into());
    connection.writer.write_all(&greeting).await?;
    connection.writer.flush().await?;

    connection.reader.read_exact(&mut greeting).await?;
    let mut fields = &greeting[..];
    let (magic, oldest) = (fields.get_u32_le(), fields.get_u16_le());
    let versions = ProtocolVersions { oldest, newest: oldest.saturating_add(fields.get_u16_le()) };
    let (peer_cluster_id, is_revoked) = (ClusterId(fields.get_u64_le()), fields.get_u8() != 0);
    let reason = if magic != MAGIC {
        "peer does not use the Stripefold protocol".to_owned()
    } else if own_versions.oldest > ProtocolVersions::OLDEST
        && versions.newest < own_versions.oldest
    {
        format!(
            "peer has protocol {versions}, and the cluster has not activated version {}; \
             complete its upgrade to release 0.5.0 first",
            ProtocolVersions::OLDEST
        )
    } else if versions.intersect(own_versions).is_none() {
        format!("peer has protocol {versions}, but this program has {own_versions}")
    } else if peer_cluster_id != *cluster_id {
        format!("peer belongs to cluster {peer_cluster_id}, expected {cluster_id}")
    } else if is_peer_revoked {
        format!("peer certificate {:016x} is revoked", connection.peer.certificate_id)
    } else if is_revoked {
        return Err(io::Error::other(OwnCertificateRevoked));
    } else {
        connection.peer.is_previous_release |= versions.newest < Feature::VERSION;
        return Ok(versions.newest);
    };
    Err(create_protocol_error(reason))
}

pub(crate) fn create_timeout_error() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no handshake within {HANDSHAKE_TIMEOUT:?}"))
}
