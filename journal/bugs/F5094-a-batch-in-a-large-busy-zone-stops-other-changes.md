# F5094: in a large busy zone, a batch stops all other changes

**Found by** a model testing the limits, in 0.8.0.

**How it shows.** A million delegations take 2,000 small changes a second, and a batch moves 600,000 other names. No change gets a receipt for 12 to 18 s. Ticks are on time.

**Cause.** The gate moves its verdict on the batch past the changes that have overtaken it, and halts for the second such move. That move has all that came during the first, and each costs several lookups.

**Open, and not shown in CI.** No fix has been tried. The gate could repeat the move without halting until the rest is small. Each move also looks up every moved name again.

**Test.** The story `a-batch-in-a-large-busy-zone-stops-all-other-changes`, by hand, since it judges a time that turns on the machine. Two later runs passed, with gaps of 3 and 4 s, where 0.8.0 had one of 7 s on the same cores. The halt is still in the code.
