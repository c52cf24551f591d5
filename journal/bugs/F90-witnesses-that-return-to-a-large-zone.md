# F90: witnesses that return to a large, busy zone are too slow to sign

**How it showed.** A quarter are away for 90 s from a zone of 200,000 names with 1,000 changes a second, and then another quarter die. Ticks take up to 6.4 s, and after 150 s away up to 13.6.

**Cause.** A witness must get the zone or the changes that it missed, whichever is less, and sign within 5 s of its start. A link of 100 Mbit/s passes 62 MB in that time, so beyond about 50 MB of both, nothing can help.
But this case is not beyond it: the zone's 25 MB would take 2 s. The witness replays and jumps at once, so that liars cannot stall it by either, and so it fetches about 70 MB in 9 s.

**Tried.** No replay ahead while a snapshot is being fetched: 10.1 s, which is worse, since the jump alone does not fill the link. The same with four parts asked of each peer in place of two: 4.6 s. That is still late,
and it would let liars who feed a jump slowly hold up the replay too. Neither is kept.

**Tests.** `back-to-a-large-zone` and `returning-to-a-busy-zone` in `review/findings` are expected to fail.

**Still open.** A witness that was away for a minute or more from a large, busy zone can need over 10 s to sign again, and ticks are late meanwhile if the threshold needs it. Let one group of witnesses catch up before you stop the next.
