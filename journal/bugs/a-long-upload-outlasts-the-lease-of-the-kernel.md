# A long upload outlasted the kernel's lease

**Found by** the outside test of jobs' data.

**Seen:** A model took over 15 minutes to send. `submit` exited 0, and the job never ran.

**Cause**, **Fix**, **Test** and **Cost** are those of [job-accepted-after-a-long-upload-has-lost-its-kernel](job-accepted-after-a-long-upload-has-lost-its-kernel.md).
