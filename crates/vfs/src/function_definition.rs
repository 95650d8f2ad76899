//! Tracks the SQL functions that the library defines, since SQLite does not tell whose definition it has.

use std::any::Any;
use std::ffi::{CStr, c_int, c_void};
use std::rc::{Rc, Weak};

/// The arguments `pApp` and `xDestroy` of `sqlite3_create_function_v2`.
pub(crate) type UserData = (*mut c_void, Option<unsafe extern "C" fn(*mut c_void)>);

/// A definition for UTF-8 on one connection.
pub(crate) struct LibraryDefinition {
    pub name: &'static CStr,
    pub argument_count: c_int,
    /// SQLite holds the only strong reference.
    value: Weak<dyn Any>,
}

impl LibraryDefinition {
    /// Also returns user data that points to `value`. The caller passes it to SQLite once.
    pub fn new<T: 'static>(
        name: &'static CStr,
        argument_count: c_int,
        value: T,
    ) -> (Self, UserData) {
        unsafe extern "C" fn drop_value<T>(pointer: *mut c_void) {
            // SAFETY: SQLite calls it once with the result of `into_raw`, even if the definition fails.
            drop(unsafe { Rc::<T>::from_raw(pointer.cast()) });
        }
        let owner = Rc::new(value);
        let definition = Self { name, argument_count, value: Rc::<T>::downgrade(&owner) };
        (definition, (Rc::into_raw(owner).cast_mut().cast(), Some(drop_value::<T>)))
    }

    /// Returns whether a later definition has replaced or deleted it.
    pub fn is_replaced(&self) -> bool {
        self.value.strong_count() == 0
    }
}
