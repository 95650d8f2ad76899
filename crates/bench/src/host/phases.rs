//! The phases of a run on one host.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use rayon::prelude::*;

use super::actor::Origin;
use super::load_thread::{LoadThreadHandle, Sessions};
use super::pinning::assign_cores;
use super::sampler::sample_usage;
use super::{COORDINATOR_ENDED, Host};
use crate::control::{ActorState, Command, HostDescription, Notice};
use crate::engine::{Engine, Environment, ExecutionError};
use crate::system;

/// Workers also wait for round trips, so there are more of them than cores.
const WORKERS_PER_CORE: usize = 2;
const MIN_WORKERS_PER_MACHINE: usize = 32;
const MIN_WORKER_COUNT: usize = 8;

impl Host {
    /// Returns after `Verify`, which the caller answers.
    pub(super) fn run_phases<E: Engine>(&self) -> Result<()> {
        let _runtime_context = self.runtime.enter();
        let mut engine = E::create(Environment {
            setup: self.setup.clone(),
            schedule: Arc::clone(&self.schedule),
            directory: self.directory.clone(),
            thread_count: self.thread_count,
            runtime: self.runtime.clone(),
        })?;
        self.notices.send(Notice::Description(HostDescription {
            thread_count: self.thread_count,
            hardware: system::read_hardware(),
            notes: engine.list_notes(),
        }))?;
        let mut sessions = Vec::new();
        loop {
            self.notices.send(Notice::Done)?;
            match self.commands.recv().context(COORDINATOR_ENDED)? {
                Command::Seed => {
                    self.map_in_parallel(self.actors.clone(), |actor| {
                        engine
                            .seed_database(actor)
                            .with_context(|| format!("seeding actor {actor}"))
                    })?;
                }
                Command::Open => sessions = self.open_sessions(&engine)?,
                Command::Sync => rustix::fs::syncfs(std::fs::File::open(&self.directory)?)?,
                Command::Start { delay } => {
                    let shared = Arc::new(engine);
                    let start = Instant::now() + delay;
                    sessions = self.generate_load(&shared, std::mem::take(&mut sessions), start)?;
                    engine = Arc::into_inner(shared).expect("the load threads have ended");
                }
                Command::Verify(states) => {
                    engine.prepare_verification(sessions)?;
                    return self.verify_databases(&engine, states);
                }
                Command::Setup(_) | Command::Adopt(_) | Command::Recover(_) | Command::Stop => {
                    bail!("the coordinator sent a command out of order")
                }
            }
        }
    }

    /// Applies `function` on worker threads, and reports progress after each item.
    fn map_in_parallel<Item: Send, Output: Send>(
        &self,
        items: Vec<Item>,
        function: impl Fn(Item) -> Result<Output> + Sync,
    ) -> Result<Vec<Output>> {
        let worker_count = (WORKERS_PER_CORE * system::count_cores()).max(MIN_WORKERS_PER_MACHINE)
            / self.setup.colocated_host_count as usize;
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(worker_count.max(MIN_WORKER_COUNT))
            .build()?;
        let (runtime, notices) = (&self.runtime, &self.notices);
        let apply_function = |item| {
            let _runtime_context = runtime.enter();
            let output = function(item)?;
            notices.send(Notice::Progress)?;
            Ok(output)
        };
        pool.install(|| items.into_par_iter().with_max_len(1).map(apply_function).collect())
    }

    fn open_sessions<E: Engine>(&self, engine: &E) -> Result<Sessions<E>> {
        let runtime = &self.runtime;
        self.map_in_parallel(self.actors.clone(), |actor| {
            let error = match runtime.block_on(engine.open_session(actor)) {
                Ok(session) => return Ok((actor, session)),
                Err(ExecutionError::Fatal(error)) => error,
                Err(ExecutionError::Unavailable(reason)) => anyhow!(reason),
                Err(ExecutionError::Refused) => anyhow!("refused"),
            };
            Err(error.context(format!("opening the database of actor {actor}")))
        })
    }

    /// Runs the actors until `Stop`. Returns the databases that are open then.
    fn generate_load<E: Engine>(
        &self,
        engine: &Arc<E>,
        sessions: Sessions<E>,
        start: Instant,
    ) -> Result<Sessions<E>> {
        let heavy_thread_count = self.thread_count.min(self.schedule.workload.heavy_actor_count);
        let cores = self.setup.pins_threads.then(|| assign_cores(self.thread_count));
        let mut cores = cores.transpose()?.into_iter().flatten();
        let threads = (0..self.thread_count + heavy_thread_count)
            .map(|_| LoadThreadHandle::spawn(self, Arc::clone(engine), start, cores.next()))
            .collect::<Result<Vec<_>>>()?;
        // Rates do not increase with the actor number, so round robin balances the threads.
        let (usual_threads, heavy_threads) = threads.split_at(self.thread_count as usize);
        let select_thread = |actor, position: usize| {
            let group = if self.schedule.is_heavy(actor) { heavy_threads } else { usual_threads };
            &group[position % group.len()]
        };
        for (position, (actor, session)) in sessions.into_iter().enumerate() {
            select_thread(actor, position)
                .assign_actor(ActorState { actor, ..Default::default() }, Origin::Start(session));
        }
        let (engine, schedule) = (Arc::clone(engine), Arc::clone(&self.schedule));
        let (notices, (stop_sampler, stop)) = (self.notices.clone(), mpsc::channel());
        let sampler =
            thread::spawn(move || sample_usage(&*engine, &schedule, start, &notices, stop));
        loop {
            let (state, origin) = match self.commands.recv().context(COORDINATOR_ENDED)? {
                Command::Adopt(state) => (state, Origin::Move),
                Command::Recover(state) => (state, Origin::LostHost),
                _ => break,
            };
            select_thread(state.actor, state.actor as usize).assign_actor(state, origin);
        }
        drop(stop_sampler);
        sampler.join().expect("a panic ends the process")?;
        Ok(threads.into_iter().flat_map(LoadThreadHandle::join).collect())
    }

    fn verify_databases<E: Engine>(&self, engine: &E, states: Vec<ActorState>) -> Result<()> {
        let notices = &self.notices;
        let verify_actor = |ActorState { actor, outcomes, .. }| {
            if let Err(error) = engine.verify_database(actor, outcomes) {
                notices.send(Notice::Mismatch { actor, reason: format!("{error:#}") })?;
            }
            Ok(())
        };
        self.map_in_parallel(states, verify_actor).map(drop)
    }
}
