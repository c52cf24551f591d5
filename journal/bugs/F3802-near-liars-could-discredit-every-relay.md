# F3802: near liars could discredit every relay

**Found by** asking who can make all the relays seem silent. No release has it.

**How it shows.** Liars near the leader answer slowly, and no other witness is within 80 ms of them. The leader then sends every draft directly, and no changes ride in it. No tick is late.

**Cause.** When the relays fell silent with a group overdue, the leader asked everyone, and also ended every group's time. So the far relays' reports all counted as late.

**Tests.** `TestNearLiarsCannotDiscreditTheOtherGroupsRelays`.

**Fix.** The leader asks everyone as before, and each group keeps its time. Such liars can still make it send each proposal directly as well.
