# F801: the last replica that kept everything was removed without a word

**How it showed.** A tester suspected it, and a test showed it. `setup export` passes on `[keep]`, so the successor of the one replica that kept everything could have a limit without anybody meaning that. `replica remove` then succeeded, and said to destroy the old one's folder.

**Cause.** The removal waited only for replicas that were still fetching. One with limits fetches nothing old, and one that had not pruned yet could not be told from one that never would.

**Fix.** A replica tells the others whether it has limits. One that keeps everything is removed only if another does too and has it all, or by `--force`. `setup replica` says so when it takes on a `[keep]`.

**Cost.** One more byte in a keepalive. A replica of an earlier build does not send it, and counts as keeping everything until it has pruned. A replica that is out of touch counts as having kept everything, so if all others have limits, its removal needs `--force`.

**Tests.** `TestTheLastReplicaThatKeepsEverythingIsNotReplacedByOneWithALimit` fails without the fix.
