//! The phases of a run on one host.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use rayon::prelude::*;
use tokio::task::JoinSet;

use super::actor::{Origin, run_actor};
use super::load::{Load, Sessions};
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
    /// Returns after `Verify` or `Leave`, which the caller answers.
    pub(super) fn run_phases<E: Engine>(&self) -> Result<()> {
        let _runtime_context = self.runtime.enter();
        let mut engine = E::create(Environment {
            setup: self.setup.clone(),
            schedule: self.schedule,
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
                Command::Start { delay, elapsed } => {
                    let start = Instant::now() + delay - elapsed;
                    let load = self.generate_load(engine, sessions, start)?;
                    if load.generator.is_interrupted() {
                        return Ok(());
                    }
                    (engine, sessions) = (load.engine, load.open_sessions.into_inner());
                }
                Command::Verify(states) => {
                    engine.prepare_verification(sessions)?;
                    return self.verify_databases(&engine, states);
                }
                Command::Setup(_)
                | Command::Adopt { .. }
                | Command::Recover(_)
                | Command::Prefetch { .. }
                | Command::Release { .. }
                | Command::Leave
                | Command::Stop => {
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
                Err(error) => anyhow!("{error:?}"),
            };
            Err(error.context(format!("opening the database of actor {actor}")))
        })
    }

    /// Runs the actors until `Stop` or `Leave`.
    fn generate_load<E: Engine>(
        &self,
        engine: E,
        sessions: Sessions<E>,
        start: Instant,
    ) -> Result<Load<E>> {
        let load = Arc::new(Load::start(self, engine, start)?);
        let _prober = self.setup.has_time_table.then(|| self.spawn_prober(start)).transpose()?;
        let (mut tasks, mut prefetches) = (JoinSet::new(), JoinSet::new());
        let mut spawn_actor = |state, origin| {
            let load = Arc::clone(&load);
            while tasks.try_join_next().is_some() {}
            tasks.spawn(async move {
                load.send_notice(run_actor(Arc::clone(&load), state, origin).await)
            });
        };
        for (actor, session) in sessions {
            spawn_actor(ActorState { actor, ..Default::default() }, Origin::Start(session));
        }
        let (sampled_load, (stop_sampler, stop)) = (Arc::clone(&load), mpsc::channel());
        let sampler = thread::spawn(move || {
            if let Err(error) = sample_usage(&sampled_load, start, stop) {
                sampled_load.send_notice(Notice::Failed(format!("{error:#}")));
            }
        });
        loop {
            match self.commands.recv().context(COORDINATOR_ENDED)? {
                Command::Adopt { state, is_displaced: false } => spawn_actor(state, Origin::Move),
                Command::Adopt { state, .. } => spawn_actor(state, Origin::LeavingHost),
                Command::Prefetch { actor } => {
                    drop(prefetches.spawn(prefetch_database(load.clone(), actor)))
                }
                Command::Release { actor } => load.generator.release_actor(actor),
                Command::Leave => break load.generator.interrupt_actors(),
                Command::Recover(state) => spawn_actor(state, Origin::LostHost),
                _ => break,
            }
        }
        self.runtime.block_on(tasks.join_all());
        self.runtime.block_on(prefetches.shutdown());
        drop(stop_sampler);
        sampler.join().expect("a panic ends the process");
        Ok(Arc::into_inner(load).expect("the tasks and the sampler have ended"))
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

async fn prefetch_database<E: Engine>(load: Arc<Load<E>>, actor: u32) {
    load.send_notice(match load.engine.prefetch_database(actor).await {
        Ok(()) => Notice::Prefetched { actor },
        Err(error) => Notice::Failed(format!("prefetch of actor {actor}: {error:#}")),
    });
}
