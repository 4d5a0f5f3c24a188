# Two gateways waited for each other's tiles

**Found by** `scripts/time-python-calls`, on a lab with two gateways a site.

**Seen** About one job in ten with a cropped array stood still for 16 s. Its nodes logged `tiles have not come` for both of the origin's gateways.

**Cause** A gateway that lacks a tile of its partner's band asks the partner, and that request takes a place in the window of its download of tiles.
The partner queued the tile in its own download, where cutting it needed a place too. Once both windows held only requests to the other, neither could cut.
The fetchers gave up their requests after 2, 4 and 8 s and made the same ones again. Only the third time had they starved for the 10 s after which `Bands` passes a gateway over.
The upload, the replicas and the 15 s of `rpc.rs` had no part in it, and an exported file takes the same path.

**Fix** A tile that a partner asks for is cut at once, outside the window (`Download::make_and_send_each`). Cutting waits only for the array's own download, which asks nobody for tiles.
The asker's window still bounds how many are cut at a time.

**Test** None shows the wait: it needs two gateways and an unlucky order, and a `Stream` cannot be made without a connection. The lab tests of crops cover the new path.
The cause was found by reading, and the timers are inferred from the logs' 16 s. On a busy machine the script's stack took 21 s in one job of 7 before the change, and 2.8 to 7.4 s in 22 jobs with it (the `fast` profile).
At one in ten, 22 clean jobs would also come by chance one time in ten.

**Cost** The cutter does not keep a tile that it cuts for a partner, and cuts it again from its copy of the band if it is asked again.
