# F1251: in a large change, an add without a TTL reset the RRset's

**How it showed.** In a change of over 16 KiB, `add one. NS x.` of a record that was there took its TTL from 86400 to 3600 without a word. An add of a new record was refused. A dry run had shown neither.

**Cause.** The gate cannot alter a large change, and let it through with the default TTL. The dry run filled the TTLs in at any size.

**Fix.** The gate refuses a large change that it would have to complete. `halden submit` then fills the TTLs in from the published zone, as its dry run does, and sends the result under the same key.

**Tests.** `TestAnAddWithoutATTLTakesTheRRsets` and `cmd/halden/testdata/gate.txtar`.
