# F2300: a monitor printed only the proof against a retired key

**Found by** a model testing evidence and handovers, as a lead that the fix's author played.

**How it showed.** Two keys of the authority had equivocated in turn. A monitor with the first roster printed the old key's evidence alone, which its owner knew already.

**Cause.** It reported one file of each kind.

**Fix.** It reports one of each kind against each key.

**Cost.** None.

**Tests.** `TestProofAgainstARetiredKeyHidesNoneAgainstTheNext`, which failed before.
