/*
 * One sealed file, and the ledger's word on it. model_test.go runs it as it runs custody.pml, which shows how a copy of a
 * live version goes. This shows that the only other way, on proof, takes no acknowledged version that nobody has released,
 * and that an adoption never gives an upload a second record. The rules are those of Ledger.Outcomes, vetOrphans and step.adopt.
 *
 * The first history gives a ticket. At any moment a second may start from any part of it, as after a recovery or a restore,
 * and both then go on. Each may change its leader, end the ticket, and commit, refuse, adopt or release the upload. Only the
 * ticket's own history acknowledges it. The box's catalogue may be any part of either, and may jump about between them.
 *
 * Each of these takes one safeguard out, and Spin must then find such a version deleted:
 *     -DANY_HISTORY      a catalogue that is past the file's position is believed, whichever history it has
 *     -DNO_WAIT          a catalogue is believed before it has the ticket's end
 *     -DANY_TENURE       a ticket is dead once it has ended, though its tenure had ended first
 *     -DTIMER            an orphan is deleted in the end
 *     -DABSENCE_FIRST    the box looks for the record before it reads the proof, and not after
 *     -DNO_RECHECK       the catalogue may be replaced between the two
 * or an upload with two records:
 *     -DFORGET_ADOPTION  an adoption is forgotten once it has been released
 *     -DLATE_COMMIT      an upload that was adopted may still commit
 *     -DBLIND_ADOPTION   an adoption takes effect though the upload has had an answer since the leader looked
 *     -DLATE_ADOPTION    it may wait until the ticket has ended, and that answer is forgotten
 */
#define LENGTH 6

#define FIRST 0
#define SECOND 1

/* The kinds of entry. A tenure begins at an election, or a recovery, which looks no different. */
#define ELECTION 0
#define COMMIT 1
#define REFUSAL 2
#define ADOPTION 3
#define RELEASE 4
#define TICKET_END 5

typedef History {
	byte length;
	byte tenure[LENGTH + 1];  /* of the entry at each position */
	byte at[TICKET_END + 1];  /* the position of the entry of each kind but an election, or 0 */
}
History history[2];

byte since;        /* the ticket's position in the first history, or 0 until it is given */
bool keepsAnswers; /* whether a commit or a refusal is remembered after the ticket's end */
bool acknowledged;
bool calledOff;    /* the publisher has given up, so it acknowledges nothing, and may ask for a refusal */
bool deleted;

#define MAY_GROW(h) (history[h].length > 0 && history[h].length < LENGTH)
#define END(h) history[h].length
#define AT(h, kind) history[h].at[kind]
#define VERSION AT(FIRST, COMMIT)

/* What the history h shows as far as the position p. */
#define HAS(h, p, kind) (AT(h, kind) != 0 && AT(h, kind) <= (p))
#define HAS_RECORD(h, p) ((HAS(h, p, COMMIT) || HAS(h, p, ADOPTION)) && !HAS(h, p, RELEASE))
#define ANSWERED(h, p) ((HAS(h, p, COMMIT) || HAS(h, p, REFUSAL)) && (keepsAnswers || !HAS(h, p, TICKET_END)))

#ifdef FORGET_ADOPTION
#define SETTLED(h, p) (ANSWERED(h, p) || HAS(h, p, ADOPTION) && !HAS(h, p, RELEASE))
#else
#define SETTLED(h, p) (ANSWERED(h, p) || HAS(h, p, ADOPTION))
#endif

#ifdef ANY_HISTORY
#define OURS(h, p, place) ((place) <= (p))
#else
#define OURS(h, p, place) ((place) <= (p) && history[h].tenure[place] == history[FIRST].tenure[place])
#endif

#ifdef NO_WAIT
#define ENDED(h, p) true
#define INTERRUPTED(h) false
#else
#define ENDED(h, p) HAS(h, p, TICKET_END)
#ifdef ANY_TENURE
#define INTERRUPTED(h) false
#else
#define INTERRUPTED(h) (history[h].tenure[AT(h, TICKET_END)] != history[h].tenure[since])
#endif
#endif

#define TICKET_IS_DEAD(h, p) (OURS(h, p, since) && ENDED(h, p) && !INTERRUPTED(h))
#define ORPHANED(h, p) (!HAS_RECORD(h, p) && !SETTLED(h, p) && (!OURS(h, p, since) || ENDED(h, p) && INTERRUPTED(h)))

/* The box may know its file by the ticket or, after a repair, by the version. */
#ifdef TIMER
#define PROOF(h, p) ORPHANED(h, p)
#else
#define PROOF(h, p) (SETTLED(h, p) || TICKET_IS_DEAD(h, p) || VERSION && OURS(h, p, VERSION))
#endif

inline append(h, kind) {
	END(h)++;
	AT(h, kind) = (kind == ELECTION -> 0 : END(h));
	/* No two tenures have one identity. */
	history[h].tenure[END(h)] = (kind == ELECTION -> END(h) + h * LENGTH : history[h].tenure[END(h) - 1])
}

