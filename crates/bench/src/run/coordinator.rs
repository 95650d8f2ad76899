//! Takes the hosts through the phases of a run, and collects what they measure.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use tokio::time::{Instant, sleep_until};

use super::fault::FaultStep;
use super::hosts::{HostEvent, HostState, Hosts};
use super::measurements::{LeftHost, LostHost, Measurements};
use super::options::{DeployProcedure, RunOptions};
use super::phase_log::{LOAD_PHASE, Machine, PhaseLog};
use super::placement::{Placement, choose_host};
use super::progress::{print_count, print_second, start_phase};
use super::store::Store;
use crate::control::{ActorState, Command, Notice, Setup};
use crate::metrics::list_window_boundaries;
use crate::schedule::Schedule;

/// The time that hosts get to start their actors.
const START_DELAY: Duration = Duration::from_millis(500);
const LOCAL_IDLE_TIMEOUT: Duration = Duration::from_secs(900);
/// A cluster that other clients use never becomes idle.
const SHARED_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The host that `--deploy` replaces.
const DEPLOYED_HOST: usize = 0;
/// The report keeps this many warnings. Standard error has all.
const MAX_WARNING_COUNT: usize = 20;
/// The tickets of a second are printed this much later, when most have been reported.
const PRINT_DELAY_S: f64 = 3.0;

pub struct Coordinator<'a> {
    options: &'a RunOptions,
    schedule: &'a Schedule,
    setup: Setup,
    hosts: &'a mut Hosts,
    store: Option<&'a Store>,
    measurements: &'a mut Measurements,
    phase_log: PhaseLog,
    placement: Placement,
    /// For each actor that is being recovered, its index in `measurements.lost_hosts`.
    recovering_actors: BTreeMap<u32, usize>,
    /// The latest host that joined during the load, until it succeeds one that leaves.
    spare_host: Option<usize>,
    /// The prefetches of `--deploy` that have not completed.
    pending_prefetch_count: usize,
    /// Time 0 of the schedule.
    start: Instant,
    progress: ProgressBar,
    progress_count: u32,
    /// The hosts that have not answered the current command.
    pending_hosts: Vec<usize>,
}

fn build_setup_command(setup: &Setup, host: usize) -> Command {
    Command::Setup(Box::new(Setup { host_index: host as u32, ..setup.clone() }))
}

impl<'a> Coordinator<'a> {
    pub fn new(
        options: &'a RunOptions,
        schedule: &'a Schedule,
        setup: Setup,
        hosts: &'a mut Hosts,
        store: Option<&'a Store>,
        measurements: &'a mut Measurements,
    ) -> Self {
        Self {
            options,
            schedule,
            setup,
            hosts,
            store,
            phase_log: measurements.time_samples.phase_log.clone(),
            measurements,
            placement: Placement::new(schedule),
            recovering_actors: BTreeMap::new(),
            spare_host: None,
            pending_prefetch_count: 0,
            start: Instant::now(),
            progress: ProgressBar::hidden(),
            progress_count: 0,
            pending_hosts: Vec::new(),
        }
    }

