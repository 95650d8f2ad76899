//! The library's connections, in the linked SQLite. A connection serves one call at a time, of any
//! database with its [`SchemaKey`], and keeps no state of a call.

mod authorizer;
mod configuration;
mod heap_usage;
mod hooks;
mod in_place;
mod keyword;
mod linked_vfs;
mod locking;
mod math_functions;
mod messages;
mod planner;
mod row_counts;
mod schema_key;
mod settings;
mod setup;
mod sql_connection;
mod state;
mod statement_cache;
mod statement_timer;
mod transaction;
mod wake_time;

pub use linked_vfs::initialize_sqlite;
pub use messages::{Delivery, Message, Payload, compute_acknowledgement};
pub use row_counts::RowCounts;
pub use schema_key::{SchemaFamily, SchemaKey};
pub use setup::ConnectionSetup;
pub use sql_connection::{CallMode, CommitEnd, SqlConnection};
pub use state::Reuse;
pub use statement_cache::Statement;
pub use transaction::Transaction;
pub use wake_time::{convert_to_wake_time, read_wake_time};
