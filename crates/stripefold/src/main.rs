//! The `stripefold` command.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use stripefold::{Command, MOUNT_HELPER_NAME, MountHelper};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    stripefold::disable_huge_pages();
    let program = std::env::args_os().next().map(PathBuf::from).unwrap_or_default();
    let result = match program.ends_with(MOUNT_HELPER_NAME) {
        true => MountHelper::parse().run(),
        false => Command::parse().run(),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if stripefold::is_broken_pipe(&error) => ExitCode::FAILURE,
        Err(error) => {
            drop(writeln!(std::io::stderr(), "error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
