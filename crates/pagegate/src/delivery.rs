//! Moves the messages of `Transaction::send_to` through an application's transport.

use std::collections::HashSet;
use std::fmt::Display;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Fuse, FusedFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pagegate_host::{BackgroundRuntime, StopReason};
use pagegate_protocol::DatabaseName;
use pagegate_vfs::{CallMode, Delivery, Message, Transaction};

use crate::call::Call;
use crate::database::Database;
use crate::job::submit_closure;
use crate::queue::CallQueue;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// An attempt may have to open its receiver, and then waits for a ticket.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);

impl Database {
    /// Returns a future that delivers this database's durable messages until the generation stops.
    /// Spawn it once after each open. It does not keep an acquired database open.
    ///
    /// `transport` takes the bytes to the host of the named database, which passes them to
    /// [`Self::receive_messages`], and returns that call's durable value. It runs once at a time for
    /// each destination. After an error, or after a minute, it is called again.
    pub fn deliver_messages<T, F, E>(
        &self,
        transport: T,
    ) -> impl Future<Output = StopReason> + use<T, F, E>
    where
        T: FnMut(DatabaseName, Vec<u8>) -> F,
        F: Future<Output = Result<Vec<u8>, E>>,
        E: Display,
    {
        let (queue, stop) = (self.queue.clone(), self.stopped());
        async move {
            tokio::select! {
                reason = stop => reason,
                reason = deliver_outbox(queue, transport) => reason,
            }
        }
    }

    /// Runs `handle_message` in one transaction for each message of `delivery` that this database has
    /// not received before. The call's durable value is the acknowledgement for the sender. If
    /// `handle_message` fails, the whole delivery is rolled back, and will be repeated.
    ///
    /// A delivery that is damaged, or is for another database or cluster, fails with `SQLITE_MISUSE`.
    pub fn receive_messages<E: From<rusqlite::Error> + Send + 'static>(
        &self,
        delivery: Vec<u8>,
        mut handle_message: impl FnMut(&Transaction<'_>, Message) -> Result<(), E> + Send + 'static,
    ) -> Call<Vec<u8>, E> {
        self.transaction(move |tx| {
            let (messages, reply) = tx.accept_delivery(&delivery)?;
            messages.into_iter().try_for_each(|message| handle_message(tx, message))?;
            Ok(reply)
        })
    }
}

async fn wait_for_retry(runtime: &BackgroundRuntime) {
    let _ = runtime.apply_timeout(RETRY_DELAY, pending::<()>()).await;
}

/// Applies the reply of each of the `answered` deliveries, and returns the next ones once they are durable.
async fn update_outbox(
    queue: &Arc<CallQueue>,
    answered: Vec<(Vec<u8>, Vec<u8>)>,
    busy_names: HashSet<String>,
) -> Option<Vec<Delivery>> {
    let call: Call<_> = submit_closure(queue, CallMode::Transaction, false, None, move |tx| {
        answered.iter().try_for_each(|(delivery, reply)| tx.apply_reply(delivery, reply))?;
        tx.read_deliveries(&busy_names)
    });
    let error = match call.durable().await {
        Ok(deliveries) => return Some(deliveries),
        Err(error) => error,
    };
    if queue.check_open().is_ok() {
        tracing::warn!(database = queue.generation.get_name().as_str(), %error, "cannot read the outbox");
    }
    wait_for_retry(queue.generation.get_runtime()).await;
    None
}

/// Returns `delivery`, and the value of `reply` if that is valid.
async fn await_reply<E: Display>(
    runtime: &BackgroundRuntime,
    delivery: Delivery,
    reply: impl Future<Output = Result<Vec<u8>, E>>,
) -> (Delivery, Option<Vec<u8>>) {
    let error = match runtime.apply_timeout(ATTEMPT_TIMEOUT, reply).await {
        Ok(Ok(reply)) if delivery.is_answered_by(&reply) => {
            return (delivery, Some(reply));
        }
        Ok(Ok(_)) => "the reply is not the result of receive_messages for this delivery".to_owned(),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("the transport has not answered within {ATTEMPT_TIMEOUT:?}"),
    };
    tracing::warn!(
        destination = delivery.destination.as_str(),
        error,
        "a delivery will be repeated"
    );
    wait_for_retry(runtime).await;
    (delivery, None)
}

async fn deliver_outbox<F: Future<Output = Result<Vec<u8>, E>>, E: Display>(
    queue: Arc<CallQueue>,
    mut transport: impl FnMut(DatabaseName, Vec<u8>) -> F,
) -> StopReason {
    let (mut attempts, mut update) = (FuturesUnordered::new(), std::pin::pin!(Fuse::terminated()));
    let (mut busy_names, mut answered, mut needs_update) = (HashSet::new(), Vec::new(), true);
    loop {
        if let Err(reason) = queue.check_open() {
            return reason;
        }
        if update.is_terminated() && std::mem::take(&mut needs_update) {
            update.set(
                update_outbox(&queue, std::mem::take(&mut answered), busy_names.clone()).fuse(),
            );
        }
        tokio::select! {
            () = queue.generation.outbox_change.notified() => needs_update = true,
            deliveries = &mut update => {
                needs_update |= deliveries.is_none();
                for delivery in deliveries.into_iter().flatten() {
                    busy_names.insert(delivery.destination.to_string());
                    let reply = transport(delivery.destination.clone(), delivery.bytes.clone());
                    attempts.push(await_reply(queue.generation.get_runtime(), delivery, reply));
                }
            }
            Some((delivery, reply)) = attempts.next() => {
                busy_names.remove(delivery.destination.as_str());
                answered.extend(reply.map(|reply| (delivery.bytes, reply)));
                needs_update = true;
            }
        }
    }
}
