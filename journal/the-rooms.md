# The rooms

## The problem

`scheduler` held the state machines of three roles, and `daemon` 28,000 lines of four. One changed line of the scheduler cost 20 core-minutes to build.
Over six of those went to the command line's crate, because an `async fn` is compiled where it is awaited.

## What was done

Code was only moved. `scheduler` became `catalog`, `scheduler`, `site` and `reduce`. `daemon` became `store`, `inputs` and the crates in `roles`, and keeps what all daemons share.
Each role has a blocking `main`. The profile `fast` is incremental at `opt-level = 1`, and unwinds, since tests do and every crate would otherwise be built twice.

| a changed line, with `fast` | core-seconds, once each on a busy machine |
| --- | --- |
| the command line | 6 |
| the gateway | 16 |
| the scheduler | 51, where the release build had taken 1,200 |
| the model | 79 |

The split and the profile were not measured apart.

## Choices

- **The shared rules are in `catalog`:** tuning, the messages' envelope, room and validation. All three machines need them. In `protocol` they would have brought Raft into every client.
- **`site` is only a test dependency of `scheduler`,** so a change to a site's decisions does not rebuild the replica's.
- **`storehost` has only its process.** A store host runs the replica's drivers on the replica's private context. Moving it would have made most of that crate public, just before tiles get homes and those drivers change.
- **`view` and `sandbox` are not crates yet.** The first does not exist, and the second is still in `executor`.

## A wrong guess

The profile was expected to make parallel work cheap. It does for one's own edits. But a whole build of it still takes about 30 core-minutes, and a rebase over a change of `model` or `protocol` often came near that.
Eight working trees on 32 cores therefore spent much of their time building. Changes to those two crates should be few, early and together.
Each tree's incremental cache also grew to between 4 and 14 GB.
