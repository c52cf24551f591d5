# F491: a search that was under way at a handover might never end

**How it showed.** In a test against the fix of [F421](F421-32-chosen-witnesses-stopped-the-deposits.md). One witness left at the handover, and another died. A statement that a restart had left open then got no full certificate,
and no other search could begin under that leader.

**Cause.** The search waited for the witnesses of the old roster, by the threshold of the new.

**Fix.** If the roster changes before a threshold have answered, the search asks the new one. It keeps what it has found.

**Cost.** None.

**Tests.** `TestASearchOutlastsAHandover` fails without the fix.
