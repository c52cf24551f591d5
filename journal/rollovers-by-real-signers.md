# Rollovers by real signers

**The question.** The gate has rules for key rollovers, a replica may merge several of a primary's versions into one, and spare records are dropped. Each had its own tests. Does a stock signer's rollover still reach a validating resolver whole?

Both tests have the signer, three replicas, four witnesses, `halden resolver` and Unbound 1.17. Every TTL is 1 s. Unbound is asked about 170 times a second for DS records, wildcard answers and both kinds of denial, and each answer must be secure.

| | how the steps are timed | rollovers | Knot 3.2.6 | BIND 9.18.49 |
| --- | --- | --- | --- | --- |
| `TestRolloversReachAValidatingResolver`, in CI | by the test, which waits for Unbound and then for the TTL | zone-signing key, key-signing key, NSEC to NSEC3, salt, ECDSA to Ed25519 | 27 s, 3,737 answers | 29 s, 4,260 answers |
| `TestRolloversByTheSignersOwnPolicies`, with `-timed-rollovers` | by the signer's policy, with a propagation delay of 5 s | the same, but NSEC3 throughout | 197 s, 31,203 answers | 211 s, 31,006 answers |

No answer failed, and the gate refused no version. The first test passed 12 more times with each signer, and fails at its last step if Unbound does not trust the last key. The second was played once with each.

**Why two.** A policy's clock does not wait for a busy machine, so that test cannot be in CI. But only it shows Knot's signatures that come before their key and stay after it, and BIND's zone that is signed partly by each key.

**A wrong guess.** That BIND replaces a retired key's signatures when it is told to sign. It keeps them until they are due, so the first test has it sign with both keys.

**OpenDNSSEC 2.1.12** takes the first test's steps, with RSA as the last algorithm: 28 s and 3,370 answers, in `TestOpenDNSSECsRolloversReachAValidatingResolver`. The test writes the signer's file of keys, as the enforcer would.
It too keeps some of a retired key's signatures, so it signs with both. After a NOTIFY that nobody hears, the next version waited 13 s.

**A standby signer.** Two Knots have the same keys. Each is killed in turn, and the other's next version is served: 28 s and 3,405 answers, all secure (`TestAStandbySignerTakesOverAndEveryAnswerStaysSecure`).

**Not tried:** OpenDNSSEC's enforcer, BIND as the validator, and a DNSKEY TTL of over a minute, for which the gate's wait has only its own tests.
