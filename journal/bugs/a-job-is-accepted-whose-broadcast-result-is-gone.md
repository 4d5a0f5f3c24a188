# A job was accepted whose broadcast result was gone

**Found by** the outside test of jobs' data.

**Seen:** The result was removed while the submission was still uploading. The job was accepted, and waited for ever.

**Cause**, **Fix**, **Test** and **Cost** are those of [job-accepted-with-a-removed-result-as-model-never-ends](job-accepted-with-a-removed-result-as-model-never-ends.md).
