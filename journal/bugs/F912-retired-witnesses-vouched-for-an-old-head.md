# F912: retired witnesses made a restored one serve an old head

**How it showed.** A tester suspected it, and the simulated network showed it (B10, B27). A witness is restored from before a handover, and the retired witnesses have heard of nothing after that. It catches up from them as far as the handover, and then serves that as the head. With real processes it did not show in 8 starts, where the retired ones had followed the log past the handover. Another tester showed it twice of twice with 7 of 10 replaced and the authority down, and not with the fix.

**Cause.** Answers from its saved peers counted although those had left the roster. And a witness that the new roster does not list went on trusting its sample of the old one.

**Fix.** Only peers that the roster in office lists count, and only a sample of that roster. A witness that it does not list waits for a fresh statement, as in [F894](F894-a-late-joiner-served-old-heads.md).

**Cost.** If over a third of its saved peers have retired, a witness that starts serves nothing until a replica answers. It saves new ones within a minute of its start, or at once if it has run for longer. A retired witness that is restored serves nothing.

**Tests.** `TestRetiredWitnessesDoNotMakeARestoredOneServe` fails without the fix, in both cases.
