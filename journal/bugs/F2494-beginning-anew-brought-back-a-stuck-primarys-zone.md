# F2494: beginning anew at the standby brought back a stuck primary's zone

**Found by** a model testing the operators' tools.

**How it showed.** The primary was stuck at 100, and the operator began anew at the standby. That was down at the next look, and version 100 replaced the confirmed zone. A replica's restart did the same.

**Cause.** Only the server that was not followed was doubted. The fix of [F2406](F2406-beginning-anew-after-the-primary-moved-on.md) guessed a silent standby's serial, and a replica that starts follows the primary.

**Fix.** The followed server is doubted too, and nothing is guessed. A serial that has not been seen to change is published only if it is the very next, if the other server answers and is no nearer, or if the order came without a zone by hand while that server was followed.

**Cost.** If one server has been silent ever since `halden serial`, and the other gets two versions ahead while no replica runs, its next version is awaited, with an alarm.

**Test.** `TestBeginningAnewAtTheStandbyBringsBackNoZoneOfAStuckPrimary`.

The rule of [F2497](F2497-an-old-zone-came-back-after-an-order.md) has since replaced this fix's way to tell which server is old.
