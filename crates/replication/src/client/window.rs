//! The flow control that all sessions of a client share.

use std::time::Duration;

use pagegate_protocol::{NodeId, Request, SLOT_COUNT};

use super::connections::{Connection, ConnectionIndex, Connections};
use super::read_scheduler::ReadScheduler;
use super::route::Route;
use super::{ClientOptions, ClientOutput};

/// The least interval between two copies of a request that needs no credit.
const RESEND_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Window {
    pub options: ClientOptions,
    pub connections: Connections,
    pub reads: ReadScheduler,
}

impl Window {
    pub fn new(options: ClientOptions) -> Self {
        Self { options, connections: Connections::default(), reads: ReadScheduler::default() }
    }

    pub fn get_connection_index(&mut self, node: NodeId) -> ConnectionIndex {
        self.connections.get_or_insert_index(node, &self.options)
    }

    pub fn get_connection(&mut self, node: NodeId) -> &mut Connection {
        let index = self.get_connection_index(node);
        &mut self.connections[index]
    }
}

/// When each node of a route was last sent a request that needs no credit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SendTimes([Option<Duration>; SLOT_COUNT]);

impl SendTimes {
    /// Sends `request` to each slot for which `is_selected` holds.
    pub fn send_request(
        &mut self,
        (route, request): (&Route, &Request),
        is_selected: impl Fn(usize) -> bool,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        for (slot, node) in route.get_nodes().iter().enumerate().filter(|it| is_selected(it.0)) {
            self.0[slot] = Some(now);
            output.send(&[*node], request);
        }
    }

    /// Returns whether the request may still wait in `connection`, which is that of `slot`.
    pub fn is_queued(&self, slot: usize, connection: &Connection) -> bool {
        connection.is_open && self.0[slot].is_some_and(|time| !connection.credits.is_settled(time))
    }

    /// Returns, by slot, whether the request may be sent: it has not been for `RESEND_INTERVAL`, and
    /// no earlier copy can still be queued for that node. Only the slots of `is_missing` qualify.
    pub fn find_due_slots(
        &self,
        route: &Route,
        is_missing: impl Fn(usize) -> bool,
        window: &mut Window,
        now: Duration,
    ) -> [bool; SLOT_COUNT] {
        std::array::from_fn(|slot| {
            route.get_nodes().get(slot).filter(|_| is_missing(slot)).is_some_and(|node| {
                self.0[slot].is_none_or(|time| {
                    // The node's answer to the question whether it is settled takes a tick or more.
                    now >= time + RESEND_INTERVAL / 2
                        && window.get_connection(*node).is_settled(time)
                        && now >= time + RESEND_INTERVAL
                })
            })
        })
    }
}
