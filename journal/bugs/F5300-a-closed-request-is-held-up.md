# F5300, F5301: a closed request was held up, and published after its 404

**Who found them.** A model testing the core.

**How they showed.** A sender hung up, got 404 for its key, and had a later change to the same name confirmed. The first change was then published over it.
In F5300 it had waited in the socket of a paused standby. In F5301 the standby's packets to the leader were 3 s late.

**Cause.** Nothing looked at the connection before a change was forwarded, and the leader took a copy of any age.

**Fix.** [F5002](F5002-a-closed-request-is-read-later.md)'s look at the socket ends F5300. For F5301 the leader works out from the standby's keepalives when a copy was sent at the earliest.
It ignores one that is older than a second and a round trip, or than its own term, or than its last denial of that key. It remembers a denial for 5 s, in memory. A repeat is taken as before.

**Cost.** A standby whose changes take over a second to reach the leader, while its keepalives do not, gets none queued. Its senders get 503, and turn to another replica.

**Open, and not shown in CI.** A sender who asks for no receipt, and sends a later change within a second of hanging up, can still be overtaken by a copy that is held up for less than that.

**No fix can close that window.** A hang-up is itself a packet, and can be late or lost. Take two runs with the same two requests, and the same packets at the replicas until the first change is taken.
In one the sender has hung up, and the second change is its correction. In the other it still waits, and the second change is from another program with the same token. The replicas must take the first change in the second run, and cannot tell it from the first.
Only the sender knows, and it says so by asking for the key: a 404 shuts every earlier copy out.

To order a token's changes by their `Halden-Sent` was considered. Two programs with one token would then get 503 for nearly every change to a busy name, and their repeats would undo the later change all the same.

**Test.** `TestACopyThatIsHeldUpUndoesNothing`.
