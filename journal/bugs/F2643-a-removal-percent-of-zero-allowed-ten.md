# F2643: `removal_percent = 0` allowed ten percent

**Found by** a model testing the operators' tools.

**How it showed.** With that setting, a zone that had lost 90 of its 1,000 delegations was published.

**Cause.** The gate takes 0 for a setting that is left out.

**Fix.** The configuration tells the two apart. With 0, only the five delegations may go that always may.

**Cost.** A configuration that has 0 and means the default must drop the line.

**Test.** `TestARemovalPercentOfZeroAllowsNoShare`.
