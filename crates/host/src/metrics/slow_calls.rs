//! Counts the calls that exceed `slow_call_threshold`, and explains a bounded number of them.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use pagegate_metrics::{Counter, Family};
use pagegate_protocol::{DatabaseName, NodeId};
use pagegate_transport::LogQueue;
use parking_lot::Mutex;
use tracing::Span;

use super::call_timing::{CallTiming, Timestamp};

/// In the order of [`CallTiming::divide_duration`].
const CAUSES: [&str; 5] = ["queue", "pages", "backlog", "sql", "replication"];
/// A stall makes every call slow, so only this many in each second get an event.
const MAX_EVENTS_PER_S: usize = 20;

/// The fields of the event of a slow call.
#[derive(Clone, Debug)]
pub struct SlowCall {
    /// The name of its database.
    pub database: DatabaseName,
    /// `"durable"`, or `"stopped"` if the generation stopped before that.
    pub outcome: &'static str,
    /// The name of the longest of `durations`.
    pub cause: &'static str,
    /// The time in the queue, and that for pages, the backlog, SQL and replication.
    pub durations: [Duration; 5],
    /// The database's replicas.
    pub nodes: Vec<u32>,
    /// If replication is the cause: the node that completed the quorum, and those that were later.
    pub late_nodes: Vec<u32>,
    /// The slow calls since the previous event that got none.
    pub suppressed_count: u64,
}

/// Receives each slow call that gets an event, on a background thread.
pub type SlowCallObserver = Box<dyn Fn(&SlowCall) + Send + Sync>;

/// A slow call whose nodes have yet to be looked up.
pub(crate) struct AdmittedEvent {
    call: SlowCall,
    span: Span,
}

struct EventQueue {
    window_start: Instant,
    window_event_count: usize,
    suppressed_count: u64,
}

pub(crate) struct SlowCalls {
    pub threshold: Duration,
    pub counts: Family<[(&'static str, &'static str); 1], Counter>,
    /// The members of `counts`, in the order of `CAUSES`.
    counters: [Counter; 5],
    pub observer: OnceLock<SlowCallObserver>,
    queue: Mutex<EventQueue>,
    log_queue: Arc<LogQueue>,
}

impl SlowCalls {
    pub fn new(threshold: Duration) -> Self {
        let counts = Family::<_, Counter>::default();
        let counters = CAUSES.map(|cause| counts.get_or_create(&[("cause", cause)]).clone());
        let queue = Mutex::new(EventQueue {
            window_start: Instant::now(),
            window_event_count: 0,
            suppressed_count: 0,
        });
        Self {
            threshold,
            counts,
            counters,
            observer: OnceLock::new(),
            queue,
            log_queue: Arc::default(),
        }
    }

    /// Counts a slow call that ended at `end`, and returns its event if the rate limit admits one.
    #[cold]
    pub fn count_call(
        &self,
        database: &DatabaseName,
        outcome: &'static str,
        timing: CallTiming,
        end: Timestamp,
    ) -> Option<AdmittedEvent> {
        let durations = timing.divide_duration(end);
        let cause_index = (0..CAUSES.len()).max_by_key(|index| durations[*index])?;
        self.counters[cause_index].inc();
        let mut queue = self.queue.lock();
        if queue.window_start.elapsed() >= Duration::from_secs(1) {
            (queue.window_start, queue.window_event_count) = (Instant::now(), 0);
        }
        if queue.window_event_count >= MAX_EVENTS_PER_S {
            queue.suppressed_count += 1;
            return None;
        }
        queue.window_event_count += 1;
        let call = SlowCall {
            database: database.clone(),
            outcome,
            cause: CAUSES[cause_index],
            durations,
            nodes: Vec::new(),
            late_nodes: Vec::new(),
            suppressed_count: std::mem::take(&mut queue.suppressed_count),
        };
        Some(AdmittedEvent { call, span: timing.into_span() })
    }

    /// Emits `event` on another thread, because a subscriber may block. If too many wait for it,
    /// the event counts as suppressed. `replicas` tells for each node whether it was late.
    pub fn queue_event(
        self: &Arc<Self>,
        mut event: AdmittedEvent,
        replicas: impl Iterator<Item = (NodeId, bool)>,
    ) {
        for (NodeId(node), is_late) in replicas {
            event.call.nodes.push(node);
            event
                .call
                .late_nodes
                .extend((is_late && event.call.cause == CAUSES[4]).then_some(node));
        }
        event.call.nodes.sort_unstable();
        event.call.late_nodes.sort_unstable();
        let (slow_calls, call_count) = (self.clone(), event.call.suppressed_count + 1);
        let is_queued = self.log_queue.push_entry(move || {
            let AdmittedEvent { call, span } = event;
            slow_calls.observer.get().inspect(|observer| observer(&call));
            // The span's subscriber may be the default of its caller's thread only.
            let emit = || emit_event(&call, &span);
            span.with_subscriber(|(_, it)| tracing::dispatcher::with_default(it, emit))
                .unwrap_or_else(emit);
        });
        if !is_queued {
            self.queue.lock().suppressed_count += call_count;
        }
    }
}

impl AdmittedEvent {
    pub fn get_database(&self) -> &DatabaseName {
        &self.call.database
    }
}

fn emit_event(call: &SlowCall, span: &Span) {
    let [queue_ms, pages_ms, backlog_ms, sql_ms, replication_ms] =
        call.durations.map(|duration| duration.as_millis() as u64);
    tracing::warn!(
        target: "pagegate::slow_call",
        parent: span,
        database = call.database.as_str(),
        outcome = call.outcome,
        cause = call.cause,
        total_ms = call.durations.iter().sum::<Duration>().as_millis() as u64,
        queue_ms,
        pages_ms,
        backlog_ms,
        sql_ms,
        replication_ms,
        nodes = ?call.nodes,
        late_nodes = ?call.late_nodes,
        suppressed_count = call.suppressed_count,
        "a slow call",
    );
}
