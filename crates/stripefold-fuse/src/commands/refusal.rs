//! The failures of commands on which a caller acts.

use serde::{Deserialize, Serialize};

/// A command returns it as its error or as a context of that. The caller finds it with
/// [`Self::find_in_error`]. A new variant goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("use the binary that it was started with")]
    UnknownCommand,
    #[error("the mount's certificate does not permit it")]
    Unauthorized,
    #[error("there is no such snapshot")]
    NoSuchSnapshot,
    #[error("Permission denied: uid {uid} cannot read all of it")]
    UnreadableSource { uid: u32 },
    #[error("the source contains a device file, which only root can create")]
    DeviceFile,
    #[error("nothing was removed, because you lack access to its parent or to a directory in it")]
    InaccessibleDirectory,
    #[error("nothing was removed, because a sticky directory protects another user's entry")]
    StickyDirectory,
}

/// The failure of a command in the process of its caller.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(super) struct CommandError {
    pub message: String,
    pub refusal: Option<Refusal>,
}

impl Refusal {
    pub fn find_in_error(error: &anyhow::Error) -> Option<Self> {
        match (error.downcast_ref(), error.downcast_ref()) {
            (Some(CommandError { refusal, .. }), _) => *refusal,
            (_, Some(stripefold_protocol::Error::Unauthorized(_))) => Some(Self::Unauthorized),
            _ => error.downcast_ref().copied(),
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;
    use stripefold_protocol::{Errno, Error};

    use super::*;

    #[test]
    fn refusal_is_found_by_its_type_and_not_by_its_text() {
        let sticky = Refusal::StickyDirectory;
        let create_reply = |refusal| anyhow!(CommandError { message: sticky.to_string(), refusal });
        for (error, expected) in [
            (anyhow!(sticky), Some(sticky)),
            (anyhow!(Error::from(Errno::NotPermitted)).context(sticky), Some(sticky)),
            (anyhow!(Error::Unauthorized(String::new())), Some(Refusal::Unauthorized)),
            (create_reply(Some(sticky)), Some(sticky)),
            (create_reply(None), None),
        ] {
            assert_eq!(Refusal::find_in_error(&error.context("cannot remove it")), expected);
        }
    }
}
