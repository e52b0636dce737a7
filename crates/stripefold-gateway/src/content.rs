//! Receives and verifies the body of an upload.

use bytes::Bytes;
use futures::TryStreamExt;
use hyper::HeaderMap;
use s3s::{Body, S3Error, S3ErrorCode, TrailingHeaders};
use tokio::sync::mpsc::{Receiver, channel};
use tokio::task::JoinError;

use crate::checksums::Hasher;
use crate::error::{Error, Result};
use crate::files::OpenFile;
use crate::record::Digests;

/// The chunks that can wait for the hasher's thread. Each can keep a buffer of 400 KiB allocated.
const HASH_QUEUE_CHUNK_COUNT: usize = 8;

pub struct Content<'a> {
    pub body: Body,
    pub headers: &'a HeaderMap,
    pub trailers: Option<&'a TrailingHeaders>,
    pub needs_md5: bool,
}

/// Occupies a thread of the pool only while `chunks` has data, so a slow client holds none.
async fn hash_chunks(mut hasher: Hasher, mut chunks: Receiver<Bytes>) -> Result<Hasher, JoinError> {
    while let Some(data) = chunks.recv().await {
        let hash_queued_chunks = move || {
            hasher.add_data(&data);
            while let Ok(data) = chunks.try_recv() {
                hasher.add_data(&data);
            }
            (hasher, chunks)
        };
        (hasher, chunks) = tokio::task::spawn_blocking(hash_queued_chunks).await?;
    }
    Ok(hasher)
}

impl Content<'_> {
    /// The length that the client has stated.
    pub fn find_length(&self) -> Option<u64> {
        let mut names = ["x-amz-decoded-content-length", "content-length"].into_iter();
        names.find_map(|name| self.headers.get(name)?.to_str().ok()?.parse().ok())
    }

    async fn receive_chunk(&mut self) -> Result<Option<Bytes>> {
        self.body.try_next().await.map_err(|error| {
            Error::new(S3ErrorCode::IncompleteBody, format!("invalid body: {error}"))
        })
    }

    /// Stops after the stated length, which must fit into memory.
    pub async fn read_whole(mut self) -> Result<(Bytes, Option<Digests>)> {
        let expected_length = self.find_length().unwrap_or_default() as usize;
        let mut data = Vec::with_capacity(expected_length);
        while data.len() <= expected_length
            && let Some(chunk) = self.receive_chunk().await?
        {
            data.extend_from_slice(&chunk);
        }
        let mut hasher = Hasher::new(self.headers, self.needs_md5);
        hasher.add_data(&data);
        let digests = self.verify_body(data.len() as u64, hasher)?;
        Ok((data.into(), digests))
    }

    /// For a directory.
    pub async fn verify_empty(mut self) -> Result<()> {
        while let Some(data) = self.receive_chunk().await? {
            if !data.is_empty() {
                let message = "a path that ends with `/` is a directory, which cannot have a body";
                return Err(Error::new(S3ErrorCode::InvalidArgument, message));
            }
        }
        let hasher = Hasher::new(self.headers, false);
        self.verify_body(0, hasher).map(drop)
    }

    /// `file` must be empty.
    pub async fn write_to(mut self, file: &OpenFile) -> Result<Option<Digests>> {
        let hasher = Hasher::new(self.headers, self.needs_md5);
        let (has_digests, (sender, receiver)) =
            (hasher.has_digests(), channel(HASH_QUEUE_CHUNK_COUNT));
        let (hashing, mut length) = (tokio::spawn(hash_chunks(hasher, receiver)), 0);
        while let Some(data) = self.receive_chunk().await? {
            if has_digests {
                sender.send(data.clone()).await.map_err(S3Error::internal_error)?;
            }
            file.write_data(length, &data).await?;
            length += data.len() as u64;
        }
        drop(sender);
        self.verify_body(length, hashing.await.flatten().map_err(S3Error::internal_error)?)
    }

    fn verify_body(self, length: u64, hasher: Hasher) -> Result<Option<Digests>> {
        metrics::counter!("stripefold_gateway_received_bytes_total").increment(length);
        // `s3s` accepts an `aws-chunked` body that ends after any chunk.
        if let Some(expected) = self.find_length().filter(|expected| *expected != length) {
            let message = format!("the body has {length} bytes instead of {expected}");
            return Err(Error::new(S3ErrorCode::IncompleteBody, message));
        }
        let mut headers = self.headers.clone();
        headers.extend(self.trailers.and_then(TrailingHeaders::take).unwrap_or_default());
        let (md5, checksums) = hasher.verify_checksums(&headers)?;
        Ok(md5.map(|etag| Digests { etag, checksums }))
    }
}
