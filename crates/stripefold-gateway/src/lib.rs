//! S3 and plain HTTP access to a subtree. A gateway keeps no state of its own. See `docs/gateway.md`.

mod aws_chunks;
mod checksums;
mod conditions;
mod content;
mod download;
mod error;
mod files;
mod http;
mod index_page;
mod keys;
mod listing;
mod multipart;
mod object_key;
mod publication;
mod record;
mod request_body;
mod s3;
mod s3_access;
mod s3_listing;
mod s3_operations;
mod server;
mod staging;
mod tree;
mod upload;

pub use keys::{KeyFile, Keys};
pub use server::{Gateway, GatewayOptions};
