# F2408: the removal of a hoster without glue passed

**Found by.** A model that attacked the fixes of the gate.

**How it showed.** 1,000 delegations used a server whose address only its hoster's own servers gave. The hoster's delegation was removed, and that was published.

**Cause.** The gate counted such customers only if some name lost its address.

**Fix.** It also counts them if a delegation is removed.

**Cost.** Such a change reads about 160 delegations.

**Test.** `TestCustomersCountWhenAHosterWithoutGlueIsRemoved`.
