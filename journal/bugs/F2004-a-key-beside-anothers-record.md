# F2004: a key beside the fresh record of another signed twice

**Found by** a model that played suspected losses on real processes.

**How it showed.** After the loss of a disk, `keygen` ran on the new machine, and the old key was put over the new one. The witness signed at once, and twice.

**Cause.** A record named its witness, and not its key.

**Fix.** `record-owner` lists the keys: the one of `keygen`, and each that the witness has since been started with as its next. With any other it sits out.

**Cost.** Next keys that replace the old before the witness has once been started with both cost a sit-out.
Founders whose keys an earlier release made wait for seven in eight of the witnesses before the log begins, where a threshold used to do. A model testing the operator's tools showed that with 8 of 10.

**Test.** `TestAKeyBesideTheRecordOfAnotherSitsOut`.

**With notices.** A first record could give [a notice](../notices-of-incarnation.md) too. Two forms were built. Given at the first start, it passes the marked test, but a founder that starts twice from an image then sits out, which is [F2084](F2084-witnesses-from-images.md) again.
Given at the first proposal, it delays the first statement of every log, and 105 of the witness's 220 tests failed. Either has every founder call a threshold, and neither reaches a key that first ran under an earlier release. They were not kept.

**Ended** by [Old programs go](../old-programs-go.md). A first record of an earlier release names no key, and passed while the log had no certificate. Now it sits out, and a log whose founders have such records begins once they have declared them. `TestAKeyBesideAFirstRecordThatNamesNoKeySitsOut` shows it.
