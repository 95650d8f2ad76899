//! The arrivals and events of every actor, as a pure function of the workload, the seed, the host
//! count and the placement. Times are nanoseconds from the start of the warm-up.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rand::seq::{SliceRandom, index};
use rand::{Rng, RngExt};
use rand_distr::Exp1;
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};

use crate::affinity::{choose_neighbour, select_home_host};
use crate::random::{Stream, create_generator};
use crate::workload::{Action, Event, Program, Transaction, Workload};

pub const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// Bounds the memory of a schedule.
const MAX_SELECTION_COUNT: f64 = 5e7;
const MAX_ACTOR_COUNT: u32 = 50_000_000;

/// An actor awaits a sampled local commit, which costs a wake-up and holds its later arrivals back. A
/// busy host therefore samples only a small fraction, so that the load stays open.
const MAX_COMMIT_SAMPLE_INTERVAL: u64 = 1024;
/// The arrivals that all hosts together trace, at the base rates.
const TRACES_PER_S: f64 = 2000.0;
const MIN_COMMIT_SAMPLES_PER_S: f64 = 200.0;

/// A position in one actor's schedule. It travels with the actor when the actor moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    time_ns: u64,
    /// The sequence number of the latest arrival.
    pub arrival_count: u64,
    pause_index: usize,
    /// Whether the next arrival is the one at `time_ns` that ends a pause.
    is_paused: bool,
}

/// The next thing that an actor does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Arrival {
        time_ns: u64,
        sequence: u64,
    },
    /// A `reopen` or `move` fires. A move has a `destination`, which is the current host only if
    /// there is no other.
    Close {
        time_ns: u64,
        destination: Option<u32>,
    },
    /// A `delete` fires.
    Delete {
        time_ns: u64,
    },
    End,
}

impl Step {
    /// Returns `None` for the end.
    pub fn get_time_ns(self) -> Option<u64> {
        match self {
            Self::Arrival { time_ns, .. }
            | Self::Close { time_ns, .. }
            | Self::Delete { time_ns } => Some(time_ns),
            Self::End => None,
        }
    }
}

/// A drawn transaction: its index in the workload, and its parameter values.
#[derive(Debug, PartialEq)]
pub struct Request {
    pub sequence: u64,
    pub transaction_index: usize,
    pub values: Vec<Value>,
}

struct Pause {
    start_ns: u64,
    end_ns: u64,
    step: Step,
}

struct ActorSchedule {
    initial_host: u32,
    scale: u32,
    base_rate: f64,
    /// The times at which the rate changes, ascending, each with the new rate.
    rate_changes: Vec<(u64, f64)>,
    pauses: Vec<Pause>,
}

pub struct Schedule {
    pub workload: Workload,
    pub seed: u64,
    pub warmup_ns: u64,
    /// The end of the arrivals.
    pub end_ns: u64,
    actors: Vec<ActorSchedule>,
    /// Whether actors are placed by the keys of their names.
    pub is_affine: bool,
    /// One of this many arrivals of each actor is in `commit_us`.
    pub commit_sample_interval: u64,
    /// With `--time-table`, one of this many arrivals is traced.
    pub trace_interval: u64,
}

fn convert_to_nanos(seconds: f64) -> u64 {
    (seconds * 1e9).round() as u64
}

impl Schedule {
    /// With the `affine_name_prefix` of the databases, each actor starts on the host of its placement
    /// key and moves only among that host's neighbours. Without it, placement is arbitrary.
    pub fn build(
        workload: Workload,
        seed: u64,
        host_count: u32,
        affine_name_prefix: Option<&str>,
    ) -> Result<Self> {
        let per_host = workload.actors_per_host;
        let actor_count = per_host
            .checked_mul(host_count)
            .filter(|&count| count <= MAX_ACTOR_COUNT)
            .with_context(|| {
                format!("{host_count} hosts x {per_host} actors exceed {MAX_ACTOR_COUNT} actors")
            })?;
        for (flag, count) in [
            ("--heavy-actors", workload.heavy_actor_count),
            ("--quiet-actors", workload.quiet_actor_count),
        ] {
            ensure!(count <= actor_count, "{flag} {count} exceeds the {actor_count} actors");
        }
        let hosts: Vec<u32> = if let Some(prefix) = affine_name_prefix {
            let select_host = |actor| select_home_host(prefix, actor, host_count);
            (0..actor_count).map(select_host).collect::<Result<_>>()?
        } else {
            let mut hosts: Vec<_> = (0..actor_count).map(|actor| actor / per_host).collect();
            hosts.shuffle(&mut create_generator(seed, Stream::Placement, 0, 0));
            hosts
        };
        let actors: Vec<_> = (0..actor_count)
            .map(|actor| ActorSchedule {
                initial_host: hosts[actor as usize],
                scale: workload.compute_scale(actor),
                base_rate: workload.compute_base_rate(actor, actor_count),
                rate_changes: Vec::new(),
                pauses: Vec::new(),
            })
            .collect();
        let warmup_ns = workload.warmup.as_nanos() as u64;
        let end_ns = warmup_ns + workload.duration.as_nanos() as u64;
        let is_affine = affine_name_prefix.is_some();
        let total_rate: f64 = actors.iter().map(|actor| actor.base_rate).sum();
        let commit_sample_interval =
            ((total_rate / f64::from(host_count) / MIN_COMMIT_SAMPLES_PER_S) as u64)
                .clamp(1, MAX_COMMIT_SAMPLE_INTERVAL);
        let trace_interval = (total_rate / TRACES_PER_S).ceil().max(1.0) as u64;
        let mut schedule = Self {
            workload,
            seed,
            warmup_ns,
            end_ns,
            actors,
            is_affine,
            commit_sample_interval,
            trace_interval,
        };
        schedule.apply_events(hosts, host_count)?;
        Ok(schedule)
    }

