//! Drops log lines while nothing reads them, so that a stalled reader blocks no task.

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};

const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// `PIPE_BUF`: a writable pipe accepts this many bytes without blocking.
const MAX_WRITE_LENGTH: usize = 4096;

pub struct LogOutput<W> {
    output: W,
    /// The last line has timed out, so the next one does not wait.
    is_stalled: bool,
    has_partial_line: bool,
}

/// Also true if a write would fail at once.
pub fn wait_until_writable(output: impl AsFd, timeout: Duration) -> bool {
    let mut descriptors = [PollFd::new(&output, PollFlags::OUT)];
    let timeout = timeout.try_into().ok();
    rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref())) != Ok(0)
}

/// Makes room for a last line. After a fatal error, a node must not serve while it waits for the reader.
pub fn enlarge_full_pipe(output: impl AsFd) {
    if !wait_until_writable(&output, Duration::ZERO)
        && let Ok(capacity) = rustix::pipe::fcntl_getpipe_size(&output)
    {
        // At the system's limit the line is dropped like any other.
        _ = rustix::pipe::fcntl_setpipe_size(&output, 2 * capacity);
    }
}

impl<W> LogOutput<W> {
    pub fn new(output: W) -> Self {
        Self { output, is_stalled: false, has_partial_line: false }
    }
}

impl<W: Write + AsFd> Write for LogOutput<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let timeout = if self.is_stalled { Duration::ZERO } else { WRITE_TIMEOUT };
        let terminator = self.has_partial_line.then_some(&b"\n"[..]);
        for chunk in terminator.into_iter().chain(line.chunks(MAX_WRITE_LENGTH)) {
            self.is_stalled = !wait_until_writable(&self.output, timeout);
            if self.is_stalled {
                metrics::counter!("stripefold_dropped_log_lines_total").increment(1);
                break;
            }
            self.output.write_all(chunk)?;
            self.has_partial_line = !chunk.ends_with(b"\n");
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn log_continues_on_a_new_line_after_a_stall() {
        let (mut reader, writer) = io::pipe().unwrap();
        let mut output = LogOutput::new(writer);
        output.write_all(&vec![b'x'; 4 << 20]).unwrap();
        output.write_all(b"dropped\n").unwrap();
        let length = rustix::io::ioctl_fionread(&reader).unwrap();
        reader.read_exact(&mut vec![0; length as usize]).unwrap();
        output.write_all(b"next\n").unwrap();
        drop(output);
        assert_eq!(io::read_to_string(reader).unwrap(), "\nnext\n");
    }
}
