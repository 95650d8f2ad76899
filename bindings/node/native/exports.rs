//! The function of the hot path, as a plain Node-API callback. It finds a database by an integer,
//! because unwrapping a Node-API object takes several cache misses.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::null_mut;

use napi::bindgen_prelude::{Function, Object};
use napi::sys::{self, napi_callback_info, napi_env, napi_value};
use napi::{Env, JsError};
use napi_derive::napi;
use pagegate::{Error, StopReason};

use crate::database::{prefetch_databases, with_runner};
use crate::error::Failure;
use crate::node_api::{call_api, create_array_buffer};
use crate::response::write_failure;
use crate::runner::{BEGIN, OPERATION_MASK};
use crate::words::{RETAINED_WORD_COUNT, Word, Writer};

thread_local! {
    static RESPONSE: RefCell<Writer> = RefCell::default();
}

/// A panic stops only the operation's own database.
fn run_operation(database_id: u32, operation: u32, request: &[Word], response: &mut Writer) {
    if operation & OPERATION_MASK == BEGIN {
        prefetch_databases(request);
    }
    let result = with_runner(database_id, |runner| {
        let run = AssertUnwindSafe(|| runner.run_operation(operation, request, response));
        catch_unwind(run).map_err(|_| runner.cancel_bodies())
    });
    match result {
        Some(Ok(())) => {}
        Some(Err(())) => write_failure(response, Failure::new("INTERNAL", "the addon panicked")),
        None => write_failure(response, Error::from(StopReason::Closed).into()),
    }
}

/// `submit(databaseId, operation, memory, wordCount)` runs the request at the start of the
/// `ArrayBuffer` `memory`, and overwrites it with the response. It returns whether there is one, or
/// the response as a new `ArrayBuffer` if it does not fit.
///
/// # Safety
/// `env` and the arguments are those of the native call that is running.
unsafe fn submit(
    env: napi_env,
    [database_id, operation, memory, word_count]: [napi_value; 4],
) -> napi::Result<napi_value> {
    // SAFETY: the caller's contract. No JavaScript runs while `words` is in use.
    unsafe {
        let read_u32 = |value| call_api!(napi_get_value_uint32(env, value) -> 0);
        let (database_id, operation) = (read_u32(database_id)?, read_u32(operation)?);
        let (word_count, mut pointer) = (read_u32(word_count)? as usize, null_mut());
        let byte_count = call_api!(napi_get_arraybuffer_info(env, memory, &mut pointer) -> 0)?;
        let (pointer, length) = (pointer.cast::<Word>(), byte_count / size_of::<Word>());
        if length == 0 || !pointer.is_aligned() || word_count > length {
            return Err(napi::Error::from_reason("memory does not hold the request"));
        }
        let words = std::slice::from_raw_parts_mut(pointer, length);
        RESPONSE.with_borrow_mut(|response| {
            run_operation(database_id, operation, &words[..word_count], response);
            if let Some(target) = words.get_mut(..response.0.len()) {
                target.copy_from_slice(&response.0);
                return call_api!(napi_get_boolean(env, !target.is_empty()) -> null_mut());
            }
            let buffer = create_array_buffer(env, &response.0);
            response.0.clear();
            response.0.shrink_to(RETAINED_WORD_COUNT);
            buffer
        })
    }
}

/// # Safety
/// `env` and `info` are those of the native call that is running.
unsafe extern "C" fn handle_submit(env: napi_env, info: napi_callback_info) -> napi_value {
    let mut arguments = [null_mut(); 4];
    let (pointer, mut count) = (arguments.as_mut_ptr(), arguments.len());
    // SAFETY: the caller's contract. Node-API fills missing arguments with `undefined`.
    unsafe {
        let status = sys::napi_get_cb_info(env, info, &mut count, pointer, null_mut(), null_mut());
        napi::check_status!(status).and_then(|()| submit(env, arguments)).unwrap_or_else(|error| {
            JsError::from(error).throw_into(env);
            null_mut()
        })
    }
}

#[napi(module_exports)]
pub fn export_functions(mut exports: Object, env: Env) -> napi::Result<()> {
    #[cfg(target_os = "linux")]
    crate::huge_pages::restore_setting();
    let function: Function<'_> = env.create_function("submit", handle_submit)?;
    exports.set("submit", function)
}
