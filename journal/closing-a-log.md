# Closing a log

**The problem.** A resolver fails for the whole zone some time after its log stops, and must, or whoever cuts it off would turn its protection off. So a registry that had begun could never end. The way out must take the same consent as a handover, and nothing less may open it.

| where the closing is written | why not |
| --- | --- |
| A new line in the statement or the roster | The roster's format is fixed, and every older verifier would refuse the log during the notice |
| A record in the zone, with approvals of its own | It needs a second way to propose, approve and keep approvals, and it changes a signed zone |
| The name of the authority's key | Every replica would need a next key and a restart, and a theft would be harder to tell from it |
| **A line in the roster whose name has the date** | chosen. It is a handover, so the protocol does not change at all, and an operator with an older release still reads `+ this-log-closes-at-…` |

**The cost.** Nobody can check that the line's keys were thrown away. So the threshold rises by one with it, a fork takes as many witnesses as before, and one fewer may be away during the notice.

**Ways in that are shut.** A volunteer could send a line with such a name: applications and `roster next` refuse it, and it counts for nothing in a first roster. Standing consent never covers it, and `roster approve` demands `--close-the-log`, and a date that has not passed.

**The notice is what the operators approve.** We weighed having each resolver count some days from the handover. But a handover can be stamped again at any time, so its certificate dates nothing. An authority can hold an approved roster back until the date, and resolvers then get no warning. It cannot close before that date.
A resolver lets go only when the closing roster has certified a statement from the date or later, since the roster alone may have been replaced ([F5029](bugs/F5029-a-cancelled-closing-closed-the-log-at-a-resolver.md)).

**At the resolver,** refusing questions as `--on-stale dnssec` does was not enough. The DNS server still had the zone's pinned trust anchor, which would have failed at the next rollover, and with local signing it had nothing else.
So `halden-anchors` takes the zone out of the DNS server's files and the guard's. It has no right to remove the guard, which therefore only observes once it has no zone left. A test plays this with all four resolvers, and then rolls the zone's key with Halden stopped.

## Who says so

At first `halden-anchors` asked the resolver's ports, which any account can take while the resolver is down ([F3700](bugs/F3700-another-account-could-close-a-log.md)).

| option | why not |
| --- | --- |
| Verify the handovers and the keys' proofs again in `halden-anchors` | It would be a second client, run as root, and an old proof could still be replayed to it |
| Look up who owns the far end of the connection | The resolver's user is chosen anew at each start, and a socket that its owner has closed is listed as root's |
| A secret that both know | A file more for each zone, and a restart to replace it |
| systemd holds the ports | A question would wait for a resolver that is down, where now it fails at once |
| **Unix sockets in the unit's runtime folder** | Chosen. They serve the same handlers as the ports |
