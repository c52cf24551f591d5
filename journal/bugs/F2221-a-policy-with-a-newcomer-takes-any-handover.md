# F2221: a policy that named a newcomer took an unapproved key

**Found by** a model testing the clients and connectors.

**How it showed.** A state had followed a handover under another policy. `quorum witness-0` stopped there, since that witness had not approved its new key. With `quorum newcomer` added, the client went on.

**Cause.** A policy that fitted no roster so far took every stored handover unjudged.

**Fix.** Such a handover may only bring in the names that no earlier roster has (`Policy.Introduces`). Other named witnesses must keep their keys or approve, and the approvals must meet the policy's numbers.

**Cost.** A policy that needs a later roster than the pinned one, and names a country or asks for more signers than approved, now needs that roster pinned. The error says so.

**Tests.** `TestNamingANewcomerWaivesNothingElse`, which failed before.
