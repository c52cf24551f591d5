# One format for every reader

## The problem

A certificate signs the root of a log. It says nothing about a statement until something shows that the statement is that
log's last leaf. With the five fixed URLs alone, a follower needs two requests a statement and must have seen every
statement since the first, and a lookup cannot be verified at all.

## The decision: the excerpt

The proof that a leaf is the last is the log's *frontier* before it: at most one hash for each bit of the size. It does
three jobs. With the leaf appended it gives the certified root. Alone it gives the statement's `history` line, which ties
the statement to the one that the client saw last. And it goes on serving for as many statements as follow.

So there is one format, the excerpt: a frontier, a run of statements, and one certificate, of the last. The head, a lookup,
the next statement, a batch and a handover are all excerpts, and one function of 20 lines verifies them all.

A batch has one certificate, not one a statement. At 1 ms each, a day's certificates would take a monitor a minute and a
half to check; this way there are 675. A node that has itself just caught up does not have the others anyway. The price:
a follower that is over 8 behind dates those statements only by the end of their run.

## Waiting, and caches

`/entry/N` waits. All followers ask for the same URL, and its answer never changes, so a cache needs nothing clever.

The difficult answer is the one when the wait runs out. A 404 must never be cached, and a cache that holds 5,000
followers behind one request sends them all to the origin when the answer cannot be shared. That would happen every few
seconds of an outage, which is when the authority can least afford it. So the answer is a 204 that may be cached for a
second. It can delay the first statement after an outage by that second, and only behind a cache.

## When to give up on a server that says nothing

A server that is waiting for the next statement looks just like one that has hung, or is holding it back.

The obvious rule is a timeout from the start of each request. It fails against a server that takes a little longer than
the interval every time: each request is on time, and the follower falls behind without limit. So the next statement is
due one interval and 750 ms after the *stamp* of the last, and then another server is asked as well. In
`TestFollowerKeepsUp`, in virtual time, no statement is over 750 ms late whether the first server hangs or takes 1.1 s
over each, and with an honest one there is exactly one request a statement. With the obvious rule, that test fails.

A client that cares more for time than for requests asks several servers at once (`Parallel`).

## A bad proof is not a fork

Anyone can send a consistency proof that fails, so a client that stopped on one could be stopped by anyone. It moves to
the next server instead, having asked the first for its certificate at the client's own number. Only if that is valid and
different does it stop, and then it has the evidence.

## Do the tests notice?

We removed 13 checks from `cosign` and `client`, one at a time. Two removals went unnoticed, although the tests covered over 92% of
the statements: comparing a downloaded snapshot with the certified root, and comparing a statement's history with the
caller's own checkpoint. The first was hidden because the test's liar damaged the file, which the file's own root gave
away, instead of serving an intact old one. The second was hidden by the mark, which catches the same fork. Each has its
test now.
