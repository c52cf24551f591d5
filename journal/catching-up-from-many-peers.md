# Catching up from many peers

## The problem

Three cases, with little in common: one missed statement, all the time; 500 witnesses back after 20 s, which must sign
within 3 s; and a lost day or disk, within 10 s. With 1% loss one connection carries a few packets a round trip, so the
root zone cannot come from one peer, and three replicas cannot feed 300 witnesses.

## Decisions

**One certificate for a run of statements.** Each statement commits to those before it, so the last certificate vouches
for 16. A returning witness verifies two instead of twenty, and the others stay out of the answer, where each would be
larger than its statement. The price is holes: those certificates are fetched and verified 2 to 6 s later, or at once if a
reader asks. Keeping them unverified, to save that round trip, would mean trusting a peer with what we serve.

**Jump beyond 512 statements,** about where they outweigh the root zone. A jump takes one anchor for each handover and
one for the head, each with a consistency proof from the one before, so its cost does not follow the time away. The parts
of the snapshot are verified singly. Each of 24 peers owes two at a time, so the near ones do most, and nobody needs to
know who is near.

**Never wait for a peer.** When an answer is overdue by that peer's own round trips, the next is asked too, and the first
good answer counts. Replicas get every third try, or the parts when nobody else has sent one for a second.

**A claim is not a target.** Only a verified number makes a node "behind", and so stops it from serving. An unverified one
buys three questions: 10,000 false claims in ten seconds cost under 100.

**History comes back from the top down,** since each statement then proves the one before it without a signature.

## Measured

Real processes, the root zone, `cities`, 1% loss, 200 witnesses on a machine that was busy with other work.

| case | result |
| --- | --- |
| 20 killed for 20 s | 16 signed the tick 1 s after their restart, and one the next; three had been wiped before, and were sitting out |
| 30 relays rolled back by 15 s | all signed the tick 1 s after their restart |
| 15 killed for 580 statements | first stamp signed 1.8 s (median) and 2.5 s (worst) after the restart |
| those 15, and 30 wiped 2 s earlier | at a certified snapshot 2.7 s (median) and 4.3 s (worst) after the process started; the parts took 1.8 and 2.7 s |

The third and fourth rows are this scenario's faults at `interval_ms` 100:
`{"at_s": 1, "for_s": 58, "do": "kill", …}` and `{"at_s": 55, "for_s": 2, "do": "wipe", …}`.
A crowd of 300 jumping among 2,000, and 500 returning together, have not been measured here.

**A whole day.** In `halden dev --witnesses 4 --interval 10ms` on the root zone (loopback, folders in memory, no
changes), one witness was killed at statement 312 and started again 86,600 statements later. It was at a certified
snapshot 0.8 s after it started, and signing after 1.7 s. Asked for statements 500 and 40,000, which it did not have yet,
it served them in 6 and 11 ms. The witnesses that had stayed up throughout had 9 MiB of private memory each.

## What went wrong on the way

- The number of parts is one peer's word. A liar's 65,536 made a correct transfer crawl, and our first test for it (parts
  under 1,500 bytes) never fired, since even the smallest part carries a whole run of names and its proof.
- Two liars offered an old, validly certified snapshot and fed it slowly. We noticed that everyone else refused it and
  started again, from the same two: refusing had counted against the honest peers, and supplying had counted for the liars.
- With only a replica to help, the first part to arrive ended the "emergency" that allowed asking it.
- A paused process woke, saw that its head had not moved for 20 s, and took replay for stuck. Found by reading.
- Outside this package: with four witnesses, killing one stopped the log for good. The leader wanted three *signers* to
  hold a certificate that had exactly three. It now asks any witness.
