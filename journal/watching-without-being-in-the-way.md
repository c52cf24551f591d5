# Watching without being in the way

Metrics and a status page both want numbers from the one goroutine that signs or publishes. A witness has 12 MiB and
2,000 of them start at once; the leader has a deadline every second and a page that anyone may open.

## Metrics are made at the scrape

The usual way is to keep the library's counters in the code that counts. That would put global state into machines that
the simulator runs by the thousand in one process. They already had a plain `Status`, so each scrape makes a registry,
turns one status into constant metrics, and drops both. The only work added to publishing is a histogram of the wait,
16 comparisons a statement, since no scrape could rebuild that.

| what | measured |
| --- | --- |
| the library's `init`, in every process (`GODEBUG=inittrace=1`, five runs on a loaded machine) | 0.7 to 1.2 ms and 208 KB allocated, of 1.5 to 3.1 ms and 436 KB for the whole program |
| the binary, with metrics, page and `halden status` | 22.8 MB to 23.2 MB; `halden resolver` already linked the library |
| one scrape of a witness | 2 ms of processor, 6 KB |
| private memory after 50 scrapes in a row (five witnesses of a network of 14) | 0.3 to 0.8 MB more; five others, not scraped, stayed the same |

So the library is nearly half of the program's initialisation, and that part cannot be made lazy: it fills a default
registry that we never use. Writing the text format by hand would save under two processor-seconds in a start of 2,000,
and we kept the library. Compression and the Go runtime's collector are left out, to keep a scrape small.

## The margin is not the signers less the threshold

A certificate is made as soon as there are enough pieces. With 1,885 of 2,000 witnesses up, five certificates in a row had
1,403 to 1,422 signers. An alert on that number would ring all day and mean nothing. The margin counts the witnesses that
are *able* to sign, 485 over the threshold in that run. For the same reason the page has a state of its own, in a calm
colour, for those that answered after the threshold: it was every live witness in Australia and Japan.

Only a leader knows the margin. In the same run a standby, which hears a hello from each witness every 20 seconds, still
counted 2,000 reachable while the leader counted 1,882. The alerts on it therefore ask for the leader.

## A standby asks the leader over the node protocol

Whoever opens the page does not know which replica leads, and it changes. A redirect or an HTTP proxy needs the leader's
HTTP address, which no replica knows and which may be behind another firewall. Sending the view with every pulse would
cost something when nobody looks, which is nearly always. So a standby that is being watched asks once a second, on the
connection that it has anyway, and the answer takes the bulk lane, away from the replicated log's.

The tree's view as `/tree` serves it is 89 KB at 2,000 witnesses. The page needs one letter for each, so its whole
answer is 2.0 KB compressed, made once and sent to everyone; names and countries (7.9 KB) come once for each roster. Groups
and round trips are fetched every ten seconds, and only while some witness's page is open. The page polls, and does not
hold a stream, because a poll is the same bytes for everyone and a cache can take the crowd. A test has 200 readers
watch for ten seconds and counts the calls to each machine.
