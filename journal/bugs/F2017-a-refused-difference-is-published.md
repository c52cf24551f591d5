# F2017: a difference gets 422, and is then published

**Found by** a model testing the authority.

**How it showed.** A difference from the zone that a waiting change would leave did not raise the serial. The first copy passed, and the repeat was refused.

**Cause.** The gate did not know of `?serial=keep`, and spared every difference the rule on serials. The HTTP layer applied the rule itself, but only if the base was published.

**Fix.** The request tells the gate, in a last field of `Forward`, and only the gate refuses.

**Cost.** A leader of the last release ignores the field. During an upgrade it may take such a difference from an upgraded replica.

**Test.** `TestADifferenceFromAWaitingZoneMustRaiseTheSerial`.
