/* One height of package ibft at four seats, with the upgrade from the CometBFT engine. check.sh runs it.
 *
 * It and gather.pml follow voting.go, ballots.go and record.go as they were when they had this digest.
 * TestTheModelIsInStepWithTheCode fails when they change. Bring the models into line, run them, and put the new digest here.
 *
 *     digest: f8ec3635e91705b0
 *
 * Three seats are honest. The fourth has signed everything, so two honest signatures make a quorum. It also plays
 * every proposer and the network: a dealer may enter the next round at any time, and be shown anything that exists.
 * That covers votes that go to all: a dealer may gather any votes that exist into a quorum, with or without a lock of its own.
 *
 *     R        the number of rounds
 *     FRAIL    so many dealers write their two copies one at a time, lose power between any two steps, and
 *              come back with either copy old; the others write at once
 *     BACKUPS  an old copy may be from any moment of this height, and not only from an earlier height
 *     COMET    each dealer begins in the CometBFT engine, and upgrades at any moment or never
 *     BUG      takes out one rule
 *
 * Other heights, epochs and the time for which a dealer abstains after a lost record are not modelled. */

#ifndef BUG
#define BUG 0
#endif
#define OLD_PREPARES 1   /* a proposal may cite prepares that are older than a reported lock */
#define PREPARES_AGAIN 2 /* a restarted dealer prepares in the round 0 that the last height reserved */
#define EARLY_REPORT 3   /* a report leaves before its round is durable */
#define EARLY_COMMIT 4   /* a commit leaves before its lock is durable */
#define ONE_COPY 5       /* a write counts once the folder has it */
#define NO_REWRITE 6     /* a start does not write both copies */
#define LOST_IS_NEW 7    /* a lost record is taken for a new one */
#define DROPS_LOCK 8     /* the upgrade forgets the lock */
#define DROPS_ROUND 9    /* the upgrade forgets the rounds since the lock */
#define SAME_ROUND 10    /* the upgrade stays in the last round signed */
#define NO_FENCE 11      /* the old build runs again, and finds no signature at this height */
#define MIXED_PREPARES 12 /* a dealer gathers prepares of earlier rounds with those of its own */
#define MIXED_COMMITS 13  /* a dealer gathers commits of different rounds into one seal */

#define NIL 2 /* the blocks are 0 and 1 */

/* A record covers the rounds below upto. mark is one more than its lock's round, or 0. */
typedef Record { unsigned upto:3; unsigned mark:3; bit block };
#define SET(a, b) a.upto = b.upto; a.mark = b.mark; a.block = b.block
#define CLEAR(a) a.upto = 0; a.mark = 0; a.block = 0
#define SAME(a, b) (a.upto == b.upto && a.mark == b.mark && a.block == b.block)
#define MAX(a, b) (a > b -> a : b)

byte prepares[3*R], commits[2*R]; /* sets of honest seats, by round and block */
byte reports[R*R];                /* by round and mark, the seats that have named no later lock */
byte sealed;                      /* the set of blocks that have a seal, whoever knows of it */

#define ME (1 << _pid)
#define ROUND (mem.upto - 1)
#define QUORUM(s) ((s) == 3 || (s) >= 5)
/* All quorums are one state. Where no dealer can sign a thing twice, so are all single signatures. */
#if FRAIL == 0 && !defined(COMET) && BUG < MIXED_PREPARES
#define SIGN(s) s = (s > 0 -> 7 : 1)
#else
#define SIGN(s) s = (QUORUM(s | ME) -> 7 : ME)
#endif
#define PREPARED(r, b) ((r) < R && QUORUM(prepares[3*((r)%R) + (b)]))
#define REPORTED(r, m) QUORUM(reports[R*(r) + (m)%R])

/* Machine.count, whose ballots must be of one round. A ballot may be of any round up to r. */
#define UP_TO(votes, step, r, b) (votes[b] | ((r) > 0 -> votes[step + b] : 0) | ((r) > 1 -> votes[step*(2%R) + b] : 0) | ((r) > 2 -> votes[step*(3%R) + b] : 0))
#define GATHERS_PREPARES(r, b) (BUG == MIXED_PREPARES -> QUORUM(UP_TO(prepares, 3, r, b)) : PREPARED(r, b))
#define GATHERS_SEAL(r, b) (BUG == MIXED_COMMITS -> QUORUM(UP_TO(commits, 2, r, b)) : QUORUM(commits[2*(r) + b]))

/* Machine.justified */
#define CITES(r, k, b) (k < r && PREPARED(k, b) && REPORTED(r, (BUG == OLD_PREPARES -> r : k+1)))
#define JUSTIFIED(r, b) (r == 0 || REPORTED(r, 0) || CITES(r, 0, b) || CITES(r, 1, b) || CITES(r, 2, b))

inline commit(x) {
	assert(!precommittedNil);
	SIGN(commits[2*ROUND + x]);
	sealed = sealed | (GATHERS_SEAL(ROUND, x) -> 1 << x : 0);
	committed = _pid < FRAIL;
	assert(sealed != 3)
}

inline write() {
	SET(durable, mem);
	if
	:: _pid < FRAIL -> SET(folder, mem); SET(mirror, mem)
	:: else
	fi
}

