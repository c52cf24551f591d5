# One identity for a request

## The problem

The authority completes a change: it adds an `advance`, and fills in open TTLs. So the log's change has another sum than the request. The replica called that a conflict, and the HTTP layer
read the payload to overrule it. That second judge gave a false 409 (F2016), no answer in a handover (F2019), and a gigabyte of work to a token for one name (F2093).

## The options

These were weighed by reading. Only the last was built.

| option | why not |
| --- | --- |
| Carry the request's sum in the feed and the index | A replica with an empty disk has only the payloads. And an older replica cannot read a new field in each change |
| Mark the completed edits in the payload | Monitors and histories would show the marks |
| Make the sum blind to the TTLs of untyped adds | Two binary changes that differ in a given TTL would pass for one |
| Keep both: the sum, and an outline | Chosen |

## The design

`intake.PrintOf` reduces any encoded change, sent or published, to its sum and an outline: the sum with all those TTLs open, and the TTLs apart. A published change is the request's if the outlines agree on every TTL that the request gives.
It works on the encoding, so the order in which records were typed cannot matter. The `advance` needs no outline, since a request has only two forms, with it and without, and the replica is given both.

Two more forms were found only by existing tests. Before version 7, an add without a TTL was published with its type and the default TTL, so that is a form too. And `halden submit` fills in
the TTLs of a large change itself, so after a 409 it looks in the payload for what an earlier run made of it.

The same function lets a new leader undo the filling in: the feed already names the attempt, which is a hash of the request.
