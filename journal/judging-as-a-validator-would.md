# Judging a zone as a validator would

The gate passed versions that took a whole zone down ([F2101](bugs/F2101-the-key-signing-keys-dates-are-ignored.md) to [F2108](bugs/F2108-an-empty-replica-judges-without-the-past.md)).
It lacked two things that no difference between two zones shows: the names that rely on a changed one, and the zone's past.

## The names that rely on another

One new cut, or one lost address, can cut off most delegations.

| option | why not |
| --- | --- |
| read the zone for each such change | every registration is such a change, and a zone has millions of names |
| an index by ancestor and by server | one more structure of the zone's size, on each replica, to rebuild at each start |
| count the addresses that go, and not their users | three hosters can serve a whole zone, and five losses are always free |
| **read a sample, and the whole zone only if that shows harm** | chosen |

Only the last was built. A snapshot yields names in the order of their hashes, so its first names are a fair sample.
The reading stops when harm at the limit would have shown 16 more than four times what it has found. With no harm and a limit of a tenth, that is after 160 delegations.
By the bound for a Poisson walk, harm at the limit is missed with a chance of about e^-15.7. A refusal always rests on an exact count.
At first the sample had no bound, and under a low limit [each change read the whole zone](bugs/F2401-a-low-limit-has-each-change-read-the-zone.md). It now has one, so that chance holds only for harm to a 64th of the names or more.
Somebody who grinds names into the sample can hide an operator's slip, or cause whole readings in the background, but cannot cause a refusal.

## The past

A replica that had been away dated what it had missed as early as it could have been, so as not to hold up a rollover. That was unsafe.

| option | why not |
| --- | --- |
| replay the log | a TTL of two days is 170,000 statements, which may be pruned |
| keep the past with the orders | a new form of the orders takes two releases |
| judge nothing until another replica has answered | none may ever answer, and a time-out would decide safety |
| **date it as late as it could have been, and ask** | chosen |

Every replica's memory is then at least as strict as the truth, so any replica may take over any other's. An answer only saves time, and the gate never waits for one.

The gate's own list of young keys is gone, for a key that is not in the published memory is simply new. Force no longer wipes the keys' ages.
What force needed is said directly: a signature is never refused for a young key on which the zone relies already.

One wrong guess: dating a key to the nanosecond refused a version at the very second that the refusal had named. Times are now whole seconds.
