//! The `[controller]` table of a node's configuration. The leader's values apply.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::Deserialize;

const MIN_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControllerOptions {
    /// The downtime after which a node's replicas are copied to other nodes.
    #[serde(with = "humantime_serde")]
    pub failure_timeout: Duration,
    /// The number of shard changes in which a node takes part at once, as a source or a target. With
    /// `None` it is 4, and grows to 64 while each change takes at most 3 s.
    pub max_changes_per_node: Option<NonZeroU32>,
}

impl Default for ControllerOptions {
    fn default() -> Self {
        Self { failure_timeout: Duration::from_secs(30), max_changes_per_node: None }
    }
}

impl ControllerOptions {
    /// Overrides the defaults with the keys of `table`.
    pub fn from_table(table: toml::Table) -> Result<Self, String> {
        let options: Self = table.try_into().map_err(|error| format!("{error}"))?;
        if options.failure_timeout < MIN_FAILURE_TIMEOUT {
            return Err(format!(
                "failure_timeout is {:?}; it must be at least {MIN_FAILURE_TIMEOUT:?}",
                options.failure_timeout
            ));
        }
        Ok(options)
    }
}
