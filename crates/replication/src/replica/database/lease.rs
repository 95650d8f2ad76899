//! The lease of a replacement, under which other opens wait. Without it, a room that reopens when it
//! is fenced would fence the replacement in turn. It is in memory, and plays no part in safety.

use std::time::Duration;

use pagegate_protocol::{Generation, LogState, SessionId};

use crate::client::REPLACEMENT_LEASE;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::replica) struct Lease {
    holder: Generation,
    end: Duration,
}

impl Lease {
    pub fn new(holder: Generation, now: Duration) -> Self {
        Self { holder, end: now + REPLACEMENT_LEASE }
    }

    pub fn renew(&mut self, generation: Generation, now: Duration) {
        if generation == self.holder {
            *self = Self::new(generation, now);
        }
    }

    /// Returns whether an open with `generation` waits, at a log with `state` and `promised`. The
    /// holder's commit or close ends the lease, and so does any later promise.
    pub fn delays_open(
        &self,
        generation: Generation,
        (state, promised): (&LogState, Generation),
        now: Duration,
    ) -> bool {
        now < self.end
            && promised == self.holder
            && (state.head.generation < promised || state.is_replacing())
            && SessionId::from_nonce(generation.nonce) != SessionId::from_nonce(promised.nonce)
    }
}
