# A late host's slow first error stayed in the result

**Found by** the outside test of the core.

**Seen** Hosts joined in mid-job and printed an error. They were set aside, and the job was done with 38 of 40 rows.

**Cause** A first output of the usual length was released before the quick ones that belie it could come.

**Fix** A new host's outputs that took under three quarters of the usual time wait for its next ones, for at most an eighth of the usual time and a second.

**Left** If the host gets no other chunk in that time, its output is used. A check there would double the time of every one-round job on unequal hosts.

**Test** `no_slow_start_is_released_on_any_slot_whatever_its_length`, in `gateway/job/evidence.rs`. `a_fast_hosts_first_output_needs_no_check_even_if_no_other_follows` guards the other side.

**Cost** Speed: a fast host's first outputs are combined that much later, unless its site has nothing left to compute.
