# BIND asks itself

**The problem.** With the copy as a secondary zone, BIND set AD on answers from a root that nobody had signed
([F1080](bugs/F1080-bind-ignored-its-trust-anchor.md)). So a token could replace the root's keys. The same file served the zone to strangers, and with
forwarders neither server used the cosigned delegations. Our tests had run BIND only with validation off. All below was seen with BIND 9.18 and Unbound 1.17.

## BIND

| the copy is | validates | without a copy | an unsigned zone | for the operator |
| --- | --- | --- | --- | --- |
| a secondary zone | no | fails | works | one zone |
| a mirror zone | the whole zone, at each transfer | asks the zone's own servers, as `TestBINDDoesNotFallBack` shows | is refused, by BIND's manual | one zone |
| in a second view, behind a static-stub zone | each answer, as ever | fails | works | every zone must be in a view |

Hints that lead nowhere might keep a mirror of the root from falling back, but nothing does so for a TLD. We chose the views, one form for every zone.
They need no second address and no key: clients ask with recursion desired, and BIND itself, a NOTIFY and a transfer do not.

**A wrong guess.** `forwarders { };` in the root zone seemed to work, for no answer came from the forwarder. BIND had refused to start: it allows
no forwarders both there and among the options. For the root the line is in the view.

## Unbound

It validated already, and opened nothing. But with a forward-zone it takes denials from its copy and ignores the copy's referrals, so our
question for a name that does not exist was answered as if all were well.

| to see a forwarder | outcome |
| --- | --- |
| Read Unbound's configuration | Not tried: `unbound-control` adds forwarders that are in no file |
| Ask without recursion | Not tried: it needs `allow_snoop`, which opens the cache |
| A stub zone without servers | Keeps off forwarders for names further up. One for the same name still won. Kept |
| An empty auth-zone, `_halden` | SERVFAIL as a rule, and NXDOMAIN with a forwarder, in each of four configurations for the root and a TLD. Kept, for one SERVFAIL a second |

**What failed.** A cached denial can pass for Unbound's copy. We tried to end that by asking below an insecure name, and then for a new type each second.
Unbound validates a denial by a signed parent in spite of `domain-insecure`, and then answers all at and below that name from its cache. The first try also hid
the empty zone, and raised a false alarm. That limit stays in promise 7. What does show at once is a change of keys: the keys that a server has
validated are held against those that sign the new SOA record.
