# F5095: a whole zone never gets into a busy one, if reading it takes over 10 s

**Found by** a model testing the writers' interface, in 0.8.0.

**How it shows.** A zone of 7 MB takes one change a second, and `halden submit --zone` reads it at 4 Mbit/s. Each difference is refused as out of date, until the command gives up. At 20 Mbit/s it is published.

**Cause.** Each try reads the whole snapshot again. The leader gives a turn only to a sender that is back within about 10 s, whatever the zone's size.

**Open, and not shown in CI.** No fix has been tried. The command could keep its snapshot, and apply the entries since.

**Test.** The story `a-whole-zone-never-gets-into-a-busy-one`, by hand, since it takes over two minutes.
