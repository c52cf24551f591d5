# Setup goes back

**The problem.** A `halden setup resolver` that failed left whatever it had done. With a guard that could not start, that was a resolver which answered for no name (F5036). With a forwarder over TLS it did not even fail (F5044). After Ctrl-C, `--undo` did not know what to stop (F5053).

**The rule.** A run leaves a working resolver, or changes nothing. Working means that `/readyz` succeeds, and that the zone and the zones above it resolve if they did before.

| how to go back | why not |
| --- | --- |
| Run `--undo` | A failed second run would end the protection that the first had set up |
| Apply the earlier plan again | The plan lacks the servers, and a machine of 0.7.1 has none |
| **Note each file before its first change, put those back, and restart what ran** | Chosen. All files are written by one function, which takes the notes |

The notes are in memory, so a run that is killed outright does not go back. The plan is written before the guard is touched, so `--undo` or a second run mends that.

**Which names to ask for.** A random top-level name would be refused beside an island that its parent denies. The SOA records of the zone's ancestors need no outside party to exist, and a restarted resolver must ask for them again.
