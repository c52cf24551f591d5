# F2341: a refused difference is published through a replica of the last release

**Found by** a model checking the fixes, in a rolling upgrade.

**How it showed.** It got 412 at an upgraded replica, and an earlier copy then passed at an old one.

**Cause.** The fix of F2017 gave a difference that must raise the serial another name than the last release gives it.

**Fix.** It has its old name. Only the refusal for its serial has another, so that it does not bind a repeat with `?serial=keep`.

**Cost.** None.

**Test.** `TestARefusalOfADifferenceBindsACopyThatSaysNothingOfTheSerial`.
