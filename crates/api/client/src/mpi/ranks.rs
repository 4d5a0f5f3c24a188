//! How many ranks a job has: the user's number, or the scheduler's for `-n auto`.

use std::{
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use gridspan_model::{
    job::Work,
    mpi::{MapBy, Mpi},
};
use gridspan_protocol::request::{Request, Response};

use crate::{Client, Error, client::unexpected};

/// Outlasts a change of a site's leader, during which its nodes cannot be counted.
const COUNTING_TIME: Duration = Duration::from_secs(6);

/// The value of `-n`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ranks {
    Count(u32),
    Auto,
}

impl FromStr for Ranks {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        match word {
            "auto" => Ok(Self::Auto),
            _ => word.parse().map(Self::Count).map_err(|_| "give a number of ranks, or `auto`"),
        }
    }
}

impl Ranks {
    pub fn least(self) -> u32 {
        match self {
            Self::Count(ranks) => ranks,
            Self::Auto => 1,
        }
    }

    /// The mapping of a job of so many programs, for which the user has `chosen` this one.
    pub fn map_by(self, chosen: Option<MapBy>, programs: usize) -> Result<MapBy, Error> {
        let refuse = |why: &str| Err(Error::Invalid(why.into()));
        match (self, chosen) {
            (Self::Auto, Some(MapBy::Site | MapBy::RoundRobin)) => {
                refuse("-n auto places ranks by speed: leave --map-by out, or give a number")
            }
            (Self::Auto, _) | (_, Some(MapBy::Speed)) if programs > 1 => refuse(
                "-n auto and --map-by speed are for one program, whose ranks have equal shares",
            ),
            (Self::Auto, _) => Ok(MapBy::Speed),
            (Self::Count(_), _) => Ok(chosen.unwrap_or(MapBy::Nearest)),
        }
    }
}

impl Client {
    /// A command that is given again takes the number of the job that it has made, and so attaches to it.
    pub(super) async fn choose_ranks(&self, id: &str, work: &Mpi) -> Result<u32, Error> {
        if let Some(earlier) = self.find(id).await?
            && let Work::Mpi(earlier) = &earlier.spec.work
        {
            return Ok(earlier.ranks);
        }
        let began = Instant::now();
        loop {
            let answer = self.read(Request::SuggestRanks(Arc::new(work.clone()))).await?;
            let Response::Ranks { count, are_counted } = answer else {
                return Err(unexpected(answer));
            };
            if are_counted && count > 0 || began.elapsed() > COUNTING_TIME {
                let why = "-n auto: no node that is in reach and open to you has room for a rank";
                return Some(count).filter(|&count| count > 0).ok_or(Error::Invalid(why.into()));
            }
            self.back_off().await;
        }
    }
}
