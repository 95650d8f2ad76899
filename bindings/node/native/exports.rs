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

use crate::database::find_runner;
use crate::error::{CodedError, CodedResult, Failure};
use crate::response::write_failure;
use crate::words::{Word, Writer};

/// A response buffer that has grown beyond this is freed after its use.
const RETAINED_RESPONSE_WORD_COUNT: usize = 1 << 16;

thread_local! {
    static RESPONSE: RefCell<Writer> = RefCell::default();
    static IS_INSIDE_BODY: Cell<bool> = const { Cell::new(false) };
}

/// Calls a Node-API function whose last parameter is its result, of initial value `$initial`.
macro_rules! call_api {
    ($function:ident($($argument:expr),*) -> $initial:expr) => {{
        let mut result = $initial;
        check_status(sys::$function($($argument,)* &mut result)).map(|()| result)
    }};
}

fn check_status(status: sys::napi_status) -> CodedResult<()> {
    if status == sys::Status::napi_ok {
        return Ok(());
    }
    Err(CodedError::new("INTERNAL", format!("Node-API failed: {}", napi::Status::from(status))))
}

/// A panic fails only the operation's own call.
fn run_operation(database_id: u32, operation: u32, request: &[Word], response: &mut Writer) {
    let Some(runner) = find_runner(database_id) else {
        return write_failure(response, Error::from(StopReason::Closed).into());
    };
    let mut runner = runner.borrow_mut();
    let run = AssertUnwindSafe(|| runner.run_operation(operation, request, response));
    if catch_unwind(run).is_err() {
        runner.abandon_body();
        write_failure(response, Failure::new("INTERNAL", "the addon panicked"));
    }
}

/// `submit(databaseId, operation, words, wordCount)` runs the request at the start of `words`, and
/// overwrites it with the response. It returns whether there is one, or the response itself as an
/// `ArrayBuffer` if it does not fit.
///
/// # Safety
/// `env` and the arguments are those of the native call that is running.
unsafe fn submit(
    env: napi_env,
    [database_id, operation, words, word_count]: [napi_value; 4],
) -> CodedResult<napi_value> {
    // SAFETY: the caller's contract. A `Float64Array` is aligned for words, and no JavaScript runs
    // while `words` is in use.
    unsafe {
        let read_u32 = |value| call_api!(napi_get_value_uint32(env, value) -> 0);
        let (database_id, operation) = (read_u32(database_id)?, read_u32(operation)?);
        let (word_count, mut kind, mut length) = (read_u32(word_count)? as usize, 0, 0);
        let mut pointer = null_mut();
        call_api!(
            napi_get_typedarray_info(env, words, &mut kind, &mut length, &mut pointer, null_mut())
                -> 0
        )?;
        if kind != sys::TypedarrayType::float64_array || length == 0 || word_count > length {
            return Err(CodedError::new("INTERNAL", "words does not hold the request"));
        }
        let words = std::slice::from_raw_parts_mut(pointer.cast::<Word>(), length);
        RESPONSE.with_borrow_mut(|response| {
            run_operation(database_id, operation, &words[..word_count], response);
            let source = response.0.as_slice();
            if let Some(target) = words.get_mut(..source.len()) {
                target.copy_from_slice(source);
                return call_api!(napi_get_boolean(env, !source.is_empty()) -> null_mut());
            }
            let byte_count = size_of_val(source);
            let buffer =
                call_api!(napi_create_arraybuffer(env, byte_count, &mut pointer) -> null_mut())?;
            pointer.cast::<u8>().copy_from_nonoverlapping(source.as_ptr().cast(), byte_count);
            response.0.clear();
            response.0.shrink_to(RETAINED_RESPONSE_WORD_COUNT);
            Ok(buffer)
        })
    }
}

/// `invokeBody(function)` calls it. V8 skips `finally` blocks when it terminates a script, as
/// after a `vm` timeout, but it does return here, so `isInsideBody()` is always right.
///
/// # Safety
/// As for [`submit`].
unsafe fn invoke_body(env: napi_env, [function]: [napi_value; 1]) -> CodedResult<napi_value> {
    let was_inside_body = IS_INSIDE_BODY.replace(true);
    // SAFETY: the caller's contract. An exception of the function stays pending.
    let _ = unsafe { sys::napi_call_function(env, function, function, 0, null_mut(), null_mut()) };
    IS_INSIDE_BODY.set(was_inside_body);
    Ok(null_mut())
}

/// # Safety
/// As for [`submit`].
unsafe fn is_inside_body(env: napi_env, []: [napi_value; 0]) -> CodedResult<napi_value> {
    // SAFETY: the caller's contract.
    unsafe { call_api!(napi_get_boolean(env, IS_INSIDE_BODY.get()) -> null_mut()) }
}

/// # Safety
/// `env` and `info` are those of the native call that is running.
unsafe fn dispatch_call<const COUNT: usize>(
    env: napi_env,
    info: napi_callback_info,
    function: unsafe fn(napi_env, [napi_value; COUNT]) -> CodedResult<napi_value>,
) -> napi_value {
    let (mut arguments, mut count) = ([null_mut(); COUNT], COUNT);
    // SAFETY: the caller's contract. Node-API fills missing arguments with `undefined`.
    unsafe {
        let pointer = arguments.as_mut_ptr();
        check_status(sys::napi_get_cb_info(env, info, &mut count, pointer, null_mut(), null_mut()))
            .and_then(|()| function(env, arguments))
            .unwrap_or_else(|error| {
                JsError::from(error).throw_into(env);
                null_mut()
            })
    }
}

#[napi(module_exports)]
pub fn export_functions(mut exports: Object, env: Env) -> napi::Result<()> {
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
