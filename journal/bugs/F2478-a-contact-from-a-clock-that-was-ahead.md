# F2478: peers kept the address from a start with a clock ahead

**Found by** a model testing the operator's tools, by reading.

**How it showed.** In a test, a witness announced its address with a clock that was a day ahead. The clock was mended and the witness moved, but its peer kept the old address.

**Cause.** Of two contacts, the one with the later time wins.

**Fix.** A contact that comes from over 5 s in the future is used, but gives way to any other.

**Cost.** None.

**Test.** `TestAContactFromAClockThatWasAheadGivesWay`.
