# A kernel moved a closed export out of hiding

**Found by** the second outside test of the operator's tools.

**Seen.** An export lay two levels down in a `writable` folder. A kernel renamed the folder between them, and its user's next kernel read
and overwrote a survey that was closed to her.

**Cause.** Each sandbox hides by path, and nothing kept programs from changing what a path leads to.

**Fix.** In a `writable` folder, each folder and link on the way to something that the site hides, exports or lists has a mount on it, which
Linux lets no program rename or remove. Those mounts lie beneath the one that programs use, so files can still be moved and linked
throughout the folder. A program could shed the mounts in a namespace of its own, so such a sandbox refuses `pivot_root`.

**Not fixed.** The site's wrapper for images needs `pivot_root`, so a kernel that is started through it keeps the call.

**Test.** `a_program_moves_nothing_that_leads_to_what_other_sandboxes_hide_or_show` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** On a node with such a path in a `writable` folder, a job cannot start a container tool of its own that calls `pivot_root`.
