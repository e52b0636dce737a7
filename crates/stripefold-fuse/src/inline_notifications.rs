//! Lets a reader thread send the page invalidations that its request waits for.
//!
//! The hand-off to the thread pool and back takes ten times as long as an invalidation that meets no
//! locked or dirty page. One that does waits for a READ or WRITE, which a replacement reader serves
//! only after some milliseconds, so the following invalidations use the pool.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stripefold_platform::Runtime;

const STALL_DURATION: Duration = Duration::from_millis(2);
/// The number of notifications after a stall that use the pool.
const STALL_PENALTY: u32 = 1024;
/// Half of the pool's threads.
const MAX_POOLED_COUNT: usize = 32;

/// The notifications that are running or queued in the pool.
static POOLED_COUNT: AtomicUsize = AtomicUsize::new(0);

pub type NotificationJob = Box<dyn FnOnce() + Send>;

thread_local! {
    /// `Some` while the thread runs a handler.
    static COLLECTED: RefCell<Option<Vec<NotificationJob>>> = const { RefCell::new(None) };
}

/// Sends `notification` after the handler that this thread is running, or else in the pool.
pub fn schedule_notification(runtime: &Runtime, notification: NotificationJob) {
    COLLECTED.with_borrow_mut(|collected| match collected {
        Some(notifications) => notifications.push(notification),
        None => spawn_notification(runtime, notification),
    });
}

pub fn queue_notification(runtime: &Runtime, notification: NotificationJob) {
    POOLED_COUNT.fetch_add(1, Relaxed);
    runtime.spawn_blocking(Box::new(move || {
        notification();
        POOLED_COUNT.fetch_sub(1, Relaxed);
    }));
}

/// Does not queue `notification` behind others, which can wait for the page of a READ that waits for it.
fn spawn_notification(runtime: &Runtime, notification: NotificationJob) {
    if POOLED_COUNT.load(Relaxed) < MAX_POOLED_COUNT {
        return queue_notification(runtime, notification);
    }
    let notification = Arc::new(Mutex::new(Some(notification)));
    let send = move || notification.lock().take().map_or((), |notification| notification());
    if std::thread::Builder::new().name("fuse-notifier".to_owned()).spawn(send.clone()).is_err() {
        queue_notification(runtime, Box::new(send));
    }
}

/// The remaining penalty. It is locked during a notification, so that at most one reader blocks.
#[derive(Default)]
pub struct InlineNotifications(Mutex<u32>);

impl InlineNotifications {
    /// Runs `handler` and the notifications that it schedules. `can_block` tells whether other
    /// threads can replace this one. Returns true if this thread has sent a notification.
    pub fn run_handler(
        &self,
        runtime: &Runtime,
        can_block: impl Fn() -> bool,
        handler: impl FnOnce(),
    ) -> bool {
        let mut has_notified = false;
        COLLECTED.set(Some(Vec::new()));
        handler();
        while let Some(notification) = COLLECTED.with_borrow_mut(|list| list.as_mut()?.pop()) {
            match self.0.try_lock().filter(|_| can_block()).as_deref_mut() {
                Some(penalty @ 0) => {
                    // This one can wait for a page whose holder waits for one of the others.
                    let others = COLLECTED.replace(Some(Vec::new())).into_iter().flatten();
                    others.for_each(|other| spawn_notification(runtime, other));
                    let start = Instant::now();
                    notification();
                    has_notified = true;
                    *penalty = if start.elapsed() < STALL_DURATION { 0 } else { STALL_PENALTY };
                }
                penalty => {
                    penalty.into_iter().for_each(|penalty| *penalty -= 1);
                    spawn_notification(runtime, notification);
                }
            }
        }
        COLLECTED.set(None);
        has_notified
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn blocked_notifications_do_not_delay_a_later_one() {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let tokio =
            builder.max_blocking_threads(2 * MAX_POOLED_COUNT).enable_all().build().unwrap();
        let (runtime, page_lock) =
            (Runtime::from_tokio(tokio.handle().clone()), Arc::new(Mutex::new(())));
        let (_guard, (sender, receiver)) = (page_lock.lock(), mpsc::channel());
        for page_lock in std::iter::repeat_n(page_lock.clone(), 3 * MAX_POOLED_COUNT) {
            schedule_notification(&runtime, Box::new(move || drop(page_lock.lock())));
        }
        schedule_notification(&runtime, Box::new(move || _ = sender.send(())));
        receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn blocked_inline_notification_does_not_delay_another_of_its_handler() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let (sender, receiver) = mpsc::channel();
        let handler = || {
            schedule_notification(&runtime, Box::new(move || _ = sender.send(())));
            let wait = move || receiver.recv_timeout(Duration::from_secs(60)).unwrap();
            schedule_notification(&runtime, Box::new(wait));
        };
        assert!(InlineNotifications::default().run_handler(&runtime, || true, handler));
    }

    #[test]
    fn pool_is_used_after_a_stall_and_without_a_replacement_thread() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let notifications = InlineNotifications::default();
        let is_sent_inline = |can_block: bool, duration: Duration| {
            let (sender, receiver) = mpsc::channel();
            let notification = Box::new(move || {
                thread::sleep(duration);
                sender.send(thread::current().id()).unwrap();
            });
            let handler = || schedule_notification(&runtime, notification);
            notifications.run_handler(&runtime, || can_block, handler);
            receiver.recv().unwrap() == thread::current().id()
        };
        assert!(!is_sent_inline(false, Duration::ZERO));
        assert!(is_sent_inline(true, STALL_DURATION));
        assert!((0..STALL_PENALTY).all(|_| !is_sent_inline(true, Duration::ZERO)));
        assert!(is_sent_inline(true, Duration::ZERO));
    }
}
