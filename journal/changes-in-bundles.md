# Changes in bundles

**The problem.** A replica should confirm 10,000 changes a second, at 100 µs of the leader's CPU each. A change waits about a second for its receipt, so over HTTP/1.1 that takes
over 10,000 connections, and HTTP alone cost three to five times the whole budget. A change is some 100 bytes: to parse, hash and log it should take about 10 µs.

**The options.** One replica of `halden dev --witnesses 4 --profile`, 12 s of new changes to 5,000 names, on a shared Xeon with `GOMAXPROCS=4`. The figures are µs for each change, from the replica's CPU profile.
"HTTP" is the server's goroutines, with the parsing of edits and the line in the log. "All" is the process, with the authority as it was with Raft. Ranges are of three runs, taken in turn.

| a second | how | HTTP | all | connections opened | cut off |
| --: | --- | --: | --: | --: | --: |
| 1,200 | HTTP/1.1, one request that waits | 239 | 929 | 1,712 | 0 |
| | HTTP/2 in the clear, the same | 260 | 980 | 1 | 0 |
| | HTTP/1.1, `writeapi.Client`: 202, and then a question | 437 | 1,246 | 1,739 | 0 |
| | HTTP/2 in the clear, the same | 522 | 1,215 | 1 | 0 |
| 1,500 | one request that waits, before | 319 to 376 | 901 to 1,029 | 5,828 to 7,219 | 196 to 272 |
| | the same, after | 278 to 301 | 847 to 929 | about 2,200 | 0 |
| | `writeapi.Client`, before | 379 to 513 | 1,003 to 1,242 | 7,422 to 8,656 | hidden by its retries |
| | `writeapi.Client`, with bundles of about 15 changes | 51 to 56 | 278 to 314 | 29 | 0 |
| | bundles of 500 as text, that wait | 21 to 31 | 179 to 231 | 6 | 0 |
| | the same, without 12 KiB of buffers for each text | 20 to 21 | 188 to 191 | 6 | 0 |

**HTTP/2 was the first guess,** and is two lines. It saves the connections and no CPU, since each stream still has its goroutine, its wake-ups and its writes. It would also have needed
bounds on strangers' streams and windows, and a way to learn whether a proxy speaks it. It is not enabled.

**A bundle** is lines of JSON in one HTTP/1.1 request, which any language can send. One goroutine answers it, and shows the machine 64 requests at a time, from one bundle at a time. So
the machine's own cost fell too, from about 400 µs to between 114 and 169: it wakes once for many changes. Each line goes through the same functions as a lone request.

The client bundles below its retries and hedges, which are unchanged, and only while over 16 requests are under way to a server. A quiet client and a large change go as before. Gathering takes up to 10 ms;
the median wait for a receipt did not rise (940 to 947 ms, against 967 to 982).

**Overload.** At 30,000 a second in bundles, 93% got 429 and the rest 200, at 23 µs of HTTP each, and a statement came every second. A refused change is still parsed and logged.
To refuse the rest of a bundle unread would save most of that, but would also turn away a short change or a repeat that the authority would have taken.

**What is left.** A lone request still costs nearly 300 µs. The line in the log is a fifth of a bundled change, and half of that is its system call.
