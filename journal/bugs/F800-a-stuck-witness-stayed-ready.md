# F800: a witness whose disk hung stayed ready

**How it showed.** A tester of the operator's tasks froze a witness's file system. After 45 s `/readyz` was 200, and `/checkpoint` was 45 statements old.

**Cause.** `Ready` read a flag that only the stuck thread could set.

**Fix.** It reads the clock, and compares that with the last turn at which a node was heard. A replica did so already. A resolver's `/readyz` reads the clock too, and gives no answer while a write of `served` hangs. A cache has no `/readyz`.

**Cost.** None.

**Tests.** `TestAWitnessThatIsStuckIsNotReady` fails without the fix.
