// The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards
// Curves Revisited" (2008), sections 3.1 and 3.3. They have no special cases.

// The point at DI, the addend at SI, and temporaries at BX.
#define PX 0(DI)
#define PY 320(DI)
#define PZ 640(DI)
#define PT 960(DI)

#define QSUM  0(SI)
#define QDIFF 320(SI)
#define QT    640(SI)
#define QZ    960(SI)

#define A 0(BX)
#define B 320(BX)
#define C 640(BX)
#define D 960(BX)
#define E 1280(BX)
#define F 1600(BX)
#define G 1920(BX)
#define H 2240(BX)

// Go aligns its stack to 8 bytes, and a register that straddles cache lines is slow.
#define TEMPORARIES LEAQ 63(SP), BX; ANDQ $-64, BX

// DOUBLE_XYZ leaves T to FINISH_T.
#define DOUBLE_XYZ \
	LOAD(PX); CARRY; STORE(C); SQUARE; STORE(A); \
	LOAD(PY); CARRY; STORE(D); SQUARE; STORE(B); \
	LOAD(PZ); CARRY; SQUARE; TWICE; STORE(F); \
	LOAD(B); ADD(A); CARRY; STORE(H); \
	LOAD(B); SUB(A); CARRY; STORE(G); \
	LOAD(C); MUL(D); TWICE; CARRY; STORE(E); \
	LOAD(F); SUB(G); CARRY; STORE(F); \
	LOAD(G); MUL(H); STORE(PY); \
	LOAD(E); MUL(F); STORE(PX); \
	LOAD(F); MUL(G); STORE(PZ)

// An addition is ADD_PRODUCTS, then ADD_SUMS with the product of the Zs in the
// accumulator, and then the two finishes.
#define ADD_PRODUCTS \
	LOAD(PY); SUB(PX); CARRY; MUL(QDIFF); STORE(A); \
	LOAD(PY); ADD(PX); CARRY; MUL(QSUM); STORE(B); \
	LOAD(PT); CARRY; MUL(QT); STORE(C)

#define ADD_SUMS \
	TWICE; STORE(D); \
	LOAD(B); SUB(A); CARRY; STORE(E); \
	LOAD(B); ADD(A); CARRY; STORE(H); \
	LOAD(D); SUB(C); CARRY; STORE(F); \
	LOAD(D); ADD(C); CARRY; STORE(G)

#define FINISH_XYZ \
	LOAD(E); MUL(F); STORE(PX); \
	LOAD(G); MUL(H); STORE(PY); \
	LOAD(F); MUL(G); STORE(PZ)

#define FINISH_T LOAD(E); MUL(H); STORE(PT)
