//! The generations of a host that have not been closed, and what a drain has to report.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use pagegate_protocol::{DatabaseName, Generation};
use pagegate_replication::client::StopReason;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

pub(crate) struct Registry<T> {
    state: Mutex<State<T>>,
    drain_started: Notify,
}

struct State<T> {
    generations: FxHashMap<DatabaseName, Vec<(Generation, Weak<T>)>>,
    /// The closed generations that lost a call, for as long as no caller has been told.
    unreported_losses: BTreeSet<(DatabaseName, Generation)>,
    started_drain_count: u64,
    finished_drain_count: u64,
}

/// The number of drains that had started when an open began. None of them was running.
#[derive(Clone, Copy)]
pub(crate) struct OpenPermit(u64);

/// Fails every open while it exists.
pub(crate) struct DrainGuard<'a, T>(&'a Registry<T>);

impl<T> Registry<T> {
    pub fn new() -> Self {
        let state = State {
            generations: FxHashMap::default(),
            unreported_losses: BTreeSet::new(),
            started_drain_count: 0,
            finished_drain_count: 0,
        };
        Self { state: Mutex::new(state), drain_started: Notify::new() }
    }

    /// Returns the permit for [`Self::register`], and a future that resolves if a drain revokes it.
    pub fn begin_open(&self) -> Result<(OpenPermit, impl Future<Output = ()>), StopReason> {
        let state = self.state.lock();
        if state.started_drain_count > state.finished_drain_count {
            return Err(StopReason::Closed);
        }
        Ok((OpenPermit(state.started_drain_count), self.drain_started.notified()))
    }

    pub fn register(
        &self,
        permit: OpenPermit,
        name: &DatabaseName,
        generation: Generation,
        value: &Arc<T>,
    ) -> Result<(), StopReason> {
        let mut state = self.state.lock();
        if permit.0 != state.started_drain_count {
            return Err(StopReason::Closed);
        }
        let entry = (generation, Arc::downgrade(value));
        state.generations.entry(name.clone()).or_default().push(entry);
        Ok(())
    }

    /// Removes `generation` unless it is gone already, and keeps its name if it `has_lost_calls`.
    pub fn unregister(&self, name: &DatabaseName, generation: Generation, has_lost_calls: bool) {
        let mut state = self.state.lock();
        let Some(entries) = state.generations.get_mut(name) else { return };
        let Some(index) = entries.iter().position(|(other, _)| *other == generation) else {
            return;
        };
        entries.remove(index);
        if entries.is_empty() {
            state.generations.remove(name);
        }
        if has_lost_calls {
            state.unreported_losses.insert((name.clone(), generation));
        }
    }

    /// Records that a caller has been told of the loss of `generation`.
    pub fn mark_loss_reported(&self, name: &DatabaseName, generation: Generation) {
        self.state.lock().unreported_losses.remove(&(name.clone(), generation));
    }

    /// Returns the generations of `name`, or all.
    pub fn list_generations(&self, name: Option<&DatabaseName>) -> Vec<Arc<T>> {
        let generations = &self.state.lock().generations;
        let upgrade = |(_, value): &(Generation, Weak<T>)| value.upgrade();
        match name {
            Some(name) => generations.get(name).into_iter().flatten().filter_map(upgrade).collect(),
            None => generations.values().flatten().filter_map(upgrade).collect(),
        }
    }

    pub fn count_names(&self) -> usize {
        self.state.lock().generations.len()
    }

    pub fn begin_drain(&self) -> DrainGuard<'_, T> {
        self.state.lock().started_drain_count += 1;
        self.drain_started.notify_waiters();
        DrainGuard(self)
    }
}

impl<T> DrainGuard<'_, T> {
    pub fn take_unreported_losses(&self) -> Vec<DatabaseName> {
        let losses = std::mem::take(&mut self.0.state.lock().unreported_losses);
        losses.into_iter().map(|(name, _)| name).collect()
    }
}

impl<T> Drop for DrainGuard<'_, T> {
    fn drop(&mut self) {
        self.0.state.lock().finished_drain_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_loss(registry: &Registry<()>, name: &DatabaseName, counter: u64) -> Generation {
        let generation = Generation { counter, ..Generation::default() };
        let (permit, _) = registry.begin_open().unwrap();
        registry.register(permit, name, generation, &Arc::new(())).unwrap();
        registry.unregister(name, generation, true);
        generation
    }

    #[test]
    fn report_of_one_generation_keeps_the_loss_of_another() {
        let (registry, name) = (Registry::new(), "room".parse().unwrap());
        for reported_index in 0..2 {
            let generations = [1, 2].map(|counter| record_loss(&registry, &name, counter));
            registry.mark_loss_reported(&name, generations[reported_index]);
            assert_eq!(
                registry.begin_drain().take_unreported_losses(),
                std::slice::from_ref(&name)
            );
        }
    }

    #[test]
    fn any_number_of_losses_is_kept() {
        let registry = Registry::new();
        for index in 0..70_000 {
            record_loss(&registry, &index.to_string().parse().unwrap(), 1);
        }
        assert_eq!(registry.begin_drain().take_unreported_losses().len(), 70_000);
    }
}
