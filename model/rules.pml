/*
 * The rules, under the names that they have in rules.go and startrules.go of
 * internal/protocol/witness, and in the same order. There a rule returns a reason to
 * refuse; here it is true if the request may go on.
 *
 * A request is: witness w, whose certified head is statement number `head`, is asked
 * to sign statement `number` of `side` with a stamp made at `time`. Its branch is the
 * statements after the head, up to that one. world.pml defines the rest.
 */

/* ---- rules.go ---- */

#define signingRules (stampIsFresh && notPublished && extendsChain && changesGiveSnapshot && wellFormed && \
	notFarAhead && notFarBehind && noOtherStatement && rosterInOffice && handoverOnHead)

/* Rule 1: the authority signed statement and stamp. Here it signs whatever it likes... */
#define authoritySigned true

/*
 * ...and the stamp is at most 5 s ahead of a clock that may be 5 s fast. So it cannot pass for
 * one from after a loss that is yet to come, even by a clock that is 5 s slow, unless the
 * sit-out's margin is less than those three. The model lets an old one pass.
 */
#define covers(margin, clocksApart) ((margin) >= 5 + (clocksApart))
#define marginSuffices covers(sitOutMargin, 5 + 5)
#define stampIsFresh (time <= now || time == now + 1 && !marginSuffices)

/* Rule 2: the statement extends the witness's chain... */
#define extendsChain (head < fork || number <= head || side == certifiedSide)

/* ...and is not known to be published. */
#define notPublished (number > head)

/* Rule 3: the changes give the snapshot, and that is well formed. The model's statements have no contents. */
#define changesGiveSnapshot true
#define wellFormed true

/* Rule 4: the number is at most a window past the newest certificate verified... */
#define notFarAhead (number <= head + WINDOW)

/* ...and at most a window behind the highest that the witness has signed. */
#define notFarBehind (number + WINDOW >= record[w].highest)

/* Rule 5: the witness has signed no other statement at any number of the branch... */
#define noOtherStatement ((rivalsOf(branch) & record[w].voted) == 0)

/* ...and the whole branch is in its record before the piece leaves. */
#define putOnDisk branch

/* The old roster signs nothing after a handover, and the new one nothing before its certificate. */
#define rosterInOffice (rosterOf(number, side) == inOffice)

/* A handover is signed only right after the head... */
#define handsOver (number == handover[side])
#define handoverOnHead (!handsOver || number == head + 1)

/* ...which is then settled. */
#define settlesHead handsOver

/* ---- mirror.go ---- */

/* A disk that is restored while the machine stays up is told its votes, how far it has settled, and of a sit-out. */
#define recallsVotes true
#define recallsSettled true
#define recallsSitOut true

/* ---- startrules.go ---- */

#define startRules (caughtUp && heardFromSample && knowsAThreshold && notSittingOut && announced && adoptsReported && noConflictingReports)

/* The head has reached every certificate heard of, and what the ledger once held. */
#define caughtUp (head >= sample[w].told && head >= record[w].settled)

/* The witness has asked its peers in the roster in office what they have signed... */
#define ofRosterInOffice (sample[w].drawnFrom == 0 || sample[w].drawnFrom == inOffice)
#define heardFromSample (!sample[w].waiting && ofRosterInOffice)

/* ...and two thirds of its three peers have answered. */
#define sampleSuffices(answered) (3 * (answered) >= 2 * 3)

/* Where they report statements, it signs one of those... */
#define adoptsReported ((rivalsOf(branch & ~sample[w].reported) & sample[w].reported) == 0)

/* ...and where they report two, none. */
#define noConflictingReports ((branch & sample[w].reported & rivalsOf(sample[w].reported)) == 0)

/* It has the addresses of a threshold of the roster in office. Unless the case is a SPLIT, it is given them all. */
#define knowsAThreshold (!SPLIT || rollCallSuffices(1 + countOf(addressesOf(w, inOffice))))

/* That is so many, with the liar's and its own, or all of a draw... */
#define rollCallSuffices(known) ((known) >= 3 - 1 || (known) >= drawSize)

/* ...which among three peers is no smaller. */
#define drawSize 2

/* A certificate that lists the witness past its record proves that its disk is old. */
#define provesForgetting(n) ((n) > record[w].highest && (n) > record[w].settled)

/* So may be files that are a copy. */
#define mayBeOld true

/* With such a disk, an empty one, or one declared restored, it sits out... */
#define emptyDiskRecord true

/* ...until a certificate is stamped well after its start... */
#define sitOutMargin 15
#define stampedAfterStart(stamped) ((stamped) >= started[w])

/* ...and then signs only numbers more than two windows past it. */
#define barredAfter(certified) ((certified) + 2 * WINDOW)

/* If the log is handed over before the head has reached the bar, it sits out again. */
#define barIsVoid(barredBy) ((barredBy) != 0 && (barredBy) != inOffice)

/* It is the head that must have reached the bar. */
#define pastTheBar (head >= record[w].barred)
#define notSittingOut (!record[w].sittingOut && !barIsVoid(record[w].barredBy) && pastTheBar)

/* Notices only add refusals and sit-outs, and no key here runs from two folders. So this model leaves them, and seats, to model/seats. */
#define announcementSuffices true
#define announced announcementSuffices
