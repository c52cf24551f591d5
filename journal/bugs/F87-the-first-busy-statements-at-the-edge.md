# F87: the first busy statements on the worst paths were late

**How it showed.** At 300 changes a second, with a quarter swallowing symbols, all other witnesses turned slow and lossy at once. The next ticks took 3.7 s.

**Cause.** A statement named a large segment by the clock alone, and such a segment has too few symbols for those paths. The round then waited for repairs.

**Fix.** A large segment is named only once a secret sample of the witnesses has it: see [lean segments](../lean-segments.md). That came with `87c172f`.

**Cost.** On those paths the changes wait in place of the ticks, sometimes for too long: see [F173](F173-changes-wait-too-long-at-the-edge.md).

**Tests.** `swallowers-and-a-sudden-edge` in `checker/findings` failed at `8b69e1c`. Its worst tick is now about 2.6 s with 2,000 witnesses. With 40 and 100 witnesses, at 300 to 2,000 changes a second, it was at most 2.6 s.
