# F5322: a whole copy on a thin link gives up a large change that is coming steadily

**Found by** a model testing the clients and the last hop.

**How it shows.** A change of 12 MB needs 48 s at 2 Mbit/s. The resolver cuts the download off after 42 s, does so again, and then fetches the whole zone. It serves the old zone for 189 s in all.

**Cause.** The deadline is 30 s and a second for each megabyte, whatever has come. So it is enough only from about 8 Mbit/s on.

**Still open.** No fix has been tried. Tries that stall are already ended, so the deadline could move with the bytes that come. But [it was chosen](F3890-a-resolver-gave-up-a-long-download.md) so that a server which trickles cannot hold a resolver for hours.

**Test.** The story `a-resolver-on-a-thin-link-gives-up-a-large-change`.
