# F492: damage to a trail stayed for good, and was handed on

**How it showed.** In a test against the fix of [F125](F125-away-longer-than-anybody-keeps.md). A replica with one damaged hash gave no proofs that need it, though another had a sound copy.
It also gave that hash to any replica that asked, and the first answer stays. So the damage could outlast the sound copy.

**Cause.** Any hash but zero counted as held.

**Fix.** A hash counts as missing if its children or its parent contradict it, and neither confirms it (`ledger/trailgaps.go`). It is then not handed on, and is taken from another replica in the next pass.

**Cost.** A pass, and an answer, take up to seven reads for a hash in place of one. A leaf cannot be told from its damaged sibling, so both are withheld.

**Tests.** `TestADamagedTrailIsMendedFromAnothers` fails without the fix.
