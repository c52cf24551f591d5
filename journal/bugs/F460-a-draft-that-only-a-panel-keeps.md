# F460: in a large roster, an inquiry ignored a draft that had been lodged

**How it showed.** In reading. With 2,000 witnesses, a stamped statement whose signers were silent would have been contradicted though it was lodged, which is [F18](F18-an-honest-authority-stamped-two-statements.md) again.

**Cause.** An inquiry ignored a draft once a threshold had answered without it. But only 400 witnesses are asked to keep one, so the other 1,600 always can. The tests of lodging have 20, who are all asked.

**Fix.** In a roster that is larger than the panel, every draft that the authority has signed counts (`counts` in `takeover.go`).

**Cost.** There, liars who report a stray draft and keep its changes to themselves can hold up an inquiry for 30 s, as they can with a stamp.

**Tests.** `TestBugADraftThatOnlyAPanelKeepsIsIgnored` tries the rule at six sizes of roster.
