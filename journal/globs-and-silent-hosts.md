# A glob, when a host does not answer

**The problem.** An input may be visible to one host alone, so a glob is put to every host of its
site. If one is frozen, carrying on may leave out part of the survey and give a wrong image with exit
code 0. Refusing lets one frozen host in a thousand stop every submission.

**What failed.** The first version refused, on the guess that a silent host would soon be dropped from
the gateway's list. It is not: a frozen node keeps its session, so that its work can be taken up when
it wakes. That version also let the gateway alone decide that a path was not exported, and hosts of
one site turned out to export different folders.

**Chosen.** If every host that did answer sees the same files, the folder is taken to be shared, and the
silent host is passed over after 2 s. If they differ, or none sees anything, the call is refused and
names the host. A plain path stops at the first host that has it, which is usually the gateway itself.

**The limit.** A host that is down is in nobody's list, and one with private files among shared ones can
be passed over. No rule can know of files that nobody can see. The guide says to list such files by
name, and a name that is not found is always an error.
