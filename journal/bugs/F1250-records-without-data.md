# F1250: a valid record without data stopped the zone

**How it showed.** `TYPE65280 \# 0` and an empty APL record, which every stock server loads, were refused. One at a hidden primary held up every later version.

**Cause.** The form that witnesses check wanted at least one byte of any type.

**Fix.** Data may be empty unless the type has fields. Witnesses of version 6 would not sign such a zone, and a draft cannot be taken back, so the gate lets the change wait until version 7 is in use.
It does not refuse it, since a replica that has just started also uses version 6 for some seconds. Knot alone refuses an empty NULL record, which is therefore policy.

**Tests.** `TestARecordWithoutDataWaitsForTheWitnessesUpgrade`, `TestRecordsWithoutDataGoFromAPrimaryToValidatingResolvers`, and each type without data in `TestTheGateTakesTheRecordsThatBINDTakes`.
