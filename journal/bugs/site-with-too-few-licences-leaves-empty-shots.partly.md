# A site with too few licences leaves empty shots

**Found by** the second review of the cross-check.

**Seen** One site has one licence for four slots, and the job is done with rows missing.

**Cause** The repeat of an empty output finds no licence either, and so bears it out.

**Fix** Each quick output is now [repeated itself](rightly-empty-shot-vouches-for-an-outage.md), which mends only those whose repeat gets a licence. The script is as wrong as before.

**Left** Counting a repeat only while the site ran no more kernels than it had run side by side in full was tried. It made the script's job up to six times longer,
idled slots in sound jobs, and still gave one wrong result in 18 runs, so it was left out. A repeat at another site would settle it, and has not been tried.

**Test** The script of this name, which is expected to fail.

**Cost** None.
