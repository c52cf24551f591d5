# F2642: `$GENERATE` made other records than BIND

**Found by** a model testing the clients, in about 5,000 random files.

**How it showed.** From `ns${10}.pop$`, BIND 9.18.49 made `ns11.pop11`, and Halden published `ns11.pop1`.

**Cause.** That BIND gives a bare `$` the offset of the one before it, which its manual does not say.

**Fix.** Such a word is refused, since its author may mean either.

**Cost.** A file with such a word must write `${0}`, or the offset that it means.

**Test.** `TestABareCounterAfterAnOffsetIsRefused`.
