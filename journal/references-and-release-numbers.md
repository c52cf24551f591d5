# References, and numbers for releases

**The problem.** Over half of the README was its known issues. No page listed the configuration's keys or a data folder's files, and a release was known only by its commit.

## The number

| option | outcome |
| --- | --- |
| A git tag, which `deploy/release` already read | The repository never had one. A copy without tags, or a build with `-buildvcs=false`, printed `(devel)` |
| **A constant in the source, followed by the commit's time and id** | Every build has the number, and apt orders two commits of one release. A test holds the changelog to it |

Earlier releases got their numbers afterwards, from the version of the protocol that they speak. Their programs still print a commit.

## What each file's loss costs

We took [the table](../docs/files.md) from the code, and then tried it on `halden dev` with 40 witnesses: kill a node, delete some files, and start it. Each case ran once, on a busy machine.

| deleted from a witness | with its mirror | without |
| --- | --- | --- |
| `record.*` | sits out | sits out |
| `record-mark*` | signs | sits out |
| `record-owner` | sits out | sits out |
| `promise*`, `drafts*` or `escrow*` | signs | is forgetful |
| `deposits*`; `identity`; `mirror-path`; `ledger.*` and `archive`; `acquaintances`, `credentials`, `reserve` and `batch-*` | signs | shows no obstacle |

All 40 signed again in the end. A standby was well within 2 s after the loss of its journal, ledger, full certificates, small files or whole folder.
Files that only a fault or a large zone makes, such as `notices`, `rivals` and `ledger.pages.*`, were not tried.

We had guessed that the mirror would spare a witness without `record.*` its sit-out, and it does not. Without `record-owner` the log says that the folder is of an earlier release, which misleads.

## What a witness writes

These are `write_bytes` of `/proc/PID/io`, with four witnesses on ext4 and the mirror in memory, in one run. A quiet witness wrote 202 KB in 30 s. In the next 30 s its history grew by 863 KB, and it wrote 3.7 MB.
