# F233: a stolen replica could keep itself from being removed

**How it showed.** The only replica with the whole log stayed in touch, and served none of it. Its removal was refused, and a change of the
authority's key waits for every replica. One that was merely out of touch was removed without a word of what the others lacked.

**Cause.** The fix of F122 believes what a replica says that it has. Its only way out was to stop that replica, which a thief does not allow.

**Fix.** The operator decides: `halden replica remove --force` does not wait for history. Without it, a replica that is out of touch now counts as
having everything, if another has more than 64 statements to fetch and none has the whole log.

**Cost.** A flag, sent as `?force=true`. A dead replica may need it too.

**Tests.** `TestAReplicaThatWithholdsHistoryIsRemovedOnlyByForce` has both cases. Before the fix the first had no way out, and the second was not refused.

**Attack.** Another reader went through the fix, by reading only, and found nothing more.
