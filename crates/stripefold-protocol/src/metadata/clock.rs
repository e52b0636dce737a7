//! The cluster's time after the clocks of the metadata nodes have jumped back. See journal/times.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Role, Timestamp, define_request};

/// Like [`super::ReadClock`], with the future course of the time. Needs [`crate::Feature::ClockSlew`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSlewedClock;
define_request!(8300, ReadSlewedClock => SlewedTime, Role::ANY, super::ReadClock::NAME);

/// `time` advances at full speed, and then at half speed until it equals the median after `slew_duration`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SlewedTime {
    pub time: Timestamp,
    /// `time` minus the median of the metadata nodes' clocks.
    pub lead: Duration,
    pub slew_duration: Duration,
}
