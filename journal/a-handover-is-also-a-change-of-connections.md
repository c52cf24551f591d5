# A handover is also a change of connections

## The problem

Handovers passed their tests on virtual time, and in the simulator. But the world of those tests lets everyone reach everyone,
and the simulator only swaps one witness. A roster also says whose TLS keys are believed, and nothing had changed a key while
real connections were open. So [a test](../e2e/handover_test.go) now does every kind of change with the operators' own
commands, on three replicas and six witnesses, at ten changes a second. Writing and running it found the following.

## A new key for the authority stopped the log for good

The leader gives a certificate to a few witnesses, and serves it only once they answer that they hold it. A witness that took the
handover's certificate dropped the old roster at once, and with it the connection on which it was about to answer. The replicas
had not served the handover, so they went on showing the old key, and were refused. Each side waited for the other.

We had foreseen trouble here, but the wrong one: a burst of handshakes, for which a short grace would do. A grace of any fixed length
leaves the same deadlock for an authority that is down for longer. So **a witness admits the old roster until the new one has
published a statement**, and two minutes more, also across its own restart. The price is that a stolen old key can pose as a
replica for that long, which lets it disturb the tree but not stamp.

The burst would then come after two minutes, when 2,000 witnesses drop the old key in the same second. So a node whose key has changed
replaces its connections one by one over 90 s, each in use until the next is there. That was followed for 140 statements across a change
of key, with four witnesses: the longest gap between stamps was 1.37 s, during a stall of the whole machine. It has not been run at 2,000.
(That went with QUIC: there are now [no connections](no-connections.md) to replace. The two minutes remain.)

## The authority handed over to keys that nobody had loaded

An operator makes new keys, sends the line, and forgets to restart. The witness is reachable and caught up, so it counted as ready: the test
saw 4 of 4, where 2 could have signed and 3 were needed. A handover cannot be taken back. Now a hello names the spare key that the
witness holds, and a re-keyed witness counts only with that. Only its word is taken, but a liar could as well go silent afterwards.

## Nobody could find a re-keyed witness

It signed its address once, at the start, with the key that had since retired. Those who knew it already went on as before, and the
first runs passed that step; we saw it by reading. It now signs again at each handover, and the test restarts a witness that needs to find it.
With the fix taken out, that one never finishes its sample (3 answers of 5).

## A rebuilt authority was of no use to old clients

A node with an empty disk cannot start from the first roster once the keys have changed: it believes nobody on today's network.
The advice was to give it the present roster. That works, for the node. But it can then never verify an earlier handover, so it
never serves one, and after a rebuild every client that pinned the first roster got 503 from all three replicas.

| option | why not, or why |
| --- | --- |
| let the ledger grow backwards through the rosters | the first roster is in no statement, so it needs a new message, and the ledger's files assume that rosters only get added at the end |
| keep the old authority key, and show it to old callers | retired keys are meant to be destroyed |
| **always verify from the first roster, and take a second file, `roster.now`, that only says whom to talk to** | no change to any format, and a stranded node is mended by a restart, with its data |

Trying the guide by hand then showed that a witness which moves to a new machine needs that file too.

## Smaller things

- A replica that had been removed went on serving its frozen head as ready. Clients believed it for their whole minute.
- The next keys were a setting, `next_key`. They are now a file beside the present ones, so that ending the change is one `mv`,
  which also destroys the old keys.

## What it measures

The longest wait from a tick to a verifying client, on loopback, on a machine that was busy with other work:

| test | longest wait |
| --- | --- |
| four handovers, and two rolling restarts of the replicas | 1,518, 1,938 and 106 ms in three runs |
| a handover that waits for a witness to load its key | 21 and 23 ms |
| all three replicas replaced | 30 ms; before that 6.6 and 11.4 s, the latter while all three logged a stall of the machine |

In the first row the long waits fell among the restarts, and not on a handover. We did not find out why they differ so much. The tests fail on a
late tick only with `-on-time 3s`, since that takes a quiet machine.
