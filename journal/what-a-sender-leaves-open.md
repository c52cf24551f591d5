# What a sender leaves open

A change may give no TTL and no serial ([F1022](bugs/F1022-cosigned-and-not-served.md)). Both depend on the zone. But a change is known by the hash of its bytes: a repeat must get the first receipt, and a refusal
must hold for every copy.

| where the TTL is filled in | why not |
| --- | --- |
| A new kind of edit | Witnesses of the last release would not sign it |
| In `halden submit` | The API stays wrong, and the lookup races with other senders |
| At the replica that takes the request | Two copies can get different TTLs, so one passes after the other was refused |
| **In the gate** | Chosen. It sees all earlier changes, and it refuses the change as it was sent |

The gate must be able to tell such an add. An impossible TTL would say so plainly, but a leader of the last release would refuse it. An add's selection has no effect, so an add that selects no type and has the default TTL is taken
to have none. An old leader publishes that as it always did. A change of over 16 KiB is stored by its digest before the gate sees it, so the gate refuses it if it would have to fill in another TTL. Only then does `halden submit` fill them in. That is a second change, so the refusal still holds for every copy of the first.

The serial needs only the apex, which never changes, so the replica that takes the request appends `advance`, at any size. A second change from the gate would have left the sender's bytes alone, but a leader can die between the two.
In a signed zone the added edit breaks the SOA's signature, and so the gate refuses the change with no further rule.

What is published can now differ from what a repeat brings. The replica then reads the change from its statement, and compares all but what the request left open. To keep the request's hash beside the change would be cheaper, but after a
loss of disks receipts are made anew from the payloads.
