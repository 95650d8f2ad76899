//! Direct calls of Node-API, for the paths on which the wrappers of `napi` cost too much.

use std::ptr::null_mut;

use napi::sys::{self, napi_env, napi_value};

use crate::words::Word;

/// Calls a Node-API function whose last parameter is its result, of initial value `$initial`.
macro_rules! call_api {
    ($function:ident($($argument:expr),*) -> $initial:expr) => {{
        let mut result = $initial;
        napi::check_status!(sys::$function($($argument,)* &mut result)).map(|()| result)
    }};
}
pub(crate) use call_api;

/// # Safety
/// `env` is the environment of the native call that is running.
pub unsafe fn create_array_buffer(env: napi_env, words: &[Word]) -> napi::Result<napi_value> {
    let (byte_count, mut pointer) = (size_of_val(words), null_mut());
    // SAFETY: the caller's contract. The new buffer has `byte_count` bytes.
    unsafe {
        let buffer =
            call_api!(napi_create_arraybuffer(env, byte_count, &mut pointer) -> null_mut())?;
        if byte_count > 0 {
            pointer.cast::<u8>().copy_from_nonoverlapping(words.as_ptr().cast(), byte_count);
        }
        Ok(buffer)
    }
}
