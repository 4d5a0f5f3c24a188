# Rotten labels were never repaired, and a restart deleted their sound pieces

**Found by** an independent test of the stores.

**Seen:** One bit of a label rotted at each replica in turn, with scrubs between. At their next start the store hosts deleted those pieces, and the result was lost.

**Cause:** A share whose label failed its hash was hidden from the scrub, and was taken at a start for a save that had never finished.

**Fix:** The scrub compares each label with what the host has vouched for, and writes it again. Each file also has a spare label at its end, from which a start restores the other. Only a file that has neither is removed. One whose labels are both damaged stays, unused, and the log names it. Files of earlier releases get their spare at the first start.

**Test:** Both tests in `crates/runtime/storage/src/blob_store/labels.rs`.

**Cost:** A second copy of each label, which is not synced. A file with two damaged labels takes room until an operator removes it.
