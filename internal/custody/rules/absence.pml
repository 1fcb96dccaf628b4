/*
 * One floor file that its box's catalogue has no record of. model_test.go runs it as it runs custody.pml, which shows
 * how a copy of a live version goes. This shows that the only other way, by the ledger's word, takes no acknowledged
 * version that nobody has released. The rules are those of Ledger.Outcome and Ledger.VersionOutcome.
 *
 * The first history gives a ticket, and may commit the upload, release it and change its leader. At any moment a second
 * may start from any part of it, as when voters are put back from a backup, and both then go on. The box's catalogue may
 * be any part of either, and may jump about between them. Nothing need show that the second is another history.
 * A file that is in doubt counts as kept: that it goes after a month, or for want of room, is outside the model.
 *
 * Each of these takes one safeguard out, and Spin must then find such a version deleted:
 *     -DANY_HISTORY      a catalogue that is past the file's position is believed, whichever history it has
 *     -DNO_WAIT          a catalogue is believed before it has the ticket's end, or the version's position
 *     -DANY_TENURE       a ticket is dead once it has ended, though its tenure had ended first
 *     -DANY_COMMIT       a history that has a version's ticket is taken to have had its commit
 *     -DNO_RECOVERY      a change of tenure raises no doubt unless there has been a recovery
 */
#define LENGTH 6

#define FIRST 0
#define SECOND 1

/* The kinds of entry. A tenure begins at an election or a recovery. */
#define ELECTION 1
#define RECOVERY 2
#define COMMIT 3
#define RELEASE 4
#define TICKET_END 5

typedef History {
	byte length;
	byte tenure[LENGTH + 1];  /* of the entry at each position */
	byte at[TICKET_END + 1];  /* the position of the last entry of each kind, or 0 */
}
History history[2];

byte since;    /* the ticket's position in the first history, or 0 until it is given */
bool deleted;  /* the box has deleted its file. Otherwise it is in the floor, set aside or in doubt. */

#define MAY_GROW(h) (history[h].length > 0 && history[h].length < LENGTH)
#define AT(h, kind) history[h].at[kind]
#define VERSION AT(FIRST, COMMIT)

inline append(h, kind) {
	history[h].length++;
	AT(h, kind) = history[h].length;
	/* No two tenures have one identity. */
	history[h].tenure[history[h].length] = (kind <= RECOVERY -> history[h].length + h * LENGTH : history[h].tenure[history[h].length - 1])
}

active proctype voters() {
	byte i;
	byte kept;
	d_step { append(FIRST, ELECTION) }
	do
	:: d_step { since == 0 -> since = history[FIRST].length }
	:: d_step { MAY_GROW(FIRST) -> append(FIRST, ELECTION) }
	:: d_step { MAY_GROW(FIRST) && since && !VERSION && !AT(FIRST, TICKET_END) -> append(FIRST, COMMIT) }
	:: d_step { MAY_GROW(FIRST) && VERSION && !AT(FIRST, RELEASE) -> append(FIRST, RELEASE) }
	:: d_step { MAY_GROW(FIRST) && since && !AT(FIRST, TICKET_END) -> append(FIRST, TICKET_END) }
	:: d_step { history[SECOND].length == 0 && kept < history[FIRST].length && kept < LENGTH - 1 -> kept++ }
	:: d_step { /* the second history starts from so many entries of the first */
		history[SECOND].length == 0 && kept > 0 ->
		for (i : 1 .. kept) { history[SECOND].tenure[i] = history[FIRST].tenure[i] }
		for (i : COMMIT .. TICKET_END) { AT(SECOND, i) = (AT(FIRST, i) <= kept -> AT(FIRST, i) : 0) }
		history[SECOND].length = kept;
		append(SECOND, ELECTION);
		i = 0;
		kept = 0
	}
	:: d_step { MAY_GROW(SECOND) && !AT(SECOND, RECOVERY) -> append(SECOND, RECOVERY) }
	:: d_step { MAY_GROW(SECOND) && AT(SECOND, COMMIT) && !AT(SECOND, RELEASE) -> append(SECOND, RELEASE) }
	:: d_step { MAY_GROW(SECOND) && !AT(SECOND, TICKET_END) -> append(SECOND, TICKET_END) }
	od
}

/* The box's catalogue is the history `followed`, as far as `position`. */
#define HAS(kind) (AT(followed, kind) != 0 && AT(followed, kind) <= position)
#define TENURE(p) history[followed].tenure[p]
#define NO_RECORD (!HAS(COMMIT) || HAS(RELEASE))
#define RECOVERED_SINCE(p) (HAS(RECOVERY) && AT(followed, RECOVERY) > (p))

#ifdef ANY_HISTORY
#define OURS(p) ((p) <= position)
#else
#define OURS(p) ((p) <= position && TENURE(p) == history[FIRST].tenure[p])
#endif

#ifdef NO_WAIT
#define REACHED(p) true
#else
#define REACHED(p) ((p) != 0 && (p) <= position)
#endif

#ifdef NO_RECOVERY
#define MAY_HAVE_PARTED RECOVERED_SINCE(since)
#else
#define MAY_HAVE_PARTED true
#endif

#ifdef ANY_TENURE
#define INTERRUPTED false
#else
#define INTERRUPTED (MAY_HAVE_PARTED && TENURE(AT(followed, TICKET_END)) != TENURE(since))
#endif

#ifdef ANY_COMMIT
#define COMMIT_IN_DOUBT false
#else
#define COMMIT_IN_DOUBT (MAY_HAVE_PARTED && TENURE(VERSION) != TENURE(since))
#endif

/* The box may know its file by the ticket alone, by the ticket and the version, or, after a repair, by the version alone. */
#define TICKET_IS_DEAD (since && OURS(since) && REACHED(AT(followed, TICKET_END)) && !INTERRUPTED)
#define RELEASED_BY_TICKET (VERSION && OURS(since) && REACHED(VERSION) && !COMMIT_IN_DOUBT)
#define RELEASED_BY_VERSION (VERSION && OURS(VERSION))

bool released;  /* the catalogue had the release when the file went */
bool nothing_saved_is_deleted = true;

active proctype box() {
	bit followed;
	byte position;
	do
	:: d_step { !deleted && position < history[followed].length -> position++ }
	:: d_step { /* an empty disk, or a snapshot of the other history */
		!deleted ->
		followed = !followed;
		position = 0
	}
	:: d_step {
		!deleted && NO_RECORD && (TICKET_IS_DEAD || RELEASED_BY_TICKET || RELEASED_BY_VERSION) ->
		deleted = true;
		released = HAS(RELEASE);
		followed = FIRST;
		position = 0
	}
	:: d_step { /* the commit may come before the delete, or after it */
		deleted ->
		nothing_saved_is_deleted = (!VERSION || released);
		assert(nothing_saved_is_deleted)
	}
	od
}
