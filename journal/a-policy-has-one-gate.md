# A policy has one gate

## The problem

A client with a policy must return nothing that the policy's witnesses have not vouched for: no head, lookup, snapshot or followed
statement, whatever the servers send. And it must go on when its witness has missed a statement, or when it has itself been away for
longer than full certificates are kept. The adversary is a threshold of witnesses with the authority, since anything less is stopped without a policy.

## Where to check

**The first design** checked each result on its way out, and let the mark follow the threshold as before. It was dropped on paper, for two faults.
A resolver serves nothing below its mark, so one that restarted while its witness was down would have served nothing at all. And an old statement
that is vouched for by a later certificate has no time that can be believed: a threshold can stamp it afresh, and feed a resolver the past as if it were now.

**So the mark itself waits.** It moves only to a statement whose certificate meets the policy, and all that the client returns is
already proved to be of the mark's log. That is one call, in `accept`. A statement that the named witness missed is covered when the mark jumps
past it, and a head always has the time of the certificate that met the policy.

The full certificate is asked of the server that gave the statement. A race among all servers inside the race for the statement would cost
the square of their number. A witness has none, fails at once, and is passed over like any other server that cannot help.

## Handovers

Names are the roster's, and a threshold can replace the roster. Three rules came one after another.

1. *Check the policy under the new roster.* The threshold writes a roster in which its own key has the name of your witness, shows it to you alone, and meets the policy.
2. *So the old keys must vouch for the handover,* by its own full certificate or by a later one that they are in. That rules out a secret roster. But a
   witness signs every handover that a threshold has approved, even one that gives its name away. The first tests passed with that hole in them,
   and it showed only in writing the threat model.
3. *So a named witness's key may change only with that witness's approval,* which its operator gives by hand. Approvals are in the log for good, so if they
   meet the policy, they also spare a client that was away from needing the handover's full certificate.

Counts and countries cannot be protected in that way, because they name nobody. A threshold can change them, though not in secret. Judging
every later roster by the pinned one's keys would close that too, but `signers 1800` would then stop for good after 200 witnesses had changed theirs.

## Cost

A policy with every kind of line, and 41 groups that cover all 2,000 witnesses, takes 4.6 µs. Opening the certificate takes 920 to 1,200 µs.
Names are looked up once for each roster. A follower makes two requests a statement in place of one, and opens two certificates.
