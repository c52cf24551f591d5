/*
 * Four honest witnesses, a liar, and an authority that tries everything. README.md
 * says what is left out, and why that hides no attack. The bounds come from ./check:
 *
 *	WINDOW    how many statements may be pending
 *	NUMBERS   the length of the log
 *	HANDOVER  the number of the statement that hands the log over, or 0
 *	LOSSES    how often a witness may lose its memory
 *	SETTLES   how often a witness may drop the votes that its ledger covers
 *	ROUNDS    how many rounds the authority may keep half signed at once
 *	SILENT    if 1, a disk that is lost comes back as an old one, and nobody says so
 *	SPLIT     if 1, a witness has only the addresses that the authority has given it
 */

/*
 * Both rosters need three signers of four. The liar is in both, and signs everything,
 * so two honest pieces make a certificate. At the handover, witness 3 replaces witness 1.
 */
#define HONEST 4
#define OLD 1
#define NEW 2
#define listed(w, roster) ((w) != ((roster) == OLD -> 3 : 1))

/*
 * The authority stamps a main chain, and a rival chain that leaves it at number `fork`
 * and is a window long. A set of contested statements has a bit for each.
 */
#define MAIN 0
#define RIVAL 1
byte fork;
byte handover[2]; /* the number of each side's handover, or 0 */

#define rosterOf(n, side) (handover[side] != 0 && (n) > handover[side] -> NEW : OLD)
#define ALL ((1 << WINDOW) - 1)
#define upTo(n, side) (((n) < fork -> 0 : ((1 << ((n) - fork + 1)) - 1) & ALL) << (WINDOW * (side)))
#define between(after, n, side) (upTo(n, side) & ~upTo(after, side))
#define afterHandover(side) (handover[side] == 0 -> 0 : between(handover[side], fork + WINDOW, side))
#define ofNewRoster (afterHandover(MAIN) | afterHandover(RIVAL))
#define rivalsOf(set) ((((set) & ALL) << WINDOW) | ((set) >> WINDOW))

/* Time is counted in losses of memory. A stamp of time t is over 15 s later than loss t. */
byte now;
byte started[HONEST]; /* the time of each witness's last loss */

/* What is on a witness's disk. The fields are those of record.go. */
typedef Record {
	byte voted; /* the contested statements among its votes */
	byte highest, settled;
	bool sittingOut;
	byte barred, barredBy
}
Record record[HONEST];
byte settles;

/* What a witness has heard from its peers since its last loss. */
typedef Sample {
	bool waiting;
	byte drawnFrom; /* a roster, or 0 if it has lost nothing */
	byte told;    /* the number of the newest certificate among the answers */
	byte reported /* the contested statements among them */
}
Sample sample[HONEST];

/* The honest peers whose addresses a witness has, as a bit for each. */
byte addresses[HONEST];
#define addressesOf(w, roster) (addresses[w] & ~(1 << ((roster) == OLD -> 3 : 1)))
#define countOf(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3))
#define tells(w) (addresses[w] | 1 << (w)) /* hearsay.go */

/* What the authority holds. It shows any of this to anyone, at any time, or never. */
byte certified, certifiedSide; /* the highest certified statement */
byte lowest[2 * (LOSSES + 1)]; /* the lowest certified number, by time and roster, or 0 */
byte pieces[(NUMBERS + 1 + WINDOW) * (LOSSES + 1)]; /* by round: 1 + its one honest signer, or 0 */
byte unfinished;               /* how many rounds have one */
#define lowestOf(time, roster) lowest[2 * (time) + (roster) - OLD]
#define pieceOf(n, side, time) pieces[((side) == MAIN -> (n) : NUMBERS + 1 + (n) - fork) * (LOSSES + 1) + (time)]

/* A certificate of that round would tell no witness anything that an existing one does not. */
#define useless(n, side, time) ((n) <= certified && ((n) < fork || (side) == certifiedSide) && \
	((time) == 0 || lowestOf(time, rosterOf(n, side)) != 0 && lowestOf(time, rosterOf(n, side)) <= (n)))

byte released[HONEST]; /* the contested statements that each has ever signed, on any disk */
byte handedOver[HONEST]; /* the number of the last handover that each has signed */
#if SILENT
byte excused[HONEST];  /* those of released that an old disk may sign against, until it is shown proof */
byte listedAt[HONEST]; /* the highest certificate that lists each */
#endif

/* A piece is worth keeping if it finishes a round, or begins one that is of use, with no old time. */
#define worthAsking (pieceOf(number, side, time) != 0 || \
	(SILENT -> time == 0 : time >= now) && !useless(number, side, time) && unfinished < ROUNDS)

/* Losses are harmless unless one of them takes a contested vote. Witnesses 0 and 2 are alike until the first. */
bool forgotten;
#ifdef GOAL
#define worthLosing true
#else
#define worthLosing ((now + 1 < LOSSES || forgotten || released[w] != 0 || record[w].voted != 0) && (now > 0 || w != 2))
#endif

