/* One round of package ibft at four seats, under an honest proposer. check.sh runs it.
 *
 * ibft.pml shows that no way of gathering votes makes a fork. This model shows that none costs an honest turn: once
 * every honest message has come, every honest dealer has the seal, and no timeout was needed.
 *
 * Seat 0 proposes, and seat 3 lies. Each honest seat votes to all or only to the proposer, and messages come in any order.
 * The liar may give any dealer its own votes, and any quorum that it can make from the votes that it was sent.
 *
 *     BUG  takes out one rule */

#ifndef BUG
#define BUG 0
#endif
#define KEEPS_PREPARES 1 /* the proposer sends on only the prepares that it has gathered itself */
#define KEEPS_SEAL 2     /* the same for the seal */
#define OWES_PREPARE 3   /* a dealer that has a seal before it has prepared does not tell the proposer */
#define OWES_COMMIT 4    /* the same before it has committed */

#define PREPARE 0
#define COMMIT 1
#define LIAR 3
#define HONEST 7
#define HAS(set, seat) ((set) >> (seat) & 1)
#define QUORUM(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) >= 3)

/* Sets of seats. Those in pairs are for prepares and for commits. */
byte toAll, hasBlock = 1, cast[2], hasQuorum[2];
byte ballots[6];   /* by kind and dealer, the votes sent to it; it may gather them at any later time, as if they were slow */
byte quorumFor[2]; /* to whom the proposer's quorum is on its way */
bit sealForProposer;

#define OWES(kind, d) (!HAS(cast[kind], d) && BUG != OWES_PREPARE + kind)
#define DECIDING(d) (!HAS(hasQuorum[COMMIT], d))

/* Machine.sign */
inline sign(kind, d) {
	cast[kind] = cast[kind] | 1 << d;
	for (i : 0 .. 2) {
		ballots[3*kind + i] = ballots[3*kind + i] | (i == d || i == 0 || HAS(toAll, d) -> 1 << d : 0)
	};
	i = 0
}

/* Machine.onPrepares and Machine.sendOnSeal */
inline take(kind, d, from) {
	if
	:: DECIDING(d) && !HAS(hasQuorum[kind], d) ->
		hasQuorum[kind] = hasQuorum[kind] | 1 << d;
		if
		:: d == 0 && (from == 0 || BUG != KEEPS_PREPARES + kind) -> quorumFor[kind] = 6
		:: d != 0 && kind == COMMIT && from != 0 && (OWES(PREPARE, d) || OWES(COMMIT, d)) -> sealForProposer = 1
		:: else
		fi
	:: else
	fi
}

#define MAY_SIGN(kind, d) (DECIDING(d) && HAS(hasBlock, d) && !HAS(cast[kind], d) && (kind == PREPARE || HAS(hasQuorum[PREPARE], d)))
#define MAY_GATHER(kind, d) (DECIDING(d) && HAS(hasBlock, d) && !HAS(hasQuorum[kind], d) && QUORUM(ballots[3*kind + d]))

#define STEPS(kind, d) \
	:: d_step { MAY_SIGN(kind, d) -> sign(kind, d) } \
	:: d_step { MAY_GATHER(kind, d) -> take(kind, d, d) } \
	:: d_step { HAS(quorumFor[kind], d) -> quorumFor[kind] = quorumFor[kind] ^ 1 << d; take(kind, d, 0) }

#define LIES(kind, d) \
	:: d_step { !HAS(ballots[3*kind + d], LIAR) -> ballots[3*kind + d] = ballots[3*kind + d] | 1 << LIAR } \
	:: d_step { QUORUM(cast[kind] & toAll | 1 << LIAR) -> take(kind, d, LIAR) }

/* The round runs until no honest dealer can do anything. The liar may act after each step, and need not. */
active proctype round() {
	byte i;

	select(toAll : 0 .. HONEST);
	do
	:: if
	   STEPS(PREPARE, 0) STEPS(PREPARE, 1) STEPS(PREPARE, 2)
	   STEPS(COMMIT, 0) STEPS(COMMIT, 1) STEPS(COMMIT, 2)
	   :: d_step { !HAS(hasBlock, 1) -> hasBlock = hasBlock | 2 }
	   :: d_step { !HAS(hasBlock, 2) -> hasBlock = hasBlock | 4 }
	   :: d_step { sealForProposer -> sealForProposer = 0; take(COMMIT, 0, 1) }
	   :: else -> break
	   fi;
	   do
	   :: break
	   LIES(PREPARE, 0) LIES(PREPARE, 1) LIES(PREPARE, 2)
	   LIES(COMMIT, 0) LIES(COMMIT, 1) LIES(COMMIT, 2)
	   od
	od;
	assert(hasQuorum[COMMIT] == HONEST)
}
