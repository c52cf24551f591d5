# F194: an order was reported as refused, and was carried out

**How it showed.** One replica saw too few of the others to spare one, and said 409. Another was carrying out a copy of the same removal.

**Cause.** F21's fix took every 409 and 422 for final. Those of a change are in the replicated log, but an order is refused by what one replica sees.

**Fix.** An order's refusal is the answer only if no other copy may have been taken.

**Cost.** With a replica that does not answer, a refused order can end in "may take effect", with the reason.

**Tests.** `TestAnOrderIsNotCalledRefusedWhileACopyIsUnderWay` fails without the fix.