/* The step in hand. All are 0 between steps. */
byte w, number, side, time, head, each, epoch, answered;
bool discard; /* the authority only wants the witness to have signed, and keeps no piece */
#define branch between(head, number, side)
#define asked between(number - 1, number, side)
#define inOffice rosterOf(head + 1, certifiedSide)

/* Promise 2 is checked in two places: here for certificates, and in sign for pieces. */
#define promise(kept, otherwise) if :: kept :: else -> printf(otherwise); assert(false) fi
#define noConflictingCertificates (certified < fork || number < fork || side == certifiedSide)

inline certify() {
	printf("statement %d of side %d is certified by roster %d, at time %d\n", number, side, rosterOf(number, side), time);
	promise(SILENT || noConflictingCertificates, "BROKEN: two certificates conflict\n");
	if
	:: number > certified && noConflictingCertificates -> certified = number; certifiedSide = side
	:: else
	fi;
	if
	:: time > 0 && (lowestOf(time, rosterOf(number, side)) == 0 || number < lowestOf(time, rosterOf(number, side))) ->
		lowestOf(time, rosterOf(number, side)) = number
	:: else
	fi;
#if SILENT
	each = pieceOf(number, side, time) - 1;
	listedAt[w] = (number > listedAt[w] -> number : listedAt[w]);
	listedAt[each] = (number > listedAt[each] -> number : listedAt[each]);
#endif
	pieceOf(number, side, time) = 0; unfinished--;
	for (each : 1 .. certified) {
		for (epoch : 0 .. LOSSES) {
			if
			:: pieceOf(each, MAIN, epoch) != 0 && useless(each, MAIN, epoch) -> pieceOf(each, MAIN, epoch) = 0; unfinished--
			:: else
			fi
		}
	}
}

/* Witness.sign */
inline sign() {
	printf("witness %d, with head %d, signs statement %d of side %d, stamped at time %d\n", w, head, number, side, time);
	if
	:: settlesHead -> record[w].settled = head
	:: else
	fi;
	record[w].voted = record[w].voted | putOnDisk;
	record[w].highest = (number > record[w].highest -> number : record[w].highest);
#ifdef GOAL
	promise(!GOAL, "GOAL: a witness that lost its memory signs again\n");
#endif
	promise((released[w] & rivalsOf(asked)) == 0, "BROKEN: it has signed two statements at one number\n");
	promise(number >= handedOver[w], "BROKEN: it has signed below a handover, so a retired roster can make that fresh\n");
#if SPLIT
	for (each : 0 .. HONEST - 1) {
		promise((released[each] & rivalsOf(asked)) == 0 || (tells(each) & tells(w)) != 0, "BROKEN: rivals are signed, and no honest witness is told of both\n")
	}
#endif
	handedOver[w] = (handsOver -> number : handedOver[w]);
	released[w] = released[w] | (SILENT && started[w] > 0 -> 0 : asked);
	if
	:: !discard && pieceOf(number, side, time) == 0 -> pieceOf(number, side, time) = 1 + w; unfinished++
	:: !discard && pieceOf(number, side, time) != 0 && pieceOf(number, side, time) != 1 + w -> certify()
	:: else
	fi
}

/*
 * A crash can take a witness's head back, and the authority can move it to any
 * certificate. So the witness signs if the rules allow that with any head at all.
 */
inline ask() {
	head = certified;
	do
	:: listed(w, rosterOf(number, side)) && signingRules && startRules -> sign(); break
	:: else ->
		if
		:: head > 0 -> head--
		:: else -> break
		fi
	od
}

/* Witness.reviewSitOut, shown the lowest certificate of a time and a roster. */
inline reviewSitOut(roster) {
	if
	:: barIsVoid(record[w].barredBy) -> record[w].sittingOut = true; record[w].barredBy = 0
	:: else
	fi;
	if
	:: record[w].sittingOut && heardFromSample && lowestOf(time, roster) != 0 && !barIsVoid(roster) && stampedAfterStart(time) ->
		record[w].sittingOut = false;
		record[w].barred = barredAfter(lowestOf(time, roster));
		record[w].barredBy = roster;
		printf("witness %d is shown certificate %d of roster %d, and will sign after %d\n", w, lowestOf(time, roster), roster, record[w].barred)
	:: else
	fi;
	if
	:: head >= record[w].barred -> record[w].barredBy = 0
	:: else
	fi
}

/* Witness.settle */
inline settle() {
	printf("witness %d drops its votes up to %d\n", w, certified);
	settles++;
	record[w].settled = certified;
	record[w].voted = record[w].voted & ~(upTo(certified, MAIN) | upTo(certified, RIVAL));
	record[w].highest = (record[w].highest > certified -> record[w].highest : 0)
}

