# What the serial order states

**The problem.** The order kept one number, and a follower that started had to guess the rest: whether that number was only advanced ([F2062](bugs/F2062-undoing-an-edit-skipped-a-version.md)), which zone had taken it ([F2390](bugs/F2390-a-version-is-passed-over-in-silence.md)), and which server could still have an old zone ([F2366](bugs/F2366-a-restart-holds-back-the-standbys-version.md)).

**The rule.** An order that stands in for statements keeps all that a follower would have learnt from them. That is `orders.SerialDetail`, about 50 bytes.

| option | outcome |
| --- | --- |
| Each follower's memory | Built first. Lost when all restart |
| A file at each replica | Not built. A new replica would judge otherwise than the rest |
| A new kind of entry among the orders | Not built. Replicas of 2b0540e1 stop at it |
| **An entry in the layout of the last one, just before it** | Replicas of 2b0540e1 read it, overwrite it, and behave as they did |

**Wrong guesses.** Without its exception for F2062, `TestRandomHistories` found two, after 1,352 and 749 histories. The count from before a put-back is needed also by a running follower that has fallen behind a pruned log. And it must be renewed after each put-back, or the next finds it too old.
