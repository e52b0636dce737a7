//! What a repair reports about names. Their paths are known only at its end.

use serde::{Deserialize, Serialize};
use stripefold_protocol::{InodeId, Result};
use stripefold_scratch::ScratchMap;

use crate::namespace::cycle_checks::MAX_DIRECTORY_DEPTH;
use crate::repair::Repair;
use crate::repair::names::Location;

/// Findings are reported in the order of their subjects, and then of their locations.
#[derive(Serialize, Deserialize)]
pub enum Subject {
    Entry,
    Directory(InodeId),
    LazyDirectory(InodeId),
    Orphan(InodeId),
    File(InodeId),
    Snapshot,
}

/// Each with its label and explanation.
pub type NameFindings = ScratchMap<(Subject, Location), (String, String)>;

impl Repair {
    pub(super) fn add_finding(
        &self,
        subject: Subject,
        label: &str,
        location: Location,
        explanation: &str,
    ) -> Result<()> {
        self.name_findings.lock().insert(&(subject, location), &(label.into(), explanation.into()))
    }

    pub fn report_findings(&self, mut report: impl FnMut(String) -> Result<()>) -> Result<()> {
        self.findings.iter().cloned().try_for_each(&mut report)?;
        self.name_findings.lock().iterate_rows().try_for_each(|row| {
            let ((_, location), (label, explanation)) = row?;
            report(format!("{label}: \"{}\" ({explanation})", self.format_path(location)?))
        })
    }

    fn format_path(&self, (mut top, name): Location) -> Result<String> {
        let mut names = vec![name];
        while names.len() < MAX_DIRECTORY_DEPTH
            && let Some((parent, name)) = self.find_location(top)?
        {
            names.push(name);
            top = parent;
        }
        let start = (top != InodeId::ROOT).then(|| format!("<removed directory {top}>"));
        let names = names.iter().rev().map(|name| format!("/{}", name.as_bytes().escape_ascii()));
        Ok(start.into_iter().chain(names).collect())
    }
}
