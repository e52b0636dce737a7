//! The error of a request. Plain HTTP reports the status and the message of the S3 error.

use s3s::{S3Error, S3ErrorCode};
use stripefold_protocol::{Errno, Error as ClusterError};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug)]
pub enum Error {
    Cluster(ClusterError),
    Request(S3Error),
}

impl Error {
    pub fn new(code: S3ErrorCode, message: impl Into<String>) -> Self {
        Self::Request(S3Error::with_message(code, message.into()))
    }

    pub fn has_errno(&self, errnos: &[Errno]) -> bool {
        matches!(self, Self::Cluster(ClusterError::Posix(errno)) if errnos.contains(errno))
    }

    /// True if the path names nothing, or if its inode has been removed since the lookup.
    pub fn is_absent(&self) -> bool {
        self.has_errno(&[Errno::NotFound, Errno::NotDirectory, Errno::Stale])
    }

    /// For the creation of an inode or a name, where `NotFound` means that the directory has been
    /// removed since its lookup.
    pub fn map_absent_to_stale(self) -> Self {
        if self.has_errno(&[Errno::NotFound]) { Errno::Stale.into() } else { self }
    }
}

/// Maps the errors of [`Error::is_absent`] to `None`.
pub fn allow_absent<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_absent() => Ok(None),
        result => result.map(Some),
    }
}

impl From<ClusterError> for Error {
    fn from(error: ClusterError) -> Self {
        Self::Cluster(error)
    }
}

impl From<Errno> for Error {
    fn from(errno: Errno) -> Self {
        Self::Cluster(errno.into())
    }
}

impl From<S3Error> for Error {
    fn from(error: S3Error) -> Self {
        Self::Request(error)
    }
}

impl From<Error> for S3Error {
    fn from(error: Error) -> Self {
        let error = match error {
            Error::Request(error) => return error,
            Error::Cluster(error) => error,
        };
        let build_custom = |code: &'static str, status| {
            let mut custom =
                S3Error::with_message(S3ErrorCode::Custom(code.into()), error.to_string());
            custom.set_status_code(status);
            custom
        };
        let code = match error.to_errno() {
            Errno::NotFound => S3ErrorCode::NoSuchKey,
            Errno::AccessDenied | Errno::NotPermitted | Errno::ReadOnly => {
                S3ErrorCode::AccessDenied
            }
            Errno::NameTooLong => S3ErrorCode::KeyTooLongError,
            Errno::InvalidArgument => S3ErrorCode::InvalidArgument,
            Errno::FileTooLarge => S3ErrorCode::EntityTooLarge,
            Errno::IsDirectory => {
                let mut conflict = build_custom("PathConflict", hyper::StatusCode::CONFLICT);
                conflict.set_message(
                    "the path names a directory; if that has no files, delete its key, which ends with /",
                );
                return conflict;
            }
            Errno::NotDirectory | Errno::Exists | Errno::NotEmpty => {
                return build_custom("PathConflict", hyper::StatusCode::CONFLICT);
            }
            Errno::NoSpace | Errno::QuotaExceeded => {
                return build_custom(
                    "InsufficientStorage",
                    hyper::StatusCode::INSUFFICIENT_STORAGE,
                );
            }
            _ if matches!(error, ClusterError::Unauthorized(_)) => S3ErrorCode::AccessDenied,
            _ => {
                tracing::warn!(%error, "request failed");
                S3ErrorCode::ServiceUnavailable
            }
        };
        S3Error::with_message(code, error.to_string())
    }
}