    pub fn is_heavy(&self, actor: u32) -> bool {
        self.workload.is_heavy(actor, self.get_actor_count())
    }

    pub fn is_quiet(&self, actor: u32) -> bool {
        self.workload.is_quiet(actor, self.get_actor_count())
    }

    /// Returns the number of actors from which events select. They are the last ones.
    fn count_eligible_actors(&self) -> usize {
        match self.workload.heavy_actor_count {
            0 => self.actors.len(),
            count => count as usize,
        }
    }

    fn count_selected_actors(&self, event: &Event) -> usize {
        ((event.fraction * self.count_eligible_actors() as f64 + 0.5).floor() as usize).max(1)
    }

    /// Returns the time, event index and firing number of every firing, in the order they apply.
    fn list_firings(&self) -> Result<Vec<(u64, usize, u64)>> {
        let mut firings = Vec::new();
        for (event_index, event) in self.workload.events.iter().enumerate() {
            let firing_count = (self.end_ns as f64 / 1e9 - event.start_s) / event.interval_s;
            ensure!(
                firing_count * self.count_selected_actors(event) as f64 <= MAX_SELECTION_COUNT,
                "event {} selects more than {MAX_SELECTION_COUNT} actors in total",
                event_index + 1
            );
            let compute_time = |k| convert_to_nanos(event.start_s + k as f64 * event.interval_s);
            let all_firings = (0..).map(|k| (compute_time(k), event_index, k));
            firings.extend(all_firings.take_while(|firing| firing.0 < self.end_ns));
        }
        firings.sort_unstable();
        Ok(firings)
    }

    fn apply_events(&mut self, mut current_hosts: Vec<u32>, host_count: u32) -> Result<()> {
        let mut bursts = vec![Vec::new(); self.actors.len()];
        for (start_ns, event_index, firing) in self.list_firings()? {
            let event = self.workload.events[event_index];
            let end_ns = start_ns + convert_to_nanos(event.duration_s);
            let mut random = create_generator(self.seed, Stream::Event, event_index as u32, firing);
            let selected_count = self.count_selected_actors(&event);
            let eligible_count = self.count_eligible_actors();
            for offset in index::sample(&mut random, eligible_count, selected_count) {
                let actor = self.actors.len() - eligible_count + offset;
                if event.action == Action::Burst && self.is_quiet(actor as u32) {
                    continue;
                }
                let ActorSchedule { pauses, initial_host, .. } = &mut self.actors[actor];
                if let Some(rate) = event.rate {
                    bursts[actor].extend([(start_ns, rate, 1), (end_ns, rate, -1)]);
                } else if pauses.last().is_none_or(|pause| pause.end_ns <= start_ns) {
                    let destination = (event.action == Action::Move).then(|| {
                        let current = &mut current_hosts[actor];
                        *current = if self.is_affine {
                            let others = (0..host_count).filter(|host| host != current);
                            choose_neighbour(*initial_host, others, random.random())
                                .unwrap_or(*current)
                        } else {
                            (*current + random.random_range(1..host_count.max(2))) % host_count
                        };
                        *current
                    });
                    let step = match event.action {
                        Action::Delete => Step::Delete { time_ns: start_ns },
                        _ => Step::Close { time_ns: start_ns, destination },
                    };
                    pauses.push(Pause { start_ns, end_ns, step });
                }
            }
        }
        for (actor, edges) in self.actors.iter_mut().zip(bursts) {
            actor.rate_changes = compute_rate_changes(actor.base_rate, edges);
        }
        Ok(())
    }

    pub fn get_actor_count(&self) -> u32 {
        self.actors.len() as u32
    }

    pub fn get_initial_host(&self, actor: u32) -> u32 {
        self.actors[actor as usize].initial_host
    }

    /// Returns the actors that start on `host`, in ascending order.
    pub fn list_initial_actors(&self, host: u32) -> Vec<u32> {
        (0..self.get_actor_count()).filter(|&actor| self.get_initial_host(actor) == host).collect()
    }

