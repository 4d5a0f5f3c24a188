# A manual in three layers

## The problem

At 31563df2 the guide had 40,000 words and the design 22,000. Each fix had added a sentence to the page of its subject, and each page was then kept from growing by compressing its sentences.
So the page on running a job had 6,000 words, and its first section explained what `--local` does with `/tmp` before Linux 5.11. A newcomer could not tell the common case from the rest.

## The options

| option | outcome |
| --- | --- |
| Bring back the manual of ba894a9f, which had 23,000 words | It described 0.5. Checking each sentence against 0.7 was no less work than writing it, so only its layout was kept. |
| Delete the edge cases | Many are limits whose breach loses a night, or a file. The source is no place for a user to look them up. |
| Generate the whole reference | `--help` and Python's docstrings give the options, and those two pages are generated. The edge cases are spread over the source with no doc comment that a script could collect, and moving them into `--help` would bury the options. |
| Three layers | Chosen. |

## The choice

- The **guide** has one task a page, and begins with a command. It names a limit only if a user is likely to meet it.
- The **reference** has the limits, formats and edge cases, mostly in tables. Nobody is meant to read it through.
- The **design** gives the reasons. The walks through the source, file by file, went out of date with each change, and are now [dated notes](the-mechanisms-in-detail.md) here.

## What is left

The reference is still written by hand, and is twice as long as the guide. It is long because the product has that many rules, so it will shrink only with them.
The examples on six pages are run by tests. The others are checked only for commands and options that exist.
No newcomer has tried the manual: a model wrote it, and reread it.
