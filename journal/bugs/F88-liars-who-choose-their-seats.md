# F88: liars who choose their seats make ticks late

**How it showed.** A quarter of the witnesses hold most of the seats in some of the stream's groups and pass nothing on, and all others are at 300 ms and 10%. Ticks took 3.5 s. Since `87c172f` the first
case, at 50 changes a second, passes, because its segments are lean. At 40 a second they are named by the clock, and ticks took 3.15 s.

**Cause.** The honest members of those groups get too few symbols. They asked one neighbour at a time, who fails about one time in two, and the leader only after two such tries.

**Tried.** A segment that is small enough to be named by the clock is now asked of three neighbours at once, and of the leader as soon as a proposal waits for it. That is kept: with 512 to 1,024 witnesses no tick was late
under any of seven seeds and seatings. With 2,000, one seating of two still had ticks of 3.17 s. A witness cannot tell that it is short before 850 ms, the leader's answer takes 950, its piece 475, and the
holders 890: 3.17 s. Drawing the groups from the roster's hash was not built. Version 5 could not follow it, and it does nothing against liars who are recruited once the roster is known.

**Fix.** While the paths are slow, a segment is named [a tick later](F330-lodging-in-the-worst-round.md), which is time for its repair. The worst tick of that seating now takes 2.9 s. That is measured with one seed, and not added up.

**Cost.** Three times the requests and answers when a small segment needs a repair, within the same budgets. On ordinary paths one seldom does.

**Tests.** `TestAThousandOutlastLiarsWhoChooseTheirSeatsInAQuietZone` fails without the change. `TestBugLiarsWhoChooseTheirSeatsMakeTicksLate` passes.
`TestBugTwoThousandAreLateWithLiarsWhoChooseTheirSeats` failed before the fix. All three need `-large`.

**Attack.** A second reader found nothing in the code: only small segments are asked for three times. The step that left `lost_symbol.txt` is still covered by its first part.
