# Four ways to forget a signature

A hostile reading of 64e21c0 found four ways in which an honest witness lost what it had signed. The simulator had found
none of them. The tests are in `witness/forgetting_test.go`, and each was seen to fail on the old code.

## A retired roster ended a sit-out

A witness without its disk waits for a certificate stamped after its start, and then for 16 more statements. That is enough because any two
certificates share an honest signer, who does not sign more than 8 behind its own highest. **The argument holds within one roster.** Two
rosters need share no honest signer at all. So the authority keeps a handover's certificate from two of the old witnesses, goes 20 statements on
with the new roster, waits until one of those loses its disk, and has the two sign the handover again. The witness takes that for the state of the log, and
signs a second statement 23. One liar of four was enough for two valid certificates.

| option | |
| --- | --- |
| Do not count a handover's own certificate | Mends the one story. The statement before the handover does as well, and the test has both |
| Count only a certificate of the roster in office | Not enough either: a wiped witness believes the old roster to be in office until it is shown otherwise |
| Have the old roster certify that it has seen the handover | Would also bound staleness across a handover, but it is a new kind of signature, and the formats are fixed |
| **A bar holds only under the roster whose certificate set it** | Chosen. If the log is handed over before the head reaches the bar, the sit-out starts again |

It takes one more number in the record, because a restart can come in between. A witness whose sit-out spans a handover waits up to twice as long. No log
stops that would not have: those who start again could not have signed for the new roster yet.

We also stopped keeping the higher of an old bar and a new one. A new bar covers all that was signed before, and a number without its roster means nothing.

The same run shows that "a head at most 8 statements old" is false across a handover. That we could not mend, and L3 now says so.

**The margin of 10 s rested on more than the threat model said.** With each clock within 5 s of the *true* time, a signer can be 5 s fast, accept a stamp 5 s
ahead of that, and the wiped witness be 5 s slow: a certificate from 5 s *before* its start would count. Its peers' median guards against that, unless liars are most of those who
answer. A margin of 15 s would close it, but with 16 statements that is longer than the 10 s and 20 intervals which a scenario gives a wiped witness. So A4 now asks that honest clocks are also
within 5 s of each other. A witness that is able has been within 2 s of the true time all along.

## A vote that could be written, and not read

The record stored each vote as the message that had brought it, and a message's changes are limited to 64 KiB when it is *read*. A statement can name more, since changes also come ahead of it. So one
valid statement made every record unreadable, and all witnesses sat out for good. Refusing such statements would have tied what may be signed to how it travels. A vote has its own format now, with no limit.
An exported record had a limit of the same kind. The replicas' log and the ledger's state have limits too, but what they store is held to the same ones before it is written.

## An emptied file passed for an old one

The record lives in two files, and the newer wins. They were filled with zeros, so a file that had *become* zeros, or empty, looked unused, and the older one won. The same went for zeros over the last vote, and for a
cut anywhere past the file's first size.

Checking the length would have caught one of those. The rule now is that **a log only writes over sectors that already have checksums**, with one more after them. Unused sectors are written blank, with a checksum. A crash can then never leave
zeros, or the end of the file, where a record might be, and so both are damage. The test cuts and zeroes each file from every half sector. It costs one more synced write when a file has to grow, which it then does by as much again, up to 2 MiB.
The replicas' Raft log has the same cure.

What is left is a sector that goes back to what it held before. That is a silent rollback, and L1.

## A batch deleted on the word of the page cache

At its start a witness marked the batches of its votes as needed, but only past the ledger's head. After a kill, that head is read from pages which nobody has synced. So the batches under it counted as spare and were deleted, and a power cut then took the
head back. Now nothing is marked: a batch stays while a vote in the record names it, and votes are dropped only after the ledger's sync.

Looking for more that was believed without being durable, we found:

- A ledger whose sync had failed wrote those pages again, but only in the same process. It now doubts all that it has read since its last saved state.
- A replica took the stored changes that it found at its start for durable, without syncing their names.
- One failed *read* of a batch deleted it.
- A witness with an imported record signed a statement again without having its batch on disk.

Our first tests of this and of the sit-out **passed on the old code**. One had too few batches for any to be deleted, and in the other the wiped witness caught up from its peers before it saw the bait.
