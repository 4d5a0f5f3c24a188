# The advice for an emptied export closed it

**Found by** the review of what an empty file of rules does to users of 0.5.

**Seen.** The refusal of a glob said to `touch` the export's file of rules. After that, every job on the export was refused.

**Cause.** [An empty file of rules now allows nothing](failed-save-of-an-exports-rules-opens-it-to-all.md), and the message had not been changed.

**Fix.** It gives a command that writes a line of comment. Those who followed the old advice have a step in the upgrade guide: a file that was touched looks the same as an editor's new file whose first write has failed.

**Test.** `the_advice_for_an_export_that_was_emptied_on_purpose_leaves_it_open`, which runs the command in the message.

**Cost.** None.
