//! `placement`, which needs no cluster.

use std::num::NonZeroU32;

use anyhow::Result;
use pagegate_protocol::DatabaseName;

use super::output::print_text;

/// Prints a line for each of `names`: its host index if `host_count` is given, or else its placement
/// key, then a tab and the name.
pub fn print_placement(names: &[DatabaseName], host_count: Option<NonZeroU32>) -> Result<()> {
    let format_line = |name: &DatabaseName| {
        let value = host_count.map_or(name.to_placement_key(), |count| name.select_host(count));
        format!("{value}\t{name}\n")
    };
    print_text(names.iter().map(format_line).collect::<String>())
}
