# A survey that only grew was refused for lost files

**Found by** the review of the fixes to globs and `--local`.

**Seen** A job was refused for a file that came after its listing, and that another job had matched meanwhile. [The refusal](purged-survey-runs-on-the-rest.md) had caused it.

**Cause** An older listing was compared with a newer record.

**Fix** The client lists and submits once more before it gives up.

**Test** Only the review's script, by hand: it needs two submissions to overtake each other.

**Cost** A job that is refused lists its input twice.
