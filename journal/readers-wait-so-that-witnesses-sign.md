# Readers wait, so that witnesses can sign

## The problem

Every witness serves the public, from the same process, and often the same single core, with which it signs. We wanted to
know whether that is a real danger or only a tidy one.

The test: `halden dev` with three witnesses and a threshold of three, so that every statement needs the victim; the root
zone; five statements a second; 250 connections asking one witness for one URL as fast as it answers, for 6 s. The machine
was busy with other runs, so CPU a request is on the high side.

| flood | no budget: answers a second | statements of 30 | with budgets: answers a second | cores | statements of 30 | worst wait |
| --- | --- | --- | --- | --- | --- | --- |
| none | | 30 | | 0.05 | 30 | 23 ms |
| `/entry/N` | 11,475 | 2 | 2,145 | 0.49 | 30 | 24 ms |
| `/lookup/com` | 8,150 | 0 | 2,084 | 0.51 | 30 | 15 ms |
| `/payload/1` (the whole zone) | 326 | 0 | 43 | 0.24 | 30 | 19 ms |

It is real. Without a budget, a flood that stays within the limit on connections **stops the witness from signing**.
The likely reason is that Go's scheduler is fair to goroutines, and a proposal passes through several, each of which queues behind 250 readers.

## The decision

A budget of processor time, from which each request pays an estimate: a fixed part, a part for each item read from the
ledger, and a part for its bytes. A reader that finds it empty **sleeps**, and is not refused. A refusal costs about what a
small answer does, and brings the next request at once. A sleeper costs nothing, and holds one of a bounded number of
connections. Responses that take megabytes also need one of two turns, which a slow reader loses.

A witness's sockets have a second budget, in `internal/node`, for traffic that never gets as far as a handler.

## What we got wrong

- **The price.** We guessed 50 µs a request, to hold readers to a fifth of a core. That let 4,000 a second through, which
  took 0.5 to 0.7 of a core, and the worst wait was 294 ms (91 ms without a flood, in that noisier run). The table is with 100 µs. It is still
  too low for a small answer, by half or more, but it leaves the witness half of its core.
- **Queueing twice.** A follower paid again on being woken, and again for its bytes, so under a flood it would have gone
  to the back of the queue just when its statement arrived. Small costs of a request that has had its turn are now left
  as a debt for later ones.

## What it does not do

It protects signing, not reading. A flood can take all of a node's connections and budget from its honest readers. They
have 2,000 other witnesses to ask, and the authority is meant to stand behind caches.
