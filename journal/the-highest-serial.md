# The highest serial

**The problem.** Each version of a hidden primary must be published once, or an old one undoes a confirmed change by hand. We told versions apart by their records, with tags in
edits of the SOA record and searches of the log. That took 1,140 lines and some twenty bugs, and [F44](bugs/F44-the-primarys-serials.md) was still open, with a proof that no tag of bounded size could end it.
The proof assumed that a serial may be lowered without an operator's word. We gave that up.

**The rule.** A version is published only if its serial is higher than any before. A change takes the serial that it writes out, and an `advance` takes none. Only `halden serial` lowers the highest.

What is left is where to keep one number. The options were weighed on paper, and only the last was built.

| option | outcome |
| --- | --- |
| Only the published serial | No state at all. But a put-back is undone at once, and each change by hand swallows the primary's next version |
| An order before each version | A TLD has a version a second, so 2,000 witnesses would fetch and sync an escrow each second. Each also raises the revision, which overtakes the operators' own orders. And after a crash between the order and the change, nobody knows whether the version went out |
| An order only before a version that goes out under another serial | We first took those for rare. But a primary that counts by ones never catches up, so after one change by hand every version is such a one. The crash remains |
| The state machine counts the serials | It does not read the changes, and would have to take some back when a statement is retracted. It would still need an escrow before each change by hand |
| **The log counts, and an order covers what the published serial does not show** | Chosen |

**Above the published serial** is the case that bears on safety, so the leader sees to it, whether or not a primary is followed. The gate takes no change that puts the serial back until the witnesses hold the old serial.
A crash in between leaves an order that says what the zone says anyway. Changes that raise the serial wait meanwhile: without that, a put-back among 200 advances a second never got in.
The put-back does not wait for a spare replica, as an operator's order does, since the escrow alone outlasts every disk.

**Below the published serial** bears only on progress, so it is left to the followers, and nothing waits for it. They read each statement's edits of the SOA record. If the order and the published serial would give another number than theirs, they make an order, at most once in 60 statements.
They renew it for as long as that lasts ([F1271](bugs/F1271-an-old-order-hid-a-version.md)).
A signed zone never needs one, nor does a zone that nobody changes by hand: 300 versions made none, and 300 more after a change by hand made 5. If no follower has read an advance before it is pruned, or is 3,600 statements old, its serial counts as taken. The status then says so, with the command that ends it.

A version whose serial was advanced away writes its own SOA record, and then the one with the next free serial. So its serial is taken by the very change that publishes it, and there is no second step to crash before.
Three replicas need no more than they had: each change names the zone that it was made from, and is judged again if that has moved on. Serials are compared as in RFC 1982, and a step of exactly half the circle counts as a put-back.

**An operator's order counts only for what is transferred after it.** At first a replica noticed such an order by a fall of the highest serial. The random histories with Knot showed that this is not enough: a replica that had missed the rise as well, and was
leaving an old version to the leader, published it after the order. So the order counts how often an operator has set it, and a replica that finds another count takes the whole zone anew.

**A log of version 6** has a tag in any 600 statements. A tag also writes the SOA record twice, with the version's serial first, so it reads as a version does. One more line takes the serials that it lists. No order is made while a replica of version 6 is known to run, since that one would stop at it.

**What it costs.** A whole zone that is sent by hand takes its serial, so the primary's versions up to that one are refused, where the tags let those through that had other records. Serials no longer begin anew without an order.
