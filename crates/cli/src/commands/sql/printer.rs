//! The bounded queue of output that waits for durability.

use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use pagegate::Ticket;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// The queued bytes at which the executor waits. A larger result passes alone.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const WRITE_BUFFER_BYTES: usize = 64 << 10;
const WRITE_ERROR: &str = "cannot write to standard output";

/// What the shell prints.
pub enum Output {
    Rows(Vec<u8>),
    /// A prompt or a message of an interactive shell, for standard error.
    Diagnostic(String),
}

struct QueuedOutput {
    ticket: Option<Ticket>,
    output: Output,
    _permit: OwnedSemaphorePermit,
}

pub struct OutputSender {
    sender: mpsc::UnboundedSender<QueuedOutput>,
    budget: Arc<Semaphore>,
    runtime: Handle,
}

pub struct OutputReceiver(mpsc::UnboundedReceiver<QueuedOutput>);

pub fn create_output_queue() -> (OutputSender, OutputReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let budget = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
    (OutputSender { sender, budget, runtime: Handle::current() }, OutputReceiver(receiver))
}

impl OutputSender {
    /// Queues `output` until `ticket` resolves. Blocks the thread while the queue is full.
    pub fn send(&self, ticket: Option<Ticket>, output: Output) -> Result<()> {
        let length = match &output {
            Output::Rows(bytes) => bytes.capacity(),
            Output::Diagnostic(text) => text.capacity(),
        };
        let charge = (length + size_of::<QueuedOutput>()).min(MAX_QUEUED_BYTES) as u32;
        let _permit = self.runtime.block_on(self.budget.clone().acquire_many_owned(charge))?;
        self.sender.send(QueuedOutput { ticket, output, _permit }).map_err(|_| anyhow!(WRITE_ERROR))
    }
}

impl OutputReceiver {
    /// Prints until the sender is dropped. Fails at the first ticket that fails, or when `stopped`
    /// resolves and the output that was durable by then is printed.
    pub async fn print_output(
        mut self,
        stopped: impl Future<Output = pagegate::Error>,
    ) -> Result<()> {
        let mut stopped = pin!(stopped);
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, io::stdout());
        loop {
            let queued = match self.0.try_recv() {
                Ok(queued) => Some(queued),
                Err(_) => {
                    writer.flush().context(WRITE_ERROR)?;
                    tokio::select! {
                        biased;
                        queued = self.0.recv() => queued,
                        error = &mut stopped => return Err(error.into()),
                    }
                }
            };
            let Some(QueuedOutput { ticket, output, _permit }) = queued else { return Ok(()) };
            if let Some(ticket) = ticket.filter(|ticket| !ticket.is_durable()) {
                writer.flush().context(WRITE_ERROR)?;
                ticket.await?;
            }
            match output {
                Output::Rows(bytes) => writer.write_all(&bytes).context(WRITE_ERROR)?,
                Output::Diagnostic(text) => {
                    writer.flush().context(WRITE_ERROR)?;
                    let _ = io::stderr().write_all(text.as_bytes());
                }
            }
        }
    }
}
