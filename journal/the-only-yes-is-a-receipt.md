# The only yes is a receipt: the API and its client

**The problem.** A POST could get 202. That promised nothing, and still the replicas kept a second log to make it nearly true, which had four open bugs (F1701, F2711, F2712, F2920).
But the 202 did two useful things. It told the client that a replica was at work, long before the statement came. And it let a batch wait for minutes without an open request, which the shipped nginx cuts.

## A batch

| option | why not, or why |
| --- | --- |
| A change lives only in its open request | nginx cuts a silent request after 20 or 60 s. The whole batch is then sent again, and loses its place |
| 503 the moment that it is queued | A batch of 20 KB is published in about 2 s. A script with `curl` that got 200 would get 503, 429 and only then 200 |
| **503 once it is queued and has waited 10 s** | Chosen. It is within nginx's 20 s, and a batch that is quick gets its receipt as before |

The 503 has the change's sum, so that the client can ask for exactly its own receipt. A client of the last release only repeats the request. It gets 429 before the body is read, waits as it does when the authority is busy, and sends the body once more when the batch is published.

A small repeat gets no 429, and waits for the receipt. The last release's client sends most small changes to a second replica, now that no 202 comes. A 429 there would have it warn each time, and sleep for over a second just when the first replica has died.

A server that closes a connection with unread bytes resets it, and a library that writes all before it reads never sees the 429. So the answer goes out at once, with its length, and the body is discarded for up to 5 s.

A request that is not yet queued now ends with its connection. A change of over 10 MB can need more than nginx's minute to be copied and checked, so the shipped file allows it 15 minutes.

## A slow replica, or a slow statement

| option | why not, or why |
| --- | --- |
| Go by the time that changes have lately taken | A new client has no such time, and sends its first change to every replica. A paused replica costs 1.5 s |
| An interim answer, 102 or 103 | It must pass every proxy, and replicas of the last release give none |
| 503 for every queued change, and then a question | Every good change would be an error in the proxy's log. And no open request would take it to the next leader |
| Ask for the change's own key | A leader that is cut off has queued it, and says so until its lease ends. It is also a request for each change |
| **Ask for a key that nobody has used** | Chosen. The 404 needs a word with a leader, in every release. All changes share one probe, ten a second at most |

Only the last was built. A client with one server, as behind a front, sends no probes. In the tests' virtual time, a paused or cut-off replica is passed after 250 ms, or within 600 ms of its last answer to a probe.
Before, a replica that was paused after its 202 cost 2 s. While a replica is down, a probe makes the leader ask a panel of witnesses, at the pace that already holds for strangers' requests.

## Measured

Three replicas and four witnesses of `halden dev`, on a machine that others kept busy, with 10,000 changes a second for 12 s:

| sender | confirmed | median, ms | p99, ms | the leader's CPU for each, µs |
| --- | --: | --: | --: | --: |
| bundles of 500, to all three replicas | all | 1,127 | 1,790 | 104 |
| `writeapi.Client` | all | 1,342 | 2,103 | 106 |

The last release's `halden submit` and this one's each sent a small change and a batch of 250,000 edits through the shipped nginx. The log was held for 150 s, and then its leader was killed.
All four were published once, within 10 s. The replicas read each batch twice, once for each leader. The older program was told to wait 117 times.
