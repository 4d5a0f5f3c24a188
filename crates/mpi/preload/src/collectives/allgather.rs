//! Cost: one message from each rank to its leader, and then that of [`share`], from all sites at
//! once. Long blocks also go round their site's [`Ring`]. Each rank holds a second copy of the result meanwhile.

use gridspan_rank::Rank;

use super::share::{Part, Payload, Ring, share};
use crate::{buffer::Buffer, call::Call, intra_site::LEADER};

/// This rank's buffers in an all-gather.
#[derive(Clone)]
pub struct Allgather {
    pub mine: Buffer,
    /// One for each rank.
    pub blocks: Vec<Buffer>,
}

impl Allgather {
    pub fn run(&self, call: &Call) {
        let communicator = call.communicator;
        // Blocks are grouped by site, so that each site sends one range whatever the ranks' order.
        let (mut places, mut parts, mut end) = (vec![0..0; self.blocks.len()], Vec::new(), 0);
        for (site_index, members) in communicator.sites.iter().enumerate() {
            let start = end;
            for &rank in &members.ranks {
                places[rank as usize] = end..end + self.blocks[rank as usize].bytes();
                end = places[rank as usize].end;
            }
            parts.push(Part { site_index, range: start..end });
        }
        let mut payload = vec![0; end];
        let here = &communicator.site_communicator().ranks;
        let place_of = |rank: &Rank| places[*rank as usize].clone();
        let ring = Ring::of(&Vec::from_iter(here[1..].iter().map(place_of)));
        let mut store = |rank: Rank, block: &[u8]| {
            let place = &mut payload[place_of(&rank)];
            call.check_length(rank, block.len() as u64, place.len());
            place.copy_from_slice(block);
        };
        let mine = self.mine.read();
        store(communicator.me, &mine);
        match (&ring, &call.inter_site) {
            (Some(_), _) => {}
            (None, None) => call.intra_site.send(LEADER, &mine),
            (None, Some(_)) => {
                let followers = here.iter().enumerate().skip(1);
                followers.for_each(|(index, &rank)| store(rank, &call.intra_site.receive(index)));
            }
        }
        share(call, Payload::Growing(&mut payload), &parts, ring.unwrap_or_default());
        self.blocks.iter().zip(places).for_each(|(block, place)| block.write(&payload[place]));
    }
}
