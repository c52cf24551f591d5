# F662: a test of the lab's pesterers rested on one seed's luck

**How it showed.** CI. `TestPesterersLearn` failed after a change that did not touch them: they drew 440 KiB a statement, and had to draw twice the idle 261.

**Cause.** They try requests at random, and any change to a message changes the draws. Of eight seeds, three failed at the last commit that passed, and two at the one that failed. The others drew up to 7,452 KiB.

**Fix.** The test plays seven seeds, from the same first, and holds their median to the same limit. The pesterers are as they were.

**Cost.** About 15 s of one core.

**Tests.** The test itself.
