# F2204: one liar kept a replica with an empty disk from taking changes

**Found by** a model checking the record of clients' requests.

**How it showed.** One witness of four answered each question for 64 old statements with one. The replica took no change for over 20 s, against 1 s, since it must first read back the recent keys.

**Cause.** Any true answer cleared its sender's strikes, so the quickest liar stayed the best source. Filling holes had the same fault.

**Fix.** A run that is shorter than was asked for, with no size to explain that, is used, and its sender gets a strike. Another peer is then asked first.

**Cost.** An honest peer gets one strike where its history ends, which is when another should be asked anyway.

**Tests.** `TestLiarsWhoTrickleDoNotHoldUpReadingBack` and `TestLiarsWhoTrickleDoNotHoldUpFilling`.
