//! Times a workload against its floor.

use std::{
    cell::Cell,
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    fmt,
    ops::Range,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use anyhow::{bail, ensure};
use gridspan_model::{
    ChunkSet, Network, Priority, Role, Site,
    job::{self, Operator, Origin, Output},
    status::{Note, Outcome},
    workload::{self, Event, Geometry, Workload},
};
use gridspan_nemesis::Phase;
use gridspan_planner::{Footprint, InitialState};
use gridspan_protocol::request::{Request, Response};

use crate::{
    hardware::Hardware,
    job::{Outputs, SimulatedJob, arranged, crop, describe},
    timeline::Timeline,
    totals::{CpuTime, SiteTotals, Totals, Transfers},
    world::{Shape, Trace, World},
};

/// For the leaders to be elected and the nodes to join.
const WARM_UP: Duration = Duration::from_secs(5);
/// A night that takes this many floors, and a minute, is taken never to end.
const MOST_FLOORS: f64 = 10.0;
/// What a gateway reads ahead by default, if its disk has about 100 GB free.
const BUFFER_BYTES: u64 = 32 << 30;
/// Nodes with machines of their own still fetch a job's files in groups of this size, for speed.
const NODES_PER_HOST: u32 = 32;
/// How often in a floor the unsaved work is counted.
const SAMPLES: f64 = 500.0;

/// The measurements of one simulated run of a workload. Times are in seconds since the job was
/// submitted.
pub struct Night {
    pub makespan_s: f64,
    pub floor_s: f64,
    /// What longest first takes, knowing every cost and speed, with free links and no faults. Unlike
    /// the floor it counts unequal chunks whole, but a cleverer schedule may beat it.
    pub longest_first_s: f64,
    /// What `gridspan plan` would have said, if an earlier run had measured the job.
    pub forecast_s: Option<f64>,
    /// How long `gridspan stage` took beforehand.
    pub staging_s: Option<f64>,
    /// Bytes on the wide area in the pause before it, as a multiple of the survey.
    pub surveys_in_pause: f64,
    pub sites: Vec<SiteNight>,
    /// Bytes on the wide area by priority, as multiples of the survey.
    pub traffic: Vec<(Priority, f64)>,
    /// Of the partials that nodes fetched from each other.
    pub bytes_between_nodes: u64,
    /// What all replicas wrote of partials and slices, and of tiles and results.
    pub partial_bytes_written: u64,
    pub result_bytes_written: u64,
    /// The partials that sites sent to replicas, and those that replicas copied from each other.
    pub uploads: Transfers,
    pub copies: Transfers,
    pub last_upload_s: f64,
    /// The slices that owners fetched, and the tiles that reducers copied.
    pub slices: Transfers,
    pub tiles: Transfers,
    /// Each lane's part of its capacity that was used, the fullest first.
    pub lanes: Vec<(Site, Site, f64)>,
    /// The real processor time that the busiest gateway's and replica's state machines took.
    pub gateway: Option<CpuTime>,
    pub replica: Option<CpuTime>,
    /// And that of the plans, which have a thread of their own.
    pub planner: Option<CpuTime>,
    /// From a site leader's death or freeze until another gateway leads.
    pub longest_takeover_s: Option<f64>,
    pub notes: Vec<Note>,
    pub job_record: gridspan_model::status::JobRecord,
    pub timeline: Timeline,
}

/// What one site did in a [`Night`].
pub struct SiteNight {
    pub site: Site,
    pub chunks: u64,
    pub repeated: u64,
    /// What the floor's schedule gives it.
    pub ideal_chunks: u64,
    pub first_s: f64,
    pub last_s: f64,
    pub utilisation: f64,
    /// The most work that losing the site would ever have cost, as time at its mean rate.
    pub most_unsaved_s: f64,
    /// What left it for replicas, whether made there or relayed.
    pub result_bytes_out: f64,
}

impl Night {
    /// The workload's first run. Timing the decisions slows the simulation.
    pub fn simulate(
        workload: &Workload,
        seed: u64,
        trace: Trace,
        times_decisions: bool,
    ) -> anyhow::Result<Self> {
        let once = Workload { runs: 1, ..workload.clone() };
        Ok(Self::simulate_runs(&once, seed, trace, times_decisions)?.remove(0))
    }

    /// All its runs, back to back. Those after the first are judged against the warm floor.
    pub fn simulate_runs(
        workload: &Workload,
        seed: u64,
        trace: Trace,
        times_decisions: bool,
    ) -> anyhow::Result<Vec<Self>> {
        Self::simulate_with(workload, seed, trace, times_decisions, Caching::default())
    }

    pub fn simulate_with(
        workload: &Workload,
        seed: u64,
        trace: Trace,
        times_decisions: bool,
        caching: Caching,
    ) -> anyhow::Result<Vec<Self>> {
        Self::simulate_on(Hardware::default(), workload, seed, trace, times_decisions, caching)
    }

    pub fn simulate_on(
        hardware: Hardware,
        workload: &Workload,
        seed: u64,
        trace: Trace,
        times_decisions: bool,
        caching: Caching,
    ) -> anyhow::Result<Vec<Self>> {
        ensure!(
            hardware.is_sound(),
            "the machines' nodes, cables and cores must be above 0, and the stolen part under 0.5"
        );
        let caching = Caching { is_staged: caching.is_staged || workload.survey.staged, ..caching };
        let mut topology = workload.topology.clone();
        hardware.limit_gateways(&mut topology);
        let nodes_per_host = match hardware.nodes_per_machine {
            1 => NODES_PER_HOST,
            nodes => nodes,
        };
        let shape = Shape { topology, nodes_per_host, buffer_bytes: BUFFER_BYTES };
        let mut world = World::new(seed, shape, trace);
        world.set_hardware(hardware);
        world.edited = workload.model.changing();
        let from_start = workload.events.iter().filter(|event| is_from_start(event));
        let from_start =
            from_start.map(|event| (world.apply(event.action.clone(), None), event.for_s));
        let from_start: Vec<_> = from_start.collect();
        world.run_for(WARM_UP);
        world.faults.backups.push(world.disks.clone());
        caching.give_caches(&mut world, workload)?;
        let staging =
            caching.is_staged.then(|| world.stage(&Rc::new(job(workload, seed, 0, None))));
        for (fault, for_s) in from_start {
            if let Some(seconds) = for_s {
                world.after(Duration::from_secs_f64(seconds), move |world| world.undo(fault));
            }
        }
        let floor = if caching.has_rough_floor {
            gridspan_floor::rough_floor
        } else {
            gridspan_floor::floor
        };
        let cold_floor = floor(workload)?;
        let run = |run| {
            world.totals.wide_bytes.clear();
            world.run_for(Duration::from_secs_f64(if run > 0 { caching.pause_s } else { 0.0 }));
            let surveys_in_pause =
                world.totals.wide_bytes.values().sum::<f64>() / workload.survey.bytes() as f64;
            world.totals = Totals::new(workload.topology.sites.len());
            world.totals.cpu_time = times_decisions.then(Default::default);
            world.net.reset_counters();
            let is_first = run == 0;
            let mut job = job(workload, seed, run, workload.survey.draw_batch(seed, run));
            if caching.knows_costs {
                let costs_s = Vec::from_iter((0..job.work.chunks()).map(|it| job.seconds(it)));
                Arc::make_mut(&mut job.work).costs =
                    Some(gridspan_model::cost::Costs::from_figures(&costs_s));
            }
            let is_cold = is_first && !caching.is_staged;
            let staging_s = staging.filter(|_| is_first).map(|time| time.as_secs_f64());
            let night =
                Self::run(&mut world, workload, job, is_first, is_cold, cold_floor.clone())?;
            Ok(Self { staging_s, surveys_in_pause, ..night })
        };
        (0..workload.runs).map(run).collect()
    }

    fn run(
        world: &mut World,
        workload: &Workload,
        job: SimulatedJob,
        is_first: bool,
        is_cold: bool,
        cold_floor: gridspan_floor::Floor,
    ) -> anyhow::Result<Self> {
        let (job, site, began) = (Rc::new(job), world.site_index(workload.model.at), world.now);
        let forecast_s = forecast_s(world, workload, &job);
        // The caches may still be warming with an earlier batch, or with the whole survey.
        world.jobs.retain(|earlier| earlier.work.survey != job.work.survey);
        world.jobs.push(job.clone());
        world.submit_and_wait(site, job.clone());
        watch_unsaved(world, job.clone(), Duration::from_secs_f64(cold_floor.seconds / SAMPLES));
        let events = workload.events.iter().filter(|event| is_first && !is_from_start(event));
        let unfired = Rc::new(Cell::new(events.clone().count()));
        events.for_each(|event| schedule(world, event.clone(), unfired.clone()));

        let limit = Duration::from_secs_f64(cold_floor.seconds * MOST_FLOORS + 60.0);
        let ended = world.run_until(limit, |world| world.clients.endings.contains_key(&job.name));
        ensure!(ended, "the job never ended: {:#?}", world.clients.job_record.progress);
        let (end, outcome) = world.clients.endings[&job.name].clone();
        let Outcome::Saved(_) = outcome else { bail!("the job ended as {outcome:?}") };
        ensure!(unfired.get() == 0, "{} events never fired", unfired.get());
        world.ask(site, Request::JobRecord(job.name.clone()), |world, response| {
            if let Response::Job(status) = response {
                world.clients.job_record = status.job_record;
            }
        });
        world.run_for(Duration::from_secs(1));
        let mut staged = workload.clone();
        staged.survey.staged = true;
        let floor = match (is_first, is_cold) {
            (_, true) => cold_floor,
            (true, false) => gridspan_floor::floor(&staged)?,
            (false, _) => gridspan_floor::warm_floor(workload)?,
        };
        let longest_first_s = longest_first_s(workload, &job);
        Ok(Self { forecast_s, longest_first_s, ..Self::of(world, workload, &floor, began..end) })
    }

    fn of(
        world: &World,
        workload: &Workload,
        floor: &gridspan_floor::Floor,
        span: Range<Duration>,
    ) -> Self {
        let since_submit = |time: Duration| time.saturating_sub(span.start).as_secs_f64();
        let makespan_s = since_submit(span.end);
        let sites = world.topology.sites.iter().zip(&world.totals.sites).map(|(spec, totals)| {
            let SiteTotals { chunks, repeated, busy, first_start, last_end, most_unsaved, .. } =
                *totals;
            let share = floor.shares.get(&spec.name).copied().unwrap_or(0.0);
            SiteNight {
                site: spec.name,
                chunks,
                repeated,
                ideal_chunks: (share * workload.survey.chunks_of_a_run() as f64).round() as u64,
                first_s: since_submit(first_start.unwrap_or_default()),
                last_s: since_submit(last_end),
                result_bytes_out: (world.net.lanes.iter())
                    .filter(|lane| lane.spec.from == spec.name)
                    .map(|lane| lane.result_bytes)
                    .sum(),
                most_unsaved_s: makespan_s * most_unsaved as f64 / chunks.max(1) as f64,
                utilisation: busy.as_secs_f64() / (makespan_s * spec.total_slots().max(1) as f64),
            }
        });
        let survey = workload.survey.bytes() as f64;
        let lanes = world.net.lanes.iter().map(|lane| {
            (
                lane.spec.from,
                lane.spec.to,
                (lane.carried_bytes - lane.counted_from) / (lane.spec.mbit * 125e3 * makespan_s),
            )
        });
        let mut lanes: Vec<_> = lanes.collect();
        lanes.sort_by(|a, b| b.2.total_cmp(&a.2));
        let busiest = |role| {
            let all = world
                .with_role(role)
                .into_iter()
                .filter_map(|pid| world.totals.cpu_time.as_ref()?.get(&pid));
            all.copied().max_by_key(|cpu_time| cpu_time.total)
        };
        Self {
            makespan_s,
            floor_s: floor.seconds,
            longest_first_s: 0.0,
            forecast_s: None,
            staging_s: None,
            surveys_in_pause: 0.0,
            sites: sites.collect(),
            traffic: world
                .totals
                .wide_bytes
                .iter()
                .map(|(&p, bytes)| (p, bytes / survey))
                .collect(),
            bytes_between_nodes: world.totals.bytes_between_nodes,
            partial_bytes_written: world.totals.partial_bytes_written,
            result_bytes_written: world.totals.result_bytes_written,
            uploads: world.totals.uploads,
            copies: world.totals.copies,
            last_upload_s: since_submit(world.totals.last_upload),
            slices: world.totals.slices,
            tiles: world.totals.tiles,
            lanes,
            gateway: busiest(Role::Gateway),
            replica: busiest(Role::Replica),
            planner: world.totals.planning,
            longest_takeover_s: world.totals.longest_takeover.map(|time| time.as_secs_f64()),
            notes: world.clients.job_record.notes.clone(),
            job_record: world.clients.job_record.clone(),
            timeline: world.totals.timeline.clone(),
        }
    }

    pub fn ratio(&self) -> f64 {
        self.makespan_s / self.floor_s
    }

    /// Over the floor or longest first, whichever takes longer.
    pub fn ratio_to_reference(&self) -> f64 {
        self.makespan_s / self.floor_s.max(self.longest_first_s)
    }

    pub fn last_chunk_s(&self) -> f64 {
        self.sites.iter().map(|site| site.last_s).fold(0.0, f64::max)
    }

    pub fn wide_surveys(&self) -> f64 {
        self.traffic.iter().map(|(_, surveys)| surveys).sum()
    }
}

/// How large the sites' caches are, and whether the survey is staged before the first run.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Caching {
    /// Give each site a cache of this part of its share of the survey [default: room for all of it]
    #[arg(long, value_name = "PART")]
    pub cache_size: Option<f64>,
    /// Stage the survey before the first run
    #[arg(long = "stage")]
    pub is_staged: bool,
    /// Leave the links idle for this long between runs
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
    pub pause_s: f64,
    /// Tell each job what its chunks cost, as `gridspan run --costs` does
    #[arg(long = "costs")]
    pub knows_costs: bool,
    /// Judge a first run by a lower floor, which leaves out the model and the outputs and is quick to find
    #[arg(long = "rough-floor")]
    pub has_rough_floor: bool,
}

