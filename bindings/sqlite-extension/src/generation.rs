//! One generation of a name in this process.

use pagegate::binding::SharedDatabase;
use pagegate::rusqlite::ffi;
use pagegate::{Generation, Outcome, TicketId};

use crate::error::{STOPPED_CODE, SqlError};

#[derive(Clone)]
pub struct OpenGeneration {
    pub database: SharedDatabase,
    /// The latest earlier generation that has lost a commit of this process.
    pub lossy_generation: Option<Generation>,
}

impl OpenGeneration {
    /// Returns the error that every statement gets once the generation has stopped.
    pub fn check_running(&self) -> Result<(), SqlError> {
        let name = self.database.get_name();
        let result = self.database.check_running();
        result.map_err(|error| SqlError::from_error(&error, name, ffi::SQLITE_ERROR))
    }

    /// Returns a ticket for every commit of this process to the name. After a loss no ticket can
    /// cover them, and any caller may be the one whose commit was lost.
    pub fn issue_flush_ticket(&self) -> Result<TicketId, SqlError> {
        // A `TicketId` cannot record that it was issued after a stop.
        let ticket = self.database.get_last_ticket();
        self.check_running()?;
        let Some(generation) = self.lossy_generation else { return Ok(ticket) };
        let message = format!(
            "{:?}: generation {generation} has lost a commit of this process, which may be the \
             caller's; read pagegate_generation() inside each transaction, and call \
             pagegate_ticket(token)",
            self.database.get_name().as_str()
        );
        Err(SqlError::new(STOPPED_CODE, message))
    }

    /// Returns the `lossy_generation` of the successor of this generation, which has been closed.
    /// `successor` is `None` after a clean close, or if the database has been deleted.
    pub fn find_last_loss(&self, successor: Option<&SharedDatabase>) -> Option<Generation> {
        let ticket = self.database.get_last_ticket();
        let get_outcome = |database: &SharedDatabase| database.get_outcome(ticket).ok();
        let outcome = successor.and_then(get_outcome).filter(|it| *it != Outcome::Expired);
        match outcome.or_else(|| get_outcome(&self.database)) {
            Some(Outcome::Survived) => self.lossy_generation,
            _ => Some(ticket.generation),
        }
    }
}
