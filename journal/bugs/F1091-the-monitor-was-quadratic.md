# F1091: a monitor's run grew with the square of its names

**How it showed.** Eight times the names took over twelve times the CPU.

**Cause.** Each stored name was sought in the list, and the list's file was built by appending to a string.

**Fix.** A set, and a builder.

**Tests.** `TestAPassGrowsInProportionToItsNames`, which sees the string and not the search.