impl Caching {
    /// A single run has no use for a cache, and is quicker to simulate without.
    fn give_caches(self, world: &mut World, workload: &Workload) -> anyhow::Result<()> {
        if workload.runs > 1 || self.is_staged {
            let shares = gridspan_floor::warm_floor(workload)?.shares;
            for (index, site) in workload.topology.sites.iter().enumerate() {
                let share = shares.get(&site.name).copied().unwrap_or(0.0);
                let part = self.cache_size.map_or(2.0, |size| size * share);
                world.give_cache(index, (part * workload.survey.bytes() as f64) as u64);
            }
        }
        Ok(())
    }
}

fn longest_first_s(workload: &Workload, job: &SimulatedJob) -> f64 {
    let mut costs_s: Vec<f64> = (0..job.work.chunks()).map(|chunk| job.seconds(chunk)).collect();
    costs_s.sort_by(|a, b| b.total_cmp(a));
    // Each site's speed, and when its slots come free.
    let sites = workload.topology.sites.iter().map(|site| {
        (site.speed, BinaryHeap::from(vec![Reverse(Duration::ZERO); site.total_slots() as usize]))
    });
    let mut sites: Vec<_> = sites.collect();
    let ends = costs_s.into_iter().map(|cost_s| {
        let ends = sites.iter_mut().filter_map(|(speed, free)| {
            Some((free.peek()?.0 + Duration::from_secs_f64(cost_s / *speed), free))
        });
        let (end, free) = ends.min_by_key(|(end, _)| *end).expect("some site has slots");
        free.pop();
        free.push(Reverse(end));
        end
    });
    ends.max().unwrap_or_default().as_secs_f64()
}

