# F5096: a refused zone stops all changes for 10 s

**Found by** a model testing the writers' interface, in 0.8.0.

**How it shows.** In a busy zone the gate refuses a zone file, and `halden submit --zone` ends. Every other change gets 503 for 9 to 11 s more.

**Cause.** Only a difference that is taken ends its sender's turn. One that is refused leaves the turn to run out.

**Open, and not shown in CI.** No fix has been tried. Any verdict but "out of date" could end the turn.

**Test.** The story `a-refused-zone-stops-all-changes-for-ten-seconds`, by hand, since the zone must happen to be overtaken.
