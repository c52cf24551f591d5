# F892: `submit --key`, run again, said "nothing was changed" of a published change

**How it showed.** A tester of the clients repeated a command whose outcome was not known, as its message advises. The zone had become signed meanwhile. The change was in the log, and the command said that nothing was changed (D23).

**Cause.** `--serial auto` advances the serial only of an unsigned zone. So the same command made another change, and got 409.

**Fix.** On a 409 the command also offers the key with the change that it would have made of the other kind of zone. A key that is taken only gets its receipt, or 409 again.

**Cost.** One more request before a true conflict is told.

**Tests.** `TestScripts/repeat` failed before and passes now, in both directions. So does the tester's case.
