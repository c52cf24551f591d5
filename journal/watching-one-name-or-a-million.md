# Watching one name, or a million

**The problem.** To watch one name of a million took a copy of the zone. And any change to a watched name made the monitor work out anew what all the others rest on.

One run each, on a busy Xeon, with a million delegations, 20 of which had changed:

| | CPU | memory | state |
| --- | --- | --- | --- |
| one name, `--light` | 0.13 s | 24 MB | 4.9 kB |
| one name | 3.4 s | 613 MB | 114 MB |
| 125,000 names | 5.9 s | 607 MB | 115 MB |
| a million names | 27 s | 947 MB | 128 MB |

The first run of the million took 74 s, since it prints 4 million lines.

## Light

It runs the same code for dependencies on a snapshot of a few names, notes which names that code reads, and fetches those by proof until none is new.

Servers prove only the head. So a name that comes to matter in an old statement cannot be had as it was then. Each name therefore has the number of its proof, and up to there its edits are reported
as they stand. That can report an edit that changed nothing, and never hides one. What such a name rested on meanwhile is not seen, but the change that made it matter has been reported.
Proofs for any statement would close that, and would need every old snapshot.

## A million

Working out the dependencies takes about 22 µs a name. For a change within the watched names they are now only extended, which can leave some that nothing rests on any more.
They are made anew only if a change outside the watched names touches them, so the reports are the same. A test compares the two ways on random zones.

What is left: such a change outside still costs a look at all names, or two. Counting references would remove that, for an index from each name to all who read it.

## History

An archive's index was in bbolt, with a name and a number as the key, and is now in [sorted files](refilling-history.md#an-archives-index). It proves nothing, so that it can be thrown away and made anew, and a reader takes the union of all its archives' lists.
An index whose completeness could be proved would have to be in the statement.

Dates become numbers by a search of the certificates. Three probes in four go by the log's pace, and the fourth halves the range.

## Timed as whole commands

`go test ./e2e -run '^$' -bench Owners -benchtime 1x -count 3` has an archive of a million delegations on loopback, 10,100 statements, and a handover from 4 witnesses to 2,000. These are on four cores of a busy AMD EPYC:

| | seconds | s of CPU | peak MiB |
| --- | --- | --- | --- |
| `history`, 10 edits | 0.08; 0.07; 0.08 | 0.07 | 30 |
| the same, the first time with a roster | 0.51; 0.58; 0.48 | 1.2 to 1.3 | 33 |
| 100 edits | 0.16; 0.23; 0.20 | 0.26 to 0.30 | 32 |
| from statement 1, across the handover | 1.02; 1.01; 1.11 | 1.8 to 1.9 | 187 |
| the same with `--replay` | 1.64; 1.60; 1.77 | 2.0 to 2.1 | 210 |
| `monitor --names`, a million, the first run | 40; 37; 39 | 36 to 38 | 801 |
| a later run | 18; 15; 19 | 17 to 20 | 941 |

The aim for `history` was a second, and the index meets it ten times over. Two other things can take longer. Checking a roster's 2,000 keys takes 1.2 s of CPU. The given roster is checked once, and later rosters at each run.
And a name that came with the first zone is proved with that whole zone, since a statement commits to its changes by one hash.
