//! The history of a value that has one writer at a time.

use std::time::Duration;

/// Close-to-open semantics: a read returns the last value that was acknowledged before it began, or
/// any later one. A write whose outcome is unknown is never acknowledged, so it stays possible.
#[derive(Debug)]
pub(crate) struct Register<T> {
    /// Values with their acknowledgement times.
    versions: Vec<(T, Option<Duration>)>,
}

impl<T: Default> Default for Register<T> {
    fn default() -> Self {
        Self { versions: vec![(T::default(), Some(Duration::ZERO))] }
    }
}

impl<T> Register<T> {
    /// Call it before the write is sent.
    pub fn begin_write(&mut self, value: T) {
        self.versions.push((value, None));
    }

    /// Acknowledges the latest write.
    pub fn acknowledge_write(&mut self, now: Duration) {
        let index = self.versions.len() - 1;
        self.versions[index].1.get_or_insert(now);
    }

    pub fn get_latest(&self) -> &T {
        &self.versions[self.versions.len() - 1].0
    }

    /// The values that a read may return if it began at `start` and ends now.
    pub fn list_permitted_values(&self, start: Duration) -> Vec<&T> {
        let is_acknowledged = |(_, time): &(T, Option<Duration>)| time.is_some_and(|t| t <= start);
        let first_index = self.versions.iter().rposition(is_acknowledged).unwrap_or(0);
        self.versions[first_index..].iter().map(|(value, _)| value).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permits_the_acknowledged_value_and_later_ones() {
        let mut register = Register::default();
        register.begin_write(1);
        register.acknowledge_write(Duration::from_secs(10));
        register.begin_write(2);
        assert_eq!(register.list_permitted_values(Duration::from_secs(9)), [&0, &1, &2]);
        assert_eq!(register.list_permitted_values(Duration::from_secs(11)), [&1, &2]);
    }
}
