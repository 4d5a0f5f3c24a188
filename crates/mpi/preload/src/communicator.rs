//! Where a communicator's ranks are, and its name. Both are kept as an attribute, so duplicating or
//! freeing the communicator does the same to them.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    fmt,
    ptr::null_mut,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use gridspan_interpose::waiting;
use gridspan_model::Site;
use gridspan_rank::Rank;
use serde::{Deserialize, Serialize};

use crate::{
    collectives::{Orders, Plans},
    process::Process,
    requests::background::Queue,
    vendor::*,
};

/// Identifies a communicator. It is the same at all members, and never reused in an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommunicatorId(pub u64);

impl CommunicatorId {
    pub const WORLD: Self = Self(0);

    /// A name that all who know this one can work out alone.
    pub fn child(self, number: u64, first_rank: Rank) -> Self {
        let hash =
            blake3::hash([self.0, number, first_rank.into()].map(u64::to_le_bytes).as_flattened());
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")))
    }
}

impl fmt::Display for CommunicatorId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::WORLD => f.write_str("MPI_COMM_WORLD"),
            Self(id) => write!(f, "communicator {id}"),
        }
    }
}

/// A communicator's ranks at one site, ascending. The first leads.
#[derive(Clone)]
pub struct SiteCommunicator {
    pub site: Site,
    pub ranks: Vec<Rank>,
}

/// Where a rank is: its site's index in the communicator, and its own index at that site.
#[derive(Clone, Copy)]
pub struct Position {
    pub site_index: usize,
    pub index: usize,
}

/// One of the program's communicators, with its ranks grouped by site.
pub struct Communicator {
    pub process: &'static Process,
    pub me: Rank,
    /// The world's rank of each of its ranks.
    pub in_world: Vec<Rank>,
    /// In the order of their leaders.
    pub sites: Vec<SiteCommunicator>,
    pub positions: Vec<Position>,
    pub orders: Orders,
    pub plans: Plans,
    pub queue: Arc<Queue>,
    pub name: OnceLock<CommunicatorId>,
    /// A duplicate's is not known until the program first uses it.
    handle: OnceLock<Handle>,
    calls: AtomicU64,
    own_calls: AtomicU64,
    noted_calls: AtomicU64,
    children: AtomicU64,
}

impl Communicator {
    /// `None` for what is left to the vendor: an intercommunicator, or an invalid handle.
    ///
    /// # Safety
    /// The program must not free the communicator while the result is in use.
    pub unsafe fn of<'a>(process: &'static Process, handle: Handle) -> Option<&'a Arc<Self>> {
        if let Some(world) = process.world_communicator.get().filter(|_| handle == MPI.world) {
            return Some(world);
        }
        (handle != MPI.no_communicator).then_some(())?;
        let (mut kept, mut found) = (null_mut(), 0);
        // SAFETY: nothing but a boxed `Option<Arc<Self>>` is ever kept under this key.
        unsafe {
            let code = PMPI_Comm_get_attr(handle, process.key, &mut kept, &mut found);
            (code == SUCCESS).then_some(())?;
            if found == 0 {
                kept = Box::into_raw(Box::new(Self::new(process, handle).map(Arc::new))).cast();
                must(PMPI_Comm_set_attr(handle, process.key, kept));
            }
            (*kept.cast::<Option<Arc<Self>>>())
                .as_ref()
                .inspect(|it| _ = it.handle.get_or_init(|| handle))
        }
    }

    pub fn handle(&self) -> Handle {
        *self.handle.get().expect("it came from the program")
    }

    pub fn size(&self) -> usize {
        self.positions.len()
    }

    pub fn spans_sites(&self) -> bool {
        self.sites.len() > 1
    }

    pub fn position(&self) -> Position {
        self.positions[self.me as usize]
    }

    pub fn site_communicator(&self) -> &SiteCommunicator {
        &self.sites[self.position().site_index]
    }

    /// Numbers one of the program's collectives: among all calls, and among those that are logged.
    pub fn next_call(&self) -> (u64, u64) {
        let number = self.calls.fetch_add(1, Ordering::Relaxed);
        (number, number - self.own_calls.load(Ordering::Relaxed))
    }

    /// Numbers a call that Gridspan makes for its own ends, and does not log.
    pub fn next_own_call(&self) -> u64 {
        self.own_calls.fetch_add(1, Ordering::Relaxed);
        self.calls.fetch_add(1, Ordering::Relaxed)
    }

    /// Numbers a call within one site, among Gridspan's and the vendor's alike.
    pub fn next_noted_call(&self) -> u64 {
        self.noted_calls.fetch_add(1, Ordering::Relaxed)
    }

    /// A name for what this communicator's ranks make next, in a collective call: a communicator
    /// that begins with this rank of the world, or a persistent request.
    pub fn name_child(&self, first_rank: Rank) -> CommunicatorId {
        self.id().child(self.children.fetch_add(1, Ordering::Relaxed), first_rank)
    }

    /// The same ranks under a new name.
    pub fn duplicate(&self) -> Self {
        Self {
            process: self.process,
            me: self.me,
            in_world: self.in_world.clone(),
            sites: self.sites.clone(),
            positions: self.positions.clone(),
            orders: Orders::default(),
            plans: Plans::default(),
            queue: Arc::default(),
            name: self.name_child(self.in_world[0]).into(),
            handle: OnceLock::new(),
            calls: AtomicU64::new(0),
            own_calls: AtomicU64::new(0),
            noted_calls: AtomicU64::new(0),
            children: AtomicU64::new(0),
        }
    }

    /// If it has no name from its parent, the first use is collective: rank 0 names it, by the
    /// vendor's own broadcast.
    pub fn id(&self) -> CommunicatorId {
        *self.name.get_or_init(|| {
            let mut name = self.process.name_communicator().0.to_le_bytes();
            // SAFETY: the name holds eight bytes.
            must(waiting(|| unsafe {
                let broadcast = original!("Bcast", (*mut u8, c_int, Handle, c_int, Handle));
                broadcast(name.as_mut_ptr(), 8, MPI.byte, 0, self.handle())
            }));
            CommunicatorId(u64::from_le_bytes(name))
        })
    }

    fn new(process: &'static Process, handle: Handle) -> Option<Self> {
        let in_world = ranks_in_world(handle)?;
        let (mut sites, mut positions) = (Vec::<SiteCommunicator>::new(), Vec::new());
        for (rank, &in_world) in in_world.iter().enumerate() {
            let site = process.world.sites[usize::from(process.world.site_of[in_world as usize])];
            let site_index =
                sites.iter().position(|members| members.site == site).unwrap_or_else(|| {
                    sites.push(SiteCommunicator { site, ranks: Vec::new() });
                    sites.len() - 1
                });
            positions.push(Position { site_index, index: sites[site_index].ranks.len() });
            sites[site_index].ranks.push(rank as Rank);
        }
        Some(Self {
            process,
            // SAFETY: the handle has just been used.
            me: output(|rank| unsafe { PMPI_Comm_rank(handle, rank) }) as Rank,
            in_world,
            sites,
            positions,
            orders: Orders::default(),
            plans: Plans::default(),
            handle: handle.into(),
            queue: Arc::default(),
            name: if handle == MPI.world { CommunicatorId::WORLD.into() } else { OnceLock::new() },
            children: AtomicU64::new(0),
            calls: AtomicU64::new(0),
            own_calls: AtomicU64::new(0),
            noted_calls: AtomicU64::new(0),
        })
    }
}

