# What the doctor can know

## The problem

The commonest fault of a witness will be a closed UDP port, and it is the one that its operator cannot see. The witness dials the
replicas itself, so it signs, and every local sign is good. Only its peers notice: it cannot relay, and it is missing from their samples.

## Reachability

Probing one's own public address says little, since routers differ in whether that comes back. Asking a replica whether it hears the witness
says nothing, since answers pass any firewall. So `halden doctor` has a replica probe the witness **from a new socket**, for which no
firewall has state. The replica probes only the address that a listed witness announced, so strangers cannot aim it. The price is that
the check needs a running witness, in the present or the proposed roster. The test gives a signing witness a wrong address; it was not
tried against a real firewall.

The same answer carries the replica's clock, at the start and the end of the request, so the probe's own wait does not blur it. The
doctor fails a clock only if it is off by more than the limit plus half the round trip. That compares with the authority and not with
true time, which is what decides whether a stamp is refused.

## What following the guides showed

Both guides were run block by block, as their users, with a mount namespace for each machine and a script in place of `systemctl`. Two of
the doctor's checks turned out to be unable to fail:

- On a replica, the guide's `--server` is that replica, whose clock agreed with itself. For a while that check said that it was skipped,
  which was honest and of no use. It now asks the replica, which compares its clock with the others' all the time.
- With the log stopped for over two minutes, a replica was `ok`, because it reached a threshold of witnesses. One of them was sitting out.
  It now looks at how long the oldest statement has waited.

## Approving

An approval takes the roster's id as an argument, so that the authority cannot swap the proposal between reading and signing. The difference
counts a witness with new keys as a new witness, since a name proves nothing, and warns when the new keys alone could fork the log. The
command refuses a roster that lists the operator's own name with someone else's keys.
