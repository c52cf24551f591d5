# F1140: a light resolver never got past a slow handover

**How it showed.** If the next roster took over 4 s to fetch and check, every question got SERVFAIL, for good.

**Cause.** A handover was followed only within a question, and was given up with it.

**Fix.** When a question runs out of time, one goroutine asks for the head without a deadline.

**Test.** `TestASlowHandoverOutlastsItsQuestion`.
