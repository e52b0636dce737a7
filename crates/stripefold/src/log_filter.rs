//! The argument of `--log-level`.

use anyhow::{Context, Result};
use stripefold_platform::FATAL_LOG_TARGET;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// Returns the directives for [`EnvFilter`]. That type would take a mistyped level for the name of
/// a module, and then log nothing else.
pub fn parse_log_filter(text: &str) -> Result<String> {
    let mut directives = vec!["error,lsm_tree=warn".to_owned()];
    for directive in text.split(',').map(str::trim).filter(|directive| !directive.is_empty()) {
        let (selector, level) = directive.split_at(directive.rfind('=').map_or(0, |end| end + 1));
        let level = level.trim().to_lowercase().replace("warning", "warn");
        let level = level.parse::<LevelFilter>().ok().with_context(|| {
            format!("log level {level:?} must be off, error, warn, info, debug or trace")
        })?;
        directives.push(format!("{selector}{level}"));
    }
    directives.push(format!("{FATAL_LOG_TARGET}=error"));
    let filter = directives.join(",");
    EnvFilter::try_new(&filter)?;
    Ok(filter)
}
