//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "field_amd64.h"

#define NEGATED_LANES  K1
#define NONZERO_DIGITS K2
#define ZERO_DIGITS    K3
#define INDEXES        Z22

// NEGATE_LANES swaps y+x with y-x and subtracts 2dt from 2p, in one limb.
#define NEGATE_LANES(yPlusX, yMinusX, twiceDT, twiceP) \
	VMOVDQA64 yPlusX, Z31;                    \
	VMOVDQA64 yMinusX, NEGATED_LANES, yPlusX; \
	VMOVDQA64 Z31, NEGATED_LANES, yMinusX;    \
	VPSUBQ    twiceDT, twiceP, NEGATED_LANES, twiceDT

// SELECT_LIMB sets Z0-Z3 to one limb of the four coordinates. A zero digit gives zeros.
#define SELECT_LIMB(offset, twiceP) \
	VPERMQ.Z (addends_yPlusX+offset)(AX), INDEXES, NONZERO_DIGITS, Z0;  \
	VPERMQ.Z (addends_yMinusX+offset)(AX), INDEXES, NONZERO_DIGITS, Z1; \
	VPERMQ.Z (addends_twiceZ+offset)(AX), INDEXES, NONZERO_DIGITS, Z2;  \
	VPERMQ.Z (addends_twiceDT+offset)(AX), INDEXES, NONZERO_DIGITS, Z3; \
	NEGATE_LANES(Z0, Z1, Z3, twiceP)

#define STORE_SELECTED_LIMB(offset) \
	VMOVDQU64 Z0, (addends_yPlusX+offset)(DI);  \
	VMOVDQU64 Z1, (addends_yMinusX+offset)(DI); \
	VMOVDQU64 Z2, (addends_twiceZ+offset)(DI);  \
	VMOVDQU64 Z3, (addends_twiceDT+offset)(DI)

// func selectMultiples(selected, multiples *addends, digits *[laneCount]int8)
TEXT ·selectMultiples(SB), NOSPLIT, $0-24
	MOVQ      selected+0(FP), DI
	MOVQ      multiples+8(FP), AX
	MOVQ      digits+16(FP), BX
	BROADCAST(1, Z20)
	BROADCAST(2, Z21)
	LOAD_TWICE_P(Z24, Z25)
	VPMOVSXBQ (BX), INDEXES
	VPTESTMQ  INDEXES, INDEXES, NONZERO_DIGITS
	KNOTB     NONZERO_DIGITS, ZERO_DIGITS
	VPMOVQ2M  INDEXES, NEGATED_LANES
	VPABSQ    INDEXES, INDEXES
	VPSUBQ    Z20, INDEXES, INDEXES

	// The identity is (1, 1, 2, 0).
	SELECT_LIMB(0, Z24)
	VMOVDQA64 Z20, ZERO_DIGITS, Z0
	VMOVDQA64 Z20, ZERO_DIGITS, Z1
	VMOVDQA64 Z21, ZERO_DIGITS, Z2
	STORE_SELECTED_LIMB(0)
	SELECT_LIMB(64, Z25)
	STORE_SELECTED_LIMB(64)
	SELECT_LIMB(128, Z25)
	STORE_SELECTED_LIMB(128)
	SELECT_LIMB(192, Z25)
	STORE_SELECTED_LIMB(192)
	SELECT_LIMB(256, Z25)
	STORE_SELECTED_LIMB(256)
	VZEROUPPER
	RET

// LOAD_ROWS loads 64 bytes at one offset of each lane's addend.
#define LOAD_ROWS(offset) \
	VMOVDQU64 offset(AX), Z22;  \
	VMOVDQU64 offset(BX), Z23;  \
	VMOVDQU64 offset(CX), Z24;  \
	VMOVDQU64 offset(DX), Z25;  \
	VMOVDQU64 offset(R8), Z26;  \
	VMOVDQU64 offset(R9), Z27;  \
	VMOVDQU64 offset(R10), Z28; \
	VMOVDQU64 offset(R11), Z29

#define INTERLEAVE_WORDS(first, second, even, odd) \
	VPUNPCKLQDQ second, first, even; \
	VPUNPCKHQDQ second, first, odd

#define INTERLEAVE_PAIRS(first, second, even, odd) \
	VSHUFI64X2 $0x88, second, first, even; \
	VSHUFI64X2 $0xdd, second, first, odd