    pub async fn run_phases(mut self, faults: &[FaultStep]) -> Result<()> {
        let (setup, actor_count) = (self.setup.clone(), self.schedule.get_actor_count());
        self.run_command(|host| build_setup_command(&setup, host)).await?;
        let seeding_start = Instant::now();
        if !setup.reuses_databases {
            self.run_database_phase("seeding", actor_count, |_| Command::Seed).await?;
        }
        self.wait_for_store("replication").await?;
        self.run_database_phase("opening", actor_count, |_| Command::Open).await?;
        self.wait_for_store("downloads").await?;
        let mut archived_store = None;
        if let Some(store) = self.store {
            self.begin_phase("archiving", 0);
            archived_store = store.take_first_point().await?.then_some(store);
        }
        self.begin_phase("syncing", 0);
        self.run_command(|_| Command::Sync).await?;
        self.measurements.seeding_time = seeding_start.elapsed();

        self.hosts.set_loss_timeout(self.options.host_timeout);
        self.generate_load(faults).await?;
        self.hosts
            .list_hosts(HostState::Joining)
            .into_iter()
            .for_each(|host| self.hosts.disconnect_host(host));
        self.begin_phase("stopping", 0);
        self.run_command(|_| Command::Stop).await?;
        self.hosts.set_loss_timeout(None);
        if let Some(store) = archived_store {
            let start =
                SystemTime::UNIX_EPOCH + Duration::from_secs_f64(self.measurements.start_unix_s);
            match store.describe_archive(start..start + self.schedule.workload.duration).await {
                Ok(report) => self.measurements.archive = Some(report),
                Err(error) => self.add_warning(format!("cannot list the archive: {error:#}")),
            }
        }
        if let Some(store) = self.store.filter(|_| self.options.cluster.is_none()) {
            self.begin_phase("restarting nodes", 0);
            self.measurements.store_restart_time = store.restart_nodes().await?;
        }
        let executed_count: u64 =
            self.placement.iter_states().map(|state| state.outcomes.arrival_count).sum();
        let recorded_count: u64 = self
            .measurements
            .windows
            .values()
            .map(|window| window.ticket.get_count() + window.heavy.get_count())
            .sum();
        let has_lost_host = !self.measurements.lost_hosts.is_empty();
        ensure!(
            recorded_count == executed_count || (has_lost_host && recorded_count < executed_count),
            "{executed_count} arrivals were scheduled, but {recorded_count} latencies were recorded"
        );
        self.measurements.interrupted_count = executed_count - recorded_count;

        let verification_start = Instant::now();
        let mut shares = vec![Vec::new(); self.hosts.get_host_count()];
        let connected_hosts = self.hosts.list_hosts(HostState::Active);
        let percent = u64::from(self.options.verify_percent);
        // An even selection, which starts with actor 0.
        let is_selected = |state: &&ActorState| u64::from(state.actor) * percent % 100 < percent;
        for state in self.placement.iter_states().filter(is_selected) {
            let initial_host = self.schedule.get_initial_host(state.actor) as usize;
            shares[choose_host(self.schedule, state.actor, initial_host, &connected_hosts)]
                .push(state.clone());
        }
        let selected_count = shares.iter().map(Vec::len).sum::<usize>() as u32;
        let take_share = |host: usize| Command::Verify(std::mem::take(&mut shares[host]));
        self.run_database_phase("verifying", selected_count, take_share).await?;
        self.measurements.checked_count = selected_count;
        self.measurements.verification_time = verification_start.elapsed();
        Ok(())
    }

    fn begin_phase(&mut self, name: &'static str, length: u64) {
        self.phase_log.start_phase(name, Instant::now().into());
        self.start_progress(name, length);
    }

    fn start_progress(&mut self, name: &'static str, length: u64) {
        self.progress.finish_and_clear();
        self.progress = start_phase(name, length);
    }

    /// Sends each host its command and waits until all have answered.
    async fn run_command(
        &mut self,
        mut create_command: impl FnMut(usize) -> Command,
    ) -> Result<()> {
        self.pending_hosts = self.hosts.list_hosts(HostState::Active);
        for &host in &self.pending_hosts {
            self.hosts.send_command(host, create_command(host));
        }
        let host_count = self.pending_hosts.len();
        while !self.pending_hosts.is_empty() {
            self.handle_next_notice().await?;
            if self.pending_hosts.len() <= host_count / 10 {
                self.phase_log.record_tail_start();
            }
        }
        Ok(())
    }

    /// Runs a command that processes `actor_count` databases.
    async fn run_database_phase(
        &mut self,
        name: &'static str,
        actor_count: u32,
        create_command: impl FnMut(usize) -> Command,
    ) -> Result<()> {
        self.begin_phase(name, actor_count.into());
        self.progress_count = 0;
        self.run_command(create_command).await?;
        let processed_count = self.progress_count;
        ensure!(
            processed_count == actor_count,
            "{name} covered {processed_count} of {actor_count} databases"
        );
        Ok(())
    }