fn forecast_s(world: &World, workload: &Workload, job: &SimulatedJob) -> Option<f64> {
    let earlier = world.clients.job_record.measurements.clone()?;
    let sites = workload.topology.sites.iter().filter_map(|site| {
        Some((site.name, (site.total_slots(), *earlier.paces.get(&site.name)?)))
    });
    let initial = InitialState {
        network: Network::clone(&world.net.view(world.site_index(workload.model.at))),
        chunk_bytes: job.work.mean_chunk_bytes(),
        output_bytes: earlier.output_bytes,
        returned_bytes: Footprint::of(&job.work, earlier.output_bytes).returned_bytes(),
        sources: job.work.sources(),
        files: (workload.model.at, job.work.file_bytes()),
        sites: sites.collect(),
        overhead_s: earlier.overhead_s,
        costs: earlier.costs,
        cached: earlier.cached,
    };
    Some(initial.plan().finish_s)
}

/// Each run has a new model.
fn job(workload: &Workload, seed: u64, run: u32, batch: Option<ChunkSet>) -> SimulatedJob {
    let holdings =
        workload.holdings().into_iter().map(|(site, span)| (site, span.end - span.start));
    let boxes = workload.model_geometry();
    let model = Some((workload.model.at, boxes.cells()));
    let mut work = describe(0, holdings, workload.survey.chunk_bytes(), model, None);
    let own = Arc::make_mut(&mut work);
    own.survey = arranged(&own.survey, batch.as_ref(), workload.order(batch.as_ref()));
    if let Origin::Exported(model) = &mut own.files[0].origin {
        model.stamp = run.into();
    }
    if boxes.is_cropped() {
        crop(own, boxes);
    }
    own.series = workload.model.edit.map(|_| format!("night-{seed}"));
    let cell = if workload.image.dtype.bytes() == 4 { job::Cell::F32 } else { job::Cell::F64 };
    own.output = Output::Cells {
        operator: Operator::Sum,
        cell,
        cells: workload.image_geometry().cells(),
        windows: true,
    };
    SimulatedJob {
        name: format!("night-{seed}/{run}"),
        priority: 0,
        work,
        compute: workload.compute.clone(),
        crop: Some(boxes).filter(Geometry::is_cropped),
        outputs: Outputs::Sized(workload.image, workload.map),
        doomed: BTreeSet::new(),
    }
}

