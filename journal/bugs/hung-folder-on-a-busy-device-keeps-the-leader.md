# A leader whose folder hung on a busy device went on leading

**Found by** the tests of the known issues.

**Seen.** A leading gateway's folder hung while something else wrote to the same device. No part was named, and no job ran at that site.

**Cause.** A busy device excused any probe, since that might only wait in its queue.

**Fix.** It excuses a probe for 30 s at most.

**Test.** `a_folder_that_stays_silent_is_hung_however_busy_its_device_is` in `crates/runtime/daemon/src/vitals.rs`.

**Cost.** A disk that is so busy that one small write takes over 30 s is left aside until a write ends.
