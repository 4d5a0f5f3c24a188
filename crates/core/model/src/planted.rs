//! Bugs that a test can plant in the production logic, to show that the checkers find them.
//!
//! Only the tests of the checkers turn the feature on: the simulator plants a bug in one thread, and
//! the fault suite in its daemons, through `$GRIDSPAN_PLANT`. Without it nothing can be planted, and
//! the compiler removes every branch that asks.

/// A deliberate bug that a test can turn on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A replica that has all the partials counts as having synced the result.
    DoneBeforeSync,
    /// A result is saved once all the replicas of one site have it.
    SaveWithinOneSite,
    /// A replica adds in a partial again after it has been merged into another.
    PartialAddedTwice,
    /// A site combines partials in the order in which they were made.
    ArrivalOrder,
    /// A tile is named by how many partials it was made from, whichever they were.
    TileNamedByCount,
    /// A leader takes its own word for the majority's.
    MinorityAccepts,
    /// A replica that restarts trusts its disk.
    RolledBackReplicaVotes,
    /// A gateway vouches for the disk of a replica that restarts, whatever it remembers.
    AnyGatewayVouches,
    /// A cached chunk is trusted by its file's stamp, whatever its export.
    StaleCache,
    /// A resumed job keeps the partials of chunks whose input has changed.
    StalePartialInherited,
    /// A job of a series reuses blocks whose kernels would now see something else.
    StaleBlockReused,
    /// A result that lacks skipped chunks is reported as whole.
    SkipUnreported,
    /// A checkpoint is drafted from the lists of those sites that have answered so far.
    CheckpointOfSomeSites,
    /// A checkpoint counts as saved once one site has stored its files.
    CheckpointSealedEarly,
    /// A halt discards the saved checkpoint along with the one that was being stored.
    CheckpointForgotten,

    // Each of the rest takes out the fix of a bug that the simulator once found.
    /// A site forgets a chunk's failures once the chunk has left for another site.
    FailuresForgotten,
    /// The failures at one site condemn a chunk.
    OneSiteCondemns,
    /// A reducer waits for a pull that a discard has stopped.
    StoppedPullAwaited,
    /// Replicas that voted together all stand for election together.
    NoTurnsAfterVote,
    /// A site that has timed no chunk does not report how long its first ones have run.
    UntimedNeverLate,
    /// No chunk is backed up at another site before some chunk has been timed.
    UntimedNeverBackedUp,
    /// Stragglers count as chunks that have yet to start, which hides them from the scheduler.
    StragglersHidden,
    /// Uploads that failed lengthen the wait for a partial that was delivered and then lost.
    FailedUploadsLengthenWait,
    /// An order to fetch a job's files is not repeated after the node's session has broken.
    LostOrderNotRepeated,
    /// A chunk that is passed on to a site is also taken from the sites that back that one up.
    BackupTakenAway,
    /// A retry waits for ever for a node that has not yet failed the chunk.
    RetryWaitsForEver,
    /// A sample's overrun raises its cost even in the job's last round.
    OverrunExcusesItself,
    /// A chunk that a site has given up is not tried there again while its trial waits.
    OldFailuresCondemn,
    /// A chunk's trial waits for a good node whose host has lost the job's files.
    TrustedWithoutFiles,
    /// A chunk on trial is not seen to hang at a site whose other slots are idle.
    HangHiddenByIdleSlots,
    /// Chunks are taken again and again from the sites that are fetching them.
    ChunksMoveForEver,
    /// So is a chunk that has failed at one site, and is to be tried at another.
    TrialsMoveForEver,
    /// A resumed job waits again for a site that its predecessor has awaited in vain.
    EveryResumptionWaits,
    /// A node counts as the only one although other sites have yet to elect their leaders.
    LeaderlessSitesUncounted,
    /// A trial's wait runs out although a site that computes other chunks has yet to try this one.
    WorkingSiteNotAwaited,
    /// A site that has timed no chunk gets no backups while any chunk has yet to start.
    UntimedAwaitsEnd,
    /// A node set's helpers need time to hand over partials, although they hold none.
    HelpersNeedHandover,
    /// A node that is paused while its site elects its first leader is never counted.
    PausedNodeUncounted,
}

#[cfg(feature = "planted")]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

impl Bug {
    /// For the rest of this thread's life.
    #[cfg(feature = "planted")]
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    #[cfg(feature = "planted")]
    pub fn is_planted(self) -> bool {
        static EVERYWHERE: std::sync::LazyLock<Option<String>> =
            std::sync::LazyLock::new(|| std::env::var("GRIDSPAN_PLANT").ok());
        PLANTED.get() == Some(self)
            || EVERYWHERE.as_ref().is_some_and(|it| *it == format!("{self:?}"))
    }

    #[cfg(not(feature = "planted"))]
    pub const fn is_planted(self) -> bool {
        false
    }
}