    /// Returns the step after `cursor`, and advances `cursor` past it.
    pub fn advance_cursor(&self, actor: u32, cursor: &mut Cursor) -> Step {
        let schedule = &self.actors[actor as usize];
        let sequence = cursor.arrival_count + 1;
        if !std::mem::take(&mut cursor.is_paused) {
            let gap = create_generator(self.seed, Stream::ArrivalGap, actor, sequence).sample(Exp1);
            cursor.time_ns = schedule.find_arrival_time(cursor.time_ns, gap);
            if let Some(pause) = schedule.pauses.get(cursor.pause_index)
                && pause.start_ns <= cursor.time_ns
            {
                cursor.time_ns = pause.end_ns;
                cursor.pause_index += 1;
                cursor.is_paused = true;
                return pause.step;
            }
        }
        if cursor.time_ns >= self.end_ns {
            return Step::End;
        }
        cursor.arrival_count = sequence;
        Step::Arrival { time_ns: cursor.time_ns, sequence }
    }

    /// Advances `cursor` past every step up to `end_ns`, and at least to arrival `min_sequence`.
    /// Returns the time of the last `Delete` among them.
    pub fn skip_steps(
        &self,
        actor: u32,
        cursor: &mut Cursor,
        end_ns: u64,
        min_sequence: u64,
    ) -> Option<u64> {
        let mut deletion_ns = None;
        loop {
            let mut next_cursor = cursor.clone();
            let step = self.advance_cursor(actor, &mut next_cursor);
            let is_skipped = |time_ns| time_ns <= end_ns || cursor.arrival_count < min_sequence;
            if !step.get_time_ns().is_some_and(is_skipped) {
                return deletion_ns;
            }
            if let Step::Delete { time_ns } = step {
                deletion_ns = Some(time_ns);
            }
            *cursor = next_cursor;
        }
    }

    /// Also returns the generator from which the parameter values follow.
    fn draw_transaction_index(&self, actor: u32, sequence: u64) -> (usize, impl Rng) {
        let mut random = create_generator(self.seed, Stream::Transaction, actor, sequence);
        let heavy_weights = self.workload.heavy_weights.as_ref().filter(|_| self.is_heavy(actor));
        (random.sample(heavy_weights.unwrap_or(&self.workload.weights)), random)
    }

    /// Returns the transaction of [`Self::draw_request`], without drawing its values.
    pub fn select_transaction(&self, actor: u32, sequence: u64) -> &Transaction {
        &self.workload.transactions[self.draw_transaction_index(actor, sequence).0]
    }

    /// Draws the transaction and the parameter values of `actor`'s arrival number `sequence`.
    pub fn draw_request(&self, actor: u32, sequence: u64) -> Request {
        let (transaction_index, mut random) = self.draw_transaction_index(actor, sequence);
        let program = &self.workload.transactions[transaction_index].program;
        let scale = self.actors[actor as usize].scale;
        let values = program.draw_values(&mut random, actor, scale, sequence);
        Request { sequence, transaction_index, values }
    }

    pub fn get_program(&self, request: &Request) -> &Program {
        &self.workload.transactions[request.transaction_index].program
    }
}

impl ActorSchedule {
    /// Returns the time at which the integral of the rate from `time_ns` reaches `gap`.
    fn find_arrival_time(&self, mut time_ns: u64, mut gap: f64) -> u64 {
        let next_index = self.rate_changes.partition_point(|change| change.0 <= time_ns);
        let (past, future) = self.rate_changes.split_at(next_index);
        let mut rate = past.last().map_or(self.base_rate, |change| change.1);
        for &(change_ns, next_rate) in future {
            let expected_count = (change_ns - time_ns) as f64 / 1e9 * rate;
            if gap < expected_count {
                break;
            }
            gap -= expected_count;
            (time_ns, rate) = (change_ns, next_rate);
        }
        time_ns.saturating_add(convert_to_nanos(gap / rate))
    }
}

/// Each of `edges` is a time, a burst's rate, and 1 at the burst's start or -1 at its end.
fn compute_rate_changes(base_rate: f64, mut edges: Vec<(u64, f64, i32)>) -> Vec<(u64, f64)> {
    edges.sort_by_key(|edge| edge.0);
    // The bit patterns of positive floats have the order of their values.
    let mut active_counts = BTreeMap::<u64, i32>::new();
    let apply_edge = |(time_ns, rate, increment): (u64, f64, i32)| {
        *active_counts.entry(rate.to_bits()).or_default() += increment;
        let highest = active_counts.iter().rev().find(|(_, count)| **count > 0);
        (time_ns, highest.map_or(base_rate, |(bits, _)| base_rate.max(f64::from_bits(*bits))))
    };
    edges.into_iter().map(apply_edge).collect()
}
