# F2650: a signer that lost its journal undid a zone by hand

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** The serials began anew at 1 with the same records, and the order named no server. The primary was down, and the standby went back from 500 to its file's 100. That file was published.

**Cause.** It was as far from the new zone as from the replaced one, and a tie counted in its favour.

**Fix.** A tie counts so only for a server that went back to the very serial of the order.

**Cost.** If only the serial begins anew, and the primary moves on before a replica has seen it there, the order needs `--from`.

**Test.** `TestAFallAloneUndoesNoZoneByHand`.
