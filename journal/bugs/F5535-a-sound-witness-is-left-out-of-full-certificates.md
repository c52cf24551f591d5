# F5535: under load, a sound witness is left out of many full certificates in a row

**Found by** runs with 2,000 witnesses on separate machines.

**How it shows.** At 1,000 changes a second or more, a witness with no fault was [left out of up to 23 in a row](../the-target-on-separate-machines.md#the-machines), and [of 92](../release-0-8-on-separate-machines.md#2000-witnesses) in an overload. A client whose policy demands it waits meanwhile.

**Cause.** Not traced. The witnesses' machines were crowded.

**Open, and not shown in CI.** It needs separate machines.