/* The report and the commit of Machine.vote. They are signed as soon as they may be, since more signatures only help the liar. */
inline vote() {
	if
	:: ROUND > 0 && mem.mark < mem.upto && (BUG == EARLY_REPORT || durable.upto == mem.upto) ->
		for (m : mem.mark .. ROUND) { SIGN(reports[R*ROUND + m]) };
		m = 0
	:: mem.mark == mem.upto && (BUG == EARLY_COMMIT || durable.mark == mem.mark) -> commit(mem.block)
	:: else
	fi
}

inline changed() {
	if
	:: _pid >= FRAIL -> write()
	:: else
	fi;
	vote()
}

/* The prepare and the lock of Machine.vote. cast also stands for Machine.spent. */
#define PREPARE(b) d_step { !comet && !cast && durable.upto == mem.upto && JUSTIFIED(ROUND, b) -> \
	SIGN(prepares[3*ROUND + b]); cast = 1 }
#define LOCK(b) d_step { !comet && mem.mark < mem.upto && GATHERS_PREPARES(ROUND, b) -> mem.mark = mem.upto; mem.block = b; changed() }

/* Record.Join, signing.Open and New */
inline restart() {
	mem.upto = MAX(folder.upto, mirror.upto);
	mem.block = (folder.mark > mirror.mark -> folder.block : mirror.block);
	mem.mark = MAX(folder.mark, mirror.mark);
	if
	:: BUG == NO_REWRITE -> SET(durable, mem)
	:: else -> write()
	fi;
	cast = mem.upto > (BUG == PREPARES_AGAIN && mem.mark == 0);
	mem.upto = MAX(mem.upto, 1);
	CLEAR(saving);
	vote();
	assert(BUG || !committed || durable.mark > 0) /* Engine.Locked covers every commit */
}

/* CometBFT's votes. A locked dealer prevotes otherwise only after a later polka for something else. */
#define FREES(k) (k >= mem.mark && k <= ROUND && (PREPARED(k, 1-mem.block) || PREPARED(k, NIL)))
#define PREVOTE(b) d_step { comet && cast == 0 && (b != NIL || ROUND > 0) && (mem.mark == 0 || mem.block == b || FREES(1) || FREES(2) || FREES(3)) -> \
	SIGN(prepares[3*ROUND + b]); cast = 1; write() }
#define PRECOMMIT(b) d_step { comet && cast < 2 && PREPARED(ROUND, b) -> mem.mark = mem.upto; mem.block = b; cast = 2; write(); commit(b) }

active [3] proctype dealer() {
	Record mem, durable, saving, folder, mirror, backup;
	unsigned cast:2;
	bit comet, committed, precommittedNil;
	byte m;

	d_step {
		mem.upto = 1;
#ifdef COMET
		comet = 1
#else
		write() /* the last height has reserved round 0 */
#endif
	}
end:	do
	:: d_step { mem.upto < R -> mem.upto++; cast = 0; precommittedNil = 0; if :: !comet -> changed() :: else fi }
	:: PREPARE(0) :: PREPARE(1) :: LOCK(0) :: LOCK(1)

	/* Machine.save, signing.Store.Save and Saved */
	:: d_step { !comet && saving.upto == 0 && !SAME(mem, durable) -> SET(saving, mem) }
	:: d_step { saving.upto > 0 -> SET(folder, saving) }
	:: d_step { saving.upto > 0 -> SET(mirror, saving) }
	:: d_step { saving.upto > 0 && SAME(folder, saving) && (BUG == ONE_COPY || SAME(mirror, saving)) -> SET(durable, saving); CLEAR(saving); vote() }

	/* A dealer whose record is lost signs no more, which any dealer here may do. */
	:: d_step { _pid < FRAIL && !comet -> restart() }
	:: d_step { _pid < FRAIL && !comet -> SET(folder, backup); restart() }
	:: d_step { _pid < FRAIL && !comet -> SET(mirror, backup); restart() }
	:: d_step { _pid < FRAIL && !comet && BUG == LOST_IS_NEW -> CLEAR(folder); CLEAR(mirror); restart() }
#ifdef BACKUPS
	:: d_step { _pid < FRAIL -> SET(backup, folder) }
#endif

#ifdef COMET
	:: PREVOTE(0) :: PREVOTE(1) :: PREVOTE(NIL) :: PRECOMMIT(0) :: PRECOMMIT(1)
	:: d_step { comet && R == 2 && _pid == 0 && cast < 2 -> cast = 2; precommittedNil = 1; write() } /* too many states for three rounds */

	/* The import, summary.decodeComet */
	:: d_step { comet && durable.upto < R ->
		mem.upto = durable.upto + 1;
		if
		:: BUG == DROPS_LOCK -> mem.mark = 0; mem.block = 0
		:: BUG == DROPS_ROUND -> mem.upto = mem.mark + 1
		:: BUG == SAME_ROUND -> mem.upto = MAX(durable.upto, 1)
		:: else
		fi;
		cast = mem.upto > 1 || BUG == SAME_ROUND;
		precommittedNil = precommittedNil && BUG == SAME_ROUND;
		comet = 0; write(); vote()
	}
	:: d_step { BUG == NO_FENCE && _pid == 0 && !comet -> CLEAR(mem); CLEAR(saving); mem.upto = 1; comet = 1; cast = 0 }
#endif
	od
}
