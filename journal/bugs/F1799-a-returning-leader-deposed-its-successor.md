# F1799: a leader that had been cut off deposed its successor

**How it showed.** In the simulator, the end of a cut of the leader often cost a second fail-over.

**Cause.** The first keepalive told the old leader of a higher ballot, and gave it a majority. It renewed at once, which deposed the successor. Some 10 ms later it had the successor's statements, and stepped down too.

**Fix.** That keepalive has the other replica's head. If it is past all that the leader has drafted, the leader steps down and does not renew.

**Tests.** `TestALeaderThatWasCutOffDoesNotDeposeItsSuccessor` fails without the fix.