    async fn wait_for_store(&mut self, phase_name: &'static str) -> Result<()> {
        let Some(store) = self.store else { return Ok(()) };
        self.begin_phase(phase_name, 0);
        let is_shared = self.options.cluster.is_some();
        let limit = if is_shared { SHARED_IDLE_TIMEOUT } else { LOCAL_IDLE_TIMEOUT };
        if !store.wait_until_idle(limit, &self.phase_log).await? {
            self.add_warning(format!("the store was not complete and idle within {limit:?}"));
        }
        Ok(())
    }

    async fn generate_load(&mut self, faults: &[FaultStep]) -> Result<()> {
        let (schedule, store) = (self.schedule, self.store);
        let total_s = Duration::from_nanos(schedule.end_ns).as_secs();
        self.start_progress("running", total_s);
        let start = Instant::now() + START_DELAY;
        self.start = start;
        let (load_start, load_end) =
            (start + schedule.workload.warmup, start + Duration::from_nanos(schedule.end_ns));
        for (name, time) in [("warm-up", start), (LOAD_PHASE, load_start), ("draining", load_end)] {
            self.phase_log.start_phase(name, time.into());
        }
        let unix_time = SystemTime::UNIX_EPOCH.elapsed()? + START_DELAY + schedule.workload.warmup;
        self.measurements.start_unix_s = unix_time.as_secs_f64();
        for host in 0..self.hosts.get_host_count() {
            self.hosts
                .send_command(host, Command::Start { delay: START_DELAY, elapsed: Duration::ZERO });
        }
        let (mut samples, mut cluster_samples) = (Vec::new(), Vec::new());
        let sample_store = async {
            for time_ns in list_window_boundaries(schedule) {
                let Some(store) = store else { break };
                sleep_until(start + Duration::from_nanos(time_ns)).await;
                store.check_processes().await?;
                samples.push(store.take_load_sample().await?);
            }
            Ok(())
        };
        // Faults on a cluster of --cluster come from outside, so only its status shows them.
        let shared_store = store.filter(|_| self.options.cluster.is_some());
        let sample_cluster = async {
            if let Some(store) = shared_store {
                store.sample_cluster(load_start, load_end, &mut cluster_samples).await;
            }
            Ok(())
        };
        let apply_faults = async {
            let Some(store) = store else { return Ok(Vec::new()) };
            store.apply_faults(faults, load_start).await
        };
        let route_actors = async {
            let mut deploy_time = self.options.deploy.map(|it| load_start + it);
            let mut next_printed_second = 0;
            while self.placement.has_running_actors()
                || !self.hosts.list_hosts(HostState::Leaving).is_empty()
            {
                self.handle_next_notice().await?;
                // Hosts report each second, so the deploy starts at most that much later.
                if deploy_time.take_if(|time| Instant::now() >= *time).is_some() {
                    self.start_deploy();
                }
                self.progress.set_position(start.elapsed().as_secs().min(total_s));
                let elapsed_s = self.convert_to_timeline(Instant::now());
                if self.must_print_progress()
                    && (next_printed_second as f64) < schedule.workload.duration.as_secs_f64()
                    && elapsed_s > next_printed_second as f64 + PRINT_DELAY_S
                {
                    print_second(&self.measurements.windows, next_printed_second);
                    next_printed_second += 1;
                }
            }
            Ok(())
        };
        let result = tokio::try_join!(apply_faults, sample_store, sample_cluster, route_actors);
        self.measurements.store_samples = samples;
        self.measurements.cluster_samples = cluster_samples;
        self.measurements.node_restarts = result?.0;
        Ok(())
    }

