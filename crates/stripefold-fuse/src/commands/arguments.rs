//! Tells `mount.stripefold` how an existing mount was started.

use std::ffi::OsString;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{CommandContext, MountCommand};

#[derive(Serialize, Deserialize)]
pub struct ListArguments;

impl MountCommand for ListArguments {
    /// Of the mount's process, without its name.
    type Reply = Vec<OsString>;
    const NAME: &'static str = "list-arguments";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Self::Reply> {
        ensure!(context.is_operator, "only root and the user who has mounted may list its options");
        Ok(std::env::args_os().skip(1).collect())
    }
}
