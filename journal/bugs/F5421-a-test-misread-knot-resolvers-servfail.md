# F5421: a test took Knot Resolver's SERVFAIL for a false answer

**Found by** a model that set out to fix N7, the claim that Knot Resolver 5.6 follows an unsigned alias in a signed domain.

**How it showed.** `TestLies` exempted Knot Resolver from its story of an unsigned DNAME record, and two guides warned of that fault.

**Cause.** Knot Resolver looks up an alias's target before it has judged the alias. It then answers SERVFAIL, but leaves the target's address in the reply, under the target's name and without the alias. The test read any address as the answer.
An unsigned CNAME record also got SERVFAIL, whether or not the server repeated it for the DS question.

**Fix.** The test passes over a lone address of another name in a SERVFAIL. The exemption and the warnings are gone.

**Test.** `TestLies`, with "an unsigned DNAME".