// TRANSPOSE gives each column one word of every row in Z22-Z29.
#define TRANSPOSE(c0, c1, c2, c3, c4, c5, c6, c7) \
	INTERLEAVE_WORDS(Z22, Z23, c0, c1); \
	INTERLEAVE_WORDS(Z24, Z25, c2, c3); \
	INTERLEAVE_WORDS(Z26, Z27, c4, c5); \
	INTERLEAVE_WORDS(Z28, Z29, c6, c7); \
	INTERLEAVE_PAIRS(c0, c2, Z22, Z23); \
	INTERLEAVE_PAIRS(c1, c3, Z24, Z25); \
	INTERLEAVE_PAIRS(c4, c6, Z26, Z27); \
	INTERLEAVE_PAIRS(c5, c7, Z28, Z29); \
	INTERLEAVE_PAIRS(Z22, Z26, c0, c4); \
	INTERLEAVE_PAIRS(Z23, Z27, c2, c6); \
	INTERLEAVE_PAIRS(Z24, Z28, c1, c5); \
	INTERLEAVE_PAIRS(Z25, Z29, c3, c7)

// func gatherAddends(gathered *affineAddends, sources *[laneCount]*affineAddend, negatedLanes laneSet)
TEXT ·gatherAddends(SB), NOSPLIT, $0-17
	MOVQ gathered+0(FP), DI
	MOVQ sources+8(FP), SI
	MOVQ 0(SI), AX
	MOVQ 8(SI), BX
	MOVQ 16(SI), CX
	MOVQ 24(SI), DX
	MOVQ 32(SI), R8
	MOVQ 40(SI), R9
	MOVQ 48(SI), R10
	MOVQ 56(SI), R11
	LOAD_ROWS(0)
	TRANSPOSE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	LOAD_ROWS(64)
	TRANSPOSE(Z8, Z9, Z15, Z16, Z17, Z18, Z19, Z20)

	MOVBLZX negatedLanes+16(FP), AX
	KMOVB   AX, NEGATED_LANES
	LOAD_TWICE_P(Z24, Z25)
	NEGATE_LANES(Z0, Z5, Z15, Z24)
	NEGATE_LANES(Z1, Z6, Z16, Z25)
	NEGATE_LANES(Z2, Z7, Z17, Z25)
	NEGATE_LANES(Z3, Z8, Z18, Z25)
	NEGATE_LANES(Z4, Z9, Z19, Z25)
	STORE_LEFT(affineAddends_yPlusX, DI)
	STORE_RIGHT(affineAddends_yMinusX, DI)
	STORE_LIMBS(Z15, Z16, Z17, Z18, Z19, affineAddends_twiceDT, DI)
	VZEROUPPER
	RET

// func prefetchAddends(sources *[laneCount]*affineAddend)
TEXT ·prefetchAddends(SB), NOSPLIT, $0-8
	MOVQ sources+0(FP), SI
	XORQ CX, CX

lane:
	MOVQ       (SI)(CX*8), AX
	PREFETCHT0 0(AX)
	PREFETCHT0 64(AX)
	INCQ       CX
	CMPQ       CX, $8
	JLT        lane
	RET

// func transposeAddends(matrix *[laneCount]addends)
TEXT ·transposeAddends(SB), NOSPLIT, $0-8
	MOVQ matrix+0(FP), DI
	MOVQ $(addends__size/64), CX

vector:
	VMOVDQU64 (0*addends__size)(DI), Z22
	VMOVDQU64 (1*addends__size)(DI), Z23
	VMOVDQU64 (2*addends__size)(DI), Z24
	VMOVDQU64 (3*addends__size)(DI), Z25
	VMOVDQU64 (4*addends__size)(DI), Z26
	VMOVDQU64 (5*addends__size)(DI), Z27
	VMOVDQU64 (6*addends__size)(DI), Z28
	VMOVDQU64 (7*addends__size)(DI), Z29
	TRANSPOSE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	VMOVDQU64 Z0, (0*addends__size)(DI)
	VMOVDQU64 Z1, (1*addends__size)(DI)
	VMOVDQU64 Z2, (2*addends__size)(DI)
	VMOVDQU64 Z3, (3*addends__size)(DI)
	VMOVDQU64 Z4, (4*addends__size)(DI)
	VMOVDQU64 Z5, (5*addends__size)(DI)
	VMOVDQU64 Z6, (6*addends__size)(DI)
	VMOVDQU64 Z7, (7*addends__size)(DI)
	ADDQ      $64, DI
	DECQ      CX
	JNZ       vector

	VZEROUPPER
	RET