    /// Returns whether a log has to show the progress of a run on separate machines.
    fn must_print_progress(&self) -> bool {
        self.options.listen.is_some() && self.progress.is_hidden()
    }

    async fn handle_next_notice(&mut self) -> Result<()> {
        let is_running =
            self.measurements.start_unix_s > 0.0 && self.placement.has_running_actors();
        let (host, notice) = match self.hosts.receive_event(is_running).await? {
            (host, HostEvent::Joined) => {
                self.hosts.send_command(host, build_setup_command(&self.setup, host));
                return Ok(());
            }
            (host, HostEvent::Notice(notice)) => (host, notice),
            (host, HostEvent::Lost { last_notice_time }) => {
                return self.recover_actors(host, last_notice_time);
            }
        };
        let measurements = &mut *self.measurements;
        match notice {
            Notice::Description(description) => {
                if !measurements.descriptions.contains(&description) {
                    measurements.descriptions.push(description);
                }
            }
            Notice::Progress => {
                self.progress_count += 1;
                self.progress.inc(1);
                self.phase_log.count_database(Machine::Host(host));
                if self.must_print_progress() {
                    print_count(&self.progress);
                }
            }
            Notice::Done => self.handle_done(host),
            Notice::Leaving if is_running => self.start_leave(host),
            Notice::Leaving => {}
            Notice::Prefetched { actor } => {
                self.hosts.send_command(DEPLOYED_HOST, Command::Release { actor });
                self.pending_prefetch_count -= 1;
                if self.pending_prefetch_count == 0 {
                    self.hosts.send_command(DEPLOYED_HOST, Command::Leave);
                }
            }
            Notice::Outcomes(actors) => {
                for (actor, outcomes) in actors {
                    self.placement.update_outcomes(actor, outcomes);
                }
            }
            Notice::Recovered { actor } => {
                if let Some(index) = self.recovering_actors.remove(&actor) {
                    self.measurements.lost_hosts[index].recovered_s =
                        self.convert_to_timeline(Instant::now());
                }
            }
            Notice::Windows(windows) => {
                measurements.merge_windows(host, windows, self.options.period_s)
            }
            Notice::Traces(traces) => measurements.time_samples.traces.extend(traces),
            Notice::Probe(probe) => measurements.time_samples.probes.push((host, probe)),
            Notice::Sample(sample) => {
                let process_index = self.hosts.get_process_index(host);
                measurements.host_samples.entry(process_index).or_default().push(sample)
            }
            Notice::Handoff { destination, state } => {
                let is_displaced = destination as usize == host;
                let mut destination = destination as usize;
                if is_displaced {
                    let left_host = self.get_left_host(host);
                    left_host.actor_count += 1;
                    destination = left_host.successor.unwrap_or(host);
                } else {
                    measurements.cross_host_move_count += 1;
                }
                let connected_hosts = self.hosts.list_hosts(HostState::Active);
                ensure!(!connected_hosts.is_empty(), "every host is lost or has left");
                let destination =
                    choose_host(self.schedule, state.actor, destination, &connected_hosts);
                self.placement.move_actor(&state, destination);
                self.hosts.send_command(destination, Command::Adopt { state, is_displaced });
            }
            Notice::Finished(state) => {
                self.phase_log.record_activity(Machine::Host(host), true);
                self.placement.finish_actor(state)
            }
            Notice::Peaks { rss_bytes, backlog_bytes } => {
                measurements.peak_rss_bytes = measurements.peak_rss_bytes.max(rss_bytes);
                measurements.peak_backlog_bytes =
                    measurements.peak_backlog_bytes.max(backlog_bytes);
            }
            Notice::Mismatch { actor, reason } => {
                drop(measurements.mismatches.insert(actor, reason))
            }
            Notice::Warning(warning) => self.add_warning(format!("host {host}: {warning}")),
            Notice::Failed(_) | Notice::Usage(_) => unreachable!("Hosts handles this notice"),
        }
        Ok(())
    }

