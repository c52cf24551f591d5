# F1082: forwarders went around the zone while `/readyz` succeeded

**How it showed.** With forwarders, both servers ignored the cosigned delegations.

**Cause.** The files only warned of it, and each server still answered our question from its copy.

**Fix.** BIND's file turns forwarders off for the zone. Unbound's keeps off those for names further up. No file of ours overrules one for the zone itself, so `/readyz` fails then. One for a name inside the zone is the operator's exception, and is not seen.

**Tests.** `TestForwardersGetNoQuestionWhileItIsReady`.

**Since [the guard](../setting-the-guard-up.md),** `TestAForwarderForEverythingGetsNoQuestionOfTheZone` plays this in place of `TestForwardersGetNoQuestionWhileItIsReady`.
