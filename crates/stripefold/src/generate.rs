//! `stripefold generate`: shell completions and manual pages.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::CommandFactory;

use crate::{Command, MountHelper};

#[derive(clap::Subcommand)]
pub enum GenerateCommand {
    /// Print the completion script of a shell
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command
    ManPages { output_directory: PathBuf },
}

impl GenerateCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Completions { shell } => {
                // The generator panics if its output is closed.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Command::command(), "stripefold", &mut script);
                print_line!("{}", String::from_utf8(script)?.trim_end());
                Ok(())
            }
            Self::ManPages { output_directory } => {
                let write_pages = || {
                    std::fs::create_dir_all(&output_directory)?;
                    let helper_page = clap_mangen::Man::new(MountHelper::command()).section("8");
                    helper_page.generate_to(&output_directory)?;
                    clap_mangen::generate_to(Command::command(), &output_directory)
                };
                write_pages()
                    .with_context(|| format!("cannot write {}", output_directory.display()))
            }
        }
    }
}
