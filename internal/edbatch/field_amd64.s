//go:build !purego

#include "textflag.h"

// Z0-Z4 hold the limbs of the left operand and then of the result, and Z5-Z9 those of the right operand.
// Z10-Z19 hold the ten columns of a product.
#define HIGH     Z20
#define SCRATCH  Z21
#define MASK     Z30
#define NINETEEN Z31

#define BROADCAST(value, vector) \
	MOVQ         $value, DX; \
	VPBROADCASTQ DX, vector

#define LOAD_CONSTANTS \
	BROADCAST(0x7ffffffffffff, MASK); \
	BROADCAST(19, NINETEEN)

// LOAD_TWICE_P gives the lowest limb of 2p, and each of its others.
#define LOAD_TWICE_P(lowest, other) \
	BROADCAST(0xfffffffffffda, lowest); \
	BROADCAST(0xffffffffffffe, other)

#define LOAD(pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(pointer), l0;   \
	VMOVDQU64 64(pointer), l1;  \
	VMOVDQU64 128(pointer), l2; \
	VMOVDQU64 192(pointer), l3; \
	VMOVDQU64 256(pointer), l4

// STORE also advances pointer to the next elements.
#define STORE(l0, l1, l2, l3, l4, pointer) \
	VMOVDQU64 l0, 0(pointer);   \
	VMOVDQU64 l1, 64(pointer);  \
	VMOVDQU64 l2, 128(pointer); \
	VMOVDQU64 l3, 192(pointer); \
	VMOVDQU64 l4, 256(pointer); \
	ADDQ      $320, pointer

// APPLY combines each limb of the result with an operand.
#define APPLY(instruction, o0, o1, o2, o3, o4) \
	instruction o0, Z0, Z0; \
	instruction o1, Z1, Z1; \
	instruction o2, Z2, Z2; \
	instruction o3, Z3, Z3; \
	instruction o4, Z4, Z4

// CARRY reduces limbs below 2^61 to limbs below 2^51 + 19*2^10. It uses 2^255 = 19 (mod p).
#define CARRY \
	VPSRLQ $51, Z0, Z10;                         \
	VPSRLQ $51, Z1, Z11;                         \
	VPSRLQ $51, Z2, Z12;                         \
	VPSRLQ $51, Z3, Z13;                         \
	VPSRLQ $51, Z4, Z14;                         \
	VPMULUDQ NINETEEN, Z14, Z14;                 \
	APPLY(VPANDQ, MASK, MASK, MASK, MASK, MASK); \
	APPLY(VPADDQ, Z14, Z10, Z11, Z12, Z13)

// A column sums the low 52 bits of its limb products. Their high bits count twice in the next column,
// because the radix is 2^51. Each column stays below 15*2^52.
#define BEGIN_COLUMN(column) \
	VPADDQ HIGH, HIGH, SCRATCH;    \
	VPXORQ column, column, column; \
	VPXORQ HIGH, HIGH, HIGH

#define PRODUCT(left, right, column) \
	VPMADD52LUQ left, right, column; \
	VPMADD52HUQ left, right, HIGH

#define END_COLUMN(column) \
	VPADDQ SCRATCH, column, column

// FOLD computes limb = low + 19*high, which is below 300*2^52 < 2^61.
#define FOLD(low, high, limb) \
	VPADDQ high, low, low;      \
	VPSLLQ $4, high, SCRATCH;   \
	VPADDQ high, high, high;    \
	VPADDQ SCRATCH, high, high; \
	VPADDQ high, low, limb

#define MULTIPLY(r0, r1, r2, r3, r4) \
	VPXORQ HIGH, HIGH, HIGH; \
	VPXORQ Z10, Z10, Z10;    \
	PRODUCT(Z0, r0, Z10);    \
	BEGIN_COLUMN(Z11);       \
	PRODUCT(Z0, r1, Z11); PRODUCT(Z1, r0, Z11); \
	END_COLUMN(Z11);         \
	BEGIN_COLUMN(Z12);       \
	PRODUCT(Z0, r2, Z12); PRODUCT(Z1, r1, Z12); PRODUCT(Z2, r0, Z12); \
	END_COLUMN(Z12);         \
	BEGIN_COLUMN(Z13);       \
	PRODUCT(Z0, r3, Z13); PRODUCT(Z1, r2, Z13); PRODUCT(Z2, r1, Z13); PRODUCT(Z3, r0, Z13); \
	END_COLUMN(Z13);         \
	BEGIN_COLUMN(Z14);       \
	PRODUCT(Z0, r4, Z14); PRODUCT(Z1, r3, Z14); PRODUCT(Z2, r2, Z14); PRODUCT(Z3, r1, Z14); PRODUCT(Z4, r0, Z14); \
	END_COLUMN(Z14);         \
	BEGIN_COLUMN(Z15);       \
	PRODUCT(Z1, r4, Z15); PRODUCT(Z2, r3, Z15); PRODUCT(Z3, r2, Z15); PRODUCT(Z4, r1, Z15); \
	END_COLUMN(Z15);         \
	BEGIN_COLUMN(Z16);       \
	PRODUCT(Z2, r4, Z16); PRODUCT(Z3, r3, Z16); PRODUCT(Z4, r2, Z16); \
	END_COLUMN(Z16);         \
	BEGIN_COLUMN(Z17);       \
	PRODUCT(Z3, r4, Z17); PRODUCT(Z4, r3, Z17); \
	END_COLUMN(Z17);         \
	BEGIN_COLUMN(Z18);       \
	PRODUCT(Z4, r4, Z18);    \
	END_COLUMN(Z18);         \
	VPADDQ HIGH, HIGH, Z19;  \
	FOLD(Z10, Z15, Z0);      \
	FOLD(Z11, Z16, Z1);      \
	FOLD(Z12, Z17, Z2);      \
	FOLD(Z13, Z18, Z3);      \
	FOLD(Z14, Z19, Z4);      \
	CARRY

