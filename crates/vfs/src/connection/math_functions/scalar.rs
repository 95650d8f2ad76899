//! The scalar functions. An argument that is not a number, or outside the domain, gives NULL.

use std::f64::consts::PI;
use std::ffi::{CStr, c_int};

use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use super::{FUNCTION_FLAGS, MathSignature, check_code, get_function, get_number};

// Rust's versions of these are approximations that differ from the C library's, which SQLite calls.
unsafe extern "C" {
    safe fn acosh(x: f64) -> f64;
    safe fn asinh(x: f64) -> f64;
    safe fn atanh(x: f64) -> f64;
}

/// SQLite converts a result of NaN to NULL.
#[derive(Clone, Copy)]
enum Function {
    Constant(f64),
    /// Returns an integer argument unchanged.
    Rounding(fn(f64) -> f64),
    /// Is defined only for a positive argument.
    Logarithm(fn(f64) -> f64),
    Unary(fn(f64) -> f64),
    Binary(fn(f64, f64) -> f64),
}

static FUNCTIONS: [(&CStr, Function); 30] = {
    use Function::{Binary, Constant, Logarithm, Rounding, Unary};
    [
        (c"acos", Unary(f64::acos)),
        (c"acosh", Unary(|x| acosh(x))),
        (c"asin", Unary(f64::asin)),
        (c"asinh", Unary(|x| asinh(x))),
        (c"atan", Unary(f64::atan)),
        (c"atan2", Binary(f64::atan2)),
        (c"atanh", Unary(|x| atanh(x))),
        (c"ceil", Rounding(f64::ceil)),
        (c"ceiling", Rounding(f64::ceil)),
        (c"cos", Unary(f64::cos)),
        (c"cosh", Unary(f64::cosh)),
        (c"degrees", Unary(|x| x * (180.0 / PI))),
        (c"exp", Unary(f64::exp)),
        (c"floor", Rounding(f64::floor)),
        (c"ln", Logarithm(f64::ln)),
        (c"log", Logarithm(f64::log10)),
        (c"log", Binary(compute_logarithm)),
        (c"log10", Logarithm(f64::log10)),
        (c"log2", Logarithm(f64::log2)),
        (c"mod", Binary(|x, y| x % y)),
        (c"pi", Constant(PI)),
        (c"pow", Binary(f64::powf)),
        (c"power", Binary(f64::powf)),
        (c"radians", Unary(|x| x * (PI / 180.0))),
        (c"sin", Unary(f64::sin)),
        (c"sinh", Unary(f64::sinh)),
        (c"sqrt", Unary(f64::sqrt)),
        (c"tan", Unary(f64::tan)),
        (c"tanh", Unary(f64::tanh)),
        (c"trunc", Rounding(f64::trunc)),
    ]
};

fn compute_logarithm(base: f64, x: f64) -> f64 {
    if base > 0.0 && base != 1.0 && x > 0.0 { x.ln() / base.ln() } else { f64::NAN }
}

pub(super) fn iter_signatures() -> impl Iterator<Item = MathSignature> {
    FUNCTIONS.iter().map(|(name, function)| match function {
        Function::Constant(_) => (*name, 0),
        Function::Rounding(_) | Function::Logarithm(_) | Function::Unary(_) => (*name, 1),
        Function::Binary(_) => (*name, 2),
    })
}

pub(super) fn register_functions(
    connection: &Connection,
    signatures: &[MathSignature],
) -> rusqlite::Result<()> {
    let functions = iter_signatures().zip(&FUNCTIONS).filter(|it| signatures.contains(&it.0));
    for ((name, argument_count), (_, function)) in functions {
        let user_data = std::ptr::from_ref(function).cast_mut().cast();
        // SAFETY: the connection is open, and the user data is static.
        check_code(unsafe {
            ffi::sqlite3_create_function_v2(
                connection.handle(),
                name.as_ptr(),
                argument_count,
                FUNCTION_FLAGS,
                user_data,
                Some(run_function),
                None,
                None,
                None,
            )
        })?;
    }
    Ok(())
}

unsafe extern "C" fn run_function(
    context: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes the user data and the argument count of `register_functions`.
    unsafe {
        let get_argument = |index| get_number(*arguments.add(index));
        let result = match *get_function::<Function>(context) {
            Function::Constant(value) => Some(value),
            Function::Rounding(_)
                if ffi::sqlite3_value_numeric_type(*arguments) == ffi::SQLITE_INTEGER =>
            {
                return ffi::sqlite3_result_int64(context, ffi::sqlite3_value_int64(*arguments));
            }
            Function::Rounding(compute) | Function::Unary(compute) => get_argument(0).map(compute),
            Function::Logarithm(compute) => get_argument(0).filter(|x| *x > 0.0).map(compute),
            Function::Binary(compute) => {
                get_argument(0).zip(get_argument(1)).map(|(x, y)| compute(x, y))
            }
        };
        if let Some(value) = result {
            ffi::sqlite3_result_double(context, value);
        }
    }
}
