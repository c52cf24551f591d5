# F931: `submit --zone` sometimes said only that time had run out

**How it showed.** A second reader made `false-snapshots`, in the check of the promises, ask for the reason of a refusal (D111). One run of two lacked it.

**Cause.** The command tries to read the zone again and again, and told the error of the last try, which the timeout can end before it has learnt anything.

**Fix.** It then tells the error of the try before.

**Cost.** None.

**Tests.** `TestTheReasonOutlastsATryThatIsCutShort` failed before and passes now.
