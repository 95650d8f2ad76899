//! The library's connections, in the linked SQLite. A connection serves one call at a time, of any
//! database with its [`SchemaKey`], until a call leaves state in it that makes it private.

mod authorizer;
mod flags;
mod hooks;
mod keyword;
mod like_overrides;
mod linked_vfs;
mod math_functions;
mod planner;
mod row_counts;
mod schema_key;
mod setup;
mod sql_connection;
mod state;
mod transaction;

pub use keyword::find_first_keyword;
pub use linked_vfs::initialize_sqlite;
pub use row_counts::RowCounts;
pub use schema_key::SchemaKey;
pub use setup::ConnectionSetup;
pub use sql_connection::{CallMode, SqlConnection};
pub use transaction::{Statement, Transaction};
