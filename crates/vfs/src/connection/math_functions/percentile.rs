//! The aggregate and window functions `median`, `percentile`, `percentile_cont` and `percentile_disc`.

use std::ffi::{CStr, c_int};

use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use super::{FUNCTION_FLAGS, MathSignature, check_code, get_function, get_number};

/// SQLite treats fractions that differ by at most this as equal.
const FRACTION_TOLERANCE: f64 = 0.001;

struct Function {
    name: &'static CStr,
    /// The upper bound of the second argument. `median` has no such argument.
    max_fraction: Option<f64>,
    is_discrete: bool,
}

static FUNCTIONS: [Function; 4] = [
    Function { name: c"median", max_fraction: None, is_discrete: false },
    Function { name: c"percentile", max_fraction: Some(100.0), is_discrete: false },
    Function { name: c"percentile_cont", max_fraction: Some(1.0), is_discrete: false },
    Function { name: c"percentile_disc", max_fraction: Some(1.0), is_discrete: true },
];

/// The values of one group or window frame.
struct Sample {
    fraction: f64,
    values: Vec<f64>,
    /// Set by the first result or removal. Only a window function inserts after that.
    is_sorted: bool,
}

impl Sample {
    fn find_index(&mut self, value: f64) -> usize {
        self.sort_values();
        self.values.partition_point(|other| *other < value)
    }

    fn sort_values(&mut self) {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.values.sort_unstable_by(f64::total_cmp);
        }
    }

    fn compute_percentile(&mut self, is_discrete: bool) -> Option<f64> {
        self.sort_values();
        let position = self.fraction * self.values.len().checked_sub(1)? as f64;
        let (index, weight) = (position as usize, position.fract());
        Some(match self.values[index..] {
            [lower, upper, ..] if !is_discrete && weight > 0.0 => {
                (1.0 - weight) * lower + weight * upper
            }
            _ => self.values[index],
        })
    }
}

pub(super) fn iter_signatures() -> impl Iterator<Item = MathSignature> {
    FUNCTIONS
        .iter()
        .map(|function| (function.name, 1 + c_int::from(function.max_fraction.is_some())))
}

pub(super) fn register_functions(
    connection: &Connection,
    signatures: &[MathSignature],
) -> rusqlite::Result<()> {
    let functions = iter_signatures().zip(&FUNCTIONS).filter(|it| signatures.contains(&it.0));
    for ((name, argument_count), function) in functions {
        let user_data = std::ptr::from_ref(function).cast_mut().cast();
        // SAFETY: the connection is open, and the user data is static.
        check_code(unsafe {
            ffi::sqlite3_create_window_function(
                connection.handle(),
                name.as_ptr(),
                argument_count,
                FUNCTION_FLAGS,
                user_data,
                Some(add_row),
                Some(finish_group),
                Some(return_percentile),
                Some(remove_row),
                None,
            )
        })?;
    }
    Ok(())
}

/// Returns the function and the state of its group, or `None` if memory is exhausted.
///
/// # Safety
/// `context` belongs to a running function of this module, and the result does not outlive the call.
unsafe fn get_state<'a>(
    context: *mut sqlite3_context,
) -> Option<(&'a Function, &'a mut Option<Box<Sample>>)> {
    // SAFETY: the caller's contract. SQLite zeroes the aggregate context, which is then `None`.
    unsafe {
        let size = size_of::<Option<Box<Sample>>>() as c_int;
        let state = ffi::sqlite3_aggregate_context(context, size).cast::<Option<Box<Sample>>>();
        if state.is_null() {
            ffi::sqlite3_result_error_nomem(context);
        }
        Some((get_function::<Function>(context), state.as_mut()?))
    }
}

/// The messages are SQLite's.
///
/// # Safety
/// `arguments` are those of a running call of `function`.
unsafe fn add_value(
    function: &Function,
    state: &mut Option<Box<Sample>>,
    arguments: *mut *mut sqlite3_value,
) -> Result<(), String> {
    let get_name = || function.name.to_string_lossy();
    let fraction = match function.max_fraction {
        None => 0.5,
        // SAFETY: this function has two arguments.
        Some(limit) => unsafe { get_number(*arguments.add(1)) }
            .map(|fraction| fraction / limit)
            .filter(|fraction| (0.0..=1.0).contains(fraction))
            .ok_or_else(|| {
                format!(
                    "the fraction argument to {}() is not between 0.0 and {limit:.1}",
                    get_name()
                )
            })?,
    };
    let sample = state
        .get_or_insert_with(|| Box::new(Sample { fraction, values: vec![], is_sorted: false }));
    if (sample.fraction - fraction).abs() > FRACTION_TOLERANCE {
        let name = get_name();
        return Err(format!(
            "the fraction argument to {name}() is not the same for all input rows"
        ));
    }
    // SAFETY: every function has a first argument.
    match unsafe { (ffi::sqlite3_value_type(*arguments), ffi::sqlite3_value_double(*arguments)) } {
        (ffi::SQLITE_NULL, _) => {}
        (ffi::SQLITE_TEXT | ffi::SQLITE_BLOB, _) => {
            return Err(format!("input to {}() is not numeric", get_name()));
        }
        (_, value) if value.is_infinite() => return Err(format!("Inf input to {}()", get_name())),
        (_, value) if sample.is_sorted => {
            let index = sample.find_index(value);
            sample.values.insert(index, value);
        }
        (_, value) => sample.values.push(value),
    }
    Ok(())
}

unsafe extern "C" fn add_row(
    context: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes the context and the arguments of a call, and copies the message.
    unsafe {
        if let Some((function, state)) = get_state(context)
            && let Err(message) = add_value(function, state, arguments)
        {
            ffi::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int);
        }
    }
}

unsafe extern "C" fn remove_row(
    context: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes the context and the arguments of a call.
    let (state, value) = unsafe { (get_state(context), get_number(*arguments)) };
    if let (Some((_, Some(sample))), Some(value)) = (state, value) {
        let index = sample.find_index(value);
        if sample.values.get(index) == Some(&value) {
            sample.values.remove(index);
        }
    }
}

unsafe extern "C" fn return_percentile(context: *mut sqlite3_context) {
    // SAFETY: SQLite passes the context of a call.
    unsafe {
        if let Some((function, Some(sample))) = get_state(context)
            && let Some(value) = sample.compute_percentile(function.is_discrete)
        {
            ffi::sqlite3_result_double(context, value);
        }
    }
}

/// SQLite also calls this for a group that an error or a reset has interrupted.
unsafe extern "C" fn finish_group(context: *mut sqlite3_context) {
    // SAFETY: SQLite passes the context of a call.
    unsafe {
        return_percentile(context);
        if let Some((_, state)) = get_state(context) {
            *state = None;
        }
    }
}
