# F310: a sole old disk that learned of the others heard none of them

**How it showed.** `TestASoleOldDiskHearsThoseThatWereAddedBack`, once orders took longer. Two replicas were removed and added back, and the third got a disk from between. It never followed them.

**Cause.** It took the new members from one of them before they had a leader (F302). It was then no longer the sole voter, and all who could have vouched for them were in its file `removed`.

**Fix.** A name in that file is heard if the log lists it again, and it shows the authority's key.

**Cost.** None.

**Tests.** That one, which failed before and passes now.