fn ranks_in_world(handle: Handle) -> Option<Vec<Rank>> {
    // SAFETY: the handle is valid, and both arrays hold `size` ranks.
    unsafe {
        (output(|inter| PMPI_Comm_test_inter(handle, inter)) == 0).then_some(())?;
        let size = output(|size| PMPI_Comm_size(handle, size));
        let (own, mut found): (Vec<c_int>, _) = ((0..size).collect(), vec![0; size as usize]);
        let mut groups = [handle, MPI.world].map(|of| output(|group| PMPI_Comm_group(of, group)));
        let [group, world] = groups;
        // Open MPI searches the whole world for each rank, even in the world's own group.
        if group == world {
            found = own;
        } else {
            must(PMPI_Group_translate_ranks(group, size, own.as_ptr(), world, found.as_mut_ptr()));
        }
        groups.iter_mut().for_each(|group| must(PMPI_Group_free(group)));
        found.into_iter().map(|rank| (rank != MPI.undefined).then_some(rank as Rank)).collect()
    }
}

thread_local!(static IS_CONSTRUCTING: Cell<bool> = const { Cell::new(false) });

/// Makes a communicator that is no duplicate. Open MPI 4 copies the parent's attributes in
/// `MPI_Comm_create_group` too, and the result would be taken to have all its parent's ranks.
pub fn without_inheriting<T>(construct: impl FnOnce() -> T) -> T {
    let before = IS_CONSTRUCTING.replace(true);
    let outcome = construct();
    IS_CONSTRUCTING.set(before);
    outcome
}

/// Called by MPI when the program duplicates a communicator, whether or not the call blocks.
///
/// # Safety
/// `kept` is the attribute that [`Communicator::of`] set, and the last two are places to write.
pub unsafe extern "C" fn inherit(
    _: Handle,
    _: c_int,
    _: usize,
    kept: *mut c_void,
    copy: *mut *mut c_void,
    is_copied: *mut c_int,
) -> c_int {
    // SAFETY: promised by the caller.
    unsafe {
        let parent = (*kept.cast::<Option<Arc<Communicator>>>()).as_ref();
        let parent = parent.filter(|it| it.name.get().is_some() && !IS_CONSTRUCTING.get());
        *is_copied = parent.is_some().into();
        if let Some(parent) = parent {
            *copy = Box::into_raw(Box::new(Some(Arc::new(parent.duplicate())))).cast();
        }
    }
    SUCCESS
}

/// Called by MPI when the program frees a communicator.
///
/// # Safety
/// `kept` is the attribute that [`Communicator::of`] set, and is not used again.
pub unsafe extern "C" fn forget(_: Handle, _: c_int, kept: *mut c_void, _: *mut c_void) -> c_int {
    // SAFETY: `Communicator::of` boxed it, and MPI deletes an attribute once.
    drop(unsafe { Box::from_raw(kept.cast::<Option<Arc<Communicator>>>()) });
    SUCCESS
}
