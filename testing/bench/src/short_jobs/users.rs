//! The users of a load of short jobs. They run inside the lab, and use the ordinary client.

use std::{
    path::Path,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use gridspan_client::{Client, JobOptions};

use super::{Load, NEWCOMER, SITES, SLOTS_A_SITE, user_name};

/// A user submits, and checks results, with one more thread for each so many jobs.
const JOBS_A_THREAD: usize = 50;
const NEWCOMERS_PAUSE: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A job each of whose chunks prints the job's number.
#[derive(Clone, Copy)]
struct Job {
    number: usize,
    chunks: usize,
    chunk_s: f64,
}

impl Job {
    fn tiny(number: usize) -> Self {
        Self { number, chunks: 1, chunk_s: 0.0 }
    }

    fn id(self) -> String {
        format!("job{}", self.number)
    }

    async fn submit(self, client: &Client) -> Result<()> {
        let Self { number, chunks, chunk_s } = self;
        let options = format!("--id {} --tasks {chunks} --reduce concat --", self.id());
        let kernel = match chunk_s > 0.0 {
            true => vec!["sh".into(), "-c".into(), format!("sleep {chunk_s}; echo {number}")],
            false => vec!["echo".into(), number.to_string()],
        };
        let words = options.split(' ').map(String::from).chain(kernel);
        client.submit(&JobOptions::from_words(words)?.check()?).await?;
        Ok(())
    }

    async fn check(self, client: &Client) -> Result<()> {
        let mut result = Vec::new();
        client.collect(&self.id(), client.wait(&self.id()).await?, &mut result).await?;
        let expected = format!("{}\n", self.number).repeat(self.chunks);
        ensure!(result == expected.as_bytes(), "{} has a wrong result", self.id());
        Ok(())
    }

    async fn time(self, client: &Client) -> Result<Duration> {
        let began = Instant::now();
        self.submit(client).await?;
        self.check(client).await?;
        Ok(began.elapsed())
    }
}

impl Load {
    /// Prints what the users saw. `homes` has a folder for each of them.
    pub fn offer(self, homes: &Path) -> Result<()> {
        match self {
            Self::Burst { users, jobs, chunk_s } => burst(homes, &shares(users, jobs), chunk_s),
            Self::Rate { threads, seconds } => rate(&homes.join(NEWCOMER), threads, seconds),
            Self::Folders { jobs, .. } => as_user(&homes.join(NEWCOMER), async |client| {
                let mut times = Vec::new();
                for number in 0..=jobs {
                    times.push(
                        Job { chunks: SLOTS_A_SITE, ..Job::tiny(number) }.time(client).await?,
                    );
                }
                print_times("the first job", &mut [times.remove(0)]);
                print_times("the later jobs", &mut times);
                Ok(())
            }),
        }
    }
}

fn as_user<T>(home: &Path, act: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
    let client = Client::from_home(home)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(act(&client))
}

fn on_threads<T: Send>(count: usize, act: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let act = &act;
        let threads = Vec::from_iter((0..count).map(|place| scope.spawn(move || act(place))));
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
    })
}

fn print_times(title: &str, times: &mut [Duration]) {
    times.sort();
    let count = times.len();
    let at = |percent: usize| times.get(count * percent / 100).map_or(0, Duration::as_millis);
    println!("{title}, of {count}: median {} ms, slowest 1% {} ms", at(50), at(99));
}

fn rate(home: &Path, threads: usize, seconds: f64) -> Result<()> {
    let began = Instant::now();
    let next = AtomicUsize::new(0);
    let run = async |client: &Client| {
        let mut times = Vec::new();
        while began.elapsed().as_secs_f64() < seconds {
            times.push(Job::tiny(next.fetch_add(1, Relaxed)).time(client).await?);
        }
        Ok(times)
    };
    let mut times = on_threads(threads, |_| as_user(home, run))?.concat();
    print_times("the jobs", &mut times);
    println!("{:.1} jobs ended a second", times.len() as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

/// How many of the jobs each user submits.
fn shares(users: usize, jobs: usize) -> Vec<usize> {
    let total: f64 = (1..=users).map(|rank| 1.0 / rank as f64).sum();
    let share = |rank: usize| (jobs as f64 / rank as f64 / total).round().max(1.0) as usize;
    (1..=users).map(share).collect()
}

fn burst(homes: &Path, shares: &[usize], chunk_s: f64) -> Result<()> {
    let mut batches = Vec::new();
    let mut numbers = 0..;
    for (rank, &share) in shares.iter().enumerate() {
        let own = numbers.by_ref().take(share).map(|number| Job { chunk_s, ..Job::tiny(number) });
        let home = homes.join(user_name(rank));
        let own = Vec::from_iter(own);
        batches.extend(own.chunks(JOBS_A_THREAD).map(|batch| (home.clone(), batch.to_vec())));
    }
    let for_each_job = |is_submitting: bool| {
        on_threads(batches.len(), |place| {
            let (home, batch) = &batches[place];
            as_user(home, async |client| {
                for job in batch {
                    if is_submitting { job.submit(client).await } else { job.check(client).await }?
                }
                Ok(())
            })
        })
    };
    let jobs: usize = shares.iter().sum();
    let newcomer = homes.join(NEWCOMER);
    let began = Instant::now();
    for_each_job(true)?;
    println!("{jobs} jobs were accepted after {:.1} s", began.elapsed().as_secs_f64());
    let (took, waits) = thread::scope(|scope| {
        let watching =
            scope.spawn(|| as_user(&newcomer, async |client| drain(client, began).await));
        let waits = as_user(&newcomer, async |client| {
            let mut waits = Vec::new();
            while !watching.is_finished() {
                waits.push(Job::tiny(waits.len()).time(client).await?);
                tokio::time::sleep(NEWCOMERS_PAUSE).await;
            }
            Ok(waits)
        });
        (watching.join().expect("it does not panic"), waits)
    });
    let rate = jobs as f64 / took?.as_secs_f64();
    let limit = (SITES.len() * SLOTS_A_SITE) as f64 / chunk_s;
    print_times("a newcomer's tiny jobs", &mut waits?);
    println!("{rate:.1} jobs ended a second, of {limit:.1} that the slots allow");
    for_each_job(false)?;
    println!("every result is right");
    Ok(())
}

/// The time until no job is open.
async fn drain(client: &Client, began: Instant) -> Result<Duration> {
    let mut told = began;
    loop {
        let open = client.cluster().await?.open_jobs;
        if open == 0 {
            return Ok(began.elapsed());
        }
        if told.elapsed() >= PROGRESS_INTERVAL {
            told = Instant::now();
            println!("after {:3} s, {open} are open", began.elapsed().as_secs());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
