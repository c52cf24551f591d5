# F5068: the owner's guide fetched a pilot's first roster

**Found by** a model following the guides.

**How it shows.** The guide fetched `/roster/1`. In a pilot that is the registry's own roster, whose id is never the one that the operators publish.

**Cause.** The guide assumed that the trusted id is the first roster's, and left the comparison to the reader.

**Fix.** Its commands try each roster in turn, and write `roster.txt` only for the one that has the id. Each try checks a roster's keys, which takes 1.2 s for 2,000 witnesses.

**Tests.** The play of the guides runs those commands.