active proctype publisher() {
	byte i;
	byte kept;
	d_step { append(FIRST, ELECTION) }
	if
	:: keepsAnswers = true
	:: skip
	fi;
	do
	:: d_step { since == 0 -> since = END(FIRST) }
	:: d_step { VERSION && !calledOff -> acknowledged = true }
	:: d_step { since && !acknowledged -> calledOff = true }
	:: d_step { END(SECOND) == 0 && kept < END(FIRST) && kept < LENGTH - 1 -> kept++ }
	:: d_step { /* the second history starts from so many entries of the first */
		END(SECOND) == 0 && kept > 0 ->
		for (i : 1 .. kept) { history[SECOND].tenure[i] = history[FIRST].tenure[i] }
		for (i : COMMIT .. TICKET_END) { AT(SECOND, i) = (AT(FIRST, i) <= kept -> AT(FIRST, i) : 0) }
		END(SECOND) = kept;
		append(SECOND, ELECTION);
		i = 0;
		kept = 0
	}
	od
}

#ifdef LATE_COMMIT
#define MAY_ANSWER(h) (since && !AT(h, TICKET_END) && !ANSWERED(h, END(h)))
#else
#define MAY_ANSWER(h) (since && !AT(h, TICKET_END) && !ANSWERED(h, END(h)) && !AT(h, ADOPTION))
#endif

#ifdef BLIND_ADOPTION
#define MAY_ADOPT(h) true
#else
#define MAY_ADOPT(h) !SETTLED(h, END(h))
#endif

bool one_record_at_most = true;

/* The leader looks at the orphan, and its adoption is applied later. Only the second history adopts:
   it may begin with all of the first, so that covers an election in the first too. */
proctype voters(bit h) {
	bool proposed;
	bool ticketLasted;  /* when the leader looked */
	do
	:: d_step { h == FIRST && MAY_GROW(h) -> append(h, ELECTION) }
	:: d_step {
		MAY_GROW(h) && MAY_ANSWER(h) ->
		one_record_at_most = !AT(h, ADOPTION);
		assert(one_record_at_most);
		append(h, COMMIT)
	}
	:: d_step { MAY_GROW(h) && MAY_ANSWER(h) && calledOff -> append(h, REFUSAL) }
	:: d_step { MAY_GROW(h) && HAS_RECORD(h, END(h)) -> append(h, RELEASE) }
	:: d_step {
		MAY_GROW(h) && since && !AT(h, TICKET_END) ->
		append(h, TICKET_END);
#ifndef LATE_ADOPTION
		proposed = proposed && !ticketLasted
#endif
	}
	:: d_step {
		h == SECOND && MAY_GROW(h) && since && ORPHANED(h, END(h)) ->
		proposed = true;
		ticketLasted = !AT(h, TICKET_END)
	}
	:: d_step {
		MAY_GROW(h) && proposed && MAY_ADOPT(h) ->
		one_record_at_most = !AT(h, ADOPTION) && !HAS_RECORD(h, END(h));
		assert(one_record_at_most);
		append(h, ADOPTION);
		AT(h, RELEASE) = 0;
		proposed = false;
		ticketLasted = false
	}
	od
}

init {
	atomic {
		run voters(FIRST);
		run voters(SECOND)
	}
}

#ifdef ABSENCE_FIRST
#define FIRST_LOOK !HAS_RECORD(followed, position)
#define SECOND_LOOK PROOF(followed, position)
#else
#define FIRST_LOOK PROOF(followed, position)
#define SECOND_LOOK !HAS_RECORD(followed, position)
#endif

bool released;  /* the catalogue had the release when the file went */
bool nothing_saved_is_deleted = true;

/* The box's catalogue is the history `followed`, as far as `position`. */
active proctype box() {
	bit followed;
	byte position;
	bool looked;
	do
	:: d_step { !deleted && since && position < END(followed) -> position++ }
	:: d_step { /* an empty disk, or a snapshot of the other history */
		!deleted && since ->
		followed = !followed;
		position = 0;
#ifndef NO_RECHECK
		looked = false
#endif
	}
	:: d_step { !deleted && since && FIRST_LOOK -> looked = true }
	:: d_step { /* or an entry releases it, or its publisher has a refusal and says so */
		!deleted && (looked && SECOND_LOOK || HAS(followed, position, RELEASE) || AT(FIRST, REFUSAL) || AT(SECOND, REFUSAL)) ->
		deleted = true;
		released = HAS(followed, position, RELEASE);
		followed = FIRST;
		position = 0;
		looked = false
	}
	:: d_step { /* the acknowledgement may come before the delete, or after it */
		deleted ->
		nothing_saved_is_deleted = (!acknowledged || released);
		assert(nothing_saved_is_deleted)
	}
	od
}