fn watch_unsaved(world: &mut World, job: Rc<SimulatedJob>, period: Duration) {
    if world.clients.endings.contains_key(&job.name) {
        return;
    }
    Timeline::record(world);
    if gridspan_model::xp("UP") > 0.0 && world.totals.timeline.len() % 10 == 0 {
        let (mut all, mut most, mut busy) = (0, 0, 0);
        for process in &world.processes {
            if let crate::process::Program::Node(node) = &process.program {
                all += node.held_bytes(); most = most.max(node.held_bytes()); busy += node.busy_slots();
            }
        }
        let t = &world.totals;
        let tree = job.tree();
        let on: ChunkSet = world.disks.values().flat_map(|disk| disk.partials.keys()).map(|&(_, p)| tree.span(p)).collect();
        let (mut any, mut two) = (ChunkSet::default(), ChunkSet::default());
        for disk in world.disks.values() {
            let here: ChunkSet = disk.partials.keys().map(|&(_, p)| tree.span(p)).collect();
            two.extend(any.shared_with(&here).ranges());
            any.extend(here.ranges());
        }
        eprintln!("AT {:.0} busy {busy} computed {} delivered {} saved {:?} nodesGB {:.2} mostMB {} up {} copies {} slices {} tiles {} wide {:?}", world.now.as_secs_f64(), t.sites.iter().map(|s| s.chunks).sum::<u64>(), on.count(), two.count(), all as f64 / 1e9, most / 1000000, t.uploads, t.copies, t.slices, t.tiles, Vec::from_iter(t.wide_bytes.values().map(|b| (b / 1e9) as u64)));
    }
    let tree = job.tree();
    for (index, site) in world.totals.sites.iter_mut().enumerate() {
        let elsewhere = world.disks.iter().filter(|(pid, _)| world.processes[**pid].site != index);
        let partials = elsewhere.flat_map(|(_, disk)| disk.partials.keys());
        let saved: ChunkSet = partials.map(|&(_, partial)| tree.span(partial)).collect();
        site.computed = std::mem::take(&mut site.computed).without(&saved);
        site.most_unsaved = site.most_unsaved.max(site.computed.count());
    }
    world.after(period, move |world| watch_unsaved(world, job, period));
}

