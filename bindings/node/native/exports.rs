//! The functions of the hot path, as plain Node-API callbacks with variadic arguments.

use std::ptr::null_mut;

use napi::bindgen_prelude::{Function, Object};
use napi::sys::{self, napi_callback_info, napi_env, napi_value};
use napi::{Env, JsError};
use napi_derive::napi;
use smallvec::smallvec;

use crate::error::CodedResult;
use crate::values::{INLINE_VALUE_COUNT, Scope, Values, check_status};
use crate::{call, statement};

/// # Safety
/// `env` and `info` are those of the native call that is running.
unsafe fn dispatch_call(
    env: napi_env,
    info: napi_callback_info,
    function: impl FnOnce(Scope, &[napi_value]) -> CodedResult<napi_value>,
) -> napi_value {
    let run_function = || {
        let mut arguments: Values = smallvec![null_mut(); INLINE_VALUE_COUNT];
        loop {
            let (capacity, pointer) = (arguments.len(), arguments.as_mut_ptr());
            let mut count = capacity;
            // SAFETY: the caller's contract; `pointer` has room for `count` values.
            check_status(unsafe {
                sys::napi_get_cb_info(env, info, &mut count, pointer, null_mut(), null_mut())
            })?;
            arguments.resize(count, null_mut());
            if count <= capacity {
                break;
            }
        }
        // SAFETY: the caller's contract.
        function(unsafe { Scope::new(env) }, &arguments)
    };
    run_function().unwrap_or_else(|error| {
        // SAFETY: the caller's contract. An exception that is already pending is kept.
        unsafe { JsError::from(error).throw_into(env) };
        null_mut()
    })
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
    export!("startCall", call::start_call)?;
    export!("resumeCall", call::resume_call)?;
    export!("compile", statement::compile)?;
    export!("execute", statement::execute)?;
    export!("executeScript", statement::execute_script)
}
