//! The placement functions of [`DatabaseName`].

use std::num::NonZeroU32;

use napi::Result;
use napi_derive::napi;
use pagegate::{DatabaseName, NameError};

use crate::error::{CodedError, CodedResult, convert_error};

fn parse_name(name: &str) -> CodedResult<DatabaseName> {
    name.parse().map_err(|error: NameError| convert_error(error.into()))
}

#[napi]
pub fn get_placement_key(name: String) -> Result<u32, &'static str> {
    Ok(parse_name(&name)?.to_placement_key())
}

#[napi]
pub fn select_host(name: String, host_count: u32) -> Result<u32, &'static str> {
    let host_count =
        NonZeroU32::new(host_count).ok_or(CodedError::new("USAGE", "hostCount is 0"))?;
    Ok(parse_name(&name)?.select_host(host_count))
}
