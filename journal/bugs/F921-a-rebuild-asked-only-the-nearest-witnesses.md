# F921: a rebuild asked only the nearest witnesses for the last hour

**How it showed.** A reader of [F780](F780-a-replica-with-a-limit-gave-up-the-last-hour.md) let only the furthest of 60 witnesses keep the hour, and rebuilt the authority. It did not recognise the older changes, so a repeat of one would be published again.
The guide promises the hour as far as some node keeps it.

**Cause.** A replica fetches from the other replicas, the 16 nearest witnesses and a few that have offered themselves, and took their answers for those of all.

**Fix** ([`canvass.go`](../../internal/protocol/catchup/askall.go)). If a statement that it reads back has not begun to come after a second, the leader asks every witness for it, within 1.6 s. It then fetches from those that show it.

**Cost.** If no node has the whole hour, each witness gets two more small questions in a rebuild. They are of a kind that it knows already.

**Tests.** `TestARebuildFindsTheOneWitnessThatKeepsTheHour` failed before and passes now, with limits on the replica and without.
