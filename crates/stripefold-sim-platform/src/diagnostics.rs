//! Log output and panic detection for the simulation on the current thread.

use std::cell::RefCell;
use std::sync::{Arc, Once};
use std::time::Duration;

use tracing::subscriber::DefaultGuard;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static LOG_CONTEXT: RefCell<Option<(Duration, Arc<str>)>> = const { RefCell::new(None) };
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

struct VirtualTimeFormat;

impl FormatTime for VirtualTimeFormat {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        LOG_CONTEXT.with_borrow(|context| match context {
            Some((time, machine)) => write!(writer, "{:11.6} {machine:<11}", time.as_secs_f64()),
            None => Ok(()),
        })
    }
}

pub(crate) fn enable_logging_if_requested() -> Option<DefaultGuard> {
    let filter = EnvFilter::try_from_env("STRIPEFOLD_SIM_LOG").ok()?;
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_timer(VirtualTimeFormat);
    Some(tracing::subscriber::set_default(builder.with_ansi(false).with_test_writer().finish()))
}

pub(crate) fn set_log_context(time: Duration, machine: &Arc<str>) {
    LOG_CONTEXT.set(Some((time, machine.clone())));
}

/// A hook is needed because a scoped task catches its panic and reports it only if it is awaited.
pub(crate) fn start_recording_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let location = panic.location().map(ToString::to_string).unwrap_or_default();
            let text = format!("{} ({location})", panic.payload_as_str().unwrap_or("panic"));
            FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert(text));
            previous_hook(panic);
        }));
    });
    take_panic();
}

pub(crate) fn take_panic() -> Option<String> {
    FIRST_PANIC.take()
}