    fn handle_done(&mut self, host: usize) {
        match self.hosts.get_state(host) {
            Some(HostState::Joining) => {
                let start = Command::Start { delay: Duration::ZERO, elapsed: self.start.elapsed() };
                self.hosts.send_command(host, start);
                self.hosts.set_state(host, HostState::Active);
                self.spare_host = Some(host);
                self.progress.suspend(|| eprintln!("host {host} has joined"));
            }
            Some(HostState::Leaving) => {
                self.get_left_host(host).end_s = self.convert_to_timeline(Instant::now());
                self.hosts.disconnect_host(host);
            }
            _ => {
                self.phase_log.record_activity(Machine::Host(host), true);
                self.pending_hosts.retain(|&pending| pending != host)
            }
        }
    }

    fn start_leave(&mut self, host: usize) {
        if self.hosts.get_state(host) == Some(HostState::Active) {
            let successor = self.spare_host.take().filter(|spare| *spare != host);
            self.record_leave(host, successor);
            self.hosts.send_command(host, Command::Leave);
        }
    }

    fn start_deploy(&mut self) {
        let successor = self.options.hosts as usize;
        self.record_leave(DEPLOYED_HOST, Some(successor));
        if self.options.deploy_procedure == DeployProcedure::Prefetch {
            for state in self.placement.list_running_actors(DEPLOYED_HOST) {
                self.hosts.send_command(successor, Command::Prefetch { actor: state.actor });
                self.pending_prefetch_count += 1;
            }
        }
        if self.pending_prefetch_count == 0 {
            self.hosts.send_command(DEPLOYED_HOST, Command::Leave);
        }
    }

    fn record_leave(&mut self, host: usize, successor: Option<usize>) {
        self.hosts.set_state(host, HostState::Leaving);
        let start_s = self.convert_to_timeline(Instant::now());
        let left_host = LeftHost { host, successor, actor_count: 0, start_s, end_s: start_s };
        self.measurements.left_hosts.push(left_host);
    }

    fn get_left_host(&mut self, host: usize) -> &mut LeftHost {
        let mut left_hosts = self.measurements.left_hosts.iter_mut();
        left_hosts.rfind(|left| left.host == host).expect("the host is leaving")
    }

    /// Returns the seconds from the end of the warm-up to `time`.
    fn convert_to_timeline(&self, time: Instant) -> f64 {
        let warmup_ms = self.schedule.workload.warmup.as_millis() as f64;
        ((time - self.start).as_millis() as f64 - warmup_ms) / 1000.0
    }

    /// Spreads the running actors of `lost_host` over the other hosts.
    fn recover_actors(&mut self, lost_host: usize, last_notice_time: Instant) -> Result<()> {
        self.pending_hosts.retain(|&pending| pending != lost_host);
        let connected_hosts = self.hosts.list_hosts(HostState::Active);
        ensure!(!connected_hosts.is_empty(), "every host is lost");
        let states = self.placement.list_running_actors(lost_host);
        let (actor_count, detected_s) = (states.len(), self.convert_to_timeline(Instant::now()));
        for state in states {
            let host = choose_host(self.schedule, state.actor, lost_host, &connected_hosts);
            self.recovering_actors.insert(state.actor, self.measurements.lost_hosts.len());
            self.placement.move_actor(&state, host);
            self.hosts.send_command(host, Command::Recover(state));
        }
        self.measurements.lost_hosts.push(LostHost {
            host: lost_host,
            actor_count,
            last_notice_s: self.convert_to_timeline(last_notice_time),
            detected_s,
            recovered_s: detected_s,
        });
        self.add_warning(format!("host {lost_host} is lost; its {actor_count} actors move"));
        Ok(())
    }

    fn add_warning(&mut self, warning: String) {
        self.progress.suspend(|| eprintln!("warning: {warning}"));
        if self.measurements.warnings.len() < MAX_WARNING_COUNT {
            self.measurements.warnings.push(warning);
        }
    }
}
