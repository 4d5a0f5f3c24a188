#!/bin/bash
# A compiled object of a kind that is not known, which can neither be pickled nor shows its state as an attribute, has changed. CONTROL=1 leaves it alone.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import codecs
decoder = codecs.getincrementaldecoder("shift_jis")()
END
cat >job.py <<END
import solver
if not CONTROL: solver.decoder.decode(b"\x82")
def kernel(chunk): return len(solver.decoder.getstate()[0])
END
same_as_direct "after half a character"; holds
