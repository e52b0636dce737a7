//! What a job does in its workspace.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use rand::SeedableRng;
use rand::seq::index::sample_weighted;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::layout::{Layout, OBJECT_COUNT, SOURCE_COUNT, write_file};

const INPUT_COUNT: usize = 150;

#[derive(Serialize, Deserialize)]
pub struct Build {
    pub layout: Layout,
    pub round: u32,
    pub job_index: usize,
    pub skew: f64,
}

/// Relative to the workspace.
pub fn get_object_path(index: u64) -> String {
    format!("build/{index}.o")
}

impl Build {
    pub fn read_inputs(&self, workspace: &Path) -> Result<()> {
        let key = self.layout.get_job_key(self.round, self.job_index);
        let mut generator = ChaCha8Rng::seed_from_u64(key.0);
        let get_weight = |index: usize| (1.0 + index as f64).powf(-self.skew);
        for index in sample_weighted(&mut generator, SOURCE_COUNT, get_weight, INPUT_COUNT)? {
            let (path, content) = self.layout.describe_source(index);
            content.read_verified_file(&workspace.join(path))?;
        }
        Ok(())
    }

    pub fn write_objects(&self, workspace: &Path) -> Result<()> {
        (0..OBJECT_COUNT).try_for_each(|index| {
            let content = self.layout.describe_object(self.round, self.job_index, index).1;
            write_file(&workspace.join(get_object_path(index)), &content.generate_bytes(), false)
        })
    }

    /// Runs both steps in the working directory. Prints the times before, between and after them.
    pub fn run_steps(&self) -> Result<()> {
        let mut times = vec![SystemTime::now()];
        for step in [Self::read_inputs, Self::write_objects] {
            step(self, Path::new("."))?;
            times.push(SystemTime::now());
        }
        Ok(serde_json::to_writer(std::io::stdout(), &times)?)
    }
}
