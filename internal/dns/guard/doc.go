// Package guard stands on a DNS resolver's way out, so that no key above a domain can go round the log.
//
// Routing rules (routing.go) hand it every packet that the resolver's user sends to port 53. It applies five rules:
//
//  1. Halden answers the zone's questions, whichever address was asked (guard.go).
//  2. A question at or below a delegation goes only to a server that the cosigned delegation leads to. A server of the
//     zone, or of a zone above it, "answers" with the cosigned referral. For any other address the guard asks a right
//     server instead. A server's address counts only while the present delegation of its name vouches for it (servers.go, addresses.go).
//  3. Every reply loses the zone's records, except cosigned glue and the answering child's own. It is refused whole if a
//     child's record is signed from above. A referral to the cut is replaced by the cosigned one (screen.go).
//  4. A reply is refused whole if an ancestor denies the zone or its DS record, puts a DNAME over it, or lists none of its
//     cosigned keys (ancestors.go).
//  5. What the guard cannot read does not leave: port 853, other servers on this machine, and transfers of zones that
//     overlap a guarded one. Forwarders and primaries that the operator declares never reach the guard (routing.go).
//
// The guard validates no signature. That is the resolver's work, which the rules leave no key above a child to mislead.
//
// All that it remembers is a cache. By rule 2 a forgotten server costs a detour and not an answer, so a restart needs no flush.
// journal/a-guard-on-the-way-out.md has the options that were weighed.
package guard
