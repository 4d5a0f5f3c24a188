//! A local job uses one state of each of its files, and takes no `chmod` for a change.

use crate::own_files::alone;

/// Runs four chunks on `data`, one at a time. `meanwhile` is Python that runs during each, with `chunk` and a
/// mapping of the file, `view`. In memory, a store through that moves no time.
fn run_beside(job: &str, read: &str, meanwhile: &str) -> String {
    alone(&format!(
        "printf oooo >data; printf '0:1\\n1:2\\n2:3\\n3:4\\n' >boxes; mkdir /mnt/gates; cd /mnt/gates
cat >/mnt/meddle <<'END'
import mmap, os, time
view = mmap.mmap(os.open('/tmp/project/data', os.O_RDWR), 0)
view[:] = view[:]
open('ready', 'w')
for chunk in range(4):
    while not os.path.exists(f'at{{chunk}}'): time.sleep(.01)
    {meanwhile}
    open(f'go{{chunk}}', 'w')
END
         python3 /mnt/meddle & until [ -e ready ]; do sleep .01; done; cd /tmp/project
         run -j 1 -o /dev/stdout {job} -- sh -c 'gate=/mnt/gates; n=$GRIDSPAN_CHUNK; : >$gate/at$n
             until [ -e $gate/go$n ]; do sleep .01; done; head -c 1 $1' sh {read} 2>said || cat said
         kill $! 2>/dev/null || true"
    ))
}

#[test]
fn no_change_is_mixed_in_though_it_is_undone_and_a_chmod_fails_nothing() {
    for (job, read) in [
        ("-i data --split bytes:1", "-"),
        ("--tasks 4 -b m=data", "{m}"),
        ("--tasks 4 -b m=data --crop m=u8:4:boxes", "{m}"),
    ] {
        let said = run_beside(job, read, "view[:] = b'nnnn' if chunk == 1 else b'oooo'");
        assert!(said == "oooo" || said.contains("has changed"), "{job}: {said}");
        let chmod = "chunk == 1 and os.chmod('/tmp/project/data', 0o400)";
        assert_eq!(run_beside(job, read, chmod), "oooo", "{job}");
    }
}
