# F5095: a whole zone never gets into a busy one, if reading it takes over 10 s

**Found by** a model testing the writers' interface, in 0.8.0.

**How it shows.** A zone of 7 MB takes one change a second, and `halden submit --zone` reads it at 4 Mbit/s. Each difference is refused as out of date, until the command gives up. At 20 Mbit/s it is published.

**Cause.** Each try reads the whole snapshot again. The leader gives a turn only to a sender that is back within about 10 s, whatever the zone's size.

**Fix.** The command reads the zone once, and for each later try applies the statements since. It reads the zone again only if no replica gives those.

**Cost.** None is known. An earlier release's `halden submit` still reads the whole zone each time.

**Tests.** `TestAZoneIsReadWholeOnceAndThenFollowed`. The story `a-whole-zone-never-gets-into-a-busy-one` first showed it.
