# F2059: a restored primary was ignored in silence

**Found by** a model testing a registry's work.

**How it showed.** After a fail-over the primary came back with a lower serial, and got the registry's feed. Nothing was published, and all was said to be well.

**Cause.** A probe counted as good whatever serial it heard.

**Fix.** It is a problem in the status if the other server changes to a serial below the highest, and has not reached that one a minute later.

**Cost.** None.

**Test.** `TestVersionsOfTheOtherPrimaryAreNotPassedOverInSilence`.
