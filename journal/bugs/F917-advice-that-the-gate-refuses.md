# F917: `halden submit` gave advice that the gate refuses

**How it showed.** A tester noticed that in a signed zone it suggests `--serial advance`. That breaks the SOA's signature, which the gate refuses.

**Cause.** The advice left out `--force`.

**Fix.** The warning and the flag's help name `--force`, and the warning says what breaks.

**Cost.** None.

**Tests.** `repeat.txtar` requires the new words, and follows them.

**Attack.** The mended advice was wrong too, and is gone: [F941](F941-submit-gave-advice-that-stops-resolvers.md).
