# F490: no full certificate came while deposits took over 2 s

**How it showed.** In a test against the fix of [F421](F421-32-chosen-witnesses-stopped-the-deposits.md). With 200 witnesses, of which 50 were dead, and receipts 2.1 s late, the log went on and no full certificate was served.
A long path and slow disks are enough for that, since a deposit takes more syncs than a signature.

**Cause.** Each panel was replaced after 2 s, just before its answers came.

**Fix.** Each further panel gets twice as long, up to 64 s, until a deposit is completed.

**Cost.** After a long outage, a panel that has been silenced by design may stay for up to 64 s.

**Tests.** `TestASlowPanelIsNotReplacedForEver` fails without the fix.
