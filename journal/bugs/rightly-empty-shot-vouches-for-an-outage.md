# A rightly empty shot vouched for an outage

**Found by** the second review of the cross-check.

**Seen** Every fourth shot was rightly empty, a site was out for a moment, and the job was done with rows missing.

**Cause** One sample spoke for all of a host's empty outputs, and one or two more needed none.

**Fix** Each doubted output that came eight times sooner than the reference, and has another length, is computed again itself.

**Left** Empty outputs that take the usual time still share a sample, since repeating each would double a sparse job's time. So do quick ones of just the reference's length.

**Test** `rightly_empty_outputs_do_not_speak_for_those_of_an_outage`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Speed: those chunks run twice, and their input may be fetched twice. More of a random kernel's empty outputs are drawn again.
