# Old programs go

**The problem.** A witness served leaders of version 6 beside today's, with a second form of each draft, escrow and deposit, and a second way to stop being forgetful. And it guessed from the times of inodes whether
a folder without a mark was the original. Eight open bugs came of those two things. Two were a pair, in which each rule that ended one brought the other back: [a restore passed](bugs/F2002-a-backup-without-a-mark.md), or [a `chown` stopped the log](bugs/F2479-hard-links-before-an-upgrade.md).

**The rule.** A network has only cb358474 and later. Older folders open whole, through [a converter](../internal/migrate) that runs before the node. A record that names no key sits out, unless its operator declares that it is the newest.
A false declaration is a restore that was not declared.

The options that were not chosen were reasoned out, and not built.

| question | chosen | not chosen |
| --- | --- | --- |
| Which folders are in doubt? | Every one whose record names no key, so those of 2b0540e1 too | Trust 2b0540e1's mark: it says nothing of the key ([F2004](bugs/F2004-a-key-beside-anothers-record.md)), nor of the drafts and the promise |
| What does an undeclared witness do? | It runs, and sits out | Refuse to start: a package restarts the node, and in a running log nobody need act |
| How does the declaration end the sit-out? | As `end-sit-out` does | Undo the sit-out: after one start it is also in the mirror, the promise and the incarnation, and the command may not see the mirror |
| Why then a command of its own? | `witness newest` refuses a folder that was sitting out, forgetful or damaged before, or is declared restored afterwards | `end-sit-out` for all: an operator who has really lost something would run it too, because the guide said so |
| Drafts and orders of version 6 | Rewritten into today's files, and shown to the next leader | Drop them: a draft may be the only copy of a stamped statement |

**What it costs.** An older network stops for its upgrade, and each operator gives one command, or else it goes by way of cb358474. As after `end-sit-out`, a certificate that shows a forgotten signature
begins no sit-out until the declared witness has signed again. A starting witness still adopts what its sample has signed.

**A wrong guess.** The converter was first taken to cost a present folder nothing. But to open a log writes its last record again, with up to three syncs, and the converter opens several at every start. It now looks through a folder that drops writes, and a test holds it to none.

**What else went.** An announcement of an incarnation counted peers that answered without keeping the notice, for the sake of 2b0540e1. Now only a kept notice counts.