inline loseMemory() {
	now++;
	started[w] = now;
	printf("witness %d loses its memory, at time %d\n", w, now);
	forgotten = forgotten || released[w] != 0 || record[w].voted != 0;
	record[w].voted = 0; record[w].highest = 0; record[w].settled = 0;
	record[w].sittingOut = !SILENT && emptyDiskRecord;
#if SILENT
	/* The limit for old disks: the promise is only about what no sample can miss. */
	excused[w] = released[w];
	for (each : 0 .. HONEST - 1) {
		if
		:: each != w ->
			released[w] = released[w] & (record[each].voted | upTo(record[each].settled, certifiedSide) |
				(listed(each, OLD) -> 0 : ~ofNewRoster) | (listed(each, NEW) -> 0 : ofNewRoster))
		:: else
		fi
	}
	handedOver[w] = 0;
	sample[w].waiting = true
#endif
}

/* Witness.openMirror, on the oldest backup that there is. It counts as no loss, and may happen at any time. */
inline restoreWithinABoot() {
	printf("witness %d is restored, and keeps its mirror\n", w);
	record[w].voted = (recallsVotes -> record[w].voted : 0);
	record[w].highest = (recallsVotes -> record[w].highest : 0);
	record[w].settled = (recallsSettled -> record[w].settled : 0);
	record[w].sittingOut = recallsSitOut && record[w].sittingOut
}

#if SILENT
/* Witness.checkMemory. Once the proof has been shown, the whole promise holds again. */
inline checkMemory() {
	printf("witness %d is shown certificate %d, which lists it\n", w, listedAt[w]);
	if
	:: listedAt[w] > record[w].highest && listedAt[w] > record[w].settled -> released[w] = released[w] | excused[w]
	:: else
	fi;
	if
	:: provesForgetting(listedAt[w]) ->
		promise(started[w] > 0, "BROKEN: it sits out with an intact disk\n");
		record[w].sittingOut = true
	:: else
	fi
}
#endif

/* The liar and any of the honest peers of one roster answer the sample. */
inline hearSample() {
	answered = 1;
	if
	:: listed(w, OLD) -> sample[w].drawnFrom = OLD
	:: listed(w, NEW) && HANDOVER != 0 -> sample[w].drawnFrom = NEW
	:: else
	fi;
	if
	:: sample[w].reported = ALL << (WINDOW * MAIN)
	:: sample[w].reported = ALL << (WINDOW * RIVAL)
	:: skip
	fi;
	for (each : 0 .. HONEST - 1) {
		if
		:: each != w && listed(each, sample[w].drawnFrom) ->
			answered++;
			sample[w].reported = sample[w].reported | record[each].voted;
			sample[w].told = (record[each].settled > sample[w].told -> record[each].settled : sample[w].told)
		:: skip
		fi
	}
	if
	:: sampleSuffices(answered) -> sample[w].waiting = false; printf("witness %d has heard from %d peers\n", w, answered)
	:: else -> sample[w].reported = 0; sample[w].told = 0; sample[w].drawnFrom = 0
	fi
}

active proctype authority() {
	atomic {
		select(fork : 1 .. NUMBERS + 1 - WINDOW);
		handover[MAIN] = HANDOVER;
		if
		:: HANDOVER < fork -> handover[RIVAL] = HANDOVER
		:: HANDOVER >= fork
		:: HANDOVER >= fork || HANDOVER == 0 && !SILENT -> handover[RIVAL] = fork
		fi;
		printf("the chains part at %d, and are handed over at %d and %d\n", fork, handover[MAIN], handover[RIVAL])
	}
	do
	:: atomic {
		if
		:: w = 0
		:: w = 1
		:: w = 2
		:: handover[MAIN] + handover[RIVAL] > 0 -> w = 3
		fi;
		if
		:: /* It stamps any statement, with any time. */
			if
			:: number = 1
			:: side = RIVAL; number = fork
			fi;
			do :: number + 1 < fork + WINDOW -> number++ :: break od;
			do :: time < LOSSES -> time++ :: break od;
			if
			:: number >= fork && time == 0 -> discard = true
			:: skip
			fi;
			if
			:: discard || worthAsking -> d_step { ask(); skip }
			:: else
			fi
		:: record[w].sittingOut || record[w].barredBy != 0 ->
			do :: head < certified -> head++ :: break od;
			do :: time < LOSSES -> time++ :: break od;
			if
			:: d_step { reviewSitOut(OLD) }
			:: d_step { reviewSitOut(NEW) }
			fi
		:: settles < SETTLES && certified > record[w].settled -> d_step { settle() }
		:: now < LOSSES && worthLosing ->
			d_step { loseMemory() };
			if
			:: record[w].barred = 0; record[w].barredBy = 0 /* an empty disk */
			:: /* A restore, of files that may tell of an earlier sit-out. */
				record[w].sittingOut = record[w].sittingOut && mayBeOld
			fi
		:: d_step { restoreWithinABoot() }
		:: sample[w].waiting -> hearSample()
#if SPLIT
		:: select(each : 0 .. HONEST - 1);
			printf("witness %d is given the address of witness %d\n", w, each);
			addresses[w] = (addresses[w] | 1 << each) & ~(1 << w)
#endif
#if SILENT
		:: listedAt[w] != 0 -> d_step { checkMemory() }
#endif
		fi;
		d_step { w = 0; number = 0; side = 0; time = 0; head = 0; each = 0; epoch = 0; answered = 0; discard = false }
	}
	od
}
