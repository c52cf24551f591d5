# A batch is paid for before its statement

## The problem

In `bursts` the ticks were late by 7 to 13 s, and not while the 1 MB batch was being spread, but when its statement came
out. We followed the batch's bytes through one witness:

| when | what | on the machine's thread? |
| --- | --- | --- |
| it arrives | hashed chunk by chunk; written to a file; two syncs | yes |
| **its statement arrives** | copied, to join it to the changes; hashed again; parsed twice; applied to the trie | **yes, before the piece** |
| its certificate arrives | copied, checksummed and written again, into the ledger | yes |
| within 40 s | that copy is synced | yes |

So spreading, which is paced and has ten seconds, did the light work, and all 2,000 witnesses did the heavy work in the same
instant, with a tick waiting. The batch has some 15,000 edits, and applying them took 28 ms on a quiet core. That is 56 core-seconds.
In one profile of a failing run `Apply` was a quarter of the whole machine, and writing was a fiftieth.

## Applying ahead

The obstacle is that other changes are published while a batch is spread, so nobody knows yet which snapshot it will be applied to.

- **Hold back all other changes.** That breaks the promise to the ticks.
- **Apply ahead, and then apply the other changes on top.** Right only if they commute with the batch. An honest leader sees to that
  for most, but a witness would have to check it name by name, and have a slow way as well.
- **Apply ahead, and use the result as a cache.** Chosen. What edits make of a subtree depends on that subtree alone. So at the
  statement, `Prepared.On` walks three tries together: the real parent, the one that was guessed, and the result. Where the
  first two have one hash it takes the third, and elsewhere it applies the edits again. It assumes nothing about the authority,
  a wrong guess costs only time, and the root is checked against the statement as before. It is twenty lines.

Every fourth statement a waiting batch is moved to the newest tip, so that little is left for the end. Applying and writing are one
job in the background, and a witness says that it holds a batch only when that is done. So the leader's count of holders now also
means "ready". A witness that missed the offer, or is catching up, goes the same way, only later.

`go test -run none -bench Bursts -cpu 1 ./lab/scenario`, the scenario's own changes on the root zone, in ms. The machine was shared, and
other runs of both programs were up to 70% slower.

| | before | `Apply` now | prepared two seconds earlier |
| --- | --- | --- | --- |
| a second of ordinary changes, 16 kB | 1.22 | 0.74 | |
| 200 delegations, 137 kB | 9.2 | 6.2 | 0.66 |
| 600 delegations, 409 kB | 17.8 | 11.6 | 0.84 |
| 1,400 delegations, 956 kB | 28.2 | 18.2 | 1.06 |

`Apply` itself gained by scanning once, by hashing and sorting a name once for all its neighbouring edits, and by copying checked
records instead of decoding and encoding them. What is left is flat: a third is SHA-256, and much of the rest is cache misses.

The batch is still hashed twice, once in chunks and once whole. That is 1 ms in the background, and it means that a `ledger.Batch`
cannot have a wrong digest, wherever its bytes came from.

It used to be hashed a third time without our knowing. A witness asks of every offered batch whether it is a roster, and the parser
took the roster's id before it looked at the first line. That was 0.85% of the machine while a batch was spread.

## Writing once

- **Put the batch into the ledger's history when it arrives,** and refer to it later. One that is never published would stay there
  for good, and an authority could fill the disks without leaving a trace in the log.
- **Rename its file into the ledger.** Then a crash can find the vote, or the ledger, looking under the wrong name.
- **Give its file a second name.** Chosen. The signing record and the ledger each keep the name that they need for as long as they
  always did, so no argument about crashes changes. Where links cannot be made, the ledger writes a copy as before.

The second names are in `archive/`, which is never listed, so starting does not get slower with every batch. Such a file has no
checksum of ours: it is held against the statement's digest whenever it is read, and if damaged becomes a hole.

Teaching the ledger's crash test about links shifted its random choices, and it found an old fault: a crash that kept the start of
a run of statements but not its certificate left holes listed above the head, which nothing could fill.

## Smaller things, and what we left

- Before a witness drops its votes it syncs the ledger, up to 2 MB of it. That now starts in the background a second earlier.
- A busy signing record was cut back to 128 KiB at every rewrite, and grew again with every vote, so that each sync had a size to
  record. It now shrinks only after a quiet turn.
- **Padding short hashes ourselves,** and reading the state out of `crypto/sha256`, takes 66 ns against 130 for one block.
  That would be about a tenth of `Apply`, for leaning on a format that is not ours.
- **Applying at a low priority,** on a thread of its own with a second processor, while the file is being written. With 2,000 witnesses, two
  runs each, the batch took 9.4 and 9.4 s against 11.4 and 9.4, and the worst tick 521 and 440 ms against 629 and 486. That is within the noise,
  and it could hardly be otherwise: we had overlooked that the lab's witnesses all run at the idle priority, where niceness means nothing. So only
  the overlap was tried, and we did not keep it.
- **Ordinary changes are still written twice,** in the vote and in the ledger. Once would take a second sync before signing.
