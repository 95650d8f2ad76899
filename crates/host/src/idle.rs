//! Frees the memory of databases that are not in use. It costs no CPU while all are idle.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::activity::BusiestCandidates;
use crate::generation::{IDLE_MARKER, LocalGeneration};
use crate::heap_trim::{HeapMonitor, trim_heap};

const TRIM_INTERVAL: Duration = Duration::from_secs(1);

/// The heap is trimmed once the databases in use have fallen by half, and by this many.
const MIN_HEAP_TRIM_DATABASE_COUNT: usize = 64;

/// Returns the channel on which a generation reports its first use after it was idle.
pub(crate) fn start_idle_tracker(
    runtime: &Handle,
    candidates: Arc<BusiestCandidates>,
    memory_mib: usize,
) -> mpsc::UnboundedSender<Weak<LocalGeneration>> {
    let (activations, receiver) = mpsc::unbounded_channel();
    runtime.spawn(trim_generations(receiver, candidates, HeapMonitor::new(memory_mib)));
    activations
}

async fn trim_generations(
    mut activations: mpsc::UnboundedReceiver<Weak<LocalGeneration>>,
    candidates: Arc<BusiestCandidates>,
    mut heap: HeapMonitor,
) {
    let (mut generations, mut peak_count) = (Vec::new(), 0);
    while !generations.is_empty() || activations.recv_many(&mut generations, 1).await > 0 {
        heap.monitor_for(TRIM_INTERVAL).await;
        generations.extend(std::iter::from_fn(|| activations.try_recv().ok()));
        peak_count = generations.len().max(peak_count);
        let candidates = candidates.clone();
        let trim_task = tokio::task::spawn_blocking(move || {
            let mut selection = candidates.start_selection();
            generations.retain(|generation| {
                generation.upgrade().is_some_and(|generation| {
                    selection.add_generation(&generation);
                    trim_generation(&generation)
                })
            });
            candidates.finish_selection(selection);
            generations
        });
        generations = trim_task.await.unwrap_or_default();
        if peak_count - generations.len() >= generations.len().max(MIN_HEAP_TRIM_DATABASE_COUNT) {
            peak_count = generations.len();
            drop(tokio::task::spawn_blocking(trim_heap));
        }
    }
}

/// Frees what `generation` holds beyond its needs. Returns whether it is still in use.
fn trim_generation(generation: &LocalGeneration) -> bool {
    let idle_timeout = generation.get_config().idle_timeout;
    let increment = |count: u32| {
        if TRIM_INTERVAL * (count + 1) < idle_timeout { count + 1 } else { IDLE_MARKER }
    };
    let interval_count =
        increment(generation.idle_interval_count.update(Relaxed, Relaxed, increment));
    if interval_count > 1 {
        generation.writer.account.trim();
    }
    while generation.cache.lock().shrink_to_budget() {}
    if interval_count < IDLE_MARKER {
        return true;
    }
    if let Some(owner) = generation.get_owner() {
        owner.release_memory();
    }
    while generation.idle_interval_count.load(Relaxed) > 0 && generation.cache.lock().spill_page() {
    }
    let mut page_index = Some(0);
    while let Some(index) = page_index.filter(|_| generation.idle_interval_count.load(Relaxed) > 0)
    {
        page_index = generation.cache.lock().write_patched_page(index);
    }
    // Without local space, an idle database keeps its pages only below half of the memory limit.
    while generation.idle_interval_count.load(Relaxed) > 0
        && generation.cache.lock().shrink_while_idle()
    {}
    false
}
