# Answering an ISP

**The problem.** Behind the guard, every question for the zone comes to `halden resolver`. A whole copy gave a tenth to a thirty-fifth of NSD's answers on one core. A light resolver gave 300 a second from 100 ms away,
and one client's 2,000 junk names a second left another client with none (F3003). It took the questions of a TCP connection one by one, and so never recovered from a stall (F3004).

## A light resolver

Its limit was 32 requests for each round trip, and each request holds memory, of which it has 48 MiB.

| option | outcome |
| --- | --- |
| 512 requests at once | Not built. A witness takes 256 connections in all, and each request repeats the certificate, the apex and the top of the trie |
| further names in a query string | Dropped. The shipped nginx refuses a query string |
| further names in a header | **Chosen.** An older server or a cache ignores it, and the names that a proof leaves out wait again. So no code asks what the server can do |
| keep answers, and follow the log to learn what has changed | Not built. It takes every change's bytes, and cannot deny a name that nobody has asked for |
| keep the proofs' parts of the trie | **Chosen.** A new proof shows hashes, and whatever was kept under an equal hash counts again. So a name takes a request only after a change near it, and nothing new is trusted |

The kept trie answers for a second after the last proof of the newest statement, as single proofs did before. A hundred questions at once, and four a second, get a proof of their own all the same. So a quiet machine
sees a new name at once, and on a busy one those proofs renew the trie without a timer. When the trie passes 5 MiB it is dropped whole.

Waiting questions are served newest first. In the order of arrival, a backlog made every answer later than its asker's retry, which kept the backlog up.

## A stalled log

A light resolver stopped after a minute without a statement, and a whole copy after a day. The reason was its mark: an idle one could be shown any statement since its last question.
It now asks for the head twice a minute. Lying servers can then only hold it where it is, as they can a whole copy, and it says so after a minute.
It does not go on for the SOA's expire time as a whole copy does, since that would make an operator's `--max-age 1m` mean a week.

`--on-stale dnssec` goes by the mark's time and not by the zone's, so that a registry cannot cause it by publishing a broken zone. It waits one more minute of running time, or every boot after a holiday would begin unprotected.