// func addElements(sum, left, right *elements)
TEXT ·addElements(SB), NOSPLIT, $0-24
	MOVQ sum+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	APPLY(VPADDQ, Z5, Z6, Z7, Z8, Z9)
	CARRY
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// func subtractElements(difference, left, right *elements)
TEXT ·subtractElements(SB), NOSPLIT, $0-24
	MOVQ difference+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)

	// Each limb of 2p exceeds that of right, so none becomes negative.
	LOAD_TWICE_P(Z10, Z11)
	APPLY(VPADDQ, Z10, Z11, Z11, Z11, Z11)
	APPLY(VPSUBQ, Z5, Z6, Z7, Z8, Z9)
	CARRY
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// func multiplyElements(product, left, right *elements)
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	MULTIPLY(Z5, Z6, Z7, Z8, Z9)
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// func squareRepeatedly(power, base *elements, count int)
TEXT ·squareRepeatedly(SB), NOSPLIT, $0-24
	MOVQ power+0(FP), DI
	MOVQ base+8(FP), AX
	MOVQ count+16(FP), CX
	LOAD_CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)

square:
	MULTIPLY(Z0, Z1, Z2, Z3, Z4)
	DECQ CX
	JNZ  square

	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	VZEROUPPER
	RET

// LOAD_LANES replaces the lanes of K1, and advances pointer to the next elements.
#define LOAD_LANES(pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(pointer), K1, l0;   \
	VMOVDQU64 64(pointer), K1, l1;  \
	VMOVDQU64 128(pointer), K1, l2; \
	VMOVDQU64 192(pointer), K1, l3; \
	VMOVDQU64 256(pointer), K1, l4; \
	ADDQ      $320, pointer

// NEGATE_LANES swaps y+x with y-x and subtracts 2dt from 2p, in one limb of the lanes of K1.
#define NEGATE_LANES(yPlusX, yMinusX, twiceDT, twiceP) \
	VMOVDQA64 yPlusX, SCRATCH;      \
	VMOVDQA64 yMinusX, K1, yPlusX;  \
	VMOVDQA64 SCRATCH, K1, yMinusX; \
	VPSUBQ    twiceDT, twiceP, K1, twiceDT

// NEGATE_ADDENDS expects y+x in Z0-Z4, y-x in Z5-Z9 and 2dt in Z15-Z19.
#define NEGATE_ADDENDS \
	LOAD_TWICE_P(Z24, Z25);         \
	NEGATE_LANES(Z0, Z5, Z15, Z24); \
	NEGATE_LANES(Z1, Z6, Z16, Z25); \
	NEGATE_LANES(Z2, Z7, Z17, Z25); \
	NEGATE_LANES(Z3, Z8, Z18, Z25); \
	NEGATE_LANES(Z4, Z9, Z19, Z25)

#define DIGITS     Z22
#define MAGNITUDES Z23

// func selectMultiples(selected *addends, table *multipleTable, digits *[laneCount]int8)
TEXT ·selectMultiples(SB), NOSPLIT, $0-24
	MOVQ      selected+0(FP), DI
	MOVQ      table+8(FP), AX
	MOVQ      digits+16(FP), BX
	VPMOVSXBQ (BX), DIGITS
	VPABSQ    DIGITS, MAGNITUDES
	XORQ      CX, CX

entry:
	VPBROADCASTQ CX, SCRATCH
	VPCMPEQQ     SCRATCH, MAGNITUDES, K1
	LOAD_LANES(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD_LANES(AX, Z5, Z6, Z7, Z8, Z9)
	LOAD_LANES(AX, Z10, Z11, Z12, Z13, Z14)
	LOAD_LANES(AX, Z15, Z16, Z17, Z18, Z19)
	INCQ         CX
	CMPQ         CX, $8
	JLE          entry

	VPMOVQ2M DIGITS, K1
	NEGATE_ADDENDS
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	STORE(Z5, Z6, Z7, Z8, Z9, DI)
	STORE(Z10, Z11, Z12, Z13, Z14, DI)
	STORE(Z15, Z16, Z17, Z18, Z19, DI)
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

// TRANSPOSE gives each column one word of every row of LOAD_ROWS.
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
	KMOVB   AX, K1
	NEGATE_ADDENDS
	STORE(Z0, Z1, Z2, Z3, Z4, DI)
	STORE(Z5, Z6, Z7, Z8, Z9, DI)
	STORE(Z15, Z16, Z17, Z18, Z19, DI)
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
