# F2493: a thief's limit outlasted the stolen key

**Found by** a reading of the threat model, and played by the fix's author.

**How it showed.** The log's limit was raised to 64 GiB under the old key. After the change of key it stayed there, so nothing kept a zone or a batch within the witnesses' memory.

**Cause.** Every statement repeated the limit of the one before.

**Fix.** The statement that changes the authority's key lowers the limit to the operator's setting, or to 512 MiB without one, but not below twice the zone's size. No witness or client ever demanded that it only rise.

**Cost.** `zone_limit_mib` must still be set when the key is changed. The independent check allows a lower limit in that one statement.

**Test.** `TestAChangeOfTheKeyTakesBackAThiefsLimit`.
