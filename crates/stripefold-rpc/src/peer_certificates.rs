//! Ends the connections whose peer certificate has expired or has lost its authority.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use tokio::io::{AsyncRead, ReadBuf};

use crate::frame::create_protocol_error;

pub(crate) struct PeerCertificate {
    pub certificate: CertificateDer<'static>,
    pub expiry_time: SystemTime,
    /// The verifier that has accepted it last.
    pub verifier: Arc<dyn ClientCertVerifier>,
}

/// Each with the `is_valid` flag of its connection.
#[derive(Default)]
pub(crate) struct PeerCertificates(Mutex<Vec<(PeerCertificate, Weak<AtomicBool>)>>);

impl PeerCertificates {
    pub fn register_reader<R>(&self, certificate: PeerCertificate, reader: R) -> CheckedReader<R> {
        let is_valid = Arc::new(AtomicBool::new(true));
        let mut entries = self.0.lock();
        if entries.len() == entries.capacity() {
            entries.retain(|(_, is_valid)| is_valid.strong_count() > 0);
        }
        entries.push((certificate, Arc::downgrade(&is_valid)));
        CheckedReader { reader, is_valid }
    }

    pub fn verify_certificates(&self, verifier: &Arc<dyn ClientCertVerifier>) {
        // Handshakes must not wait for thousands of signature checks.
        let (mut entries, now) = (std::mem::take(&mut *self.0.lock()), SystemTime::now());
        entries.retain_mut(|(peer, flag)| {
            let Some(flag) = flag.upgrade() else { return false };
            let previous_verifier = std::mem::replace(&mut peer.verifier, verifier.clone());
            let is_valid = now <= peer.expiry_time
                && (Arc::ptr_eq(&previous_verifier, verifier)
                    || verifier
                        .verify_client_cert(&peer.certificate, &[], UnixTime::now())
                        .is_ok());
            flag.store(is_valid, Relaxed);
            is_valid
        });
        self.0.lock().append(&mut entries);
    }
}

pub(crate) struct CheckedReader<R> {
    reader: R,
    is_valid: Arc<AtomicBool>,
}

impl<R: AsyncRead + Unpin> AsyncRead for CheckedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.is_valid.load(Relaxed) {
            let reason = "peer certificate has expired, or its authority is retired";
            return Poll::Ready(Err(create_protocol_error(reason)));
        }
        Pin::new(&mut self.reader).poll_read(context, buffer)
    }
}
