# F430: after an outage, a late copy of a refused change was published

**How it showed.** A change got 422. The witnesses were away for 70 s, and then the leader started from a compacted log. A copy that had been sent before the refusal reached a replica that remembered it, and was published. No release had this: it came with the fix of F290.

**Cause.** To have an overtaken refusal renewed, that replica forwarded the change, and counted on the leader to know the refusal. The replicated state keeps refusals by the ticks, which leap after an outage.

**Fix.** A change that a refusal binds never leaves its replica. The refusal is forwarded in its place (`orRefusal` in `authority/refusals.go`), and enters the log through the gate, unless a verdict on that key is under way.

**Cost.** A leader of version 5 ignores a forwarded refusal, and the sender gets 503 until the change is judged anew.

**Tests.** `TestAnOutageDoesNotLetALateCopyOfARefusedChangeThrough` fails without the fix.

**Attack.** A second reader saw the test fail without the fix, and played write storms with outages of up to 100 s. No renewal let a change through.
