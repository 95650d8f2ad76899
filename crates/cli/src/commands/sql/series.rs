//! `generate_series`, as in a current `sqlite3` shell.
//!
//! rusqlite's module has an earlier meaning of a negative step, overflows at the largest integer,
//! and rejects an argument that is not an integer.

use std::borrow::Cow;
use std::ffi::{CStr, c_int};

use rusqlite::types::ValueRef;
use rusqlite::vtab::{
    Context, Filters, IndexConstraintOp, IndexInfo, Module, VTab, VTabConfig, VTabConnection,
    VTabCursor,
};
use rusqlite::{Connection, Error, Result, ffi};

/// The defaults of `start`, `stop` and `step`, which are the columns from 1 on.
const DEFAULT_ARGUMENTS: [i64; 3] = [0, u32::MAX as i64, 1];

pub fn load_module(connection: &Connection) -> Result<()> {
    const MODULE: Module<SeriesTable> = Module::eponymous_only_module();
    connection.create_module(c"generate_series", &MODULE, None)
}

/// Converts `value` as `sqlite3_value_int64` does. NULL gives `None`.
fn convert_to_integer(value: ValueRef<'_>) -> Option<i64> {
    let text = match value {
        ValueRef::Null => return None,
        ValueRef::Integer(number) => return Some(number),
        ValueRef::Real(number) => return Some(number as i64),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.trim_ascii_start(),
    };
    let (sign, digits) = match text {
        [b'-', digits @ ..] => (-1, digits),
        [b'+', digits @ ..] | digits => (1, digits),
    };
    Some(digits.iter().take_while(|byte| byte.is_ascii_digit()).fold(0_i64, |number, digit| {
        number.saturating_mul(10).saturating_add(sign * i64::from(digit - b'0'))
    }))
}

#[repr(C)]
#[derive(Default)]
struct SeriesTable(ffi::sqlite3_vtab);

// SAFETY: the fields belong to the connection, and are used only by the thread that holds it.
unsafe impl Send for SeriesTable {}

// SAFETY: the type is `repr(C)`, and starts with its base.
unsafe impl VTab for SeriesTable {
    type Aux = ();
    type Cursor<'a> = SeriesCursor;

    fn connect(
        connection: &mut VTabConnection,
        _aux: Option<&()>,
        _module_name: &str,
        _database_name: &str,
        _table_name: &str,
        _arguments: &[&str],
    ) -> Result<(Cow<'static, CStr>, Self)> {
        connection.config(VTabConfig::Innocuous)?;
        let schema = c"CREATE TABLE x (value, start HIDDEN, stop HIDDEN, step HIDDEN)";
        Ok((schema.into(), Self::default()))
    }

    /// Bit `n` of the plan's number is set if argument `n` is given.
    fn best_index(&self, info: &mut IndexInfo) -> Result<bool> {
        let mut argument_mask = 0;
        for argument_index in 0..DEFAULT_ARGUMENTS.len() as c_int {
            let constraints = info.constraints().enumerate().filter(|(_, constraint)| {
                constraint.column() == argument_index + 1
                    && constraint.operator() == IndexConstraintOp::SQLITE_INDEX_CONSTRAINT_EQ
            });
            match constraints.map(|(index, constraint)| (constraint.is_usable(), index)).max() {
                Some((true, index)) => {
                    argument_mask |= 1 << argument_index;
                    let mut usage = info.constraint_usage(index);
                    usage.set_argv_index(c_int::count_ones(argument_mask) as c_int);
                    usage.set_omit(true);
                }
                Some((false, _)) => return Ok(false),
                None if argument_index == 0 => {
                    return Err(Error::ModuleError("generate_series() needs a start".into()));
                }
                None => {}
            }
        }
        let has_step = argument_mask & 0b100 != 0;
        let first_order = info.order_bys().next().map(|it| (it.column(), it.is_order_by_desc()));
        if !has_step && first_order == Some((0, false)) {
            info.set_order_by_consumed(true);
        }
        if argument_mask & 0b10 != 0 {
            info.set_estimated_cost(2.0);
            info.set_estimated_rows(1000);
        }
        info.set_idx_num(argument_mask);
        Ok(true)
    }

    fn open(&self) -> Result<SeriesCursor> {
        Ok(SeriesCursor::default())
    }
}

#[repr(C)]
#[derive(Default)]
struct SeriesCursor {
    base: ffi::sqlite3_vtab_cursor,
    /// `start`, `stop` and `step`.
    arguments: [i64; 3],
    /// `None` after the last row.
    value: Option<i64>,
}

impl SeriesCursor {
    fn set_value(&mut self, value: Option<i64>) {
        let [_, stop, step] = self.arguments;
        self.value = value.filter(|&value| if step > 0 { value <= stop } else { value >= stop });
    }
}

// SAFETY: the type is `repr(C)`, and starts with its base.
unsafe impl VTabCursor for SeriesCursor {
    fn filter(&mut self, mask: c_int, _name: Option<&CStr>, values: &Filters<'_>) -> Result<()> {
        (self.arguments, self.value) = (DEFAULT_ARGUMENTS, None);
        let given_indexes = (0..DEFAULT_ARGUMENTS.len()).filter(|index| mask & (1 << index) != 0);
        for (index, value) in given_indexes.zip(values.iter()) {
            let Some(number) = convert_to_integer(value) else { return Ok(()) };
            self.arguments[index] = number;
        }
        if self.arguments[2] == 0 {
            self.arguments[2] = 1;
        }
        self.set_value(Some(self.arguments[0]));
        Ok(())
    }

    fn next(&mut self) -> Result<()> {
        self.set_value(self.value.and_then(|value| value.checked_add(self.arguments[2])));
        Ok(())
    }

    fn eof(&self) -> bool {
        self.value.is_none()
    }

    fn column(&self, context: &mut Context, index: c_int) -> Result<()> {
        match index {
            1..=3 => context.set_result(self.arguments[index as usize - 1]),
            _ => context.set_result(self.value),
        }
    }

    fn rowid(&self) -> Result<i64> {
        Ok(self.value.unwrap_or_default())
    }
}
