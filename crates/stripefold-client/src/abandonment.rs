//! Marks the rest of a call whose caller has been killed.

tokio::task_local! {
    static ABANDONED_CALL: ();
}

/// Runs `call` to its end, except that it no longer repeats a request that a silent owner blocks.
pub async fn finish_abandoned_call<T>(call: impl Future<Output = T>) -> T {
    ABANDONED_CALL.scope((), call).await
}

pub(crate) fn is_call_abandoned() -> bool {
    ABANDONED_CALL.try_with(|()| ()).is_ok()
}
