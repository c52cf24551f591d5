# F1022: what was cosigned was not what DNS servers served

**How it showed.** `add tld. NS c.nic.` gave an RRset the TTLs 172800 and 3600, and BIND served all its records with one. A `POST /changes` without `advance` was confirmed, and no running server fetched it.
Nor did they fetch one that followed the guide and said `advance .`, unless the zone was the root.

**Cause.** An edit knew nothing of the zone, and the authority published it as it came.

**Fix.** The gate gives an add the TTL of its RRset, and refuses two TTLs. The API advances the serial. [The journal](../what-a-sender-leaves-open.md) says how repeats stay idempotent.

**Later.** [F1162](F1162-two-ways-kept-the-serial.md) ended two more ways to keep the serial, and [F1251](F1251-a-large-change-reset-a-ttl.md) is about the TTL in a change of over 16 KiB.

**Tests.** `TestAnAddWithoutATTLTakesTheRRsets`, `TestEveryChangeAdvancesTheSerialOnce` and `TestInASignedZoneAChangeWithoutASerialIsRefused`.
