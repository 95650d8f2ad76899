//! The functions of the hot path, as plain Node-API callbacks. They find a database by an integer,
//! because unwrapping a Node-API object takes several cache misses.

use std::cell::{Cell, RefCell};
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
    static IS_INSIDE_BODY: Cell<bool> = const { Cell::new(false) };
}

/// A panic fails only the operation's own call.
fn run_operation(database_id: u32, operation: u32, request: &[Word], response: &mut Writer) {
    if operation & OPERATION_MASK == BEGIN {
        prefetch_databases(request.get(1..).unwrap_or_default());
    }
    let result = with_runner(database_id, |runner| {
        let run = AssertUnwindSafe(|| runner.run_operation(operation, request, response));
        catch_unwind(run).map_err(|_| runner.abandon_body())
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

/// `invokeBody(function)` calls it. V8 skips `finally` blocks when it terminates a script, as
/// after a `vm` timeout, but it does return here, so `isInsideBody()` is always right.
///
/// # Safety
/// As for [`submit`].
unsafe fn invoke_body(env: napi_env, [function]: [napi_value; 1]) -> napi::Result<napi_value> {
    let was_inside_body = IS_INSIDE_BODY.replace(true);
    // SAFETY: the caller's contract. An exception of the function stays pending.
    let _ = unsafe { sys::napi_call_function(env, function, function, 0, null_mut(), null_mut()) };
    IS_INSIDE_BODY.set(was_inside_body);
    Ok(null_mut())
}

/// # Safety
/// As for [`submit`].
unsafe fn is_inside_body(env: napi_env, []: [napi_value; 0]) -> napi::Result<napi_value> {
    // SAFETY: the caller's contract.
    unsafe { call_api!(napi_get_boolean(env, IS_INSIDE_BODY.get()) -> null_mut()) }
}

/// # Safety
/// `env` and `info` are those of the native call that is running.
unsafe fn dispatch_call<const COUNT: usize>(
    env: napi_env,
    info: napi_callback_info,
    function: unsafe fn(napi_env, [napi_value; COUNT]) -> napi::Result<napi_value>,
) -> napi_value {
    let (mut arguments, mut count) = ([null_mut(); COUNT], COUNT);
    // SAFETY: the caller's contract. Node-API fills missing arguments with `undefined`.
    unsafe {
        let pointer = arguments.as_mut_ptr();
        napi::check_status!(sys::napi_get_cb_info(
            env,
            info,
            &mut count,
            pointer,
            null_mut(),
            null_mut()
        ))
        .and_then(|()| function(env, arguments))
        .unwrap_or_else(|error| {
            JsError::from(error).throw_into(env);
            null_mut()
        })
    }
}

#[napi(module_exports)]
pub fn export_functions(mut exports: Object, env: Env) -> napi::Result<()> {
    #[cfg(target_os = "linux")]
    crate::huge_pages::restore_setting();
    macro_rules! export {
        ($name:literal, $function:path) => {{
            unsafe extern "C" fn handle_call(
                env: napi_env,
                info: napi_callback_info,
            ) -> napi_value {
                // SAFETY: Node.js passes the arguments of the current call.
                unsafe { dispatch_call(env, info, $function) }
            }
            let function: Function<'_> = env.create_function($name, handle_call)?;
            exports.set($name, function)
        }};
    }
    export!("submit", submit)?;
    export!("invokeBody", invoke_body)?;
    export!("isInsideBody", is_inside_body)
}
