# `forget` dropped a running gateway's exports

**Found by** the outside test of the operator's tools.

**Seen** After `forget gw1` from another gateway's home, a glob ran on half a survey while gw1 was down, with exit 0.

**Cause** `forget` spared only what the asked gateway and its nodes export, and a gateway announces its own exports only when it starts.

**Fix** `forget` asks the site's other gateways what they export, and spares that too. A search also records a folder with files that the log lacks,
so a host that was forgotten while it was only cut off is known again after the next glob.

**Test** `site/holders.rs`, `a_glob_has_the_files_of_both_gateways_and_of_a_frozen_host_or_is_refused`.

**Cost** `forget` waits up to 3 s for a silent gateway. There is one new query between hosts; an older gateway counts as silent.
