# The rules of kept outputs

A stage, or an intermediate job's outputs, kept the list of sites that their export allowed when they were made, and no other rule. So a survey's owner could
neither bar a user from them nor withdraw them. Yet a stage exists to outlast its export, so no read may wait for that.

| option | verdict |
| --- | --- |
| Ask the export at every read, as for a cached chunk. | A stage would be useless while its export is down. |
| Each holder remembers the last answer in memory. | A restart, or a read through another gateway, forgets a bar while the export is down. |
| Label each kept entry with its export, as cached chunks are. | An entry has one label, an output may come from several exports, and `cache --clear --export` would destroy stages. |
| The log has the last answer. | Chosen. The others were rejected by reasoning, and not built. |

A listing notes the real folders of its files, so a link hides no rules, and a folder may get its first rules later. Outputs that are made from kept outputs inherit those folders.
One function asks the log and then the exports, and enters any change. Clients' reads, listings, running jobs and each holder's sweep all call it.

Doubt deletes nothing. Only rules that have been read, and that forbid a site to keep the bytes, clear them. An export that is down, forgotten or dismissed leaves its stages alone,
since one may be the last copy. A stage with no holder left is marked as failed, so that nothing waits for it.

What is too unsure to destroy anything still binds readers for as long as it stands, and is not entered in the log: a file of rules with a mistake, and
`keep` or `sites` in a folder that only has the listed one's path.

The log has each limit with the folder that set it. At first it had only their sum, which a folder that had gone then kept for ever: its stage could never be opened again.

## Very many folders

Beyond 1,024 folders at a site, the deepest give way to their parents. At first their rules were then not asked for again.

| option | verdict |
| --- | --- |
| A higher bound | The same hole, and every job's description carries the names. |
| Obey every file of rules below the parent | A neighbour's private folder would close a sound stage, or destroy it. |
| Read the folders from the manifest | It has the names that the user gave, not the real ones, and a job that reads a removed stage has none. Used for release 0.5, which noted nothing else. |
| **The parent keeps a digest of each one's path and identity** | Chosen. The host lists the parent, and goes down only where a digest matches. |

Only the last two were built. Beyond 10,000 digests a parent takes every folder below it for a namesake, so a neighbour's rules can refuse a reader, and nothing is cleared.
A site that takes over five seconds to answer counts as out of reach, so a slow disk with very many folders may never be heard.