fn is_from_start(event: &Event) -> bool {
    event.when == Some(workload::Phase::Start)
}

fn schedule(world: &mut World, event: Event, unfired: Rc<Cell<usize>>) {
    let Event { at_s, when, action, for_s } = event;
    let fire = move |world: &mut World| {
        unfired.set(unfired.get() - 1);
        world.apply(action, for_s.map(Duration::from_secs_f64));
    };
    match when {
        Some(workload::Phase::Reduce) => world.upon(Phase::Reduce, fire),
        Some(workload::Phase::Save) => world.upon(Phase::Save, fire),
        _ => world.after(Duration::from_secs_f64(at_s.unwrap_or(0.0)), fire),
    }
}

impl fmt::Display for Night {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        /// Enough to show the narrowest cut.
        const LANES_SHOWN: usize = 8;
        let Self { makespan_s, floor_s, .. } = self;
        writeln!(f, "makespan {makespan_s:.2} s, floor {floor_s:.2} s, ratio {:.3}", self.ratio())?;
        writeln!(f, "longest first with free links: {:.2} s", self.longest_first_s)?;
        self.forecast_s.iter().try_for_each(|seconds| writeln!(f, "forecast {seconds:.2} s"))?;
        self.staging_s.iter().try_for_each(|seconds| writeln!(f, "staged in {seconds:.1} s"))?;
        if self.surveys_in_pause > 0.0 {
            writeln!(f, "{:.3} surveys crossed in the pause before", self.surveys_in_pause)?;
        }
        writeln!(
            f,
            "site           chunks    ideal repeated  first_s   last_s  busy unsaved_s results_out_gb"
        )?;
        self.sites.iter().try_for_each(|site| writeln!(f, "{site}"))?;
        if let Some(seconds) = self.longest_takeover_s {
            writeln!(f, "a site was without a leader for {seconds:.2} s at most")?;
        }
        writeln!(f, "from the last chunk to saved: {:.2} s", makespan_s - self.last_chunk_s())?;
        writeln!(f, "since the last partial came: {:.2} s", makespan_s - self.last_upload_s)?;
        let Self { uploads, copies, slices, tiles, .. } = self;
        writeln!(
            f,
            "partials: uploaded {uploads}, copied {copies}; slices {slices}; tiles {tiles}"
        )?;
        let [between, partials, results] =
            [self.bytes_between_nodes, self.partial_bytes_written, self.result_bytes_written]
                .map(|bytes| bytes as f64 / 1e9);
        writeln!(f, "partials between nodes: {between:.2} GB")?;
        writeln!(f, "replicas wrote: {partials:.2} GB of partials, {results:.2} GB of results")?;
        write!(f, "wide area: {:.3} surveys", self.wide_surveys())?;
        self.traffic
            .iter()
            .try_for_each(|(priority, surveys)| write!(f, ", {priority:?} {surveys:.3}"))?;
        write!(f, "\nfullest links:")?;
        for (from, to, used) in self.lanes.iter().take(LANES_SHOWN) {
            write!(f, " {from}>{to} {:.0}%", 100.0 * used)?;
        }
        for (role, cpu_time) in
            [("gateway", self.gateway), ("replica", self.replica), ("planner", self.planner)]
        {
            let Some(CpuTime { total, longest }) = cpu_time else { continue };
            let percent = 100.0 * total.as_secs_f64() / makespan_s;
            write!(
                f,
                "\nthe busiest {role} decides for {percent:.2}% of a core, and {longest:.1?} at a time at most"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for SiteNight {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { site, chunks, ideal_chunks, repeated, first_s, last_s, .. } = self;
        write!(f, "{site:12}{chunks:9}{ideal_chunks:9}{repeated:9}{first_s:9.2}{last_s:9.2}")?;
        write!(f, "{:5.0}%{:10.2}", 100.0 * self.utilisation, self.most_unsaved_s)?;
        write!(f, "{:15.2}", self.result_bytes_out / 1e9)
    }
}
