//! Fails everything that a flusher thread is doing once its credential is revoked.
//!
//! Nothing is recorded. The links keep connecting, and each refusal fails the calls since the previous
//! one. So a host works again once its file has another credential.

use std::time::Duration;

use pagegate_protocol::access::AccessRefusal;
use pagegate_replication::client::{Client, StopReason};
use pagegate_transport::{LinkEvent, defer_log};

use super::output::Output;
use crate::error::Error;

/// Returns the reason if `event` reports a revocation. A node that does not know the credential may
/// only have an old map.
pub(super) fn find_revocation(event: &LinkEvent) -> Option<String> {
    let (LinkEvent::Down(error) | LinkEvent::Silent(error)) = event else { return None };
    error
        .get_refusal()
        .filter(|it| matches!(it, AccessRefusal::Revoked(_)))
        .map(ToString::to_string)
}

impl Output {
    /// Ends every open and every generation.
    pub fn stop_for_revocation(&mut self, reason: &str, client: &mut Client, now: Duration) {
        for (session, open) in std::mem::take(&mut self.opens) {
            client.close(session, now, self);
            drop(open.responder.send(Err(Error::PermissionDenied(reason.to_owned()))));
        }
        for session in self.sessions.keys().copied().collect::<Vec<_>>() {
            client.close(session, now, self);
            let reason = StopReason::CredentialRevoked(reason.to_owned());
            self.stop_session(session, reason.clone());
            defer_log(move || tracing::warn!(?session, %reason, "a generation stopped"));
        }
    }
}
