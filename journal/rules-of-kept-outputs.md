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

Beyond 1,024 folders at a site, the deepest are replaced by their parents, and a file of rules in one of those is not asked for again.
