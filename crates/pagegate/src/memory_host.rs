//! A host for an application's unit tests.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use pagegate_host::{Error, HostConfig, MemoryStore};

use crate::host::Host;

/// A [`Host`] with a store of its own in this process, from [`Host::create_in_memory`]. It needs no
/// program and no port, and runs the production code above the transport. The store keeps every
/// commit until the host is dropped.
#[derive(Clone)]
pub struct InMemoryHost {
    host: Host,
    store: Arc<MemoryStore>,
}

impl Host {
    /// Starts a host with an empty store in memory, and the default limits.
    ///
    /// # Panics
    /// If the process cannot start a thread, or create a temporary file.
    pub fn create_in_memory() -> InMemoryHost {
        Self::create_in_memory_with(HostConfig::default()).expect("the host cannot start")
    }

    /// As [`Self::create_in_memory`], with the limits of `config`.
    ///
    /// # Errors
    /// [`Error::Config`] and [`Error::Io`].
    pub fn create_in_memory_with(config: HostConfig) -> Result<InMemoryHost, Error> {
        pagegate_vfs::initialize_sqlite();
        let (inner, store) = pagegate_host::Host::create_in_memory(config)?;
        Ok(InMemoryHost { host: Self::start(inner)?, store })
    }
}

impl InMemoryHost {
    /// Keeps later commits from becoming durable, so that their tickets stay pending. Opens and reads
    /// still work. As in a stall, a generation stops after `durability_timeout`.
    pub fn pause_flush(&self) {
        self.store.pause_flush();
    }

    /// Ends the pause. The commits that it has held become durable.
    pub fn resume_flush(&self) {
        self.store.resume_flush();
    }

    /// Acts as a crash of the host: every open generation stops with
    /// [`StopReason::DurabilityTimeout`](crate::StopReason::DurabilityTimeout), and the commits since
    /// [`Self::pause_flush`] are lost. The pause ends, and the databases can be opened again.
    pub fn lose_unflushed(&self) {
        self.host.inner.lose_unflushed(&self.store);
    }
}

impl Deref for InMemoryHost {
    type Target = Host;

    fn deref(&self) -> &Host {
        &self.host
    }
}

impl fmt::Debug for InMemoryHost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("InMemoryHost").field(&self.host).finish()
    }
}
