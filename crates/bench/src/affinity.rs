//! The scheduler of `--placement affine`, which gives each host a range of placement keys.

use std::num::NonZeroU32;

use anyhow::{Context, Result};
use pagegate::DatabaseName;

/// The hosts over which moved rooms and the rooms of a lost host are spread.
const NEIGHBOUR_COUNT: usize = 4;

pub fn format_database_name(name_prefix: &str, actor: u32) -> String {
    format!("{name_prefix}{actor}")
}

/// Returns the host whose range contains the placement key of `actor`.
pub fn select_home_host(name_prefix: &str, actor: u32, host_count: u32) -> Result<u32> {
    let name: DatabaseName = format_database_name(name_prefix, actor).parse()?;
    Ok(name.select_host(NonZeroU32::new(host_count).context("host_count is 0")?))
}

/// Returns one of the `candidates` that are nearest to `home_host`; `selector` decides which.
pub fn choose_neighbour(
    home_host: u32,
    candidates: impl Iterator<Item = u32>,
    selector: u32,
) -> Option<u32> {
    let mut nearest: Vec<_> = candidates.collect();
    nearest.sort_by_key(|host| host.abs_diff(home_host));
    nearest.truncate(NEIGHBOUR_COUNT);
    Some(nearest[(selector as usize).checked_rem(nearest.len())?])
}
