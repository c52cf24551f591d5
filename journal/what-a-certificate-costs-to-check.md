# What a certificate costs to check

## The problem

Every witness checks every certificate, out of about 4 ms of CPU a statement, and 2,000 of them may start at once on one
machine. The design's figures for a check come to 1.6 ms (a pairing, and subtracting 600 keys), and for a roster to 2 s.

The figures here are for 2,000 witnesses with 600 absent, on one core of a machine that was busy with other runs.
Averages moved by a third from run to run, which hid every difference that we were looking for. So the cases ran in turn,
400 times, and the table has the fastest of each. The averages were 1.4 to 1.7 times as high.

| | ms |
| --- | --- |
| one piece, by blst's `Verify` | 0.82 |
| one piece, by ours | 0.82 |
| a certificate, subtracting 600 keys from the total | 1.34 |
| a certificate whose signers differ from the last one's by 100 | 0.99 |
| a certificate with the same signers as the last | 0.89 |
| loading a checked roster (0.69 MB allocated) | 2.3 |

## A wrong guess: one Miller loop

blst's `Verify` runs the two sides of the equation as two Miller loops. We feed both pairs to one, so that they share
their squarings, and expected a tenth off. It gained nothing that we could measure. The code stays for the other reason:
`Verify` starts goroutines even for one signature, and on a witness with one thread that yields to every reader in the
queue. It also lets us refuse the identity, as key or as signature, in plain sight.

## What did help: start from the last quorum

A set's key can be reached from nothing by adding, or from the total by subtracting. At the threshold the nearer of those
is still 600 keys away, which is a third of the check. But the leader stops at the first 1,400 to answer, and those are
much the same witnesses each second. So a roster remembers the last set that reached the threshold, with its key, and
starts from the nearest of the three (`keyOf`, 15 lines). That saves 0.35 ms when 100 have changed, and costs nothing
when all have. We have not measured how many change from one certificate to the next in a real run.

A liar can spoil the cache, by sending a certificate with a distant set. It cannot poison it: the sum of a set's keys is
the same whoever asks, valid or not.

## The roster

Checking 2,000 proofs took 2.8 s on one core, and is spread over all cores. It happens once: `Checked` writes the keys
uncompressed, and `LoadRoster` reads them a thousand times as fast. At a handover only new keys are checked. Proofs and
compressed keys are not kept beside the file's bytes, since nothing needs them from day to day.

The checked file is as sensitive as the roster. It is bound to the roster's id and has a checksum, but whoever can write
it can swap the keys. So it is never fetched, and lives where the roster does.

Checking the proofs in one batch, with random weights, would save the final exponentiations. We did not try it: it is
more cryptography of our own, for something that a client does once.
